package io.deltaspan.control.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot in the catalog.
 *
 * @param user who loaded it
 * @param clientTimeMillis the {@link JobStatus#clientTimeMillis} of its load
 * @param load the load's stage, whose artifact is the snapshot
 * @param index the index build's stage, once it is committed
 * @param indexJobId the index build, in whatever state, if one was enqueued
 */
public record SnapshotRecord(
    String name,
    String user,
    long createdAtMillis,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long clientTimeMillis,
    CommittedStage load,
    @Nullable CommittedStage index,
    @Nullable String indexJobId) {
  public SnapshotRecord withClientTime(long timeMillis) {
    return new SnapshotRecord(name, user, createdAtMillis, timeMillis, load, index, indexJobId);
  }

  /** Returns this snapshot; fails with {@code NOT_FOUND} if {@code snapshotId} is another's. */
  public SnapshotRecord requireId(@Nullable Long snapshotId) {
    if (snapshotId != null && snapshotId != load.artifactId()) {
      throw new DeltaspanException(
          ErrorCode.NOT_FOUND,
          "snapshot %s with the id %d does not exist; the name now belongs to another snapshot"
              .formatted(name, snapshotId));
    }
    return this;
  }
}
