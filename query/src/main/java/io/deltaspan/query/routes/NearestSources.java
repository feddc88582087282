package io.deltaspan.query.routes;

import io.deltaspan.engine.hierarchy.query.NearestSweep;
import io.deltaspan.query.result.DistanceResult;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * The {@code count} nearest sources of each of a cell's vertices, consecutively and by rank; of
 * equally near ones, the job's earlier.
 *
 * <p>With the index, one {@link NearestSweep} normally finds the first. Other sources are read in
 * the order of their smallest distance in the cell. A vertex is settled once that exceeds its
 * distance to its last source so far, since no later source can win or tie. A cell therefore
 * decodes only the sources around it. A vertex that no source reaches is never settled; the
 * remaining sources are then swept in full SIMD batches, for those vertices alone.
 *
 * @param sourceIndexes {@link #NO_SOURCE} where no source is within the limit
 */
public record NearestSources(int count, int[] sourceIndexes, long[] distances) {
  public static final int NO_SOURCE = NearestSweep.NO_SOURCE;

  private static final int MAX_BATCH_SIZE = 64;

  private record Candidate(int source, long minDistance) {}

  /** {@code sources} is ascending. */
  public static NearestSources compute(
      DistanceResult result, int cellIndex, int[] sources, int[] vertices, long limit, int count) {
    NearestSources nearest =
        new NearestSources(
            count, new int[count * vertices.length], new long[count * vertices.length]);
    Arrays.fill(nearest.sourceIndexes, NO_SOURCE);
    Arrays.fill(nearest.distances, limit);
    if (vertices.length == 0) {
      return nearest;
    }
    int[] remaining =
        count > 1
            ? sources
            : result.findNearest(
                cellIndex,
                sources,
                limit,
                (wave, firstSource) -> nearest.addWave(wave, firstSource, vertices));
    List<Candidate> candidates =
        Arrays.stream(remaining)
            .mapToObj(source -> new Candidate(source, result.readMinimum(cellIndex, source)))
            .sorted(Comparator.comparingLong(Candidate::minDistance))
            .toList();
    for (int start = 0; start < candidates.size(); ) {
      int[] unsettled = nearest.listUnsettled(candidates.get(start).minDistance());
      if (unsettled.length == 0) {
        break;
      }
      long bound =
          Arrays.stream(unsettled)
              .mapToLong(vertex -> nearest.distances[vertex * count])
              .max()
              .orElseThrow();
      // The first sources are read alone, to get a bound.
      int batchSize =
          Math.min(
              start < count ? count - start : MAX_BATCH_SIZE,
              DistanceResult.getBatchLimit(unsettled.length));
      int[] batch =
          candidates.subList(start, Math.min(candidates.size(), start + batchSize)).stream()
              .filter(candidate -> candidate.minDistance() <= bound)
              .mapToInt(Candidate::source)
              .sorted()
              .toArray();
      int[] localIndexes = new int[unsettled.length];
      Arrays.setAll(localIndexes, index -> vertices[unsettled[index]]);
      result.readTable(
          cellIndex,
          batch,
          localIndexes,
          bound,
          (sourceDistances, source) -> nearest.addSource(source, unsettled, sourceDistances));
      start += batch.length;
    }
    for (int first = 0; first < nearest.distances.length; first += count) {
      nearest.sortHeap(first);
    }
    return nearest;
  }

  private int[] listUnsettled(long minDistance) {
    IntArrayList unsettled = new IntArrayList(distances.length / count);
    for (int vertex = 0; vertex < distances.length / count; vertex++) {
      if (distances[vertex * count] >= minDistance) {
        unsettled.add(vertex);
      }
    }
    return unsettled.toIntArray();
  }

  private void addWave(NearestSweep.Nearest wave, int firstSource, int[] localIndexes) {
    for (int vertex = 0; vertex < localIndexes.length; vertex++) {
      int localIndex = localIndexes[vertex];
      if (wave.sources()[localIndex] != NO_SOURCE) {
        offerSource(vertex, firstSource + wave.sources()[localIndex], wave.distances()[localIndex]);
      }
    }
  }

  private void addSource(int source, int[] vertices, long[] sourceDistances) {
    for (int index = 0; index < vertices.length; index++) {
      offerSource(vertices[index], source, sourceDistances[index]);
    }
  }

  /** Until {@link #sortHeap}, a vertex's slots are a binary heap with the farthest source first. */
  void offerSource(int vertex, int source, long distance) {
    if (precedesSlot(source, distance, vertex * count)) {
      replaceRoot(vertex * count, count, source, distance);
    }
  }

  /** Orders the slots from {@code first} on by rank. */
  void sortHeap(int first) {
    for (int size = count - 1; size > 0; size--) {
      int source = sourceIndexes[first + size];
      long distance = distances[first + size];
      sourceIndexes[first + size] = sourceIndexes[first];
      distances[first + size] = distances[first];
      replaceRoot(first, size, source, distance);
    }
  }

  private void replaceRoot(int first, int size, int source, long distance) {
    int slot = first;
    for (int child = first + 1; child < first + size; child = 2 * slot - first + 1) {
      if (child + 1 < first + size
          && precedesSlot(sourceIndexes[child], distances[child], child + 1)) {
        child++;
      }
      if (!precedesSlot(source, distance, child)) {
        break;
      }
      sourceIndexes[slot] = sourceIndexes[child];
      distances[slot] = distances[child];
      slot = child;
    }
    sourceIndexes[slot] = source;
    distances[slot] = distance;
  }

  private boolean precedesSlot(int source, long distance, int slot) {
    return distance < distances[slot]
        || (distance == distances[slot] && source < sourceIndexes[slot]);
  }
}
