package io.deltaspan.engine.hierarchy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.deltaspan.common.Json;
import io.deltaspan.common.RadixSort;
import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.testing.TestGraph;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** A graph along a chain of derivations. Rows keep their numbers, also when they are closed. */
final class ChangingGraph {
  private final TestGraph original;
  private final List<Long> newHubIds = new ArrayList<>();
  private final Set<Long> closedIds = new HashSet<>();
  private final boolean hasWideBorders;
  private EdgeBatch edges;
  private TestSnapshot snapshot;

  ChangingGraph(TestGraph graph, TestSnapshot loaded) {
    this(graph, loaded, false);
  }

  /** Keeps the cells and hubs of {@code loaded}. {@code hasWideBorders} forces the pruning. */
  ChangingGraph(TestGraph graph, TestSnapshot loaded, boolean hasWideBorders) {
    this.hasWideBorders = hasWideBorders;
    original = graph;
    edges = graph.edges().mapColumns(long[]::clone);
    snapshot = loaded;
  }

  EdgeBatch getEdges() {
    return edges;
  }

  /** Returns the rows whose source {@code cell} owns. */
  int[] listRows(int cell) {
    return IntStream.range(0, edges.getEdgeCount())
        .filter(row -> findCell(edges.sources()[row]) == cell)
        .toArray();
  }

  int findCell(long vertexId) {
    return VertexAddress.getCellIndex(snapshot.addresses().get(vertexId));
  }

  void closeRow(int row) {
    closedIds.add(edges.edgeIds()[row]);
  }

  /** Gives {@code row} the weights and directions of {@code modelRow}, and opens it. */
  void copyWeights(int modelRow, int row) {
    closedIds.remove(edges.edgeIds()[row]);
    edges.weights()[row] = edges.weights()[modelRow];
    if (edges.arcCodes() != null) {
      edges.arcCodes()[row] = edges.arcCodes()[modelRow];
    }
  }

  /** Adds a row with the weights of {@code modelRow}, and with {@code edgeId} unless it is used. */
  void addRow(long sourceId, long targetId, int modelRow, long edgeId) {
    if (Arrays.stream(edges.edgeIds()).noneMatch(used -> used == edgeId)) {
      int row = edges.getEdgeCount();
      edges = edges.mapColumns(column -> Arrays.copyOf(column, row + 1));
      edges.sources()[row] = sourceId;
      edges.targets()[row] = targetId;
      edges.edgeIds()[row] = edgeId;
      copyWeights(modelRow, row);
    }
  }

  void promoteHub(long vertexId) {
    newHubIds.add(vertexId);
  }

  TestSnapshot deriveSnapshot() {
    snapshot = TestSnapshots.deriveSnapshot(createGraph(edges), snapshot, newHubIds, closedIds);
    if (hasWideBorders) {
      ObjectNode layout = (ObjectNode) Json.toTree(snapshot.layout());
      layout.put("boundary_vertex_count", 13 * snapshot.layout().vertexCount());
      return new TestSnapshot(
          Json.fromTree(layout, SnapshotLayout.class), snapshot.parts(), snapshot.addresses());
    }
    return snapshot;
  }

  /** Returns the open rows. A closed one becomes a loop at each end, so that no vertex is lost. */
  TestGraph buildOpenGraph() {
    int rowCount = edges.getEdgeCount();
    int[] closedRows =
        IntStream.range(0, rowCount)
            .filter(row -> closedIds.contains(edges.edgeIds()[row]))
            .toArray();
    int[] rows =
        IntStream.concat(IntStream.range(0, rowCount), Arrays.stream(closedRows)).toArray();
    EdgeBatch open = edges.mapColumns(column -> RadixSort.permute(column, rows));
    for (int index = 0; index < closedRows.length; index++) {
      open.targets()[closedRows[index]] = open.sources()[closedRows[index]];
      open.sources()[rowCount + index] = open.targets()[rowCount + index];
    }
    return createGraph(open);
  }

  private TestGraph createGraph(EdgeBatch rows) {
    return new TestGraph(rows, original.directed(), original.weightFormat());
  }
}
