package io.deltaspan.engine.deltastepping.multisource;

import io.deltaspan.engine.deltastepping.SourceBatchSearch;
import io.deltaspan.engine.deltastepping.multisource.rows.RowStore;
import io.deltaspan.engine.deltastepping.single.CellTable;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.runtime.Exchange;
import java.util.stream.IntStream;

/**
 * The final distances of some sources in one worker's cells. The row after those of the graph has
 * the lanes' initial value.
 */
public final class SourceBlock {
  /** The source of each lane. */
  public final int[] sources;

  public final RowStore store;

  private final MultiSourceGraph graph;

  SourceBlock(MultiSourceGraph graph, RowStore store, int[] sources) {
    this.graph = graph;
    this.store = store;
    this.sources = sources;
  }

  /**
   * Passes the distances of each cell and source to {@code consumer}, a cell's sources in lane
   * order.
   */
  public void visitColumns(CellTable.ResultConsumer consumer, Exchange exchange) {
    long[] distances = new long[graph.findLargestCell() * store.format.layout().getWordCount()];

    // The additional rows are for the alignment of the first one.
    RowStore columns = RowStore.create(store.format, graph.findLargestCell() + 8);
    for (CellLayout cell : graph.getLayouts()) {
      int[] rows = graph.getRows(cell.cellIndex());
      store.transposeRows(rows, columns);
      for (int lane = 0; lane < sources.length; lane++) {
        exchange.checkAborted();
        columns.copyColumn(lane, rows.length, distances);
        consumer.acceptDistances(sources[lane], cell, distances);
      }
    }
  }

  /** Copies those of its sources that {@link SourceBatchSearch#takeRows} asks for. */
  void copyRows(int cellIndex, int firstSource, int width, long[] output) {
    int[] rows = graph.getRows(cellIndex);
    int[] lanes =
        IntStream.range(0, sources.length)
            .filter(lane -> sources[lane] >= firstSource && sources[lane] < firstSource + width)
            .toArray();
    for (int from = 0; from < rows.length; from += RowStore.TRANSPOSED_ROW_COUNT) {
      int to = Math.min(rows.length, from + RowStore.TRANSPOSED_ROW_COUNT);
      for (int lane : lanes) {
        store.copyLane(lane, rows, from, to, output, width, sources[lane] - firstSource);
      }
    }
  }
}
