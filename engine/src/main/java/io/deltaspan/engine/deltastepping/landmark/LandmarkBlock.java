package io.deltaspan.engine.deltastepping.landmark;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.deltastepping.BucketSchedule;
import io.deltaspan.engine.deltastepping.SuperstepReport;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/**
 * Up to 64 sources of a {@link LandmarkSearch} on one worker: their savings, their queue, and the
 * relaxation of their buckets.
 *
 * <p>A record for another worker is a varint that combines the block with a cell index, a local
 * index, and the savings. For a hub, the cell count replaces the cell index, and the hub's index
 * the local one.
 */
final class LandmarkBlock {
  private static final int SCAN_BATCH_LENGTH = 16;

  private final Exchange exchange;
  private final int[] rankOfCell;
  private final LandmarkGraph graph;
  private final LandmarkTable table;
  private final LandmarkQueue queue;
  private final int blockIndex;
  private final long[] unsentHubLanes;
  private final IntArrayList unsentHubs = new IntArrayList();
  private final int[] scannedRows = new int[SCAN_BATCH_LENGTH];
  private final long[] scannedKeys = new long[SCAN_BATCH_LENGTH];

  /** Separate batches, because sending under back pressure receives. */
  private final LandmarkRelaxations localBatch;

  private final LandmarkRelaxations receivedBatch;
  private final LandmarkRelaxations broadcastBatch;
  private long relaxationCount;

  /** The arcs relaxed in this superstep, each for any number of lanes. */
  private long scannedCount;

  private long repeatedCount;
  private long smallestSentKey;

  /** Keeps the compiler from removing the loads that prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  /** {@code originKey} is the largest offset of the sources of all blocks. */
  LandmarkBlock(
      Exchange exchange,
      int[] rankOfCell,
      LandmarkGraph graph,
      int blockIndex,
      LandmarkTable table,
      long originKey) {
    this.exchange = exchange;
    this.rankOfCell = rankOfCell;
    this.graph = graph;
    this.table = table;
    this.blockIndex = blockIndex;
    queue = new LandmarkQueue(graph, originKey);
    unsentHubLanes = new long[graph.hubCount];
    localBatch = new LandmarkRelaxations(table.format, this::prefetchRows, this::offerUpdate);
    receivedBatch = new LandmarkRelaxations(table.format, this::prefetchRows, this::offerUpdate);
    broadcastBatch = new LandmarkRelaxations(table.format, this::prefetchRows, this::mergeUpdate);
  }

  /** Starts {@code lane} at a row that this worker owns. */
  void addSource(int lane, int row) {
    LandmarkUpdate update = localBatch.beginUpdate();
    update.setSingleLane(lane, graph.getOffset(row) + graph.getPotential(row));
    offerUpdate(row, update, 0);
  }

  long getRelaxationCount() {
    return relaxationCount;
  }

  /**
   * Relaxes the rows whose keys are in the open buckets and below {@code keyLimit}. Appends the
   * changed hubs that this worker owns to {@code broadcast}.
   */
  void relaxBucket(
      Exchange.Outbox outbox,
      BucketSchedule schedule,
      long keyLimit,
      SuperstepReport report,
      ByteWriter broadcast) {
    smallestSentKey = WeightFormat.UNREACHABLE;
    scannedCount = 0;
    repeatedCount = 0;
    long threshold = Math.min(schedule.getThreshold(), keyLimit);
    long largestKey = 0;
    while (queue.entries.getFirstKey() < threshold && scannedCount < schedule.getArcLimit()) {
      int rowCount = 0;
      for (; rowCount < SCAN_BATCH_LENGTH && queue.entries.getFirstKey() < threshold; rowCount++) {
        scannedKeys[rowCount] = queue.entries.getFirstKey();
        scannedRows[rowCount] = queue.entries.removeFirstRow();
      }
      largestKey = Math.max(largestKey, scannedKeys[rowCount - 1]);
      prefetchRows(scannedRows, rowCount);
      for (int index = 0; index < rowCount; index++) {
        prefetchSink +=
            graph.prefetchArcs(scannedRows[index]) + queue.prefetchRow(scannedRows[index]);
      }
      for (int index = 0; index < rowCount; index++) {
        int row = scannedRows[index];
        boolean includeHeavy = queue.computeKey(row, 0) < threshold;
        long lanes = queue.takeLanes(row, includeHeavy, schedule.getEpoch());
        if (lanes != 0) {
          relaxArcs(outbox, row, scannedKeys[index], lanes, includeHeavy);
        }
      }
      localBatch.mergeAll();
    }
    report.addVisit(0, largestKey, scannedCount, repeatedCount, scannedCount - repeatedCount);
    exchange.recordWork(scannedCount, repeatedCount);
    sendHubs(outbox, broadcast);
    report.addPendingDistance(0, Math.min(smallestSentKey, queue.entries.getFirstKey()));
  }

