package io.deltaspan.engine.path;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The cells of a snapshot with one source's distances, wherever they are stored. */
public interface PathCells {
  /** Returns the unrounded distances of the cell's owned vertices at {@code localIndexes}. */
  CompletableFuture<long[]> readDistances(int cellIndex, int[] localIndexes);

  /** Calls {@link CellTracer#traceVertices}. */
  CompletableFuture<List<PathArc>> traceVertices(int cellIndex, int[] localIndexes, long minHubKey);

  /** Calls {@link CellTracer#traceHubs}. */
  CompletableFuture<List<PathArc>> traceHubs(
      int cellIndex, int[] hubIndexes, long[] distance, long minHubKey);
}
