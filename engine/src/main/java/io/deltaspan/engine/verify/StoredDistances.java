package io.deltaspan.engine.verify;

/** The distances under verification. Called by each worker for its own cells. */
@FunctionalInterface
public interface StoredDistances {
  /** Returns the unrounded distance of each owned vertex of the cell, or {@code UNREACHABLE}. */
  long[] readDistances(int cellIndex, int sourceIndex);
}
