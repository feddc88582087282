package io.deltaspan.api;

import io.deltaspan.common.Priority;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Submits a minimum spanning forest.
 *
 * @param snapshotId the submission fails if {@code snapshot} has another id
 * @param terminals connect only these vertices, at most twice as expensively as possible
 */
public record MstRequest(
    String snapshot,
    @Nullable Priority priority,
    @Nullable Long snapshotId,
    @Nullable List<String> terminals)
    implements SnapshotQuery {
  public MstRequest(String snapshot, @Nullable Priority priority) {
    this(snapshot, priority, null, null);
  }

  public MstRequest(String snapshot) {
    this(snapshot, null);
  }

  @Override
  public MstRequest withSnapshotId(@Nullable Long id) {
    return new MstRequest(snapshot, priority, id, terminals);
  }

  public MstRequest withTerminals(@Nullable List<String> ids) {
    return new MstRequest(snapshot, priority, snapshotId, ids);
  }
}
