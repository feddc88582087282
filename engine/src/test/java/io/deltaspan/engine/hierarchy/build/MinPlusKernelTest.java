package io.deltaspan.engine.hierarchy.build;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MinPlusKernelTest {
  private static final int WIDTH = MinPlusKernel.BLOCK_WIDTH;
  private static final int ROW_COUNT = 9;

  @Test
  void findsTheFirstMinimum() {
    SplittableRandom random = new SplittableRandom(2);
    for (int count = 1; count <= Region.MAX_SIZE; count++) {
      int[] values = random.ints(Region.MAX_SIZE, -20, 20).toArray();
      int expected =
          IntStream.range(0, count)
              .reduce((best, next) -> values[next] < values[best] ? next : best)
              .orElseThrow();
      assertThat(MinPlusKernel.findMinimum(values, count)).isEqualTo(expected);
    }
  }

  @Test
  void agreesWithScalarCode() {
    SplittableRandom random = new SplittableRandom(1);
    for (int arcCount = 0; arcCount < 40; arcCount++) {
      int[] block = random.ints((long) ROW_COUNT * WIDTH, 0, 1 << 30).toArray();
      int[] offsets = random.ints(arcCount, 1, ROW_COUNT).map(row -> row * WIDTH).toArray();
      int[] weights = random.ints(arcCount, 0, 1 << 30).toArray();
      int[] expected = block.clone();
      for (int arc = arcCount / 3; arc < arcCount; arc++) {
        for (int column = 0; column < WIDTH; column++) {
          expected[column] =
              Math.min(expected[column], block[offsets[arc] + column] + weights[arc]);
        }
      }
      MinPlusKernel.relaxRow(block, 0, 0, offsets, weights, arcCount / 3, arcCount);
      assertThat(block).isEqualTo(expected);
    }
  }
}
