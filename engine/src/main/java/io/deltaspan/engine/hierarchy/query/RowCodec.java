package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.common.LittleEndian;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;

/**
 * Encodes {@link DistanceRows} for a frame. A row is its difference from the row before, which is
 * small since a cell's vertices are close: a byte count, then that many bytes for each word. Whole
 * bytes need one load or store per value, a third of the work of bit packing
 * (journal/distance-rows.md).
 */
final class RowCodec {
  /** Rows are gathered in batches, so that their cache misses overlap. */
  private static final int BATCH_ROW_COUNT = 16;

  private byte[] bytes = new byte[0];

  /** Returns the buffer that {@link #encodeRows} filled last. */
  byte[] getArray() {
    return bytes;
  }

  /** Returns the length of the encoding, which is padded so that no word ends beyond it. */
  int encodeRows(DistanceRows input, int[] rows) {
    int width = input.getWidth() * input.getWordCount();
    long[] current = new long[BATCH_ROW_COUNT * width];
    long[] previous = new long[current.length];
    long[] differences = new long[current.length];
    Arrays.fill(current, UNREACHABLE);
    int size = 0;
    for (int first = 0; first < rows.length; first += BATCH_ROW_COUNT) {
      int rowCount = Math.min(BATCH_ROW_COUNT, rows.length - first);
      System.arraycopy(current, current.length - width, previous, 0, width);
      for (int row = 0; row < rowCount; row++) {
        System.arraycopy(input.getArray(), rows[first + row] * width, current, row * width, width);
      }
      System.arraycopy(current, 0, previous, width, current.length - width);
      subtractCodes(current, previous, differences);
      for (int row = 0; row < rowCount; row++) {
        size = appendRow(differences, row * width, width, size);
      }
    }
    return rows.length == 0 ? 0 : size + Long.BYTES;
  }

  /** The code of {@code UNREACHABLE} is 0, and so does not widen a row to 64 bits. */
  private static void subtractCodes(long[] current, long[] previous, long[] differences) {
    for (int index = 0; index < differences.length; index++) {
      differences[index] =
          ((current[index] + 1) & Long.MAX_VALUE) - ((previous[index] + 1) & Long.MAX_VALUE);
    }
  }

  /** Returns the new size. */
  private int appendRow(long[] differences, int start, int width, int size) {
    long usedBits = 0;
    for (int index = start; index < start + width; index++) {
      usedBits |= differences[index] ^ (differences[index] >> 63);
    }
    int byteCount = (Long.SIZE - Long.numberOfLeadingZeros(usedBits)) / Byte.SIZE + 1;
    bytes = ByteArrays.grow(bytes, size + 1 + (width + 1) * Long.BYTES, size);
    byte[] output = bytes;
    output[size] = (byte) byteCount;
    int position = size + 1;
    for (int index = start; index < start + width; index++, position += byteCount) {
      LittleEndian.LONG.set(output, position, differences[index]);
    }
    return position;
  }

  /** Fills {@code width} columns of all rows of {@code output}, from {@code firstColumn} on. */
  static void decodeRows(byte[] block, DistanceRows output, int firstColumn, int width) {
    long[] distances = output.getArray();
    long[] codes = new long[width * output.getWordCount()];
    int position = 0;
    for (int row = 0; row < output.getRowCount(); row++) {
      int byteCount = block[position++];
      int shift = Long.SIZE - Byte.SIZE * byteCount;
      int start = (row * output.getWidth() + firstColumn) * output.getWordCount();
      for (int word = 0; word < codes.length; word++, position += byteCount) {
        codes[word] += ((long) LittleEndian.LONG.get(block, position) << shift) >> shift;
        distances[start + word] = (codes[word] - 1) & Long.MAX_VALUE;
      }
    }
  }
}
