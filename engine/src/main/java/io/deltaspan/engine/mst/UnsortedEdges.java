package io.deltaspan.engine.mst;

import io.deltaspan.common.PatchedView;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The unpacked rows of one cell at a time, in ascending order of their edge ids. Finding each
 * vertex's lightest edge in them costs a tenth of sorting them by weight.
 */
final class UnsortedEdges {
  /** The buffers' size per row of the largest cell. */
  static final int BYTES_PER_ROW = 16;

  private static final long NO_EDGE = Long.MAX_VALUE;

  /** A closed row is a loop. */
  int[] sources = new int[0];

  int[] targets = new int[0];
  long[] weights = new long[0];
  int count;

  /** By vertex, the key of its lightest edge: the weight's leading bits, and then the row. */
  private long[] lightestKeys = new long[0];

  private int rowBits;

  /** The number of a weight's low bits that its key omits. */
  private int weightShift;

  void unpackCell(StoredCell cell) {
    count = cell.getRowCount();
    if (sources.length < count) {
      sources = new int[count + count / 8];
      targets = new int[sources.length];
      weights = new long[sources.length];
    }
    cell.topology().unpackEnds(sources, targets);
    BitSet closed = cell.weights().closed();
    closed.stream().forEach(row -> targets[row] = sources[row]);
    PatchedView column = cell.weights().weights();
    PatchedView.BlockReader reader = column.new BlockReader();
    long weightBits = 0;
    for (int block = 0; block < column.countBlocks(); block++) {
      int start = block * PatchedView.BLOCK_LENGTH;
      weightBits |= combineBits(weights, start, reader.unpackBlock(block, weights, start));
    }
    rowBits = Integer.SIZE - Integer.numberOfLeadingZeros(count);
    weightShift = Math.max(0, rowBits + 2 - Long.numberOfLeadingZeros(weightBits));
  }

  private static long combineBits(long[] values, int start, int length) {
    long bits = 0;
    for (int index = start; index < start + length; index++) {
      bits |= values[index];
    }
    return bits;
  }

  /** Finds the lightest edge, loops excepted, of each vertex below {@code vertexCount}. */
  void findLightestEdges(int vertexCount) {
    // The last element takes the stores for all other vertices.
    if (lightestKeys.length <= vertexCount) {
      lightestKeys = new long[vertexCount + vertexCount / 8 + 1];
    }
    Arrays.fill(lightestKeys, 0, vertexCount + 1, NO_EDGE);
    for (int start = 0; start < count; start += EdgeBlock.MAX_LENGTH) {
      offerRows(start, Math.min(count, start + EdgeBlock.MAX_LENGTH), vertexCount);
    }
  }

  private void offerRows(int start, int end, int vertexCount) {
    long tieBound = weightShift == 0 ? 0 : 1L << rowBits;
    for (int row = start; row < end; row++) {
      int source = sources[row];
      int target = targets[row];
      if (source != target) {
        long key = weights[row] >>> weightShift << rowBits | row;
        offerKey(DisjointSets.clampElement(source, vertexCount), key, tieBound);
        offerKey(DisjointSets.clampElement(target, vertexCount), key, tieBound);
      }
    }
  }

  /** Two keys that differ by less than {@code tieBound} are compared by their whole weights. */
  private void offerKey(int vertex, long key, long tieBound) {
    long oldKey = lightestKeys[vertex];
    long difference = key - oldKey;
    if ((key ^ oldKey) >= tieBound) {
      lightestKeys[vertex] = oldKey + (difference & difference >> 63);
    } else if (weights[decodeRow(key)] < weights[decodeRow(oldKey)]) {
      lightestKeys[vertex] = key;
    }
  }

  private int decodeRow(long key) {
    return (int) key & ((1 << rowBits) - 1);
  }

  /** Returns the row that {@link #findLightestEdges} found for {@code vertex}, or -1. */
  int getLightestRow(int vertex) {
    long key = lightestKeys[vertex];
    return key == NO_EDGE ? -1 : decodeRow(key);
  }

  /** Returns the weight of an existing {@link #getLightestRow}, without a cache miss if it can. */
  long getLightestWeight(int vertex) {
    long key = lightestKeys[vertex];
    return weightShift == 0 ? key >>> rowBits : weights[decodeRow(key)];
  }
}
