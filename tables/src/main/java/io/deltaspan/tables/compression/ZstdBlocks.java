package io.deltaspan.tables.compression;

import com.github.luben.zstd.Zstd;

/** Compresses small blocks of text, each to a zstd frame. */
public final class ZstdBlocks {
  private static final int FASTEST_LEVEL = 1;

  private ZstdBlocks() {}

  public static byte[] compressBlock(byte[] content) {
    return Zstd.compress(content, FASTEST_LEVEL);
  }

  /** Throws an unchecked exception unless {@code frame} has at most {@code maxBytes} of content. */
  public static byte[] decompressBlock(byte[] frame, int maxBytes) {
    return Zstd.decompress(frame, maxBytes);
  }
}
