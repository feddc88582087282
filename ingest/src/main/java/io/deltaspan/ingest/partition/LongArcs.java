package io.deltaspan.ingest.partition;

import io.deltaspan.runtime.Exchange;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Finds the arcs over which regions must not grow, because one rail, sea or air link would join
 * distant areas. An edge is long if, at either end, it is much longer than the median edge. Between
 * clusters, an edge counts as longer the fewer input edges it stands for.
 */
final class LongArcs {
  /** A long arc exceeds the median by at least this many length classes: a factor of 4 to 16. */
  private static final int MIN_MARGIN = 3;

  /**
   * The margin rises until at most this share is long, for weights that are unrelated to distance.
   */
  private static final double MAX_LONG_SHARE = 0.05;

  private static final int LENGTH_LIMIT = 128;

  private LongArcs() {}

  /** Collective: returns the positions of the long arcs. */
  static BitSet findLongArcs(Exchange exchange, int[] offsets, ArcArray arcs) {
    byte[] medians = new byte[offsets.length - 1];
    long[] countOfMargin = new long[LENGTH_LIMIT];
    for (int vertex = 0; vertex < medians.length; vertex++) {
      medians[vertex] = measureMargins(arcs, offsets[vertex], offsets[vertex + 1], countOfMargin);
    }
    int margin = chooseMargin(exchange.allReduce(countOfMargin, Exchange.Reducer.SUM));
    HandleCodec codec = HandleCodec.forOwnerCount(exchange.getWorkerCount());
    BitSet longArcs = new BitSet();
    exchange.exchangeRecords(
        outbox -> {
          for (int vertex = 0; vertex < medians.length; vertex++) {
            for (int arc = offsets[vertex]; arc < offsets[vertex + 1]; arc++) {
              if (DistributedGraph.getLength(arcs.getArc(arc)) >= medians[vertex] + margin) {
                longArcs.set(arc);
                long reverse = DistributedGraph.packArc(codec.pack(exchange.getRank(), vertex), 1);
                DistributedGraph.sendArc(
                    outbox, codec, DistributedGraph.getTarget(arcs.getArc(arc)), reverse);
              }
            }
          }
        },
        (_, records) -> {
          while (records.hasRemaining()) {
            int vertex = records.getVarInt();
            long target = DistributedGraph.getTarget(DistributedGraph.readArc(records));
            longArcs.set(arcs.findArc(offsets[vertex], offsets[vertex + 1], target));
          }
        });
    return longArcs;
  }

  /**
   * Counts the arcs in {@code [start, end)} by their margin over the lower median length, and
   * returns that median. If no margin can reach {@code MIN_MARGIN}, returns the longest length.
   */
  private static byte measureMargins(ArcArray arcs, int start, int end, long[] countOfMargin) {
    int shortest = LENGTH_LIMIT;
    int longest = 0;
    for (int arc = start; arc < end; arc++) {
      shortest = Math.min(shortest, DistributedGraph.getLength(arcs.getArc(arc)));
      longest = Math.max(longest, DistributedGraph.getLength(arcs.getArc(arc)));
    }
    if (longest - shortest < MIN_MARGIN) {
      countOfMargin[0] += end - start;
      return (byte) longest;
    }
    int median = shortest;
    while (2 * countAtMost(arcs, start, end, median) < end - start) {
      median++;
    }
    for (int arc = start; arc < end; arc++) {
      countOfMargin[Math.max(0, DistributedGraph.getLength(arcs.getArc(arc)) - median)]++;
    }
    return (byte) median;
  }

  private static int countAtMost(ArcArray arcs, int start, int end, int length) {
    int count = 0;
    for (int arc = start; arc < end; arc++) {
      count += DistributedGraph.getLength(arcs.getArc(arc)) <= length ? 1 : 0;
    }
    return count;
  }

  private static int chooseMargin(long[] countOfMargin) {
    double remaining = MAX_LONG_SHARE * Arrays.stream(countOfMargin).sum();
    int margin = LENGTH_LIMIT;
    while (margin > MIN_MARGIN && countOfMargin[margin - 1] <= remaining) {
      remaining -= (double) countOfMargin[--margin];
    }
    return margin;
  }
}
