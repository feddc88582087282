package io.deltaspan.benchmarks;

import io.deltaspan.api.Job;
import io.deltaspan.api.Snapshot;
import io.deltaspan.cli.launcher.TemporaryCluster;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.TestGraph;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times a chain of refreshes, and checks each on the changed graph. */
@Command(
    name = "night",
    description = "Time refreshes that reprice 90%% of the edges, up to the durable depot run.",
    sortOptions = false,
    footer = {"%nExample:", "  bin/benchmark night --scale 24 --nodes 8"})
final class NightCommand extends ReportCommand {
  private static final int CHECKED_PATH_EDGE_COUNT = 64;

  @Mixin Workload workload;

  @Option(
      names = "--nights",
      converter = RunOptions.PositiveCountConverter.class,
      paramLabel = "N",
      description = "Consecutive nights (default: 3).")
  int nightCount = 3;

  @Option(names = "--server-side", description = "The nodes read the files; nothing is uploaded.")
  boolean isServerSide;

  @Option(
      names = "--changes-dir",
      paramLabel = "DIR",
      description = "Where the nights' files go (default: a temporary directory).")
  @Nullable Path changesDirectory;

  @Option(
      names = "--part",
      paramLabel = "I",
      description = "Only write part I, from 0, of every night's weights to --changes-dir.")
  @Nullable Integer partIndex;

  @Option(
      names = "--parts",
      converter = RunOptions.PositiveCountConverter.class,
      paramLabel = "N",
      description = "Files of each night's weights (default: 1).")
  int partCount = 1;

  @Option(names = "--written", description = "--changes-dir already has all parts.")
  boolean isWritten;

  @Mixin BenchmarkCluster cluster;
  @Mixin AnswerChecker checker;

  private final Measurements measurements = new Measurements();

  @Override
  public Integer call() throws IOException {
    requireUsage(
        changesDirectory != null || (partIndex == null && !isWritten),
        "--part and --written require --changes-dir");
    requireUsage(
        partIndex == null || (partIndex >= 0 && partIndex < partCount),
        "--part must be from 0 to " + (partCount - 1) + ", but is " + partIndex);
    checker.refuseExpectedValues();
    BaseGraph graph = BaseGraph.open(workload);
    NightChanges changes = new NightChanges(graph, workload.options.seed, nightCount);
    if (partIndex != null && changesDirectory != null) {
      for (int night = 1; night <= nightCount; night++) {
        changes.writePart(changesDirectory, night, partIndex, partCount);
      }
      return CommandLine.ExitCode.OK;
    }
    try (BenchmarkCluster _ = cluster) {
      Path directory =
          changesDirectory != null
              ? changesDirectory.toAbsolutePath()
              : cluster.createDirectory(workload.options.workDirectory);
      if (isServerSide) {
        CommandLine.populateCommand(cluster.options, "--import-dir=" + directory);
      }
      cluster.startCluster(workload.options.workDirectory);
      DeltaspanClient client = cluster.createClient("night");
      String nodes = BenchmarkCluster.describeNodes(client);
      List<Job> depotRuns = runNights(client, graph, changes, directory);
      cluster.stopCluster();
      if (checker.oracleSourceCount > 0) {
        TestGraph base = graph.readGraph();
        for (int night = 1; night <= nightCount; night++) {
          System.err.println("checking night " + night);
          checker.checkChangedGraph(createOracle(base, changes, night), depotRuns.get(night - 1));
        }
      }
      printOutput(
          "%s; %s%n%n%s%n%n%s%nnight: %s%n",
          workload.getDescription(),
          nodes,
          measurements.formatValues(),
          checker.describeSamples(),
          measurements.formatMedians());
    }
    return CommandLine.ExitCode.OK;
  }

