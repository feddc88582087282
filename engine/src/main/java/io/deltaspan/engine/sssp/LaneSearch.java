package io.deltaspan.engine.sssp;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.WorkCounters;
import io.deltaspan.graph.VertexAddress;
import io.deltaspan.graph.WeightFormat;
import io.deltaspan.transport.Exchange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongHeapIndirectPriorityQueue;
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
  /** The fields of a row's state. First, the lanes that changed since its last scan. */
  private static final int LIGHT_LANES = 0;

  /** The lanes that changed since the last scan of all its arcs. */
  private static final int HEAVY_LANES = 1;

  /** The lanes that were relaxed over its light arcs in the epoch of its last scan. */
  private static final int SCANNED_LANES = 2;

  /** Twice that epoch, plus 1 if all its arcs were scanned in it. */
  private static final int SCAN_MARK = 3;

  private static final int STATE_LENGTH = 4;

  /** The bytes of a row besides its lanes: its state, key and two indexes in the queue. */
  static final int BYTES_PER_ROW = (STATE_LENGTH + 1) * Long.BYTES + 2 * Integer.BYTES;

  private final Exchange exchange;
  private final int[] rankOfCell;
  private final LaneGraph graph;
  private final LaneTable table;

  /** The key of the landmark; it keeps all keys non-negative. */
  private final long originKey;

  private final long[] rowStates;
  private final long[] keys;
  private final LongHeapIndirectPriorityQueue queue;
  private final long[] unsentHubLanes;
  private final IntArrayList unsentHubs = new IntArrayList();

  /** Separate, because sending under back pressure receives. */
  private final LaneUpdate outgoing;

  private final LaneUpdate incoming;
  private StepReport report = new StepReport(1);
  private long relaxationCount;

  /** The arcs relaxed in this superstep, each for any number of lanes. */
  private long scannedCount;

  private long repeatedCount;

  LaneSearch(
      Exchange exchange, int[] rankOfCell, LaneGraph graph, LaneTable table, long originKey) {
    this.exchange = exchange;
    this.rankOfCell = rankOfCell;
    this.graph = graph;
    this.table = table;
    this.originKey = originKey;
    rowStates = new long[graph.getRowCount() * STATE_LENGTH];
    keys = new long[graph.getRowCount()];
    queue = new LongHeapIndirectPriorityQueue(keys);
    unsentHubLanes = new long[graph.hubCount];
    outgoing = new LaneUpdate(table.format);
    incoming = new LaneUpdate(table.format);
  }

  /** Starts {@code lane} at a row that this worker owns, with a potential of at most the origin. */
  void addSource(int lane, int row) {
    outgoing.setSingleLane(lane, 2 * graph.potentials[row]);
    offerUpdate(row, outgoing, 0);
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
    while (!queue.isEmpty()
        && keys[queue.first()] < threshold
        && scannedCount < schedule.getArcLimit()) {
      int row = queue.dequeue();
      largestKey = Math.max(largestKey, keys[row]);
      scanRow(outbox, row, threshold, schedule.getEpoch());
    }
    report.addVisit(0, largestKey, scannedCount, repeatedCount, scannedCount - repeatedCount);
    exchange.recordWork(scannedCount, repeatedCount);
    ByteWriter broadcast = sendHubs(outbox);
    if (!queue.isEmpty()) {
      report.addPendingDistance(0, keys[queue.first()]);
    }
    return HubBroadcast.createOperand(report.encode(new Long2LongOpenHashMap(0)), broadcast);
  }

  /** Relaxes all arcs of a row if its final key is below {@code threshold}, else its light ones. */
  private void scanRow(Exchange.Outbox outbox, int row, long threshold, int epoch) {
    int state = row * STATE_LENGTH;
    long key = keys[row];
    long finalKey = originKey + graph.potentials[row];
    boolean includeHeavy = finalKey < threshold;
    long lanes = rowStates[state + (includeHeavy ? HEAVY_LANES : LIGHT_LANES)];
    rowStates[state + LIGHT_LANES] = 0;
    long scanMark = rowStates[state + SCAN_MARK];
    if (scanMark >>> 1 != epoch) {
      scanMark = 2L * epoch;
      rowStates[state + SCANNED_LANES] = 0;
    }
    rowStates[state + SCAN_MARK] = scanMark | (includeHeavy ? 1 : 0);
    boolean isRepeated;
    if (includeHeavy) {
      rowStates[state + HEAVY_LANES] = 0;
      isRepeated = (scanMark & 1) != 0;
    } else {
      isRepeated = (lanes & ~rowStates[state + SCANNED_LANES]) == 0;
      rowStates[state + SCANNED_LANES] |= lanes;
      scheduleRow(row, finalKey);
    }
    table.copyLanes(row, lanes, outgoing);
    int relaxedCount = relaxArcs(outbox, row, key, includeHeavy);
    scannedCount += relaxedCount;
    repeatedCount += isRepeated ? relaxedCount : 0;
    relaxationCount += (long) relaxedCount * Long.bitCount(lanes);
  }

  /** Relaxes {@link #outgoing} over the arcs that can carry a saving, and returns their number. */
  private int relaxArcs(Exchange.Outbox outbox, int row, long key, boolean includeHeavy) {
    long saving = outgoing.maximum;
    long weightLimit = includeHeavy ? Long.MAX_VALUE : saving;
    int relaxedCount = 0;
    for (int arc = graph.rowStarts[row], end = graph.rowStarts[row + 1]; arc < end; arc++) {
      long reducedWeight = graph.reducedWeights[arc];
      if (reducedWeight >= saving || graph.weights[arc] >= weightLimit) {
        continue;
      }
      relaxedCount++;
      int target = graph.targets[arc];
      if (target >= 0) {
        offerUpdate(target, outgoing, reducedWeight);
      } else {
        long address = graph.remoteAddresses.getLong(~target);
        int cellIndex = VertexAddress.getCellIndex(address);
        ByteWriter output = outbox.beginRecord(rankOfCell[cellIndex]);
        output.putVarLong(cellIndex).putVarLong(VertexAddress.getLocalIndex(address));
        outgoing.writeSavings(output, reducedWeight);
        // A lane that was relaxed before the row's key cannot improve the target again.
        long targetKey = originKey + graph.potentials[row] - saving + graph.weights[arc];
        report.addPendingDistance(0, Math.max(key, targetKey));
      }
    }
    return relaxedCount;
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

  /** Returns the improved lanes. Schedules the row if one of its arcs can carry their savings. */
  private long mergeUpdate(int row, LaneUpdate update, long reducedWeight) {
    long minReducedWeight = graph.minReducedWeights[row];
    long improvedLanes = table.mergeUpdate(row, update, reducedWeight);
    long saving = table.largestImprovedSaving;
    if (saving > minReducedWeight) {
      boolean hasLightArc = saving > graph.minLightSavings[row];
      rowStates[row * STATE_LENGTH + HEAVY_LANES] |= improvedLanes;
      if (hasLightArc) {
        rowStates[row * STATE_LENGTH + LIGHT_LANES] |= improvedLanes;
      }
      scheduleRow(row, originKey + graph.potentials[row] - (hasLightArc ? saving : 0));
    }
    return improvedLanes;
  }

  private void scheduleRow(int row, long key) {
    if (!queue.contains(row)) {
      keys[row] = key;
      queue.enqueue(row);
    } else if (key < keys[row]) {
      keys[row] = key;
      queue.changed(row);
    }
  }

  /** Sends the changed mirrors to their owners, and returns the records of the owned hubs. */
  private ByteWriter sendHubs(Exchange.Outbox outbox) {
    ByteWriter broadcast = new ByteWriter();
    while (!unsentHubs.isEmpty()) {
      int hub = unsentHubs.popInt();
      table.copyLanes(hub, unsentHubLanes[hub], outgoing);
      unsentHubLanes[hub] = 0;
      int ownerRank = rankOfCell[hub % rankOfCell.length];
      ByteWriter output =
          ownerRank == exchange.getRank()
              ? broadcast
              : outbox.beginRecord(ownerRank).putVarLong(graph.getCellCount());
      outgoing.writeSavings(output.putVarLong(hub), 0);
      report.addPendingDistance(0, originKey + graph.potentials[hub] - outgoing.maximum);
    }
    return broadcast;
  }

  /** A record is a cell index and a local index, or the cell count and a hub; then the savings. */
  private void receiveUpdates(int senderRank, ByteReader records) {
    while (records.hasRemaining()) {
      int row = graph.firstRowOfCell[records.getVarInt()] + records.getVarInt();
      incoming.readSavings(records);
      offerUpdate(row, incoming, 0);
    }
  }

  private void receiveHubBroadcast(List<ByteReader> recordsByWorker) {
    for (ByteReader records : recordsByWorker) {
      while (records.hasRemaining()) {
        int hub = records.getVarInt();
        incoming.readSavings(records);
        mergeUpdate(hub, incoming, 0);
      }
    }
  }
}
