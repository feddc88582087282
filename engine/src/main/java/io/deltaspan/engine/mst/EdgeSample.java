package io.deltaspan.engine.mst;

import io.deltaspan.common.RadixSort;
import io.deltaspan.runtime.Exchange;
import java.util.Arrays;
import java.util.SplittableRandom;

/** A sorted sample of one worker's rows, from which {@link FilterBoruvka} takes its limits. */
final class EdgeSample {
  private static final int MAX_LENGTH = 2048;

  private final long[] weights;
  private final long[] edgeIds;

  EdgeSample(StoredCell[] cells) {
    long rowCount = Arrays.stream(cells).mapToLong(StoredCell::getRowCount).sum();
    int length = (int) Math.min(rowCount, MAX_LENGTH);
    long[] sampledWeights = new long[length];
    long[] sampledIds = new long[length];
    SplittableRandom random = new SplittableRandom(rowCount);
    long firstRow = 0;
    for (int sample = 0, slot = 0; sample < length; sample++) {
      long row = random.nextLong(sample * rowCount / length, (sample + 1) * rowCount / length);
      for (; row >= firstRow + cells[slot].getRowCount(); slot++) {
        firstRow += cells[slot].getRowCount();
      }
      sampledWeights[sample] = cells[slot].getWeight((int) (row - firstRow));
      sampledIds[sample] = cells[slot].getEdgeId((int) (row - firstRow));
    }
    int[] order = RadixSort.sortRows(sampledWeights, sampledIds);
    weights = RadixSort.permute(sampledWeights, order);
    edgeIds = RadixSort.permute(sampledIds, order);
  }

  /**
   * Collective: returns the highest limit above {@code lowerLimit} such that about {@code share} of
   * a worker's rows, or fewer, lie between the two.
   */
  EdgeLimit selectLimit(Exchange exchange, EdgeLimit lowerLimit, double share) {
    int start = 0;
    while (start < weights.length && lowerLimit.includesEdge(weights[start], edgeIds[start])) {
      start++;
    }
    int last = start + (int) (Math.min(1, share) * weights.length);
    return (last < weights.length - 1
            ? new EdgeLimit(weights[last], edgeIds[last])
            : EdgeLimit.ALL_EDGES)
        .selectLowest(exchange);
  }
}
