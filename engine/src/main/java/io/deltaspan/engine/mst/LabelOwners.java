package io.deltaspan.engine.mst;

import io.deltaspan.common.Hashing;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.Exchange;
import java.util.Arrays;
import java.util.LongSummaryStatistics;

/**
 * Maps each component label to the worker that decides the component in one round.
 *
 * <p>A label is the address of a member vertex. With owners by cell, a graph with locality sends
 * records only between neighboring workers, and most never leave their worker. Owners by hash are
 * balanced on any graph, but every worker sends a frame to every other.
 */
final class LabelOwners {
  /** Keeps a round within the receive imbalance of 2, with room for its queries and replies. */
  private static final double MAX_CANDIDATE_IMBALANCE = 1.25;

  /** What a candidate adds to a round's received bytes, its queries and replies included. */
  private static final int BYTES_PER_CANDIDATE = 64;

  private final Exchange exchange;
  private final int[] rankOfCell;

  private LabelOwners(Exchange exchange, int[] rankOfCell) {
    this.exchange = exchange;
    this.rankOfCell = rankOfCell;
  }

  static LabelOwners createByHash(Exchange exchange) {
    return new LabelOwners(exchange, new int[0]);
  }

  /** Hubs have no cell in their labels, so their owners are still selected by hash. */
  static LabelOwners createByCell(Exchange exchange, int[] rankOfCell) {
    return new LabelOwners(exchange, rankOfCell);
  }

  /**
   * Returns whether the received candidates, by rank, are even or below {@code negligibleBytes}.
   */
  static boolean isBalanced(long[] candidateCounts, long negligibleBytes) {
    LongSummaryStatistics counts = Arrays.stream(candidateCounts).summaryStatistics();
    return counts.getMax() * BYTES_PER_CANDIDATE < negligibleBytes
        || counts.getMax() <= MAX_CANDIDATE_IMBALANCE * counts.getAverage();
  }

  /**
   * Of two components that chose the same edge, selects the root. The hash is independent of the
   * owners' hash, so that the surviving labels stay spread over the workers.
   */
  static boolean isPreferredRoot(long label, long otherLabel) {
    return testPreferredRoot(label, otherLabel) != 0;
  }

  /** Like {@link #isPreferredRoot}, but returns -1 or 0, without a branch. */
  static long testPreferredRoot(long label, long otherLabel) {
    long hash = Hashing.mixBits(~label);
    long otherHash = Hashing.mixBits(~otherLabel);
    long difference = hash - otherHash;
    return (difference ^ ((hash ^ otherHash) & (difference ^ hash))) >> 63;
  }

  int getOwnerRank(long label) {
    int cell = VertexAddress.getCellIndex(label);
    return cell < rankOfCell.length
        ? rankOfCell[cell]
        : Hashing.selectBucket(label, exchange.getWorkerCount());
  }

  /** Returns, by rank, how many of {@code labels} each other worker owns. */
  long[] countRemoteLabels(LabelTable labels) {
    long[] counts = new long[exchange.getWorkerCount()];
    for (int index = 0; index < labels.getSize(); index++) {
      counts[getOwnerRank(labels.getLabel(index))]++;
    }
    counts[exchange.getRank()] = 0;
    return counts;
  }
}
