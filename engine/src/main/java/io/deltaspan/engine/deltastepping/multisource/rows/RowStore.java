package io.deltaspan.engine.deltastepping.multisource.rows;

import static io.deltaspan.common.LittleEndian.LONG;
import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.engine.VectorSupport;
import io.deltaspan.format.DistanceLayout;

/**
 * The distances of up to {@link #MAX_LANE_COUNT} sources: a row per vertex, and in it a lane per
 * source. This class has the scalar form of every operation; a subclass stores one lane type and
 * has the SIMD forms. A set of lanes is a bit mask.
 *
 * <p>Sums saturate at {@link #saturation}, and the next value means unreachable. In 64-bit lanes
 * those are the sentinels of the {@link DistanceLayout}. A narrower store is exact below its
 * saturation, and {@link #widenLanes} replaces it when the search gets there.
 *
 * <p>An <em>update</em> is the distances of some lanes and then a weight, all in the lane type. It
 * must be followed by {@link #UPDATE_PADDING} bytes.
 */
public abstract sealed class RowStore permits ShortRowStore, IntRowStore, LongRowStore {
  public static final int MAX_LANE_COUNT = Long.SIZE;

  /** Fewer lanes are scalar, so that their rows need no padding. */
  private static final int MIN_VECTOR_LANE_COUNT = 8;

  /** A vector may be loaded from the last byte of an update. */
  public static final int UPDATE_PADDING = 64;

  private static final int CACHE_LINE_BYTES = 64;

  /** The header of an array of ints or shorts with compact object headers. */
  private static final int ARRAY_HEADER_BYTES = 12;

