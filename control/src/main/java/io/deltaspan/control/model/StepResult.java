package io.deltaspan.control.model;

import io.deltaspan.common.PackedJson;
import io.deltaspan.storage.PartPlacement;
import java.util.List;

/**
 * One participant's share of a step. The first participant's {@code output} and {@code lastStep}
 * count. Together, the participants wrote parts 0 to n - 1 once each.
 */
public record StepResult(List<PartPlacement> writtenParts, PackedJson output, boolean lastStep) {}
