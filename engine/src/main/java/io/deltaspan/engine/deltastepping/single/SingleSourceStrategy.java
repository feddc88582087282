package io.deltaspan.engine.deltastepping.single;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.batch.BatchSizer;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceBatchRequest;
import io.deltaspan.engine.deltastepping.SearchOptions;
import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.engine.strategy.SearchMethod;
import io.deltaspan.engine.strategy.SearchProblem;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;

/** Searches a sliding window of sources in a {@link CellTable}. It suits every graph. */
public final class SingleSourceStrategy extends PlainStrategy {
  private static final double JOB_NANOS_PER_ARC = 20;
  private static final double NANOS_PER_CUT_ARC = 200;

  /** A source keeps about this many workers busy, which sets the smallest efficient window. */
  private static final int WORKERS_PER_SOURCE = 4;

  /** A worker's window takes this much memory, unless the workers need more sources. */
  private static final long PREFERRED_WINDOW_BYTES = 512 << 20;

  /** The window's largest share of the memory that the graphs leave. */
  private static final double MAX_WINDOW_SHARE = 0.9;

  /** A batch passes this many windows of sources, so that most start while others are running. */
  private static final int MIN_WINDOWS_PER_BATCH = 2;

  /** These two size the first batch; later ones follow the measured time. */
  private static final double ESTIMATED_NANOS_PER_SLOT = 70;

  private static final double ESTIMATED_NANOS_PER_ARC = 5;

  @Override
  public SearchMethod getMethod() {
    return SearchMethod.DELTA_STEPPING;
  }

  @Override
  public Applicability assessProblem(SearchProblem problem) {
    return Applicability.LIKELY;
  }

  @Override
  public double estimateNanos(SearchProblem problem) {
    SnapshotLayout layout = problem.layout();
    double cutShare = (double) layout.cutEdgeCount() / (double) Math.max(1, layout.edgeCount());
    return estimateArcNanos(layout.weightFormat().toDistanceLayout(), cutShare)
        * problem.countSourceArcs(1);
  }

  /** Returns the time per arc and source, if {@code cutShare} of the arcs join different cells. */
  public static double estimateArcNanos(DistanceLayout layout, double cutShare) {
    return JOB_NANOS_PER_ARC * layout.getWordCount() + NANOS_PER_CUT_ARC * cutShare;
  }

  @Override
  public Optional<SourceBatchOutput> runBatch(
      Worker worker, Input input, SourceBatchRequest request) {
    Exchange exchange = worker.getExchange();
    AssignedSnapshot snapshot = input.interleavedSnapshot();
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
    PlainBatchWriter writer = new PlainBatchWriter(worker, format, addresses);
    WorkCounters work =
        table.searchSources(
            addresses, writer::appendColumn, share -> worker.reportProgress("search", share));
    return Optional.of(writer.collectOutput(work));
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
        sumOverGraphs(graphs, SingleSourceStrategy::getColumnBytes),
        graphs.stream().mapToInt(SingleSourceStrategy::getColumnLength).max().orElse(0),
        ESTIMATED_NANOS_PER_SLOT * (double) sumOverGraphs(graphs, SearchGraph::getSlotCount)
            + ESTIMATED_NANOS_PER_ARC * (double) sumOverGraphs(graphs, SearchGraph::getArcCount),
        Math.max(1, minWidth),
        1);
  }

  private static int getColumnLength(SearchGraph graph) {
    return PlainBatchWriter.countStoredWords(graph.layout, graph.wordCount);
  }

  private static long getColumnBytes(SearchGraph graph) {
    return SourceBatchPart.getMaxColumnBytes(getColumnLength(graph));
  }

  private static long sumOverGraphs(List<SearchGraph> graphs, ToLongFunction<SearchGraph> size) {
    return graphs.stream().mapToLong(size).sum();
  }
}
