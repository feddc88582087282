package io.deltaspan.engine.deltastepping.multisource;

import static io.deltaspan.common.LittleEndian.LONG;
import static io.deltaspan.engine.deltastepping.multisource.rows.RowStore.MAX_LANE_COUNT;

import io.deltaspan.common.ByteReader;
import io.deltaspan.engine.deltastepping.BucketLimits;
import io.deltaspan.engine.deltastepping.BucketSchedule;
import io.deltaspan.engine.deltastepping.DeltaStepping;
import io.deltaspan.engine.deltastepping.DistanceTable;
import io.deltaspan.engine.deltastepping.SearchOptions;
import io.deltaspan.engine.deltastepping.SourceBatchSearch;
import io.deltaspan.engine.deltastepping.SuperstepReport;
import io.deltaspan.engine.deltastepping.WorkBudget;
import io.deltaspan.engine.deltastepping.multisource.rows.RowStore;
import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.WorkCounters;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;

/**
 * A {@link DistanceTable} whose sources are the lanes of one row per vertex, so that they share
 * every cache miss, instruction and message header. It suits any graph in which the sources reach a
 * vertex after about equally many hops (journal/row-search.md). Sources are sorted by address, so
 * that the lanes of a {@link MultiSourceBlock} are near each other.
 *
 * <p>A record is an int with the row and the block, a lane mask, and an update of the {@link
 * RowStore}, in that block's lane type.
 */
public final class MultiSourceTable implements DistanceTable, SourceBatchSearch {
  private static final int BLOCK_BITS = 4;
  public static final int MAX_SOURCE_COUNT = MAX_LANE_COUNT << BLOCK_BITS;

  private static final double USUAL_RELAXATIONS_PER_ARC = 2.7;

  /** With more relaxations than both of these, a search may give up. */
  private static final int MAX_RELAXATIONS_PER_ARC = 9;

  private static final long MIN_WASTED_COUNT = 1 << 23;

  private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;

  /** The records whose cache misses overlap. */
  private static final int BATCH_LENGTH = 64;

  /** The rows that are transposed together, while they are in the cache. */
  private static final int TILE_LENGTH = 64;

  private interface TileConsumer {
    void acceptLane(RowStore store, int lane, int[] rows, int firstVertex, int column);
  }

  private final Exchange exchange;
  private final WeightFormat format;
  private final MultiSourceGraph graph;
  private final Int2ObjectMap<CellLayout> layouts = new Int2ObjectOpenHashMap<>();
  private final MultiSourceBlock[] blocks;

  /** The position of each source among the lanes of all blocks. */
  private final int[] laneOfSource;

  private final int[] headers = new int[BATCH_LENGTH];

  /** Of all workers: the relaxations so far, and the arcs times the sources. */
  private long relaxationCount;

  private long laneArcCount;
  private boolean mayGiveUp;

  /** A padded copy of the frame that is being received. */
  private byte[] frame = new byte[0];

  /** Keeps the compiler from removing the loads that prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  /**
   * Collective: creates a table without seeds.
   *
   * @param graphs the graphs of exactly the cells that {@code rankOfCell} assigns to this worker
   * @param sourceAddresses at most {@link #MAX_SOURCE_COUNT}; they only order the lanes
   */
  public MultiSourceTable(
      Exchange exchange,
      int[] rankOfCell,
      List<SearchGraph> graphs,
      WeightFormat format,
      long[] sourceAddresses) {
    this.exchange = exchange;
    this.format = format;
    DistanceLayout layout = format.toDistanceLayout();
    graph = new MultiSourceGraph(exchange, rankOfCell, graphs, layout.getWordCount());
    graphs.forEach(cell -> layouts.put(cell.getLayout().cellIndex(), cell.getLayout()));
    int sourceCount = sourceAddresses.length;
    int[] order = IntStream.range(0, sourceCount).toArray();
    IntArrays.mergeSort(
        order, (left, right) -> Long.compare(sourceAddresses[left], sourceAddresses[right]));
    laneOfSource = new int[sourceCount];
    IntStream.range(0, sourceCount).forEach(lane -> laneOfSource[order[lane]] = lane);
    blocks = new MultiSourceBlock[Math.ceilDiv(sourceCount, MAX_LANE_COUNT)];
    Arrays.setAll(
        blocks,
        index ->
            new MultiSourceBlock(
                graph,
                layout,
                index,
                Math.min(MAX_LANE_COUNT, sourceCount - index * MAX_LANE_COUNT)));
  }

