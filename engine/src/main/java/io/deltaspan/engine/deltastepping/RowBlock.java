package io.deltaspan.engine.deltastepping;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.deltastepping.rows.RowArcs;
import io.deltaspan.engine.deltastepping.rows.RowMarks;
import io.deltaspan.engine.deltastepping.rows.RowQueue;
import io.deltaspan.engine.deltastepping.rows.RowStore;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.runtime.Exchange;
import java.util.ArrayList;
import java.util.List;

/**
 * One search of a {@link RowTable}: the sources that are the lanes of one {@link RowStore}.
 *
 * <p>Its buckets have a size instead of a width, as in ρ-stepping (Dong, Gu, Sun and Zhang, 2021).
 * A pass takes the rows of a cell whose smallest changed lane is among the smallest, and relaxes
 * all their changed lanes. Passes follow each other until the cell has used its share of arcs for
 * the superstep. No Δ has to be found, and all workers have equal work.
 */
final class RowBlock {
  /** The bytes of a row beside its lanes: three lane masks, a priority and three bits. */
  static final int STATE_BYTES_PER_ROW = 4 * Long.BYTES + 1;

  /** The share of its arcs that a cell scans in a superstep, if it has the work. */
  private static final double SUPERSTEP_SHARE = 0.25;

  /** The share of the waiting rows that a pass takes. */
  private static final double PASS_SHARE = 0.25;

  /** A cell may scan at least this many arcs in a superstep. */
  private static final int MIN_CELL_SCAN_COUNT = 1000;

  /** The rows whose cache misses overlap. */
  private static final int BATCH_LENGTH = 32;

  private record Seed(int row, int lane, long[] distance) {}

  RowStore store;
  final RowMarks marks;

  private final RowGraph graph;
  private final int blockIndex;
  private final List<Seed> seeds = new ArrayList<>();
  private final RowQueue queue;
  private final long[] reachedLanes;
  private final long[] unsentLanes;
  private final long[] unsentRows;
  private final long[] update;
  private final int[] batch = new int[BATCH_LENGTH + Long.SIZE];

  /** The relaxations of this superstep, by lane, and those that are a lane's first. */
  private long relaxationCount;

  private long reachedCount;

  /** The arcs scanned so far, each for any number of lanes. */
  private long scanCount;

