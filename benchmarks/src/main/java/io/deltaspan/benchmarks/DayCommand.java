package io.deltaspan.benchmarks;

import io.deltaspan.api.Snapshot;
import io.deltaspan.benchmarks.DayTraffic.Submission;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.common.Futures;
import io.deltaspan.testing.SequentialDijkstra;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times what-ifs and reads that arrive at random, and then checks all of their answers. */
@Command(
    name = "day",
    description = "Time what-ifs that arrive at random, up to their tables, beside reads.",
    sortOptions = false,
    footer = {"%nExample:", "  bin/benchmark day --scale 24 --nodes 8 --rate 20"})
final class DayCommand extends ReportCommand {
  /** Whose machine is killed. */
  enum Role {
    WORKER,
    LEADER
  }

  @Mixin Workload workload;

  @Option(
      names = "--what-ifs",
      converter = RunOptions.PositiveCountConverter.class,
      paramLabel = "N",
      description = "Timed what-ifs (default: 100).")
  int whatIfCount = 100;

  @Option(
      names = "--rate",
      converter = RunOptions.PositiveCountConverter.class,
      paramLabel = "N",
      description = "Mean what-ifs per minute (default: 20).")
  int whatIfsPerMinute = 20;

  @Option(names = "--reads", paramLabel = "N", description = "Mean reads per second (default: 10).")
  double readsPerSecond = 10;

  @Option(
      names = "--targets",
      converter = RunOptions.PositiveCountConverter.class,
      paramLabel = "N",
      description = "Targets of each table (default: 10000).")
  int targetCount = 10_000;

  @Option(names = "--warm-up", paramLabel = "N", description = "Untimed what-ifs (default: 2).")
  int warmUpCount = 2;

  @Option(
      names = "--keep",
      converter = RunOptions.PositiveCountConverter.class,
      paramLabel = "N",
      description = "Newest what-ifs that are not deleted (default: 8).")
  int keptCount = 8;

  @Option(names = "--one-at-a-time", description = "Run the what-ifs in turn, without reads.")
  boolean isSequential;

  @Option(
      names = "--kill",
      paramLabel = "ROLE",
      description = "Kill the machine of a worker or of the leader at the middle arrival.")
  @Nullable Role killedRole;

  @Mixin BenchmarkCluster cluster;
  @Mixin AnswerChecker checker = new AnswerChecker(2, 2);

  private final Samples samples = new Samples();

  @Override
  public Integer call() throws IOException, InterruptedException {
    requireUsage(
        killedRole == null || (cluster.configFile == null && !isSequential),
        "--kill cannot be combined with --config or --one-at-a-time");
    checker.refuseExpectedValues();
    BaseGraph graph = BaseGraph.open(workload);
    List<String> depots = workload.listDepots(graph);
    // The depots are a prefix of the draw, and should not be the most-read targets.
    List<String> targets =
        graph.drawVertices(depots.size() + targetCount).reversed().stream()
            .limit(targetCount)
            .toList();
    try (BenchmarkCluster _ = cluster) {
      Path directory = cluster.createDirectory(workload.options.workDirectory);
      cluster.startCluster(workload.options.workDirectory);
      DeltaspanClient client = cluster.createClient("day");
      Snapshot snapshot = cluster.loadBase(client, workload, graph, new Measurements());
      Refresh base =
          new Refresh(snapshot, Refresh.runDepots(client, Workload.SNAPSHOT, depots, targets));
      samples.addValue("base_result_mb", base.depotRun().metrics().resultBytes() / 1e6);
      // A certificate needs the result, and would compete with the timed work.
      DayTraffic traffic =
          new DayTraffic(
              cluster,
              depots,
              targets,
              checker.oracleSourceCount > 0 ? keptCount : Integer.MAX_VALUE);
      traffic.addBase(base, directory.resolve("base.parquet"));
      SplittableRandom random = new SplittableRandom(workload.options.seed);
      WhatIfPlanner planner =
          new WhatIfPlanner(
              graph,
              depots,
              targets,
              (depot, target) -> client.getPath(base.depotRun().jobId(), depot, target),
              random.split());
      List<Submission> submissions =
          writeSubmissions(planner.drawWhatIfs(warmUpCount, whatIfCount), graph, depots, directory);
      for (Submission submission : submissions.subList(0, warmUpCount)) {
        traffic.runWhatIf(submission, System.nanoTime(), new Samples());
      }
      runDay(traffic, submissions.subList(warmUpCount, submissions.size()), random);
      if (checker.oracleSourceCount == 0 && checker.verifiedSourceCount > 0) {
        for (DayResult result : traffic.listResults()) {
          result.expectCertificate(
              client, sampleDepots(result, depots, checker.verifiedSourceCount), targets);
        }
      }
      traffic.listStoredWhatIfs().forEach(result -> result.refresh.deleteData(client));
      client.deleteJob(base.depotRun().jobId());
      String nodes = BenchmarkCluster.describeNodes(client);
      cluster.stopCluster();
      checkResults(traffic.listResults(), graph, depots, targets);
      printReport(nodes, submissions, depots.size() + " by " + targets.size());
    }
    return CommandLine.ExitCode.OK;
  }

