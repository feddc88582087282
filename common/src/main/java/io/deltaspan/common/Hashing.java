package io.deltaspan.common;

/** Deterministic 64-bit hashing. Stored formats depend on these values. */
public final class Hashing {
  private Hashing() {}

  /** The SplitMix64 output function, a bijection on 64-bit values. */
  public static long mixBits(long value) {
    long bits = value + 0x9e3779b97f4a7c15L;
    bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }

  /** Maps {@code value} uniformly to {@code [0, bucketCount)}. */
  public static int selectBucket(long value, int bucketCount) {
    return (int) (((mixBits(value) >>> 32) * bucketCount) >>> 32);
  }
}
