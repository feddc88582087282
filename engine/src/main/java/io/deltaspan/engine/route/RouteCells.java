package io.deltaspan.engine.route;

import java.util.List;

/**
 * The cells of a result, wherever they are stored. Each method is one round trip, to all of its
 * cells at once.
 */
public interface RouteCells {
  /**
   * Pairs of a source's index and a vertex of one cell, with {@code values} that a call defines.
   */
  record Query(int cellIndex, int[] sources, int[] vertices, long[] values) {}

  /** Calls {@link CellWalker#readDistances} for each of {@code queries}. */
  List<long[]> readDistances(List<Query> queries);

  /** Calls {@link CellWalker#walkBack} for each of {@code queries}. */
  List<ArcList> walkBack(List<Query> queries, RouteOptions options, int prefetchCount);
}
