package io.deltaspan.api;

import io.deltaspan.common.Priority;
import org.jspecify.annotations.Nullable;

/**
 * Submits a minimum spanning forest.
 *
 * @param snapshotId the submission fails if {@code snapshot} has another id
 */
public record MstRequest(String snapshot, @Nullable Priority priority, @Nullable Long snapshotId)
    implements SnapshotQuery {
  public MstRequest(String snapshot, @Nullable Priority priority) {
    this(snapshot, priority, null);
  }

  public MstRequest(String snapshot) {
    this(snapshot, null);
  }

  @Override
  public MstRequest withSnapshotId(@Nullable Long id) {
    return new MstRequest(snapshot, priority, id);
  }
}
