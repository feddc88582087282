package io.deltaspan.ingest.partition;

/**
 * The arcs of a {@link DistributedGraph}, each in as many bits as the graph needs: about 35 for the
 * input graph, which is the largest structure of a load.
 */
final class ArcArray {
  private final long[] words;
  private final int bitCount;
  private final int weightBitCount;
  private final long mask;
  private final int maxWeight;

  /** Creates {@code length} arcs whose weights saturate at {@code weightBitCount} bits. */
  ArcArray(int length, long maxTarget, int weightBitCount) {
    this.weightBitCount = weightBitCount;
    bitCount =
        Long.SIZE
            - Long.numberOfLeadingZeros(maxTarget)
            + DistributedGraph.LENGTH_BITS
            + weightBitCount;
    mask = -1L >>> -bitCount;
    maxWeight = (1 << weightBitCount) - 1;
    words = new long[(int) ((long) length * bitCount / Long.SIZE) + 2];
  }

  /** Returns an arc in the form of {@link DistributedGraph#packArc}. */
  long getArc(int index) {
    long bit = (long) index * bitCount;
    int word = (int) (bit >>> 6);
    long value = (words[word] >>> bit | words[word + 1] << 1 << ~bit) & mask;
    return value >>> weightBitCount << DistributedGraph.WEIGHT_BITS | (value & maxWeight);
  }

  /** Returns the first word of an arc, which brings it into the cache. */
  long loadWord(int index) {
    return words[(int) (((long) index * bitCount) >>> 6)];
  }

  void setArc(int index, long arc) {
    long value =
        arc >>> DistributedGraph.WEIGHT_BITS << weightBitCount
            | Math.min(DistributedGraph.getWeight(arc), maxWeight);
    long bit = (long) index * bitCount;
    int word = (int) (bit >>> 6);
    words[word] = (words[word] & ~(mask << bit)) | value << bit;
    words[word + 1] = (words[word + 1] & ~(mask >>> 1 >>> ~bit)) | value >>> 1 >>> ~bit;
  }

  /** Returns the index of the arc to {@code target} among the sorted arcs in [start, end). */
  int findArc(int start, int end, long target) {
    int low = start;
    for (int high = end - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (DistributedGraph.getTarget(getArc(middle)) < target) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
