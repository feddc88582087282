package io.deltaspan.engine.deltastepping.multisource;

import static io.deltaspan.engine.deltastepping.multisource.rows.RowStore.MAX_LANE_COUNT;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.batch.BatchSizer;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceBatchRequest;
import io.deltaspan.engine.deltastepping.single.PlainBatchWriter;
import io.deltaspan.engine.deltastepping.single.PlainStrategy;
import io.deltaspan.engine.graph.GraphShape;
import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.engine.strategy.SearchMethod;
import io.deltaspan.engine.strategy.SearchProblem;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Worker;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Searches the whole snapshot with a {@link MultiSourceTable}, which suits a graph without
 * locality. It declines if one lane does not fit the memory, or if paths have too many hops.
 */
public final class MultiSourceStrategy extends PlainStrategy {
  private static final double JOB_NANOS_PER_ARC = 30;

  /** A search from fewer sources costs as much as one from this many. */
  private static final int MIN_COST_SOURCE_COUNT = 24;

  /** Sizes the first batch; later ones follow the measured time. */
  private static final double ESTIMATED_NANOS_PER_ARC = 20;

  private static final double SEARCH_PROGRESS_SHARE = 0.8;

  /** The sources that are transposed in one pass over a cell's rows. */
  private static final int MAX_COLUMN_COUNT = 16;

  @Override
  public SearchMethod getMethod() {
    return SearchMethod.SOURCE_LANES;
  }

  /** Giving up costs most of a search, so a job whose previous batch did so does not try again. */
  @Override
  public Applicability assessProblem(SearchProblem problem) {
    SearchMethod previous = problem.previousMethod();
    return problem.sourceCount() >= MIN_LANE_SOURCE_COUNT
            && GraphShape.hasMostlyCutEdges(problem.layout())
            && !GraphShape.isPowerLaw(problem.layout())
            && (previous == null || previous == getMethod() || previous.usesIndex())
        ? Applicability.LIKELY
        : Applicability.NEVER;
  }

  @Override
  public double estimateNanos(SearchProblem problem) {
    return JOB_NANOS_PER_ARC
        * problem.getLaneCostFactor()
        * problem.countSourceArcs(MIN_COST_SOURCE_COUNT);
  }

  @Override
  public Optional<SourceBatchOutput> runBatch(
      Worker worker, Input input, SourceBatchRequest request) {
    Exchange exchange = worker.getExchange();
    AssignedSnapshot snapshot = input.interleavedSnapshot();
    List<SearchGraph> graphs = SearchGraph.loadOwned(exchange, snapshot);
    BatchSizer sizer = createBatchSizer(graphs);
    if (!sizer.fitsMemory(worker)) {
      return Optional.empty();
    }
    WeightFormat format = snapshot.layout().weightFormat();
    DistanceLayout arithmetic = format.toDistanceLayout();
    int width = sizer.chooseWidth(worker, request);
    // The table sorts its lanes by source address. All-zero addresses keep the order of the
    // request.
    MultiSourceTable table =
        new MultiSourceTable(exchange, snapshot.rankOfCell(), graphs, format, new long[width]);
    for (int source = 0; source < width; source++) {
      long address = request.sourceAddresses()[source];
      int cell = VertexAddress.getCellIndex(address);
      if (snapshot.rankOfCell()[cell] == exchange.getRank()) {
        table.addSeed(
            source,
            cell,
            VertexAddress.getLocalIndex(address),
            new long[arithmetic.getWordCount()]);
      }
    }
    long[] sourceAddresses = Arrays.copyOf(request.sourceAddresses(), width);
    return table
        .runSearchIfEfficient(
            share -> worker.reportProgress("search", SEARCH_PROGRESS_SHARE * share))
        .map(
            work -> storeBatch(worker, format, graphs, table, sourceAddresses).collectOutput(work));
  }

  private static PlainBatchWriter storeBatch(
      Worker worker,
      WeightFormat format,
      List<SearchGraph> graphs,
      MultiSourceTable table,
      long[] sourceAddresses) {
    int width = sourceAddresses.length;
    PlainBatchWriter writer = new PlainBatchWriter(worker, format, sourceAddresses);
    long[][] columns = new long[Math.clamp(width / 4, 1, MAX_COLUMN_COUNT)][countWords(graphs)];
    for (int index = 0; index < graphs.size(); index++) {
      CellLayout cell = graphs.get(index).getLayout();
      for (int source = 0; source < width; source++) {
        if (source % columns.length == 0) {
          worker.getExchange().checkAborted();
          int count = Math.min(columns.length, width - source);
          table.copyColumns(cell.cellIndex(), source, Arrays.copyOf(columns, count));
        }
        writer.appendColumn(source, cell, columns[source % columns.length]);
      }
      worker.reportProgress(
          "store", 1 - (1 - SEARCH_PROGRESS_SHARE) * (graphs.size() - 1 - index) / graphs.size());
    }
    return writer;
  }

  /** Returns the words of the largest cell's distances. */
  private static int countWords(List<SearchGraph> graphs) {
    return graphs.stream()
        .mapToInt(graph -> graph.wordCount * graph.getLayout().getFirstGhost())
        .max()
        .orElse(0);
  }

  private static BatchSizer createBatchSizer(List<SearchGraph> graphs) {
    return new BatchSizer(
        MultiSourceTable.estimateFixedBytes(graphs),
        MultiSourceTable.estimateBytesPerSource(graphs) + (long) Long.BYTES * countWords(graphs),
        countWords(graphs),
        ESTIMATED_NANOS_PER_ARC * graphs.stream().mapToDouble(SearchGraph::getArcCount).sum(),
        MAX_LANE_COUNT,
        MAX_LANE_COUNT);
  }
}
