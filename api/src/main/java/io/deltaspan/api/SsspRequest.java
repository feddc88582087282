package io.deltaspan.api;

import io.deltaspan.common.Priority;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Submits shortest paths from {@code sources}; {@code delta} is chosen automatically if absent.
 *
 * @param snapshotId the submission fails if {@code snapshot} has another id
 * @param targets the job also stores the distances to these vertices, so that their export sweeps
 *     nothing
 */
public record SsspRequest(
    String snapshot,
    List<String> sources,
    @Nullable String delta,
    boolean noIndex,
    @Nullable Priority priority,
    @Nullable Long snapshotId,
    @Nullable List<String> targets)
    implements SnapshotQuery {
  public SsspRequest(
      String snapshot,
      List<String> sources,
      @Nullable String delta,
      boolean noIndex,
      @Nullable Priority priority) {
    this(snapshot, sources, delta, noIndex, priority, null, null);
  }

  public SsspRequest(
      String snapshot, List<String> sources, @Nullable String delta, boolean noIndex) {
    this(snapshot, sources, delta, noIndex, null);
  }

  @Override
  public SsspRequest withSnapshotId(@Nullable Long id) {
    return new SsspRequest(snapshot, sources, delta, noIndex, priority, id, targets);
  }

  public SsspRequest withTargets(@Nullable List<String> ids) {
    return new SsspRequest(snapshot, sources, delta, noIndex, priority, snapshotId, ids);
  }
}
