package io.deltaspan.engine.route;

import static io.deltaspan.format.DistanceLayout.WORD_BITS;
import static io.deltaspan.format.DistanceLayout.WORD_MASK;

import io.deltaspan.format.DistanceLayout;
import java.util.Arrays;
import java.util.BitSet;

/**
 * What the routes of one source need of its distances in a cell: a bit per arc, and the distances
 * that other cells' arcs are compared with. Routes return to a cell many times, and this is small
 * enough to be cached between their visits.
 *
 * @param tightBits by {@link IncomingArcs} index; valid between owned vertices that are no hubs
 * @param absorbedArcs the level arcs with a positive weight
 * @param exposedDistances those of {@link IncomingArcs#exposedVertices}
 */
public record TightArcs(long[] tightBits, BitSet absorbedArcs, long[] exposedDistances) {
  /** {@code distances} has the unrounded distances of the cell's owned vertices. */
  public static TightArcs compute(IncomingArcs arcs, DistanceLayout arithmetic, long[] distances) {
    int arcCount = arcs.starts()[arcs.layout().firstHub()];
    long[] bits = new long[Math.ceilDiv(arcCount, Long.SIZE)];
    BitSet absorbedArcs = new BitSet(0);
    for (int word = 0; word < bits.length; word++) {
      int start = word * Long.SIZE;
      int end = Math.min(arcCount, start + Long.SIZE);
      if (arithmetic.isFixedPoint()) {
        bits[word] = compareWords(arcs, distances, start, end);
      } else if (arithmetic.getWordCount() == 2) {
        bits[word] = compareWordPairs(arcs, distances, start, end);
      } else {
        bits[word] = classifyArcs(arcs, arithmetic, distances, start, end, absorbedArcs);
      }
    }
    return new TightArcs(
        bits, absorbedArcs, arithmetic.selectDistances(distances, arcs.exposedVertices()));
  }

  /** Branch-free. A sum that overflows equals no finite distance. */
  private static long compareWords(IncomingArcs arcs, long[] distances, int start, int end) {
    int[] tails = arcs.tails();
    int[] heads = arcs.heads();
    long[] weights = arcs.weightWords();
    int maxTail = arcs.layout().firstHub() - 1;
    long slackBits = 0;
    for (int arc = start; arc < end; arc++) {
      long slack = distances[Math.min(tails[arc], maxTail)] + weights[arc] - distances[heads[arc]];
      slackBits |= (slack | -slack) >>> 63 << arc;
    }
    return ~slackBits;
  }

  private static long compareWordPairs(IncomingArcs arcs, long[] distances, int start, int end) {
    int[] tails = arcs.tails();
    int[] heads = arcs.heads();
    long[] weights = arcs.weightWords();
    int maxTail = arcs.layout().firstHub() - 1;
    long slackBits = 0;
    for (int arc = start; arc < end; arc++) {
      int tail = 2 * Math.min(tails[arc], maxTail);
      int head = 2 * heads[arc];
      long lowSum = distances[tail + 1] + weights[2 * arc + 1];
      long highSum = distances[tail] + weights[2 * arc] + (lowSum >>> WORD_BITS);
      long slack = (highSum ^ distances[head]) | ((lowSum & WORD_MASK) ^ distances[head + 1]);
      slackBits |= (slack | -slack) >>> 63 << arc;
    }
    return ~slackBits;
  }

  private static long classifyArcs(
      IncomingArcs arcs,
      DistanceLayout arithmetic,
      long[] distances,
      int start,
      int end,
      BitSet absorbedArcs) {
    long bits = 0;
    for (int arc = start; arc < end; arc++) {
      int tail = Math.min(arcs.tails()[arc], arcs.layout().firstHub() - 1);
      long weight = arcs.weights()[arc];
      ArcKind kind =
          ArcKind.classifyArc(arithmetic, distances, tail, weight, distances, arcs.heads()[arc]);
      bits |= kind == ArcKind.SLACK ? 0 : 1L << arc;
      if (kind == ArcKind.LEVEL && weight != 0) {
        absorbedArcs.set(arc);
      }
    }
    return bits;
  }

  /** The arc's head must be reachable, and neither end may be a hub or a ghost. */
  ArcKind getKind(IncomingArcs arcs, int arc) {
    if ((tightBits[arc >>> 6] & 1L << arc) == 0) {
      return ArcKind.SLACK;
    }
    return arcs.weights()[arc] == 0 || absorbedArcs.get(arc) ? ArcKind.LEVEL : ArcKind.DESCENDING;
  }

  /** Returns the index of an exposed vertex in {@link #exposedDistances}. */
  static int findDistanceIndex(IncomingArcs arcs, int vertex) {
    return Arrays.binarySearch(arcs.exposedVertices(), vertex);
  }

  public long getMemoryBytes() {
    return 8L * (tightBits.length + exposedDistances.length) + absorbedArcs.size() / Byte.SIZE;
  }
}
