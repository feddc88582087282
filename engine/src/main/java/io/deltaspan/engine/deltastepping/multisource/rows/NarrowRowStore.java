package io.deltaspan.engine.deltastepping.multisource.rows;

import java.util.ArrayList;
import java.util.List;

/**
 * Rows of 16-bit or 32-bit lanes in an array of type {@code A}. A subclass has only the loops over
 * its array and its vectors, which compile to vector instructions only with a constant species.
 */
abstract sealed class NarrowRowStore<A> extends RowStore permits ShortRowStore, IntRowStore {
  /** The rows of a tile. Two tiles fit the first-level cache. */
  static final int TILE_ROW_COUNT = 64;

  /** From a column's first vector to its second; 0 if a row is one vector. */
  final int secondOffset;

  /** Allocated by the first transposition. */
  private final List<A> tiles = new ArrayList<>();

  NarrowRowStore(RowFormat format, int rowCount, int vectorLength) {
    super(format, rowCount, 2 * vectorLength);
    secondOffset = Math.clamp(wordStride - vectorLength, 0, vectorLength);
  }

  abstract A getValues();

  abstract A createArray(int length);

  /** Copies {@code count} rows from {@code rows[from]} on to {@code tile}. */
  abstract void gatherRows(int[] rows, int from, int count, A tile);

  abstract void interleaveHalves(A input, A output);

  /** Copies each lane of a whole transposed tile to {@code start + lane * stride}. */
  abstract void scatterLanes(A tile, A output, int start, int stride);

  /** Each interleaving of a tile's halves rotates one bit of the row to the end of the index. */
  @Override
  public final void transposeRows(int[] rows, RowStore columns) {
    @SuppressWarnings("unchecked") // Both stores have one lane type.
    A output = ((NarrowRowStore<A>) columns).getValues();
    while (tiles.size() < 2) {
      tiles.add(createArray(TILE_ROW_COUNT * rowStride));
    }
    for (int from = 0; from < rows.length; from += TILE_ROW_COUNT) {
      int count = Math.min(TILE_ROW_COUNT, rows.length - from);
      gatherRows(rows, from, count, tiles.getFirst());
      int current = 0;
      for (int bit = 1; bit < TILE_ROW_COUNT; bit *= 2, current ^= 1) {
        interleaveHalves(tiles.get(current), tiles.get(current ^ 1));
      }
      A tile = tiles.get(current);
      int start = firstIndex + from;
      if (count == TILE_ROW_COUNT) {
        scatterLanes(tile, output, start, rows.length);
      } else {
        for (int lane = 0; lane < format.laneCount(); lane++) {
          System.arraycopy(tile, lane * TILE_ROW_COUNT, output, start + lane * rows.length, count);
        }
      }
    }
  }

  @Override
  public final void copyColumn(int lane, int count, long[] output) {
    long saturation = format.getSaturation();
    int first = firstIndex + lane * count;
    for (int index = 0; index < count; index++) {
      output[index] = widenValue(getElement(first + index), saturation);
    }
  }

  @Override
  public final void copyLane(
      int lane, int[] rows, int from, int to, long[] output, int step, int offset) {
    long saturation = format.getSaturation();
    for (int index = from; index < to; index++) {
      output[index * step + offset] = widenValue(getKey(rows[index], lane), saturation);
    }
  }

  /** Maps the value above {@code saturation} to UNREACHABLE. */
  private static long widenValue(long value, long saturation) {
    return value | (saturation - value) >> 63 >>> 1;
  }
}
