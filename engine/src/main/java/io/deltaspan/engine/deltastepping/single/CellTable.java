package io.deltaspan.engine.deltastepping.single;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.common.ByteReader;
import io.deltaspan.engine.deltastepping.BucketLimits;
import io.deltaspan.engine.deltastepping.BucketSchedule;
import io.deltaspan.engine.deltastepping.DeltaStepping;
import io.deltaspan.engine.deltastepping.DistanceTable;
import io.deltaspan.engine.deltastepping.SearchOptions;
import io.deltaspan.engine.deltastepping.SourceBatchSearch;
import io.deltaspan.engine.deltastepping.SuperstepReport;
import io.deltaspan.engine.deltastepping.WorkBudget;
import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.WorkCounters;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.DoubleConsumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link DistanceTable} with one search per source, on any graph that is given as one {@link
 * SearchGraph} per cell. It computes the distances of sequential Dijkstra, saturated at {@link
 * WeightFormat#OVERFLOW}.
 *
 * <p>The worker relaxes each source's bucket in each of its cells to a local fixpoint ({@link
 * CellSearch}). A ghost's slot combines the updates to it by minimum; improved ghosts go to their
 * owners after the visit ({@link GhostUpdates}). Improved hubs are reduced on the barrier, after
 * which every cell relaxes its own share of the hub's arcs.
 */
public final class CellTable implements DistanceTable, SourceBatchSearch {
  private final WeightFormat format;
  private final SearchOptions options;
  private final Exchange exchange;
  private final DistanceLayout arithmetic;
  private final int[] rankOfCell;
  private final SearchGraph[] graphs;
  private final Int2IntOpenHashMap graphIndexOfCell = new Int2IntOpenHashMap();

  /** Per source and graph; null until the source reaches the cell. */
  private final @Nullable CellDistances[][] states;

  private final PriorityOrigin[] origins;
  private BucketSchedule[] schedules = {};
  private final CellSearch search;
  private final HubSlots hubSlots;
  private final GhostUpdates ghostUpdates;
  private final IntArrayList withheldHubs = new IntArrayList();
  private final HubProposals improvedHubs;

  /** The position of the source that started first. */
  private int oldestSource;

  /**
   * All workers pass the same {@code rankOfCell}, {@code format} and {@code sourceCount}.
   *
   * @param graphs the graphs of exactly the cells that {@code rankOfCell} assigns to this worker
   */
  public CellTable(
      Exchange exchange,
      int[] rankOfCell,
      List<SearchGraph> graphs,
      WeightFormat format,
      int sourceCount,
      SearchOptions options) {
    this.exchange = exchange;
    arithmetic = format.toDistanceLayout();
    this.rankOfCell = rankOfCell;
    this.graphs = graphs.toArray(SearchGraph[]::new);
    graphIndexOfCell.defaultReturnValue(-1);
    for (int index = 0; index < this.graphs.length; index++) {
      graphIndexOfCell.put(this.graphs[index].layout.cellIndex(), index);
    }
    ghostUpdates = new GhostUpdates(rankOfCell, exchange.getRank());
    hubSlots = HubSlots.build(this.graphs);
    states = new CellDistances[sourceCount][graphs.size()];
    origins = new PriorityOrigin[sourceCount];
    Arrays.setAll(origins, _ -> new PriorityOrigin(arithmetic));
    this.format = format;
    this.options = options;
    search =
        new CellSearch(format, graphs.stream().mapToInt(SearchGraph::getSlotCount).max().orElse(0));
    improvedHubs = new HubProposals(arithmetic);
  }

  /** Receives the final distances of a source in one cell, which are valid during the call. */
  public interface ResultConsumer {
    void acceptDistances(int source, CellLayout cell, long[] distances);
  }

  /**
   * Collective: searches from each {@link VertexAddress}, as many at a time as the table holds, and
   * passes the sources' distances to {@code consumer} in order.
   */
  public WorkCounters searchSources(
      long[] sourceAddresses, ResultConsumer consumer, DoubleConsumer progressListener) {
    for (int source = 0; source < states.length; source++) {
      addSource(source, sourceAddresses[source]);
    }
    IntUnaryOperator finishListener =
        source -> {
          int position = source % states.length;
          boolean hasSuccessor = source + states.length < sourceAddresses.length;
          for (int graphIndex = 0; graphIndex < graphs.length; graphIndex++) {
            exchange.checkAborted();
            CellDistances state = getState(graphIndex, position);
            consumer.acceptDistances(source, graphs[graphIndex].layout, state.distances);
            if (hasSuccessor) {
              state.reset();
            } else {
              states[position][graphIndex] = null;
            }
          }
          if (hasSuccessor) {
            origins[position].setDistance(null);
            addSource(position, sourceAddresses[source + states.length]);
          }
          oldestSource = (position + 1) % states.length;
          return sourceAddresses.length;
        };
    return DeltaStepping.runQueue(
        exchange, this, format, options, sourceAddresses.length, finishListener, progressListener);
  }

