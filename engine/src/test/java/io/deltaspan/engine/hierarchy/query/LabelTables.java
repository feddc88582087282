package io.deltaspan.engine.hierarchy.query;

import java.util.List;

/** Reads a table by labels, which the cells of test graphs are too small to prefer. */
public final class LabelTables {
  private LabelTables() {}

  public static long[][][] readTables(
      IndexedBatchReader reader, int[] cellIndexes, List<int[]> localIndexes, int[] sources) {
    return new TableSweep(reader.findGroup(cellIndexes[0]), cellIndexes, localIndexes, sources)
        .joinLabels();
  }
}
