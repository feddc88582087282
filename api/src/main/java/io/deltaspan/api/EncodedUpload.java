package io.deltaspan.api;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/**
 * A chunk in a fraction of its size, as clients may send it and as nodes store it. Any range can be
 * read without the rest (journal/encoded-uploads.md).
 *
 * <pre>
 * per 32 KiB of content   a kind byte, then the content, its numbers, or its zstd frame
 * per block               the 32-bit offset of its end
 * </pre>
 */
public final class EncodedUpload {
  public static final int BLOCK_BYTES = 32 << 10;

  private static final int PLAIN = 0;
  private static final int NUMBERS = 1;
  private static final int ZSTD = 2;

  private EncodedUpload() {}

  /** Returns the bytes that an encoding of {@code sizeBytes} has beside its blocks' content. */
  public static int countOverheadBytes(int sizeBytes) {
    return (1 + Integer.BYTES) * Math.ceilDiv(sizeBytes, BLOCK_BYTES);
  }

  /** Encodes one chunk. Not thread-safe. */
  public static final class Encoder {
    private final NumberRowEncoder numberEncoder = new NumberRowEncoder();
    private final ByteWriter numbers = new ByteWriter();
    private final ByteWriter blockEnds = new ByteWriter();
    private final UnaryOperator<byte[]> compressor;
    private int encodedBytes;

    /** {@code compressor} returns a zstd frame, or an array no shorter than its argument. */
    public Encoder(UnaryOperator<byte[]> compressor) {
      this.compressor = compressor;
    }

    /** Encodes the next {@code length} bytes. Only the last call may end within a block. */
    public void encodeBlocks(byte[] content, int length, ByteWriter output) {
      for (int start = 0; start < length; start += BLOCK_BYTES) {
        int previousSize = output.getSize();
        encodeBlock(content, start, Math.min(length, start + BLOCK_BYTES), output);
        encodedBytes += output.getSize() - previousSize;
        blockEnds.putInt(encodedBytes);
      }
    }

    private void encodeBlock(byte[] content, int start, int end, ByteWriter output) {
      numbers.clear();
      // zstd reaches about half on random digits, at three times the cost.
      if (numberEncoder.encodeBlock(content, start, end, numbers)
          && 2 * numbers.getSize() <= end - start) {
        output.putByte(NUMBERS).putBytes(numbers.getArray(), 0, numbers.getSize());
        return;
      }
      byte[] frame = compressor.apply(Arrays.copyOfRange(content, start, end));
      if (frame.length < end - start) {
        output.putByte(ZSTD).putBytes(frame, 0, frame.length);
      } else {
        output.putByte(PLAIN).putBytes(content, start, end - start);
      }
    }

    public void finishChunk(ByteWriter output) {
      output.putBytes(blockEnds.getArray(), 0, blockEnds.getSize());
    }
  }

  /** Reads {@code length} encoded bytes of a chunk at {@code offset}. */
  @FunctionalInterface
  public interface RangeReader {
    byte[] readRange(int offset, int length);
  }

  /** Decodes ranges of any chunks. Not thread-safe. */
  public static final class Decoder {
    private final NumberRowDecoder numberDecoder = new NumberRowDecoder();
    private final BiFunction<byte[], Integer, byte[]> decompressor;

    /** {@code decompressor} takes a zstd frame and the size of its content. */
    public Decoder(BiFunction<byte[], Integer, byte[]> decompressor) {
      this.decompressor = decompressor;
    }

    /**
     * Fills {@code target} with the content from {@code offset} on, of a chunk that encodes {@code
     * sizeBytes} in {@code encodedBytes}. Throws INVALID_INPUT if it does not.
     */
    public void readFully(
        RangeReader chunk, int encodedBytes, int sizeBytes, int offset, ByteBuffer target) {
      if (!target.hasRemaining()) {
        return;
      }
      int firstBlock = offset / BLOCK_BYTES;
      int endBlock = Math.ceilDiv(offset + target.remaining(), BLOCK_BYTES);
      try {
        int[] starts = readBlockStarts(chunk, encodedBytes, sizeBytes, firstBlock, endBlock);
        byte[] blocks = chunk.readRange(starts[0], starts[endBlock - firstBlock] - starts[0]);
        for (int block = firstBlock, index = 0; block < endBlock; block++, index++) {
          ByteBuffer content =
              decodeBlock(
                  new ByteReader(
                      blocks, starts[index] - starts[0], starts[index + 1] - starts[index]),
                  Math.min(BLOCK_BYTES, sizeBytes - block * BLOCK_BYTES));
          int start = Math.max(0, offset - block * BLOCK_BYTES);
          target.put(content.slice(start, Math.min(target.remaining(), content.limit() - start)));
        }
      } catch (DeltaspanException failure) {
        throw failure;
      } catch (RuntimeException failure) {
        throw new DeltaspanException(
            ErrorCode.INVALID_INPUT,
            "a chunk that was uploaded with decoded_bytes=%d is no encoding of that many bytes"
                .formatted(sizeBytes),
            failure);
      }
    }

    /** Returns the offsets of the blocks from {@code firstBlock} to {@code endBlock}, inclusive. */
    private static int[] readBlockStarts(
        RangeReader chunk, int encodedBytes, int sizeBytes, int firstBlock, int endBlock) {
      int tableBytes = Integer.BYTES * Math.ceilDiv(sizeBytes, BLOCK_BYTES);
      int tableOffset = Objects.checkIndex(encodedBytes - tableBytes, encodedBytes);
      ByteReader table = new ByteReader(chunk.readRange(tableOffset, tableBytes));
      int[] starts = new int[endBlock + 1];
      for (int block = 0; block < endBlock; block++) {
        starts[block + 1] = table.getInt();
        Objects.checkFromToIndex(starts[block], starts[block + 1], tableOffset);
        Objects.checkIndex(starts[block + 1] - starts[block] - 1, BLOCK_BYTES + 1);
      }
      return Arrays.copyOfRange(starts, firstBlock, endBlock + 1);
    }

    private ByteBuffer decodeBlock(ByteReader input, int sizeBytes) {
      ByteBuffer content =
          switch (input.getByte()) {
            case PLAIN -> ByteBuffer.wrap(input.getBytes(input.getRemaining()));
            case NUMBERS -> numberDecoder.decodeBlock(input);
            case ZSTD ->
                ByteBuffer.wrap(
                    decompressor.apply(input.getBytes(input.getRemaining()), sizeBytes));
            default -> throw new IllegalArgumentException("a block has an unknown kind");
          };
      if (content.limit() != sizeBytes) {
        throw new IllegalArgumentException(
            "a block has " + content.limit() + " bytes instead of " + sizeBytes);
      }
      return content;
    }
  }
}
