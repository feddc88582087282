package io.deltaspan.engine.hierarchy.build;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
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
  private final IntArrayList neighbors = new IntArrayList();
  private final LongArrayList weights = new LongArrayList();

  void recordArcs(ArcLists lists, int vertex) {
    neighbors.addElements(
        neighbors.size(), lists.neighbors, lists.starts[vertex], lists.sizes[vertex]);
    weights.addElements(weights.size(), lists.weights, lists.starts[vertex], lists.sizes[vertex]);
    starts.add(starts.topInt() + lists.sizes[vertex]);
    if (neighbors.size() >= MIN_BLOCK_LENGTH) {
      finishBlock();
    }
  }

  private void finishBlock() {
    neighborBlocks.add(neighbors.toIntArray());
    weightBlocks.add(weights.toLongArray());
    neighbors.clear();
    weights.clear();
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
      long[] words = encoding.decodeWeights(block, block.length);
      System.arraycopy(words, 0, allWords, offset, words.length);
      offset += words.length;
    }
    return new Arcs(starts.toIntArray(), allNeighbors, allWords);
  }
}
