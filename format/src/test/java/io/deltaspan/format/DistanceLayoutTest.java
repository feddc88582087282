package io.deltaspan.format;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.deltaspan.common.Json;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DistanceLayoutTest {
  @Test
  void addsComparesAndRoundsLikeBigDecimal() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 4000; trial++) {
      long[] weights = createWeights(random);
      DistanceLayout layout = createFormat(weights).toDistanceLayout();
      long[] words = layout.convertWeights(weights);
      long[] sums = new long[2 * layout.getWordCount()];
      BigDecimal[] expected = {BigDecimal.ZERO, BigDecimal.ZERO};
      for (int index = 0; index < weights.length; index++) {
        assertEquals(weights[index], layout.roundDistance(words, index));
        assertEquals(words[index * layout.getWordCount()], layout.toKey(weights[index]));
        int side = random.nextInt(2);
        layout.addDistances(sums, side, words, index, sums, side);
        expected[side] = expected[side].add(WeightFormat.FLOAT64.toExactDecimal(weights[index]));
        double rounded = Double.parseDouble(expected[side].toString());
        assertEquals(
            Double.isInfinite(rounded) ? WeightFormat.OVERFLOW : Double.doubleToLongBits(rounded),
            layout.roundDistance(sums, side));
        assertEquals(expected[0].compareTo(expected[1]), layout.compareDistances(sums, 0, sums, 1));
      }
    }
  }

  @Test
  void ordinaryWeightsNeedTwoWordsThatAreDoubles() {
    long[] weights = {Double.doubleToLongBits(1e-9), Double.doubleToLongBits(1e6)};
    DistanceLayout layout = createFormat(weights).toDistanceLayout();
    assertEquals(2, layout.getWordCount());
    assertTrue(layout.toKey(weights[1]) <= DistanceLayout.WORD_MASK);
  }

  @Test
  void storedFormatWithoutScaleRoundsEachSum() {
    byte[] stored = "{\"float64\":true,\"decimal_count\":0}".getBytes(StandardCharsets.UTF_8);
    assertEquals(WeightFormat.FLOAT64, Json.decodeStrictly(stored, WeightFormat.class));
    WeightFormat exact = createFormat(new long[] {1, Double.doubleToLongBits(0.1)});
    assertEquals(exact, Json.decodeStrictly(Json.encode(exact), WeightFormat.class));
  }

  private static WeightFormat createFormat(long[] weights) {
    WeightSpan span = new WeightSpan();
    Arrays.stream(weights).forEach(span::addWeight);
    return WeightFormat.ofExactSums(span);
  }

  /** Covers subnormals, overflow, and sparse significands, whose sums are often ties. */
  private static long[] createWeights(SplittableRandom random) {
    int range = new int[] {1, 8, 55, 60, 120, 2047}[random.nextInt(6)];
    int lowest = Math.clamp(random.nextInt(-500, 2547), 0, 2047 - range);
    long[] weights = new long[random.nextInt(1, 12)];
    for (int index = 0; index < weights.length; index++) {
      long fraction = random.nextBoolean() ? random.nextLong() >>> 12 : random.nextLong(2);
      long exponent = lowest + random.nextLong(range);
      weights[index] = random.nextInt(10) == 0 ? 0 : exponent << 52 | fraction;
    }
    return weights;
  }
}