  private void addSource(int source, long address) {
    int cellIndex = VertexAddress.getCellIndex(address);
    if (rankOfCell[cellIndex] == exchange.getRank()) {
      long[] zero = new long[arithmetic.getWordCount()];
      addSeed(source, cellIndex, VertexAddress.getLocalIndex(address), zero);
    }
  }

  @Override
  public void addSeed(int source, int cellIndex, int localIndex, long[] distance) {
    int graphIndex = graphIndexOfCell.get(cellIndex);
    CellLayout layout = graphs[graphIndex].layout;
    if (Objects.checkIndex(localIndex, layout.getFirstGhost()) < layout.firstHub()) {
      getState(graphIndex, source).offerDistance(localIndex, distance, 0);
    } else {
      improvedHubs.proposeDistance(
          source, layout.hubIndexes()[localIndex - layout.firstHub()], distance, 0);
    }
  }

  @Override
  public WorkCounters runSearch(DoubleConsumer progressListener) {
    return DeltaStepping.runSearch(exchange, this, format, options, progressListener);
  }

  @Override
  public int getSearchCount() {
    return states.length;
  }

  @Override
  public long getArcCount() {
    return Arrays.stream(graphs).mapToLong(SearchGraph::getArcCount).sum();
  }

  @Override
  public BucketLimits getBucketLimits() {
    return BucketLimits.SINGLE_SOURCE;
  }

  @Override
  public void takeRows(int cellIndex, int firstSource, int width, long[] output) {
    int rowCount = graphs[graphIndexOfCell.get(cellIndex)].layout.getFirstGhost();
    for (int column = 0; column < width; column++) {
      long[] distances = takeDistances(cellIndex, firstSource + column);
      for (int row = 0; row < rowCount; row++) {
        arithmetic.copyDistance(distances, row, output, row * width + column);
      }
    }
  }

  /**
   * Returns and releases the distances by local index; those of owned vertices and mirrors are
   * final.
   */
  public long[] takeDistances(int cellIndex, int source) {
    int graphIndex = graphIndexOfCell.get(cellIndex);
    long[] distances = getState(graphIndex, source).distances;
    states[source][graphIndex] = null;
    return distances;
  }

  private CellDistances getState(int graphIndex, int source) {
    CellDistances state = states[source][graphIndex];
    if (state == null) {
      state = new CellDistances(arithmetic, graphs[graphIndex].getSlotCount(), origins[source]);
      states[source][graphIndex] = state;
    }
    return state;
  }

  @Override
  public long[] relaxBuckets(
      Exchange.Outbox outbox,
      BucketSchedule[] schedules,
      WorkBudget budget,
      SuperstepReport report) {
    this.schedules = schedules;
    ghostUpdates.beginSuperstep();
    for (int pass = 0; pass < budget.getPassCount(); pass++) {
      // Serving the first sources first staggers sources whose wavefronts would coincide.
      for (int age = 0; age < states.length; age++) {
        visitCellsOfSource(outbox, budget, report, pass, (oldestSource + age) % states.length);
      }
    }
    // Without a remote destination no update is deferred, since that would only add supersteps.
    sendUnsentGhosts(outbox, report, !ghostUpdates.hasRemoteDestination());
    // Sends the deferred updates whose destination got a frame later in the first call.
    sendUnsentGhosts(outbox, report, false);
    for (int source = 0; source < schedules.length; source++) {
      for (CellDistances state : states[source]) {
        if (state != null) {
          report.addPendingDistance(source, state.minimum);
          state.superstepArcCount = 0;
        }
      }
    }
    return improvedHubs.takeUpdates(report, origins);
  }

  private void visitCellsOfSource(
      Exchange.Outbox outbox, WorkBudget budget, SuperstepReport report, int pass, int source) {
    BucketSchedule schedule = schedules[source];
    long threshold = budget.getThreshold(pass, schedule);
    for (int graphIndex = 0; graphIndex < graphs.length; graphIndex++) {
      CellDistances state = states[source][graphIndex];
      if (state == null || state.minimum >= threshold) {
        continue;
      }
      long arcLimit =
          Math.min(
              budget.getArcLimit(pass) - report.getTotalWork(),
              schedule.getArcLimit() - state.superstepArcCount);
      SearchGraph graph = graphs[graphIndex];
      if (arcLimit > 0) {
        state.enterEpoch(schedule.getEpoch());
        if (pass > 1) {
          // A hub's distance is not relaxed far ahead: if it improves, all cells repeat their work.
          state.removePending(graph.layout.firstHub(), graph.layout.getFirstGhost(), withheldHubs);
        }
        search.visitCell(graph, state, threshold, arcLimit);
        withheldHubs.forEach((int slot) -> state.markPending(slot, state.getPriority(slot)));
        withheldHubs.clear();
        state.largestDistance = Math.max(state.largestDistance, search.largestDistance);
        state.superstepArcCount += search.scannedArcCount;
        report.addCellArcCount(source, state.superstepArcCount);
        report.addVisit(
            source,
            search.largestDistance,
            search.scannedArcCount,
            search.repeatedArcCount,
            search.reachedArcCount);
        exchange.recordWork(
            search.scannedArcCount, search.scannedArcCount - search.reachedArcCount);
        collectImprovedHubs(graph.layout, state.distances, source);
        collectImprovedGhosts(graph.layout, state);
        report.addPendingDistance(source, sendGhosts(outbox, graph, state, source, false));
        exchange.checkAborted();
      }
    }
  }

