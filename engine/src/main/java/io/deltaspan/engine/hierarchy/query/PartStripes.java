package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.format.PartSource;
import java.util.List;

/**
 * Divides a part of unknown size into {@link #COUNT} stripes of interleaved chunks. Many nodes that
 * need one part each read a stripe and exchange them, so that its three replica nodes send it only
 * once.
 */
final class PartStripes {
  static final int COUNT = 16;
  static final int CHUNK_BYTES = 1 << 19;

  private PartStripes() {}

  static byte[] readStripe(PartSource parts, int partIndex, int stripe) {
    ByteWriter output = new ByteWriter();
    byte[] chunk;
    int offset = stripe * CHUNK_BYTES;
    do {
      chunk = parts.readRange(partIndex, offset, CHUNK_BYTES);
      output.putBytes(chunk, 0, chunk.length);
      offset = Math.addExact(offset, COUNT * CHUNK_BYTES);
    } while (chunk.length == CHUNK_BYTES);
    return output.toByteArray();
  }

  static byte[] joinStripes(List<byte[]> stripes) {
    byte[] content = new byte[stripes.stream().mapToInt(stripe -> stripe.length).sum()];
    for (int chunk = 0; chunk < Math.ceilDiv(content.length, CHUNK_BYTES); chunk++) {
      int offset = chunk * CHUNK_BYTES;
      System.arraycopy(
          stripes.get(chunk % COUNT),
          chunk / COUNT * CHUNK_BYTES,
          content,
          offset,
          Math.min(CHUNK_BYTES, content.length - offset));
    }
    return content;
  }
}
