package io.deltaspan.api;

import com.fasterxml.jackson.annotation.JsonValue;
import io.deltaspan.common.Priority;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Submits shortest paths from {@code sources}; {@code delta} is chosen automatically if absent.
 *
 * @param snapshotId the submission fails if {@code snapshot} has another id
 * @param targets the job also stores the distances to these vertices, so that their export sweeps
 *     nothing
 * @param direction outbound if absent
 * @param skipUnknownIds reports unknown sources and targets in a note of the job instead of an
 *     error
 */
public record SsspRequest(
    String snapshot,
    List<String> sources,
    @Nullable String delta,
    boolean noIndex,
    @Nullable Priority priority,
    @Nullable Long snapshotId,
    @Nullable List<String> targets,
    @Nullable Direction direction,
    @Nullable Boolean skipUnknownIds)
    implements SnapshotQuery {
  /** Whether the distances lead from the sources, or to them. */
  public enum Direction {
    OUTBOUND,
    INBOUND;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public SsspRequest(
      String snapshot,
      List<String> sources,
      @Nullable String delta,
      boolean noIndex,
      @Nullable Priority priority) {
    this(snapshot, sources, delta, noIndex, priority, null, null, null, null);
  }

  public SsspRequest(
      String snapshot, List<String> sources, @Nullable String delta, boolean noIndex) {
    this(snapshot, sources, delta, noIndex, null);
  }

  @Override
  public SsspRequest withSnapshotId(@Nullable Long id) {
    return new SsspRequest(
        snapshot, sources, delta, noIndex, priority, id, targets, direction, skipUnknownIds);
  }

  public SsspRequest withTargets(@Nullable List<String> ids) {
    return new SsspRequest(
        snapshot, sources, delta, noIndex, priority, snapshotId, ids, direction, skipUnknownIds);
  }

  public SsspRequest withDirection(@Nullable Direction newDirection) {
    return new SsspRequest(
        snapshot,
        sources,
        delta,
        noIndex,
        priority,
        snapshotId,
        targets,
        newDirection,
        skipUnknownIds);
  }

  public SsspRequest withSkipUnknownIds(boolean skips) {
    return new SsspRequest(
        snapshot,
        sources,
        delta,
        noIndex,
        priority,
        snapshotId,
        targets,
        direction,
        skips ? true : null);
  }
}
