package io.deltaspan.engine.route;

import io.deltaspan.engine.VectorSupport;
import io.deltaspan.engine.strategy.CellDistances;
import io.deltaspan.format.DistanceLayout;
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

  /** All ones in the second word of each distance. */
  private static final LongVector SECOND_WORDS = LongVector.zero(SPECIES).addIndex(1).and(1).neg();

  /** The slack of a tight arc whose second words carry. */
  private static final LongVector CARRY_SLACK =
      LongVector.broadcast(SPECIES, -1).bitwiseBlend(1L << DistanceLayout.WORD_BITS, SECOND_WORDS);

  private final IncomingArcs arcs;
  private final int wordCount;
  private final CellDistances distances;
  private final int rowLength;

  /**
   * The tight lanes of each of 64 arcs, and after the transposition the tight arcs of each lane.
   */
  private final long[] masks = new long[Long.SIZE];

  TightArcScanner(IncomingArcs arcs, int wordCount, CellDistances distances) {
    this.arcs = arcs;
    this.wordCount = wordCount;
    this.distances = distances;
    rowLength = distances.width() * wordCount;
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
    int[] rows = distances.rowOfVertex();
    int maxTail = arcs.layout().firstHub() - 1;
    for (int index = 0; index < count; index++) {
      int arc = start + index;
      int tail = rows[Math.min(arcs.tails()[arc], maxTail)] * rowLength;
      int head = rows[arcs.heads()[arc]] * rowLength;
      masks[index] = wordCount == 1 ? compareWords(arc, tail, head) : comparePairs(arc, tail, head);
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

  /** Swaps the off-diagonal blocks of the bit matrix, from 32 by 32 bits down to single ones. */
  private void transposeMasks() {
    long lowBits = 0xffff_ffffL;
    for (int size = Long.SIZE / 2; size > 0; size /= 2, lowBits ^= lowBits << size) {
      for (int row = 0; row < Long.SIZE; row = (row + size + 1) & ~size) {
        long difference = ((masks[row] >>> size) ^ masks[row + size]) & lowBits;
        masks[row] ^= difference << size;
        masks[row + size] ^= difference;
      }
    }
  }
}
