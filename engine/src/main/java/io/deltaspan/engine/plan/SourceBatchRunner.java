package io.deltaspan.engine.plan;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.batch.BatchSizer;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceBatchRequest;
import io.deltaspan.engine.deltastepping.SearchOptions;
import io.deltaspan.engine.deltastepping.landmark.LandmarkBatchRunner;
import io.deltaspan.engine.deltastepping.landmark.LandmarkPruning;
import io.deltaspan.engine.deltastepping.single.BoundaryColumn;
import io.deltaspan.engine.deltastepping.single.CellTable;
import io.deltaspan.engine.deltastepping.single.SourceBatchWriter;
import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.DiscardingWorker;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Computes and stores one batch of sources by Δ-stepping on the whole snapshot. */
public final class SourceBatchRunner {
  /** A source keeps about this many workers busy, which sets the smallest efficient window. */
  private static final int WORKERS_PER_SOURCE = 4;

  /** A worker's window takes this much memory, unless the workers need more sources. */
  private static final long PREFERRED_WINDOW_BYTES = 512 << 20;

  /** The window's largest share of the memory that the graphs leave. */
  private static final double MAX_WINDOW_SHARE = 0.9;

  /** A batch passes this many windows of sources, so that most start while others are running. */
  private static final int MIN_WINDOWS_PER_BATCH = 2;

  private static final int WARM_UP_WIDTH = 16;
  private static final double ESTIMATED_NANOS_PER_SLOT = 70;
  private static final double ESTIMATED_NANOS_PER_ARC = 5;

  private SourceBatchRunner() {}

  /**
   * Collective: computes a prefix of the request's sources, and writes a {@link SourceBatchPart}
   * for each cell as the part with the cell's index.
   */
  public static SourceBatchOutput runBatch(
      Worker worker, AssignedSnapshot snapshot, SourceBatchRequest request) {
    Exchange exchange = worker.getExchange();
    LandmarkPruning.Result pruning =
        LandmarkPruning.loadGraph(worker, snapshot, request.sourceAddresses().length);
    if (pruning.graph() != null) {
      return LandmarkBatchRunner.runBatch(
          worker, snapshot, request, pruning.graph(), pruning.work());
    }
    List<SearchGraph> graphs = SearchGraph.loadOwned(exchange, snapshot);
    int windowSize = chooseWindowSize(worker, graphs, request.sourceAddresses().length);
    int minWidth = (MIN_WINDOWS_PER_BATCH * windowSize) >> Math.min(request.halvingCount(), 16);
    int width = createBatchSizer(graphs, windowSize, minWidth).chooseWidth(worker, request);
    long[] addresses = Arrays.copyOf(request.sourceAddresses(), width);
    WeightFormat format = snapshot.layout().weightFormat();
    SearchOptions options = SearchOptions.withInitialDelta(request.delta());
    CellTable table =
        new CellTable(
            exchange, snapshot.rankOfCell(), graphs, format, Math.min(windowSize, width), options);
    SourceBatchWriter writer = new SourceBatchWriter(worker, format, addresses);
    WorkCounters work =
        table.searchSources(
            addresses, writer::appendColumn, share -> worker.reportProgress("search", share));
    return writer.collectOutput(work.add(pruning.work()));
  }

  /**
   * Collective: on a small-world graph, caches the pruned graph and runs a batch whose results are
   * discarded, so that the first job neither prunes nor waits for the JIT compiler. Returns the
   * cluster-wide counters.
   */
  public static WorkCounters prepareLandmark(Worker worker, AssignedSnapshot snapshot) {
    LandmarkPruning.Result pruning = LandmarkPruning.loadGraph(worker, snapshot, WARM_UP_WIDTH);
    if (pruning.graph() == null) {
      return pruning.work().add(WorkCounters.collectTraffic(worker.getExchange()));
    }
    int[] vertexCounts = snapshot.layout().cellVertexCounts();
    long[] sourceAddresses =
        IntStream.range(0, vertexCounts.length)
            .filter(cell -> vertexCounts[cell] > 0)
            .limit(WARM_UP_WIDTH)
            .mapToLong(cell -> VertexAddress.pack(cell, 0))
            .toArray();
    SourceBatchRequest request = new SourceBatchRequest(sourceAddresses, 0, null, 0);
    return LandmarkBatchRunner.runBatch(
            new DiscardingWorker(worker.getExchange(), worker.getMemoryBudgetBytes()),
            snapshot,
            request,
            pruning.graph(),
            pruning.work())
        .counters();
  }

  /** Collective: returns the number of sources that are searched at a time; at least 1. */
  private static int chooseWindowSize(Worker worker, List<SearchGraph> graphs, int sourceCount) {
    long sourceBytes =
        1
            + sumOverGraphs(
                graphs,
                graph -> graph.getBytesPerSource() + MIN_WINDOWS_PER_BATCH * getColumnBytes(graph));
    long freeBytes =
        worker.getMemoryBudgetBytes() - sumOverGraphs(graphs, SearchGraph::getMemoryBytes);
    long size =
        Math.min(
            (long) (MAX_WINDOW_SHARE * (double) freeBytes) / sourceBytes,
            Math.max(
                PREFERRED_WINDOW_BYTES / sourceBytes,
                worker.getExchange().getWorkerCount() / WORKERS_PER_SOURCE));
    return Math.clamp(Reductions.minValue(worker.getExchange(), size), 1, sourceCount);
  }

  private static BatchSizer createBatchSizer(
      List<SearchGraph> graphs, int windowSize, int minWidth) {
    return new BatchSizer(
        sumOverGraphs(
            graphs, graph -> graph.getMemoryBytes() + windowSize * graph.getBytesPerSource()),
        sumOverGraphs(graphs, SourceBatchRunner::getColumnBytes),
        graphs.stream().mapToInt(SourceBatchRunner::getColumnLength).max().orElse(0),
        ESTIMATED_NANOS_PER_SLOT * (double) sumOverGraphs(graphs, SearchGraph::getSlotCount)
            + ESTIMATED_NANOS_PER_ARC * (double) sumOverGraphs(graphs, SearchGraph::getArcCount),
        Math.max(1, minWidth),
        1);
  }

  private static int getColumnLength(SearchGraph graph) {
    return graph.wordCount * BoundaryColumn.countStoredValues(graph.layout);
  }

  private static long getColumnBytes(SearchGraph graph) {
    return SourceBatchPart.getMaxColumnBytes(getColumnLength(graph));
  }

  private static long sumOverGraphs(List<SearchGraph> graphs, ToLongFunction<SearchGraph> size) {
    return graphs.stream().mapToLong(size).sum();
  }
}