  private int pollOutgoingSlot(int from, int to) {
    return CellDistances.pollSlot(search.outgoingBits, from, to);
  }

  private void collectImprovedHubs(CellLayout layout, long[] distances, int source) {
    int end = layout.getFirstGhost();
    for (int slot = layout.firstHub(); (slot = pollOutgoingSlot(slot, end)) < end; ) {
      improvedHubs.proposeDistance(
          source, layout.hubIndexes()[slot - layout.firstHub()], distances, slot);
    }
  }

  private void collectImprovedGhosts(CellLayout layout, CellDistances state) {
    int end = layout.getLocalCount();
    for (int slot = layout.getFirstGhost(); (slot = pollOutgoingSlot(slot, end)) < end; ) {
      state.unsentGhosts.set(slot - layout.getFirstGhost());
    }
  }

  private void sendUnsentGhosts(Exchange.Outbox outbox, SuperstepReport report, boolean sendAll) {
    for (int source = 0; source < schedules.length; source++) {
      for (int graphIndex = 0; graphIndex < graphs.length; graphIndex++) {
        CellDistances state = states[source][graphIndex];
        if (state != null && !state.unsentGhosts.isEmpty()) {
          report.addPendingDistance(
              source, sendGhosts(outbox, graphs[graphIndex], state, source, sendAll));
        }
      }
    }
  }

  /** Returns the smallest distance that was sent or deferred. */
  private long sendGhosts(
      Exchange.Outbox outbox, SearchGraph graph, CellDistances state, int source, boolean sendAll) {
    BucketSchedule schedule = schedules[source];
    long dueDistance = sendAll ? UNREACHABLE : schedule.getDueDistance(state.largestDistance);
    return ghostUpdates.sendUpdates(
        outbox, graph.layout, state, source, schedule.getMinimum(), dueDistance);
  }

  @Override
  public void receiveUpdates(ByteReader records) {
    while (records.hasRemaining()) {
      int graphIndex = graphIndexOfCell.get(records.getVarInt());
      int source = records.getVarInt();
      GhostUpdates.readUpdates(
          records, getState(graphIndex, source), schedules[source].getMinimum());
    }
  }

  @Override
  public boolean moveOrigin(int source) {
    if (arithmetic.getWordCount() == 1) {
      return false;
    }
    long[] minimum = arithmetic.createDistances(1);
    for (int graphIndex = 0; graphIndex < graphs.length; graphIndex++) {
      CellDistances state = states[source][graphIndex];
      if (state != null) {
        int firstGhost = graphs[graphIndex].layout.getFirstGhost();
        IntStream.concat(
                state.streamPendingSlots(),
                state.unsentGhosts.stream().map(ghost -> firstGhost + ghost))
            .forEach(slot -> arithmetic.lowerDistance(minimum, 0, state.distances, slot));
      }
    }
    origins[source].setDistance(
        exchange.allReduce(
            minimum, (left, right) -> Arrays.compare(left, right) <= 0 ? left : right));
    for (CellDistances state : states[source]) {
      if (state != null) {
        state.recomputeBounds();
      }
    }
    return true;
  }

  @Override
  public long[] mergeHubUpdates(long[] left, long[] right) {
    return HubProposals.mergeUpdates(left, right, 1 + arithmetic.getWordCount());
  }

  @Override
  public void applyHubUpdates(long[] updates) {
    for (int offset = 0; offset < updates.length; offset += 1 + arithmetic.getWordCount()) {
      long[] distance =
          Arrays.copyOfRange(updates, offset + 1, offset + 1 + arithmetic.getWordCount());
      applyHubUpdate((int) (updates[offset] >>> 32), (int) updates[offset], distance);
    }
  }

  /**
   * Gives a reduced hub distance to the hub's slot in every cell. A slot never exceeds the hub's
   * last reduced distance and only improved slots are proposed, so every update is an improvement.
   */
  private void applyHubUpdate(int source, int hubIndex, long[] distance) {
    int end = hubSlots.getFirstEntry(hubIndex + 1);
    for (int entry = hubSlots.getFirstEntry(hubIndex); entry < end; entry++) {
      CellDistances state = getState(hubSlots.graphIndexes()[entry], source);
      int slot = hubSlots.slots()[entry];
      arithmetic.copyDistance(distance, 0, state.distances, slot);
      state.markPending(slot, state.getPriority(slot));
    }
  }
}
