package io.deltaspan.format.result;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.format.snapshot.SnapshotReader;
import java.util.BitSet;

/**
 * The stored forest edges of one cell: a bitmap over the cell's rows. Each forest edge is marked in
 * its primary copy only.
 */
public final class ForestPart {
  /** Until release 0.2.0, the bitmap had the order that {@link #decode} returns. */
  private static final int WEIGHT_ORDER_VERSION = 1;

  private static final int FORMAT_VERSION = 2;

  private ForestPart() {}

  /** Encodes a bitmap over the positions of all rows. */
  public static byte[] encode(BitSet forestRows) {
    return new ByteWriter()
        .putByte(FORMAT_VERSION)
        .putByteArray(forestRows.toByteArray())
        .toByteArray();
  }

  /**
   * Returns the bitmap of {@code cell} over its open rows by (weight, edge id). The marks of closed
   * or absent rows follow the open rows, where a verification finds them.
   */
  public static BitSet decode(byte[] content, SnapshotReader snapshot, int cell) {
    ByteReader input = new ByteReader(content);
    int version = input.getByte();
    if (version == WEIGHT_ORDER_VERSION) {
      return BitSet.valueOf(input.getByteArray());
    }
    FormatVersion.check("forest part", version, FORMAT_VERSION);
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
