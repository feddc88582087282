package io.deltaspan.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PackedColumnTest {
  @Test
  void returnsTheWrittenValuesAtEveryWidthAndLength() {
    SplittableRandom random = new SplittableRandom(1);
    for (int bitWidth = 0; bitWidth <= Long.SIZE; bitWidth++) {
      long mask = bitWidth == 0 ? 0 : -1L >>> -bitWidth;
      long[] values =
          random
              .longs(random.nextInt(3 * PackedColumn.BLOCK_LENGTH))
              .map(value -> (value & mask) + 7)
              .toArray();
      byte[] bytes = new ByteWriter().putPackedLongs(values).toByteArray();
      ByteReader reader = new ByteReader(bytes);
      PackedColumn column = reader.getPackedView();
      assertThat(reader.hasRemaining()).isFalse();
      assertThat(IntStream.range(0, column.getLength()).mapToLong(column::getValue).toArray())
          .isEqualTo(values);
      int[] block = new int[values.length];
      for (int start = 0; start < values.length; ) {
        int count = random.nextInt(values.length - start) + 1;
        column.unpackInts(start, count, block);
        assertThat(Arrays.copyOf(block, count))
            .isEqualTo(
                Arrays.stream(values, start, start + count)
                    .mapToInt(value -> (int) value)
                    .toArray());
        start += count;
      }
    }
  }
}
