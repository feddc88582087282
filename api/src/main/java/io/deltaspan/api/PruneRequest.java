package io.deltaspan.api;

import org.jspecify.annotations.Nullable;

/**
 * Selects a user's old finished jobs, and optionally old snapshots.
 *
 * @param createdBefore a time in ISO 8601, such as 2026-01-31T00:00:00Z
 * @param olderThanMillis instead of {@code createdBefore}, the minimum age by the cluster's clock
 * @param prefix selects only the snapshots whose name starts with it, and their jobs
 * @param snapshots whether to select the snapshots that no remaining job pins
 * @param user the owner; by default the caller
 * @param clientTimeMillis the caller's clock since 1970. While too few machines confirm the cluster
 *     time, {@code olderThanMillis} must also hold by this clock
 */
public record PruneRequest(
    @Nullable String createdBefore,
    @Nullable Long olderThanMillis,
    @Nullable String prefix,
    @Nullable Boolean snapshots,
    @Nullable String user,
    @Nullable Long clientTimeMillis) {
  public PruneRequest(
      String createdBefore,
      @Nullable String prefix,
      @Nullable Boolean snapshots,
      @Nullable String user) {
    this(createdBefore, null, prefix, snapshots, user, null);
  }
}
