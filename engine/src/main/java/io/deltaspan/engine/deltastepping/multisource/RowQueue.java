package io.deltaspan.engine.deltastepping.multisource;

import static io.deltaspan.engine.deltastepping.multisource.RowNumbering.TILE_BITS;
import static io.deltaspan.engine.deltastepping.multisource.RowNumbering.TILE_LENGTH;
import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.engine.deltastepping.multisource.rows.RelaxationList;
import java.util.Arrays;

/**
 * A queue with a priority per row, the smallest of its changed lanes. An improved row enters the
 * unordered list of its tile. If a pass finds it beyond the threshold, it is <em>deferred</em> to a
 * bit set until the threshold is near or it improves again. No operation on a row has a branch that
 * depends on its priority.
 */
final class RowQueue extends ScanQueue {
  /** The priority, the changed lanes, the list entry, and a share of the words. */
  static final int BYTES_PER_ROW = 2 * Long.BYTES + Short.BYTES + 1;

  /** The words of 64 rows: a bit per deferred row, and a lower bound on their priorities. */
  private static final int DEFERRED = 0;

  private static final int DEFERRED_MINIMUM = 1;

  /** Then a bit per row that is pending below its last scan's priority, and one per scanned row. */
  private static final int LATE = 2;

  private static final int SCANNED = 3;
  private static final int WORD_COUNT = 4;

  /** An insertion writes behind the list even if the row is in it. */
  private static final int LIST_CAPACITY = TILE_LENGTH + 1;

  /**
   * Per row: its priority or, unless it is pending, the complement of its last one; then its
   * changed lanes.
   */
  private final long[] states;

  private final long[] words;

  /** Per tile: the offsets of its listed rows, and their number. */
  private final short[] lists;

  private final int[] listSizes;

  /** Keeps the compiler from removing the loads that prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  RowQueue(int rowCount) {
    super(rowCount);
    states = new long[2 * rowCount];
    words = new long[WORD_COUNT * Math.ceilDiv(rowCount, Long.SIZE)];
    lists = new short[rowCount + tileMinima.length];
    listSizes = new int[tileMinima.length];
  }

  @Override
  void clear() {
    Arrays.fill(tileMinima, UNREACHABLE);
    Arrays.fill(listSizes, 0);
    Arrays.setAll(words, word -> word % WORD_COUNT == DEFERRED_MINIMUM ? UNREACHABLE : 0);
    for (int index = 0; index < states.length; index += 2) {
      states[index] = ~0L;
      states[index + 1] = 0;
    }
  }

  @Override
  void addRows(RelaxationList list, int count) {
    prefetchSink += list.prefetchPairs(states, count);
    for (int index = 0; index < count; index++) {
      int row = list.heads[index];
      long priority = list.priorities[index];
      long state = states[2 * row];
      long idleMask = state >> 63;
      long excess = priority - state;
      states[2 * row] = priority - (excess & ~(excess >> 63) & ~idleMask);
      states[2 * row + 1] |= list.lanes[index];
      int word = WORD_COUNT * (row >>> 6);
      long deferred = words[word + DEFERRED];
      words[word + DEFERRED] = deferred & ~(1L << row);
      words[word + LATE] |= (priority - (~state & idleMask)) >>> 63 << row;
      int tile = row >>> TILE_BITS;
      int size = listSizes[tile];
      lists[tile * LIST_CAPACITY + size] = (short) (row & TILE_LENGTH - 1);
      listSizes[tile] = size + ((int) (idleMask | deferred >>> row) & 1);
      tileMinima[tile] = selectMinimum(tileMinima[tile], priority);
    }
  }

  /** Begins the passes over {@code tile}: lists its deferred rows below {@code threshold}. */
  void openTile(int tile, long threshold) {
    int end = tile * LIST_CAPACITY + listSizes[tile];
    for (int offset = 0, word = findFirstWord(tile);
        word < findFirstWord(tile + 1);
        offset += Long.SIZE, word += WORD_COUNT) {
      if (words[word + DEFERRED_MINIMUM] < threshold) {
        long minimum = UNREACHABLE;
        long dueBits = 0;
        for (long rest = words[word + DEFERRED]; rest != 0; rest &= rest - 1) {
          int rowOffset = offset + Long.numberOfTrailingZeros(rest);
          long priority = states[2 * (tile * TILE_LENGTH + rowOffset)];
          long dueMask = (priority - threshold) >> 63;
          lists[end] = (short) rowOffset;
          end -= (int) dueMask;
          dueBits |= Long.lowestOneBit(rest) & dueMask;
          minimum = selectMinimum(minimum, priority | dueMask >>> 1);
        }
        words[word + DEFERRED] &= ~dueBits;
        words[word + DEFERRED_MINIMUM] = minimum;
      }
    }
    listSizes[tile] = end - tile * LIST_CAPACITY;
  }

