package io.deltaspan.engine.hierarchy.simd;

import static jdk.incubator.vector.LongVector.fromArray;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.I2L;
import static jdk.incubator.vector.VectorOperators.L2I;
import static jdk.incubator.vector.VectorOperators.L2S;
import static jdk.incubator.vector.VectorOperators.OR;
import static jdk.incubator.vector.VectorOperators.S2L;
import static jdk.incubator.vector.VectorOperators.XOR;

import io.deltaspan.common.LittleEndian;
import io.deltaspan.engine.VectorSupport;
import io.deltaspan.engine.hierarchy.query.DistanceRows;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * Encodes {@link DistanceRows} for memory and for the network; the encoding is never stored. A row
 * is its difference from the row before, which is small since a cell's vertices are close: a byte
 * count of 2, 4 or 8, then that many bytes for each word. Those are the sizes that one instruction
 * converts (journal/distance-rows.md).
 */
public final class RowCodec {
  private static final int VECTOR_BITS = Math.max(256, LaneSweep.SHAPE.vectorBitSize());
  private static final VectorSpecies<Long> LONGS =
      VectorShape.forBitSize(VECTOR_BITS).withLanes(long.class);
  private static final VectorSpecies<Integer> INTS =
      VectorShape.forBitSize(VECTOR_BITS / 2).withLanes(int.class);
  private static final VectorSpecies<Short> SHORTS =
      VectorShape.forBitSize(VECTOR_BITS / 4).withLanes(short.class);
  private static final VectorSpecies<Byte> LONG_BYTES = LONGS.withLanes(byte.class);
  private static final VectorSpecies<Byte> INT_BYTES = INTS.withLanes(byte.class);
  private static final VectorSpecies<Byte> SHORT_BYTES = SHORTS.withLanes(byte.class);

  /** Prevents boxing, as in {@link IntLaneSweep}. */
  private static final Class<? extends LongVector> TYPE = LongVector.zero(LONGS).getClass();

  private static final VectorSpecies<Integer> CODES = LONGS.withLanes(int.class);
  private static final VectorSpecies<Short> CODE_SHORTS = INTS.withLanes(short.class);
  private static final Class<? extends IntVector> CODE_TYPE = IntVector.zero(CODES).getClass();
  private static final int LENGTH = LONGS.length();

  /** No vector holds the shorts of fewer than four longs. */
  private static final boolean USES_VECTORS =
      VectorSupport.HAS_INTRINSICS && LaneSweep.SHAPE.vectorBitSize() == VECTOR_BITS;

  private byte[] bytes = new byte[0];

  /** Returns the encoding of the selected {@code rows}. */
  public byte[] encodeRows(DistanceRows input, int[] rows) {
    if (input.isNarrow()) {
      return encodeNarrowRows(input.getCodes(), input.getWidth(), rows);
    }
    int width = input.getWidth() * input.getWordCount();
    long[] codes = new long[width];
    long[] differences = new long[width];
    int size = 0;
    for (int row : rows) {
      long usedBits = subtractRow(input.getArray(), row * width, codes, differences);
      int byteCount =
          usedBits <= Short.MAX_VALUE
              ? Short.BYTES
              : usedBits <= Integer.MAX_VALUE ? Integer.BYTES : Long.BYTES;
      bytes = ByteArrays.grow(bytes, size + 1 + (width + 1) * Long.BYTES, size);
      bytes[size] = (byte) byteCount;
      writeRow(differences, byteCount, bytes, size + 1);
      size += 1 + width * byteCount;
    }
    return copyPadded(size);
  }

  /** Gives the same bytes as the wide rows of these {@code codes}. */
  private byte[] encodeNarrowRows(int[] codes, int width, int[] rows) {
    bytes = ByteArrays.grow(bytes, rows.length * (1 + width * Integer.BYTES) + Long.BYTES, 0);
    int[] zeros = new int[width];
    int size = 0;
    for (int index = 0; index < rows.length; index++) {

      int[] previous = index == 0 ? zeros : codes;
      int previousStart = index == 0 ? 0 : rows[index - 1] * width;
      int start = rows[index] * width;
      int byteCount = Short.BYTES;
      if (writeShortRow(codes, start, previous, previousStart, width, size + 1) > Short.MAX_VALUE) {
        byteCount = Integer.BYTES;
        writeIntRow(codes, start, previous, previousStart, width, size + 1);
      }
      bytes[size] = (byte) byteCount;
      size += 1 + width * byteCount;
    }
    return copyPadded(size);
  }

