package io.deltaspan.api;

import org.jspecify.annotations.Nullable;

/** A submission that reads one snapshot, and fails if that has an id other than the given. */
public interface SnapshotQuery extends JobSubmission {
  String snapshot();

  @Nullable Long snapshotId();

  SnapshotQuery withSnapshotId(@Nullable Long id);
}
