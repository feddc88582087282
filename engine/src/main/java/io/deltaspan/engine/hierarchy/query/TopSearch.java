package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.engine.deltastepping.SearchOptions;
import io.deltaspan.engine.deltastepping.multisource.MultiSourceCosts;
import io.deltaspan.engine.deltastepping.multisource.MultiSourceGraph;
import io.deltaspan.engine.deltastepping.multisource.MultiSourceSearch;
import io.deltaspan.engine.deltastepping.multisource.SingleWorkerExchange;
import io.deltaspan.engine.deltastepping.single.CellTable;
import io.deltaspan.engine.deltastepping.single.SingleSourceStrategy;
import io.deltaspan.engine.hierarchy.JoinedGraph;
import io.deltaspan.engine.hierarchy.TopGraph;
import io.deltaspan.engine.hierarchy.simd.RowCodec;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Searches a node's copy of the top graph, on one worker for each block of sources. */
interface TopSearch {
  /** Per source and word of a vertex: its lane, and its copy while its group is encoded. */
  long BYTES_PER_WORD = 12;

  /** Up to this many sources are faster one at a time (journal/open-groups.md). */
  int MAX_SCALAR_WIDTH = 8;

  /** A source, and its distances to the core vertices and mirrors of a member of the top graph. */
  record Start(long sourceAddress, int member, long[] exit) {}

  /** {@code memberRows} are encoded. */
  record Result(List<byte[]> memberRows, long scannedArcCount) {}

  Result searchBlock(List<Start> starts);

  /** Loads {@code graph} for blocks of at most {@code blockWidth} sources. */
  static TopSearch load(TopGraph graph, WeightFormat format, int blockWidth) {
    if (blockWidth <= MAX_SCALAR_WIDTH) {
      Supplier<JoinedGraph> joined = graph.loadJoined();
      return starts -> searchInTurn(joined.get(), format, starts);
    }
    Supplier<MultiSourceGraph> merged = graph.loadForLanes();
    return starts -> searchLanes(merged.get(), format, starts);
  }

  /** Returns the time of one worker that loads the graph of {@code costs} and searches a block. */
  static double estimateNanos(MultiSourceCosts costs, int blockWidth) {
    return blockWidth > MAX_SCALAR_WIDTH
        ? costs.estimateReplicatedNanos(blockWidth)
        : (1 + blockWidth)
            * costs.arcCount()
            * SingleSourceStrategy.estimateArcNanos(costs.layout(), 0);
  }

  private static Result searchInTurn(JoinedGraph joined, WeightFormat format, List<Start> starts) {
    DistanceLayout layout = format.toDistanceLayout();
    List<long[]> columns = new ArrayList<>();
    long scannedArcCount = 0;
    for (Start start : starts) {
      CellTable table =
          new CellTable(
              new SingleWorkerExchange(() -> {}),
              new int[1],
              List.of(joined.graph()),
              format,
              1,
              SearchOptions.withInitialDelta(0));
      int firstVertex = joined.firstVertices()[start.member()];
      for (int vertex = 0; vertex * layout.getWordCount() < start.exit().length; vertex++) {
        if (start.exit()[vertex * layout.getWordCount()] != WeightFormat.UNREACHABLE) {
          table.addSeed(0, 0, firstVertex + vertex, layout.getDistance(start.exit(), vertex));
        }
      }
      scannedArcCount += table.runSearch(_ -> {}).relaxationCount();
      columns.add(table.takeDistances(0, 0));
    }
    int[] firstVertices = joined.firstVertices();
    return new Result(
        encodeMembers(
            layout,
            firstVertices.length - 1,
            (member, rows) -> {
              rows.resize(firstVertices[member + 1] - firstVertices[member], starts.size());
              for (int source = 0; source < columns.size(); source++) {
                long[] column = columns.get(source);
                for (int row = 0, first = firstVertices[member]; row < rows.getRowCount(); row++) {
                  rows.setDistance(row, source, column, first + row);
                }
              }
            }),
        scannedArcCount);
  }

  private static Result searchLanes(
      MultiSourceGraph graph, WeightFormat format, List<Start> starts) {
    DistanceLayout layout = format.toDistanceLayout();
    MultiSourceSearch search =
        new MultiSourceSearch(
            new SingleWorkerExchange(() -> {}),
            graph,
            format,
            starts.stream().mapToLong(Start::sourceAddress).toArray());
    for (int source = 0; source < starts.size(); source++) {
      search.addSeeds(source, starts.get(source).member(), starts.get(source).exit(), layout);
    }
    long scannedArcCount = search.runSearch(_ -> {}).relaxationCount();
    return new Result(
        encodeMembers(
            layout,
            graph.getLayouts().size(),
            (member, rows) -> {
              rows.resize(graph.getLayouts().get(member).getFirstGhost(), starts.size());
              search.takeRows(member, 0, starts.size(), rows.getArray());
            }),
        scannedArcCount);
  }

  private static List<byte[]> encodeMembers(
      DistanceLayout layout, int memberCount, BiConsumer<Integer, DistanceRows> rowLoader) {
    DistanceRows rows = new DistanceRows(layout);
    RowCodec codec = new RowCodec();
    List<byte[]> outputs = new ArrayList<>();
    for (int member = 0; member < memberCount; member++) {
      rowLoader.accept(member, rows);
      outputs.add(codec.encodeRows(rows, IntStream.range(0, rows.getRowCount()).toArray()));
    }
    return outputs;
  }
}
