package io.deltaspan.engine.hierarchy.customize;

import io.deltaspan.format.index.FrontTree;
import io.deltaspan.format.snapshot.CellLayout;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/**
 * Translates between a graph's local indexes, the plan indexes of a {@link FrontTree}, and the
 * local indexes of the top, which keep the graph's order.
 *
 * @param planIndexes by local index; -1 for a ghost
 * @param localIndexes by plan index
 * @param topIndexes by local index, for the top's vertices and the ghosts
 * @param topVertices the inverse of {@code topIndexes}
 */
record VertexNumbering(int[] planIndexes, int[] localIndexes, int[] topIndexes, int[] topVertices) {
  /** Returns nothing unless {@code fronts} has these vertices, and only interior ones as pivots. */
  static Optional<VertexNumbering> create(
      CellLayout layout, IntUnaryOperator plannedIndexes, FrontTree fronts) {
    int vertexCount = layout.getFirstGhost();
    if (fronts.localIndexes.length != vertexCount) {
      return Optional.empty();
    }
    int[] planIndexOfPlanned = new int[vertexCount];
    for (int index = 0; index < vertexCount; index++) {
      planIndexOfPlanned[fronts.localIndexes[index]] = index;
    }
    int[] planIndexes = new int[layout.getLocalCount()];
    int[] localIndexes = new int[vertexCount];
    Arrays.fill(planIndexes, vertexCount, planIndexes.length, -1);
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      planIndexes[vertex] = planIndexOfPlanned[plannedIndexes.applyAsInt(vertex)];
      localIndexes[planIndexes[vertex]] = vertex;
    }
    int[] topIndexes = new int[planIndexes.length];
    int[] topVertices = new int[planIndexes.length - fronts.getPivotCount()];
    for (int vertex = 0, count = 0; vertex < planIndexes.length; vertex++) {
      if (planIndexes[vertex] < fronts.topCount) {
        topIndexes[vertex] = count;
        topVertices[count++] = vertex;
      } else if (vertex < layout.boundaryCount() || vertex >= layout.firstHub()) {
        return Optional.empty();
      }
    }
    return Optional.of(new VertexNumbering(planIndexes, localIndexes, topIndexes, topVertices));
  }
}
