package io.deltaspan.engine.hierarchy.build;

import static io.deltaspan.engine.hierarchy.build.ContractionKernels.INT_INFINITY;
import static io.deltaspan.engine.hierarchy.build.ContractionKernels.SET_LENGTH;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the kernels with scalar code, on entries of which many are infinite or nearly equal. */
class ContractionKernelsTest {
  private static final int STRIDE = 128;
  private static final int ROW_COUNT = 9;

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(ints = {Short.MAX_VALUE, INT_INFINITY})
  void relaxesQuadsWithoutOverflow(int infinity) {
    boolean isShort = infinity == Short.MAX_VALUE;
    int width = isShort ? ContractionKernels.SHORT_BLOCK_WIDTH : ContractionKernels.INT_BLOCK_WIDTH;
    for (int arcCount = 0; arcCount < 80; arcCount += Region.QUAD_LENGTH) {
      int[] matrix = drawEntries(ROW_COUNT * STRIDE, infinity);
      int[] units = drawEntries(arcCount, infinity);
      int[] ends =
          IntStream.range(0, arcCount)
              .map(arc -> (arc / Region.QUAD_LENGTH % ROW_COUNT) << 8 | random.nextInt(ROW_COUNT))
              .toArray();
      int[] expected = matrix.clone();
      for (int arc = 0; arc < arcCount; arc++) {
        for (int column = 0; column < width; column++) {
          int entry = (ends[arc] >> 8) * STRIDE + column;
          int sum = expected[(ends[arc] & 0xff) * STRIDE + column] + units[arc];
          expected[entry] = Math.min(expected[entry], sum);
        }
      }
      short[] shorts = narrowEntries(matrix);
      if (isShort) {
        ContractionKernels.relaxQuads(shorts, 0, STRIDE, ends, units, 0, arcCount, 4);
        assertThat(shorts).isEqualTo(narrowEntries(expected));
      } else {
        ContractionKernels.relaxQuads(matrix, 0, STRIDE, ends, units, 0, arcCount, 4);
        assertThat(matrix).isEqualTo(expected);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {Short.MAX_VALUE, INT_INFINITY})
  void findsTheUnbeatenPairs(int infinity) {
    int[] rows = {1, 3, 4, 8};
    for (int trial = 0; trial < 50; trial++) {
      int[] matrix = drawEntries(ROW_COUNT * STRIDE, infinity);
      int[] units = drawEntries(rows.length, infinity);
      long[] sets = random.longs(ROW_COUNT * (long) SET_LENGTH).toArray();
      int margin = trial % 2 * infinity / 8;
      int word = random.nextInt(STRIDE / Long.SIZE);
      int start = word * Long.SIZE;
      int pivot = 2 * random.nextInt(2);
      int pivotRow = start + pivot * STRIDE;
      long targets = sets[pivot * SET_LENGTH + word];
      int[] expected = matrix.clone();
      long[] expectedSets = new long[rows.length * SET_LENGTH];
      int pairCount = 0;
      int newCount = 0;
      for (int index = 0; index < rows.length; index++) {
        for (int column = 0; column < Long.SIZE; column++) {
          int entry = start + rows[index] * STRIDE + column;
          int sum = Math.min(infinity, units[index] + matrix[pivotRow + column]);
          long target = targets & 1L << column;
          pairCount += sum <= matrix[entry] ? Long.bitCount(target) : 0;
          expectedSets[index * SET_LENGTH + word] |= sum - margin <= matrix[entry] ? target : 0;
          expected[entry] = Math.min(sum, matrix[entry]);
        }
        newCount +=
            Long.bitCount(
                expectedSets[index * SET_LENGTH + word] & ~sets[rows[index] * SET_LENGTH + word]);
      }
      long[] output = new long[expectedSets.length];
      short[] shorts = narrowEntries(matrix);
      if (infinity == Short.MAX_VALUE) {
        assertThat(
                ContractionKernels.countUnbeaten(
                    shorts, start, STRIDE, pivotRow, targets, rows, units, 0, 4))
            .isEqualTo(pairCount);
        assertThat(
                ContractionKernels.relaxNeighbors(
                    shorts, start, STRIDE, pivot, word, sets, rows, units, 4, margin, output))
            .isEqualTo(newCount);
        assertThat(shorts).isEqualTo(narrowEntries(expected));
      } else {
        assertThat(
                ContractionKernels.countUnbeaten(
                    matrix, start, STRIDE, pivotRow, targets, rows, units, 0, 4))
            .isEqualTo(pairCount);
        assertThat(
                ContractionKernels.relaxNeighbors(
                    matrix, start, STRIDE, pivot, word, sets, rows, units, 4, margin, output))
            .isEqualTo(newCount);
        assertThat(matrix).isEqualTo(expected);
      }
      assertThat(output).isEqualTo(expectedSets);
    }
  }

  private int[] drawEntries(int count, int infinity) {
    return random
        .ints(count, 0, 10)
        .map(step -> Math.min(infinity, infinity / 7 * step + random.nextInt(2)))
        .toArray();
  }

  private static short[] narrowEntries(int[] entries) {
    short[] shorts = new short[entries.length];
    for (int index = 0; index < entries.length; index++) {
      shorts[index] = (short) entries[index];
    }
    return shorts;
  }
}
