package io.deltaspan.engine.hierarchy.customize;

import static io.deltaspan.engine.hierarchy.customize.FrontKernel.INFINITY;
import static io.deltaspan.engine.hierarchy.customize.FrontKernel.LANE_COUNT;
import static io.deltaspan.engine.hierarchy.customize.FrontKernel.TILE_HEIGHT;
import static io.deltaspan.engine.hierarchy.customize.FrontKernel.roundToVectors;

import io.deltaspan.engine.VectorSupport;
import java.util.Arrays;

/**
 * The memory of one thread's fronts, and the operations on a front, which its index in {@link
 * #memory} and its size identify.
 *
 * <p>A front has a matrix for each <em>side</em>. Side 0 holds the arcs that leave the row's
 * vertex. A directed graph also has side 1, with those that enter it. On the way up only the lower
 * triangles are valid, and hold the shortest paths over eliminated vertices. On the way down whole
 * matrices hold upper bounds on distances, and their diagonals are infinite.
 */
final class FrontMatrices {
  /** A sum of two weights below this is below infinity. */
  static final int WEIGHT_LIMIT = 1 << 29;

  /** A longer row applies only the arcs without a witness so far, the lightest first. */
  private static final int MAX_DENSE_LENGTH = 32;

  /** A round applies the arcs up to this multiple of the lightest; each further round one more. */
  private static final long FIRST_ROUND_FACTOR = 3;

  /** The columns of {@link FrontKernel#multiplySparse}. */
  private static final int PANEL_WIDTH = 4 * LANE_COUNT;

  /** Starts a cache line, if the array starts a G1 region and has a compact header. */
  private static final int USED_BITS = 13;

  final int[] memory;

  /** The index of the first matrix. */
  final int stackStart;

  private final int sideCount;
  private final int rowLength;

  /** A row for each side, with the shortest witness of each arc of the current vertex. */
  private final int firstBounds;

  /** A row with the arcs that {@link #boundByLightArcs} has not applied yet. */
  private final int pendingWeights;

  private final int laneMap;

  /** Zeros precede this index, and infinities follow. */
  private final int firstInfinity;

  /** Pairs of a column and a weight. */
  private final int[] appliedArcs;

  FrontMatrices(int sideCount, int maxSize, int stackLength) {
    this.sideCount = sideCount;
    rowLength = roundToVectors(maxSize) + PANEL_WIDTH;
    firstBounds = USED_BITS + LANE_COUNT;
    pendingWeights = firstBounds + 2 * rowLength;
    laneMap = pendingWeights + rowLength;
    firstInfinity = laneMap + 2 * rowLength;
    stackStart = firstInfinity + LANE_COUNT;
    int length = Math.addExact(stackStart + PANEL_WIDTH, stackLength);
    int alignedLength = VectorSupport.ALIGNED_ARRAY_BYTES / Integer.BYTES;
    memory = new int[length < alignedLength / 256 ? length : Math.max(length, alignedLength)];
    Arrays.fill(memory, firstInfinity, stackStart, INFINITY);
    appliedArcs = new int[2 * rowLength];
  }

  /** An odd number of cache lines spreads a column over all sets of the cache. */
  static int getStride(int size) {
    return size <= 112 ? roundToVectors(size) : ((size + 15) & -16) | 16;
  }

  /** Returns the length of one side. */
  static int getArea(int size) {
    return ((size + TILE_HEIGHT - 1) & -TILE_HEIGHT) * getStride(size);
  }

  void clearFront(int front, int size) {
    for (int side = 0; side < sideCount; side++) {
      FrontKernel.clearTriangle(memory, front + side * getArea(size), getStride(size), size);
    }
  }

  /** Adds to the first {@code rowCount} rows the paths over those from {@code firstPivot} on. */
  void eliminatePivots(int front, int size, int firstPivot, int rowCount) {
    int stride = getStride(size);
    int otherSide = (sideCount - 1) * getArea(size);
    for (int row = (rowCount - 1) & -TILE_HEIGHT; row >= 0; row -= TILE_HEIGHT) {
      int pivot = Math.max(firstPivot, row + TILE_HEIGHT);
      if (pivot < rowCount) {
        relaxTiles(front, front + otherSide, stride, row, pivot, rowCount - pivot);
        if (sideCount > 1) {
          relaxTiles(front + otherSide, front, stride, row, pivot, rowCount - pivot);
        }
      }
      if (row + TILE_HEIGHT > firstPivot) {
        relaxDiagonal(
            front + row * stride, otherSide, stride, row, firstPivot - row, rowCount - row);
      }
    }
  }

