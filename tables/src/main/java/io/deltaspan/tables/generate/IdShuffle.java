package io.deltaspan.tables.generate;

import io.deltaspan.common.Hashing;
import java.math.BigInteger;

/** A bijection from the vertex indexes of a model to vertex ids, both in [0, 2^scale). */
final class IdShuffle {
  private static final int ROUND_COUNT = 3;

  private final long mask;
  private final int shift;
  private final long[] multipliers = new long[ROUND_COUNT];
  private final long[] inverseMultipliers = new long[ROUND_COUNT];

  IdShuffle(int scale, long seed) {
    mask = (1L << scale) - 1;
    shift = scale / 2;
    for (int round = 0; round < ROUND_COUNT; round++) {
      multipliers[round] = Hashing.mixBits(seed + round) | 1;
      inverseMultipliers[round] =
          BigInteger.valueOf(multipliers[round])
              .modInverse(BigInteger.valueOf(mask + 1))
              .longValue();
    }
  }

  long toId(long index) {
    long id = index;
    for (int round = 0; round < ROUND_COUNT; round++) {
      id = (id * multipliers[round] + round + 1) & mask;
      id ^= id >>> shift;
    }
    return id;
  }

  long toIndex(long id) {
    long index = id;
    for (int round = ROUND_COUNT - 1; round >= 0; round--) {
      index ^= (index >>> shift) ^ (index >>> (2 * shift));
      index = ((index - round - 1) * inverseMultipliers[round]) & mask;
    }
    return index;
  }
}
