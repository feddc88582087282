package io.deltaspan.tables.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.format.WeightFormat;
import io.deltaspan.tables.values.WeightOptions;
import java.math.BigDecimal;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WeightColumnTest {
  @Test
  void addsFloatsAndDoublesAsTheirShortestDecimals() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 20_000; trial++) {
      boolean isFloat = random.nextBoolean();
      WeightOptions options =
          new WeightOptions(false, random.nextInt(4) > 0 ? null : random.nextInt(19));
      WeightColumn actual = new WeightColumn(options, 0);
      WeightColumn expected = new WeightColumn(options, 0);
      for (int row = 0; row < 4; row++) {
        BigDecimal decimal =
            BigDecimal.valueOf(random.nextLong() >>> random.nextInt(1, 64), random.nextInt(-2, 22));
        actual.addShortestDecimal(isFloat ? decimal.floatValue() : decimal.doubleValue(), isFloat);
        expected.addWeight(
            new BigDecimal(isFloat ? "" + decimal.floatValue() : "" + decimal.doubleValue()));
      }
      WeightRange range = new WeightRange(expected.getMaxMantissas());
      boolean isFixedPoint = range.fitsFixedPoint(options, 4);
      assertThat(new WeightRange(actual.getMaxMantissas()).fitsFixedPoint(options, 4))
          .isEqualTo(isFixedPoint);
      WeightFormat format =
          isFixedPoint ? new WeightFormat(false, range.getMaxDecimalCount()) : WeightFormat.FLOAT64;
      assertThat(actual.encodeWeights(format))
          .as("trial %d", trial)
          .isEqualTo(expected.encodeWeights(format));
      assertThat(actual.getRoundedCount()).isEqualTo(expected.getRoundedCount());
    }
  }

  /** Half of the mantissas lie next to the midpoint of two doubles. */
  @Test
  void convertsLongMantissasToTheNearestDouble() {
    SplittableRandom random = new SplittableRandom(5);
    for (int trial = 0; trial < 200_000; trial++) {
      int decimalCount = random.nextInt(trial % 4 == 0 ? 3 : WeightColumn.MAX_DECIMAL_COUNT + 1);
      long mantissa = random.nextLong() >>> random.nextInt(2, 12);
      if (trial % 2 == 0) {
        double near = BigDecimal.valueOf(mantissa, decimalCount).doubleValue();
        BigDecimal midpoint = new BigDecimal(near).add(new BigDecimal(Math.ulp(near) / 2));
        mantissa = midpoint.movePointRight(decimalCount).longValue() + random.nextInt(2);
      }
      assertThat(WeightColumn.convertToDouble(mantissa, decimalCount))
          .isEqualTo(Double.parseDouble(mantissa + "e-" + decimalCount));
    }
  }
}