  /** An array of this size starts a G1 region, so that its rows can begin cache lines. */
  private static final int ALIGNED_ARRAY_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 2048, 1 << 19, 1 << 24);

  final DistanceLayout layout;
  final long saturation;

  /** The elements from one word of a distance to its next, and those of a row. */
  final int wordStride;

  final int rowStride;
  final int firstIndex;

  private final int rowCount;
  private final int laneCount;
  private final int laneBits;
  private final int wordCount;
  private final long valueMask;
  private final boolean isVectorized;
  private final boolean isCompressing;
  private final int distanceBytes;
  private final byte[] scalarUpdate;
  private final long[] weightWords;
  private final long[] distance;
  private final long[] sum;

  RowStore(DistanceLayout layout, int rowCount, int laneCount, int laneBits, long saturation) {
    this.layout = layout;
    this.rowCount = rowCount;
    this.laneCount = laneCount;
    this.laneBits = laneBits;
    this.saturation = saturation;
    wordCount = layout.getWordCount();
    valueMask = -1L >>> -laneBits;
    int lineLength = CACHE_LINE_BYTES * Byte.SIZE / laneBits;
    // The kernels take two vectors at a time.
    int padding = laneCount <= lineLength ? lineLength : 2 * lineLength;
    boolean isPadded = laneCount >= MIN_VECTOR_LANE_COUNT && wordCount <= 2;
    isVectorized = isPadded && VectorSupport.HAS_INTRINSICS;
    wordStride = isPadded ? Math.ceilDiv(laneCount, padding) * padding : laneCount;
    rowStride = wordStride * wordCount;
    firstIndex = (CACHE_LINE_BYTES - ARRAY_HEADER_BYTES) * Byte.SIZE / laneBits;
    isCompressing = isVectorized && laneBits < Long.SIZE && VectorSupport.HAS_COMPRESSION;
    distanceBytes = wordCount * laneBits / Byte.SIZE;
    scalarUpdate = createUpdate();
    weightWords = new long[wordCount];
    distance = new long[wordCount];
    sum = new long[wordCount];
  }

  /** Returns unreachable rows of the narrowest lane type for {@code layout}. */
  public static RowStore create(DistanceLayout layout, int rowCount, int laneCount) {
    if (layout.isFixedPoint()) {
      return new ShortRowStore(layout, rowCount, laneCount);
    }
    return layout.getWordCount() == 2
        ? new PairRowStore(layout, rowCount, laneCount)
        : new LongRowStore(layout, rowCount, laneCount);
  }

  /** Returns the length of the array, which is enlarged to be aligned where that is cheap. */
  final int countElements() {
    int length = Math.addExact(firstIndex, Math.multiplyExact(rowCount, rowStride));
    int alignedLength = ALIGNED_ARRAY_BYTES / laneBits * Byte.SIZE;
    return length < alignedLength / 4 ? length : Math.max(length, alignedLength);
  }

  final int findIndex(int row) {
    return firstIndex + row * rowStride;
  }

  /**
   * Returns the first lane of each vector of {@code length} lanes that has any of {@code lanes}.
   */
  static long findVectorStarts(long lanes, int length) {
    long spread = lanes;
    for (int shift = 1; shift < length; shift *= 2) {
      spread |= spread >>> shift;
    }
    return spread & Long.divideUnsigned(-1L, -1L >>> -length);
  }

  abstract long getElement(int index);

  abstract void setElement(int index, long value);

  /** Returns the smallest key of {@code lanes}, with SIMD. */
  abstract long findVectorMinimum(int row, long lanes);

  /** The SIMD form of {@link #removeSaturatedLanes}; 64-bit lanes have none to remove. */
  long selectExactVectors(int row, long lanes) {
    return lanes;
  }

  /** The SIMD form of {@link #relaxArcs}, which also relaxes the other lanes of each vector. */
  abstract void relaxVectors(int row, long lanes, RowArcs arcs, RowMarks marks);

  /** The SIMD form of {@link #packLanes}, for lanes of less than 64 bits. */
  void packVectors(int row, long lanes, byte[] update) {
    throw new UnsupportedOperationException();
  }

  /** The SIMD form of {@link #mergeValues}, for the same lanes. */
  long mergeVectors(int row, long lanes, byte[] updates, int offset, long weight) {
    throw new UnsupportedOperationException();
  }

  /** Returns the priority from which a search must call {@link #widenLanes}. */
  public final long getCapacity() {
    return laneBits == Long.SIZE ? UNREACHABLE : saturation;
  }

  /** Returns a copy in the next lane type, in which the saturated lanes are unreachable. */
  public final RowStore widenLanes(RowMarks marks) {
    RowStore wide =
        laneBits == Short.SIZE
            ? new IntRowStore(layout, rowCount, laneCount)
            : new LongRowStore(layout, rowCount, laneCount);
    for (int row = 0; row < rowCount; row++) {
      long lanes = removeSaturatedLanes(row, -1L >>> -laneCount);
      marks.changedLanes[row] = 0;
      marks.markLanes(row, lanes);
      for (; lanes != 0; lanes &= lanes - 1) {
        int lane = Long.numberOfTrailingZeros(lanes);
        wide.setElement(wide.findIndex(row) + lane, getElement(findIndex(row) + lane));
      }
    }
    return wide;
  }

  /** Copies the distances of one lane in {@code rows} to every {@code step}th distance. */
  public final void copyLane(int lane, int[] rows, long[] output, int from, int step) {
    for (int word = 0; word < wordCount; word++) {
      for (int row = 0; row < rows.length; row++) {
        long value = getElement(findIndex(rows[row]) + word * wordStride + lane);
        output[(from + row * step) * wordCount + word] = value > saturation ? UNREACHABLE : value;
      }
    }
  }

  /** Returns the smallest priority of {@code lanes}. */
  public final long findMinimum(int row, long lanes) {
    long maxKey = isVectorized ? findVectorMinimum(row, lanes) : UNREACHABLE;
    if (isVectorized && wordCount == 1) {
      return maxKey;
    }
    long minimum = UNREACHABLE;
    for (long rest = lanes; rest != 0; rest &= rest - 1) {
      int index = findIndex(row) + Long.numberOfTrailingZeros(rest);
      if (getElement(index) <= maxKey) {
        loadDistance(index, distance, 0);
        minimum = Math.min(minimum, layout.getPriority(distance, 0));
      }
    }
    return minimum;
  }

  /** Returns those of {@code lanes} that are below the capacity. */
  public final long removeSaturatedLanes(int row, long lanes) {
    if (laneBits == Long.SIZE) {
      return lanes;
    }
    if (isVectorized) {
      return selectExactVectors(row, lanes);
    }
    long selected = 0;
    for (long rest = lanes; rest != 0; rest &= rest - 1) {
      long value = getElement(findIndex(row) + Long.numberOfTrailingZeros(rest));
      selected |= value < saturation ? Long.lowestOneBit(rest) : 0;
    }
    return selected;
  }

  /** Relaxes {@code lanes} over the arcs of a row, and marks what improves. */
  public final void relaxArcs(int row, long lanes, RowArcs arcs, RowMarks marks) {
    if (isVectorized && layout.isAssociative()) {
      relaxVectors(row, lanes, arcs, marks);
      return;
    }
    packLanes(row, lanes, scalarUpdate);
    for (int arc = arcs.starts[row]; arc < arcs.starts[row + 1]; arc++) {
      packWeight(arcs, arc, lanes, scalarUpdate);
      mergeUpdate(arcs.getTarget(arc), lanes, scalarUpdate, 0, marks);
    }
  }

  /** Lowers one lane to {@code words}, which may exceed the saturation. */
  public final void offerDistance(int row, int lane, long[] words, RowMarks marks) {
    System.arraycopy(words, 0, sum, 0, wordCount);
    sum[0] = Math.min(sum[0], saturation);
    marks.markLanes(row, lowerDistance(findIndex(row) + lane) ? 1L << lane : 0);
  }

  /** Returns a buffer for one update. */
  public final byte[] createUpdate() {
    return new byte[(1 + laneCount) * wordCount * Long.BYTES + UPDATE_PADDING];
  }

  public final int countUpdateBytes(long lanes) {
    return (1 + Long.bitCount(lanes)) * distanceBytes;
  }

  /** Stores the distances of an update. */
  public final void packLanes(int row, long lanes, byte[] update) {
    if (isCompressing) {
      packVectors(row, lanes, update);
      return;
    }
    int position = 0;
    for (long rest = lanes; rest != 0; rest &= rest - 1) {
      int index = findIndex(row) + Long.numberOfTrailingZeros(rest);
      for (int word = 0; word < wordCount; word++, position += laneBits / Byte.SIZE) {
        LONG.set(update, position, getElement(index + word * wordStride));
      }
    }
  }

  /** Replaces the weight of an update of {@code lanes}. */
  public final void packWeight(RowArcs arcs, int arc, long lanes, byte[] update) {
    int position = Long.bitCount(lanes) * distanceBytes;
    LONG.set(update, position, Math.min(arcs.getWeightWord(arc, 0), saturation));
    for (int word = 1; word < wordCount; word++) {
      LONG.set(update, position + word * Long.BYTES, arcs.getWeightWord(arc, word));
    }
  }

  /** Loads both ends of a row into the cache, and returns a value that depends on them. */
  public final long prefetchRow(int row) {
    return getElement(findIndex(row)) + getElement(findIndex(row + 1) - 1);
  }

  /** Lowers a row by the update at {@code offset}, and marks what improves. */
  public final void mergeUpdate(int row, long lanes, byte[] updates, int offset, RowMarks marks) {
    int weightOffset = offset + Long.bitCount(lanes) * distanceBytes;
    long weight = (long) LONG.get(updates, weightOffset) & valueMask;
    marks.markLanes(
        row,
        isCompressing
            ? mergeVectors(row, lanes, updates, offset, weight)
            : wordCount == 1
                ? mergeValues(row, lanes, updates, offset, weight)
                : mergeWords(row, lanes, updates, offset, weightOffset));
  }

  /** Returns the improved lanes, and has no branch on them. */
  private long mergeValues(int row, long lanes, byte[] updates, int offset, long weight) {
    long improved = 0;
    int position = offset;
    for (long rest = lanes; rest != 0; rest &= rest - 1, position += distanceBytes) {
      int lane = Long.numberOfTrailingZeros(rest);
      long value = (long) LONG.get(updates, position) & valueMask;
      long current = getElement(findIndex(row) + lane);
      long gain = Math.min(layout.add(value, weight), saturation) - current;
      setElement(findIndex(row) + lane, current + (gain & gain >> 63));
      improved |= gain >>> 63 << lane;
    }
    return improved;
  }

  private long mergeWords(int row, long lanes, byte[] updates, int offset, int weightOffset) {
    readWords(updates, weightOffset, weightWords);
    long improved = 0;
    int position = offset;
    for (long rest = lanes; rest != 0; rest &= rest - 1, position += distanceBytes) {
      int lane = Long.numberOfTrailingZeros(rest);
      long key = layout.add((long) LONG.get(updates, position), weightWords[0]);
      if (key <= getElement(findIndex(row) + lane)) {
        readWords(updates, position, sum);
        layout.addDistances(sum, 0, weightWords, 0, sum, 0);
        improved |= lowerDistance(findIndex(row) + lane) ? 1L << lane : 0;
      }
    }
    return improved;
  }

  private static void readWords(byte[] input, int offset, long[] words) {
    for (int word = 0; word < words.length; word++) {
      words[word] = (long) LONG.get(input, offset + word * Long.BYTES);
    }
  }

  private void loadDistance(int index, long[] output, int outputIndex) {
    for (int word = 0; word < wordCount; word++) {
      output[outputIndex * wordCount + word] = getElement(index + word * wordStride);
    }
  }

  /** Lowers the distance at {@code index} to {@link #sum}, and returns whether it was larger. */
  private boolean lowerDistance(int index) {
    loadDistance(index, distance, 0);
    boolean isSmaller = layout.compareDistances(sum, 0, distance, 0) < 0;
    for (int word = 0; isSmaller && word < wordCount; word++) {
      setElement(index + word * wordStride, sum[word]);
    }
    return isSmaller;
  }
}
