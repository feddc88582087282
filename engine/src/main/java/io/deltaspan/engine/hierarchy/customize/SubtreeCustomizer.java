package io.deltaspan.engine.hierarchy.customize;

import static io.deltaspan.engine.hierarchy.customize.FrontMatrices.getArea;
import static io.deltaspan.engine.hierarchy.customize.FrontMatrices.getStride;

import io.deltaspan.format.index.FrontTree;
import it.unimi.dsi.fastutil.ints.IntArrays;
import org.jspecify.annotations.Nullable;

/**
 * Selects the arcs of one root's subtree at a time: a customizable contraction hierarchy (Dibbelt,
 * Strasser and Wagner, 2016) on dense fronts. The upward pass gives every pivot an arc to each
 * earlier column. The downward pass computes distances, and keeps the arcs without a witness.
 */
final class SubtreeCustomizer {
  /** Why a customization stopped. */
  enum Failure {
    /** An edge joins vertices that share no front. */
    UNPLANNED_EDGE,
    /** A weight or a sum does not fit in a lane. */
    SATURATED,
    /** The top has too many edges for its contraction to be cheap. */
    DENSE_TOP
  }

  private final FrontTree fronts;
  private final PivotEdges edges;
  private final LaneWeights weights;
  private final int sideCount;
  private final FrontMatrices matrices;

  /** By front: the index of its matrices on the stack, and the end of its subtree's pivots. */
  private final int[] offsets;

  private final int[] pivotEnds;

  /** By plan index: its column in the last front that has it. */
  private final int[] columns;

  /** A stack of the pivots' rows, which the upward pass pushes and the downward pass pops. */
  private int[] rows = new int[0];

  private int rowsEnd;

  SubtreeCustomizer(FrontTree fronts, PivotEdges edges, LaneWeights weights, int sideCount) {
    this.fronts = fronts;
    this.edges = edges;
    this.weights = weights;
    this.sideCount = sideCount;
    offsets = new int[fronts.getFrontCount()];
    pivotEnds = new int[offsets.length];
    columns = new int[fronts.localIndexes.length];
    int maxSize = 0;
    int stackLength = 0;
    for (int front = 0; front < offsets.length; front++) {
      int parent = fronts.parents[front];
      if (parent != FrontTree.NO_PARENT) {
        offsets[front] = offsets[parent] + sideCount * getArea(fronts.getSize(parent));
      }
      int size = fronts.getSize(front);
      maxSize = Math.max(maxSize, size);
      stackLength = Math.max(stackLength, Math.addExact(offsets[front], sideCount * getArea(size)));
    }
    matrices = new FrontMatrices(sideCount, maxSize, stackLength);
  }

  /**
   * Appends to {@code output} a row for each outer vertex of {@code root}, and for each pivot of
   * the fronts {@code [root, endFront)}.
   */
  @Nullable Failure customizeSubtree(int root, int endFront, KeptArcs output) {
    int outerCount = fronts.outerCounts[root];
    long rowsLength = FrontKernel.LANE_COUNT + 2L * countEntries(0, outerCount);
    for (int front = root; front < endFront; front++) {
      rowsLength += countEntries(fronts.outerCounts[front], fronts.getSize(front));
    }
    rows = IntArrays.grow(rows, Math.toIntExact(rowsLength), 0);
    rowsEnd = 0;
    for (int front = endFront - 1; front >= root; front--) {
      if (!customizeUpward(front)) {
        return Failure.UNPLANNED_EDGE;
      }
    }
    reduceRoot(root, output);
    for (int front = root; front < endFront; front++) {
      customizeDownward(front, output);
    }
    return matrices.pollSaturation() ? Failure.SATURATED : null;
  }

  private int countEntries(int firstRow, int endRow) {
    return sideCount * ((endRow - firstRow) * (firstRow + endRow - 1) / 2);
  }

