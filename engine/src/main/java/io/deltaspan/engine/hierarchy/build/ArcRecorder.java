package io.deltaspan.engine.hierarchy.build;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Collects the arcs of the contracted vertices in one direction. */
final class ArcRecorder {
  private final ArcWeights encoding;
  private final IntArrayList starts = IntArrayList.of(0);
  private int[] neighbors;
  private long[] words;

  ArcRecorder(ArcWeights encoding, int expectedArcCount) {
    this.encoding = encoding;
    neighbors = new int[expectedArcCount];
    words = new long[Math.multiplyExact(expectedArcCount, encoding.arithmetic.getWordCount())];
  }

  /**
   * Appends the arcs of the next contracted vertex, and raises its neighbors' {@code levels} to
   * {@code level}. {@code vertices} maps their rows.
   */
  void recordArcs(WitnessFinder.PivotArcs arcs, int[] vertices, int[] levels, int level) {
    int start = starts.topInt();
    if (start + arcs.count > neighbors.length) {
      neighbors = Arrays.copyOf(neighbors, Math.addExact(start + arcs.count, start / 4));
      words =
          Arrays.copyOf(
              words, Math.multiplyExact(neighbors.length, encoding.arithmetic.getWordCount()));
    }
    encoding.decodeWeights(arcs.weights, arcs.count, words, start);
    for (int index = 0; index != arcs.count; index++) {
      int neighbor = vertices[arcs.rows[index]];
      neighbors[start + index] = neighbor;
      levels[neighbor] = Math.max(levels[neighbor], level);
    }
    starts.add(start + arcs.count);
  }

  /** Returns all arcs, in arrays that may be longer. */
  Arcs getArcs() {
    return new Arcs(starts.toIntArray(), neighbors, words);
  }
}
