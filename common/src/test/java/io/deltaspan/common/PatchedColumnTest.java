package io.deltaspan.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PatchedColumnTest {
  @Test
  void storesAnOutlierAsAnException() {
    ByteWriter output = new ByteWriter();
    long[] values = new long[32];
    Arrays.setAll(values, index -> 5 + index % 4);
    values[9] = 5 + 0x4d1;
    PatchedColumn.writeLongs(output, values);

    // Count, minimum, width and exception count; low bits; high width, index and high bits.
    assertThat(HexFormat.of().formatHex(output.toByteArray()))
        .isEqualTo("20050201" + "e4".repeat(8) + "09093401");
  }

  @Test
  void storesTheGapsOfAnAscendingColumn() {
    ByteWriter output = new ByteWriter();
    PatchedColumn.writeAscendingInts(output, new int[] {-2, -2, 3});

    assertThat(HexFormat.of().formatHex(output.toByteArray()))
        .isEqualTo("feffffffffffffff" + "03000001" + "030205");
    assertThat(PatchedColumn.readAscendingInts(new ByteReader(output.toByteArray())))
        .containsExactly(-2, -2, 3);
  }

  @Test
  void restoresValuesOfAllWidthsInAtMostAByteMorePerBlockThanAPackedColumn() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 5000; trial++) {
      long[] values = generateValues(random);
      ByteWriter output = new ByteWriter(1);
      PatchedColumn.writeLongs(output, values);
      ByteReader input = new ByteReader(output.toByteArray());

      assertThat(PatchedColumn.readLongs(input)).isEqualTo(values);
      assertThat(input.hasRemaining()).isFalse();
      assertThat(output.getSize())
          .isLessThanOrEqualTo(
              new ByteWriter().putPackedLongs(values).getSize() + Math.ceilDiv(values.length, 256));
    }
  }

  @Test
  void readsEachValueInPlace() {
    SplittableRandom random = new SplittableRandom(3);
    for (int trial = 0; trial < 1000; trial++) {
      long[] values = generateValues(random);
      ByteWriter output = new ByteWriter();
      PatchedColumn.writeLongs(output, values);
      ByteReader input = new ByteReader(output.toByteArray());
      PatchedView view = new PatchedView(input);

      assertThat(input.hasRemaining()).isFalse();
      assertThat(IntStream.range(0, view.getLength()).mapToLong(view::getValue).toArray())
          .isEqualTo(values);
    }
  }

  @Test
  void restoresIntsAndRangesOfAscendingValues() {
    SplittableRandom random = new SplittableRandom(2);
    for (int trial = 0; trial < 1000; trial++) {
      long[] values = generateValues(random);
      int[] ints = Arrays.stream(values).mapToInt(value -> (int) value).toArray();
      int from = random.nextInt(values.length + 1);
      Arrays.sort(values);
      ByteWriter output = new ByteWriter();
      PatchedColumn.writeInts(output, ints, from, ints.length);
      PatchedColumn.writeColumn(output, ints.length, index -> ints[index]);
      PatchedColumn.writeAscendingLongs(output, values, from, values.length);
      ByteReader input = new ByteReader(output.toByteArray());

      assertThat(PatchedColumn.readInts(input))
          .isEqualTo(Arrays.copyOfRange(ints, from, ints.length));
      assertThat(PatchedColumn.readInts(input)).isEqualTo(ints);
      assertThat(PatchedColumn.readAscendingLongs(input))
          .isEqualTo(Arrays.copyOfRange(values, from, values.length));
    }
  }

  private static long[] generateValues(SplittableRandom random) {
    long base = random.nextBoolean() ? 0 : random.nextLong();
    int commonShift = random.nextInt(Long.SIZE);
    int rareShift = random.nextInt(Long.SIZE);
    int period = 1 + random.nextInt(100);
    long[] values = new long[random.nextInt(700)];
    Arrays.setAll(
        values,
        _ ->
            base + (random.nextLong() >>> (random.nextInt(period) == 0 ? rareShift : commonShift)));
    return values;
  }
}