  /** The padding lets the scalar code read a whole long for the last word. */
  private byte[] copyPadded(int size) {
    byte[] content = new byte[size + Long.BYTES];
    System.arraycopy(bytes, 0, content, 0, size);
    return content;
  }

  /** Writes the differences' low halves, and returns the bits of their magnitudes. */
  private int writeShortRow(
      int[] codes, int start, int[] previous, int previousStart, int width, int position) {
    int vectorEnd = USES_VECTORS ? width & -CODES.length() : 0;
    int usedBits =
        vectorEnd == 0
            ? 0
            : writeShortVectors(codes, start, previous, previousStart, vectorEnd, position);
    for (int index = vectorEnd; index < width; index++) {
      int difference = codes[start + index] - previous[previousStart + index];
      usedBits |= difference ^ (difference >> 31);
      LittleEndian.LONG.set(bytes, position + index * Short.BYTES, (long) difference);
    }
    return usedBits;
  }

  private int writeShortVectors(
      int[] codes, int start, int[] previous, int previousStart, int length, int position) {
    IntVector usedBits = IntVector.zero(CODES);
    for (int index = 0; index < length; index += CODES.length()) {
      IntVector difference =
          IntVector.fromArray(CODES, codes, start + index)
              .sub(IntVector.fromArray(CODES, previous, previousStart + index));
      usedBits = difference.lanewise(ASHR, 31).lanewise(XOR, difference).or(usedBits);
      difference
          .convertShape(VectorOperators.I2S, CODE_SHORTS, 0)
          .reinterpretAsBytes()
          .intoArray(bytes, position + index * Short.BYTES);
    }
    return CODE_TYPE.cast(usedBits).reduceLanes(OR);
  }

  private void writeIntRow(
      int[] codes, int start, int[] previous, int previousStart, int width, int position) {
    int vectorEnd = USES_VECTORS ? width & -CODES.length() : 0;
    for (int index = 0; index < vectorEnd; index += CODES.length()) {
      IntVector.fromArray(CODES, codes, start + index)
          .sub(IntVector.fromArray(CODES, previous, previousStart + index))
          .reinterpretAsBytes()
          .intoArray(bytes, position + index * Integer.BYTES);
    }
    for (int index = vectorEnd; index < width; index++) {
      long difference = (long) codes[start + index] - previous[previousStart + index];
      LittleEndian.LONG.set(bytes, position + index * Integer.BYTES, difference);
    }
  }

  private static int getVectorEnd(int width) {
    return USES_VECTORS ? width & -LENGTH : 0;
  }

  /**
   * Replaces {@code codes} with those of a row, and returns the bits of the differences'
   * magnitudes. The code of {@code UNREACHABLE} is 0, and so does not widen a row to 64 bits.
   */
  private static long subtractRow(long[] distances, int start, long[] codes, long[] differences) {
    int vectorEnd = getVectorEnd(codes.length);
    long usedBits = vectorEnd == 0 ? 0 : subtractVectors(distances, start, codes, differences);
    for (int index = vectorEnd; index < codes.length; index++) {
      long code = (distances[start + index] + 1) & Long.MAX_VALUE;
      differences[index] = code - codes[index];
      codes[index] = code;
      usedBits |= differences[index] ^ (differences[index] >> 63);
    }
    return usedBits;
  }

  private static long subtractVectors(long[] distances, int start, long[] codes, long[] output) {
    LongVector usedBits = LongVector.zero(LONGS);
    for (int index = 0; index < getVectorEnd(codes.length); index += LENGTH) {
      LongVector code = fromArray(LONGS, distances, start + index).add(1).and(Long.MAX_VALUE);
      LongVector difference = code.sub(fromArray(LONGS, codes, index));
      code.intoArray(codes, index);
      difference.intoArray(output, index);
      usedBits = difference.lanewise(ASHR, 63).lanewise(XOR, difference).or(usedBits);
    }
    return TYPE.cast(usedBits).reduceLanes(OR);
  }

