package io.deltaspan.jobs.derive;

import io.deltaspan.ingest.input.ChangeTable;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds the nodes that have parsed a large table slowly, so that they write fewer cells. All others
 * would wait for them at each barrier (journal/slow-machines.md).
 */
final class ParseRates {
  /** Fewer rows per worker are parsed too quickly for a reliable rate. */
  private static final int MIN_ROWS_PER_WORKER = 1 << 21;

  /** A node is slow below this share of the median node's rate. */
  private static final double SLOW_SPEED = 0.8;

  /** The share of a node's remaining work that cannot move: sending the rows that it has parsed. */
  private static final double FIXED_WORK_SHARE = 0.4;

  /** A node keeps a positive share, since loads are divided by it. */
  private static final double MIN_SHARE = 0.01;

  /** Below this share, a node's lookups take longer than a second shuffle of its rows. */
  private static final double MIN_SHARE_FOR_LOOKUPS = 0.5;

  private ParseRates() {}

  /** Returns whether the node should leave the lookups of its rows to other nodes. */
  static boolean delegatesLookups(Map<Integer, Double> shares, int nodeId) {
    return shares.getOrDefault(nodeId, 1.0) < MIN_SHARE_FOR_LOOKUPS;
  }

  /** Collective: returns the share of its cells that each slow node should keep, by node id. */
  static Map<Integer, Double> measureShares(
      Exchange exchange, int[] nodeIdOfRank, ChangeTable table) {
    return table.rowCount / exchange.getWorkerCount() < MIN_ROWS_PER_WORKER
        ? Map.of()
        : computeShares(nodeIdOfRank, Reductions.gatherByRank(exchange, table.getParseRate()));
  }

  /** A rank without rows has the rate 0, and says nothing about its node. */
  static Map<Integer, Double> computeShares(int[] nodeIdOfRank, long[] rateOfRank) {
    Map<Integer, Double> rates =
        IntStream.range(0, rateOfRank.length)
            .filter(rank -> rateOfRank[rank] > 0)
            .boxed()
            .collect(
                Collectors.groupingBy(
                    rank -> nodeIdOfRank[rank],
                    Collectors.averagingLong(rank -> rateOfRank[rank])));
    double[] sorted = rates.values().stream().mapToDouble(rate -> rate).toArray();
    Arrays.sort(sorted);
    double median = sorted[sorted.length / 2];
    return rates.entrySet().stream()
        .filter(entry -> entry.getValue() < SLOW_SPEED * median)
        .collect(
            Collectors.toMap(
                Map.Entry::getKey,
                entry ->
                    Math.max(
                        MIN_SHARE,
                        (entry.getValue() / median - FIXED_WORK_SHARE) / (1 - FIXED_WORK_SHARE))));
  }
}
