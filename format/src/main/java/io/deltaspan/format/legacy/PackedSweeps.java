package io.deltaspan.format.legacy;

import io.deltaspan.common.ByteReader;
import io.deltaspan.format.index.IndexSections;
import io.deltaspan.format.index.SweepArcs;

/** Reads the arcs of a sweep from before 0.3.0, which are in packed columns. */
public final class PackedSweeps {
  private PackedSweeps() {}

  public static SweepArcs readArcs(ByteReader input, int wordCount) {
    int[] starts = input.getPackedInts();
    for (int row = 1; row < starts.length; row++) {
      starts[row] += starts[row - 1];
    }
    return new SweepArcs(
        starts, input.getPackedInts(), IndexSections.readWeights(input, wordCount), wordCount);
  }
}
