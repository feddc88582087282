package io.deltaspan.formats.generate;

/** A counter-based random stream. Its output is part of the definition of the graph models. */
final class RandomStream {
  private long state;

  RandomStream(long seed, long streamId) {
    state = mixBits(mixBits(seed) ^ streamId);
  }

  /** The SplitMix64 output function. */
  static long mixBits(long value) {
    long bits = value + 0x9e3779b97f4a7c15L;
    bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }

  long nextBelow(long bound) {
    return Long.remainderUnsigned(mixBits(state++), bound);
  }

  /** Returns a number in [0, 1). */
  double nextUnit() {
    return (mixBits(state++) >>> 11) * 0x1p-53;
  }
}
