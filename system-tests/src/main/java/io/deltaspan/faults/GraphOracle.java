package io.deltaspan.faults;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.deltaspan.api.Job;
import io.deltaspan.api.Snapshot;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.SequentialKruskal;
import io.deltaspan.testing.SequentialPaths;
import io.deltaspan.testing.TestGraph;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The expected values of one graph, from sequential Dijkstra and Kruskal. Thread-safe. */
public final class GraphOracle {
  final TestGraph graph;
  private final WeightFormat format;
  private final SequentialDijkstra dijkstra;
  private final Map<String, Job.SourceSummary> sourceSummaries = new ConcurrentHashMap<>();
  private final LoadingCache<Long, long[]> distancesBySource;
  private final LoadingCache<Long, SequentialPaths> routesBySource;

  public GraphOracle(TestGraph graph) {
    this.graph = graph;
    format = graph.weightFormat();
    dijkstra = new SequentialDijkstra(graph);
    distancesBySource = Caffeine.newBuilder().softValues().build(dijkstra::computeDistances);
    routesBySource =
        Caffeine.newBuilder().softValues().build(source -> new SequentialPaths(graph, source));
  }

  boolean matchesSnapshot(Snapshot snapshot) {
    return snapshot.vertexCount() == dijkstra.getVertexIds().length
        && snapshot.edgeCount() == graph.edges().getEdgeCount()
        && snapshot.directed() == graph.directed();
  }

  /** Returns the summary of a search from {@code sources}, or of the forest if there are none. */
  public Job.Summary computeSummary(List<String> sources) {
    if (sources.isEmpty()) {
      SequentialKruskal.Forest forest = SequentialKruskal.computeForest(graph);
      return new Job.Summary(
          null,
          (long) forest.edgeIds().length,
          format.formatSum(forest.totalWeight()),
          forest.componentCount(),
          null,
          null);
    }
    List<Job.SourceSummary> summaries =
        sources.stream()
            .map(source -> sourceSummaries.computeIfAbsent(source, this::summarizeSource))
            .toList();
    return new Job.Summary(summaries, null, null, null, null, null);
  }

  private Job.SourceSummary summarizeSource(String source) {
    long[] distances =
        Arrays.stream(computeDistances(source))
            .filter(distance -> distance != WeightFormat.UNREACHABLE)
            .toArray();
    BigDecimal sum =
        Arrays.stream(distances)
            .mapToObj(format::toExactDecimal)
            .reduce(BigDecimal.ZERO, BigDecimal::add);
    return new Job.SourceSummary(
        source,
        distances.length,
        format.format(Arrays.stream(distances).max().orElseThrow()),
        format.formatSum(sum));
  }

  long[] getVertexIds() {
    return dijkstra.getVertexIds();
  }

  /** Returns the encoded distance; a vertex that the graph lacks is unreachable. */
  long findDistance(String source, long vertexId) {
    int index = Arrays.binarySearch(dijkstra.getVertexIds(), vertexId);
    return index < 0 ? WeightFormat.UNREACHABLE : computeDistances(source)[index];
  }

  List<SequentialPaths.Step> listSteps(String source, long vertexId) {
    return routesBySource.get(Long.parseLong(source)).listSteps(vertexId);
  }

  /** Returns the header and the rows of {@code sources}, or of the forest if there are none. */
  public List<String> listExportLines(List<String> sources) {
    return sources.isEmpty()
        ? listForestLines(SequentialKruskal.computeForest(graph).edgeIds())
        : listDistanceLines(sources);
  }

  private List<String> listDistanceLines(List<String> sources) {
    List<String> lines = new ArrayList<>(List.of("source,vertex,distance"));
    for (String source : sources) {
      long[] distances = computeDistances(source);
      for (int vertex = 0; vertex < distances.length; vertex++) {
        if (distances[vertex] != WeightFormat.UNREACHABLE) {
          lines.add(
              source
                  + ","
                  + dijkstra.getVertexIds()[vertex]
                  + ","
                  + format.format(distances[vertex]));
        }
      }
    }
    return lines;
  }

  /** {@code edgeIds} is ascending. */
  List<String> listForestLines(long[] edgeIds) {
    EdgeBatch edges = graph.edges();
    List<String> lines = new ArrayList<>(List.of("edge_id,source,target,weight"));
    for (int row = 0; row < edges.getEdgeCount(); row++) {
      if (Arrays.binarySearch(edgeIds, edges.edgeIds()[row]) >= 0) {
        lines.add(
            edges.edgeIds()[row]
                + ","
                + edges.sources()[row]
                + ","
                + edges.targets()[row]
                + ","
                + format.format(edges.weights()[row]));
      }
    }
    return lines;
  }

  private long[] computeDistances(String source) {
    return distancesBySource.get(Long.parseLong(source));
  }
}
