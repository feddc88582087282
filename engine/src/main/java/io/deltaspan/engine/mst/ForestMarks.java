package io.deltaspan.engine.mst;

import io.deltaspan.format.ExactSum;
import io.deltaspan.format.PartSink;
import io.deltaspan.format.result.ForestPart;
import io.deltaspan.format.snapshot.SnapshotLayout;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.BitSet;

/** The forest edges that one worker has found in its cells. */
final class ForestMarks {
  private final int[] cellIndexes;
  private final BitSet[] bitmaps;
  private final ExactSum totalWeight;
  private long edgeCount;

  ForestMarks(SnapshotLayout layout, int[] cellIndexes) {
    this.cellIndexes = cellIndexes;
    bitmaps = new BitSet[cellIndexes.length];
    Arrays.setAll(bitmaps, _ -> new BitSet());
    totalWeight = new ExactSum(layout.weightFormat());
  }

  /** Identifies edge {@code edgeIndex} of the worker's cell number {@code cellSlot}. */
  static long packOrigin(int cellSlot, int edgeIndex) {
    return (long) cellSlot << 32 | edgeIndex;
  }

  /** Adds an edge that is not yet in the forest. */
  void markEdge(long origin, long weight) {
    bitmaps[(int) (origin >>> 32)].set((int) origin);
    countEdge(weight);
  }

  /** Adds an edge to the totals only. */
  void countEdge(long weight) {
    totalWeight.add(weight);
    edgeCount++;
  }

  /**
   * Writes a cell whose marks are indexes of its reduced edges, and adds its contracted edges to
   * the totals.
   */
  void writeReducedCell(int slot, ReducedCell cell, PartSink sink) {
    totalWeight.add(cell.forestWeight());
    edgeCount += cell.forestPositions().cardinality();
    sink.writePart(cellIndexes[slot], ForestPart.encode(cell.collectPositions(bitmaps[slot])));
  }

  /** Writes cells whose marks are positions. */
  void writeParts(PartSink sink) {
    for (int slot = 0; slot < bitmaps.length; slot++) {
      sink.writePart(cellIndexes[slot], ForestPart.encode(bitmaps[slot]));
    }
  }

  long getEdgeCount() {
    return edgeCount;
  }

  BigDecimal getTotalWeight() {
    return totalWeight.toDecimal();
  }
}
