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

  /** The keys that take the stores for all other vertices; one would serialize those stores. */
  private static final int SINK_COUNT = 16;

  /** A closed row is a loop of weight 0. */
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
    PatchedView column = cell.weights().weights();
    PatchedView.BlockReader reader = column.new BlockReader();
    long weightBits = 0;
    for (int block = 0; block < column.countBlocks(); block++) {
      int start = block * PatchedView.BLOCK_LENGTH;
      weightBits |= combineBits(weights, start, reader.unpackBlock(block, weights, start));
    }
    BitSet closed = cell.weights().closed();
    for (int row = closed.nextSetBit(0); row >= 0; row = closed.nextSetBit(row + 1)) {
      targets[row] = sources[row];
      weights[row] = 0;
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
    if (lightestKeys.length < vertexCount + SINK_COUNT) {
      lightestKeys = new long[vertexCount + vertexCount / 8 + SINK_COUNT];
    }
    Arrays.fill(lightestKeys, 0, vertexCount + SINK_COUNT, NO_EDGE);
    for (int start = 0; start < count; start += EdgeBlock.MAX_LENGTH) {
      int end = Math.min(count, start + EdgeBlock.MAX_LENGTH);
      if (weightShift == 0) {
        offerExactKeys(start, end, vertexCount);
      } else {
        offerTruncatedKeys(start, end, vertexCount);
      }
    }
  }

  private void offerExactKeys(int start, int end, int vertexCount) {
    long[] keys = lightestKeys;
    for (int row = start; row < end; row++) {
      if (sources[row] != targets[row]) {
        long key = weights[row] << rowBits | row;
        int sink = vertexCount + (row & (SINK_COUNT - 1));
        int source = DisjointSets.clampElement(sources[row], sink);
        int target = DisjointSets.clampElement(targets[row], sink);
        keys[source] = selectLower(keys[source], key);
        keys[target] = selectLower(keys[target], key);
      }
    }
  }

  private void offerTruncatedKeys(int start, int end, int vertexCount) {
    for (int row = start; row < end; row++) {
      if (sources[row] != targets[row]) {
        long key = weights[row] >>> weightShift << rowBits | row;
        int sink = vertexCount + (row & (SINK_COUNT - 1));
        offerTruncatedKey(DisjointSets.clampElement(sources[row], sink), key);
        offerTruncatedKey(DisjointSets.clampElement(targets[row], sink), key);
      }
    }
  }

  /** Two keys with equal leading bits are compared by their whole weights. */
  private void offerTruncatedKey(int vertex, long key) {
    long oldKey = lightestKeys[vertex];
    if ((key ^ oldKey) >>> rowBits != 0) {
      lightestKeys[vertex] = selectLower(oldKey, key);
    } else if (weights[decodeRow(key)] < weights[decodeRow(oldKey)]) {
      lightestKeys[vertex] = key;
    }
  }

  /** {@link Math#min} may compile to a branch. */
  private static long selectLower(long oldKey, long key) {
    long difference = oldKey - key;
    return key + (difference & difference >> 63);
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
