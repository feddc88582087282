package io.deltaspan.engine.deltastepping;

import static io.deltaspan.engine.deltastepping.SearchGraph.CHUNK_LENGTH;
import static io.deltaspan.format.DistanceLayout.WORD_BITS;
import static io.deltaspan.format.DistanceLayout.WORD_MASK;
import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import java.util.Arrays;

/**
 * Relaxes one source's pending vertices of one cell to a local fixpoint below a threshold: one
 * <em>visit</em>. A worker has one instance, so the scratch arrays stay in its cache.
 *
 * <p>The interval below the threshold is divided into 64 bins that are drained in ascending order,
 * which is close to Dijkstra's order without a heap. Where a bin is too wide for the weights, the
 * next pass uses narrower ones. A bin is drained in batches, and each batch in separate loops
 * (select rows, relax arcs, queue the improved targets), so that the cache misses of different
 * vertices overlap and the loop over arcs has no branch that depends on distances.
 */
final class CellSearch {
  private static final int BIN_BITS = 6;
  private static final int BIN_COUNT = 1 << BIN_BITS;

  private static final int BATCH_LENGTH = 64;
  private static final int MIN_REFILL_COUNT = 16;

  /** A row of more ints than this often spans three cache lines. */
  private static final int LONG_ROW_INTS = 20;

  private static final int CACHE_LINE_INTS = 16;
  private static final int DENSE_ROW_INTS = 3 * CACHE_LINE_INTS;

  /** Adding a 31-bit weight, or a key below half of this, to a key below this cannot overflow. */
  static final long UNCHECKED_DISTANCE_LIMIT = 1L << 62;

  /** The hubs and ghosts that the last visit improved. The caller sends and clears them. */
  final long[] outgoingBits;

  /** Counters of the last visit. */
  long scannedArcCount;

  long reachedArcCount;
  long repeatedArcCount;
  long largestDistance;

  private final DistanceLayout arithmetic;
  private final long[] candidateWords;
  private final int[][] bins = new int[BIN_COUNT][256];
  private final int[] binSizes = new int[BIN_COUNT];
  private final int[] batchSlots = new int[BATCH_LENGTH];
  private final int[] batchVertices = new int[BATCH_LENGTH];
  private final int[] batchStarts = new int[BATCH_LENGTH];
  private final int[] batchEnds = new int[BATCH_LENGTH];
  private final int[] improvedSlots = new int[BATCH_LENGTH * (CHUNK_LENGTH + 1) + 1];
  private int improvedCount;

