package io.deltaspan.engine.deltastepping.multisource;

import static io.deltaspan.engine.deltastepping.multisource.rows.RowStore.MAX_LANE_COUNT;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.batch.BatchSizer;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceBatchRequest;
import io.deltaspan.engine.deltastepping.single.SourceBatchWriter;
import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.engine.plan.SourceBatchRunner;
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
 * Computes and stores one batch by a {@link MultiSourceTable} of the whole snapshot, which suits a
 * graph without locality. Its parts are those of {@link SourceBatchRunner}.
 */
public final class MultiSourceBatchRunner {
  private static final double ESTIMATED_NANOS_PER_ARC = 20;
  private static final double SEARCH_PROGRESS_SHARE = 0.8;

  /** The sources that are transposed in one pass over a cell's rows. */
  private static final int MAX_COLUMN_COUNT = 16;

  private MultiSourceBatchRunner() {}

  /**
   * Collective: does what {@link SourceBatchRunner#runBatch} does, unless a lane does not fit the
   * memory or paths have too many hops.
   */
  public static Optional<SourceBatchOutput> runBatch(
      Worker worker, AssignedSnapshot snapshot, SourceBatchRequest request) {
    List<SearchGraph> graphs = SearchGraph.loadOwned(worker.getExchange(), snapshot);
    return createBatchSizer(graphs).fitsMemory(worker)
        ? runBatch(worker, snapshot, request, graphs)
        : Optional.empty();
  }

  private static Optional<SourceBatchOutput> runBatch(
      Worker worker,
      AssignedSnapshot snapshot,
      SourceBatchRequest request,
      List<SearchGraph> graphs) {
    Exchange exchange = worker.getExchange();
    WeightFormat format = snapshot.layout().weightFormat();
    DistanceLayout arithmetic = format.toDistanceLayout();
    int width = createBatchSizer(graphs).chooseWidth(worker, request);
    // Equal addresses keep the lanes in the order of the sources, in which they are stored.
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

  private static SourceBatchWriter storeBatch(
      Worker worker,
      WeightFormat format,
      List<SearchGraph> graphs,
      MultiSourceTable table,
      long[] sourceAddresses) {
    int width = sourceAddresses.length;
    SourceBatchWriter writer = new SourceBatchWriter(worker, format, sourceAddresses);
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
