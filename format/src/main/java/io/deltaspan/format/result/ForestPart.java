package io.deltaspan.format.result;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.format.snapshot.SnapshotReader;
import java.util.BitSet;

/**
 * The stored forest edges of one cell: a bitmap over the cell's rows. Each forest edge is
 * marked in its primary copy only.
 */
public final class ForestPart {
  /** The format versions, which differ in the order of the bits. */
  private static final int BY_WEIGHT = 1;

  private static final int BY_POSITION = 2;

  private ForestPart() {}

  /** Encodes a bitmap over the open rows in ascending order of (weight, edge id). */
  public static byte[] encodeByWeight(BitSet forestEdges) {
    return encode(BY_WEIGHT, forestEdges);
  }

  /** Encodes a bitmap over the positions of all rows. */
  public static byte[] encodeByPosition(BitSet forestRows) {
    return encode(BY_POSITION, forestRows);
  }

  private static byte[] encode(int version, BitSet bits) {
    return new ByteWriter().putByte(version).putByteArray(bits.toByteArray()).toByteArray();
  }

  /**
   * Returns the bitmap of {@code cell} in the order of {@link #encodeByWeight}. The marks of closed
   * or absent rows follow the open rows, where a verification finds them.
   */
  public static BitSet decode(byte[] content, SnapshotReader snapshot, int cell) {
    ByteReader input = new ByteReader(content);
    int version = input.getByte();
    if (version == BY_WEIGHT) {
      return BitSet.valueOf(input.getByteArray());
    }
    FormatVersion.check("forest part", version, BY_POSITION);
    BitSet rows = BitSet.valueOf(input.getByteArray());
    int[] order = snapshot.readWeights(cell).sortOpenRows();
    long[] words = new long[order.length / Long.SIZE + 1];
    for (int edge = 0; edge < order.length; edge++) {
      words[edge >> 6] |= (rows.get(order[edge]) ? 1L : 0L) << edge;
    }
    BitSet edges = BitSet.valueOf(words);
    edges.set(order.length, order.length + rows.cardinality() - edges.cardinality());
    return edges;
  }
}
