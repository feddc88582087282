package io.deltaspan.format;

import static io.deltaspan.format.EdgeBatch.NO_ARC;

/**
 * Describes the arcs of a row of a directed graph. A row keeps the smaller of its two weights, by
 * which a tree orders it, and a code. The code's low bit says that this weight leads from the
 * target to the source. Its other bits are 0 without an opposite arc, and else 1 more than the
 * amount by which that arc's encoded weight is larger. So code 0 is an ordinary directed edge.
 */
public final class ArcCodes {
  private ArcCodes() {}

  /** Returns the code of a row, one of whose weights may be {@link EdgeBatch#NO_ARC}. */
  public static long encode(long forwardWeight, long reverseWeight) {
    if (forwardWeight == NO_ARC || reverseWeight == NO_ARC) {
      return forwardWeight == NO_ARC ? 1 : 0;
    }
    return (Math.abs(forwardWeight - reverseWeight) + 1) << 1
        | (reverseWeight < forwardWeight ? 1 : 0);
  }

  /** Returns the weight of a row's forward or reverse arc, or {@link EdgeBatch#NO_ARC}. */
  public static long decodeWeight(long smallerWeight, long code, boolean reverse) {
    if (((code & 1) == 1) == reverse) {
      return smallerWeight;
    }
    return code >>> 1 == 0 ? NO_ARC : smallerWeight + (code >>> 1) - 1;
  }

  /** Returns the weight that a row stores, or {@link EdgeBatch#NO_ARC} if it has no arc. */
  public static long selectSmallerWeight(long forwardWeight, long reverseWeight) {
    return Long.compareUnsigned(forwardWeight, reverseWeight) < 0 ? forwardWeight : reverseWeight;
  }

  /** Returns the larger weight of a row with two arcs, and else its only one. */
  public static long decodeLargerWeight(long smallerWeight, long code) {
    return smallerWeight + Math.max(0, (code >>> 1) - 1);
  }
}
