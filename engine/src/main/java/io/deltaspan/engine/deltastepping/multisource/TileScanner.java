package io.deltaspan.engine.deltastepping.multisource;

import static io.deltaspan.engine.deltastepping.multisource.RowNumbering.TILE_LENGTH;

import io.deltaspan.engine.deltastepping.multisource.rows.RelaxationList;
import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.function.BooleanSupplier;

/**
 * Scans the due rows of a block, one tile at a time, so that repeated scans find them in the cache.
 * A pass over a tile takes a share of its due rows, those of the smallest priorities, as ρ-stepping
 * does (Dong, Gu, Sun and Zhang, 2021). No width has to be found for it. A scan relaxes all lanes
 * of a row, however far ahead they are.
 */
final class TileScanner {
  /** The share of a tile's due rows that a pass takes. */
  private static final double PASS_SHARE = 0.4;

  private static final int SAMPLE_SIZE = 16;

  /** Ordering this few rows costs more than it saves. */
  private static final int MAX_UNORDERED_COUNT = 8;

  /** The rows whose cache misses overlap. */
  private static final int PREFETCH_COUNT = 64;

  private final Exchange exchange;
  private final MultiSourceGraph graph;
  private final RelaxationList list;
  private final RowUpdates updates;

  private final int[] rows = new int[TILE_LENGTH + 1];
  private final long[] priorities = new long[TILE_LENGTH + 1];
  private final long[] sample = new long[SAMPLE_SIZE];
  private final int[] dueTiles;
  private final GroupScanner groupScanner;

  /** Keeps the compiler from removing the loads that prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  TileScanner(Exchange exchange, MultiSourceGraph graph, RelaxationList list, RowUpdates updates) {

    this.exchange = exchange;
    this.graph = graph;
    this.list = list;
    this.updates = updates;

    groupScanner = new GroupScanner(graph, list, updates);
    dueTiles = new int[graph.crossingCounts.length];
  }

  /**
   * Scans the rows below {@code threshold}, until none is left or the block has scanned {@code
   * arcLimit} arcs in this superstep. Returns about the largest priority that it has scanned.
   */
  long scanTiles(
      Exchange.Outbox outbox,
      MultiSourceBlock block,
      int position,
      long threshold,
      long arcLimit,
      BooleanSupplier continues) {
    long[] minima = block.queue.tileMinima;
    long largestPriority = 0;
    while (block.superstepArcCount < arcLimit) {
      int count = 0;
      for (int tile = 0; tile < minima.length; tile++) {
        if (minima[tile] < threshold && block.tileBudgets[tile] > 0) {
          dueTiles[count++] = tile;
        }
      }
      if (count == 0) {
        break;
      }
      IntArrays.unstableSort(
          dueTiles, 0, count, (left, right) -> Long.compare(minima[left], minima[right]));
      for (int index = 0; index < count && block.superstepArcCount < arcLimit; index++) {
        long startCount = block.superstepArcCount;
        long startReachedCount = block.queue.reachedArcCount;
        int tile = dueTiles[index];
        long priority =
            switch (block.queue) {
              case RowQueue queue -> scanTile(block, queue, tile, threshold, arcLimit);
              case GroupQueue queue ->
                  groupScanner.scanTile(block, queue, tile, threshold, arcLimit);
            };
        largestPriority = Math.max(largestPriority, priority);
        long arcCount = block.superstepArcCount - startCount;
        exchange.recordWork(arcCount, arcCount - (block.queue.reachedArcCount - startReachedCount));
        updates.sendRows(outbox, block, position);
        exchange.checkAborted();
        if (!continues.getAsBoolean()) {
          return largestPriority;
        }
      }
    }
    return largestPriority;
  }

