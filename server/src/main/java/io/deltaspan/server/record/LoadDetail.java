package io.deltaspan.server.record;

import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.graph.SnapshotLayout;
import java.util.List;

/** The result of a load, which describes its snapshot. */
public record LoadDetail(SnapshotLayout layout, List<String> notes) {
  public static SnapshotLayout decodeLayout(SnapshotRecord snapshot) {
    return StepOutput.decodeDetail(snapshot.load(), LoadDetail.class).layout();
  }
}
