package io.deltaspan.jobs.load;

import static io.deltaspan.api.EncodedUpload.BLOCK_BYTES;

import io.deltaspan.api.BodyLimit;
import io.deltaspan.api.EncodedUpload;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.tables.compression.ZstdBlocks;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/**
 * The body of an upload as it is stored: an {@link EncodedUpload}, unless it is shorter than a
 * block or its first block does not compress, like that of a Parquet or gzip file.
 */
final class ChunkEncoder extends InputStream {
  private final InputStream body;

  /** The size of the content if the client has encoded the body, or -1. */
  private final int decodedBytes;

  private final byte[] block = new byte[BLOCK_BYTES];
  private final ByteWriter output = new ByteWriter();
  private EncodedUpload.@Nullable Encoder encoder;
  private int outputOffset;
  private int bodyBytes;
  private boolean hasEnded;

  ChunkEncoder(InputStream body) {
    this(body, -1);
  }

  private ChunkEncoder(InputStream body, int decodedBytes) {
    this.body = body;
    this.decodedBytes = decodedBytes;
  }

  /** Passes on a {@code body} that the client has encoded; its blocks are checked by the load. */
  static ChunkEncoder wrapEncoded(InputStream body, int decodedBytes) {
    BodyLimit.CHUNK.checkSize(decodedBytes);
    return new ChunkEncoder(body, decodedBytes);
  }

  /** Returns the size of the content, once the stream has ended. */
  int getSizeBytes() {
    return decodedBytes < 0 ? bodyBytes : decodedBytes;
  }

  boolean isEncoded() {
    return decodedBytes >= 0 || encoder != null;
  }

  @Override
  public int read() throws IOException {
    return fillOutput() ? output.getArray()[outputOffset++] & 0xff : -1;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    if (length > 0 && !fillOutput()) {
      return -1;
    }
    int count = Math.min(length, output.getSize() - outputOffset);
    System.arraycopy(output.getArray(), outputOffset, bytes, offset, count);
    outputOffset += count;
    return count;
  }

  private boolean fillOutput() throws IOException {
    if (outputOffset == output.getSize() && !hasEnded) {
      output.clear();
      outputOffset = 0;
      int length = body.readNBytes(block, 0, BLOCK_BYTES);
      bodyBytes += length;
      hasEnded = length < BLOCK_BYTES;
      validateSize();
      storeBlock(length);
    }
    return outputOffset < output.getSize();
  }

  private void validateSize() {
    if (decodedBytes < 0) {
      BodyLimit.CHUNK.checkSize(bodyBytes);
      return;
    }
    int overheadBytes = EncodedUpload.countOverheadBytes(decodedBytes);
    if (bodyBytes > decodedBytes + overheadBytes || (hasEnded && bodyBytes <= overheadBytes)) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "decoded_bytes is %d, so the body must have more than %d and at most %d bytes"
              .formatted(decodedBytes, overheadBytes, decodedBytes + overheadBytes));
    }
  }

  private void storeBlock(int length) {
    boolean isSample = decodedBytes < 0 && bodyBytes == length && !hasEnded;
    if (isSample) {
      encoder = new EncodedUpload.Encoder(ZstdBlocks::compressBlock);
    }
    if (encoder != null) {
      encoder.encodeBlocks(block, length, output);
      if (hasEnded) {
        encoder.finishChunk(output);
      }
    }
    if (isSample && 4 * output.getSize() > 3 * length) {
      encoder = null;
      output.clear();
    }
    if (encoder == null) {
      output.putBytes(block, 0, length);
    }
  }
}