  /** Returns the memory of {@code graphs} and of a table of them without its lanes. */
  public static long estimateFixedBytes(List<SearchGraph> graphs) {
    long bytes = countRows(graphs) * (MultiSourceBlock.STATE_BYTES_PER_ROW + 2 * Integer.BYTES);
    for (SearchGraph graph : graphs) {
      // An arc has a target, a narrow weight and perhaps a rank and the words of a wide weight.
      boolean isWide = graph.wordCount > 1 || graph.maxKey > Integer.MAX_VALUE;
      long arcBytes = 3L * Integer.BYTES + (isWide ? (long) Long.BYTES * graph.wordCount : 0);
      bytes += graph.getMemoryBytes() + arcBytes * graph.getArcCount();
    }
    return bytes;
  }

  /** Returns the memory of one source in the widest lane type. */
  public static long estimateBytesPerSource(List<SearchGraph> graphs) {
    int wordCount = graphs.isEmpty() ? 1 : graphs.getFirst().wordCount;
    return countRows(graphs) * (Long.BYTES * (long) wordCount + 1);
  }

  private static long countRows(List<SearchGraph> graphs) {
    return graphs.stream().mapToLong(graph -> graph.getLayout().firstHub()).sum()
        + graphs.stream()
            .flatMapToInt(graph -> Arrays.stream(graph.getLayout().hubIndexes()))
            .distinct()
            .count();
  }

  @Override
  public void addSeed(int source, int cellIndex, int localIndex, long[] distance) {
    int lane = laneOfSource[source];
    blocks[lane / MAX_LANE_COUNT].addSeed(
        graph.findRow(layouts.get(cellIndex), localIndex), lane % MAX_LANE_COUNT, distance);
  }

  @Override
  public WorkCounters runSearch(DoubleConsumer progressListener) {
    return DeltaStepping.runSearch(
        exchange,
        this,
        format,
        SearchOptions.withInitialDelta(0),
        reachedShare -> progressListener.accept(Math.min(reachedShare, estimateProgress())));
  }

  /**
   * Like {@link #runSearch}, but gives up on a graph whose paths have so many hops that the lanes
   * are corrected again and again. All workers have the same outcome.
   */
  Optional<WorkCounters> runSearchIfEfficient(DoubleConsumer progressListener) {
    mayGiveUp = true;
    WorkCounters work = runSearch(progressListener);
    return hasGivenUp() ? Optional.empty() : Optional.of(work);
  }

  private boolean hasGivenUp() {
    return mayGiveUp
        && relaxationCount > Math.max(MIN_WASTED_COUNT, MAX_RELAXATIONS_PER_ARC * laneArcCount);
  }

  /**
   * All lanes are reached in half of the time, and corrected in the other half. So this is the
   * share of the usual relaxations, bent to stay below 1 if a search needs more.
   */
  private double estimateProgress() {
    double share = relaxationCount / USUAL_RELAXATIONS_PER_ARC / (double) Math.max(1, laneArcCount);
    return share / Math.pow(1 + Math.pow(share, 4), 0.25);
  }

  @Override
  public void takeRows(int cellIndex, int firstSource, int width, long[] output) {
    visitTiles(
        cellIndex,
        firstSource,
        width,
        (store, lane, rows, vertex, column) ->
            store.copyLane(lane, rows, output, vertex * width + column, width));
  }

  /** Like {@link #takeRows}, with one array per source. */
  void copyColumns(int cellIndex, int firstSource, long[][] columns) {
    visitTiles(
        cellIndex,
        firstSource,
        columns.length,
        (store, lane, rows, vertex, column) ->
            store.copyLane(lane, rows, columns[column], vertex, 1));
  }

