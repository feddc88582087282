package io.deltaspan.tables.compression;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.LittleEndian;
import io.deltaspan.tables.FileContent;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/**
 * The deflate blocks of a gzip file between two bit offsets, which zlib decodes without those
 * before them. Its interface has no bit offsets, so empty blocks are put in front to fill the first
 * byte, and an empty final block behind, at which it must end (journal/parallel-gzip.md).
 *
 * @param endBit the start of the next block, or {@link #FILE_END}
 */
public record GzipSegment(FileContent file, long startBit, long endBit) {
  /** The text to which a block may refer. */
  public static final int WINDOW_BYTES = 1 << 15;

  /** The end of the last segment: a final block, then the file's only trailer. */
  public static final long FILE_END = -1;

  private static final int HEADER_BYTES = 10;
  private static final int TRAILER_BYTES = 8;
  private static final int BUFFER_BYTES = 256 << 10;

  /** A block start is accepted if this much input after it decodes, which is several blocks. */
  private static final int PROBE_BYTES = 192 << 10;

  private static final int CRC_POLYNOMIAL = 0xedb88320;

  /** Receives text in pieces. */
  @FunctionalInterface
  public interface TextSink {
    void addText(byte[] bytes, int offset, int length);
  }

  /** The CRC-32 and the length of a text. */
  public record Checksum(int crc, long length) {
    /** Returns the checksum of this text followed by {@code next}. */
    public Checksum append(Checksum next) {
      // A CRC is a polynomial with x^0 in the highest bit; a byte of text multiplies it by x^8.
      int shifted = crc;
      int power = 1 << (Integer.SIZE - 1 - Byte.SIZE);
      for (long remaining = next.length; remaining > 0; remaining >>>= 1) {
        shifted = (remaining & 1) == 1 ? multiplyPolynomials(shifted, power) : shifted;
        power = multiplyPolynomials(power, power);
      }
      return new Checksum(shifted ^ next.crc, length + next.length);
    }

    public boolean matchesTrailer(FileContent file) {
      ByteReader trailer =
          new ByteReader(file.readRange(file.getSizeBytes() - TRAILER_BYTES, TRAILER_BYTES));
      return trailer.getInt() == crc && trailer.getInt() == (int) length;
    }
  }

  /** Returns the bit offset of the first block, if {@code head} starts with a whole gzip header. */
  public static Optional<Long> findFirstBlock(byte[] head) {
    // The flags: 4 for extra fields, 8 for a name, 16 for a comment. Any other needs more checks.
    if (head.length < HEADER_BYTES + 2
        || head[0] != 0x1f
        || head[1] != (byte) 0x8b
        || head[2] != Deflater.DEFLATED
        || (head[3] & ~0x1d) != 0) {
      return Optional.empty();
    }
    int offset =
        HEADER_BYTES + ((head[3] & 4) == 0 ? 0 : 2 + ((head[10] & 0xff) | (head[11] & 0xff) << 8));
    for (int count = Integer.bitCount(head[3] & 0x18);
        count > 0 && offset < head.length;
        offset++) {
      count -= head[offset] == 0 ? 1 : 0;
    }
    return offset < head.length ? Optional.of((long) Byte.SIZE * offset) : Optional.empty();
  }

  /** Returns the bit offset of what is very likely a block, soon after byte {@code offset}. */
  public static OptionalLong findBlock(FileContent file, long offset, int searchBytes) {
    byte[] bytes = file.readRange(offset, searchBytes + PROBE_BYTES);
    byte[] text = new byte[BUFFER_BYTES];
    for (int bit = 0; bit < Byte.SIZE * (bytes.length - PROBE_BYTES); bit++) {
      if (hasDynamicHeader(bytes, bit)) {
        try (Inflater inflater =
            openInflater(
                new byte[WINDOW_BYTES],
                bytes[bit / Byte.SIZE],
                bit % Byte.SIZE,
                text,
                (_, _, _) -> {})) {
          inflateBytes(
              inflater,
              ByteBuffer.wrap(bytes, bit / Byte.SIZE + 1, PROBE_BYTES),
              text,
              (_, _, _) -> {});
          if (!inflater.finished()) {
            return OptionalLong.of(Byte.SIZE * offset + bit);
          }
        } catch (DataFormatException _) {
          // The header was a coincidence.
        }
      }
    }
    return OptionalLong.empty();
  }

