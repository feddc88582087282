package io.deltaspan.engine.sssp;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.WorkCounters;
import io.deltaspan.graph.VertexAddress;
import io.deltaspan.graph.WeightFormat;
import io.deltaspan.transport.Exchange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;
import java.util.function.DoubleConsumer;

/**
 * One worker's part of a bulk-synchronous Δ-stepping search in which up to 64 sources are the lanes
 * of one row per vertex, so that they share every cache miss and message.
 *
 * <p>With D the distance from a landmark, the distance from s to v is at most D(s) + D(v). A lane
 * holds the <em>saving</em>: how much shorter the best known path is than that. All savings start
 * at 0, except 2 D(s) at the source itself, and an arc offers its target the saving less its
 * reduced weight ({@link LaneGraph}). No saving exceeds 2 D(s), so narrow lanes cannot overflow.
 *
 * <p>Buckets are ranges of D(v) - saving, the distance less D(s). That aligns the sources: all
 * reach the landmark together, and every lane of v is final when the search reaches D(v). An arc is
 * light while its weight is below the row's largest changed saving, since only then it leads to a
 * bucket before D(v). Light arcs are relaxed whenever a lane changes, and the heavy ones once, at
 * D(v). In a small-world graph savings are small and nearly all arcs are heavy.
 *
 * <p>An arc to another worker is sent as it is relaxed. A changed hub goes to its owner, which
 * broadcasts it on the next barrier. The search is label-correcting, so neither the buckets nor the
 * order of messages affect the result.
 */
final class LaneSearch {
  private static final int SCAN_BATCH_LENGTH = 16;

  private final Exchange exchange;
  private final int[] rankOfCell;
  private final LaneGraph graph;
  private final LaneTable table;
  private final LaneQueue queue;
  private final long originKey;
  private final long[] unsentHubLanes;
  private final IntArrayList unsentHubs = new IntArrayList();
  private final int[] scannedRows = new int[SCAN_BATCH_LENGTH];
  private final long[] scannedKeys = new long[SCAN_BATCH_LENGTH];

  /** Separate batches, because sending under back pressure receives. */
  private final LaneBatch localBatch;

  private final LaneBatch receivedBatch;
  private final LaneBatch broadcastBatch;
  private StepReport report = new StepReport(1);
  private long relaxationCount;

  /** The arcs relaxed in this superstep, each for any number of lanes. */
  private long scannedCount;

  private long repeatedCount;

  /** Keeps the compiler from removing the loads that prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  /** {@code originKey} is the largest potential of the sources. */
  LaneSearch(
      Exchange exchange, int[] rankOfCell, LaneGraph graph, LaneTable table, long originKey) {
    this.exchange = exchange;
    this.rankOfCell = rankOfCell;
    this.graph = graph;
    this.table = table;
    this.originKey = originKey;
    queue = new LaneQueue(graph, originKey);
    unsentHubLanes = new long[graph.hubCount];
    localBatch = new LaneBatch(table.format, this::prefetchRows, this::offerUpdate);
    receivedBatch = new LaneBatch(table.format, this::prefetchRows, this::offerUpdate);
    broadcastBatch = new LaneBatch(table.format, this::prefetchRows, this::mergeUpdate);
  }

  /** Starts {@code lane} at a row that this worker owns. */
  void addSource(int lane, int row) {
    LaneUpdate update = localBatch.beginUpdate();
    update.setSingleLane(lane, 2 * graph.getPotential(row));
    offerUpdate(row, update, 0);
  }

  /** Collective: runs the search. Returns the cluster-wide work, without the reached arcs. */
  WorkCounters runSearch(WeightFormat format, long delta, DoubleConsumer progressListener) {
    long arcCount = exchange.allReduce(new long[] {graph.getArcCount()}, Exchange.Reducer.SUM)[0];
    Exchange.Reducer reducer = HubBroadcast.createReducer(StepReport.createReducer(1));
    long busiestWork = 0;
    long totalWork = 0;
    // The approach to the landmark is sparse and ends abruptly, so its Δ must not carry over.
    for (long keyLimit : new long[] {originKey, WeightFormat.UNREACHABLE}) {
      BucketSchedule schedule = new BucketSchedule(format, SearchOptions.withInitialDelta(delta));
      do {
        long[] reduction =
            exchange.runSuperstep(
                outbox -> relaxBucket(outbox, schedule, keyLimit), this::receiveUpdates, reducer);
        receiveHubBroadcast(HubBroadcast.readRecords(reduction));
        StepReport total = new StepReport(1, HubBroadcast.readReport(reduction));
        schedule.advanceBucket(total, 0, arcCount);
        busiestWork += total.getBusiestWork();
        totalWork += total.getTotalWork();
        progressListener.accept(Math.min(1, totalWork / (arcCount + 1.0)));
      } while (schedule.getMinimum() < keyLimit);
    }
    long[] relaxations = exchange.allReduce(new long[] {relaxationCount}, Exchange.Reducer.SUM);
    double meanWork = (double) totalWork / exchange.getWorkerCount();
    return new WorkCounters(0, 0, 0, (double) busiestWork, meanWork, relaxations[0], 0, 0);
  }