  /** Of the four rows from {@code row}, those in {@code [firstPivot, endPivot)} are pivots. */
  private void relaxDiagonal(
      int tile, int otherSide, int stride, int row, int firstPivot, int endPivot) {
    int floor3 = INFINITY & ((endPivot - 4) >> 31);
    int floor2 = INFINITY & (((endPivot - 3) | (2 - firstPivot)) >> 31);
    int floor1 = INFINITY & (((endPivot - 2) | (1 - firstPivot)) >> 31);
    int out = tile + row;
    int in = out + otherSide;
    int out32 = memory[out + 3 * stride + 2] | floor3;
    int out31 = memory[out + 3 * stride + 1] | floor3;
    int out30 = memory[out + 3 * stride] | floor3;
    int in32 = memory[in + 3 * stride + 2] | floor3;
    int in31 = memory[in + 3 * stride + 1] | floor3;
    int in30 = memory[in + 3 * stride] | floor3;
    int out21 = Math.min(memory[out + 2 * stride + 1], in32 + out31) | floor2;
    int out20 = Math.min(memory[out + 2 * stride], in32 + out30) | floor2;
    int in21 = Math.min(memory[in + 2 * stride + 1], out32 + in31) | floor2;
    int in20 = Math.min(memory[in + 2 * stride], out32 + in30) | floor2;
    int out10 = Math.min(memory[out + stride], Math.min(in31 + out30, in21 + out20)) | floor1;
    int in10 = Math.min(memory[in + stride], Math.min(out31 + in30, out21 + in20)) | floor1;
    FrontKernel.relaxDiagonal(memory, tile, stride, row + 2, in32, in31, in30, in21, in20, in10);
    if (sideCount > 1) {
      FrontKernel.relaxDiagonal(
          memory, tile + otherSide, stride, row + 2, out32, out31, out30, out21, out20, out10);
    }
  }

  private void relaxTiles(int matrix, int reverse, int stride, int row, int pivot, int count) {
    int tile = matrix + row * stride;
    int lanes = matrix + pivot * stride;
    int multipliers = reverse + pivot * stride + row;
    int column = 0;
    for (; column + LANE_COUNT <= row; column += 2 * LANE_COUNT) {
      FrontKernel.relaxWideTile(memory, tile + column, stride, lanes + column, multipliers, count);
    }
    if (column <= row) {
      FrontKernel.relaxTile(memory, tile + column, stride, lanes + column, multipliers, count);
    }
  }

  /** Appends the lower triangle's rows {@code [firstRow, endRow)}, and returns the new end. */
  int saveRows(int front, int size, int firstRow, int endRow, int[] output, int end) {
    int stride = getStride(size);
    for (int row = firstRow; row != endRow; row++) {
      FrontKernel.copyRow(memory, front + row * stride, output, end, row);
      end += row;
      if (sideCount > 1) {
        FrontKernel.copyRow(memory, front + getArea(size) + row * stride, output, end, row);
        end += row;
      }
    }
    return end;
  }

  /** {@code columns} has, from {@code first}, the parent's column of each outer vertex. */
  void addToParent(
      int parent, int parentSize, int child, int childSize, int[] columns, int first, int count) {
    FrontKernel.fillInfinity(memory, laneMap, parentSize);
    for (int column = 0; column != count; column++) {
      memory[laneMap + columns[first + column]] = column;
    }
    int childStride = getStride(childSize);
    for (int column = 0; column < count - 1; ) {
      int parentColumn = columns[first + column] & -LANE_COUNT;
      for (int side = 0; side != sideCount; side++) {
        FrontKernel.addToParent(
            memory,
            parent + side * getArea(parentSize) + parentColumn,
            getStride(parentSize),
            child + side * getArea(childSize) + (column + 1) * childStride + column,
            childStride,
            laneMap + parentColumn,
            column,
            columns,
            first + column + 1,
            first + count);
      }
      column = skipColumns(columns, first + column, first + count, parentColumn) - first;
    }
  }

  /** The parameters are those of {@link #addToParent}. */
  void copyToChild(
      int parent, int parentSize, int child, int childSize, int[] columns, int first, int count) {
    System.arraycopy(columns, first, memory, laneMap, count);
    for (int column = 0; column < count; ) {
      int childColumn = column & -LANE_COUNT;
      int parentColumn = columns[first + column];
      for (int side = 0; side != sideCount; side++) {
        FrontKernel.copyToChild(
            memory,
            parent + side * getArea(parentSize) + parentColumn,
            getStride(parentSize),
            child + side * getArea(childSize) + childColumn,
            getStride(childSize),
            laneMap + childColumn,
            parentColumn,
            columns,
            first,
            first + count);
      }
      int end = first + Math.min(count, childColumn + LANE_COUNT);
      column = skipColumns(columns, first + column, end, parentColumn) - first;
    }
  }

  /** Returns the first entry beyond the vector that starts at {@code parentColumn}. */
  private static int skipColumns(int[] columns, int entry, int end, int parentColumn) {
    if (columns[end - 1] < parentColumn + LANE_COUNT) {
      return end;
    }
    while (columns[entry] < parentColumn + LANE_COUNT) {
      entry++;
    }
    return entry;
  }

