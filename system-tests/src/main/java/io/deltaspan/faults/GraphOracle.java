package io.deltaspan.faults;

import io.deltaspan.api.Distance;
import io.deltaspan.api.Job;
import io.deltaspan.api.ShortestPath;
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
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The expected replies about one graph, from sequential Dijkstra and Kruskal. */
public final class GraphOracle {
  private final TestGraph graph;
  private final WeightFormat format;
  private final SequentialDijkstra dijkstra;
  private final Map<String, Job.SourceSummary> sourceSummaries = new HashMap<>();
  private final Map<List<String>, ExportDigest> exportDigests = new HashMap<>();

  public GraphOracle(TestGraph graph) {
    this.graph = graph;
    format = graph.weightFormat();
    dijkstra = new SequentialDijkstra(graph);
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

  Distance computeDistance(String source, String vertex) {
    long distance =
        computeDistances(source)[
            Arrays.binarySearch(dijkstra.getVertexIds(), Long.parseLong(vertex))];
    return new Distance(
        source, vertex, distance == WeightFormat.UNREACHABLE ? null : format.format(distance));
  }

  ShortestPath computePath(String source, String vertex) {
    String distance = computeDistance(source, vertex).distance();
    List<SequentialPaths.Step> steps =
        distance == null
            ? List.of()
            : new SequentialPaths(graph, Long.parseLong(source)).listSteps(Long.parseLong(vertex));
    return new ShortestPath(
        source,
        vertex,
        distance,
        steps.stream()
            .map(
                step ->
                    new ShortestPath.Edge(
                        Long.toString(step.edgeId()),
                        Long.toString(step.source()),
                        Long.toString(step.target()),
                        format.format(step.weight()),
                        format.format(step.distance())))
            .toList());
  }

  /** Returns the digest of a table of {@code targets}, with all sources or only the nearest. */
  ExportDigest computeTable(List<String> sources, List<String> targets, boolean nearest) {
    List<String> lines = new ArrayList<>(List.of("source,vertex,distance"));
    for (String target : targets) {
      List<Distance> rows =
          sources.stream().map(source -> computeDistance(source, target)).toList();
      if (nearest) {
        rows =
            List.of(
                rows.stream()
                    .filter(row -> row.distance() != null)
                    .min(Comparator.comparing(row -> new BigDecimal(row.distance())))
                    .orElse(new Distance("", target, null)));
      }
      for (Distance row : rows) {
        lines.add(row.source() + "," + target + "," + Objects.toString(row.distance(), ""));
      }
    }
    return ExportDigest.digestLines(lines);
  }

  /** Returns the digest of the rows of {@code sources}, or of the forest if there are none. */
  ExportDigest computeExport(List<String> sources) {
    return exportDigests.computeIfAbsent(
        sources, _ -> ExportDigest.digestLines(listExportLines(sources)));
  }

  /** Returns the header and the rows of {@code sources}, or of the forest if there are none. */
  public List<String> listExportLines(List<String> sources) {
    return sources.isEmpty() ? listForestLines() : listDistanceLines(sources);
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

  private List<String> listForestLines() {
    long[] edgeIds = SequentialKruskal.computeForest(graph).edgeIds();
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
    return dijkstra.computeDistances(Long.parseLong(source));
  }
}