  /** Keeps the compiler from removing the loads of {@link #prefetchRows}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  private long occupiedBins;
  private long firstBinDistance;
  private int binShift;
  private long threshold;

  CellSearch(WeightFormat format, int maxSlotCount) {
    arithmetic = format.toDistanceLayout();
    candidateWords = new long[arithmetic.getWordCount()];
    outgoingBits = new long[Math.ceilDiv(maxSlotCount, Long.SIZE) + 1];
  }

  /**
   * Relaxes the pending slots below {@code bucketEnd}. Stops early, leaving the rest pending, once
   * {@code arcLimit} arcs are scanned.
   */
  void visitCell(SearchGraph graph, CellDistances state, long bucketEnd, long arcLimit) {
    scannedArcCount = 0;
    reachedArcCount = 0;
    repeatedArcCount = 0;
    largestDistance = 0;
    long span = Long.MAX_VALUE;
    while (state.minimum < bucketEnd && scannedArcCount < arcLimit) {
      firstBinDistance = state.minimum;
      span = Math.min(span, bucketEnd - firstBinDistance);
      threshold = firstBinDistance + span;
      binShift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(span - 1) - BIN_BITS);
      fillBins(state);
      boolean drained = true;
      while (drained && occupiedBins != 0) {
        drained = drainBin(graph, state, Long.numberOfTrailingZeros(occupiedBins), arcLimit);
      }
      returnUnvisitedSlots(state);
      span = drained ? 2 * Math.min(span, Long.MAX_VALUE / 2) : Math.max(1, span / 8);
    }
  }

  /** Moves the pending slots below the threshold to the bins, and recomputes the lower bounds. */
  private void fillBins(CellDistances state) {
    long[] wordMinima = state.wordMinima;
    long minimum = UNREACHABLE;
    for (int word = 0; word < wordMinima.length; word++) {
      if (wordMinima[word] < threshold) {
        wordMinima[word] = fillBinsFromWord(state, word);
      }
      minimum = Math.min(minimum, wordMinima[word]);
    }
    state.minimum = minimum;
  }

  private long fillBinsFromWord(CellDistances state, int word) {
    long minimum = UNREACHABLE;
    long dueBits = 0;
    for (long bits = state.pendingBits[word]; bits != 0; bits &= bits - 1) {
      long distance = state.getPriority(word << 6 | Long.numberOfTrailingZeros(bits));
      long dueMask = (distance - threshold) >> 63;
      dueBits |= Long.lowestOneBit(bits) & dueMask;
      long difference = distance - minimum;
      minimum += difference & difference >> 63 & ~dueMask;
    }
    for (; dueBits != 0; dueBits &= dueBits - 1) {
      int slot = word << 6 | Long.numberOfTrailingZeros(dueBits);
      appendToBin(slot, state.getPriority(slot));
    }
    return minimum;
  }

  private void appendToBin(int slot, long distance) {
    int bin = (int) (Math.max(0, distance - firstBinDistance) >>> binShift);
    int size = binSizes[bin]++;
    if (size == bins[bin].length) {
      bins[bin] = Arrays.copyOf(bins[bin], 2 * size);
    }
    bins[bin][size] = slot;
    occupiedBins |= 1L << bin;
  }

  /**
   * Drains {@code bin} in FIFO order, the entries that it receives meanwhile included. Returns
   * false if it stops at {@code arcLimit}, or because the bin keeps refilling: it is then too wide
   * for the weights here, and FIFO order would relax arcs repeatedly.
   */
  private boolean drainBin(SearchGraph graph, CellDistances state, int bin, long arcLimit) {
    int initialSize = binSizes[bin];
    int cursor = 0;
    while (cursor < binSizes[bin]) {
      int refillCount = binSizes[bin] - initialSize;
      if (scannedArcCount >= arcLimit
          || (binShift > 0 && refillCount > MIN_REFILL_COUNT + cursor / 4)) {
        return false;
      }
      int end = Math.min(binSizes[bin], cursor + BATCH_LENGTH);
      long earlierArcCount = scannedArcCount;
      int rowCount = selectRows(graph, state, bins[bin], cursor, end);
      prefetchRows(graph, rowCount, scannedArcCount - earlierArcCount);
      if (state.wordCount == 1) {
        relaxRows(graph, state.distances, rowCount);
      } else {
        relaxExactRows(graph, state, rowCount);
      }
      queueImprovedSlots(graph, state);
      cursor = end;
    }
    binSizes[bin] = 0;
    occupiedBins &= ~(1L << bin);
    return true;
  }

  /** Fills the batch with the arc ranges of the entries that are still pending. */
  private int selectRows(SearchGraph graph, CellDistances state, int[] entries, int from, int to) {
    long[] pendingBits = state.pendingBits;
    int rowCount = 0;
    for (int index = from; index < to; index++) {
      int slot = entries[index];
      long word = pendingBits[slot >>> 6];
      pendingBits[slot >>> 6] = word & ~(1L << slot);
      batchSlots[rowCount] = slot;
      rowCount += (int) (word >>> slot) & 1;
    }
    int firstChunkSlot = graph.layout.getLocalCount();
    int[] rowStarts = graph.rowStarts;
    prefetchSlots(rowStarts, state, rowCount);
    improvedCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int slot = batchSlots[row];
      int vertex = slot < firstChunkSlot ? slot : graph.chunkVertices[slot - firstChunkSlot];
      int start =
          slot < firstChunkSlot ? rowStarts[slot] : graph.chunkStarts[slot - firstChunkSlot];
      int end = rowStarts[vertex + 1];
      if (end - start > CHUNK_LENGTH) {
        end = start + CHUNK_LENGTH;
        scheduleNextChunk(graph, state, slot, vertex, end);
      }
      batchVertices[row] = vertex;
      batchStarts[row] = start;
      batchEnds[row] = end;
      countRow(state, slot, end - start);
    }
    if (rowCount > 0) {
      largestDistance = Math.max(largestDistance, state.getPriority(batchSlots[0]));
    }
    return rowCount;
  }

  /**
   * Queues the chunk that starts at {@code nextArc}, even if its priority is unchanged: with
   * rounding or saturation, a smaller distance of {@code vertex} can improve only the chunk's later
   * arcs.
   */
  private void scheduleNextChunk(
      SearchGraph graph, CellDistances state, int slot, int vertex, int nextArc) {
    int nextSlot =
        slot == vertex
            ? graph.layout.getLocalCount() + Arrays.binarySearch(graph.chunkStarts, nextArc)
            : slot + 1;
    // Rows are ordered by keys only, so the lower words of this arc bound no later one.
    Arrays.fill(candidateWords, 0);
    candidateWords[0] = graph.getWeight(nextArc);
    arithmetic.addDistances(state.distances, vertex, candidateWords, 0, state.distances, nextSlot);
    improvedSlots[improvedCount++] = nextSlot;
  }

  private void countRow(CellDistances state, int slot, int arcCount) {
    scannedArcCount += arcCount;
    reachedArcCount += arcCount & (testAndSetBit(state.relaxedBits, slot) - 1);
    repeatedArcCount += arcCount & -testAndSetBit(state.epochBits, slot);
  }

  private static int testAndSetBit(long[] bits, int slot) {
    long word = bits[slot >>> 6];
    bits[slot >>> 6] = word | 1L << slot;
    return (int) (word >>> slot) & 1;
  }

  /** Java has no prefetch instruction, but the cache misses of a short loop of loads overlap. */
  private void prefetchSlots(int[] rowStarts, CellDistances state, int rowCount) {
    long sum = 0;
    for (int row = 0; row < rowCount; row++) {
      sum +=
          rowStarts[Math.min(batchSlots[row], rowStarts.length - 1)]
              + state.distances[batchSlots[row] * state.wordCount];
    }
    prefetchSink += sum;
  }

  /**
   * Loads both ends of each row, and the middle if the batch's {@code arcCount} implies long rows.
   * Of the dense rows of a top graph it loads every cache line.
   */
  private void prefetchRows(SearchGraph graph, int rowCount, long arcCount) {
    int[] arcs = graph.arcs;
    int stride = graph.stride;
    int lastOffset = arcs.length - 1;
    long sum = 0;
    for (int row = 0; row < rowCount && arcCount > 0; row++) {
      sum += arcs[Math.min(stride * batchStarts[row], lastOffset)];
      sum += arcs[Math.max(stride * batchEnds[row] - 1, 0)];
    }
    for (int row = 0;
        row < rowCount && stride * arcCount > (long) LONG_ROW_INTS * rowCount;
        row++) {
      sum += arcs[Math.min(stride * ((batchStarts[row] + batchEnds[row]) >>> 1), lastOffset)];
    }
    for (int row = 0;
        row < rowCount && stride * arcCount > (long) DENSE_ROW_INTS * rowCount;
        row++) {
      int end = stride * batchEnds[row];
      for (int offset = stride * batchStarts[row]; offset < end; offset += CACHE_LINE_INTS) {
        sum += arcs[offset];
      }
    }
    prefetchSink += sum;
  }

  private void relaxRows(SearchGraph graph, long[] distances, int rowCount) {
    boolean unchecked = graph.stride == 2 && arithmetic.isFixedPoint();
    int count = improvedCount;
    for (int row = 0; row < rowCount; row++) {
      long distance = distances[batchVertices[row]];
      count =
          unchecked && distance < UNCHECKED_DISTANCE_LIMIT
              ? relaxNarrowArcs(graph.arcs, distances, distance, row, count)
              : relaxCheckedArcs(graph, distances, distance, row, count);
    }
    improvedCount = count;
  }

  private int relaxNarrowArcs(int[] arcs, long[] distances, long distance, int row, int oldCount) {
    int count = oldCount;
    int end = 2 * batchEnds[row];
    for (int offset = 2 * batchStarts[row]; offset < end; offset += 2) {
      count = relaxArc(distances, arcs[offset], distance + arcs[offset + 1], count);
    }
    return count;
  }

  private int relaxCheckedArcs(
      SearchGraph graph, long[] distances, long distance, int row, int oldCount) {
    int count = oldCount;
    int end = batchEnds[row];
    for (int arc = batchStarts[row]; arc < end; arc++) {
      long candidate = arithmetic.add(distance, graph.getWeight(arc));
      count = relaxArc(distances, graph.getTarget(arc), candidate, count);
    }
    return count;
  }

  /** Lowers the distance of {@code target} and appends it to the improved slots, branch-free. */
  private int relaxArc(long[] distances, int target, long candidate, int count) {
    long current = distances[target];
    long difference = candidate - current;
    long improvedMask = difference >> 63;
    distances[target] = current + (difference & improvedMask);
    improvedSlots[count] = target;
    return count - (int) improvedMask;
  }

  private void relaxExactRows(SearchGraph graph, CellDistances state, int rowCount) {
    boolean unchecked = state.wordCount == 2 && graph.keyBits < UNCHECKED_DISTANCE_LIMIT / 2;
    int count = improvedCount;
    for (int row = 0; row < rowCount; row++) {
      count =
          unchecked && state.distances[2 * batchVertices[row]] < UNCHECKED_DISTANCE_LIMIT
              ? relaxPairArcs(graph.arcs, state.distances, row, count)
              : relaxWordArcs(graph, state.distances, row, count);
    }
    improvedCount = count;
  }

  /** {@link #relaxWordArcs} for two words, branch-free like {@link #relaxArc}. */
  private int relaxPairArcs(int[] arcs, long[] distances, int row, int oldCount) {
    long high = distances[2 * batchVertices[row]];
    long low = distances[2 * batchVertices[row] + 1];
    int count = oldCount;
    int end = 5 * batchEnds[row];
    for (int offset = 5 * batchStarts[row]; offset < end; offset += 5) {
      int target = arcs[offset];
      long lowSum = low + SearchGraph.readWord(arcs, offset + 3);
      long highSum = high + SearchGraph.readWord(arcs, offset + 1) + (lowSum >>> WORD_BITS);
      long highDifference = highSum - distances[2 * target];
      long lowDifference = (lowSum & WORD_MASK) - distances[2 * target + 1];
      long improvedMask = (highDifference + (lowDifference >> 63)) >> 63;
      distances[2 * target] += highDifference & improvedMask;
      distances[2 * target + 1] += lowDifference & improvedMask;
      improvedSlots[count] = target;
      count -= (int) improvedMask;
    }
    return count;
  }

  private int relaxWordArcs(SearchGraph graph, long[] distances, int row, int oldCount) {
    int count = oldCount;
    for (int arc = batchStarts[row]; arc < batchEnds[row]; arc++) {
      graph.copyWeight(arc, candidateWords);
      arithmetic.addDistances(distances, batchVertices[row], candidateWords, 0, candidateWords, 0);
      if (arithmetic.lowerDistance(distances, graph.getTarget(arc), candidateWords, 0)) {
        improvedSlots[count++] = graph.getTarget(arc);
      }
    }
    return count;
  }

  private void queueImprovedSlots(SearchGraph graph, CellDistances state) {
    int firstHub = graph.layout.firstHub();
    int firstChunkSlot = graph.layout.getLocalCount();
    for (int index = 0; index < improvedCount; index++) {
      int slot = improvedSlots[index];
      long distance = state.getPriority(slot);
      if (slot >= firstHub && slot < firstChunkSlot) {
        outgoingBits[slot >>> 6] |= 1L << slot;
      } else if (distance < threshold) {
        state.pendingBits[slot >>> 6] |= 1L << slot;
        appendToBin(slot, distance);
      } else {
        state.markPending(slot, distance);
      }
    }
  }

  /** Empties the bins after a pass that stopped early. */
  private void returnUnvisitedSlots(CellDistances state) {
    for (; occupiedBins != 0; occupiedBins &= occupiedBins - 1) {
      int bin = Long.numberOfTrailingZeros(occupiedBins);
      for (int index = 0; index < binSizes[bin]; index++) {
        int slot = bins[bin][index];
        if ((state.pendingBits[slot >>> 6] >>> slot & 1) != 0) {
          state.markPending(slot, state.getPriority(slot));
        }
      }
      binSizes[bin] = 0;
    }
  }
}