  private static void writeRow(long[] differences, int byteCount, byte[] output, int position) {
    int vectorEnd = getVectorEnd(differences.length);
    for (int index = 0; index < vectorEnd; index += LENGTH) {
      int offset = position + index * byteCount;
      switch (byteCount) {
        case Short.BYTES -> writeShorts(differences, index, output, offset);
        case Integer.BYTES -> writeInts(differences, index, output, offset);
        default -> writeLongs(differences, index, output, offset);
      }
    }
    for (int index = vectorEnd; index < differences.length; index++) {
      LittleEndian.LONG.set(output, position + index * byteCount, differences[index]);
    }
  }

  private static void writeShorts(long[] input, int index, byte[] output, int offset) {
    fromArray(LONGS, input, index)
        .convertShape(L2S, SHORTS, 0)
        .reinterpretAsBytes()
        .intoArray(output, offset);
  }

  private static void writeInts(long[] input, int index, byte[] output, int offset) {
    fromArray(LONGS, input, index)
        .convertShape(L2I, INTS, 0)
        .reinterpretAsBytes()
        .intoArray(output, offset);
  }

  private static void writeLongs(long[] input, int index, byte[] output, int offset) {
    fromArray(LONGS, input, index).reinterpretAsBytes().intoArray(output, offset);
  }

  /**
   * Returns, for each of the {@code width} sources of two encodings of equally many rows, whether
   * any of its distances differs. Equal differences imply equal distances, so nothing is decoded.
   * {@code right} may be followed by other bytes.
   */
  public static boolean[] findChangedSources(byte[] left, byte[] right, int width, int wordCount) {
    boolean[] isChanged = new boolean[width];
    int end = left.length - Long.BYTES;
    if (right.length >= end && Arrays.equals(left, 0, end, right, 0, end)) {
      return isChanged;
    }
    int length = width * wordCount;
    // By byte count: the bits that differ in any row. Those beyond the row's end are ignored.
    long[][] changedBits = new long[Long.BYTES + 1][length];
    for (int leftStart = 0, rightStart = 0; leftStart < end; ) {
      int leftCount = left[leftStart++];
      int rightCount = right[rightStart++];
      if (leftCount == rightCount) {
        long[] bits = changedBits[leftCount];
        for (int index = 0; index * Long.BYTES < length * leftCount; index++) {
          bits[index] |=
              readWord(left, leftStart + index * Long.BYTES, Long.BYTES)
                  ^ readWord(right, rightStart + index * Long.BYTES, Long.BYTES);
        }
      } else {
        for (int index = 0; index < length; index++) {
          changedBits[Long.BYTES][index] |=
              readWord(left, leftStart + index * leftCount, leftCount)
                  ^ readWord(right, rightStart + index * rightCount, rightCount);
        }
      }
      leftStart += length * leftCount;
      rightStart += length * rightCount;
    }
    for (int byteCount = Short.BYTES; byteCount <= Long.BYTES; byteCount *= 2) {
      for (int index = 0; index < length; index++) {
        long bits = changedBits[byteCount][index * byteCount / Long.BYTES];
        int shift = Byte.SIZE * (index * byteCount % Long.BYTES);
        isChanged[index / wordCount] |= bits >>> shift << (Long.SIZE - Byte.SIZE * byteCount) != 0;
      }
    }
    return isChanged;
  }

  /**
   * Returns the encoding of the ascending {@code columns} of the first {@code length} bytes of
   * {@code input}, which encode {@code width} sources. Each row keeps its byte count.
   */
  public static byte[] selectColumns(
      byte[] input, int length, int width, int[] columns, int wordCount) {
    if (columns.length == 0) {
      return new byte[0];
    }
    int rowCount = 0;
    int end = length - Long.BYTES;
    for (int start = 0; start < end; start += 1 + width * wordCount * input[start]) {
      rowCount++;
    }
    byte[] output = new byte[rowCount + (end - rowCount) / width * columns.length + Long.BYTES];
    int[] words = listWords(columns, wordCount);
    for (int start = 0, position = 0; start < end; ) {
      int byteCount = input[start++];
      output[position++] = (byte) byteCount;
      for (int word : words) {
        LittleEndian.LONG.set(
            output, position, (long) LittleEndian.LONG.get(input, start + word * byteCount));
        position += byteCount;
      }
      start += width * wordCount * byteCount;
    }
    return output;
  }

