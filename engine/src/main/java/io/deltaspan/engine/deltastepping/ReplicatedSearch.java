package io.deltaspan.engine.deltastepping;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.deltastepping.SeedRouter.Seed;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.result.DistanceCodec;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.WorkCounters;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.DoubleConsumer;
import java.util.function.IntBinaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A {@link WaveSearch} for a graph so small that one node can hold it, such as an index's core. It
 * divides the sources among the workers instead of the cells: in each superstep a worker runs one
 * source to the end with the same {@link CellSearch} as {@link DeltaStepping}, then sends every
 * cell's distances to the cell's owner. A search thus needs no barrier and has one source's
 * distances in cache instead of hundreds (journal/core-search.md).
 */
public final class ReplicatedSearch implements WaveSearch {
  /** Each searcher's node loads the graph, so their number is bounded. */
  private static final int MAX_SEARCHER_COUNT = 128;

  /** A searcher takes as many sources in one superstep as have this many arcs, but at least one. */
  private static final int ARCS_PER_SUPERSTEP = 1 << 20;

  private final Exchange exchange;
  private final IntBinaryOperator rankOfCell;
  private final WeightFormat format;
  private final int sourceCount;
  private final int searcherCount;
  private final int sourcesPerSuperstep;

  private final int searcherIndex;

  private final @Nullable MergedGraph merged;
  private final SeedRouter router = new SeedRouter();

  /** The encoded distances of this worker's cells, by {@link #packColumnKey}. */
  private final Map<Long, byte[]> columns = new HashMap<>();

  /**
   * All workers pass equal arguments.
   *
   * @param rankOfCell maps a cell and a source to the rank that takes those distances
   * @param graphLoader called only on the workers that search
   */
  public ReplicatedSearch(
      Exchange exchange,
      IntBinaryOperator rankOfCell,
      Supplier<MergedGraph> graphLoader,
      long arcCount,
      WeightFormat format,
      int sourceCount) {
    this.exchange = exchange;
    this.rankOfCell = rankOfCell;
    this.format = format;
    this.sourceCount = sourceCount;
    searcherCount = countSearchers(exchange.getWorkerCount());
    sourcesPerSuperstep =
        searcherCount * Math.clamp(ARCS_PER_SUPERSTEP / (arcCount + 1), 1, sourceCount);
    searcherIndex = findSearcherIndex(exchange, sourceCount);
    merged = searcherIndex < 0 ? null : graphLoader.get();
  }

  /** Returns the number of workers that search, which are spread evenly over the ranks. */
  public static int countSearchers(int workerCount) {
    return Math.min(workerCount, MAX_SEARCHER_COUNT);
  }

  /** Returns this worker's position among the searchers of a wave, or -1 if it has no source. */
  public static int findSearcherIndex(Exchange exchange, int sourceCount) {
    int workerCount = exchange.getWorkerCount();
    int index = Math.ceilDiv(exchange.getRank() * countSearchers(workerCount), workerCount);
    return index < sourceCount && getSearcherRank(index, workerCount) == exchange.getRank()
        ? index
        : -1;
  }

  private static int getSearcherRank(int source, int workerCount) {
    int searcherCount = countSearchers(workerCount);
    return source % searcherCount * workerCount / searcherCount;
  }

  @Override
  public void addSeed(int source, int cellIndex, int localIndex, long[] distance) {
    router.addSeed(source, cellIndex, localIndex, distance);
  }

  @Override
  public WorkCounters runSearch(DoubleConsumer progressListener) {
    Map<Integer, List<Seed>> seedsBySource =
        router
            .routeSeeds(exchange, seed -> getSearcherRank(seed.source(), exchange.getWorkerCount()))
            .stream()
            .collect(Collectors.groupingBy(Seed::source));
    WorkCounters counters = WorkCounters.ZERO;
    for (int firstSource = 0; firstSource < sourceCount; firstSource += sourcesPerSuperstep) {
      int ownSource = firstSource + searcherIndex;
      int endSource = Math.min(sourceCount, firstSource + sourcesPerSuperstep);
      long[] work =
          exchange.runSuperstep(
              outbox -> searchSources(outbox, ownSource, endSource, seedsBySource),
              this::receiveColumns,
              (left, right) ->
                  new long[] {Math.max(left[0], right[0]), left[1] + right[1], left[2] + right[2]});
      counters =
          counters
              .add(WorkCounters.ofWork(work[0], work[1], exchange.getWorkerCount()))
              .withRelaxations(work[1], work[2]);
      progressListener.accept((double) endSource / sourceCount);
    }
    return counters;
  }

  @Override
  public long[] takeDistances(int cellIndex, int source) {
    byte[] column = Objects.requireNonNull(columns.remove(packColumnKey(cellIndex, source)));
    return DistanceCodec.readDistances(
        new ByteReader(column), format.toDistanceLayout().getWordCount());
  }

  /** Returns the scanned arcs, once for the maximum and once for the sum, and the reached arcs. */
  private long[] searchSources(
      Exchange.Outbox outbox,
      int ownSource,
      int endSource,
      Map<Integer, List<Seed>> seedsBySource) {
    long[] work = new long[3];
    for (int source = ownSource; merged != null && source < endSource; source += searcherCount) {
      List<Seed> seeds = seedsBySource.getOrDefault(source, List.of());
      work = Exchange.Reducer.SUM.merge(work, searchSource(outbox, merged, source, seeds));
    }
    return work;
  }

  private long[] searchSource(
      Exchange.Outbox outbox, MergedGraph merged, int source, List<Seed> seeds) {
    CellDistances state = new CellDistances(format.toDistanceLayout(), merged.graph.getSlotCount());
    for (Seed seed : seeds) {
      state.offerDistance(
          merged.findOwner(seed.cellIndex(), seed.localIndex()), seed.distance(), 0);
    }
    CellSearch search = new CellSearch(format, merged.graph.getSlotCount());
    search.visitCell(merged.graph, state, WeightFormat.UNREACHABLE, Long.MAX_VALUE);
    exchange.recordWork(search.scannedArcCount, search.scannedArcCount - search.reachedArcCount);
    ByteWriter column = new ByteWriter();
    for (int cell = 0; cell < merged.cellStarts.length - 1; cell++) {
      column.clear();
      DistanceCodec.writeDistances(
          column,
          state.distances,
          merged.cellStarts[cell],
          merged.cellStarts[cell + 1],
          state.wordCount);
      outbox
          .beginRecord(rankOfCell.applyAsInt(cell, source))
          .putLong(packColumnKey(cell, source))
          .putVarLong(column.getSize())
          .putBytes(column.getArray(), 0, column.getSize());
    }
    return new long[] {search.scannedArcCount, search.scannedArcCount, search.reachedArcCount};
  }

  private void receiveColumns(int senderRank, ByteReader records) {
    while (records.hasRemaining()) {
      columns.put(records.getLong(), records.getByteArray());
    }
  }

  private long packColumnKey(int cellIndex, int source) {
    return (long) cellIndex * sourceCount + source;
  }
}
