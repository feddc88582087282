package io.deltaspan.engine.deltastepping.landmark;

import static io.deltaspan.format.result.LaneFormat.MAX_LANE_COUNT;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.batch.BatchSizer;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceBatchRequest;
import io.deltaspan.engine.deltastepping.single.PlainStrategy;
import io.deltaspan.engine.graph.GraphShape;
import io.deltaspan.engine.strategy.SearchMethod;
import io.deltaspan.engine.strategy.SearchPlan;
import io.deltaspan.engine.strategy.SearchProblem;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.result.LaneFormat;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.DiscardingWorker;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Runs a {@link LandmarkSearch}, which suits a small-world graph. It declines unless {@link
 * LandmarkPruning} yields a graph.
 */
public final class LandmarkStrategy extends PlainStrategy {
  private static final double JOB_NANOS_PER_ARC = 3;
  private static final double BYTES_PER_DISTANCE = 0.25;

  /** Sizes the first batch; later ones follow the measured time. */
  private static final double ESTIMATED_NANOS_PER_ROW = 60;

  /** A narrower batch costs as much as one of this many sources. */
  private static final int MIN_WIDTH = 16;

  private static final double SEARCH_SHARE = 0.6;

  /** A snapshot with more than one boundary vertex in this many may be a small-world graph. */
  private static final int BOUNDARY_SHARE_DIVISOR = 8;

  /**
   * Bounds {@link #createBatchSizer} for one source; five words are its lane, column, padding and
   * share of a block.
   */
  static final int MAX_ONE_SOURCE_BYTES_PER_ROW =
      LandmarkQueue.BYTES_PER_ROW + (LandmarkEncoder.ENCODING_ARRAY_COUNT + 5) * Long.BYTES;

  @Override
  public SearchMethod getMethod() {
    return SearchMethod.LANDMARK_LANES;
  }

  /**
   * The pruning regroups additions, so it needs fixed-point distances. Only a sample of the edges
   * tells whether a graph that is not clearly power-law suits it, and a job of few sources uses it
   * only if the pruned graph is cached.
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
        .map(graph -> searchBatch(worker, snapshot, request, graph, pruning.work()))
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
        IntStream.range(0, vertexCounts.length)
            .filter(cell -> vertexCounts[cell] > 0)
            .limit(MIN_WIDTH)
            .mapToLong(cell -> VertexAddress.pack(cell, 0))
            .toArray();
    return searchBatch(
            new DiscardingWorker(worker.getExchange(), worker.getMemoryBudgetBytes()),
            interleavedSnapshot,
            new SourceBatchRequest(sourceAddresses, 0, null, 0),
            pruning.graph(),
            pruning.work())
        .counters();
  }

  /** Collective: searches and stores a encoder. Its counters lack the traffic. */
  private static SourceBatchOutput searchBatch(
      Worker worker,
      AssignedSnapshot snapshot,
      SourceBatchRequest request,
      LandmarkGraph graph,
      WorkCounters pruningWork) {
    Exchange exchange = worker.getExchange();
    WeightFormat weightFormat = snapshot.layout().weightFormat();
    int[] sourceRows =
        Arrays.stream(request.sourceAddresses())
            .limit(BatchSizer.MAX_WIDTH)
            .mapToInt(graph::findRow)
            .toArray();
    // values has the offset of each source, then the largest saving of any source.
    long[] values = new long[sourceRows.length + 1];
    for (int source = 0; source < sourceRows.length; source++) {
      if (sourceRows[source] >= 0) {
        values[source] = graph.getOffset(sourceRows[source]);
        long saving = values[source] + graph.getPotential(sourceRows[source]);
        values[sourceRows.length] = Math.max(values[sourceRows.length], saving);
      }
    }
    values = exchange.allReduce(values, Exchange.Reducer.MAX);
    LaneFormat format = new LaneFormat(values[sourceRows.length]);
    int width = createBatchSizer(graph, format).chooseWidth(worker, request);
    long[] offsets = Arrays.copyOf(values, width);
    LandmarkEncoder encoder = new LandmarkEncoder(graph, format, offsets, weightFormat);
    long originKey = Arrays.stream(offsets).max().orElse(0);
    LandmarkSearch search =
        new LandmarkSearch(exchange, snapshot.rankOfCell(), graph, encoder.tables, originKey);
    for (int source = 0; source < width; source++) {
      if (sourceRows[source] >= 0) {
        search.addSource(source, sourceRows[source]);
      }
    }
    WorkCounters work =
        search.runSearch(
            weightFormat,
            request.delta(),
            fraction -> worker.reportProgress("search", SEARCH_SHARE * fraction));
    worker.reportProgress("store", SEARCH_SHARE);
    for (LandmarkGraph.OwnedCell cell : graph.cells) {
      exchange.checkAborted();
      worker.writePart(cell.cellIndex(), encoder.encodeCell(cell));
    }
    long reachedArcCount = Reductions.sumValue(exchange, encoder.countReachedArcs());
    return new SourceBatchOutput(
        encoder.totals.collectTotals(exchange),
        work.withRelaxations(0, reachedArcCount).add(pruningWork));
  }

  private static BatchSizer createBatchSizer(LandmarkGraph graph, LaneFormat format) {
    long rowCount = graph.getRowCount();
    int largestCell = LandmarkEncoder.findLargestCell(graph);
    // One more word per row covers the unused lanes of its last word.
    long blockBytes = rowCount * (LandmarkQueue.BYTES_PER_ROW + Long.BYTES);
    return new BatchSizer(
        graph.getMemoryBytes()
            + blockBytes
            + (long) LandmarkEncoder.ENCODING_ARRAY_COUNT * Long.BYTES * largestCell,
        Math.ceilDiv((rowCount + largestCell) * Long.BYTES, format.lanesPerWord)
            + Math.ceilDiv(blockBytes, MAX_LANE_COUNT),
        // A saving is narrower than the 64-bit distance that the column length stands for.
        (int) Math.ceilDiv((long) largestCell * format.laneBits, Long.SIZE),
        ESTIMATED_NANOS_PER_ROW * (double) rowCount,
        MIN_WIDTH,
        MAX_LANE_COUNT);
  }
}
