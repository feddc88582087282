package io.deltaspan.engine.route;

import io.deltaspan.engine.VectorSupport;
import io.deltaspan.engine.strategy.DistanceBlock;
import io.deltaspan.format.DistanceLayout;
import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Finds the tight arcs of all lanes at once, for distances of one or two words. It adds the weight
 * to the tail's row, and compares that with the head's. A comparison that involves {@code
 * UNREACHABLE} matters only at an unreachable head, which no route has.
 */
final class TightArcScanner {
  private static final VectorSpecies<Long> SPECIES =
      VectorSpecies.of(long.class, VectorSupport.SHAPE);
  private static final long EVEN_BITS = 0x5555_5555_5555_5555L;

  /** The lower half of each group of 2, 4 and up to 64 bits. */
  private static final long[] LOW_BITS = {
    EVEN_BITS,
    0x3333_3333_3333_3333L,
    0x0f0f_0f0f_0f0f_0f0fL,
    0x00ff_00ff_00ff_00ffL,
    0x0000_ffff_0000_ffffL,
    0xffff_ffffL
  };

  /** All ones in the second word of each distance. */
  private static final LongVector SECOND_WORDS = LongVector.zero(SPECIES).addIndex(1).and(1).neg();

  /** The slack of a tight arc whose second words carry. */
  private static final LongVector CARRY_SLACK =
      LongVector.broadcast(SPECIES, -1).bitwiseBlend(1L << DistanceLayout.WORD_BITS, SECOND_WORDS);

  private final IncomingArcs arcs;
  private final int wordCount;
  private final DistanceBlock distances;
  private final int rowLength;

  /**
   * The tight lanes of 64 arcs, as square bit matrices side by side, each with a row per arc. After
   * their transposition, a word has the tight arcs of one lane. The length is a power of two.
   */
  private final long[] masks;

  TightArcScanner(IncomingArcs arcs, int wordCount, DistanceBlock distances) {
    this.arcs = arcs;
    this.wordCount = wordCount;
    this.distances = distances;
    rowLength = distances.width() * wordCount;
    masks = new long[Integer.highestOneBit(2 * distances.width() - 1)];
  }

  void scanArcs(int arcCount, TightArcs[] lanes) {
    for (int start = 0; start < arcCount; start += Long.SIZE) {
      scanBlock(start, Math.min(Long.SIZE, arcCount - start));
      transposeMasks();
      for (int lane = 0; lane < lanes.length; lane++) {
        lanes[lane].tightBits()[start / Long.SIZE] = masks[lane];
      }
    }
  }

  private void scanBlock(int start, int count) {
    int[] tails = arcs.tails();
    int[] heads = arcs.heads();
    int maxTail = arcs.layout().firstHub() - 1;
    int side = masks.length;
    Arrays.fill(masks, 0);
    for (int index = 0; index < count; index++) {
      int arc = start + index;
      int tail = Math.min(tails[arc], maxTail) * rowLength;
      int head = heads[arc] * rowLength;
      long mask = wordCount == 1 ? compareWords(arc, tail, head) : comparePairs(arc, tail, head);
      masks[index & (side - 1)] |= (mask & (-1L >>> -side)) << (index & -side);
    }
  }

  private long compareWords(int arc, int tail, int head) {
    long[] words = distances.words();
    long weight = arcs.weightWords()[arc];
    long mask = 0;
    for (int offset = 0; offset < rowLength; offset += SPECIES.length()) {
      LongVector sums = LongVector.fromArray(SPECIES, words, tail + offset).add(weight);
      mask |= sums.eq(LongVector.fromArray(SPECIES, words, head + offset)).toLong() << offset;
    }
    return mask;
  }

  private long comparePairs(int arc, int tail, int head) {
    long[] words = distances.words();
    LongVector weight =
        LongVector.broadcast(SPECIES, arcs.weightWords()[2 * arc])
            .bitwiseBlend(arcs.weightWords()[2 * arc + 1], SECOND_WORDS);
    long mask = 0;
    for (int offset = 0; offset < rowLength; offset += SPECIES.length()) {
      LongVector slack =
          LongVector.fromArray(SPECIES, words, tail + offset)
              .add(weight)
              .sub(LongVector.fromArray(SPECIES, words, head + offset));
      long plain = slack.eq(0).toLong();
      long carried = slack.eq(CARRY_SLACK).toLong();
      long tight = (plain & (plain >>> 1)) | (carried & (carried >>> 1));
      mask |= Long.compress(tight, EVEN_BITS) << (offset / 2);
    }
    return mask;
  }

  /** Swaps the off-diagonal blocks of each matrix, from single bits up to its quadrants. */
  private void transposeMasks() {
    for (int level = 0, size = 1; size < masks.length; level++, size *= 2) {
      long lowBits = LOW_BITS[level];
      for (int row = 0; row < masks.length; row = (row + size + 1) & ~size) {
        long difference = ((masks[row] >>> size) ^ masks[row + size]) & lowBits;
        masks[row] ^= difference << size;
        masks[row + size] ^= difference;
      }
    }
  }
}
