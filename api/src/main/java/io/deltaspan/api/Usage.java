package io.deltaspan.api;

import org.jspecify.annotations.Nullable;

/**
 * What one user stores. Sizes are those of one copy, and a shared part counts for its oldest
 * snapshot.
 *
 * @param reservedBytes the estimated output of unfinished jobs, which also counts toward the quota
 * @param maxStorageBytes the quota of the user's token
 */
public record Usage(
    String user,
    int snapshotCount,
    int resultCount,
    long storedBytes,
    long reservedBytes,
    @Nullable Long maxStorageBytes) {}