  private List<Submission> writeSubmissions(
      List<WhatIf> whatIfs, BaseGraph graph, List<String> depots, Path directory)
      throws IOException {
    List<Submission> submissions = new ArrayList<>();
    for (WhatIf whatIf : whatIfs) {
      String name = cluster.createSnapshotName(submissions.size());
      var files = whatIf.writeChanges(directory.resolve(name + ".csv"), graph.getWeightFormat());
      submissions.add(
          new Submission(
              whatIf,
              new Refresh.Request(Workload.SNAPSHOT, name, files, false, depots),
              directory.resolve(name + ".parquet")));
    }
    return submissions;
  }

  private void runDay(DayTraffic traffic, List<Submission> submissions, SplittableRandom random)
      throws InterruptedException {
    if (isSequential) {
      submissions.forEach(each -> traffic.runWhatIf(each, System.nanoTime(), samples));
      return;
    }
    // Sorted uniform times are a Poisson process with exactly this count in this duration.
    long durationNanos = TimeUnit.MINUTES.toNanos(submissions.size()) / whatIfsPerMinute;
    long startNanos = System.nanoTime();
    long[] arrivalNanos =
        random
            .longs(submissions.size(), 0, durationNanos)
            .sorted()
            .map(offset -> startNanos + offset)
            .toArray();
    CompletableFuture<Void> kill =
        CompletableFuture.runAsync(
            this::killMachine,
            CompletableFuture.delayedExecutor(
                arrivalNanos[arrivalNanos.length / 2] - System.nanoTime(),
                TimeUnit.NANOSECONDS,
                Thread::startVirtualThread));
    traffic.runOpenLoop(submissions, arrivalNanos, readsPerSecond, random, samples);
    Futures.awaitResult(kill);
  }

  private void killMachine() {
    if (killedRole != null) {
      List<LocalNode> nodes =
          BenchmarkCluster.selectMachine(cluster.getLocalCluster(), killedRole == Role.LEADER);
      nodes.parallelStream().forEach(LocalNode::kill);
      System.err.println("killed " + nodes.getFirst().getMachine());
    }
  }

  private void checkResults(
      List<DayResult> results, BaseGraph graph, List<String> depots, List<String> targets)
      throws IOException {
    System.err.println("checking " + results.size() + " results");
    if (checker.oracleSourceCount > 0) {
      SequentialDijkstra oracle = new SequentialDijkstra(graph.readGraph());
      results.parallelStream()
          .forEach(
              result ->
                  result.expectOracle(
                      oracle, sampleDepots(result, depots, checker.oracleSourceCount), targets));
    }
    results.parallelStream()
        .forEach(
            result -> {
              try {
                result.checkAnswers(graph, (long) depots.size() * targets.size());
              } catch (IOException failure) {
                throw new UncheckedIOException(failure);
              }
            });
  }

  /** Returns the depot whose route the what-if has changed, and random others. */
  private static List<String> sampleDepots(DayResult result, List<String> depots, int count) {
    return Stream.concat(
            Stream.of(result.whatIf.depot()),
            new SplittableRandom(result.whatIf.oldEdges().hashCode())
                .ints(0, depots.size())
                .mapToObj(depots::get))
        .distinct()
        .limit(Math.min(count, depots.size()))
        .toList();
  }

  private void printReport(String nodes, List<Submission> submissions, String tableSize) {
    StringJoiner summary = new StringJoiner(" ", "day: ", "");
    long missCount = 0;
    for (String name : List.of("local_s", "scattered_s", "distance_ms", "path_ms")) {
      missCount += samples.countMisses(name);
      for (int percent : new int[] {50, 95, 99}) {
        summary.add(formatPercentile(name, percent));
      }
    }
    for (String name : List.of("local_indexed_s", "local_table_s", "local_result_mb")) {
      summary.add(formatPercentile(name, 50));
    }
    printOutput(
        "%s; %s; tables of %s; checksum of the changes %08x%n%n%s%n%n"
            + "Each result was checked: %d depots by %s, and each read against the table.%n"
            + "%s misses=%d%n",
        workload.getDescription(),
        nodes,
        tableSize,
        submissions.stream()
            .map(each -> List.of(each.whatIf().oldEdges(), each.whatIf().newEdges()))
            .toList()
            .hashCode(),
        samples.formatPercentiles(),
        checker.oracleSourceCount > 0 ? checker.oracleSourceCount : checker.verifiedSourceCount,
        checker.oracleSourceCount > 0 ? "Dijkstra" : "certificate",
        summary,
        missCount);
  }

  private String formatPercentile(String name, int percent) {
    return "p%d_%s=%s"
        .formatted(percent, name, Measurements.formatValue(samples.getPercentile(name, percent)));
  }
}
