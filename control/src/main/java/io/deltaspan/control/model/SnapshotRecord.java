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
 * @param baseId the snapshot that this release derived it from, which may be deleted; or 0
 * @param conversion the same snapshot in the current format, if its own is a released one and a
 *     derivation has converted it
 * @param restored whether it comes from a backup, so that neither its id nor those of its jobs tell
 *     their age
 */
public record SnapshotRecord(
    String name,
    String user,
    long createdAtMillis,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long clientTimeMillis,
    CommittedStage load,
    @Nullable CommittedStage index,
    @Nullable String indexJobId,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long baseId,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable CommittedStage conversion,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean restored) {
  public SnapshotRecord(
      String name,
      String user,
      long createdAtMillis,
      long clientTimeMillis,
      CommittedStage load,
      @Nullable CommittedStage index,
      @Nullable String indexJobId) {
    this(name, user, createdAtMillis, clientTimeMillis, load, index, indexJobId, 0, null, false);
  }

  public SnapshotRecord withClientTime(long timeMillis) {
    return new SnapshotRecord(
        name,
        user,
        createdAtMillis,
        timeMillis,
        load,
        index,
        indexJobId,
        baseId,
        conversion,
        restored);
  }

  public SnapshotRecord withOrigin(long newBaseId, @Nullable CommittedStage newConversion) {
    return new SnapshotRecord(
        name,
        user,
        createdAtMillis,
        clientTimeMillis,
        load,
        index,
        indexJobId,
        newBaseId,
        newConversion,
        restored);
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
