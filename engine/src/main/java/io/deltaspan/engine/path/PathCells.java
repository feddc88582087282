package io.deltaspan.engine.path;

import java.util.List;

/**
 * The cells of a snapshot with one source's distances, wherever they are stored. Each method is one
 * round trip, to all of its cells at once.
 */
public interface PathCells {
  /** Distinct owned vertices of one cell. */
  record CellVertices(int cellIndex, int[] localIndexes) {}

  /** Returns the unrounded distances of each element of {@code vertices}. */
  List<long[]> readDistances(List<CellVertices> vertices);

  /** Calls {@link CellTracer#traceVertices} for each element of {@code vertices}. */
  List<PathArc> traceVertices(List<CellVertices> vertices, long minHubKey, int prefetchArcCount);

  /** Calls {@link CellTracer#traceHubs} for all cells. */
  List<PathArc> traceHubs(int[] hubIndexes, long[] distance, long minHubKey);
}
