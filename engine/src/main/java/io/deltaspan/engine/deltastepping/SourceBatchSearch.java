package io.deltaspan.engine.deltastepping;

import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.runtime.WorkCounters;
import java.util.function.DoubleConsumer;

/**
 * One worker's part of a search from a batch of sources on a graph of cells. The caller adds seeds,
 * runs the search once, and takes the distances of its own cells.
 */
public interface SourceBatchSearch {
  /**
   * Starts {@code source} at a vertex with an initial {@code distance}. A source may have any
   * number of seeds, on any workers.
   *
   * @param cellIndex a cell of this worker
   * @param localIndex an owned vertex or a mirror of that cell, not a ghost
   * @param distance the words of one distance, which the caller must not change afterwards
   */
  void addSeed(int source, int cellIndex, int localIndex, long[] distance);

  /** Adds a seed for each reachable element of {@code distances}, which is by local index. */
  default void addSeeds(int source, int cellIndex, long[] distances, DistanceLayout layout) {
    for (int vertex = 0; vertex * layout.getWordCount() < distances.length; vertex++) {
      if (distances[vertex * layout.getWordCount()] != WeightFormat.UNREACHABLE) {
        addSeed(source, cellIndex, vertex, layout.getDistance(distances, vertex));
      }
    }
  }

  /**
   * Collective: runs the search. Returns cluster-wide work counters; the traffic counters are zero
   * ({@link WorkCounters#collectTraffic} has them).
   *
   * @param progressListener receives the share of the search that is done
   */
  WorkCounters runSearch(DoubleConsumer progressListener);

  /**
   * Copies the unrounded distances of {@code width} consecutive sources in a cell of this worker,
   * as one row of {@code width} distances per owned vertex and mirror. The search may release them.
   */
  void takeRows(int cellIndex, int firstSource, int width, long[] output);
}