  /**
   * Passes the text to {@code sink}, given the {@code window} before it. Returns false if the
   * blocks are damaged or do not end where the segment does.
   */
  public boolean decodeText(byte[] window, TextSink sink) {
    byte[] text = new byte[BUFFER_BYTES];
    long position = startBit / Byte.SIZE;
    long end = endBit == FILE_END ? file.getSizeBytes() - TRAILER_BYTES : endBit / Byte.SIZE;
    try (Inflater inflater =
        openInflater(
            window, file.readRange(position++, 1)[0], (int) (startBit % Byte.SIZE), text, sink)) {
      for (ByteBuffer input = ByteBuffer.allocate(BUFFER_BYTES);
          position < end;
          position += input.limit()) {
        if (inflater.finished()) {
          return false;
        }
        int length = (int) Math.min(BUFFER_BYTES, end - position);
        file.readFully(position, input.clear().limit(length));
        inflateBytes(inflater, input.clear().limit(length), text, sink);
      }
      if (endBit != FILE_END) {
        if (inflater.finished()) {
          return false;
        }
        // A final block with the fixed code, whose only symbol is its end.
        int bitCount = (int) (endBit % Byte.SIZE);
        int lastBits = (file.readRange(end, 1)[0] & ((1 << bitCount) - 1)) | 0b011 << bitCount;
        inflateBytes(
            inflater,
            ByteBuffer.wrap(
                new ByteWriter().putInt(lastBits).getArray(),
                0,
                Math.ceilDiv(bitCount + 10, Byte.SIZE)),
            text,
            sink);
      }
      return inflater.finished() && inflater.getRemaining() == 0;
    } catch (DataFormatException _) {
      return false;
    }
  }

  /**
   * Returns an inflater that has consumed {@code firstByte} without its lowest {@code
   * skippedBitCount} bits.
   */
  private static Inflater openInflater(
      byte[] window, byte firstByte, int skippedBitCount, byte[] text, TextSink sink)
      throws DataFormatException {
    // Each pair is a value and its bits. An empty block with the fixed code has 10 bits. One with a
    // dynamic code has 93: only the symbols 18 and 1 in the code of lengths, 256 zeros, two codes
    // of
    // one bit, and the end.
    int[] fixedBlock = {0b010, 10};
    int[] dynamicBlock = {
      0b100, 13, 15, 4, 0, 6, 1, 3, 0, 21, 0, 21, 1, 6, 1 | 127 << 1, 8, 1 | 107 << 1, 8, 0, 3
    };
    BigInteger bits = BigInteger.ZERO;
    int bitCount = 0;
    while (bitCount % Byte.SIZE != skippedBitCount) {
      int[] block = (bitCount + skippedBitCount) % 2 == 1 ? dynamicBlock : fixedBlock;
      for (int field = 0; field < block.length; field += 2) {
        bits = bits.or(BigInteger.valueOf(block[field]).shiftLeft(bitCount));
        bitCount += block[field + 1];
      }
    }
    byte[] prefix = new byte[bitCount / Byte.SIZE + 1];
    for (int index = 0; index < prefix.length; index++) {
      prefix[index] = bits.shiftRight(Byte.SIZE * index).byteValue();
    }
    prefix[prefix.length - 1] |= (byte) (firstByte & (-1 << skippedBitCount));
    Inflater inflater = new Inflater(true);
    inflater.setDictionary(window);
    inflateBytes(inflater, ByteBuffer.wrap(prefix), text, sink);
    return inflater;
  }

  private static void inflateBytes(Inflater inflater, ByteBuffer input, byte[] text, TextSink sink)
      throws DataFormatException {
    inflater.setInput(input);
    for (int length;
        (length = inflater.inflate(text)) > 0
            || !(inflater.needsInput() || inflater.finished()); ) {
      sink.addText(text, 0, length);
    }
  }

  /** Checks for a block that is not final, has a dynamic code, and a complete code of lengths. */
  private static boolean hasDynamicHeader(byte[] bytes, int bit) {
    long header = readBits(bytes, bit);
    if ((header & 7) != 0b100 || ((header >>> 3) & 31) > 29 || ((header >>> 8) & 31) > 29) {
      return false;
    }
    long lengths = readBits(bytes, bit + 17);
    int kraftSum = 0;
    for (long count = 4 + ((header >>> 13) & 15); count > 0; count--, lengths >>>= 3) {
      kraftSum += (128 >>> (lengths & 7)) & 127;
    }
    return kraftSum == 128;
  }

  /** Returns at least 57 bits. */
  private static long readBits(byte[] bytes, int bit) {
    return (long) LittleEndian.LONG.get(bytes, bit / Byte.SIZE) >>> (bit % Byte.SIZE);
  }

  private static int multiplyPolynomials(int left, int right) {
    int product = 0;
    for (int bits = left, term = right; bits != 0; bits <<= 1) {
      product ^= term & (bits >> 31);
      term = (term >>> 1) ^ (CRC_POLYNOMIAL & -(term & 1));
    }
    return product;
  }
}
