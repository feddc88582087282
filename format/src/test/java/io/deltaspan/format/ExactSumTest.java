package io.deltaspan.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ExactSumTest {
  @Test
  void sumEqualsDecimalArithmeticInEveryFormat() {
    SplittableRandom random = new SplittableRandom(1);
    for (WeightFormat format : List.of(new WeightFormat(false, 3), WeightFormat.FLOAT64)) {
      ExactSum sum = new ExactSum(format);
      BigDecimal expected = BigDecimal.ZERO;
      for (int index = 0; index < 500; index++) {
        long value = random.nextLong(0x7ff0000000000000L) >>> (index % 2 * random.nextInt(20));
        sum.add(value);
        expected = expected.add(format.toExactDecimal(value));
      }
      assertThat(sum.toDecimal()).isEqualByComparingTo(expected);
    }
  }
}
