package io.deltaspan.ingest.derive;

import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.ingest.derive.AddedEdge.Endpoint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Gives each new vertex a cell. A breadth-first search from the base's vertices puts it in the cell
 * of its nearest neighbor. What that does not reach, or what would make a cell too large, goes to
 * the cells with the fewest vertices. A new vertex of high degree becomes a hub.
 */
final class VertexPlacer {
  /** The contraction treats a vertex with more arcs like a hub. */
  static final int MAX_ORDINARY_DEGREE = 256;

  private static final int MIN_CAPACITY = 1024;

  private final SortedMap<Long, List<Endpoint>> neighborsOfVertex = new TreeMap<>();
  private final Map<Long, Endpoint> vertices = new HashMap<>();
  private final Deque<Endpoint> queue = new ArrayDeque<>();
  private final int[] addedCounts;
  private final int capacity;
  private int hubCount;

  /** Places the endpoints of {@code edges} that have no cell. */
  VertexPlacer(SnapshotLayout layout, HubPromotions promotions, List<AddedEdge> edges) {
    for (AddedEdge edge : edges) {
      addNeighbor(edge.source(), edge.target());
      addNeighbor(edge.target(), edge.source());
    }
    int cellCount = layout.countCells();
    addedCounts = new int[cellCount];
    capacity =
        (int)
            Math.max(
                MIN_CAPACITY, (layout.vertexCount() / 2 + 2L * vertices.size()) / cellCount + 1);
    hubCount = layout.hubCount() + promotions.vertexIds().length;
    neighborsOfVertex.forEach(
        (id, neighbors) -> {
          if (neighbors.size() > MAX_ORDINARY_DEGREE) {
            vertices.put(id, getVertex(id).withLocation(hubCount % cellCount, hubCount++));
          } else {
            neighbors.stream()
                .filter(other -> other.cell() != Endpoint.NONE && !other.isHub())
                .forEach(other -> placeVertex(id, other.cell()));
          }
        });
    extendRegions();
    PriorityQueue<Integer> cells =
        new PriorityQueue<>(
            Comparator.<Integer>comparingInt(
                    cell -> layout.cellVertexCounts()[cell] + addedCounts[cell])
                .thenComparingInt(cell -> cell));
    IntStream.range(0, cellCount).forEach(cells::add);
    // Small components stay in one cell until it is full, so that few cells change.
    int cell = cells.remove();
    for (long id : neighborsOfVertex.keySet()) {
      while (addedCounts[cell] >= capacity) {
        cell = cells.remove();
      }
      placeVertex(id, cell);
      extendRegions();
    }
  }

  Collection<Endpoint> listVertices() {
    return vertices.values();
  }

  /** Returns {@code endpoint} with its cell, if it is new. */
  Endpoint locateEndpoint(Endpoint endpoint) {
    Endpoint placed = vertices.getOrDefault(endpoint.vertexId(), endpoint);
    return endpoint.withLocation(placed.cell(), placed.hubIndex());
  }

  private void addNeighbor(Endpoint vertex, Endpoint neighbor) {
    if (vertex.cell() == Endpoint.NONE) {
      vertices.putIfAbsent(vertex.vertexId(), vertex);
      neighborsOfVertex.computeIfAbsent(vertex.vertexId(), _ -> new ArrayList<>(2)).add(neighbor);
    }
  }

  private Endpoint getVertex(long id) {
    return Objects.requireNonNull(vertices.get(id));
  }

  private void placeVertex(long id, int cell) {
    if (getVertex(id).cell() == Endpoint.NONE && addedCounts[cell] < capacity) {
      addedCounts[cell]++;
      vertices.put(id, getVertex(id).withLocation(cell, Endpoint.NONE));
      queue.add(getVertex(id));
    }
  }

  private void extendRegions() {
    for (Endpoint vertex = queue.poll(); vertex != null; vertex = queue.poll()) {
      for (Endpoint neighbor : Objects.requireNonNull(neighborsOfVertex.get(vertex.vertexId()))) {
        if (neighbor.cell() == Endpoint.NONE) {
          placeVertex(neighbor.vertexId(), vertex.cell());
        }
      }
    }
  }
}
