package io.deltaspan.engine.deltastepping.multisource;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.deltastepping.multisource.rows.LanePacker;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LanePackerTest {
  @ParameterizedTest
  @ValueSource(ints = {16, 32, 64})
  void restoresLanesOfEveryWidthAndCount(int laneBits) {
    SplittableRandom random = new SplittableRandom(laneBits);
    long ceiling = laneBits == Short.SIZE ? 0xfffe : (1L << (laneBits - 1)) - 2;
    for (int bitCount = 0; bitCount <= Math.min(laneBits, 62); bitCount++) {
      for (int count = 0; count <= 70; count++) {
        ByteWriter lanes = new ByteWriter();
        for (int lane = 0; lane < count; lane++) {
          lanes.putLowBytes(
              ceiling - 1 - random.nextLong(Math.min(ceiling, 1L << bitCount)),
              laneBits / Byte.SIZE);
        }
        LanePacker packer = new LanePacker(laneBits, ceiling);
        byte[] packed = new byte[1000];
        byte[] restored = new byte[packed.length];
        int length =
            packer.packLanes(Arrays.copyOf(lanes.getArray(), packed.length), count, packed);
        Arrays.fill(packed, length, packed.length, (byte) -1);

        assertThat(packer.unpackLanes(packed, 0, count, restored)).isEqualTo(length);
        assertThat(Arrays.copyOf(restored, lanes.getSize())).isEqualTo(lanes.toByteArray());
        assertThat(length)
            .isLessThanOrEqualTo(
                2 + count * (bitCount > laneBits * 7 / 8 ? laneBits : bitCount) / 8);
      }
    }
  }
}
