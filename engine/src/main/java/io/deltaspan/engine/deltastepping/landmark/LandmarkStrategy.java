package io.deltaspan.engine.deltastepping.landmark;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.batch.BatchSizer;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceBatchRequest;
import io.deltaspan.engine.deltastepping.SearchOptions;
import io.deltaspan.engine.deltastepping.multisource.MultiSourceBatch;
import io.deltaspan.engine.deltastepping.multisource.MultiSourceGraph;
import io.deltaspan.engine.deltastepping.multisource.MultiSourceSearch;
import io.deltaspan.engine.deltastepping.multisource.rows.RowFormat;
import io.deltaspan.engine.deltastepping.single.PlainBatchWriter;
import io.deltaspan.engine.deltastepping.single.PlainStrategy;
import io.deltaspan.engine.graph.GraphShape;
import io.deltaspan.engine.strategy.SearchMethod;
import io.deltaspan.engine.strategy.SearchPlan;
import io.deltaspan.engine.strategy.SearchProblem;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.result.SavingReference;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.DiscardingWorker;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Runs a {@link MultiSourceSearch} on the {@link LandmarkGraph}, which suits a power-law graph. It
 * declines unless {@link LandmarkPruning} yields that graph.
 *
 * <p>The distance from s to v is at most A(s) + D(v). A lane holds a ceiling less the
 * <em>saving</em> of the best known path against that. All savings start at 0, except A(s) + D(s)
 * at the source. Most stay small, so few arcs can carry one, and all sources reach the landmark at
 * the same priority.
 */
public final class LandmarkStrategy extends PlainStrategy {
  private static final double JOB_NANOS_PER_ARC = 1;
  private static final double BYTES_PER_DISTANCE = 0.25;

  /** Sizes the first batch; later ones follow the measured time. */
  private static final double ESTIMATED_NANOS_PER_SLOT = 15;

  /** A narrower batch costs as much as one of this many sources. */
  private static final int MIN_WIDTH = 16;

  /** The fewest sources that restrict the graph. */
  private static final int WARM_UP_WIDTH = RowFormat.MAX_LANE_COUNT + 1;

  /** A snapshot with more than one boundary vertex in this many may be a small-world graph. */
  private static final int BOUNDARY_SHARE_DIVISOR = 8;

  @Override
  public SearchMethod getMethod() {
    return SearchMethod.LANDMARK_LANES;
  }

  /**
   * The pruning regroups additions, so it needs fixed-point distances. Only the pruning tells
   * whether a graph that is not clearly power-law suits it, and a job of few sources uses it only
   * if the pruned graph is cached.
   */
  @Override
  public Applicability assessProblem(SearchProblem problem) {
    SnapshotLayout layout = problem.layout();
    if (!layout.weightFormat().toDistanceLayout().isFixedPoint()
        || layout.hubCount() == 0
        || layout.boundaryVertexCount() <= layout.vertexCount() / BOUNDARY_SHARE_DIVISOR) {
      return Applicability.NEVER;
    }
    return GraphShape.isPowerLaw(layout) && problem.sourceCount() >= MIN_LANE_SOURCE_COUNT
        ? Applicability.LIKELY
        : Applicability.POSSIBLE;
  }

  @Override
  public double estimateNanos(SearchProblem problem) {
    return JOB_NANOS_PER_ARC * problem.countSourceArcs(MIN_WIDTH);
  }

  @Override
  public double estimateBytesPerSource(SnapshotLayout layout, SearchPlan.Reason reason) {
    return (double) layout.vertexCount() * BYTES_PER_DISTANCE;
  }

  @Override
  public Optional<SourceBatchOutput> runBatch(
      Worker worker, Input input, SourceBatchRequest request) {
    AssignedSnapshot snapshot = input.interleavedSnapshot();
    LandmarkPruning.Result pruning =
        LandmarkPruning.loadGraph(worker, snapshot, request.sourceAddresses().length);
    return Optional.ofNullable(pruning.graph())
        .flatMap(graph -> searchBatch(worker, snapshot, request, graph, pruning.work()))
        .map(output -> output.addCounters(WorkCounters.collectTraffic(worker.getExchange())));
  }

  /**
   * Caches the pruned graph and runs a batch whose results are discarded, so that the first job
   * neither prunes nor waits for the JIT compiler.
   */
  @Override
  public WorkCounters prepareSnapshot(Worker worker, AssignedSnapshot interleavedSnapshot) {
    LandmarkPruning.Result pruning =
        LandmarkPruning.loadGraph(worker, interleavedSnapshot, MIN_WIDTH);
    if (pruning.graph() == null) {
      return pruning.work();
    }
    int[] vertexCounts = interleavedSnapshot.layout().cellVertexCounts();
    long[] sourceAddresses =
        IntStream.range(0, WARM_UP_WIDTH)
            .boxed()
            .flatMapToLong(
                vertex ->
                    IntStream.range(0, vertexCounts.length)
                        .filter(cell -> vertexCounts[cell] > vertex)
                        .mapToLong(cell -> VertexAddress.pack(cell, vertex)))
            .limit(WARM_UP_WIDTH)
            .toArray();
    return searchBatch(
            new DiscardingWorker(worker.getExchange(), worker.getMemoryBudgetBytes()),
            interleavedSnapshot,
            new SourceBatchRequest(sourceAddresses, 0, null, 0),
            pruning.graph(),
            pruning.work())
        .map(SourceBatchOutput::counters)
        .orElse(pruning.work());
  }

