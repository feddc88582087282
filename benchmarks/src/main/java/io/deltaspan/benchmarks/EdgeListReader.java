package io.deltaspan.benchmarks;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.testing.TestGraph;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.BufferedReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.StringTokenizer;
import java.util.stream.LongStream;

/**
 * Reads {@code source target weight} rows with integer ids, sharing no code with the product's
 * parser. Lines above the first row are skipped, and a row may start with the {@code a} of DIMACS.
 */
final class EdgeListReader {
  private static final int MAX_FIXED_POINT_DIGITS = 16;

  private final LongArrayList sources = new LongArrayList();
  private final LongArrayList targets = new LongArrayList();

  /** Integers, and the bits of a double in each of {@link #fractionalRows}. */
  private final LongArrayList weights = new LongArrayList();

  private final BitSet fractionalRows = new BitSet();
  private int decimalCount;
  private double maxWeight;

  private EdgeListReader() {}

  /** Decimal weights are fixed point unless they need too many digits or {@code float64} is set. */
  static TestGraph readGraph(Path file, boolean directed, boolean float64) throws IOException {
    EdgeListReader reader = new EdgeListReader();
    try (BufferedReader input = Files.newBufferedReader(file)) {
      for (String line; (line = input.readLine()) != null; ) {
        if (!line.isBlank() && !reader.addRow(line) && !reader.weights.isEmpty()) {
          throw createLayoutError(file, reader.weights.size() + 1);
        }
      }
    }
    if (reader.weights.isEmpty()) {
      throw createLayoutError(file, 1);
    }
    return reader.createGraph(directed, float64);
  }

  private boolean addRow(String line) {
    StringTokenizer fields =
        new StringTokenizer(line.startsWith("a ") ? line.substring(2) : line, " \t,\"");
    if (fields.countTokens() != 3) {
      return false;
    }
    try {
      long source = Long.parseLong(fields.nextToken());
      long target = Long.parseLong(fields.nextToken());
      BigDecimal weight = new BigDecimal(fields.nextToken());
      int scale = weight.scale() <= 0 ? 0 : weight.stripTrailingZeros().scale();
      double number = weight.doubleValue();
      fractionalRows.set(weights.size(), scale > 0);
      weights.add(scale > 0 ? Double.doubleToLongBits(number) : weight.longValueExact());
      sources.add(source);
      targets.add(target);
      decimalCount = Math.max(decimalCount, scale);
      maxWeight = Math.max(maxWeight, number);
      return true;
    } catch (NumberFormatException | ArithmeticException notARow) {
      return false;
    }
  }

  private TestGraph createGraph(boolean directed, boolean float64) {
    boolean exceedsFixedPoint =
        decimalCount > 0 && Math.log10(maxWeight) + decimalCount >= MAX_FIXED_POINT_DIGITS;
    WeightFormat format =
        float64 || exceedsFixedPoint ? WeightFormat.FLOAT64 : new WeightFormat(false, decimalCount);
    long[] encoded = new long[weights.size()];
    Arrays.parallelSetAll(encoded, row -> encodeWeight(row, format));
    long[] edgeIds = LongStream.range(0, encoded.length).toArray();
    return new TestGraph(
        new EdgeBatch(sources.toLongArray(), targets.toLongArray(), encoded, edgeIds),
        directed,
        format);
  }

  private long encodeWeight(int row, WeightFormat format) {
    long weight = weights.getLong(row);
    if (format.float64()) {
      return fractionalRows.get(row) ? weight : Double.doubleToLongBits((double) weight);
    }
    BigDecimal number =
        fractionalRows.get(row)
            ? BigDecimal.valueOf(Double.longBitsToDouble(weight))
            : BigDecimal.valueOf(weight);
    return number.movePointRight(decimalCount).longValueExact();
  }

  private static DeltaspanException createLayoutError(Path file, int rowNumber) {
    return new DeltaspanException(
        ErrorCode.INVALID_INPUT,
        "the benchmark reads only rows of two integer ids and a weight, unlike row %d of %s"
            .formatted(rowNumber, file));
  }
}
