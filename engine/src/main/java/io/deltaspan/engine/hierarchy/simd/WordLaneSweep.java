package io.deltaspan.engine.hierarchy.simd;

import io.deltaspan.engine.hierarchy.query.DistanceRows;

/** A sweep of exact sums, whose lanes hold whole distances of several words. */
public abstract sealed class WordLaneSweep extends LaneSweep
    permits PairLaneSweep, TripleLaneSweep {
  abstract void storeDistance(int slot, int lane, long[] output, int index);

  @Override
  final void loadRow(DistanceRows coreRows, int slot, int[] sources) {
    for (int lane = 0; lane < sources.length; lane++) {
      loadDistance(slot, lane, coreRows.getArray(), slot * coreRows.getWidth() + sources[lane]);
    }
  }

  @Override
  final void storeRow(int slot, DistanceRows targetRows, int row, int[] sources) {
    for (int lane = 0; lane < sources.length; lane++) {
      storeDistance(slot, lane, targetRows.getArray(), row * targetRows.getWidth() + sources[lane]);
    }
  }
}
