package io.deltaspan.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ByteWriterTest {
  @Test
  void packedColumnsRoundTripAtEveryBitWidth() {
    SplittableRandom random = new SplittableRandom(1);
    for (int bitWidth = 1; bitWidth <= 64; bitWidth++) {
      int shift = 64 - bitWidth;
      long[] longs = random.longs(random.nextInt(700)).map(value -> value >> shift).toArray();
      int[] ints = Arrays.stream(longs).mapToInt(value -> (int) value).toArray();
      long[] constant = {Long.MAX_VALUE, Long.MAX_VALUE};
      ByteWriter writer = new ByteWriter(0).putPackedLongs(longs).putPackedInts(ints);
      ByteReader reader = new ByteReader(writer.putPackedLongs(constant).toByteArray());
      assertThat(reader.getPackedLongs()).isEqualTo(longs);
      assertThat(reader.getPackedInts()).isEqualTo(ints);
      assertThat(reader.getPackedLongs()).isEqualTo(constant);
      assertThat(reader.hasRemaining()).isFalse();
    }
  }

  @Test
  void readPastLimitFails() {
    ByteReader reader = new ByteReader(new byte[16], 0, 7);
    assertThatThrownBy(reader::getLong).hasMessage("cannot read 8 bytes: 7 remain");
  }
}
