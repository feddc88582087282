package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.common.LittleEndian;
import it.unimi.dsi.fastutil.bytes.ByteArrays;

/**
 * Encodes {@link DistanceRows} for a frame. A row is its difference from the row before, which is
 * small since a cell's vertices are close: a byte count, then that many bytes for each word. Whole
 * bytes need one load or store per value, a third of the work of bit packing
 * (journal/distance-rows.md).
 */
final class RowCodec {

  private byte[] bytes = new byte[0];

  /** Returns the buffer that {@link #encodeRows} filled last. */
  byte[] getArray() {
    return bytes;
  }

  /** Returns the length of the encoding, which is padded so that no word ends beyond it. */
  int encodeRows(DistanceRows input, int[] rows) {
    int width = input.getWidth() * input.getWordCount();
    long[] distances = input.getArray();
    long[] previous = new long[width];
    long[] differences = new long[width];
    int size = 0;
    for (int row : rows) {
      long usedBits = 0;
      for (int word = 0; word < width; word++) {
        // UNREACHABLE becomes 0, and so does not widen the row to 64 bits.
        long code = (distances[row * width + word] + 1) & Long.MAX_VALUE;
        long difference = code - previous[word];
        previous[word] = code;
        differences[word] = difference;
        usedBits |= difference ^ (difference >> 63);
      }
      int byteCount = (Long.SIZE - Long.numberOfLeadingZeros(usedBits)) / Byte.SIZE + 1;
      bytes = ByteArrays.grow(bytes, size + 1 + (width + 1) * Long.BYTES, size);
      byte[] output = bytes;
      output[size++] = (byte) byteCount;
      for (long difference : differences) {
        LittleEndian.LONG.set(output, size, difference);
        size += byteCount;
      }
    }
    return rows.length == 0 ? 0 : size + Long.BYTES;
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
