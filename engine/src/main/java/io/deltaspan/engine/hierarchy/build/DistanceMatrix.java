package io.deltaspan.engine.hierarchy.build;

import io.deltaspan.format.WeightFormat;
import java.util.Arrays;

/**
 * Upper bounds on the distances between the vertices of a {@link Region}, from a fixed number of
 * Bellman-Ford sweeps. Contraction preserves distances, so the bounds stay valid while the graph
 * changes. Entries have 32 bits: large weights are scaled down and rounded up, which can hide a
 * witness but never invent one.
 */
final class DistanceMatrix {
  private static final int WIDTH = MinPlusKernel.BLOCK_WIDTH;

  /** Two entries can be added without overflow. */
  private static final int INFINITY = (1 << 30) - 1;

  /** Scaling leaves the geometric mean of the weights at most this many bits. */
  private static final int MEAN_WEIGHT_BITS = 16;

  private static final int MAX_SHIFT = 33;

  private final RemainingGraph graph;
  private final Region region;
  private final int[][] blocks =
      new int[Math.ceilDiv(Region.MAX_SIZE, WIDTH)][Region.MAX_SIZE * WIDTH];
  private final int[] arcStarts = new int[Region.MAX_SIZE + 1];
  private final int[] arcOffsets = new int[Region.MAX_SIZE * Region.MAX_SIZE];
  private final int[] arcWeights = new int[arcOffsets.length];
  private int shift;

  DistanceMatrix(RemainingGraph graph, Region region) {
    this.graph = graph;
    this.region = region;
  }

  /** Returns an upper bound on the distance, or {@code UNREACHABLE}. */
  long getBound(int row, int column) {
    int entry = blocks[column / WIDTH][row * WIDTH + (column & (WIDTH - 1))];
    return entry == INFINITY ? WeightFormat.UNREACHABLE : (long) entry << shift;
  }

  /** Recomputes the matrix for the current vertices of the region. */
  void computeBounds(int sweepCount) {
    shift = selectShift();
    collectArcs();
    int rowCount = region.size;
    for (int firstColumn = 0; firstColumn < region.size; firstColumn += WIDTH) {
      int[] block = blocks[firstColumn / WIDTH];
      Arrays.fill(block, 0, rowCount * WIDTH, INFINITY);
      for (int column = firstColumn;
          column < Math.min(region.size, firstColumn + WIDTH);
          column++) {
        block[column * WIDTH + column - firstColumn] = 0;
      }
      for (int sweep = 0; sweep < sweepCount; sweep++) {
        for (int step = 0; step < rowCount; step++) {
          int row = sweep % 2 == 0 ? step : rowCount - 1 - step;
          MinPlusKernel.relaxRow(
              block, row * WIDTH, arcOffsets, arcWeights, arcStarts[row], arcStarts[row + 1]);
        }
      }
    }
  }

  private int selectShift() {
    ArcLists out = graph.outArcs;
    int bitSum = 0;
    for (int index = 0; index < region.innerCount; index++) {
      int vertex = region.innerVertices[index];
      if (out.sizes[vertex] > 0) {
        bitSum += Long.SIZE - Long.numberOfLeadingZeros(out.weights[out.starts[vertex]]);
      }
    }
    return Math.clamp(bitSum / Math.max(1, region.innerCount) - MEAN_WEIGHT_BITS, 0, MAX_SHIFT);
  }

  private void collectArcs() {
    ArcLists out = graph.outArcs;
    int[] rows = region.indexes;
    int arcCount = 0;
    for (int row = 0; row < region.size; row++) {
      int vertex = region.vertices[row];
      for (int arc = out.starts[vertex], end = arc + out.sizes[vertex]; arc < end; arc++) {
        int targetRow = rows[out.neighbors[arc]];
        arcOffsets[arcCount] = targetRow * WIDTH;
        arcWeights[arcCount] = scaleWeight(out.weights[arc]);
        arcCount += ~targetRow >>> 31;
      }
      if (graph.directed && graph.terminal[vertex]) {
        arcCount = collectTerminalArcs(vertex, arcCount);
      }
      arcStarts[row + 1] = arcCount;
    }
  }

  private int collectTerminalArcs(int terminal, int firstArc) {
    int arcCount = firstArc;
    for (int row = 0; row < region.size; row++) {
      int arc = graph.inArcs.findArc(region.vertices[row], terminal);
      if (arc >= 0) {
        arcOffsets[arcCount] = row * WIDTH;
        arcWeights[arcCount++] = scaleWeight(graph.inArcs.weights[arc]);
      }
    }
    return arcCount;
  }

  private int scaleWeight(long weight) {
    return (int) Math.min(INFINITY, -(-weight >> shift));
  }
}