  private void visitTiles(int cellIndex, int firstSource, int width, TileConsumer consumer) {
    CellLayout layout = layouts.get(cellIndex);
    for (int vertex = 0; vertex < layout.getFirstGhost(); vertex += TILE_LENGTH) {
      int[] rows = new int[Math.min(TILE_LENGTH, layout.getFirstGhost() - vertex)];
      for (int index = 0; index < rows.length; index++) {
        rows[index] = graph.findRow(layout, vertex + index);
      }
      for (int column = 0; column < width; column++) {
        int lane = laneOfSource[firstSource + column];
        consumer.acceptLane(
            blocks[lane / MAX_LANE_COUNT].store, lane % MAX_LANE_COUNT, rows, vertex, column);
      }
    }
  }

  @Override
  public int getSearchCount() {
    return blocks.length;
  }

  /** Work is counted by lane. */
  @Override
  public long getArcCount() {
    return graph.arcCount * laneOfSource.length / Math.max(1, blocks.length);
  }

  @Override
  public BucketLimits getBucketLimits() {
    return BucketLimits.LANES;
  }

  @Override
  public long[] relaxBuckets(
      Exchange.Outbox outbox,
      BucketSchedule[] schedules,
      WorkBudget budget,
      SuperstepReport report) {
    // All blocks are widened first: under back pressure, relaxBuckets receives records of any
    // block.
    for (int index = 0; index < blocks.length; index++) {
      blocks[index].ensureCapacity(schedules[index].getMinimum());
    }
    for (int index = 0; index < blocks.length; index++) {
      if (!schedules[index].isFinished() && !hasGivenUp()) {
        blocks[index].relaxBuckets(exchange, outbox, report);
      }
    }
    return new long[] {report.getTotalWork(), graph.arcCount * laneOfSource.length};
  }

  /** Hubs are ordinary rows, so the barrier only adds up the relaxations and the arcs. */
  @Override
  public long[] mergeHubUpdates(long[] left, long[] right) {
    return Exchange.Reducer.SUM.merge(left, right);
  }

  @Override
  public void applyHubUpdates(long[] totals) {
    relaxationCount += totals[0];
    laneArcCount = totals[1];
  }

  static int packHeader(int blockIndex, int row) {
    return row << BLOCK_BITS | blockIndex;
  }

  private MultiSourceBlock getBlock(int header) {
    return blocks[header & (1 << BLOCK_BITS) - 1];
  }

  @Override
  public void receiveUpdates(ByteReader records) {
    int length = records.getRemaining();
    frame = ByteArrays.grow(frame, length + RowStore.UPDATE_PADDING, 0);
    records.getBytes(frame, length);
    for (int position = 0; position < length; ) {
      position = mergeRecords(position, prefetchRecords(position, length));
    }
  }

  /** Loads the rows of the next records into the cache, and returns where those records end. */
  private int prefetchRecords(int from, int frameLength) {
    int count = 0;
    int position = from;
    for (; count < BATCH_LENGTH && position < frameLength; count++) {
      headers[count] = (int) (long) LONG.get(frame, position);
      long lanes = (long) LONG.get(frame, position + Integer.BYTES);
      position += HEADER_BYTES + getBlock(headers[count]).store.countUpdateBytes(lanes);
    }
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += getBlock(headers[index]).prefetchRow(headers[index] >>> BLOCK_BITS);
    }
    prefetchSink += sum;
    return position;
  }

  private int mergeRecords(int from, int to) {
    for (int index = 0, position = from; position < to; index++) {
      MultiSourceBlock block = getBlock(headers[index]);
      long lanes = (long) LONG.get(frame, position + Integer.BYTES);
      position += HEADER_BYTES;
      block.store.mergeUpdate(headers[index] >>> BLOCK_BITS, lanes, frame, position, block.marks);
      position += block.store.countUpdateBytes(lanes);
    }
    return to;
  }
}
