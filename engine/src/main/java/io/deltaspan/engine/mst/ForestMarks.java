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
    Arrays.setAll(bitmaps, slot -> new BitSet(layout.cellEdgeCounts()[cellIndexes[slot]]));
    totalWeight = new ExactSum(layout.weightFormat());
  }

  /** Identifies edge {@code edgeIndex} of the worker's cell number {@code cellSlot}. */
  static long packOrigin(int cellSlot, int edgeIndex) {
    return (long) cellSlot << 32 | edgeIndex;
  }

  /** Adds an edge that is not yet in the forest. */
  void markEdge(long origin, long weight) {
    bitmaps[(int) (origin >>> 32)].set((int) origin);
    totalWeight.add(weight);
    edgeCount++;
  }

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
