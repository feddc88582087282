package io.deltaspan.engine.deltastepping.multisource.rows;

import io.deltaspan.engine.VectorSupport;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.runtime.CommonSettings;

/**
 * The lanes of a row: one per source, of 16, 32 or 64 bits per word. Only fixed-point distances
 * have lanes of less than 64 bits.
 *
 * @param hasIntrinsics whether all workers that exchange these rows have vector instructions
 */
public record RowFormat(DistanceLayout layout, int laneCount, int laneBits, boolean hasIntrinsics) {
  /** A set of lanes is the bits of a long. */
  public static final int MAX_LANE_COUNT = Long.SIZE;

  public static final int CACHE_LINE_BYTES = 64;

  /** A row of at most this many 32-bit lanes takes half a cache line. */
  public static final int HALF_LINE_LANE_COUNT = 8;

  /** Fewer lanes are scalar, so that their rows need no padding. */
  private static final int MIN_VECTOR_LANE_COUNT = 4;

  public RowFormat(DistanceLayout layout, int laneCount, int laneBits) {
    this(
        layout,
        laneCount,
        laneBits,
        CommonSettings.findCurrent()
            .map(CommonSettings::hasIntrinsics)
            .orElse(VectorSupport.HAS_INTRINSICS));
  }

  /** Returns the narrowest format of at least {@code minLaneBits} whose lanes fill a cache line. */
  public static RowFormat select(DistanceLayout layout, int laneCount, int minLaneBits) {
    int lineBits = CACHE_LINE_BYTES * Byte.SIZE / Integer.highestOneBit(2 * laneCount - 1);
    RowFormat widest = new RowFormat(layout, laneCount, Long.SIZE);
    return layout.isFixedPoint() && widest.isVectorized()
        ? new RowFormat(
            layout, laneCount, Math.clamp(Math.max(lineBits, minLaneBits), Short.SIZE, Long.SIZE))
        : widest;
  }

  /** Returns the narrowest lanes whose saturation is at least {@code value}. */
  public static int countLaneBits(long value) {
    return value <= ShortRowStore.SATURATION
        ? Short.SIZE
        : value <= IntRowStore.SATURATION ? Integer.SIZE : Long.SIZE;
  }

  public boolean isVectorized() {
    return laneCount >= MIN_VECTOR_LANE_COUNT
        && layout.getWordCount() <= 2
        && layout.isAssociative()
        && hasIntrinsics;
  }

  /** Returns the largest sum. The next value means unreachable. */
  public long getSaturation() {
    return switch (laneBits) {
      case Short.SIZE -> ShortRowStore.SATURATION;
      case Integer.SIZE -> IntRowStore.SATURATION;
      default -> WeightFormat.OVERFLOW;
    };
  }

  /** Returns the lanes of a row with their padding. */
  int countPaddedLanes() {
    if (laneBits == Integer.SIZE && laneCount <= HALF_LINE_LANE_COUNT && isVectorized()) {
      return HALF_LINE_LANE_COUNT;
    }
    int lineLength = CACHE_LINE_BYTES * Byte.SIZE / laneBits;
    // A column of narrow lanes may have two cache lines.
    int step = laneCount > lineLength && laneBits < Long.SIZE ? 2 * lineLength : lineLength;
    return isVectorized() ? Math.ceilDiv(laneCount, step) * step : laneCount;
  }

  public int countDistanceBytes() {
    return layout.getWordCount() * laneBits / Byte.SIZE;
  }

  public int countRowBytes() {
    return countPaddedLanes() * countDistanceBytes();
  }

  /** Returns the most rows that one array holds. */
  public int getMaxRowCount() {
    return Integer.MAX_VALUE / (countPaddedLanes() * layout.getWordCount())
        - RowFormat.CACHE_LINE_BYTES;
  }
}
