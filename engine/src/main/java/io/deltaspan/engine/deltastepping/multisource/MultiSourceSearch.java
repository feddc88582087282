package io.deltaspan.engine.deltastepping.multisource;

import io.deltaspan.engine.deltastepping.DeltaStepping;
import io.deltaspan.engine.deltastepping.SearchOptions;
import io.deltaspan.engine.deltastepping.SourceBatchSearch;
import io.deltaspan.engine.deltastepping.multisource.rows.RowFormat;
import io.deltaspan.engine.deltastepping.multisource.rows.RowStore;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.WorkCounters;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One worker's part of a search from many sources. It sorts the sources by address, so that those
 * of a block are near each other, chooses the {@link RowFormat}, and passes the blocks through a
 * {@link MultiSourceTable}. If a block saturates its lanes, the unfinished blocks go on with wider
 * ones, so no bound on the distances is needed. Those that are streamed start again.
 */
public final class MultiSourceSearch implements SourceBatchSearch {
  /** With many hops, more lanes reach a row at more different times than they save scans. */
  private static final int LOCAL_LANE_COUNT = 16;

  /** A graph has few hops if this share of its arcs leaves their tiles. */
  private static final double MIN_NONLOCAL_SHARE = 0.3;

  private static final int MIN_WINDOW_SIZE = 4;

  /** A block keeps about this many workers busy. */
  private static final int WORKERS_PER_BLOCK = 4;

  /**
   * A block may give up after one scan per arc and lane, which suffices in exact order, and this
   * many more.
   */
  private static final long MIN_WASTED_SCAN_COUNT = 1 << 20;

  /** Ends a search early. */
  @FunctionalInterface
  interface SourceLimiter {
    /**
     * Collective: returns the most sources to finish, after a block that others follow.
     *
     * @param startedCount includes the {@code finishedCount} sources
     * @param searchedCount the work so far, in units of a finished source's
     * @param windowBytes the memory of the blocks
     */
    long findLimit(int finishedCount, int startedCount, double searchedCount, long windowBytes);
  }

  private record Seed(int row, long[] distance) {}

  private final Exchange exchange;
  private final MultiSourceGraph graph;
  private final WeightFormat weightFormat;
  private final List<List<Seed>> seedsOfSource;

  /** The sources in the order of their lanes. */
  private final int[] order;

  private final List<SourceBlock> retainedBlocks = new ArrayList<>();

  /** The saturated rows of the blocks that resume with wider lanes. */
  private final Deque<RowStore> narrowStores = new ArrayDeque<>();

  private SearchOptions options = SearchOptions.withInitialDelta(0);
  private long ceiling;
  private int maxLaneCount;
  private SourceLimiter limiter = (_, _, _, _) -> Long.MAX_VALUE;

  /** The number of sources that the {@link #limiter} has left. */
  private int sourceCount;

  private int finishedCount;
  private boolean isSaturated;

  /** {@code sourceAddresses} only order the lanes; equal ones keep the order of the sources. */
  public MultiSourceSearch(
      Exchange exchange,
      MultiSourceGraph graph,
      WeightFormat weightFormat,
      long[] sourceAddresses) {
    this.exchange = exchange;
    this.graph = graph;
    this.weightFormat = weightFormat;
    order = sortSources(sourceAddresses);
    sourceCount = order.length;
    maxLaneCount = getPreferredLaneCount(graph);
    seedsOfSource = Stream.<List<Seed>>generate(ArrayList::new).limit(order.length).toList();
  }

  /** Returns a search whose sources start at distance zero at {@code sourceAddresses}. */
  static MultiSourceSearch startAtVertices(
      Exchange exchange,
      MultiSourceGraph graph,
      WeightFormat weightFormat,
      long[] sourceAddresses) {
    MultiSourceSearch search =
        new MultiSourceSearch(exchange, graph, weightFormat, sourceAddresses);
    long[] zero = new long[weightFormat.toDistanceLayout().getWordCount()];
    for (int source = 0; source < sourceAddresses.length; source++) {
      int cellIndex = VertexAddress.getCellIndex(sourceAddresses[source]);
      if (graph.hasCell(cellIndex)) {
        search.addSeed(
            source, cellIndex, VertexAddress.getLocalIndex(sourceAddresses[source]), zero);
      }
    }
    return search;
  }

  /** Returns the indexes of {@code sourceAddresses} by address. Stored results depend on this. */
  public static int[] sortSources(long[] sourceAddresses) {
    int[] order = IntStream.range(0, sourceAddresses.length).toArray();
    IntArrays.mergeSort(
        order, (left, right) -> Long.compare(sourceAddresses[left], sourceAddresses[right]));
    return order;
  }

  /** Returns the lanes per row with which a source costs least. */
  public static int getPreferredLaneCount(MultiSourceGraph graph) {
    return selectLaneCount(
        graph.hasPotentials()
            ? 1
            : (double) graph.totals.crossingCount() / (1.0 + (double) graph.totals.arcCount()));
  }

