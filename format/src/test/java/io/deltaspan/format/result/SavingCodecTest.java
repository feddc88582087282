package io.deltaspan.format.result;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SavingCodecTest {
  @Test
  void restoresColumnsOfAnyLengthAndDistribution() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 2000; trial++) {
      long commonLimit = 1L << random.nextInt(7);
      long rareLimit = 1L << random.nextInt(63);
      int rarePercent = random.nextInt(101);
      long[] savings = new long[random.nextInt(trial % 2 == 0 ? 4 : 700)];
      Arrays.setAll(
          savings,
          _ -> random.nextLong(random.nextInt(100) < rarePercent ? rareLimit : commonLimit));
      ByteReader input = new ByteReader(encodeSavings(savings));
      assertThat(SavingCodec.readSavings(input)).isEqualTo(savings);
      assertThat(input.hasRemaining()).isFalse();
    }
  }

  @Test
  void takesAboutTheEntropyOfSkewedSavingsDespiteOutliers() {
    long[] pattern = {2, 2, 2, 2, 1, 1, 3, 0};
    long[] savings = new long[8000];
    Arrays.setAll(savings, index -> index % 200 == 0 ? 500 : pattern[index % pattern.length]);
    assertThat(encodeSavings(savings).length).isLessThan(savings.length * 2 / Byte.SIZE);
  }

  private static byte[] encodeSavings(long[] savings) {
    ByteWriter output = new ByteWriter();
    SavingCodec.writeSavings(output, savings);
    return output.toByteArray();
  }
}
