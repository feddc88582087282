package io.deltaspan.ingest.partition;

/**
 * The arcs of a {@link DistributedGraph}, each in as many bits as the graph needs: about 32 for the
 * input graph, which is the largest structure of a load. An arc has the handle of its target above
 * a length class, above its weight less 1.
 */
final class ArcArray {
  static final int MAX_LENGTH_CLASS = 63;

  private static final int LENGTH_BITS = 6;

  private final long[] words;
  private final int bitCount;
  private final int weightBitCount;
  private final long mask;

  /** Creates {@code length} arcs whose weights saturate at {@code 2^weightBitCount}. */
  ArcArray(int length, long maxTarget, int weightBitCount) {
    this.weightBitCount = weightBitCount;
    bitCount = Long.SIZE - Long.numberOfLeadingZeros(maxTarget) + LENGTH_BITS + weightBitCount;
    mask = -1L >>> -bitCount;
    words = new long[(int) ((long) length * bitCount / Long.SIZE) + 2];
  }

  long getMaxArc() {
    return mask;
  }

  int getMaxWeight() {
    return 1 << weightBitCount;
  }

  long packArc(long target, int lengthClass, int weight) {
    return (target << LENGTH_BITS | lengthClass) << weightBitCount
        | (Math.min(weight, getMaxWeight()) - 1);
  }

  long getTarget(long arc) {
    return arc >>> (LENGTH_BITS + weightBitCount);
  }

  int getLengthClass(long arc) {
    return (int) (arc >>> weightBitCount) & MAX_LENGTH_CLASS;
  }

  /** Returns the length class, less one for each doubling of the weight. */
  int getLength(long arc) {
    return getLengthClass(arc) + Integer.numberOfLeadingZeros(getWeight(arc));
  }

  int getWeight(long arc) {
    return ((int) arc & (getMaxWeight() - 1)) + 1;
  }

  long getArc(int index) {
    long bit = (long) index * bitCount;
    int word = (int) (bit >>> 6);
    return (words[word] >>> bit | words[word + 1] << 1 << ~bit) & mask;
  }

  void setArc(int index, long arc) {
    long bit = (long) index * bitCount;
    int word = (int) (bit >>> 6);
    words[word] = (words[word] & ~(mask << bit)) | arc << bit;
    words[word + 1] = (words[word + 1] & ~(mask >>> 1 >>> ~bit)) | arc >>> 1 >>> ~bit;
  }

  /** Returns the index of the arc to {@code target} among the sorted arcs in [start, end). */
  int findArc(int start, int end, long target) {
    int low = start;
    for (int high = end - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (getTarget(getArc(middle)) < target) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
