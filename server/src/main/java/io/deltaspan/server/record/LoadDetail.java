package io.deltaspan.server.record;

import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.TextIds;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a load, which describes its snapshot.
 *
 * @param textIds null if the vertex ids are integers
 */
public record LoadDetail(SnapshotLayout layout, @Nullable TextIds textIds, List<String> notes) {
  public static LoadDetail decode(SnapshotRecord snapshot) {
    return StepOutput.decodeDetail(snapshot.load(), LoadDetail.class);
  }

  public static SnapshotLayout decodeLayout(SnapshotRecord snapshot) {
    return decode(snapshot).layout();
  }
}
