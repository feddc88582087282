package io.deltaspan.benchmarks;

import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.tables.generate.GraphGenerator;
import io.deltaspan.tables.generate.VertexLattice;
import io.deltaspan.testing.TestGraph;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A generated graph whose districts are squares. It holds no edges, so any scale fits. */
final class LatticeGraph implements BaseGraph {
  private final Workload workload;
  private final GraphGenerator generator;
  private final VertexLattice lattice;
  private final int districtWidth;

  /** The first edge id of each block, and then the edge count. */
  private final long[] blockStarts;

  LatticeGraph(Workload workload) {
    this.workload = workload;
    generator =
        GraphGenerator.create(workload.model, workload.options.scale, workload.options.seed);
    lattice = new VertexLattice(workload.options.scale, workload.options.seed);
    districtWidth = Math.min((int) Math.sqrt(DISTRICT_VERTEX_COUNT), lattice.getWidth() / 4);
    blockStarts = new long[getBlockCount() + 1];
    Arrays.parallelSetAll(
        blockStarts, block -> block == 0 ? 0 : generator.generateBlock(block - 1).getEdgeCount());
    Arrays.parallelPrefix(blockStarts, Long::sum);
  }

  @Override
  public WeightFormat getWeightFormat() {
    return generator.getWeightFormat();
  }

  @Override
  public long getEdgeCount() {
    return blockStarts[getBlockCount()];
  }

  @Override
  public int getBlockCount() {
    return generator.getBlockCount();
  }

  @Override
  public EdgeBatch readBlock(int blockIndex) {
    EdgeBatch edges = generator.generateBlock(blockIndex);
    Arrays.setAll(edges.edgeIds(), row -> blockStarts[blockIndex] + row);
    return edges;
  }

  @Override
  public Edge readEdge(long edgeId) {
    int position = Arrays.binarySearch(blockStarts, edgeId);
    int blockIndex = position >= 0 ? position : -position - 2;
    return Edge.readRow(readBlock(blockIndex), (int) (edgeId - blockStarts[blockIndex]));
  }

  @Override
  public TestGraph readGraph() throws IOException {
    return workload.readGraph();
  }

  @Override
  public List<String> drawVertices(int count) {
    return LongStream.of(generator.drawDepots(Math.min(count, 1 << (workload.options.scale - 3))))
        .mapToObj(Long::toString)
        .toList();
  }

  @Override
  public long findDistrict(long vertexId) {
    return getDistrict(lattice.getX(vertexId), lattice.getY(vertexId));
  }

  private long getDistrict(int x, int y) {
    return (long) (y / districtWidth) * lattice.getWidth() + x / districtWidth;
  }

  /** Generates the graph once for all {@code neighborhoods}. */
  @Override
  public List<List<Edge>> findEdges(List<Neighborhood> neighborhoods) {
    Long2ObjectMap<IntArrayList> indexesByDistrict = indexByDistrict(neighborhoods);
    List<Queue<Edge>> candidates =
        Stream.<Queue<Edge>>generate(ConcurrentLinkedQueue::new)
            .limit(neighborhoods.size())
            .toList();
    IntArrayList noIndexes = new IntArrayList();
    IntStream.range(0, getBlockCount())
        .parallel()
        .mapToObj(this::readBlock)
        .forEach(
            edges -> {
              for (int row = 0; row < edges.getEdgeCount(); row++) {
                IntArrayList indexes =
                    indexesByDistrict.getOrDefault(findDistrict(edges.sources()[row]), noIndexes);
                for (int position = 0; position < indexes.size(); position++) {
                  Neighborhood neighborhood = neighborhoods.get(indexes.getInt(position));
                  Edge edge = Edge.readRow(edges, row);
                  if (measureDistance(neighborhood, edge) <= getRadius(neighborhood)) {
                    candidates.get(indexes.getInt(position)).add(edge);
                  }
                }
              }
            });
    return IntStream.range(0, neighborhoods.size())
        .mapToObj(
            index ->
                candidates.get(index).stream()
                    .sorted(
                        Comparator.comparingInt(
                                (Edge edge) -> measureDistance(neighborhoods.get(index), edge))
                            .thenComparingLong(Edge::edgeId))
                    .limit(neighborhoods.get(index).edgeCount())
                    .toList())
        .toList();
  }

  /** Returns for each district the indexes of the {@code neighborhoods} that may overlap it. */
  private Long2ObjectMap<IntArrayList> indexByDistrict(List<Neighborhood> neighborhoods) {
    Long2ObjectMap<IntArrayList> indexesByDistrict = new Long2ObjectOpenHashMap<>();
    for (int index = 0; index < neighborhoods.size(); index++) {
      int radius = getRadius(neighborhoods.get(index));
      int centerX = lattice.getX(neighborhoods.get(index).centerId());
      int centerY = lattice.getY(neighborhoods.get(index).centerId());
      for (int y = Math.max(0, centerY - radius); y <= centerY + radius; y++) {
        for (int x = Math.max(0, centerX - radius); x <= centerX + radius; x++) {
          IntArrayList indexes =
              indexesByDistrict.computeIfAbsent(getDistrict(x, y), _ -> new IntArrayList());
          if (!indexes.contains(index)) {
            indexes.add(index);
          }
        }
      }
    }
    return indexesByDistrict;
  }

  /** At one edge per vertex, this radius contains enough edges even in a corner. */
  private static int getRadius(Neighborhood neighborhood) {
    return (int) Math.sqrt(neighborhood.edgeCount()) + 1;
  }

  /** Returns the Chebyshev distance from the center to the farther endpoint of {@code edge}. */
  private int measureDistance(Neighborhood neighborhood, Edge edge) {
    return Math.max(
        measureDistance(neighborhood.centerId(), edge.source()),
        measureDistance(neighborhood.centerId(), edge.target()));
  }

  private int measureDistance(long firstId, long secondId) {
    return Math.max(
        Math.abs(lattice.getX(firstId) - lattice.getX(secondId)),
        Math.abs(lattice.getY(firstId) - lattice.getY(secondId)));
  }
}
