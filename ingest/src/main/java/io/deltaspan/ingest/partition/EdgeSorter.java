package io.deltaspan.ingest.partition;

import io.deltaspan.format.snapshot.Cell;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.ingest.records.RecordFormat.Field;
import org.jspecify.annotations.Nullable;

/**
 * Orders the edges of one cell after another by weight and id, in buffers that it keeps. A radix
 * sort orders the row numbers by the leading bits of both; the rare ties are sorted again.
 */
final class EdgeSorter {
  /** A row has these words, and an arc code if the snapshot has any. */
  private static final int WEIGHT = 0;

  private static final int EDGE_ID = 1;
  private static final int ENDS = 2;
  private static final int ARC_CODE = 3;

  private static final int PASS_COUNT = 4;
  private static final int MAX_DIGIT_BITS = 11;
  private static final int MAX_INSERTION_SORT_LENGTH = 24;

  private final int rowLength;

  /** The words of a row are adjacent, so that fetching it is one cache miss. */
  private long[] rows = new long[0];

  /** The leading bits of a key above a row number. */
  private long[] words = new long[0];

  private long[] spareWords = new long[0];
  private int rowBitCount;
  private int rowCount;

  EdgeSorter(boolean hasArcCodes) {
    rowLength = hasArcCodes ? ARC_CODE + 1 : ARC_CODE;
  }

  void startCell(int edgeCount) {
    if (words.length < edgeCount) {
      int capacity = Math.addExact(edgeCount, edgeCount / 16);
      rows = words = spareWords = new long[0];
      rows = new long[Math.multiplyExact(rowLength, capacity)];
      words = new long[capacity];
      spareWords = new long[capacity];
    }
    rowBitCount = Integer.SIZE - Integer.numberOfLeadingZeros(edgeCount);
    rowCount = 0;
  }

  /** Adds a batch of {@link EdgeRecords}, with the indexes of their two ends. */
  void addEdges(long[][] columns, int count, int[] homes, int[] others) {
    long[] flags = columns[EdgeRecords.OTHER];
    long[] weights = columns[EdgeRecords.WEIGHT];
    long[] edgeIds = columns[EdgeRecords.EDGE_ID];
    for (int edge = 0, row = rowCount * rowLength; edge < count; edge++, row += rowLength) {
      rows[row + WEIGHT] = weights[edge];
      rows[row + EDGE_ID] = edgeIds[edge];
      rows[row + ENDS] =
          Long.rotateLeft((long) homes[edge] << 32 | others[edge], (int) flags[edge] << 5);
      if (rowLength > ARC_CODE) {
        rows[row + ARC_CODE] = columns[EdgeRecords.ARC_CODE][edge];
      }
    }
    rowCount += count;
  }

  /** Returns the sorted edges as a cell with these vertices. */
  Cell createCell(CellLayout layout, long[] vertexIds) {
    for (int row = 0; row < rowCount; row++) {
      words[row] = row;
    }
    sortRange(0, rowCount);
    Cell cell =
        new Cell(
            layout,
            vertexIds,
            new int[rowCount],
            new int[rowCount],
            new long[rowCount],
            new long[rowCount],
            rowLength > ARC_CODE ? new long[rowCount] : null);
    copyRows(
        cell.edgeSources(), cell.edgeTargets(), cell.weights(), cell.edgeIds(), cell.arcCodes());
    return cell;
  }

  private void copyRows(
      int[] sources, int[] targets, long[] weights, long[] edgeIds, long @Nullable [] arcCodes) {
    for (int edge = 0; edge < rowCount; edge++) {
      int row = findRow(words[edge]);
      weights[edge] = rows[row + WEIGHT];
      edgeIds[edge] = rows[row + EDGE_ID];
      sources[edge] = (int) (rows[row + ENDS] >>> 32);
      targets[edge] = (int) rows[row + ENDS];
      if (arcCodes != null) {
        arcCodes[edge] = rows[row + ARC_CODE];
      }
    }
  }

  private int findRow(long word) {
    return ((int) word & ((1 << rowBitCount) - 1)) * rowLength;
  }

  private void sortRange(int start, int end) {
    if (end - start <= MAX_INSERTION_SORT_LENGTH) {
      sortByInsertion(start, end);
      return;
    }
    int digitBits =
        Math.min(
            Math.min(MAX_DIGIT_BITS, (Long.SIZE - rowBitCount) / PASS_COUNT),
            Integer.SIZE - Integer.numberOfLeadingZeros(end - start));
    boolean isComplete = fillKeys(start, end, PASS_COUNT * digitBits);
    for (int pass = 0; pass < PASS_COUNT; pass += 2) {
      sortByDigit(words, spareWords, start, end, rowBitCount + pass * digitBits, digitBits);
      sortByDigit(spareWords, words, start, end, rowBitCount + (pass + 1) * digitBits, digitBits);
    }
    for (int first = start; first < end && !isComplete; ) {
      int next = first + 1;
      while (next < end && (words[next] ^ words[first]) >>> rowBitCount == 0) {
        next++;
      }
      if (next > first + 1) {
        sortRange(first, next);
      }
      first = next;
    }
  }

  /**
   * Puts the first {@code keyBits} bits in which the rows differ into their words. Returns whether
   * those are all.
   */
  private boolean fillKeys(int start, int end, int keyBits) {
    Field weights = measureRange(start, end, WEIGHT);
    Field edgeIds = measureRange(start, end, EDGE_ID);
    int weightShift = Math.max(0, weights.countBits() - keyBits);
    int idBits = Math.clamp(keyBits - (long) weights.countBits(), 0, edgeIds.countBits());
    int idShift = edgeIds.countBits() - idBits;
    long idMask = (1L << idBits) - 1;
    for (int position = start; position < end; position++) {
      int row = findRow(words[position]);
      long key =
          (rows[row + WEIGHT] - weights.min()) >>> weightShift << idBits
              | ((rows[row + EDGE_ID] - edgeIds.min()) >>> idShift & idMask);
      words[position] = key << rowBitCount | (words[position] & ((1L << rowBitCount) - 1));
    }
    return weightShift == 0 && idShift == 0;
  }

  private Field measureRange(int start, int end, int column) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int position = start; position < end; position++) {
      long value = rows[findRow(words[position]) + column];
      min = Math.min(min, value);
      max = Math.max(max, value);
    }
    return new Field(min, max);
  }

  private static void sortByDigit(
      long[] input, long[] output, int start, int end, int shift, int digitBits) {
    int mask = (1 << digitBits) - 1;
    int[] cursors = new int[mask + 2];
    for (int position = start; position < end; position++) {
      cursors[((int) (input[position] >>> shift) & mask) + 1]++;
    }
    cursors[0] = start;
    Grouping.accumulateCounts(cursors);
    for (int position = start; position < end; position++) {
      output[cursors[(int) (input[position] >>> shift) & mask]++] = input[position];
    }
  }

  private void sortByInsertion(int start, int end) {
    for (int next = start + 1; next < end; next++) {
      long word = words[next];
      int position = next;
      for (;
          position > start && isBefore(findRow(word), findRow(words[position - 1]));
          position--) {
        words[position] = words[position - 1];
      }
      words[position] = word;
    }
  }

  private boolean isBefore(int row, int otherRow) {
    int column = rows[row + WEIGHT] == rows[otherRow + WEIGHT] ? EDGE_ID : WEIGHT;
    return rows[row + column] < rows[otherRow + column];
  }
}
