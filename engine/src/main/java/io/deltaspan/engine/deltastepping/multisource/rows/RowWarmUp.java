package io.deltaspan.engine.deltastepping.multisource.rows;

import io.deltaspan.format.DistanceLayout;
import java.util.SplittableRandom;

/** Runs each kernel of the {@link RowStore}, so that the JIT compiler compiles it before a job. */
public final class RowWarmUp {
  private static final int ROW_COUNT = 300;
  private static final int DEGREE = 8;

  private RowWarmUp() {}

  /** Searches a small random graph in each lane type of {@code layout}. */
  public static void runRound(DistanceLayout layout, SplittableRandom random) {
    RowArcs arcs = new RowArcs(ROW_COUNT, layout.getWordCount());
    for (int arc = 0; arc < ROW_COUNT * DEGREE; arc++) {
      arcs.countArc(arc / DEGREE, 0);
    }
    arcs.allocateArcs();
    for (int arc = 0; arc < ROW_COUNT * DEGREE; arc++) {
      long[] weight = random.longs(layout.getWordCount(), 0, 1000).toArray();
      arcs.addArc(arc / DEGREE, random.nextInt(ROW_COUNT), weight);
    }
    RowMarks marks = new RowMarks(ROW_COUNT);
    RowStore store = RowStore.create(layout, ROW_COUNT, RowStore.MAX_LANE_COUNT);
    for (int type = 0; type < (layout.isFixedPoint() ? 3 : 1); type++) {
      store = type == 0 ? store : store.widenLanes(marks);
      for (int lane = 0; lane < RowStore.MAX_LANE_COUNT; lane++) {
        store.offerDistance(
            random.nextInt(ROW_COUNT), lane, new long[layout.getWordCount()], marks);
      }
      relaxRows(store, arcs, marks);
      relaxRows(store, arcs, marks);
    }
  }

  private static void relaxRows(RowStore store, RowArcs arcs, RowMarks marks) {
    byte[] update = store.createUpdate();
    for (int row = 0; row < ROW_COUNT; row++) {
      long lanes = store.removeSaturatedLanes(row, marks.changedLanes[row]);
      if (lanes != 0 && store.findMinimum(row, lanes) < store.getCapacity()) {
        store.relaxArcs(row, lanes, arcs, marks);
        store.packLanes(row, lanes, update);
        store.packWeight(arcs, row, lanes, update);
        store.mergeUpdate(arcs.getTarget(row), lanes, update, 0, marks);
      }
    }
  }
}
