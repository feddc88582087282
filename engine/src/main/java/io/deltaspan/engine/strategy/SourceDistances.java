package io.deltaspan.engine.strategy;

/** One source's distances to any vertices. An instance belongs to one request. */
public interface SourceDistances {
  /** Returns the unrounded distance of an owned vertex or, if {@link #isIndexed}, of a mirror. */
  long[] getDistance(int cellIndex, int localIndex);

  /** Like {@link #getDistance}, but faster if no vertex nearby is read afterwards. */
  default long[] getSingleDistance(int cellIndex, int localIndex) {
    return getDistance(cellIndex, localIndex);
  }

  /** Returns whether the index computes the distances; otherwise a cell is decoded whole. */
  default boolean isIndexed() {
    return false;
  }

  /**
   * Returns false if no edge of the cell can end a shortest path to the hub at {@code distance},
   * unless that path has passed the hub before.
   */
  default boolean mayEnterHub(int cellIndex, int hubIndex, long[] distance) {
    return true;
  }
}
