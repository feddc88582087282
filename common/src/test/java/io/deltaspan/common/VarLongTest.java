package io.deltaspan.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VarLongTest {
  /** A small buffer takes the bytewise path near its end, and a large one the word path. */
  @ParameterizedTest
  @ValueSource(ints = {0, 5, 1 << 16})
  void everyLengthIsEncodedAsLeb128(int initialCapacity) {
    SplittableRandom random = new SplittableRandom(1);
    long[] values =
        IntStream.range(0, Long.SIZE)
            .mapToObj(bit -> LongStream.of((1L << bit) - 1, 1L << bit, random.nextLong() >>> bit))
            .flatMapToLong(stream -> stream)
            .toArray();
    ByteWriter output = new ByteWriter(initialCapacity);
    ByteArrayOutputStream expected = new ByteArrayOutputStream();
    for (long value : values) {
      output.putVarLong(value);
      int length = Math.max(1, Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value), 7));
      for (int group = 0; group < length; group++) {
        expected.write(((int) (value >>> (7 * group)) & 0x7f) | (group + 1 < length ? 0x80 : 0));
      }
    }
    assertThat(output.toByteArray()).isEqualTo(expected.toByteArray());
    ByteReader input = new ByteReader(output.toByteArray());
    for (long value : values) {
      assertThat(input.getVarLong()).isEqualTo(value);
    }
    assertThat(input.hasRemaining()).isFalse();
  }

  @Test
  void valueThatCrossesTheLimitIsRejected() {
    ByteReader input = new ByteReader(new ByteWriter().putVarLong(1L << 40).getArray(), 0, 3);
    assertThatThrownBy(input::getVarLong).isInstanceOf(IndexOutOfBoundsException.class);
  }
}