  /** Keeps the compiler from removing the loads that prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  RowBlock(RowGraph graph, DistanceLayout layout, int blockIndex, int laneCount) {
    this.graph = graph;
    this.blockIndex = blockIndex;
    int rowCount = graph.getRowCount();
    store = RowStore.create(layout, rowCount, laneCount);
    marks = new RowMarks(rowCount);
    queue = new RowQueue(marks);
    reachedLanes = new long[rowCount];
    unsentLanes = new long[rowCount];
    unsentRows = new long[queue.countTiles()];
    update = new long[(1 + laneCount) * layout.getWordCount()];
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
    int[] starts = graph.rangeStarts;
    // The hubs come first, with what their homes sent, and last, with what the cells offer.
    relaxRange(graph.getFirstHubRow(), graph.getRowCount());
    for (int range = 0; range < starts.length - 1; range++) {
      relaxRange(starts[range], starts[range + 1]);
      exchange.checkAborted();
    }
    runPass(0, queue.countTiles(), 0);
    // A pending distance of 0 keeps the search going, in its lane type.
    report.addPendingDistance(blockIndex, sendUpdates(outbox) ? 0 : queue.findMinimum());
    long repeatedCount = relaxationCount - reachedCount;
    report.addVisit(blockIndex, 0, relaxationCount, repeatedCount, reachedCount);
    exchange.recordWork(relaxationCount, repeatedCount);
  }

  private void relaxRange(int fromRow, int toRow) {
    int fromTile = fromRow / Long.SIZE;
    int toTile = Math.ceilDiv(toRow, Long.SIZE);
    long arcCount = graph.countArcs(fromRow, toRow);
    double rowsPerArc = (double) (toRow - fromRow) / Math.max(1, arcCount);
    long endCount = scanCount + (long) (SUPERSTEP_SHARE * arcCount) + MIN_CELL_SCAN_COUNT;
    runPass(fromTile, toTile, 0);
    while (scanCount < endCount) {
      double maxRowCount = (endCount - scanCount) * rowsPerArc;
      long limit =
          Math.min(
              store.getCapacity(), queue.selectLimit(fromTile, toTile, PASS_SHARE, maxRowCount));
      if (!runPass(fromTile, toTile, limit) && limit == store.getCapacity()) {
        return;
      }
    }
  }

  /**
   * Relaxes the rows that have a changed lane below {@code limit}, and defers the other improved
   * ones. Returns whether it relaxed any.
   */
  private boolean runPass(int fromTile, int toTile, long limit) {
    int relaxedCount = 0;
    for (int tile = fromTile; tile < toTile; ) {
      int length = 0;
      for (; tile < toTile && length < BATCH_LENGTH; tile++) {
        for (long rows = queue.takeRows(tile, limit); rows != 0; rows &= rows - 1) {
          batch[length++] = tile * Long.SIZE + Long.numberOfTrailingZeros(rows);
        }
      }
      length = selectDueRows(length, limit);
      relaxRows(length);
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

  private void relaxRows(int length) {
    long sum = 0;
    for (int index = 0; index < length; index++) {
      int row = batch[index];
      sum += graph.localArcs.prefetchArcs(row) + reachedLanes[row] + unsentLanes[row];
    }
    prefetchSink += sum;
    for (int index = 0; index < length; index++) {
      relaxRow(batch[index]);
    }
  }

  private void relaxRow(int row) {
    long changed = marks.changedLanes[row];
    long lanes = store.removeSaturatedLanes(row, changed);
    marks.changedLanes[row] = changed & ~lanes;
    if (lanes != changed) {
      queue.deferRow(row, store.getCapacity());
    }
    int localCount = graph.localArcs.countArcs(row);
    int cutCount = graph.cutArcs.countArcs(row);
    store.relaxArcs(row, lanes, graph.localArcs, marks);
    scanCount += localCount + cutCount;
    relaxationCount += (long) localCount * Long.bitCount(lanes);
    reachedCount += (long) (localCount + cutCount) * Long.bitCount(lanes & ~reachedLanes[row]);
    reachedLanes[row] |= lanes;
    unsentLanes[row] |= lanes;
    unsentRows[row >>> 6] |= (long) (-cutCount >>> 31) << row;
  }

  /** Sends the relaxed lanes over each cut arc. Returns whether there were any. */
  private boolean sendUpdates(Exchange.Outbox outbox) {
    boolean hasSent = false;
    for (int tile = 0; tile < unsentRows.length; tile++) {
      for (long rows = unsentRows[tile]; rows != 0; rows &= rows - 1) {
        sendRow(outbox, tile * Long.SIZE + Long.numberOfTrailingZeros(rows));
        hasSent = true;
      }
      unsentRows[tile] = 0;
    }
    return hasSent;
  }

  private void sendRow(Exchange.Outbox outbox, int row) {
    RowArcs arcs = graph.cutArcs;
    long lanes = unsentLanes[row];
    unsentLanes[row] = 0;
    store.packLanes(row, lanes, update);
    int length = store.countUpdateWords(lanes);
    for (int arc = arcs.getFirstArc(row), end = arcs.getFirstArc(row + 1); arc < end; arc++) {
      store.packWeight(arcs, arc, update);
      ByteWriter output = outbox.beginRecord(graph.cutRanks[arc]);
      output.putInt(RowTable.packHeader(blockIndex, arcs.getTarget(arc))).putLong(lanes);
      for (int word = 0; word < length; word++) {
        output.putLong(update[word]);
      }
    }
    relaxationCount += (long) arcs.countArcs(row) * Long.bitCount(lanes);
  }
}
