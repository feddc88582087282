package io.deltaspan.engine.route;

import io.deltaspan.engine.VectorSupport;
import io.deltaspan.engine.strategy.DistanceBlock;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import java.util.Arrays;
import java.util.BitSet;

/**
 * What the routes of one source need of its distances in a cell: a bit per arc, and the distances
 * that other cells' arcs are compared with. Routes return to a cell many times, and this is small
 * enough to be cached between their visits.
 *
 * @param tightBits by {@link IncomingArcs} index, for the heads that are no hubs. An arc from a hub
 *     or a ghost has its bit unless the cell's other arcs from that vertex prove it slack
 * @param absorbedArcs the level arcs with a positive weight
 * @param exposedDistances those of {@link IncomingArcs#exposedVertices}
 */
public record TightArcs(long[] tightBits, BitSet absorbedArcs, long[] exposedDistances) {
  /** Returns the tight arcs of each lane of {@code distances}. */
  public static TightArcs[] compute(
      IncomingArcs arcs, DistanceLayout arithmetic, DistanceBlock distances) {
    int arcCount = arcs.starts()[arcs.layout().firstHub()];
    int[] exposed = arcs.exposedVertices();
    TightArcs[] lanes = new TightArcs[distances.width()];
    for (int lane = 0; lane < lanes.length; lane++) {
      lanes[lane] =
          new TightArcs(
              new long[Math.ceilDiv(arcCount, Long.SIZE)],
              new BitSet(0),
              new long[exposed.length * arithmetic.getWordCount()]);
    }
    for (int index = 0; index < exposed.length; index++) {
      for (int lane = 0; lane < lanes.length; lane++) {
        arithmetic.copyDistance(
            distances.words(),
            distances.getIndex(exposed[index], lane),
            lanes[lane].exposedDistances,
            index);
      }
    }
    if (VectorSupport.HAS_INTRINSICS
        && arithmetic.isAssociative()
        && arithmetic.getWordCount() <= 2) {
      new TightArcScanner(arcs, arithmetic.getWordCount(), distances).scanArcs(arcCount, lanes);
    } else {
      for (int arc = 0; arc < arcCount; arc++) {
        classifyArc(arcs, arithmetic, distances, arc, lanes);
      }
    }
    for (int lane = 0; lane < lanes.length; lane++) {
      markForeignArcs(arcs, arithmetic, lanes[lane]);
    }
    return lanes;
  }

  /**
   * Each arc bounds its tail's distance from below, and only the arcs that give a tail its largest
   * bound can be tight. A dense cell thus has about one candidate per ghost, and not one per arc.
   */
  private static void markForeignArcs(
      IncomingArcs arcs, DistanceLayout arithmetic, TightArcs lane) {
    int firstHub = arcs.layout().firstHub();
    int wordCount = arithmetic.getWordCount();
    int[] foreignArcs = arcs.foreignArcs();
    long[] minTailKeys = new long[arcs.layout().getLocalCount() - firstHub];
    for (int pass = 0; pass < 2; pass++) {
      for (int index = 0, exposedIndex = 0; index < foreignArcs.length; index++) {
        int arc = foreignArcs[index];
        while (arcs.exposedVertices()[exposedIndex] != arcs.heads()[arc]) {
          exposedIndex++;
        }
        long headKey = lane.exposedDistances[exposedIndex * wordCount];
        long weightKey = arcs.weightWords()[arc * wordCount];
        int tail = arcs.tails()[arc] - firstHub;
        if (pass == 0) {
          minTailKeys[tail] =
              Math.max(minTailKeys[tail], boundTailKey(arithmetic, headKey, weightKey));
        } else if (arithmetic.add(minTailKeys[tail], weightKey) <= headKey) {
          lane.tightBits[arc >>> 6] |= 1L << arc;
        } else {
          lane.tightBits[arc >>> 6] &= ~(1L << arc);
        }
      }
    }
  }

  /** Returns a lower bound on the key of an arc's tail, which allows for a carry or a rounding. */
  private static long boundTailKey(DistanceLayout arithmetic, long headKey, long weightKey) {
    if (headKey >= WeightFormat.OVERFLOW) {
      return 0;
    }
    if (arithmetic.isAssociative()) {
      return headKey - weightKey - (arithmetic.isFixedPoint() ? 0 : 1);
    }
    double head = arithmetic.toDouble(headKey);
    return arithmetic.fromDouble(
        Math.max(0, head - arithmetic.toDouble(weightKey) - 2 * Math.ulp(head)));
  }

  private static void classifyArc(
      IncomingArcs arcs,
      DistanceLayout arithmetic,
      DistanceBlock distances,
      int arc,
      TightArcs[] lanes) {
    int tail = arcs.tails()[arc];
    long weight = arcs.weights()[arc];
    for (int lane = 0; lane < lanes.length && tail < arcs.layout().firstHub(); lane++) {
      ArcKind kind =
          ArcKind.classifyArc(
              arithmetic,
              distances.words(),
              distances.getIndex(tail, lane),
              weight,
              distances.words(),
              distances.getIndex(arcs.heads()[arc], lane));
      lanes[lane].tightBits[arc >>> 6] |= kind == ArcKind.SLACK ? 0 : 1L << arc;
      if (kind == ArcKind.LEVEL && weight != 0) {
        lanes[lane].absorbedArcs.set(arc);
      }
    }
  }

  /** The arc's head must be reachable, and no hub. */
  boolean isTight(int arc) {
    return (tightBits[arc >>> 6] & 1L << arc) != 0;
  }

  /** Returns the kind of an arc that {@link #isTight}. */
  ArcKind getKind(IncomingArcs arcs, int arc) {
    if (arcs.tails()[arc] >= arcs.layout().firstHub()) {
      return ArcKind.UNKNOWN;
    }
    return arcs.zeroArcs().get(arc) || absorbedArcs.get(arc) ? ArcKind.LEVEL : ArcKind.DESCENDING;
  }

  /** Returns the index of an exposed vertex in {@link #exposedDistances}. */
  static int findDistanceIndex(IncomingArcs arcs, int vertex) {
    return Arrays.binarySearch(arcs.exposedVertices(), vertex);
  }

  public long getMemoryBytes() {
    return 8L * (tightBits.length + exposedDistances.length) + absorbedArcs.size() / Byte.SIZE;
  }
}
