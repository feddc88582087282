package io.deltaspan.query.result;

/** One source's distances to any vertices. An instance belongs to one request. */
public interface SourceDistances {
  /** Returns the unrounded distance of an owned vertex or, if {@link #isIndexed}, of a mirror. */
  long[] getDistance(int cellIndex, int localIndex);

  default boolean isIndexed() {
    return false;
  }
}
