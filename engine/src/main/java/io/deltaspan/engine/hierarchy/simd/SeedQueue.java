package io.deltaspan.engine.hierarchy.simd;

import io.deltaspan.engine.hierarchy.query.SweepTask;
import io.deltaspan.engine.hierarchy.query.UpwardSearch;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Merges the upward searches of a pass by position, without sorting. Each lane is in the linked
 * list of the position of its next seed.
 */
final class SeedQueue {
  static final int NONE = -1;

  private UpwardSearch[] searches = new UpwardSearch[0];

  /** By lane: the index of its next seed in its search, whose positions descend. */
  private int[] indexes = new int[0];

  private int[] firstLanes = new int[0];
  private int[] nextLanes = new int[0];
  private boolean isEmpty;

  /** Replaces the content with the seeds of a pass. */
  void loadSeeds(SweepTask task, int[] sources) {
    isEmpty =
        Arrays.stream(sources)
            .allMatch(source -> task.upwardSearches().get(source).positions().length == 0);
    if (isEmpty) {
      return;
    }
    searches = new UpwardSearch[sources.length];
    indexes = new int[sources.length];
    nextLanes = new int[sources.length];
    firstLanes = IntArrays.grow(firstLanes, task.program().getPositionCount(), 0);
    Arrays.fill(firstLanes, 0, task.program().getPositionCount(), NONE);
    for (int lane = 0; lane < sources.length; lane++) {
      searches[lane] = task.upwardSearches().get(sources[lane]);
      indexes[lane] = searches[lane].positions().length;
      advanceLane(lane);
    }
  }

  boolean isEmpty() {
    return isEmpty;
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