  /** Returns whether all edges of the front's pivots have an entry. Its children are done. */
  private boolean customizeUpward(int front) {
    int size = fronts.getSize(front);
    int outerCount = fronts.outerCounts[front];
    int matrix = matrices.stackStart + offsets[front];
    if (pivotEnds[front] == 0) {
      beginFront(front, fronts.firstPivots[front + 1]);
    }
    if (!addEdges(front, matrix, size)) {
      return false;
    }
    matrices.eliminatePivots(matrix, size, outerCount, size);
    rowsEnd = matrices.saveRows(matrix, size, outerCount, size, rows, rowsEnd);
    int parent = fronts.parents[front];
    if (parent != FrontTree.NO_PARENT) {
      if (pivotEnds[parent] == 0) {
        beginFront(parent, pivotEnds[front]);
      }
      matrices.addToParent(
          matrices.stackStart + offsets[parent],
          fronts.getSize(parent),
          matrix,
          size,
          fronts.parentColumns,
          fronts.starts[front],
          outerCount);
    }
    return true;
  }

  private void beginFront(int front, int pivotEnd) {
    pivotEnds[front] = pivotEnd;
    matrices.clearFront(matrices.stackStart + offsets[front], fronts.getSize(front));
  }

  private boolean addEdges(int front, int matrix, int size) {
    int[] vertices = fronts.vertices;
    int[] memory = matrices.memory;
    int start = fronts.starts[front];
    for (int column = 0; column != size; column++) {
      columns[vertices[start + column]] = start + column;
    }
    int stride = getStride(size);
    int area = getArea(size);
    int row = matrix + fronts.outerCounts[front] * stride;
    for (int pivot = fronts.firstPivots[front]; pivot != fronts.firstPivots[front + 1]; pivot++) {
      for (int entry = edges.starts[pivot], end = edges.starts[pivot + 1]; entry != end; entry++) {
        int code = edges.entries[2 * entry];
        int column = columns[code >> 1] - start;
        if (Integer.compareUnsigned(column, size) >= 0 || vertices[start + column] != code >> 1) {
          return false;
        }
        int index = row + (code & 1) * area + column;
        memory[index] = Math.min(memory[index], weights.values()[edges.entries[2 * entry + 1]]);
      }
      row += stride;
    }
    return true;
  }

  /** Turns the outer part of a root into distances, and keeps the entries that equal them. */
  private void reduceRoot(int root, KeptArcs output) {
    int size = fronts.getSize(root);
    int outerCount = fronts.outerCounts[root];
    int matrix = matrices.stackStart;
    int direct = rowsEnd;
    int first = matrices.saveRows(matrix, size, 0, outerCount, rows, direct);
    matrices.eliminatePivots(matrix, size, 0, outerCount);
    var _ = matrices.saveRows(matrix, size, 0, outerCount, rows, first);
    int margin = Math.max(1, getMargin(root));
    for (int row = 0; row < outerCount; direct += sideCount * row, row++) {
      for (int side = 0; side < sideCount; side++, first += row) {
        matrices.extendDistances(matrix, size, side, row, rows, first);
        matrices.boundByDistances(matrix, size, side, row);
      }
      matrices.keepArcs(rows, direct, row, margin, output);
    }
  }

  private void customizeDownward(int front, KeptArcs output) {
    int size = fronts.getSize(front);
    int outerCount = fronts.outerCounts[front];
    int matrix = matrices.stackStart + offsets[front];
    int parent = fronts.parents[front];
    if (parent != FrontTree.NO_PARENT) {
      matrices.copyToChild(
          matrices.stackStart + offsets[parent],
          fronts.getSize(parent),
          matrix,
          size,
          fronts.parentColumns,
          fronts.starts[front],
          outerCount);
    }
    rowsEnd -= countEntries(outerCount, size);
    int margin = getMargin(front);
    for (int row = outerCount, first = rowsEnd; row != size; first += sideCount * row, row++) {
      for (int side = 0; side != sideCount; side++) {
        matrices.extendDistances(matrix, size, side, row, rows, first + side * row);
      }
      matrices.keepArcs(rows, first, row, margin, output);
    }
  }

  /** Exceeds the rounding error of any path over the pivots of a front's subtree. */
  private int getMargin(int front) {
    return weights.rounded() ? pivotEnds[front] - fronts.firstPivots[front] + 2 : 0;
  }
}
