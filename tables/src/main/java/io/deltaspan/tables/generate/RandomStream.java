package io.deltaspan.tables.generate;

import static io.deltaspan.common.Hashing.mixBits;

/** A counter-based random stream. Its output is part of the definition of the graph models. */
final class RandomStream {
  private long state;

  RandomStream(long seed, long streamId) {
    state = mixBits(mixBits(seed) ^ streamId);
  }

  /** Returns the number at {@code index} of a stream with random access. */
  static long drawBelow(long bound, long seed, long streamId, long index) {
    return Long.remainderUnsigned(mixBits(mixBits(mixBits(seed) + streamId) ^ index), bound);
  }

  long nextBelow(long bound) {
    return Long.remainderUnsigned(mixBits(state++), bound);
  }

  /** Returns a number in [0, 1). */
  double nextUnit() {
    return (mixBits(state++) >>> 11) * 0x1p-53;
  }
}
