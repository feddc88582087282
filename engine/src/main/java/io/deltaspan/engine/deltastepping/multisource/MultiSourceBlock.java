package io.deltaspan.engine.deltastepping.multisource;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.deltastepping.SuperstepReport;
import io.deltaspan.engine.deltastepping.multisource.rows.RowArcs;
import io.deltaspan.engine.deltastepping.multisource.rows.RowMarks;
import io.deltaspan.engine.deltastepping.multisource.rows.RowQueue;
import io.deltaspan.engine.deltastepping.multisource.rows.RowStore;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.runtime.Exchange;
import java.util.ArrayList;
import java.util.List;

/**
 * One search of a {@link MultiSourceTable}: the sources that are the lanes of one {@link RowStore}.
 *
 * <p>Its buckets have a size instead of a width, as in ρ-stepping (Dong, Gu, Sun and Zhang, 2021).
 * A pass takes the rows of a range whose smallest changed lane is among the smallest, and relaxes
 * all their changed lanes. Passes follow each other until the range has used its share of arcs for
 * the superstep. No Δ has to be found, and all workers have equal work.
 */
final class MultiSourceBlock {
  /** The bytes of a row beside its lanes: two lane masks, a priority and two bits. */
  static final int STATE_BYTES_PER_ROW = 3 * Long.BYTES + 1;

  /** The rows of a range. With their neighbors they fit a core's cache. */
  private static final int RANGE_LENGTH = 4096;

  /**
   * The share of its arcs that a range scans in a superstep, if none or if all of the arcs are
   * local. A small share repeats less work, and a large one finds more rows in the cache.
   */
  private static final double CUT_SHARE = 0.07;

  private static final double LOCAL_SHARE = 0.2;

  /** A range may scan at least this many arcs in a superstep. */
  private static final int MIN_RANGE_SCAN_COUNT = 1000;

  /** The share of a range's waiting rows that a pass takes. */
  private static final double PASS_SHARE = 0.4;

  /** The rows whose cache misses overlap. */
  private static final int BATCH_LENGTH = 32;

  private record Seed(int row, int lane, long[] distance) {}

  RowStore store;
  final RowMarks marks;

  private final MultiSourceGraph graph;
  private final int blockIndex;
  private final List<Seed> seeds = new ArrayList<>();
  private final RowQueue queue;
  private final long[] reachedLanes;
  private final byte[] update;
  private final int[] batch = new int[BATCH_LENGTH + Long.SIZE];

  /** The relaxations of this superstep, by lane, and those that are a lane's first. */
  private long relaxationCount;

  private long reachedCount;
  private boolean hasSent;

  /** The arcs scanned so far, each for any number of lanes. */
  private long scanCount;

  /** Keeps the compiler from removing the loads that prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  MultiSourceBlock(MultiSourceGraph graph, DistanceLayout layout, int blockIndex, int laneCount) {
    this.graph = graph;
    this.blockIndex = blockIndex;
    int rowCount = graph.rowCount;
    store = RowStore.create(layout, rowCount, laneCount);
    marks = new RowMarks(rowCount);
    queue = new RowQueue(marks);
    reachedLanes = new long[rowCount];
    update = store.createUpdate();
  }

  void addSeed(int row, int lane, long[] distance) {
    seeds.add(new Seed(row, lane, distance));
    store.offerDistance(row, lane, distance, marks);
  }

  /** Loads a row and its marks into the cache, and returns a value that depends on them. */
  long prefetchRow(int row) {
    return store.prefetchRow(row) + marks.changedLanes[row];
  }

  /**
   * Moves to a wider lane type if nothing is pending below the capacity of the present one. All
   * workers do so in the same superstep, and then relax each reached lane once more.
   */
  void ensureCapacity(long minimum) {
    if (minimum >= store.getCapacity() && minimum != UNREACHABLE) {
      store = store.widenLanes(marks);
      queue.clearDeferredRows();
      seeds.forEach(seed -> store.offerDistance(seed.row(), seed.lane(), seed.distance(), marks));
    }
  }

  /** Runs this worker's part of a superstep, and adds its work to {@code report}. */
  void relaxBuckets(Exchange exchange, Exchange.Outbox outbox, SuperstepReport report) {
    relaxationCount = 0;
    reachedCount = 0;
    hasSent = false;
    // The hub rows are relaxed twice: first with the updates from their home workers, and then with
    // the improvements from the other rows.
    relaxRanges(exchange, outbox, graph.firstHubRow, graph.rowCount);
    relaxRanges(exchange, outbox, 0, graph.firstHubRow);
    relaxRanges(exchange, outbox, graph.firstHubRow, graph.rowCount);
    runPass(outbox, 0, queue.countTiles(), 0);
    // A sent update is reported as distance 0, which neither ends the search nor widens its lanes.
    report.addPendingDistance(blockIndex, hasSent ? 0 : queue.findMinimum());
    long repeatedCount = relaxationCount - reachedCount;
    report.addVisit(blockIndex, 0, relaxationCount, repeatedCount, reachedCount);
    exchange.recordWork(relaxationCount, repeatedCount);
  }