  private long scanTile(
      MultiSourceBlock block, RowQueue queue, int tile, long threshold, long arcLimit) {
    double rowsPerArc = (double) TILE_LENGTH / (double) (1 + graph.countTileArcs(tile));
    long largestPriority = 0;
    long budget = Math.min(block.tileBudgets[tile], arcLimit - block.superstepArcCount);
    long arcCount = 0;
    queue.openTile(tile, threshold);
    while (arcCount < budget) {
      int count = queue.listPriorities(tile, threshold, priorities);
      if (count == 0) {
        break;
      }
      long limit = selectLimit(count, (double) (budget - arcCount) * rowsPerArc);
      largestPriority = Math.max(largestPriority, limit);
      arcCount += scanRows(block, queue, queue.removeRows(tile, priorities, limit, rows));
    }
    queue.closeTile(tile);
    block.tileBudgets[tile] -= arcCount;
    block.superstepArcCount += arcCount;
    return largestPriority;
  }

  /** Returns the largest priority that a pass takes of {@code count} due rows, from a sample. */
  private long selectLimit(int count, double maxRowCount) {
    int size = Math.min(count, SAMPLE_SIZE);
    for (int index = 0; index < size; index++) {
      // A branch-free insertion: each element keeps the smaller value and passes on the larger.
      long value = priorities[size == count ? index : index * count / SAMPLE_SIZE];
      for (int rank = 0; rank < index; rank++) {
        long gain = value - sample[rank];
        gain &= gain >> 63;
        sample[rank] += gain;
        value -= gain;
      }
      sample[index] = value;
    }
    return sample[
        count <= MAX_UNORDERED_COUNT
            ? size - 1
            : (int) (size * Math.min(PASS_SHARE, maxRowCount / count))];
  }

  /** Returns the number of arcs that were scanned. */
  private long scanRows(MultiSourceBlock block, RowQueue queue, int count) {
    long arcCount = 0;
    for (int first = 0; first < count; first += PREFETCH_COUNT) {
      int end = Math.min(count, first + PREFETCH_COUNT);
      prefetchArcs(block, first, end);
      for (int index = first; index < end; index++) {
        arcCount += scanRow(block, queue, rows[index]);
      }
    }
    block.relaxList(list);
    return arcCount;
  }

  /** Java has no prefetch instruction, but the cache misses of a short loop of loads overlap. */
  private void prefetchArcs(MultiSourceBlock block, int from, int to) {
    int[] starts = graph.localArcs.starts;
    long[] arcs = graph.localArcs.arcs;
    long sum = block.store.prefetchRows(rows, from, to);
    for (int index = from; index < to; index++) {
      sum +=
          arcs[starts[rows[index]]]
              + arcs[starts[rows[index] + 1]]
              + graph.cutArcs.starts[rows[index]];
    }
    for (int index = from; index < to && graph.hasPotentials(); index++) {
      sum +=
          graph.potentials[2 * rows[index]] + graph.cutArcs.arcs[graph.cutArcs.starts[rows[index]]];
    }
    for (int index = from; index < to && block.filtersArcs; index++) {
      sum += graph.localArcs.prefetchArcs(rows[index]);
    }
    prefetchSink += sum;
  }

  private int scanRow(MultiSourceBlock block, RowQueue queue, int row) {
    RowArcs arcs = graph.localArcs;
    long priority = queue.getPriority(row);
    int from = arcs.starts[row];
    int to = arcs.starts[row + 1];
    if (graph.hasPotentials()) {
      to = arcs.findHeavyArc(from, to, block.findWeightLimit(row, priority));
    }
    int cutCount =
        graph.hasPotentials()
            ? graph.cutArcs.countLightArcs(row, block.findWeightLimit(row, priority))
            : graph.cutArcs.countArcs(row, row + 1);
    int arcCount = to - from + cutCount;
    long lanes = queue.takeLanes(row, arcCount);
    if (cutCount != 0) {
      updates.addRow(row, lanes, priority);
    }
    block.listArcs(list, arcs, row, from, to, lanes);
    return arcCount;
  }
}