  private void prefetchRows(int[] rows, int rowCount) {
    long sum = 0;
    for (int index = 0; index < rowCount; index++) {
      sum += table.prefetchRow(rows[index]) + graph.getMinReducedWeight(rows[index]);
    }
    prefetchSink += sum;
  }

  /** Relaxes {@code lanes} over the arcs of a row that can carry one of their savings. */
  private void relaxArcs(
      Exchange.Outbox outbox, int row, long key, long lanes, boolean includeHeavy) {
    LandmarkUpdate update = localBatch.beginUpdate();
    table.copyLanes(row, lanes, update);
    long saving = update.maximum;
    long weightLimit = includeHeavy ? Long.MAX_VALUE : saving;
    int relaxedCount = 0;
    for (int arc = graph.getFirstArc(row), end = graph.getFirstArc(row + 1); arc < end; arc++) {
      long reducedWeight = graph.getReducedWeight(arc);
      if (graph.getWeight(arc) >= weightLimit || reducedWeight >= saving) {
        continue;
      }
      relaxedCount++;
      long target = graph.getTarget(arc);
      if (target >= 0) {
        localBatch.addRelaxation((int) target, reducedWeight);
        continue;
      }
      int cellIndex = VertexAddress.getCellIndex(~target);
      ByteWriter output =
          beginRecord(
              outbox.beginRecord(rankOfCell[cellIndex]),
              cellIndex,
              VertexAddress.getLocalIndex(~target));
      update.writeSavings(output, reducedWeight);
      // targetKey is below key only for a lane that was already relaxed over this arc, so key
      // bounds it.
      long targetKey = queue.computeKey(row, saving) + graph.getWeight(arc);
      smallestSentKey = Math.min(smallestSentKey, Math.max(key, targetKey));
    }
    scannedCount += relaxedCount;
    repeatedCount += queue.isRepeatedScan ? relaxedCount : 0;
    relaxationCount += (long) relaxedCount * Long.bitCount(lanes);
  }

  private void offerUpdate(int row, LandmarkUpdate update, long reducedWeight) {
    long improvedLanes = mergeUpdate(row, update, reducedWeight);
    if (row < graph.hubCount && improvedLanes != 0) {
      if (unsentHubLanes[row] == 0) {
        unsentHubs.add(row);
      }
      unsentHubLanes[row] |= improvedLanes;
    }
  }

  /** Returns the improved lanes. */
  private long mergeUpdate(int row, LandmarkUpdate update, long reducedWeight) {
    long improvedLanes = table.mergeUpdate(row, update, reducedWeight);
    if (improvedLanes != 0) {
      queue.addImprovement(row, improvedLanes, table.largestImprovedSaving);
    }
    return improvedLanes;
  }

  /** Sends the changed mirrors to their owners, and appends the owned hubs to {@code broadcast}. */
  private void sendHubs(Exchange.Outbox outbox, ByteWriter broadcast) {
    LandmarkUpdate update = localBatch.beginUpdate();
    while (!unsentHubs.isEmpty()) {
      int hub = unsentHubs.popInt();
      table.copyLanes(hub, unsentHubLanes[hub], update);
      unsentHubLanes[hub] = 0;
      int ownerRank = rankOfCell[graph.getCellOfHub(hub)];
      ByteWriter output =
          ownerRank == exchange.getRank()
              ? broadcast.putVarLong((long) blockIndex * graph.hubCount + hub)
              : beginRecord(outbox.beginRecord(ownerRank), graph.getCellCount(), hub);
      update.writeSavings(output, 0);
      smallestSentKey = Math.min(smallestSentKey, queue.computeKey(hub, update.maximum));
    }
  }

  private ByteWriter beginRecord(ByteWriter output, int cellIndex, int localIndex) {
    return output
        .putVarLong((long) blockIndex * graph.firstRowOfCell.length + cellIndex)
        .putVarLong(localIndex);
  }

  /** Passes each record of a frame to its block. */
  static void receiveUpdates(LandmarkBlock[] blocks, ByteReader records) {
    int[] firstRowOfCell = blocks[0].graph.firstRowOfCell;
    while (records.hasRemaining()) {
      int prefix = records.getVarInt();
      int row = firstRowOfCell[prefix % firstRowOfCell.length] + records.getVarInt();
      blocks[prefix / firstRowOfCell.length].receivedBatch.readRelaxation(row, records);
    }
    for (LandmarkBlock block : blocks) {
      block.receivedBatch.mergeAll();
    }
  }

  /** Passes each hub that its owner has broadcast to its block. */
  static void receiveHubBroadcast(LandmarkBlock[] blocks, List<ByteReader> recordsByWorker) {
    int hubCount = blocks[0].graph.hubCount;
    for (ByteReader records : recordsByWorker) {
      while (records.hasRemaining()) {
        long prefix = records.getVarLong();
        blocks[(int) (prefix / hubCount)].broadcastBatch.readRelaxation(
            (int) (prefix % hubCount), records);
      }
    }
    for (LandmarkBlock block : blocks) {
      block.broadcastBatch.mergeAll();
    }
  }
}