  static int selectLaneCount(double nonlocalShare) {
    return nonlocalShare > MIN_NONLOCAL_SHARE ? RowFormat.MAX_LANE_COUNT : LOCAL_LANE_COUNT;
  }

  /** Returns the memory of one source per row in {@link #runSearch}, in the widest lane type. */
  public static int estimateLaneBytes(int wordCount) {
    return Long.BYTES * wordCount + Math.ceilDiv(RowQueue.BYTES_PER_ROW, LOCAL_LANE_COUNT);
  }

  void setLaneCount(int laneCount) {
    maxLaneCount = laneCount;
  }

  /** The finished sources are the first by address. */
  void setLimiter(SourceLimiter newLimiter) {
    limiter = newLimiter;
  }

  int getFinishedCount() {
    return finishedCount;
  }

  public void setOptions(SearchOptions newOptions) {
    options = newOptions;
  }

  /** Sets the initial value of the lanes, which a graph with potentials needs. */
  public void setCeiling(long newCeiling) {
    ceiling = newCeiling;
  }

  @Override
  public void addSeed(int source, int cellIndex, int localIndex, long[] distance) {
    seedsOfSource.get(source).add(new Seed(graph.findSeedRow(cellIndex, localIndex), distance));
  }

  @Override
  public WorkCounters runSearch(DoubleConsumer progressListener) {
    return searchBlocks(Long.MAX_VALUE, true, retainedBlocks::add, progressListener).orElseThrow();
  }

  /** A restricted graph, and the work of finding its bounds. */
  public record Restriction(MultiSourceGraph graph, WorkCounters work) {}

  /**
   * Collective: runs this search, whose one source has the seeds of a whole batch, and returns the
   * {@link GraphRestriction} for them.
   */
  public Restriction restrictGraph() {
    WorkCounters work = runSearch(_ -> {});
    long[] bounds = new long[graph.rowCount];
    int[] rows = IntStream.range(0, bounds.length).toArray();
    retainedBlocks.removeFirst().store.copyLane(0, rows, 0, rows.length, bounds, 1, 0);
    Arrays.setAll(bounds, row -> ceiling - bounds[row]);
    int[] seedRows = seedsOfSource.getFirst().stream().mapToInt(Seed::row).toArray();
    return new Restriction(
        new GraphRestriction(exchange, graph, bounds).buildGraph(seedRows), work);
  }

  @Override
  public void takeRows(int cellIndex, int firstSource, int width, long[] output) {
    retainedBlocks.forEach(block -> block.copyRows(cellIndex, firstSource, width, output));
  }

  /**
   * Collective: searches as many blocks at a time as fit {@code memoryBytes}, which is equal on all
   * workers. Returns empty on all workers if not even one source fits, or if the lanes are
   * corrected so often that separate searches are faster.
   *
   * @param consumer receives each finished block, which is valid during the call
   */
  public Optional<WorkCounters> streamBlocks(
      long memoryBytes, Consumer<SourceBlock> consumer, DoubleConsumer progressListener) {
    return searchBlocks(memoryBytes, false, consumer, progressListener);
  }

  private Optional<WorkCounters> searchBlocks(
      long memoryBytes,
      boolean retainsBlocks,
      Consumer<SourceBlock> consumer,
      DoubleConsumer progressListener) {
    int laneBits =
        (int)
            Reductions.maxValue(
                exchange, Math.max(graph.minLaneBits, RowFormat.countLaneBits(ceiling)));
    WorkCounters work = WorkCounters.ZERO;
    while (finishedCount < sourceCount) {
      BlockWindow window = selectWindow(laneBits, memoryBytes);
      RowFormat format = window.format();
      int blockCount = Math.ceilDiv(sourceCount - finishedCount, format.laneCount());
      long windowSize =
          retainsBlocks
              ? blockCount
              : Math.min(
                  Math.min(blockCount, window.blockCount()),
                  Math.min(
                      RowUpdates.MAX_WINDOW_SIZE,
                      exchange.getWorkerCount() == 1
                          ? 1
                          : MIN_WINDOW_SIZE + exchange.getWorkerCount() / WORKERS_PER_BLOCK));
      if (windowSize == 0) {
        return Optional.empty();
      }
      long maxScanCount =
          retainsBlocks
              ? Long.MAX_VALUE
              : MIN_WASTED_SCAN_COUNT
                  + (long) graph.getScansPerRowScan()
                      * Math.max(LOCAL_LANE_COUNT, format.laneCount())
                      * graph.getArcCount();
      MultiSourceTable table =
          new MultiSourceTable(
              exchange,
              graph,
              format,
              graph.hasPotentials() ? ceiling : format.getSaturation() + 1,
              (int) windowSize,
              maxScanCount);
      work = work.add(runTable(table, window, retainsBlocks, consumer, progressListener));
      if (isSaturated) {
        laneBits = 2 * format.laneBits();
        graph.minLaneBits = laneBits;
        if (retainsBlocks
            && selectWindow(laneBits, memoryBytes).format().laneCount() == format.laneCount()) {
          Arrays.stream(table.blocks).forEach(block -> narrowStores.add(block.store));
        }
      } else if (table.isCancelled) {
        return Optional.empty();
      }
    }
    return Optional.of(work);
  }

