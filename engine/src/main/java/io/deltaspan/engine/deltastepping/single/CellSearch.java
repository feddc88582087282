package io.deltaspan.engine.deltastepping.single;

import static io.deltaspan.engine.deltastepping.single.ArcRelaxer.MAX_ROW_COUNT;
import static io.deltaspan.engine.graph.SearchGraph.CHUNK_LENGTH;
import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import java.util.Arrays;

/**
 * Relaxes one source's pending vertices of one cell to a local fixpoint below a threshold: one
 * <em>visit</em>. A worker has one instance, so the scratch arrays stay in its cache.
 *
 * <p>The interval below the threshold is divided into 64 bins that are drained in ascending order,
 * which is close to Dijkstra's order without a heap. Where a bin is too wide for the weights, the
 * next pass uses narrower ones. A bin is drained in batches ({@link ArcRelaxer}), and each batch in
 * separate short loops, so that the cache misses of different vertices overlap.
 */
final class CellSearch {
  private static final int BIN_BITS = 6;
  private static final int BIN_COUNT = 1 << BIN_BITS;

  private static final int MIN_REFILL_COUNT = 16;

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
  private final ArcRelaxer relaxer;

  /** The chunks that follow those of the running batch. */
  private final int[] nextChunks = new int[MAX_ROW_COUNT];

  private int nextChunkCount;
  private long occupiedBins;
  private long firstBinDistance;
  private int binShift;
  private long threshold;

  CellSearch(WeightFormat format, int maxSlotCount) {
    arithmetic = format.toDistanceLayout();
    relaxer = new ArcRelaxer(arithmetic);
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
    long offset = distance - firstBinDistance;
    int bin = (int) ((offset & ~(offset >> 63)) >>> binShift);
    int size = binSizes[bin];
    int[] entries = bins[bin];
    if (size == entries.length) {
      entries = Arrays.copyOf(entries, 2 * size);
      bins[bin] = entries;
    }
    entries[size] = slot;
    binSizes[bin] = size + 1;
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
      int end = Math.min(binSizes[bin], cursor + MAX_ROW_COUNT);
      int rowCount = selectPendingSlots(state.pendingBits, bins[bin], cursor, end);
      if (rowCount > 0) {
        largestDistance = Math.max(largestDistance, state.getPriority(relaxer.vertices[0]));
        long arcCount = findRows(graph, state, rowCount);
        scannedArcCount += arcCount;
        int improvedCount = relaxer.relaxRows(graph, state.distances, rowCount, arcCount);
        queueSlots(graph, state, relaxer.improvedSlots, improvedCount);
        queueSlots(graph, state, nextChunks, nextChunkCount);
      }
      cursor = end;
    }
    binSizes[bin] = 0;
    occupiedBins &= ~(1L << bin);
    return true;
  }

  /** Moves the entries that are still pending to the batch, and returns their number. */
  private int selectPendingSlots(long[] pendingBits, int[] entries, int from, int to) {
    int[] slots = relaxer.vertices;
    int rowCount = 0;
    for (int index = from; index < to; index++) {
      int slot = entries[index];
      long word = pendingBits[slot >>> 6];
      pendingBits[slot >>> 6] = word & ~(1L << slot);
      slots[rowCount] = slot;
      rowCount += (int) (word >>> slot) & 1;
    }
    return rowCount;
  }

  /** Replaces the batch's slots with their vertices and arc ranges, and returns the arc count. */
  private long findRows(SearchGraph graph, CellDistances state, int rowCount) {
    int[] slots = relaxer.vertices;
    int[] starts = relaxer.starts;
    int[] ends = relaxer.ends;
    int[] rowStarts = graph.rowStarts;
    int lastVertex = rowStarts.length - 2;
    // A loop of its own, so that its cache misses overlap.
    for (int row = 0; row < rowCount; row++) {
      int vertex = Math.min(slots[row], lastVertex);
      starts[row] = rowStarts[vertex];
      ends[row] = rowStarts[vertex + 1];
    }
    nextChunkCount = 0;
    long[] scanBits = state.scanBits;
    int arcCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int slot = slots[row];
      if (slot > lastVertex || ends[row] - starts[row] > CHUNK_LENGTH) {
        findChunk(graph, state, row);
      }
      int length = ends[row] - starts[row];
      arcCount += length;
      int word = 2 * (slot >>> 6);
      long bit = 1L << slot;
      long epochBits = scanBits[word + 1];
      scanBits[word + 1] = epochBits | bit;
      if (((scanBits[word] | epochBits) & bit) != 0) {
        reachedArcCount -= length;
        repeatedArcCount += (epochBits & bit) != 0 ? length : 0;
      }
    }
    reachedArcCount += arcCount;
    return arcCount;
  }

  private void findChunk(SearchGraph graph, CellDistances state, int row) {
    int slot = relaxer.vertices[row];
    int chunk = slot - graph.layout.getLocalCount();
    int vertex = chunk < 0 ? slot : graph.chunkVertices[chunk];
    int start = chunk < 0 ? graph.rowStarts[slot] : graph.chunkStarts[chunk];
    relaxer.vertices[row] = vertex;
    relaxer.starts[row] = start;
    relaxer.ends[row] = Math.min(graph.rowStarts[vertex + 1], start + CHUNK_LENGTH);
    if (relaxer.ends[row] < graph.rowStarts[vertex + 1]) {
      scheduleNextChunk(graph, state, slot, vertex, relaxer.ends[row]);
    }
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
    // Arcs are sorted by their first word only, so candidateWords, a lower bound on all weights
    // from nextArc, has zero in the other words.
    Arrays.fill(candidateWords, 0);
    candidateWords[0] = graph.getWeight(nextArc);
    arithmetic.addDistances(state.distances, vertex, candidateWords, 0, state.distances, nextSlot);
    nextChunks[nextChunkCount++] = nextSlot;
  }

  private void queueSlots(SearchGraph graph, CellDistances state, int[] slots, int count) {
    int firstHub = graph.layout.firstHub();
    int firstChunkSlot = graph.layout.getLocalCount();
    long[] distances = state.distances;
    long[] pendingBits = state.pendingBits;
    boolean hasOneWord = state.wordCount == 1;
    for (int index = 0; index < count; index++) {
      int slot = slots[index];
      long distance = hasOneWord ? distances[slot] : state.getPriority(slot);
      if (slot >= firstHub && slot < firstChunkSlot) {
        outgoingBits[slot >>> 6] |= 1L << slot;
      } else if (distance < threshold) {
        pendingBits[slot >>> 6] |= 1L << slot;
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