  private void relaxRanges(Exchange exchange, Exchange.Outbox outbox, int fromRow, int toRow) {
    for (int row = fromRow; row < toRow; row += RANGE_LENGTH) {
      relaxRange(outbox, row, Math.min(toRow, row + RANGE_LENGTH));
      exchange.checkAborted();
    }
  }

  private void relaxRange(Exchange.Outbox outbox, int fromRow, int toRow) {
    int fromTile = fromRow / Long.SIZE;
    int toTile = Math.ceilDiv(toRow, Long.SIZE);
    int localCount = graph.localArcs.countArcs(fromRow, toRow);
    int cutCount = graph.cutArcs.countArcs(fromRow, toRow);
    double rowsPerArc = (double) (toRow - fromRow) / Math.max(1L, (long) localCount + cutCount);
    long endCount =
        scanCount + (long) (LOCAL_SHARE * localCount + CUT_SHARE * cutCount) + MIN_RANGE_SCAN_COUNT;
    runPass(outbox, fromTile, toTile, 0);
    while (scanCount < endCount) {
      double maxRowCount = (endCount - scanCount) * rowsPerArc;
      long limit =
          Math.min(
              store.getCapacity(), queue.selectLimit(fromTile, toTile, PASS_SHARE, maxRowCount));
      if (!runPass(outbox, fromTile, toTile, limit) && limit == store.getCapacity()) {
        return;
      }
    }
  }

  /**
   * Relaxes the rows that have a changed lane below {@code limit}, and defers the other improved
   * ones. Returns whether it relaxed any.
   */
  private boolean runPass(Exchange.Outbox outbox, int fromTile, int toTile, long limit) {
    int relaxedCount = 0;
    for (int tile = fromTile; tile < toTile; ) {
      int length = 0;
      for (; tile < toTile && length < BATCH_LENGTH; tile++) {
        for (long rows = queue.takeRows(tile, limit); rows != 0; rows &= rows - 1) {
          batch[length++] = tile * Long.SIZE + Long.numberOfTrailingZeros(rows);
        }
      }
      length = selectDueRows(length, limit);
      relaxRows(outbox, length);
      relaxedCount += length;
    }
    return relaxedCount > 0;
  }

  /** Keeps the due rows of the batch, and returns their number. */
  private int selectDueRows(int length, long limit) {
    long sum = 0;
    for (int index = 0; index < length; index++) {
      sum += prefetchRow(batch[index]);
    }
    prefetchSink += sum;
    int dueCount = 0;
    for (int index = 0; index < length; index++) {
      int row = batch[index];
      long lanes = marks.changedLanes[row];
      long priority = lanes == 0 ? UNREACHABLE : store.findMinimum(row, lanes);
      if (priority < limit) {
        batch[dueCount++] = row;
      } else if (lanes != 0) {
        queue.deferRow(row, priority);
      }
    }
    return dueCount;
  }

  private void relaxRows(Exchange.Outbox outbox, int length) {
    long sum = 0;
    for (int index = 0; index < length; index++) {
      int row = batch[index];
      sum +=
          graph.localArcs.prefetchArcs(row) + reachedLanes[row] + graph.cutArcs.prefetchArcs(row);
    }
    prefetchSink += sum;
    for (int index = 0; index < length; index++) {
      relaxRow(outbox, batch[index]);
    }
  }

  private void relaxRow(Exchange.Outbox outbox, int row) {
    long changed = marks.changedLanes[row];
    long lanes = store.removeSaturatedLanes(row, changed);
    marks.changedLanes[row] = changed & ~lanes;
    if (lanes != changed) {
      queue.deferRow(row, store.getCapacity());
    }
    int localCount = graph.localArcs.countArcs(row, row + 1);
    int cutCount = graph.cutArcs.countArcs(row, row + 1);
    if (localCount != 0) {
      store.relaxArcs(row, lanes, graph.localArcs, marks);
    }
    scanCount += localCount + cutCount;
    relaxationCount += (long) (localCount + cutCount) * Long.bitCount(lanes);
    reachedCount += (long) (localCount + cutCount) * Long.bitCount(lanes & ~reachedLanes[row]);
    reachedLanes[row] |= lanes;
    if (cutCount != 0) {
      sendRow(outbox, row, lanes);
    }
  }

  private void sendRow(Exchange.Outbox outbox, int row, long lanes) {
    RowArcs arcs = graph.cutArcs;
    hasSent = true;
    store.packLanes(row, lanes, update);
    int length = store.countUpdateBytes(lanes);
    for (int arc = arcs.getFirstArc(row), end = arcs.getFirstArc(row + 1); arc < end; arc++) {
      store.packWeight(arcs, arc, lanes, update);
      ByteWriter output = outbox.beginRecord(graph.cutRanks[arc]);
      output
          .putInt(MultiSourceTable.packHeader(blockIndex, arcs.getTarget(arc)))
          .putLong(lanes)
          .putBytes(update, 0, length);
    }
  }
}
