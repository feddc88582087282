package io.deltaspan.tables.parquet;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/** The pages of Parquet's deprecated codec LZ4, which are raw blocks or have Hadoop's framing. */
final class Lz4Pages {

  private static final LZ4SafeDecompressor BLOCKS = LZ4Factory.fastestInstance().safeDecompressor();

  private Lz4Pages() {}

  /** Fills {@code target} exactly. */
  static void decompressPage(ByteBuffer page, byte[] target) throws IOException {
    ByteBuffer input = page.slice().order(ByteOrder.BIG_ENDIAN);
    ByteBuffer output = ByteBuffer.wrap(target);
    // A raw block starts with a literal count above 0, and a frame with a size below 256 MiB.
    if ((input.get(0) & 0xf0) != 0) {
      decompressBlock(input, input.remaining(), output);
    }
    while (input.hasRemaining()) {
      // A frame has its uncompressed size, and then blocks that each follow their compressed size.
      ByteBuffer frame = output.slice(output.position(), input.getInt());
      while (frame.hasRemaining()) {
        decompressBlock(input, input.getInt(), frame);
      }
      output.position(output.position() + frame.position());
    }
    if (output.hasRemaining()) {
      throw new IOException("an LZ4 page is shorter than its header states");
    }
  }

  private static void decompressBlock(ByteBuffer input, int compressedBytes, ByteBuffer output) {
    BLOCKS.decompress(input.slice(input.position(), compressedBytes), output);
    input.position(input.position() + compressedBytes);
  }
}
