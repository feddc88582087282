package io.deltaspan.engine.hierarchy;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.deltastepping.SearchGraph;
import io.deltaspan.engine.hierarchy.build.ContractedCell;
import io.deltaspan.format.snapshot.CellLayout;
import java.util.Arrays;

/**
 * What remains of a cell after contraction. Its vertices keep their order and are renumbered with
 * <em>core indexes</em>. Boundary vertices come first and always remain, so their core indexes
 * equal their local indexes and ghost addresses stay valid.
 */
public record CoreCell(CellLayout layout, int[] sources, int[] targets, long[] weights) {
  static CoreCell extract(CellLayout layout, ContractedCell contracted) {
    int[] coreIndexes = new int[layout.getLocalCount()];
    for (int vertex : contracted.order()) {
      coreIndexes[vertex] = -1;
    }
    int coreCount = 0;
    for (int vertex = 0; vertex < coreIndexes.length; vertex++) {
      if (coreIndexes[vertex] == 0) {
        coreIndexes[vertex] = coreCount++;
      }
    }
    int contractedCount = contracted.order().length;
    return new CoreCell(
        new CellLayout(
            layout.cellIndex(),
            layout.boundaryCount(),
            layout.firstHub() - contractedCount,
            layout.ownedCount() - contractedCount,
            layout.hubIndexes(),
            layout.ghostAddresses()),
        Arrays.stream(contracted.coreSources()).map(vertex -> coreIndexes[vertex]).toArray(),
        Arrays.stream(contracted.coreTargets()).map(vertex -> coreIndexes[vertex]).toArray(),
        contracted.coreWeights());
  }

  public SearchGraph buildGraph(boolean directed) {
    return SearchGraph.build(layout, directed, sources, targets, weights);
  }

  public void write(ByteWriter output) {
    layout.write(output);
    output.putPackedInts(sources).putPackedInts(targets).putPackedLongs(weights);
  }

  public static CoreCell read(ByteReader input) {
    return new CoreCell(
        CellLayout.read(input),
        input.getPackedInts(),
        input.getPackedInts(),
        input.getPackedLongs());
  }

  /** Writes what {@link #readGraph} reads. */
  void writeGraph(ByteWriter output, boolean directed) {
    write(output.putByte(directed ? 1 : 0));
  }

  static SearchGraph readGraph(ByteReader input) {
    boolean directed = input.getByte() != 0;
    return read(input).buildGraph(directed);
  }
}
