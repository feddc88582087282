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

  /**
   * Pairs of a source's index and a hub's index, ordered by source.
   *
   * @param distances the words of each hub's distance
   */
  record Hubs(int[] sources, int[] hubIndexes, long[] distances) {
    public static final Hubs NONE = new Hubs(new int[0], new int[0], new long[0]);
  }

  /** The position at which a cell continues: an arc of the hub, or the vertex, with that rank. */
  record Cursor(int rank, int arc) {
    public static final Cursor START = new Cursor(0, 0);
  }

  /**
   * Asks a cell for at most {@code maxArcCount} candidates, from {@code cursor} on.
   *
   * @param sources ascending
   * @param vertices distinct per source, and reached; empty to ask for the call's {@link Hubs}
   */
  record Walk(int cellIndex, int[] sources, int[] vertices, Cursor cursor, int maxArcCount) {
    public Query toQuery() {
      return new Query(
          cellIndex, sources, vertices, new long[] {cursor.rank(), cursor.arc(), maxArcCount});
    }

    /** The inverse of {@link #toQuery}, which lowers the arc count to {@code arcLimit}. */
    public static Walk fromQuery(Query query, long arcLimit) {
      long[] values = query.values();
      return new Walk(
          query.cellIndex(),
          query.sources(),
          query.vertices(),
          new Cursor((int) values[0], (int) values[1]),
          (int) Math.min(values[2], arcLimit));
    }
  }

  /** Calls {@link CellWalker#readDistances} for each of {@code queries}. */
  List<long[]> readDistances(List<Query> queries);

  /** Calls {@link CellWalker#walkBack} for each of {@code walks}. */
  List<ArcList> walkBack(List<Walk> walks, Hubs hubs, RouteOptions options);
}
