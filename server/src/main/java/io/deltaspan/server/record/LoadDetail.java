package io.deltaspan.server.record;

import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.TextIds;
import io.deltaspan.ingest.input.LoadFingerprint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a load, which describes its snapshot.
 *
 * @param textIds null if the vertex ids are integers
 * @param fingerprint null if the graph was generated, or loaded before fingerprints were recorded
 */
public record LoadDetail(
    SnapshotLayout layout,
    @Nullable TextIds textIds,
    List<String> notes,
    @Nullable LoadFingerprint fingerprint) {
  public static LoadDetail decode(SnapshotRecord snapshot) {
    return StepOutput.decodeDetail(snapshot.load(), LoadDetail.class);
  }

  public static SnapshotLayout decodeLayout(SnapshotRecord snapshot) {
    return decode(snapshot).layout();
  }
}