  /** Decodes {@code columns} of an encoding of {@code width} sources into {@code lanes}. */
  public static void decodeColumns(
      byte[] input, int width, int[] columns, DistanceRows output, int[] lanes) {
    int wordCount = output.getWordCount();
    int[] inputWords = listWords(columns, wordCount);
    int[] outputWords = listWords(lanes, wordCount);
    long[] codes = new long[inputWords.length];
    long[] distances = output.getArray();
    for (int row = 0, position = 0; row < output.getRowCount(); row++) {
      int byteCount = input[position++];
      int start = row * output.getWidth() * wordCount;
      for (int index = 0; index < codes.length; index++) {
        codes[index] += readWord(input, position + inputWords[index] * byteCount, byteCount);
        distances[start + outputWords[index]] = (codes[index] - 1) & Long.MAX_VALUE;
      }
      position += width * wordCount * byteCount;
    }
  }

  /** Returns the index in a row of each word of {@code columns}. */
  private static int[] listWords(int[] columns, int wordCount) {
    int[] words = new int[columns.length * wordCount];
    Arrays.setAll(words, index -> columns[index / wordCount] * wordCount + index % wordCount);
    return words;
  }

  /** Reads a signed word of {@code byteCount} bytes. */
  private static long readWord(byte[] input, int position, int byteCount) {
    int shift = Long.SIZE - Byte.SIZE * byteCount;
    return (long) LittleEndian.LONG.get(input, position) << shift >> shift;
  }

  /** Fills {@code output} from encodings of {@code blockWidth} sources; the last may have fewer. */
  public static void decodeBlocks(List<byte[]> blocks, int blockWidth, DistanceRows output) {
    int wordCount = output.getWordCount();
    long[][] codes = new long[blocks.size()][];
    Arrays.setAll(
        codes,
        block ->
            new long[Math.min(blockWidth, output.getWidth() - block * blockWidth) * wordCount]);
    int[] positions = new int[blocks.size()];
    for (int row = 0; row < output.getRowCount(); row++) {
      for (int block = 0; block < positions.length; block++) {
        int start = (row * output.getWidth() + block * blockWidth) * wordCount;
        positions[block] =
            readRow(blocks.get(block), positions[block], codes[block], output.getArray(), start);
      }
    }
  }

  /** Adds a row's differences to {@code codes}, and returns the position of the next row. */
  private static int readRow(byte[] input, int position, long[] codes, long[] output, int start) {
    int byteCount = input[position];
    int vectorEnd = getVectorEnd(codes.length);
    for (int index = 0; index < vectorEnd; index += LENGTH) {
      int offset = position + 1 + index * byteCount;
      switch (byteCount) {
        case Short.BYTES -> addShorts(input, offset, codes, index);
        case Integer.BYTES -> addInts(input, offset, codes, index);
        default -> addLongs(input, offset, codes, index);
      }
      storeDistances(codes, index, output, start + index);
    }
    for (int index = vectorEnd; index < codes.length; index++) {
      codes[index] += readWord(input, position + 1 + index * byteCount, byteCount);
      output[start + index] = (codes[index] - 1) & Long.MAX_VALUE;
    }
    return position + 1 + codes.length * byteCount;
  }

  private static void addShorts(byte[] input, int offset, long[] codes, int index) {
    fromArray(LONGS, codes, index)
        .add(
            ByteVector.fromArray(SHORT_BYTES, input, offset)
                .reinterpretAsShorts()
                .convertShape(S2L, LONGS, 0))
        .intoArray(codes, index);
  }

  private static void addInts(byte[] input, int offset, long[] codes, int index) {
    fromArray(LONGS, codes, index)
        .add(
            ByteVector.fromArray(INT_BYTES, input, offset)
                .reinterpretAsInts()
                .convertShape(I2L, LONGS, 0))
        .intoArray(codes, index);
  }

  private static void addLongs(byte[] input, int offset, long[] codes, int index) {
    fromArray(LONGS, codes, index)
        .add(ByteVector.fromArray(LONG_BYTES, input, offset).reinterpretAsLongs())
        .intoArray(codes, index);
  }

  private static void storeDistances(long[] codes, int index, long[] output, int outputIndex) {
    fromArray(LONGS, codes, index).sub(1).and(Long.MAX_VALUE).intoArray(output, outputIndex);
  }
}
