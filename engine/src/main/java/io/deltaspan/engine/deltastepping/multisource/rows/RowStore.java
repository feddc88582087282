package io.deltaspan.engine.deltastepping.multisource.rows;

import static io.deltaspan.common.LittleEndian.LONG;
import static io.deltaspan.engine.deltastepping.multisource.rows.GroupArcs.GROUP_BITS;
import static io.deltaspan.engine.deltastepping.multisource.rows.GroupArcs.GROUP_LENGTH;

import io.deltaspan.format.DistanceLayout;

/**
 * The distances of a block of sources: a row per vertex, and in it a lane per source. With several
 * words, a row has the first word of all lanes, and so on. A subclass stores one lane type. Its
 * kernels each process one <em>column</em>, the lanes of one or two vectors, so they are the same
 * for every vector width and number of lanes, and carry no vector between iterations.
 *
 * <p>Sums saturate at {@link RowFormat#getSaturation}. Lanes of less than 64 bits are exact unless
 * the finished search {@link #hasSaturatedLane}.
 */
public abstract sealed class RowStore permits NarrowRowStore, LongRowStore {
  /** The bytes that must follow packed lanes, since a vector may be accessed at their last byte. */
  public static final int PACKING_SLACK_BYTES = 64;

  /** The rows that are transposed together, while they are in the first-level cache. */
  public static final int TRANSPOSED_ROW_COUNT = 128;

  /** The header of an array of ints or shorts with compact object headers; longs add 4 bytes. */
  private static final int ARRAY_HEADER_BYTES = 12;

