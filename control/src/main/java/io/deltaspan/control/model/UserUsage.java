package io.deltaspan.control.model;

import org.jspecify.annotations.Nullable;

/**
 * What one user stores. Sizes are those of one copy.
 *
 * @param reservedBytes the estimated output of unfinished jobs
 */
public record UserUsage(
    String user,
    int snapshotCount,
    int resultCount,
    long storedBytes,
    long reservedBytes,
    @Nullable Long maxStorageBytes) {
  public UserUsage add(UserUsage other) {
    return new UserUsage(
        user,
        snapshotCount + other.snapshotCount,
        resultCount + other.resultCount,
        storedBytes + other.storedBytes,
        reservedBytes + other.reservedBytes,
        maxStorageBytes != null ? maxStorageBytes : other.maxStorageBytes);
  }
}
