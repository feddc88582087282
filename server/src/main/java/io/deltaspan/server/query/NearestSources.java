package io.deltaspan.server.query;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * The nearest source of each of a cell's vertices; of equally near ones, the job's earliest.
 *
 * <p>Sources are read in the order of their smallest distance in the cell. Once that exceeds the
 * distance of every vertex to its nearest source so far, no other source can win or tie. A cell
 * therefore decodes the sources around it, not all of them.
 *
 * @param sourceIndexes {@link #NO_SOURCE} where no source is within the limit
 */
record NearestSources(int[] sourceIndexes, long[] distances) {
  static final int NO_SOURCE = Integer.MAX_VALUE;

  /** The first source is read alone, to get a bound; a batch then shares one SIMD sweep. */
  private static final int BATCH_SIZE = 16;

  static NearestSources compute(
      DistanceResult result, int cellIndex, int[] sources, int[] vertices, long limit) {
    int[] candidates = sources.clone();
    long[] minima =
        Arrays.stream(sources).mapToLong(source -> result.readMinimum(cellIndex, source)).toArray();
    IntArrays.stableSort(
        candidates,
        (left, right) ->
            Long.compare(
                minima[Arrays.binarySearch(sources, left)],
                minima[Arrays.binarySearch(sources, right)]));
    Arrays.sort(minima);
    NearestSources nearest =
        new NearestSources(new int[vertices.length], new long[vertices.length]);
    Arrays.fill(nearest.sourceIndexes, NO_SOURCE);
    Arrays.fill(nearest.distances, limit);
    for (int start = 0, end = 0; start < candidates.length; start = end) {
      long bound = Arrays.stream(nearest.distances).max().orElse(-1);
      int maxEnd = Math.min(candidates.length, start == 0 ? 1 : start + BATCH_SIZE);
      while (end < maxEnd && minima[end] <= bound) {
        end++;
      }
      if (end == start) {
        break;
      }
      int[] batch = Arrays.stream(candidates, start, end).sorted().toArray();
      result.readTable(cellIndex, batch, vertices, ExportSelection.NO_LIMIT, nearest::addSource);
    }
    return nearest;
  }

  private void addSource(long[] sourceDistances, int source) {
    for (int index = 0; index < distances.length; index++) {
      long distance = sourceDistances[index];
      if (distance < distances[index]
          || (distance == distances[index] && source < sourceIndexes[index])) {
        distances[index] = distance;
        sourceIndexes[index] = source;
      }
    }
  }
}
