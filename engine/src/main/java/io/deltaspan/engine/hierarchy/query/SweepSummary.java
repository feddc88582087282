package io.deltaspan.engine.hierarchy.query;

/**
 * The summary of one source's distances to the owned vertices of one cell. The sum of the finite
 * distances is {@code highSum * 2^32 + lowSum}.
 *
 * @param minDistance {@code UNREACHABLE} if no vertex is reached
 * @param checksum the {@link DistanceChecksum}
 */
public record SweepSummary(
    long reachedCount,
    long minDistance,
    long maxDistance,
    long highSum,
    long lowSum,
    int checksum) {}
