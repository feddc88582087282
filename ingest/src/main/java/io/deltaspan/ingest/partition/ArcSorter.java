package io.deltaspan.ingest.partition;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Groups arriving arcs by vertex without a cache miss for each. An arc is first appended to the
 * range of its bucket, a few thousand consecutive vertices; each bucket is then sorted in the
 * cache.
 */
final class ArcSorter {
  private static final int ARCS_PER_BUCKET = 1 << 15;
  private static final int MAX_INSERTION_SORT_LENGTH = 16;

  private final ArcArray arcs;
  private final int vertexCount;
  private final int bucketShift;
  private final int[] bucketStarts;
  private final int[] bucketEnds;

  /** The vertex of each appended arc, within its bucket. */
  private final char[] vertexOfArc;

  /** Prepares for at most {@code maxDegrees[vertex]} arcs each, {@code arcCount} in all. */
  ArcSorter(ArcArray arcs, int[] maxDegrees, int arcCount) {
    this.arcs = arcs;
    vertexCount = maxDegrees.length;
    long bucketLength = Math.max(1, (long) ARCS_PER_BUCKET * vertexCount / Math.max(1, arcCount));
    bucketShift = Math.min(Character.SIZE, Long.SIZE - 1 - Long.numberOfLeadingZeros(bucketLength));
    bucketStarts = new int[(vertexCount >>> bucketShift) + 2];
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      bucketStarts[(vertex >>> bucketShift) + 1] += maxDegrees[vertex];
    }
    Grouping.accumulateCounts(bucketStarts);
    bucketEnds = bucketStarts.clone();
    vertexOfArc = new char[arcCount];
  }

  void addArcs(long[] vertices, long[] values, int count) {
    int vertexMask = (1 << bucketShift) - 1;
    for (int row = 0; row < count; row++) {
      int vertex = (int) vertices[row];
      int position = bucketEnds[vertex >>> bucketShift]++;
      vertexOfArc[position] = (char) (vertex & vertexMask);
      arcs.setArc(position, values[row]);
    }
  }

  /**
   * Sorts the arcs by vertex and target, keeps the first of parallel ones, and returns the index of
   * each vertex's first arc.
   */
  int[] sortArcs() {
    int[] offsets = new int[vertexCount + 1];
    int[] ends = new int[(1 << bucketShift) + 1];
    long[] grouped = new long[0];
    for (int bucket = 0; bucket << bucketShift < vertexCount; bucket++) {
      grouped = LongArrays.grow(grouped, bucketEnds[bucket] - bucketStarts[bucket], 0);
      groupBucket(bucket, ends, grouped);
      int firstVertex = bucket << bucketShift;
      int bucketLength = Math.min(1 << bucketShift, vertexCount - firstVertex);
      for (int vertex = 0; vertex < bucketLength; vertex++) {
        offsets[firstVertex + vertex + 1] =
            storeDistinct(
                grouped,
                vertex == 0 ? 0 : ends[vertex - 1],
                ends[vertex],
                offsets[firstVertex + vertex]);
      }
    }
    return offsets;
  }

  private void groupBucket(int bucket, int[] ends, long[] grouped) {
    Arrays.fill(ends, 0);
    for (int position = bucketStarts[bucket]; position < bucketEnds[bucket]; position++) {
      ends[vertexOfArc[position] + 1]++;
    }
    Grouping.accumulateCounts(ends);
    for (int position = bucketStarts[bucket]; position < bucketEnds[bucket]; position++) {
      grouped[ends[vertexOfArc[position]]++] = arcs.getArc(position);
    }
  }

  /** Stores one vertex's arcs from {@code firstPosition}, and returns the position after them. */
  private int storeDistinct(long[] values, int start, int end, int firstPosition) {
    if (end - start > MAX_INSERTION_SORT_LENGTH) {
      Arrays.sort(values, start, end);
    } else {
      for (int next = start + 1; next < end; next++) {
        // Minimum and maximum move the values without a branch that depends on them.
        long value = values[next];
        for (int index = start; index < next; index++) {
          long other = values[index];
          long difference = (value - other) & ((value - other) >> 63);
          values[index] = other + difference;
          value -= difference;
        }
        values[next] = value;
      }
    }
    int position = firstPosition;
    long previousTarget = -1;
    for (int index = start; index < end; index++) {
      long target = arcs.getTarget(values[index]);
      if (target != previousTarget) {
        arcs.setArc(position++, values[index]);
      }
      previousTarget = target;
    }
    return position;
  }
}
