package io.deltaspan.tables.text;

/** Reads the decimal digits in a word of eight characters, of which the lowest is the first. */
final class Digits {
  static final long ONE_PER_BYTE = 0x0101010101010101L;

  private Digits() {}

  /** Maps the characters 0 to 9 to their values. */
  static long convertCharacters(long word) {
    return word ^ ('0' * ONE_PER_BYTE);
  }

  /** Returns the number of digits at the start of a converted {@code word}. */
  static int countDigits(long word) {
    // A carry only leaves a byte that is no digit, so it cannot hide the first of them.
    long nonDigits = (word | (word + 0x76 * ONE_PER_BYTE)) & (ONE_PER_BYTE << 7);
    return Long.numberOfTrailingZeros(nonDigits) >>> 3;
  }

  /** Returns the number that the first {@code count} digits of {@code word} form, 1 to 8. */
  static long combineDigits(long word, int count) {
    long digits = word << (Long.SIZE - Byte.SIZE * count);
    long pairs = (digits * 10 + (digits >>> 8)) & 0x00ff00ff00ff00ffL;
    long quads = (pairs * 100 + (pairs >>> 16)) & 0x0000ffff0000ffffL;
    return (quads * 10_000 + (quads >>> 32)) & 0xffffffffL;
  }
}
