package io.deltaspan.engine.hierarchy.build;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ContractionKernelsTest {
  private static final int WIDTH = ContractionKernels.BLOCK_WIDTH;
  private static final int ROW_COUNT = 9;

  @Test
  void findsTheFirstEqualValueWithinTheRange() {
    SplittableRandom random = new SplittableRandom(2);
    for (int trial = 0; trial < 2000; trial++) {
      int start = random.nextInt(20);
      int count = random.nextInt(70);
      int[] values = random.ints(start + count + ContractionKernels.SEARCH_WIDTH, 0, 40).toArray();
      int expected =
          IntStream.range(start, start + count)
              .filter(index -> values[index] == 7)
              .findFirst()
              .orElse(-1);
      assertThat(ContractionKernels.findValue(values, start, count, 7)).isEqualTo(expected);
    }
  }

  @Test
  void agreesWithScalarCode() {
    SplittableRandom random = new SplittableRandom(1);
    for (int arcCount = 0; arcCount < 40; arcCount++) {
      int[] block = random.ints((long) ROW_COUNT * WIDTH, 0, 1 << 30).toArray();
      int[] rows = random.ints(arcCount, 1, ROW_COUNT).toArray();
      int[] weights = random.ints(arcCount, 0, 1 << 30).toArray();
      int[] expected = block.clone();
      for (int arc = arcCount / 3; arc < arcCount; arc++) {
        for (int column = 0; column < WIDTH; column++) {
          expected[column] =
              Math.min(expected[column], block[rows[arc] * WIDTH + column] + weights[arc]);
        }
      }
      ContractionKernels.relaxRow(block, 0, 0, rows, weights, arcCount / 3, arcCount);
      assertThat(block).isEqualTo(expected);
    }
  }

  @Test
  void relaxesShortRowsWithoutOverflow() {
    SplittableRandom random = new SplittableRandom(3);
    int width = 2 * WIDTH;
    for (int arcCount = 0; arcCount < 40; arcCount++) {
      short[] block = new short[ROW_COUNT * width];
      for (int index = 0; index < block.length; index++) {
        block[index] = (short) Math.min(Short.MAX_VALUE, random.nextInt(40_000));
      }
      int[] rows = random.ints(arcCount, 1, ROW_COUNT).toArray();
      int[] weights = random.ints(arcCount, 0, Short.MAX_VALUE + 1).toArray();
      short[] expected = block.clone();
      for (int arc = 0; arc < arcCount; arc++) {
        for (int column = 0; column < width; column++) {
          expected[column] =
              (short) Math.min(expected[column], block[rows[arc] * width + column] + weights[arc]);
        }
      }
      ContractionKernels.relaxRow(block, 0, 0, rows, weights, 0, arcCount);
      assertThat(block).isEqualTo(expected);
    }
  }
}
