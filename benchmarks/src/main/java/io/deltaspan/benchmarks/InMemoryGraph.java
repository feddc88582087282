package io.deltaspan.benchmarks;

import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.testing.TestGraph;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A graph without coordinates. Its districts grow by breadth-first search in both directions. */
final class InMemoryGraph implements BaseGraph {
  private static final int BLOCK_EDGE_COUNT = 1 << 18;
  private static final int MIN_DISTRICT_COUNT = 16;

  /** No search continues from a vertex with more edges, since that may be a hub. */
  private static final int MAX_LOCAL_DEGREE = 32;

  private final TestGraph graph;
  private final long seed;
  private final long[] vertexIds;

  /** The index of the source of row r is at 2r, and that of its target at 2r + 1. */
  private final int[] endpoints;

  private final int[] incidenceStarts;

  /** The positions in {@link #endpoints}, grouped by vertex. */
  private final int[] incidences;

  /** The district of each vertex; 0 if no search has reached it. */
  private final int[] districts;

  InMemoryGraph(TestGraph graph, long seed) {
    this.graph = graph;
    this.seed = seed;
    EdgeBatch edges = graph.edges();
    Arrays.parallelSetAll(edges.edgeIds(), row -> row);
    vertexIds = graph.listVertexIds();
    endpoints = new int[2 * edges.getEdgeCount()];
    Arrays.parallelSetAll(
        endpoints,
        position ->
            findIndex((position % 2 == 0 ? edges.sources() : edges.targets())[position / 2]));
    incidenceStarts = new int[vertexIds.length + 1];
    for (int vertex : endpoints) {
      incidenceStarts[vertex]++;
    }
    Arrays.parallelPrefix(incidenceStarts, Integer::sum);
    incidences = new int[endpoints.length];
    for (int position = 0; position < endpoints.length; position++) {
      incidences[--incidenceStarts[endpoints[position]]] = position;
    }
    districts = growDistricts();
  }

  private int[] growDistricts() {
    int[] labels = new int[vertexIds.length];
    int districtCount = Math.max(MIN_DISTRICT_COUNT, vertexIds.length / DISTRICT_VERTEX_COUNT);
    IntArrayList queue = IntArrayList.toList(drawIndexes(~seed, districtCount));
    queue.forEach((int center) -> labels[center] = center + 1);
    for (int head = 0; head < queue.size(); head++) {
      int vertex = queue.getInt(head);
      for (int position : listLocalIncidences(vertex)) {
        int neighbor = endpoints[position ^ 1];
        if (labels[neighbor] == 0) {
          labels[neighbor] = labels[vertex];
          queue.add(neighbor);
        }
      }
    }
    return labels;
  }

  private int[] listLocalIncidences(int vertex) {
    int start = incidenceStarts[vertex];
    int end = incidenceStarts[vertex + 1];
    return end - start > MAX_LOCAL_DEGREE ? new int[0] : Arrays.copyOfRange(incidences, start, end);
  }

  private int findIndex(long vertexId) {
    return Arrays.binarySearch(vertexIds, vertexId);
  }

  private IntStream drawIndexes(long streamSeed, int count) {
    return new SplittableRandom(streamSeed)
        .ints(0, vertexIds.length)
        .distinct()
        .limit(Math.min(count, vertexIds.length));
  }

  @Override
  public WeightFormat getWeightFormat() {
    return graph.weightFormat();
  }

  @Override
  public long getEdgeCount() {
    return graph.edges().getEdgeCount();
  }

  @Override
  public int getBlockCount() {
    return Math.ceilDiv(graph.edges().getEdgeCount(), BLOCK_EDGE_COUNT);
  }

  @Override
  public EdgeBatch readBlock(int blockIndex) {
    int start = blockIndex * BLOCK_EDGE_COUNT;
    return graph.edges().copyRange(start, (int) Math.min(getEdgeCount(), start + BLOCK_EDGE_COUNT));
  }

  @Override
  public Edge readEdge(long edgeId) {
    return Edge.readRow(graph.edges(), (int) edgeId);
  }

  @Override
  public TestGraph readGraph() {
    return graph;
  }

  @Override
  public List<String> drawVertices(int count) {
    return drawIndexes(seed, count).mapToObj(index -> Long.toString(vertexIds[index])).toList();
  }

  @Override
  public long findDistrict(long vertexId) {
    return districts[findIndex(vertexId)];
  }

  @Override
  public List<List<Edge>> findEdges(List<Neighborhood> neighborhoods) {
    return neighborhoods.stream().map(this::searchNeighborhood).toList();
  }

  private List<Edge> searchNeighborhood(Neighborhood neighborhood) {
    IntArrayList queue = IntArrayList.of(findIndex(neighborhood.centerId()));
    IntSet visited = new IntOpenHashSet(queue);
    IntSet rows = new IntLinkedOpenHashSet();
    for (int head = 0; head < queue.size() && rows.size() < neighborhood.edgeCount(); head++) {
      for (int position : listLocalIncidences(queue.getInt(head))) {
        rows.add(position / 2);
        if (visited.add(endpoints[position ^ 1])) {
          queue.add(endpoints[position ^ 1]);
        }
      }
    }
    return rows.intStream().limit(neighborhood.edgeCount()).mapToObj(this::readEdge).toList();
  }
}
