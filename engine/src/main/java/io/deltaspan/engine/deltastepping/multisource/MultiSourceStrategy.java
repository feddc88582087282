package io.deltaspan.engine.deltastepping.multisource;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceBatchRequest;
import io.deltaspan.engine.deltastepping.SearchOptions;
import io.deltaspan.engine.deltastepping.single.PlainBatchWriter;
import io.deltaspan.engine.deltastepping.single.PlainStrategy;
import io.deltaspan.engine.graph.GraphShape;
import io.deltaspan.engine.strategy.SearchMethod;
import io.deltaspan.engine.strategy.SearchProblem;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Searches the whole snapshot with a {@link MultiSourceSearch}. It declines if one source does not
 * fit the memory, if the search gives up, or if the previous batch has scanned too many arcs.
 */
public final class MultiSourceStrategy extends PlainStrategy {
  /** With more scans per arc than this share of the lanes, separate searches are faster. */
  private static final double MAX_SCANS_PER_LANE = 0.6;

  /**
   * Nodes' speeds change the cells' assignment between most batches. A cached graph of an earlier
   * assignment is built again only if a worker has more than this many times its new share, and a
   * cell.
   */
  private static final double MAX_CACHED_OVERLOAD = 1.4;

  /** From this many workers on, barriers and packets take as long as the scans. */
  private static final double WAITING_WORKER_COUNT = 200;

  private record CacheKey(int rank, int workerCount)
      implements PartSource.DerivedKey<CachedGraph> {}

  /** {@code buildId} is random, and equal on the workers that have built their graphs together. */
  private record CachedGraph(long buildId, MultiSourceGraph graph) {}

  @Override
  public SearchMethod getMethod() {
    return SearchMethod.SOURCE_LANES;
  }

  /** Giving up costs most of a search, so a job whose previous batch did so does not try again. */
  @Override
  public Applicability assessProblem(SearchProblem problem) {
    return problem.previousMethod() == SearchMethod.DELTA_STEPPING
        ? Applicability.NEVER
        : Applicability.LIKELY;
  }

  @Override
  public double estimateNanos(SearchProblem problem) {
    return MultiSourceCosts.forSnapshot(problem.layout())
        .estimatePartitionedNanos(problem.sourceCount());
  }

  @Override
  public Optional<SourceBatchOutput> runBatch(
      Worker worker, Input input, SourceBatchRequest request) {
    long startNanos = System.nanoTime();
    AssignedSnapshot snapshot = input.interleavedSnapshot();
    return ReplicatedBatch.runIfFaster(worker, snapshot, request)
        .or(
            () ->
                loadGraph(worker, snapshot)
                    .flatMap(graph -> searchBatch(worker, snapshot, request, graph, startNanos)));
  }

  /**
   * Collective: returns this worker's graph from the cache or builds it, unless one exceeds the
   * memory.
   */
  private static Optional<MultiSourceGraph> loadGraph(Worker worker, AssignedSnapshot snapshot) {
    Exchange exchange = worker.getExchange();
    CacheKey key = new CacheKey(exchange.getRank(), exchange.getWorkerCount());
    CachedGraph cached = snapshot.parts().findDerived(key);
    int[] vertexCounts = snapshot.layout().cellVertexCounts();
    long assignedCount =
        Arrays.stream(snapshot.getCellsOfRank(exchange.getRank()))
            .mapToLong(cell -> vertexCounts[cell])
            .sum();
    long cachedId =
        cached != null
                && cached.graph().getLayouts().stream().mapToLong(CellLayout::ownedCount).sum()
                    <= MAX_CACHED_OVERLOAD * (double) assignedCount
                        + cached.graph().findLargestCell()
            ? cached.buildId()
            : 0;
    long newId = exchange.getRank() == 0 ? new SecureRandom().nextLong(1, Long.MAX_VALUE) : 0;
    long[] maxima =
        exchange.allReduce(new long[] {cachedId, -cachedId, newId}, Exchange.Reducer.MAX);
    if (maxima[0] > 0 && maxima[0] == -maxima[1]) {
      return Optional.of(Objects.requireNonNull(cached).graph());
    }
    Optional<MultiSourceGraph> graph =
        MultiSourceGraph.buildForSnapshot(exchange, snapshot, worker.getMemoryBudgetBytes());
    graph.ifPresent(
        built ->
            snapshot
                .parts()
                .putDerived(key, new CachedGraph(maxima[2], built), built.getMemoryBytes()));
    return graph;
  }

  /** Returns what a source adds to the time of a wide batch. */
  static double estimateSourceNanos(SnapshotLayout layout, int workerCount) {
    double waitFactor = 1 + Math.min(1, workerCount / WAITING_WORKER_COUNT);
    return waitFactor
        * MultiSourceCosts.forSnapshot(layout).estimatePartitionedNanos(MultiSourceBatch.MIN_WIDTH)
        / MultiSourceBatch.MIN_WIDTH
        / workerCount;
  }

  private static Optional<SourceBatchOutput> searchBatch(
      Worker worker,
      AssignedSnapshot snapshot,
      SourceBatchRequest request,
      MultiSourceGraph graph,
      long startNanos) {
    Exchange exchange = worker.getExchange();
    SnapshotLayout layout = snapshot.layout();
    WorkCounters previous =
        request.previousBatch() == null ? WorkCounters.ZERO : request.previousBatch().counters();
    if ((double) previous.relaxationCount()
        > MAX_SCANS_PER_LANE
            * graph.getScansPerRowScan()
            * MultiSourceSearch.getPreferredLaneCount(graph)
            * (double) previous.reachedArcCount()) {
      return Optional.empty();
    }
    int wordCount = GraphShape.countWords(layout);
    MultiSourceBatch batch =
        new MultiSourceBatch(
            worker,
            request,
            MultiSourceSearch.getPreferredLaneCount(graph),
            graph.getMemoryBytes()
                + MultiSourceBatch.estimateEncoderBytes(graph.findLargestCell(), wordCount),
            graph.getLayouts().stream()
                .mapToInt(cell -> PlainBatchWriter.countStoredWords(cell, wordCount))
                .toArray(),
            estimateSourceNanos(layout, exchange.getWorkerCount()),
            IntStream.range(1, request.sourceAddresses().length)
                .allMatch(
                    index ->
                        request.sourceAddresses()[index - 1] <= request.sourceAddresses()[index]));
    if (batch.maxWidth == 0) {
      return Optional.empty();
    }
    long[] addresses = Arrays.copyOf(request.sourceAddresses(), batch.maxWidth);
    MultiSourceSearch search =
        MultiSourceSearch.startAtVertices(exchange, graph, layout.weightFormat(), addresses);
    search.setOptions(SearchOptions.withInitialDelta(request.delta()));
    PlainBatchWriter writer = new PlainBatchWriter(worker, layout.weightFormat(), addresses);
    return batch
        .runSearch(
            search, block -> block.visitColumns(writer::appendColumn, exchange), writer, startNanos)
        .map(output -> output.addCounters(WorkCounters.collectTraffic(exchange)));
  }
}
