package io.deltaspan.engine.hierarchy.simd;

import io.deltaspan.engine.hierarchy.query.SweepTask;
import io.deltaspan.engine.hierarchy.query.UpwardSearch;
import java.util.Arrays;

/**
 * Merges the upward searches of a pass by position, without sorting. Each lane is in the linked
 * list of the position of its next seed.
 */
final class SeedQueue {
  static final int NONE = -1;

  private final UpwardSearch[] searches;

  /** By lane: the index of its next seed in its search, whose positions descend. */
  private final int[] indexes;

  private final int[] firstLanes;
  private final int[] nextLanes;

  SeedQueue(SweepTask task, int[] sources) {
    searches = new UpwardSearch[sources.length];
    indexes = new int[sources.length];
    nextLanes = new int[sources.length];
    firstLanes = new int[task.program().getPositionCount()];
    Arrays.fill(firstLanes, NONE);
    for (int lane = 0; lane < sources.length; lane++) {
      searches[lane] = task.upwardSearches().get(sources[lane]);
      indexes[lane] = searches[lane].positions().length;
      advanceLane(lane);
    }
  }

  int getFirstLane(int position) {
    return firstLanes[position];
  }

  int getNextLane(int lane) {
    return nextLanes[lane];
  }

  long[] getDistances(int lane) {
    return searches[lane].distances();
  }

  int getIndex(int lane) {
    return indexes[lane];
  }

  /** Moves {@code lane} to its next seed, and returns the lane that followed it. */
  int advanceLane(int lane) {
    int nextLane = nextLanes[lane];
    if (--indexes[lane] >= 0) {
      int position = searches[lane].positions()[indexes[lane]];
      nextLanes[lane] = firstLanes[position];
      firstLanes[position] = lane;
    }
    return nextLane;
  }
}
