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
  private final int maxTail;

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
    maxTail = arcs.layout().firstHub() - 1;
    masks = new long[Integer.highestOneBit(2 * distances.width() - 1)];
  }

  void scanArcs(int arcCount, TightArcs[] lanes) {
    for (int start = 0; start < arcCount; start += Long.SIZE) {
      Arrays.fill(masks, 0);
      int end = Math.min(arcCount, start + Long.SIZE);
      for (int offset = 0; offset < rowLength; offset += SPECIES.length()) {
        if (wordCount == 1) {
          compareWords(start, end, offset);
        } else {
          comparePairs(start, end, offset);
        }
      }
      transposeMasks();
      for (int lane = 0; lane < lanes.length; lane++) {
        lanes[lane].tightBits()[start / Long.SIZE] = masks[lane];
      }
    }
  }

  /** Compares the vector at {@code offset} in the rows, for the arcs from {@code start} on. */
  private void compareWords(int start, int end, int offset) {
    long[] words = distances.words();
    long[] weights = arcs.weightWords();
    for (int arc = start; arc < end; arc++) {
      LongVector sums =
          LongVector.fromArray(SPECIES, words, findTail(arc) + offset).add(weights[arc]);
      LongVector heads =
          LongVector.fromArray(SPECIES, words, arcs.heads()[arc] * rowLength + offset);
      addLanes(arc, sums.eq(heads).toLong() << offset);
    }
  }

  private void comparePairs(int start, int end, int offset) {
    long[] words = distances.words();
    long[] weights = arcs.weightWords();
    for (int arc = start; arc < end; arc++) {
      LongVector slack =
          LongVector.broadcast(SPECIES, weights[2 * arc])
              .bitwiseBlend(weights[2 * arc + 1], SECOND_WORDS)
              .add(LongVector.fromArray(SPECIES, words, findTail(arc) + offset))
              .sub(LongVector.fromArray(SPECIES, words, arcs.heads()[arc] * rowLength + offset));
      long plain = slack.eq(0).toLong();
      long carried = slack.eq(CARRY_SLACK).toLong();
      long tight = (plain & (plain >>> 1)) | (carried & (carried >>> 1));
      addLanes(arc, Long.compress(tight, EVEN_BITS) << (offset / 2));
    }
  }

  /** The bit of an arc from a hub or a ghost is replaced later, so any row serves. */
  private int findTail(int arc) {
    return Math.min(arcs.tails()[arc], maxTail) * rowLength;
  }

  private void addLanes(int arc, long lanes) {
    int side = masks.length;
    masks[arc & (side - 1)] |= (lanes & (-1L >>> -side)) << (arc & -side);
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
