package io.deltaspan.control.model;

import io.deltaspan.common.PackedJson;
import io.deltaspan.storage.PartPlacement;
import java.util.List;

/**
 * One participant's share of a stage. The first participant's {@code output} and {@code lastStep}
 * count. No two participants wrote the same part.
 *
 * @param continues whether the workers have gone on with the job's next stage
 */
public record StageResult(
    List<PartPlacement> writtenParts, PackedJson output, boolean lastStep, boolean continues) {
  public StageResult(List<PartPlacement> writtenParts, PackedJson output, boolean lastStep) {
    this(writtenParts, output, lastStep, false);
  }
}