  private List<Job> runNights(
      DeltaspanClient client, BaseGraph graph, NightChanges changes, Path directory)
      throws IOException {
    List<String> depots = workload.listDepots(graph);
    Snapshot base = cluster.loadBase(client, workload, graph, measurements);
    measurements.addValue(
        "base_index_bytes_per_edge", (double) base.indexSizeBytes() / base.edgeCount());
    List<Job> depotRuns = new ArrayList<>();
    Refresh previous = null;
    for (int night = 1; night <= nightCount; night++) {
      for (int part = 0; part < partCount && !isWritten; part++) {
        changes.writePart(directory, night, part, partCount);
      }
      Refresh refresh =
          timeRefresh(
              client,
              new Refresh.Request(
                  previous == null ? base.snapshot() : previous.snapshot().snapshot(),
                  cluster.createSnapshotName(night),
                  NightChanges.listFiles(directory, night),
                  isServerSide,
                  depots));
      if (previous != null) {
        previous.deleteData(client);
      }
      previous = refresh;
      if (!isWritten) {
        TemporaryCluster.deleteRecursively(NightChanges.getDirectory(directory, night));
      }
      checkSnapshot(client, refresh, graph, changes, night, depots);
      checker.verifyChangedGraph(client, refresh.depotRun(), depots);
      depotRuns.add(refresh.depotRun());
      if (night == nightCount) {
        refresh.deleteData(client);
      }
    }
    return depotRuns;
  }

  private Refresh timeRefresh(DeltaspanClient client, Refresh.Request request) {
    PhaseTimer cpu = new PhaseTimer(cluster::sumCpuSeconds);
    PhaseTimer wall = new PhaseTimer(System.nanoTime());
    Refresh refresh =
        Refresh.runRefresh(
            client,
            request,
            List.of(),
            phase -> {
              wall.endPhase(phase);
              cpu.endPhase(phase);
            });
    measurements.addValue("refresh_s", wall.getTotalSeconds());
    measurements.addValue("cpu_s", cpu.getTotalSeconds());
    for (String phase : List.of("upload", "derive", "index", "depots")) {
      measurements.addValue(phase + "_s", wall.getSeconds(phase));
      measurements.addValue(phase + "_cpu_s", cpu.getSeconds(phase));
    }
    Snapshot snapshot = refresh.snapshot();
    double edgeCount = (double) snapshot.edgeCount();
    measurements.addValue("snapshot_bytes_per_edge", snapshot.sizeBytes() / edgeCount);
    measurements.addValue("index_bytes_per_edge", snapshot.indexSizeBytes() / edgeCount);
    return refresh;
  }

  /**
   * Compares the edge count and the weights on one path with the night's changes. A certificate
   * cannot show those, since it reads the same snapshot as the depot run.
   */
  private static void checkSnapshot(
      DeltaspanClient client,
      Refresh refresh,
      BaseGraph graph,
      NightChanges changes,
      int night,
      List<String> depots) {
    AnswerChecker.requireEqual(
        "edge_count",
        graph.getEdgeCount() - changes.streamClosures(1, night).count(),
        refresh.snapshot().edgeCount());
    String depot = depots.get(night % depots.size());
    Edge.parsePath(
            client.getPath(refresh.depotRun().jobId(), depot, depots.getFirst()),
            graph.getWeightFormat())
        .stream()
        .limit(CHECKED_PATH_EDGE_COUNT)
        .forEach(
            edge ->
                AnswerChecker.requireEqual(
                    "weight of edge " + edge.edgeId(),
                    changes.computeWeight(graph.readEdge(edge.edgeId()), night),
                    edge.weight()));
  }

  private static SequentialDijkstra createOracle(TestGraph base, NightChanges changes, int night) {
    EdgeBatch edges = base.edges();
    long[] weights = new long[edges.getEdgeCount()];
    Arrays.parallelSetAll(
        weights,
        row ->
            changes.computeWeight(
                new Edge(row, edges.sources()[row], edges.targets()[row], edges.weights()[row]),
                night));
    EdgeBatch repriced = new EdgeBatch(edges.sources(), edges.targets(), weights, edges.edgeIds());
    List<Edge> closed =
        changes.streamClosures(1, night).mapToObj(id -> Edge.readRow(repriced, (int) id)).toList();
    return new SequentialDijkstra(new TestGraph(repriced, base.directed(), base.weightFormat()))
        .withChanges(Edge.toBatch(closed), Edge.toBatch(List.of()));
  }
}
