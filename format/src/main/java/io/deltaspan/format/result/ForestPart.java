package io.deltaspan.format.result;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.FormatVersion;
import java.util.BitSet;

/**
 * The stored forest edges of one cell: a bitmap over the cell's edge indexes. Each forest edge is
 * marked in its primary copy only.
 */
public final class ForestPart {
  private static final int FORMAT_VERSION = 1;

  private ForestPart() {}

  public static byte[] encode(BitSet forestEdges) {
    return new ByteWriter()
        .putByte(FORMAT_VERSION)
        .putByteArray(forestEdges.toByteArray())
        .toByteArray();
  }

  public static BitSet decode(byte[] content) {
    return BitSet.valueOf(
        FormatVersion.openPart(content, "forest part", FORMAT_VERSION).getByteArray());
  }
}