  private long[] relaxBucket(Exchange.Outbox outbox, BucketSchedule schedule, long keyLimit) {
    report = new StepReport(1);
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
    ByteWriter broadcast = sendHubs(outbox);
    report.addPendingDistance(0, queue.entries.getFirstKey());
    return HubBroadcast.createOperand(report.encode(new Long2LongOpenHashMap(0)), broadcast);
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
    LaneUpdate update = localBatch.beginUpdate();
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
      ByteWriter output = outbox.beginRecord(rankOfCell[cellIndex]);
      output.putVarLong(cellIndex).putVarLong(VertexAddress.getLocalIndex(~target));
      update.writeSavings(output, reducedWeight);
      // A smaller key than the row's is that of a lane that has been relaxed over this arc before.
      long targetKey = queue.computeKey(row, saving) + graph.getWeight(arc);
      report.addPendingDistance(0, Math.max(key, targetKey));
    }
    scannedCount += relaxedCount;
    repeatedCount += queue.isRepeatedScan ? relaxedCount : 0;
    relaxationCount += (long) relaxedCount * Long.bitCount(lanes);
  }

  private void offerUpdate(int row, LaneUpdate update, long reducedWeight) {
    long improvedLanes = mergeUpdate(row, update, reducedWeight);
    if (row < graph.hubCount && improvedLanes != 0) {
      if (unsentHubLanes[row] == 0) {
        unsentHubs.add(row);
      }
      unsentHubLanes[row] |= improvedLanes;
    }
  }

  /** Returns the improved lanes. */
  private long mergeUpdate(int row, LaneUpdate update, long reducedWeight) {
    long improvedLanes = table.mergeUpdate(row, update, reducedWeight);
    if (improvedLanes != 0) {
      queue.addImprovement(row, improvedLanes, table.largestImprovedSaving);
    }
    return improvedLanes;
  }

  /** Sends the changed mirrors to their owners, and returns the records of the owned hubs. */
  private ByteWriter sendHubs(Exchange.Outbox outbox) {
    ByteWriter broadcast = new ByteWriter();
    LaneUpdate update = localBatch.beginUpdate();
    while (!unsentHubs.isEmpty()) {
      int hub = unsentHubs.popInt();
      table.copyLanes(hub, unsentHubLanes[hub], update);
      unsentHubLanes[hub] = 0;
      int ownerRank = rankOfCell[hub % rankOfCell.length];
      ByteWriter output =
          ownerRank == exchange.getRank()
              ? broadcast
              : outbox.beginRecord(ownerRank).putVarLong(graph.getCellCount());
      update.writeSavings(output.putVarLong(hub), 0);
      report.addPendingDistance(0, queue.computeKey(hub, update.maximum));
    }
    return broadcast;
  }

  /** A record is a cell index and a local index, or the cell count and a hub; then the savings. */
  private void receiveUpdates(int senderRank, ByteReader records) {
    while (records.hasRemaining()) {
      int row = graph.firstRowOfCell[records.getVarInt()] + records.getVarInt();
      receivedBatch.beginUpdate().readSavings(records);
      receivedBatch.addRelaxation(row, 0);
    }
    receivedBatch.mergeAll();
  }

  private void receiveHubBroadcast(List<ByteReader> recordsByWorker) {
    for (ByteReader records : recordsByWorker) {
      while (records.hasRemaining()) {
        int hub = records.getVarInt();
        broadcastBatch.beginUpdate().readSavings(records);
        broadcastBatch.addRelaxation(hub, 0);
      }
    }
    broadcastBatch.mergeAll();
  }
}
