package io.deltaspan.ingest.partition;

import io.deltaspan.ingest.records.RecordFormat;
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

  private static final int NO_LONG_ARC = Integer.MAX_VALUE;

  /**
   * Weights may be unrelated to distance, so the margin rises until at most this share is long, or
   * until the other arcs give the mean vertex {@code MIN_SHORT_DEGREE} neighbors.
   */
  private static final double MAX_LONG_SHARE = 0.05;

  private static final double MIN_SHORT_DEGREE = 4.5;

  private static final int LENGTH_LIMIT = 128;

  /** The margins are counted at about this many vertices per worker. */
  private static final int SAMPLE_VERTEX_COUNT = 1 << 16;

  private LongArcs() {}

  /**
   * Collective: returns {@code graph}, which it takes over, with its long arcs marked.
   *
   * @param dropsNoise whether to delete the arcs of weight 1 that are long at both ends
   */
  static DistributedGraph markLongArcs(
      Exchange exchange, DistributedGraph graph, boolean dropsNoise) {
    int[] offsets = graph.offsets();
    ArcArray arcs = graph.arcs();
    HandleCodec codec = graph.handles().codec();
    int margin = chooseMargin(exchange.allReduce(countMargins(graph), Exchange.Reducer.SUM));
    BitSet longArcs = new BitSet(graph.getArcCount());
    BitSet longAtTarget = new BitSet(graph.getArcCount());
    new RecordFormat(graph.handles().getIndexField(), graph.handles().getHandleField())
        .shuffleRecords(
            exchange,
            sender -> {
              for (int vertex = 0; vertex < graph.getVertexCount(); vertex++) {
                int limit = findLimit(arcs, offsets[vertex], offsets[vertex + 1], margin);
                for (int arc = offsets[vertex];
                    limit != NO_LONG_ARC && arc < offsets[vertex + 1];
                    arc++) {
                  if (arcs.getLength(arcs.getArc(arc)) >= limit) {
                    longArcs.set(arc);
                    long target = arcs.getTarget(arcs.getArc(arc));
                    sender.addRecord(
                        codec.getOwner(target),
                        codec.getIndex(target),
                        codec.pack(exchange.getRank(), vertex));
                  }
                }
              }
            },
            (columns, count) -> {
              int[] rowOfCall = {0};
              graph.visitVertices(
                  Arrays.stream(columns[0], 0, count).mapToInt(index -> (int) index).toArray(),
                  vertex -> {
                    int arc =
                        arcs.findArc(
                            offsets[vertex], offsets[vertex + 1], columns[1][rowOfCall[0]++]);
                    longAtTarget.set(arc);
                  });
            });
    BitSet noise = new BitSet();
    if (dropsNoise) {
      longArcs.stream()
          .filter(arc -> longAtTarget.get(arc) && arcs.getWeight(arcs.getArc(arc)) == 1)
          .forEach(noise::set);
    }
    longArcs.or(longAtTarget);
    return new DistributedGraph(
        graph.handles(),
        offsets,
        arcs,
        noise.isEmpty() ? longArcs : deleteArcs(offsets, arcs, noise, longArcs));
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

  /** Counts sampled arcs by their margin. The last element counts the vertices that have arcs. */
  private static long[] countMargins(DistributedGraph graph) {
    long[] countOfMargin = new long[LENGTH_LIMIT + 1];
    ArcArray arcs = graph.arcs();
    int step = (graph.handles().maxIndex() / SAMPLE_VERTEX_COUNT) | 1;
    for (int vertex = 0; vertex < graph.getVertexCount(); vertex += step) {
      int start = graph.offsets()[vertex];
      int end = graph.offsets()[vertex + 1];
      int reference = findLimit(arcs, start, end, 0);
      for (int arc = start; arc < end; arc++) {
        countOfMargin[Math.max(0, arcs.getLength(arcs.getArc(arc)) - reference)]++;
      }
      countOfMargin[LENGTH_LIMIT] += Integer.signum(end - start);
    }
    return countOfMargin;
  }

  /**
   * Returns the reference length of the arcs in {@code [start, end)} plus {@code margin}, or {@link
   * #NO_LONG_ARC} if none is that long.
   */
  private static int findLimit(ArcArray arcs, int start, int end, int margin) {
    // The four shortest lengths, ascending, are updated without a branch.
    int first = LENGTH_LIMIT;
    int second = LENGTH_LIMIT;
    int third = LENGTH_LIMIT;
    int fourth = LENGTH_LIMIT;
    int longest = 0;
    for (int arc = start; arc < end; arc++) {
      int length = arcs.getLength(arcs.getArc(arc));
      longest = Math.max(longest, length);
      fourth = Math.min(fourth, Math.max(third, length));
      third = Math.min(third, Math.max(second, length));
      second = Math.min(second, Math.max(first, length));
      first = Math.min(first, length);
    }
    int degree = end - start;
    int limit = margin + (degree > 6 ? fourth : degree > 4 ? third : degree > 2 ? second : first);
    return longest >= limit ? limit : NO_LONG_ARC;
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
