package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.engine.deltastepping.multisource.MultiSourceGraph;
import io.deltaspan.engine.deltastepping.multisource.MultiSourceSearch;
import io.deltaspan.engine.deltastepping.multisource.SingleWorkerExchange;
import io.deltaspan.engine.hierarchy.simd.RowCodec;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.CellLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** One worker's search of a node's copy of the top graph, from a block of sources. */
final class TopSearch {
  /** Per source and word of a vertex: its lane, and its copy while its group is encoded. */
  static final long BYTES_PER_WORD = 12;

  private final MultiSourceGraph graph;
  private final DistanceLayout layout;
  private final MultiSourceSearch search;
  private final int sourceCount;

  TopSearch(MultiSourceGraph graph, WeightFormat format, long[] sourceAddresses) {
    this.graph = graph;
    layout = format.toDistanceLayout();
    sourceCount = sourceAddresses.length;
    search =
        new MultiSourceSearch(new SingleWorkerExchange(() -> {}), graph, format, sourceAddresses);
  }

  /**
   * Starts {@code source} with {@code exit}, its distances to the core vertices and mirrors of
   * {@code group}.
   */
  void addExit(int source, int group, long[] exit) {
    search.addSeeds(source, group, exit, layout);
  }

  /** Returns the number of scanned arcs. */
  long runSearch() {
    return search.runSearch(_ -> {}).relaxationCount();
  }

  /** Returns the encoded rows of each group. */
  List<byte[]> encodeGroups() {
    DistanceRows rows = new DistanceRows(layout);
    RowCodec codec = new RowCodec();
    List<byte[]> outputs = new ArrayList<>();
    for (CellLayout group : graph.getLayouts()) {
      rows.resize(group.getFirstGhost(), sourceCount);
      search.takeRows(group.cellIndex(), 0, sourceCount, rows.getArray());
      outputs.add(codec.encodeRows(rows, IntStream.range(0, rows.getRowCount()).toArray()));
    }
    return outputs;
  }
}
