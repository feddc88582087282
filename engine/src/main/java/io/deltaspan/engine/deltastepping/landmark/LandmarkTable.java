package io.deltaspan.engine.deltastepping.landmark;

import io.deltaspan.format.result.LaneFormat;

/**
 * The savings of one worker: a row per vertex of its {@link LandmarkGraph}, and a lane per source.
 */
final class LandmarkTable {
  final LaneFormat format;

  /** The largest saving that the last {@link #mergeUpdate} stored, if it stored any. */
  long largestImprovedSaving;

  private final int wordCount;
  private final long[] words;

  LandmarkTable(LaneFormat format, int laneCount, int rowCount) {
    this.format = format;
    wordCount = format.countWords(laneCount);
    words = new long[Math.multiplyExact(rowCount, wordCount)];
  }

  long getWord(int row, int wordIndex) {
    return words[row * wordCount + wordIndex];
  }

  /** Loads the ends and the middle of a row into the cache, and returns a value that uses them. */
  long prefetchRow(int row) {
    return getWord(row, 0) + getWord(row, wordCount / 2) + getWord(row, wordCount - 1);
  }

  /** Returns the mask of the lanes in which a row has a saving. */
  long findPositiveLanes(int row) {
    long lanes = 0;
    for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
      lanes |= format.toLaneMask(format.compareGreater(getWord(row, wordIndex), 0), wordIndex);
    }
    return lanes;
  }

  /** Copies the lanes in {@code laneMask} of a row to {@code update}. */
  void copyLanes(int row, long laneMask, LandmarkUpdate update) {
    long wordMask = 0;
    long maxima = 0;
    for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
      long valueMask = format.toValueMask(laneMask, wordIndex);
      if (valueMask != 0) {
        long word = getWord(row, wordIndex) & valueMask;
        update.words[wordIndex] = word;
        wordMask |= 1L << wordIndex;
        maxima = format.selectMaxima(maxima, word);
      }
    }
    update.wordMask = wordMask;
    update.maximum = format.reduceMaximum(maxima);
  }

  /**
   * Raises each lane of a row to the update's saving less {@code reducedWeight}, which must fit a
   * lane. Returns the mask of the lanes that improved.
   */
  long mergeUpdate(int row, LandmarkUpdate update, long reducedWeight) {
    long weights = format.broadcastValue(reducedWeight);
    long improvedLanes = 0;
    long maxima = 0;
    for (long remaining = update.wordMask; remaining != 0; remaining &= remaining - 1) {
      int wordIndex = Long.numberOfTrailingZeros(remaining);
      long offered = format.subtractSaturated(update.words[wordIndex], weights);
      long current = getWord(row, wordIndex);
      long guards = format.compareGreater(offered, current);
      long valueMask = format.expandGuards(guards);
      words[row * wordCount + wordIndex] = current ^ ((current ^ offered) & valueMask);
      improvedLanes |= format.toLaneMask(guards, wordIndex);
      maxima = format.selectMaxima(maxima, offered & valueMask);
    }
    largestImprovedSaving = format.reduceMaximum(maxima);
    return improvedLanes;
  }
}
