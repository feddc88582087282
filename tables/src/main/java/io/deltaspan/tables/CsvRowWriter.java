package io.deltaspan.tables;

import io.deltaspan.common.LittleEndian;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.tables.rows.WeightColumn;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/**
 * Writes rows of ids and weights as CSV, without allocating for fixed-point values. Buffers its
 * output until {@link #flush}, reports I/O errors as {@link UncheckedIOException} and is not
 * thread-safe.
 */
public final class CsvRowWriter implements RowWriter {
  private static final int BUFFER_SIZE_BYTES = 1 << 16;

  /** Fits a separator and the longest value: a subnormal double without an exponent. */
  private static final int MAX_FIELD_SIZE_BYTES = 400;

  private static final long EIGHT_DIGIT_LIMIT = 100_000_000L;
  private static final long ASCII_ZEROS = 0x3030303030303030L;

  private final OutputStream output;
  private final WeightFormat weightFormat;
  private final byte separator;
  private final boolean verbatimText;
  private final long weightScale;
  private final byte[] buffer = new byte[BUFFER_SIZE_BYTES + MAX_FIELD_SIZE_BYTES];
  private int position;
  private boolean rowStarted;
  private boolean isEdgeList;

  public CsvRowWriter(OutputStream output, WeightFormat weightFormat, char separator) {
    this(output, weightFormat, separator, false);
  }

  /** With {@code verbatimText}, text that a spreadsheet would run as a formula is not escaped. */
  public CsvRowWriter(
      OutputStream output, WeightFormat weightFormat, char separator, boolean verbatimText) {
    this.verbatimText = verbatimText;
    this.output = output;
    this.weightFormat = weightFormat;
    this.separator = (byte) separator;
    weightScale = Math.powExact(10L, weightFormat.decimalCount());
  }

  @Override
  public void markAsEdgeList() {
    isEdgeList = true;
  }

  /** Writes {@code header}, such as {@code source,vertex,distance}, as a complete line. */
  public void writeHeader(String header) {
    appendString(header);
    endRow();
  }

  @Override
  public void addVertexId(int key, long id) {
    addId(id);
  }

  @Override
  public void addVertexName(int key, byte[] bytes, int offset, int length) {
    addEmpty();
    if (length < MAX_FIELD_SIZE_BYTES && CsvText.isPlain(bytes, offset, length)) {
      System.arraycopy(bytes, offset, buffer, position, length);
      position += length;
    } else {
      appendString(
          CsvText.encodeField(
              new String(bytes, offset, length, StandardCharsets.UTF_8), verbatimText, isEdgeList));
    }
  }

  @Override
  public void addId(long id) {
    addEmpty();
    if (id < 0) {
      appendString(Long.toString(id));
    } else {
      appendInteger(id);
    }
  }

  /** Adds an encoded weight or distance, printed as {@link WeightFormat#format} prints it. */
  @Override
  public void addWeight(long value) {
    appendNumber(value, weightFormat, weightScale);
  }

  @Override
  public void addNumber(long value, WeightFormat format) {
    appendNumber(value, format, WeightColumn.POWERS_OF_TEN[format.decimalCount()]);
  }

  private void appendNumber(long value, WeightFormat format, long scale) {
    addEmpty();
    if (format.float64()) {
      appendDouble(value);
    } else if (scale == 1) {
      appendInteger(value);
    } else {
      appendInteger(value / scale);
      appendFraction(value % scale, scale);
    }
  }

  /** Adds well-known text. */
  @Override
  public void addGeometry(double... coordinates) {
    addEmpty();
    String text = formatCoordinates(coordinates, " ", ", ");
    appendString(
        coordinates.length == 2 ? "POINT (" + text + ")" : "\"LINESTRING (" + text + ")\"");
  }

  static String formatCoordinates(
      double[] coordinates, String axisSeparator, String pointSeparator) {
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < coordinates.length; index++) {
      text.append(index == 0 ? "" : index % 2 == 1 ? axisSeparator : pointSeparator)
          .append(coordinates[index] < 0 ? "-" : "")
          .append(
              WeightFormat.FLOAT64.format(Double.doubleToLongBits(Math.abs(coordinates[index]))));
    }
    return text.toString();
  }

  @Override
  public void addEmpty() {
    writeBufferIfFull();
    if (rowStarted) {
      buffer[position++] = separator;
    }
    rowStarted = true;
  }

  @Override
  public void endRow() {
    writeBufferIfFull();
    buffer[position++] = '\n';
    rowStarted = false;
  }

  /** Writes the buffered rows and flushes the stream. */
  public void flush() {
    writeBuffer();
    try {
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void appendString(String text) {
    for (byte character : text.getBytes(StandardCharsets.UTF_8)) {
      writeBufferIfFull();
      buffer[position++] = character;
    }
  }

  private void appendDouble(long bits) {
    byte[] text = WeightFormat.FLOAT64.format(bits).getBytes(StandardCharsets.US_ASCII);
    System.arraycopy(text, 0, buffer, position, text.length);
    position += text.length;
  }

  private void appendFraction(long fraction, long scale) {
    if (fraction != 0) {
      // Adding the scale keeps the leading zeros; the point then replaces the added digit.
      int pointPosition = position;
      appendInteger(scale + fraction);
      buffer[pointPosition] = '.';
      while (buffer[position - 1] == '0') {
        position--;
      }
    }
  }

  private void appendInteger(long value) {
    if (value >= EIGHT_DIGIT_LIMIT) {
      appendInteger(value / EIGHT_DIGIT_LIMIT);
      LittleEndian.LONG.set(buffer, position, splitDigits(value % EIGHT_DIGIT_LIMIT) | ASCII_ZEROS);
      position += Long.BYTES;
    } else if (value >= 0) {
      long digits = splitDigits(value);
      int leadingZeroCount = Long.numberOfTrailingZeros(digits | 1L << 56) / Byte.SIZE;
      LittleEndian.LONG.set(
          buffer, position, (digits | ASCII_ZEROS) >>> (Byte.SIZE * leadingZeroCount));
      position += Long.BYTES - leadingZeroCount;
    } else {
      throw new IllegalArgumentException("value must be non-negative, but is " + value);
    }
  }

  /** Returns the 8 decimal digits of {@code value}, one per byte, the first in the lowest byte. */
  private static long splitDigits(long value) {
    long quads = value / 10_000 | (value % 10_000) << 32;
    long highPairs = ((quads * 10_486) >>> 20) & 0x0000007f0000007fL;
    long pairs = highPairs | (quads - 100 * highPairs) << 16;
    long tens = ((pairs * 103) >>> 10) & 0x000f000f000f000fL;
    return tens | (pairs - 10 * tens) << 8;
  }

  private void writeBufferIfFull() {
    if (position >= BUFFER_SIZE_BYTES) {
      writeBuffer();
    }
  }

  private void writeBuffer() {
    try {
      output.write(buffer, 0, position);
      position = 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
