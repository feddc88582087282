package io.deltaspan.engine.hierarchy.build;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * Collects the arcs of the contracted vertices in one direction. A raster has several per edge, so
 * they are kept in blocks, which need no spare capacity and no copy to grow.
 */
final class ArcRecorder {
  private static final int MIN_BLOCK_LENGTH = 1 << 13;

  private final IntArrayList starts = IntArrayList.of(0);
  private final Deque<int[]> neighborBlocks = new ArrayDeque<>();
  private final Deque<long[]> weightBlocks = new ArrayDeque<>();

  // The arcs after the last block.
  private final int[] neighbors = new int[MIN_BLOCK_LENGTH + WitnessFinder.MAX_DEGREE];
  private final long[] weights = new long[neighbors.length];
  private int arcCount;
  private int blockArcCount;

  /** The list of {@code vertex} must have at most {@link WitnessFinder#MAX_DEGREE} arcs. */
  void recordArcs(ArcLists lists, int vertex) {
    System.arraycopy(
        lists.neighbors, lists.starts[vertex], neighbors, arcCount, lists.sizes[vertex]);
    System.arraycopy(lists.weights, lists.starts[vertex], weights, arcCount, lists.sizes[vertex]);
    arcCount += lists.sizes[vertex];
    starts.add(blockArcCount + arcCount);
    if (arcCount >= MIN_BLOCK_LENGTH) {
      finishBlock();
    }
  }

  private void finishBlock() {
    neighborBlocks.add(Arrays.copyOf(neighbors, arcCount));
    weightBlocks.add(Arrays.copyOf(weights, arcCount));
    blockArcCount += arcCount;
    arcCount = 0;
  }

  /** Returns all arcs. The recorder must not be used afterwards. */
  Arcs drainArcs(ArcWeights encoding) {
    finishBlock();
    int[] allNeighbors = new int[starts.topInt()];
    for (int offset = 0; !neighborBlocks.isEmpty(); ) {
      int[] block = neighborBlocks.remove();
      System.arraycopy(block, 0, allNeighbors, offset, block.length);
      offset += block.length;
    }
    long[] allWords =
        new long[Math.multiplyExact(allNeighbors.length, encoding.arithmetic.getWordCount())];
    for (int offset = 0; !weightBlocks.isEmpty(); ) {
      long[] block = weightBlocks.remove();
      encoding.decodeWeights(block, block.length, allWords, offset);
      offset += block.length;
    }
    return new Arcs(starts.toIntArray(), allNeighbors, allWords);
  }
}