  /**
   * Defers the listed rows from {@code threshold} on. Copies the others' priorities, and returns
   * their number.
   */
  int listPriorities(int tile, long threshold, long[] priorities) {
    int count = 0;
    int start = tile * LIST_CAPACITY;
    for (int index = start, end = start + listSizes[tile]; index < end; index++) {
      int row = tile * TILE_LENGTH + lists[index];
      long priority = states[2 * row];
      long dueMask = (priority - threshold) >> 63;
      int word = WORD_COUNT * (row >>> 6);
      words[word + DEFERRED] |= 1L << row & ~dueMask;
      words[word + DEFERRED_MINIMUM] =
          selectMinimum(words[word + DEFERRED_MINIMUM], priority | dueMask >>> 1);
      lists[start + count] = lists[index];
      priorities[count] = priority;
      count -= (int) dueMask;
    }
    listSizes[tile] = count;
    return count;
  }

  /**
   * Moves the listed rows whose {@code priorities} are at most {@code limit} to {@code rows}, and
   * returns their number. The caller must {@link #takeLanes} of each.
   */
  int removeRows(int tile, long[] priorities, long limit, int[] rows) {
    int count = 0;
    int start = tile * LIST_CAPACITY;
    for (int index = 0, end = listSizes[tile]; index < end; index++) {
      short offset = lists[start + index];
      rows[count] = tile * TILE_LENGTH + offset;
      lists[start + index - count] = offset;
      count += 1 - (int) ((limit - priorities[index]) >>> 63);
    }
    listSizes[tile] -= count;
    return count;
  }

  /** Ends the passes over {@code tile}: recomputes its bound. */
  void closeTile(int tile) {
    long minimum = UNREACHABLE;
    for (int word = findFirstWord(tile), end = findFirstWord(tile + 1);
        word < end;
        word += WORD_COUNT) {
      minimum = selectMinimum(minimum, words[word + DEFERRED_MINIMUM]);
    }
    for (int index = tile * LIST_CAPACITY, end = index + listSizes[tile]; index < end; index++) {
      minimum = selectMinimum(minimum, states[2 * (tile * TILE_LENGTH + lists[index])]);
    }
    tileMinima[tile] = minimum;
  }

  long getPriority(int row) {
    return states[2 * row];
  }

  /**
   * Ends the wait of a row that has {@code arcCount} arcs to scan, and returns its changed lanes.
   */
  long takeLanes(int row, int arcCount) {
    long lanes = states[2 * row + 1];
    states[2 * row] = ~states[2 * row];
    states[2 * row + 1] = 0;
    int word = WORD_COUNT * (row >>> 6);
    lateArcCount += arcCount * (words[word + LATE] >>> row & 1);
    reachedArcCount += arcCount * (~words[word + SCANNED] >>> row & 1);
    words[word + LATE] &= ~(1L << row);
    words[word + SCANNED] |= 1L << row;
    return lanes;
  }

  private int findFirstWord(int tile) {
    return Math.min(words.length, tile * (TILE_LENGTH / Long.SIZE * WORD_COUNT));
  }
}
