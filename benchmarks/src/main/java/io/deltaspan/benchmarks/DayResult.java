package io.deltaspan.benchmarks;

import io.deltaspan.api.Distance;
import io.deltaspan.api.Job;
import io.deltaspan.api.ShortestPath;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.testing.SequentialDijkstra;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Collectors;

/**
 * Everything that clients received about the base or one what-if. It is checked after the day, when
 * the cluster may have deleted the result.
 */
final class DayResult {
  private static final int CERTIFIED_TARGET_COUNT = 20;

  final WhatIf whatIf;
  final Refresh refresh;

  /** Reads hold the read lock, and the deletion the write lock. */
  final ReadWriteLock deletionLock = new ReentrantReadWriteLock();

  final Queue<Distance> distances = new ConcurrentLinkedQueue<>();
  final Queue<ShortestPath> paths = new ConcurrentLinkedQueue<>();
  private final Path tableFile;

  DayResult(WhatIf whatIf, Refresh refresh, Path tableFile) {
    this.whatIf = whatIf;
    this.refresh = refresh;
    this.tableFile = tableFile;
  }

  String getJobId() {
    return refresh.depotRun().jobId();
  }

  /** Compares the summary and the table's rows of each of {@code sources} with Dijkstra's. */
  void expectOracle(SequentialDijkstra baseOracle, List<String> sources, List<String> targets) {
    SequentialDijkstra oracle = whatIf.applyTo(baseOracle);
    int[] targetIndexes =
        targets.stream()
            .mapToInt(id -> Arrays.binarySearch(oracle.getVertexIds(), Long.parseLong(id)))
            .toArray();
    Map<String, Job.SourceSummary> summaries =
        Objects.requireNonNull(AnswerChecker.getSummary(refresh.depotRun()).sources()).stream()
            .collect(Collectors.toMap(Job.SourceSummary::source, summary -> summary));
    for (String source : sources) {
      AnswerChecker.OracleAnswer expected = AnswerChecker.runOracle(oracle, source, targetIndexes);
      AnswerChecker.requireEqual(
          "summary on " + refresh.snapshot().snapshot(), expected.summary(), summaries.get(source));
      distances.addAll(expected.distances());
    }
  }

  /** Verifies {@code sources} by certificate, and reads some of their routes for the table. */
  void expectCertificate(DeltaspanClient client, List<String> sources, List<String> targets) {
    AnswerChecker.requireCertificate(client, refresh.depotRun(), sources);
    for (String source : sources) {
      targets.stream()
          .limit(CERTIFIED_TARGET_COUNT)
          .forEach(target -> paths.add(client.getPath(getJobId(), source, target)));
    }
  }

  /** Compares the snapshot and the paths with the change, and all distances with the table. */
  void checkAnswers(BaseGraph graph, long tableRowCount) throws IOException {
    AnswerChecker.requireEqual(
        "edge_count",
        graph.getEdgeCount() - whatIf.oldEdges().size() + whatIf.newEdges().size(),
        refresh.snapshot().edgeCount());
    WeightFormat format = graph.getWeightFormat();
    Map<Long, Long> changedWeights = new HashMap<>();
    whatIf.oldEdges().forEach(edge -> changedWeights.put(edge.edgeId(), EdgeBatch.NO_ARC));
    whatIf.newEdges().forEach(edge -> changedWeights.put(edge.edgeId(), edge.weight()));
    Set<Distance> missingRows = new HashSet<>(distances);
    for (ShortestPath path : paths) {
      missingRows.add(new Distance(path.source(), path.vertex(), path.distance()));
      if (!format.float64() || Boolean.TRUE.equals(refresh.snapshot().exactSums())) {
        missingRows.add(ResultReadTimer.sumPath(path, format.float64()));
      }
      for (Edge edge : Edge.parsePath(path, format)) {
        AnswerChecker.requireEqual(
            "weight of edge " + edge.edgeId(),
            changedWeights.getOrDefault(edge.edgeId(), edge.weight()),
            edge.weight());
      }
    }
    AtomicLong rowCount = new AtomicLong();
    ResultReadTimer.readRows(
        tableFile,
        row -> {
          rowCount.incrementAndGet();
          missingRows.remove(ResultReadTimer.toDistance(row));
        });
    AnswerChecker.requireEqual("table rows", tableRowCount, rowCount.get());
    AnswerChecker.requireEqual(
        "a distance that the table lacks", null, missingRows.stream().findAny().orElse(null));
  }
}
