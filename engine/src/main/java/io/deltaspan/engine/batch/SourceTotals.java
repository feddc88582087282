package io.deltaspan.engine.batch;

import java.math.BigDecimal;

/**
 * The summary of one source's distances.
 *
 * @param reachedCount vertices with a finite distance, the source included
 * @param maxDistance the largest finite distance, encoded
 * @param distanceSum the exact sum of the finite distances, as a number
 */
public record SourceTotals(long reachedCount, long maxDistance, BigDecimal distanceSum) {}
