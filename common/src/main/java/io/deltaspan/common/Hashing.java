package io.deltaspan.common;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.zip.CRC32C;

/** Deterministic hashing. Stored formats depend on these values. */
public final class Hashing {
  private Hashing() {}

  /** The SplitMix64 output function, a bijection on 64-bit values. */
  public static long mixBits(long value) {
    long bits = value + 0x9e3779b97f4a7c15L;
    bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }

  public static byte[] computeSha256(byte[] content) {
    return createSha256().digest(content);
  }

  public static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException failure) {
      throw DeltaspanException.from(failure);
    }
  }

  /** Maps {@code value} uniformly to {@code [0, bucketCount)}. */
  public static int selectBucket(long value, int bucketCount) {
    return (int) (((mixBits(value) >>> 32) * bucketCount) >>> 32);
  }

  public static int computeCrc32c(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
