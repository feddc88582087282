package io.deltaspan.engine.deltastepping.multisource;

import io.deltaspan.engine.deltastepping.multisource.rows.RowFormat;
import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.WordScale;
import io.deltaspan.format.snapshot.CellLayout;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Runs each kernel of the {@link MultiSourceSearch}, so that the JIT compiler compiles it before a
 * job.
 */
public final class MultiSourceWarmUp {
  private static final int VERTEX_COUNT = 200;
  private static final int EDGE_COUNT = 3 * VERTEX_COUNT;

  /** Weights below these need lanes of 16, 32 and 64 bits. */
  private static final long[] WEIGHT_BOUNDS = {1000, 1 << 20, 1L << 40};

  private MultiSourceWarmUp() {}

  /** Searches a small random graph in each lane type of {@code layout}. */
  public static void runRound(DistanceLayout layout, SplittableRandom random) {
    int wordCount = layout.getWordCount();
    WeightFormat format =
        wordCount == 1
            ? WeightFormat.INTEGER
            : new WeightFormat(true, 0, new WordScale(wordCount, layout.getUnitExponent()));
    CellLayout cell = new CellLayout(0, 0, VERTEX_COUNT, VERTEX_COUNT, new int[0], new long[0]);
    for (int type = 0; type < (wordCount == 1 ? WEIGHT_BOUNDS.length : 1); type++) {
      MultiSourceGraph graph =
          MultiSourceGraph.mergeCells(
              List.of(
                  SearchGraph.build(
                      cell,
                      false,
                      random.ints(EDGE_COUNT, 0, VERTEX_COUNT).toArray(),
                      random.ints(EDGE_COUNT, 0, VERTEX_COUNT).toArray(),
                      random.longs((long) EDGE_COUNT * wordCount, 0, WEIGHT_BOUNDS[type]).toArray(),
                      wordCount)));
      for (int laneCount : new int[] {1, RowFormat.MAX_LANE_COUNT}) {
        MultiSourceSearch search =
            MultiSourceSearch.startAtVertices(
                new SingleWorkerExchange(() -> {}),
                graph,
                format,
                random.longs(laneCount, 0, VERTEX_COUNT).toArray());
        search.setLaneCount(laneCount);
        var _ = search.runSearch(_ -> {});
      }
    }
  }
}
