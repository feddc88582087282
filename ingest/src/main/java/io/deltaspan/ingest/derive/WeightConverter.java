package io.deltaspan.ingest.derive;

import static io.deltaspan.format.EdgeBatch.NO_ARC;

import io.deltaspan.format.ArcCodes;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.tables.rows.WeightColumn;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Converts weights to a format with more decimals, or to doubles. */
final class WeightConverter {
  private WeightConverter() {}

  /**
   * Returns a function that keeps {@code NO_ARC}. A weight that is too large for {@code to}
   * saturates. That happens only to weights that an update or a removal replaces.
   */
  static LongUnaryOperator createConverter(WeightFormat from, WeightFormat to) {
    if (from.hasEncodingOf(to)) {
      return LongUnaryOperator.identity();
    }
    if (to.float64()) {
      return weight ->
          weight == NO_ARC
              ? NO_ARC
              : Double.doubleToRawLongBits(
                  WeightColumn.convertToDouble(weight, from.decimalCount()));
    }
    long factor = Math.powExact(10L, to.decimalCount() - from.decimalCount());
    long limit = WeightFormat.OVERFLOW / factor;
    return weight ->
        weight == NO_ARC ? NO_ARC : weight > limit ? WeightFormat.OVERFLOW : weight * factor;
  }

  /** Converts the rows of a cell or an {@link EdgeBatch} in place. */
  static void convertRows(
      long[] weights, long @Nullable [] codes, WeightFormat from, WeightFormat to) {
    if (from.hasEncodingOf(to)) {
      return;
    }
    LongUnaryOperator converter = createConverter(from, to);
    for (int row = 0; row < weights.length; row++) {
      if (codes != null) {
        codes[row] =
            ArcCodes.encode(
                converter.applyAsLong(ArcCodes.decodeWeight(weights[row], codes[row], false)),
                converter.applyAsLong(ArcCodes.decodeWeight(weights[row], codes[row], true)));
      }
      weights[row] = converter.applyAsLong(weights[row]);
    }
  }
}
