package io.deltaspan.format.index;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.PatchedColumn;

/**
 * The stored slots of a sweep's arcs. Consecutive positions share most of their neighbors, so the
 * low bits of a slot select an entry in a direct-mapped cache, and only a miss stores the others.
 */
final class SlotColumn {
  private static final int LOW_BITS = 6;
  private static final int CACHE_LENGTH = 1 << LOW_BITS;

  private SlotColumn() {}

  /** Writes the even elements of {@code arcs}. */
  static void write(ByteWriter output, int[] arcs) {
    int[] cache = new int[CACHE_LENGTH];
    int[] highs = new int[arcs.length / 2 + 1];
    int[] missCount = {0};
    ByteWriter codes = new ByteWriter(arcs.length / 2);
    PatchedColumn.writeBlocks(
        codes,
        arcs.length / 2,
        LOW_BITS + 1,
        (block, start, length) -> {
          int miss = missCount[0];
          for (int index = 0; index < length; index++) {
            int slot = arcs[2 * (start + index)];
            int low = slot & (CACHE_LENGTH - 1);
            int isMiss = -(cache[low] ^ slot) >>> 31;
            cache[low] = slot;
            block[index] = (long) isMiss << LOW_BITS | low;
            highs[miss] = slot >>> LOW_BITS;
            miss += isMiss;
          }
          missCount[0] = miss;
        });
    // A reader without branches reads one element ahead.
    PatchedColumn.writeInts(output, highs, 0, missCount[0] + 1);
    output.putBytes(codes.getArray(), 0, codes.getSize());
  }

  /** Reads the even elements of {@code arcs}. */
  static void read(ByteReader input, int[] arcs) {
    int[] cache = new int[CACHE_LENGTH];
    int[] highs = PatchedColumn.readInts(input);
    int[] missCount = {0};
    PatchedColumn.readBlocks(
        input,
        (block, start, length) -> {
          int miss = missCount[0];
          for (int index = 0; index < length; index++) {
            int low = (int) block[index] & (CACHE_LENGTH - 1);
            int isMiss = (int) block[index] >>> LOW_BITS;
            cache[low] ^= (cache[low] ^ (highs[miss] << LOW_BITS | low)) & -isMiss;
            arcs[2 * (start + index)] = cache[low];
            miss += isMiss;
          }
          missCount[0] = miss;
        });
  }
}
