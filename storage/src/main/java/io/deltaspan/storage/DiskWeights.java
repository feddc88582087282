package io.deltaspan.storage;

import java.util.stream.LongStream;

/**
 * The share of copies that a disk receives, relative to a typical disk of the cluster. Workers
 * compute on their local cells, so a disk above the typical size gets no more than an equal share.
 *
 * @param fullShareBytes the smallest size that gets an equal share
 */
public record DiskWeights(double fullShareBytes) {
  /** Disks of at least this fraction of the median size count as equal. */
  private static final double TOLERANCE = 0.8;

  public static DiskWeights fromSizes(LongStream sizesInBytes) {
    long[] sizes = sizesInBytes.sorted().toArray();
    return new DiskWeights(sizes.length == 0 ? 0 : TOLERANCE * sizes[sizes.length / 2]);
  }

  /** Returns a weight above 0 and at most 1. */
  public double getWeight(long sizeBytes) {
    return sizeBytes >= fullShareBytes ? 1 : Math.max(1, sizeBytes) / Math.max(1, fullShareBytes);
  }
}