  /** An array of this size starts a G1 region, so that its rows can begin cache lines. */
  private static final long ALIGNED_ARRAY_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 2048, 1 << 19, 1 << 24);

  public final RowFormat format;

  /** The arcs that all calls of {@link #relaxGroup} have scanned. */
  public long innerArcCount;

  /** The elements from one word of a distance to its next, and those of a row. */
  final int wordStride;

  final int rowStride;
  final int firstIndex;
  final int rowCount;
  final int wordCount;
  private final int columnLength;
  private final long columnStarts;

  /** A key, and zero in the further words. */
  private final long[] nearestDistance;

  RowStore(RowFormat format, int rowCount, int columnLength) {
    this.format = format;
    this.rowCount = rowCount;
    this.columnLength = columnLength;
    columnStarts = Long.divideUnsigned(-1L, -1L >>> -columnLength);
    wordCount = format.layout().getWordCount();
    nearestDistance = new long[wordCount];
    wordStride = format.countPaddedLanes();
    rowStride = wordStride * wordCount;
    firstIndex = (RowFormat.CACHE_LINE_BYTES - ARRAY_HEADER_BYTES) * Byte.SIZE / format.laneBits();
  }

  /** Returns rows that the caller must {@link #fillLanes}. */
  public static RowStore create(RowFormat format, int rowCount) {
    if (!format.isVectorized()) {
      return new ScalarRowStore(format, rowCount);
    }
    return switch (format.laneBits()) {
      case Short.SIZE -> new ShortRowStore(format, rowCount);
      case Integer.SIZE ->
          format.countPaddedLanes() < IntRowStore.LENGTH
              ? new HalfRowStore(format, rowCount)
              : new IntRowStore(format, rowCount);
      default ->
          format.layout().getWordCount() == 2
              ? new PairRowStore(format, rowCount)
              : new LongRowStore(format, rowCount);
    };
  }

  /** Returns the length of the array, which is enlarged to be aligned where that is cheap. */
  final int countElements() {
    int length = Math.addExact(firstIndex, Math.multiplyExact(rowCount, rowStride));
    int alignedLength = (int) (ALIGNED_ARRAY_BYTES / format.laneBits() * Byte.SIZE);
    return length < alignedLength / 4 ? length : Math.max(length, alignedLength);
  }

  final int findIndex(int row) {
    return firstIndex + row * rowStride;
  }

  abstract long getElement(int index);

  abstract void setElement(int index, long value);

  /** Sets the key of every lane of the rows from {@code fromRow} to {@code toRow}, exclusive. */
  public abstract void fillLanes(int fromRow, int toRow, long key);

  /**
   * Loads one lane of each arc's target into the cache, and returns a value that depends on them.
   * Java has no prefetch instruction, but the cache misses of a short loop of loads overlap.
   */
  public abstract long prefetchHeads(RelaxationList list, int lane);

  /**
   * Relaxes the arcs of {@code list} in the column from {@code lane} on. Lists the improved rows
   * and lanes, and returns their number.
   */
  public abstract int relaxColumn(RelaxationList list, int lane);

  /**
   * Returns a bit for each of at most 64 arcs of {@code row} from {@code from} to {@code to}, which
   * is clear if the arc improves none of {@code lanes}. It stores nothing and keeps the row in a
   * register, so it costs less than half of {@link #relaxColumn}. Lanes of 16 bits gain nothing
   * from that.
   *
   * @param words those of the weights, or empty if {@code arcs} holds them
   */
  public long findImprovingArcs(int row, long lanes, long[] arcs, long[] words, int from, int to) {
    return -1L >>> (from - to);
  }

  /**
   * Relaxes the inner arcs of {@code rows}, which are bits of the group from {@code firstRow} on,
   * in at least {@code lanes}. Returns the rows that need another scan.
   *
   * @param list is empty before and after the call
   */
  public long relaxGroup(GroupArcs arcs, int firstRow, long rows, long lanes, RelaxationList list) {
    long improvedRows = 0;
    for (long rest = rows; rest != 0; rest &= rest - 1) {
      int row = firstRow + Long.numberOfTrailingZeros(rest);
      for (int arc = arcs.starts[row], end = arcs.starts[row + 1]; arc < end; arc++) {
        int weight = arcs.arcs[arc] >>> GROUP_BITS;
        list.tails[list.size] = row;
        list.arcs[list.size] =
            RelaxationList.packArc(firstRow + (arcs.arcs[arc] & (GROUP_LENGTH - 1)), weight);
        list.words[list.size++] = weight;
        if (list.size == RelaxationList.CAPACITY) {
          improvedRows |= relaxInnerArcs(list, lanes);
        }
      }
    }
    return improvedRows | relaxInnerArcs(list, lanes);
  }

  /** Empties {@code list}, and returns a bit for each row that it has improved. */
  private long relaxInnerArcs(RelaxationList list, long lanes) {
    long improvedRows = 0;
    for (long columns = findColumns(lanes & -1L >>> -format.laneCount());
        columns != 0;
        columns &= columns - 1) {
      int count = relaxColumn(list, Long.numberOfTrailingZeros(columns));
      for (int index = 0; index < count; index++) {
        improvedRows |= 1L << list.heads[index];
      }
    }
    innerArcCount += list.size;
    list.size = 0;
    return improvedRows;
  }

  /** Sets the priorities of the {@code count} improvements in that column. */
  public abstract void findPriorities(RelaxationList list, int count, int lane);

  /**
   * Moves each priority halfway to its row's smallest lane. A lane that is behind the others then
   * catches up with them and shares their scans. Half is the most with which priorities still grow
   * along a path of two-way arcs.
   */
  public final void blendPriorities(RelaxationList list, int count) {
    DistanceLayout layout = format.layout();
    DistanceLayout arithmetic = layout.getPriorityLayout();
    long saturation = format.getSaturation();
    for (int index = 0; index < count; index++) {
      int first = findIndex(list.heads[index]);
      long key = saturation;
      for (int lane = 0, end = format.laneCount(); lane < end; lane++) {
        long gain = getElement(first + lane) - key;
        key += gain & gain >> 63;
      }
      nearestDistance[0] = key;
      long priority = list.priorities[index];
      double nearest = arithmetic.toDouble(layout.getPriority(nearestDistance, 0));
      long mean = arithmetic.fromDouble(arithmetic.toDouble(priority) / 2 + nearest / 2);
      list.priorities[index] = priority < saturation ? Math.min(priority, mean) : priority;
    }
  }

  /** Returns whether a lane of the first {@code count} rows needs a wider type. */
  public abstract boolean hasSaturatedLane(int count);

  /**
   * Copies one lane of the rows {@code rows[from]} to {@code rows[to - 1]}. That of {@code rows[i]}
   * becomes the distance {@code i * step + offset} of {@code output}.
   */
  public abstract void copyLane(
      int lane, int[] rows, int from, int to, long[] output, int step, int offset);

  /**
   * Copies {@code rows} lane by lane to {@code columns}, a store of this format and as many rows.
   */
  public abstract void transposeRows(int[] rows, RowStore columns);

  /**
   * Copies the distances of one lane of the {@code count} rows that were transposed to this store.
   */
  public abstract void copyColumn(int lane, int count, long[] output);

  /**
   * Like {@link #copyColumn}, for values of at most 32 bits, which it does not map to UNREACHABLE.
   * {@code count} is a multiple of 64.
   */
  public void copyNarrowColumn(int lane, int count, int[] output) {
    for (int index = 0; index < count; index++) {
      output[index] = (int) getElement(firstIndex + lane * count + index);
    }
  }

  /** Returns the lanes of {@code row} that are below {@code key}. */
  public abstract long findLanesBelow(int row, long key);

  /** Returns the first lane of each column that has any of {@code lanes}. */
  public final long findColumns(long lanes) {
    long spread = lanes;
    for (int shift = 1; shift < columnLength; shift *= 2) {
      spread |= spread >>> shift;
    }
    return spread & columnStarts;
  }

  /** Like {@link #prefetchHeads}, for both ends of the rows from {@code rows[from]} on. */
  public abstract long prefetchRows(int[] rows, int from, int to);

  /** Returns the first word of one lane. */
  public final long getKey(int row, int lane) {
    return getElement(findIndex(row) + lane);
  }

  /** Sets one lane to {@code words}, whose key may exceed the saturation. */
  public final void setDistance(int row, int lane, long[] words) {
    setElement(findIndex(row) + lane, Math.min(words[0], format.getSaturation()));
    for (int word = 1; word < wordCount; word++) {
      setElement(findIndex(row) + word * wordStride + lane, words[word]);
    }
  }

  /** Writes the distances of {@code lanes} in the lane type, to {@code output}. */
  public void packLanes(int row, long lanes, byte[] output, int offset) {
    int position = offset;
    for (long rest = lanes; rest != 0; rest &= rest - 1) {
      int index = findIndex(row) + Long.numberOfTrailingZeros(rest);
      for (int word = 0; word < wordCount; word++, position += format.laneBits() / Byte.SIZE) {
        LONG.set(output, position, getElement(index + word * wordStride));
      }
    }
  }

  /** Sets a row to the result of {@link #packLanes}, and makes its other lanes unreachable. */
  public void unpackLanes(int row, long lanes, byte[] input, int offset) {
    fillLanes(row, row + 1, format.getSaturation() + 1);
    long valueMask = -1L >>> -format.laneBits();
    int position = offset;
    for (long rest = lanes; rest != 0; rest &= rest - 1) {
      int index = findIndex(row) + Long.numberOfTrailingZeros(rest);
      for (int word = 0; word < wordCount; word++, position += format.laneBits() / Byte.SIZE) {
        setElement(index + word * wordStride, (long) LONG.get(input, position) & valueMask);
      }
    }
  }
}
