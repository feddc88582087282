package io.deltaspan.ingest.partition;

import io.deltaspan.runtime.Exchange;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Finds the arcs over which regions must not grow, because one rail, sea or air link would join
 * distant areas. An edge is long if, at either end, it is much longer than the reference edge: the
 * median one, but at most the fourth shortest. Between clusters, an edge counts as longer the fewer
 * input edges it stands for (journal/long-arcs.md).
 */
final class LongArcs {
  /** A long arc exceeds the reference by at least this many length classes: a factor of 2 to 8. */
  private static final int MIN_MARGIN = 2;

  private static final int MAX_REFERENCE_RANK = 4;

  /**
   * Weights may be unrelated to distance, so the margin rises until at most this share is long, or
   * until the other arcs give the mean vertex {@code MIN_SHORT_DEGREE} neighbors.
   */
  private static final double MAX_LONG_SHARE = 0.05;

  private static final double MIN_SHORT_DEGREE = 4.5;

  private static final int LENGTH_LIMIT = 128;

  private LongArcs() {}

  /**
   * Collective: returns the graph of these arcs with its long ones marked.
   *
   * @param dropsNoise whether to delete the arcs of weight 1 that are long at both ends
   */
  static DistributedGraph markLongArcs(
      Exchange exchange, int[] offsets, ArcArray arcs, boolean dropsNoise) {
    byte[] references = new byte[offsets.length - 1];
    // The last element counts the vertices that have arcs.
    long[] countOfMargin = new long[LENGTH_LIMIT + 1];
    for (int vertex = 0; vertex < references.length; vertex++) {
      references[vertex] =
          measureMargins(arcs, offsets[vertex], offsets[vertex + 1], countOfMargin);
      countOfMargin[LENGTH_LIMIT] += Integer.signum(offsets[vertex + 1] - offsets[vertex]);
    }
    int margin = chooseMargin(exchange.allReduce(countOfMargin, Exchange.Reducer.SUM));
    HandleCodec codec = HandleCodec.forOwnerCount(exchange.getWorkerCount());
    BitSet longArcs = new BitSet();
    BitSet noise = new BitSet();
    exchange.exchangeRecords(
        outbox -> {
          for (int vertex = 0; vertex < references.length; vertex++) {
            for (int arc = offsets[vertex]; arc < offsets[vertex + 1]; arc++) {
              if (DistributedGraph.getLength(arcs.getArc(arc)) >= references[vertex] + margin) {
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
            int arc = arcs.findArc(offsets[vertex], offsets[vertex + 1], target);
            longArcs.set(arc);
            if (dropsNoise
                && DistributedGraph.getWeight(arcs.getArc(arc)) == 1
                && DistributedGraph.getLength(arcs.getArc(arc)) >= references[vertex] + margin) {
              noise.set(arc);
            }
          }
        });
    return new DistributedGraph(
        offsets, arcs, noise.isEmpty() ? longArcs : deleteArcs(offsets, arcs, noise, longArcs));
  }

  /** Compacts {@code offsets} and {@code arcs}, and returns the new positions of the long arcs. */
  private static BitSet deleteArcs(int[] offsets, ArcArray arcs, BitSet deleted, BitSet longArcs) {
    BitSet keptLongArcs = new BitSet();
    int keptCount = 0;
    for (int vertex = 1, arc = 0; vertex < offsets.length; vertex++) {
      for (; arc < offsets[vertex]; arc++) {
        if (!deleted.get(arc)) {
          keptLongArcs.set(keptCount, longArcs.get(arc));
          arcs.setArc(keptCount++, arcs.getArc(arc));
        }
      }
      offsets[vertex] = keptCount;
    }
    return keptLongArcs;
  }

  /**
   * Counts the arcs in {@code [start, end)} by their margin over the reference length, and returns
   * that length. If no margin can reach {@code MIN_MARGIN}, returns the longest length.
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
    int rank = Math.min(MAX_REFERENCE_RANK, Math.ceilDiv(end - start, 2));
    int reference = shortest;
    while (countAtMost(arcs, start, end, reference) < rank) {
      reference++;
    }
    for (int arc = start; arc < end; arc++) {
      countOfMargin[Math.max(0, DistributedGraph.getLength(arcs.getArc(arc)) - reference)]++;
    }
    return (byte) reference;
  }

  private static int countAtMost(ArcArray arcs, int start, int end, int length) {
    int count = 0;
    for (int arc = start; arc < end; arc++) {
      count += DistributedGraph.getLength(arcs.getArc(arc)) <= length ? 1 : 0;
    }
    return count;
  }

  private static int chooseMargin(long[] countOfMargin) {
    long arcCount = Arrays.stream(countOfMargin, 0, LENGTH_LIMIT).sum();
    double remaining =
        Math.max(
            MAX_LONG_SHARE * arcCount, arcCount - MIN_SHORT_DEGREE * countOfMargin[LENGTH_LIMIT]);
    int margin = LENGTH_LIMIT;
    while (margin > MIN_MARGIN && countOfMargin[margin - 1] <= remaining) {
      remaining -= (double) countOfMargin[--margin];
    }
    return margin;
  }
}
