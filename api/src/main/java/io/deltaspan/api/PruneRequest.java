package io.deltaspan.api;

import org.jspecify.annotations.Nullable;

/**
 * Selects a user's old finished jobs, and optionally old snapshots. It needs an age, {@code
 * keepLatest} or both, and selects only what each of them allows.
 *
 * @param createdBefore a time in ISO 8601, such as 2026-01-31T00:00:00Z
 * @param olderThanMillis instead of {@code createdBefore}, the minimum age by both the leader's and
 *     the caller's clock
 * @param prefix selects only the snapshots whose name starts with it, and their jobs
 * @param snapshots whether to select the snapshots that no remaining job pins
 * @param user the owner; by default the caller
 * @param clientTimeMillis the caller's clock since 1970, which a positive {@code olderThanMillis}
 *     needs. The Java client sets it if it is null
 * @param keepLatest how many of the latest snapshots, and of the latest complete jobs of each kind,
 *     are kept
 */
public record PruneRequest(
    @Nullable String createdBefore,
    @Nullable Long olderThanMillis,
    @Nullable String prefix,
    @Nullable Boolean snapshots,
    @Nullable String user,
    @Nullable Long clientTimeMillis,
    @Nullable Integer keepLatest) {
  public PruneRequest(
      String createdBefore,
      @Nullable String prefix,
      @Nullable Boolean snapshots,
      @Nullable String user) {
    this(createdBefore, null, prefix, snapshots, user, null, null);
  }

  public PruneRequest withClientTime(long timeMillis) {
    return new PruneRequest(
        createdBefore, olderThanMillis, prefix, snapshots, user, timeMillis, keepLatest);
  }
}