  /** Collective: searches and stores a batch. Its counters lack the traffic. */
  private static Optional<SourceBatchOutput> searchBatch(
      Worker worker,
      AssignedSnapshot snapshot,
      SourceBatchRequest request,
      LandmarkGraph graph,
      WorkCounters pruningWork) {
    Exchange exchange = worker.getExchange();
    WeightFormat format = snapshot.layout().weightFormat();
    long[] addresses =
        Arrays.stream(request.sourceAddresses()).limit(BatchSizer.MAX_WIDTH).toArray();
    long[] offsets = collectValues(exchange, graph, addresses, LandmarkGraph.OwnedCell::offsets);
    long[] savings = collectValues(exchange, graph, addresses, LandmarkGraph.OwnedCell::potentials);
    Arrays.setAll(savings, source -> offsets[source] + savings[source]);
    long ceiling = Arrays.stream(savings).max().orElse(0);
    BiFunction<MultiSourceGraph, Integer, MultiSourceSearch> createSearch =
        (rows, laneCount) -> {
          MultiSourceSearch search =
              new MultiSourceSearch(exchange, rows, format, new long[laneCount]);
          search.setOptions(SearchOptions.withInitialDelta(request.delta()));
          search.setCeiling(ceiling);
          return search;
        };
    long[] seeds = Arrays.stream(savings).map(saving -> ceiling - saving).toArray();

    MultiSourceSearch.Restriction restriction =
        new MultiSourceSearch.Restriction(graph.rows(), WorkCounters.ZERO);
    long fixedBytes = graph.getMemoryBytes();
    if (addresses.length > RowFormat.MAX_LANE_COUNT) {
      MultiSourceSearch boundSearch = createSearch.apply(graph.rows(), 1);
      addSeeds(boundSearch, graph, addresses, seeds, _ -> 0);
      restriction = boundSearch.restrictGraph();
      fixedBytes += restriction.graph().getMemoryBytes();
    }
    MultiSourceGraph rows = restriction.graph();
    WorkCounters setupWork = pruningWork.add(restriction.work());
    Map<Integer, CellSavings> cells = new TreeMap<>();
    graph
        .cells()
        .forEach(
            (index, cell) ->
                cells.put(
                    index,
                    new CellSavings(
                        rows.getRows(index),
                        rows.rowCount,
                        cell.potentials(),
                        graph.detachedPotential())));

    // A saving and its flags are narrower than the 64-bit distance that a column's length stands
    // for.
    int bitCount =
        2
            + SavingReference.UNARY_LEVEL_COUNT
            + Long.SIZE
            - Long.numberOfLeadingZeros(ceiling) / Byte.SIZE * Byte.SIZE;
    long slotCount = cells.values().stream().mapToLong(cell -> cell.rows.length).sum();
    MultiSourceBatch batch =
        new MultiSourceBatch(
            worker,
            request,
            MultiSourceSearch.getPreferredLaneCount(rows),
            fixedBytes
                + slotCount * CellSavings.BYTES_PER_SLOT
                + MultiSourceBatch.estimateEncoderBytes(rows.findLargestCell(), 1),
            cells.values().stream()
                .mapToInt(cell -> (int) Math.ceilDiv((long) cell.rows.length * bitCount, Long.SIZE))
                .toArray(),
            ESTIMATED_NANOS_PER_SLOT * (double) slotCount,
            true);
    if (batch.maxWidth == 0) {
      return Optional.empty();
    }
    long[] batchAddresses = Arrays.copyOf(addresses, batch.maxWidth);
    MultiSourceSearch search = createSearch.apply(rows, batch.maxWidth);
    addSeeds(search, graph, batchAddresses, seeds, source -> source);
    PlainBatchWriter writer = new PlainBatchWriter(worker, format, batchAddresses);
    LandmarkEncoder encoder =
        new LandmarkEncoder(
            exchange,
            writer,
            cells,
            Arrays.copyOf(offsets, batch.maxWidth),
            graph.detachedOffset(),
            ceiling,
            format);
    return batch
        .runSearch(search, encoder::appendBlock, writer, System.nanoTime())
        .map(output -> output.addCounters(setupWork));
  }

  /** Starts each of this worker's {@code addresses} with its element of {@code seeds}. */
  private static void addSeeds(
      MultiSourceSearch search,
      LandmarkGraph graph,
      long[] addresses,
      long[] seeds,
      IntUnaryOperator findSource) {
    for (int index = 0; index < addresses.length; index++) {
      int cellIndex = VertexAddress.getCellIndex(addresses[index]);
      if (graph.cells().containsKey(cellIndex)) {
        search.addSeed(
            findSource.applyAsInt(index),
            cellIndex,
            VertexAddress.getLocalIndex(addresses[index]),
            new long[] {seeds[index]});
      }
    }
  }

  /** Collective: returns the value of each vertex at {@code addresses}. */
  private static long[] collectValues(
      Exchange exchange,
      LandmarkGraph graph,
      long[] addresses,
      Function<LandmarkGraph.OwnedCell, long[]> column) {
    long[] values = new long[addresses.length];
    for (int index = 0; index < values.length; index++) {
      LandmarkGraph.OwnedCell cell =
          graph.cells().get(VertexAddress.getCellIndex(addresses[index]));
      values[index] =
          cell == null ? 0 : column.apply(cell)[VertexAddress.getLocalIndex(addresses[index])];
    }
    return exchange.allReduce(values, Exchange.Reducer.MAX);
  }
}