  private BlockWindow selectWindow(int minLaneBits, long memoryBytes) {
    return BlockWindow.select(
        graph.totals,
        graph.getKind(),
        weightFormat.toDistanceLayout(),
        Math.min(maxLaneCount, sourceCount - finishedCount),
        minLaneBits,
        memoryBytes);
  }

  /** Searches the unfinished sources, until the table is cancelled. */
  private WorkCounters runTable(
      MultiSourceTable table,
      BlockWindow window,
      boolean retainsBlocks,
      Consumer<SourceBlock> consumer,
      DoubleConsumer progressListener) {
    int firstIndex = finishedCount;
    RowFormat format = window.format();
    int laneCount = format.laneCount();
    int endIndex = sourceCount;
    IntSupplier countBlocks = () -> Math.ceilDiv(sourceCount - firstIndex, laneCount);
    int windowSize = table.getSearchCount();
    IntFunction<int[]> listSources =
        block ->
            Arrays.copyOfRange(
                order,
                firstIndex + block * laneCount,
                Math.min(endIndex, firstIndex + (block + 1) * laneCount));
    for (int block = 0; block < windowSize; block++) {
      startBlock(table, block, listSources.apply(block));
    }
    isSaturated = false;
    IntUnaryOperator finishListener =
        lastBlock -> {
          // If no block waits for a position, one barrier checks all of them.
          if (table.isCancelled || (retainsBlocks && lastBlock < countBlocks.getAsInt() - 1)) {
            table.oldestPosition = (lastBlock + 1) % windowSize;
            return countBlocks.getAsInt();
          }
          int firstBlock = retainsBlocks ? 0 : lastBlock;
          if (!graph.hasPotentials() && format.laneBits() < Long.SIZE) {
            boolean hasSaturatedLane =
                IntStream.rangeClosed(firstBlock, lastBlock)
                    .mapToObj(block -> table.blocks[block % windowSize].store)
                    .anyMatch(store -> store.hasSaturatedLane(graph.rowCount));
            isSaturated = Reductions.maxValue(exchange, hasSaturatedLane ? 1 : 0) > 0;
            table.isCancelled = isSaturated;
          }
          for (int block = firstBlock; block <= lastBlock && !table.isCancelled; block++) {
            int position = block % windowSize;
            int[] sources = listSources.apply(block);
            consumer.accept(table.finishBlock(position, sources));
            finishedCount += sources.length;
            table.oldestPosition = (position + 1) % windowSize;
            limitSources(
                window,
                windowSize,
                firstIndex + (finishedCount - firstIndex) * table.getWorkPerFinishedWork());
            if (block + windowSize < countBlocks.getAsInt()) {
              startBlock(table, position, listSources.apply(block + windowSize));
            }
          }
          return countBlocks.getAsInt();
        };
    WorkCounters work =
        DeltaStepping.runQueue(
            exchange,
            table,
            weightFormat,
            options,
            countBlocks.getAsInt(),
            finishListener,
            share -> {
              if (!table.isCancelled) {
                double searchedShare =
                    (firstIndex + share * (endIndex - firstIndex)) / order.length;
                progressListener.accept(Math.min(1, searchedShare));
              }
            });
    // With potentials most rows are reached over the landmark, and never scanned.
    long reachedArcCount =
        graph.hasPotentials()
            ? countBlocks.getAsInt() * graph.totals.arcCount()
            : table.reachedArcCount;
    return work.withRelaxations(
        0, (isSaturated && !retainsBlocks ? 0 : reachedArcCount) - work.reachedArcCount());
  }

  /** Collective: applies the limit once the next block to start would exceed it. */
  private void limitSources(BlockWindow window, int windowSize, double searchedCount) {
    if (finishedCount < sourceCount) {
      int laneCount = window.format().laneCount();
      int startedCount = Math.min(sourceCount, finishedCount + (windowSize - 1) * laneCount);
      long limit =
          limiter.findLimit(
              finishedCount, startedCount, searchedCount, window.countBytes(windowSize));
      if (limit < Math.min(sourceCount, startedCount + laneCount)) {
        sourceCount =
            finishedCount + (int) Math.max(0, limit - finishedCount) / laneCount * laneCount;
      }
    }
  }

  private void startBlock(MultiSourceTable table, int position, int[] sources) {
    exchange.checkAborted();
    MultiSourceBlock block = table.startBlock(position);
    if (!narrowStores.isEmpty()) {
      block.resumeSearch(table.list, narrowStores.remove());
    }
    for (int lane = 0; lane < sources.length; lane++) {
      for (Seed seed : seedsOfSource.get(sources[lane])) {
        block.addSeed(table.list, seed.row(), lane, seed.distance());
      }
    }
  }
}