  /**
   * Extends one side of the distances among the earlier vertices to the vertex {@code row}.
   * Distances are stored as at least 1, so that a witness starts with a strictly lighter arc, and
   * two arcs cannot be each other's witness.
   *
   * @param first the index in {@code weights} of the vertex's arcs on that side
   */
  void extendDistances(int front, int size, int side, int row, int[] weights, int first) {
    int stride = getStride(size);
    int matrix = front + side * getArea(size);
    int bounds = firstBounds + side * rowLength;
    if (row > MAX_DENSE_LENGTH) {
      boundByLightArcs(bounds, matrix, stride, row, weights, first);
    } else {
      int column = 0;
      for (; column + LANE_COUNT < row; column += 2 * LANE_COUNT) {
        FrontKernel.multiplyWideDense(
            memory, bounds + column, weights, first, matrix + column, stride, row);
      }
      if (column < row) {
        FrontKernel.multiplyDense(
            memory, bounds + column, weights, first, matrix + column, stride, row);
      }
    }
    int ownRow = matrix + row * stride;
    FrontKernel.storeDistances(
        memory, ownRow, bounds, weights, first, firstInfinity - row, row, USED_BITS);
    int column = front + (sideCount - 1 - side) * getArea(size) + row;
    for (int end = column + row * stride; column != end; column += stride) {
      memory[column] = memory[ownRow++];
    }
  }

  /** Applies arcs in rounds of growing weights. One with a witness cannot lower any bound. */
  private void boundByLightArcs(
      int bounds, int matrix, int stride, int length, int[] weights, int first) {
    FrontKernel.fillInfinity(memory, bounds, length);
    System.arraycopy(weights, first, memory, pendingWeights, length);
    FrontKernel.fillInfinity(memory, pendingWeights + length, LANE_COUNT);
    for (int round = 0; ; round++) {
      int lightest = FrontKernel.findLightestArc(memory, bounds, pendingWeights, length);
      if (lightest == INFINITY) {
        return;
      }
      int limit = (int) Math.min(INFINITY, (FIRST_ROUND_FACTOR + round) * lightest + 1);
      int arcCount = takePendingArcs(bounds, length, limit);
      for (int column = 0; column < length; column += PANEL_WIDTH) {
        FrontKernel.multiplySparse(
            memory, bounds + column, matrix + column, stride, appliedArcs, arcCount);
      }
    }
  }

  /**
   * Appends a row with the arcs that are lighter than their bounds plus {@code margin}. The bounds
   * are those of the last {@link #extendDistances} on each side.
   *
   * @param first the index in {@code weights} of the arcs of side 0, which those of side 1 follow
   */
  void keepArcs(int[] weights, int first, int length, int margin, KeptArcs output) {

    output.reserveEntries(length);
    int[] codes = output.codes;
    int[] keptWeights = output.weights;
    int entry = output.getEntryCount();
    for (int offset = 0; offset < length; offset += Long.SIZE) {
      int width = Math.min(Long.SIZE, length - offset);
      int outRow = first + offset;
      int inRow = outRow + length;
      long outBits =
          FrontKernel.findLighterArcs(
              memory, firstBounds + offset, weights, outRow, width, margin, INFINITY);
      long inBits =
          sideCount == 1
              ? 0
              : FrontKernel.findLighterArcs(
                  memory,
                  firstBounds + rowLength + offset,
                  weights,
                  inRow,
                  width,
                  margin,
                  INFINITY);
      for (long bits = outBits | inBits; bits != 0; bits &= bits - 1, entry++) {
        int lane = Long.numberOfTrailingZeros(bits);
        int sides = (int) ((outBits >>> lane & 1) + 2 * (inBits >>> lane & 1));
        codes[entry] = (offset + lane) << KeptArcs.SIDE_BITS | sides;
        keptWeights[sideCount * entry] = weights[outRow + lane];
        if (sideCount > 1) {
          keptWeights[2 * entry + 1] = weights[inRow + lane];
        }
      }
    }
    output.starts[++output.rowCount] = entry;
  }

  /** Replaces the bounds of {@link #keepArcs} with the distances of {@code row}. */
  void boundByDistances(int front, int size, int side, int row) {
    int distances = front + side * getArea(size) + row * getStride(size);
    FrontKernel.copyRow(memory, distances, memory, firstBounds + side * rowLength, row);
  }

  /**
   * Moves the arcs below their bounds and {@code limit} to {@link #appliedArcs}, and counts them.
   */
  private int takePendingArcs(int bounds, int length, int limit) {
    int count = 0;
    for (int offset = 0; offset < length; offset += Long.SIZE) {
      int width = Math.min(Long.SIZE, length - offset);
      long bits =
          FrontKernel.findLighterArcs(
              memory, bounds + offset, memory, pendingWeights + offset, width, 0, limit);
      for (; bits != 0; bits &= bits - 1, count++) {
        int column = offset + Long.numberOfTrailingZeros(bits);
        appliedArcs[2 * count] = column;
        appliedArcs[2 * count + 1] = memory[pendingWeights + column];
        memory[pendingWeights + column] = INFINITY;
      }
    }
    return count;
  }

  /**
   * Returns whether {@link #extendDistances} saw a finite weight near {@link #WEIGHT_LIMIT} or
   * above it since the last call. If not, no sum of two reached infinity.
   */
  boolean pollSaturation() {
    int bits = 0;
    for (int lane = USED_BITS; lane < USED_BITS + LANE_COUNT; lane++) {
      bits |= memory[lane];
      memory[lane] = 0;
    }
    return (bits & WEIGHT_LIMIT) != 0;
  }
}
