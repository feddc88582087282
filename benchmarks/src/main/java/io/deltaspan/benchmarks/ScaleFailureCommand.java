package io.deltaspan.benchmarks;

import io.deltaspan.api.Job;
import io.deltaspan.cli.TextTable;
import io.deltaspan.cli.launcher.ClusterOptions;
import io.deltaspan.cli.launcher.LocalCluster;
import io.deltaspan.cli.launcher.TemporaryCluster;
import io.deltaspan.runtime.Optimization;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Runs every {@link ScaleFailureCase}, on one cluster per disabled optimization, and prints a
 * table.
 */
@Command(
    name = "scale-failures",
    description =
        "Provoke the failures that appear at scale, with all optimizations and with each one off.",
    sortOptions = false,
    footer = {"%nExample:", "  bin/benchmark scale-failures --nodes 64 --scale 22"})
final class ScaleFailureCommand extends ReportCommand {
  private static final String ALL_OPTIMIZATIONS = "-";

  @Option(
      names = "--failures",
      split = ",",
      paramLabel = "F",
      description = "Any of F1, F2, F3 (default: all).")
  List<String> failures = new ArrayList<>();

  @Option(
      names = "--models",
      split = ",",
      paramLabel = "MODEL",
      description = "Only the cases of these workloads (default: all).")
  List<String> models = new ArrayList<>();

  @Option(
      names = "--no-index-sources",
      converter = RunOptions.PositiveCountConverter.class,
      paramLabel = "N",
      description = "Sources of no-index (default: 128).")
  int noIndexSourceCount = 128;

  @Mixin RunOptions runOptions;
  @Mixin ClusterOptions clusterOptions;

  private final Map<ScaleFailureCase, List<Object[]>> rowsByCase = new LinkedHashMap<>();
  private final Map<String, AnswerChecker> checkersByModel = new HashMap<>();
  private String clusterDescription = "";

  @Override
  public Integer call() throws IOException {
    List<ScaleFailureCase> cases =
        ScaleFailureCase.listCases().stream()
            .filter(each -> failures.isEmpty() || failures.contains(each.failure()))
            .filter(each -> models.isEmpty() || models.contains(each.model()))
            .toList();
    requireUsage(
        !cases.isEmpty(),
        "--failures %s and --models %s select no case".formatted(failures, models));
    cases.forEach(each -> rowsByCase.put(each, new ArrayList<>()));
    runCluster(ALL_OPTIMIZATIONS, cases);
    for (Optimization optimization : Optimization.values()) {
      runCluster(
          optimization.getLabel(),
          cases.stream().filter(each -> each.optimizations().contains(optimization)).toList());
    }
    printReport();
    return CommandLine.ExitCode.OK;
  }

  private void runCluster(String disabledOptimization, List<ScaleFailureCase> cases)
      throws IOException {
    if (cases.isEmpty()) {
      return;
    }
    List<String> javaOptions =
        disabledOptimization.equals(ALL_OPTIMIZATIONS)
            ? List.of()
            : List.of("-D" + Optimization.PROPERTY + "=" + disabledOptimization);
    try (TemporaryCluster temporary =
        new TemporaryCluster(runOptions.workDirectory, clusterOptions, javaOptions)) {
      clusterDescription = temporary.getCluster().describeNodes();
      for (String model : cases.stream().map(ScaleFailureCase::model).distinct().toList()) {
        runModel(
            temporary.getCluster(),
            disabledOptimization,
            cases.stream().filter(each -> each.model().equals(model)).toList());
      }
    }
  }

  /** Loads the workload that {@code cases} share, runs them, and deletes it. */
  private void runModel(
      LocalCluster cluster, String disabledOptimization, List<ScaleFailureCase> cases)
      throws IOException {
    Workload workload = new Workload();
    workload.model = cases.getFirst().model();
    workload.options = runOptions;
    List<String> depots = workload.listDepots(Math.max(runOptions.sourceCount, noIndexSourceCount));
    AnswerChecker checker = checkersByModel.get(workload.model);
    if (checker == null) {
      checker = new AnswerChecker();
      checker.computeExpectations(
          workload, depots, cases.stream().anyMatch(each -> each.job() == Scenario.MST));
      checkersByModel.put(workload.model, checker);
    }
    Measurements measurements = new Measurements();
    ScenarioRunner runner = new ScenarioRunner(cluster, checker, measurements);
    runner.timeLoad(workload);
    for (ScaleFailureCase each : cases) {
      int count = each.job() == Scenario.NO_INDEX ? noIndexSourceCount : runOptions.sourceCount;
      runner.timeScenario(
          each.job(),
          depots.subList(0, Math.min(count, depots.size())),
          each.delta() == null ? null : each.delta().toString());
      addRow(each, disabledOptimization, measurements.getMetrics(each.job().getLabel()));
    }
    runner.deleteResults();
    cluster.createClient().deleteSnapshot(Workload.SNAPSHOT);
  }

  private void addRow(ScaleFailureCase each, String disabledOptimization, Job.Metrics metrics) {
    Object[] row = {
      each.failure(),
      each.model(),
      each.job().getLabel(),
      Objects.toString(each.delta(), "auto"),
      disabledOptimization,
      Measurements.formatValue(metrics.workImbalance()),
      Measurements.formatValue(metrics.relaxationsPerArc()),
      metrics.superstepCount(),
      metrics.bytesSent() / Math.max(1, metrics.frameCount()),
      Measurements.formatValue(metrics.receiveImbalance()),
      Measurements.formatValue(metrics.elapsedSeconds())
    };
    System.err.println(Arrays.toString(row));
    Objects.requireNonNull(rowsByCase.get(each)).add(row);
  }

  private void printReport() {
    TextTable table = new TextTable();
    table.addRow(
        "failure",
        "workload",
        "job",
        "delta",
        "optimization off",
        "work_imbalance",
        "relaxations/arc",
        "supersteps",
        "bytes/frame",
        "receive_imbalance",
        "seconds");
    rowsByCase.values().forEach(rows -> rows.forEach(table::addRow));
    printOutput(
        "scale %d, seed %d; %s%n%n%s%n%n%s%n",
        runOptions.scale,
        runOptions.seed,
        clusterDescription,
        table,
        checkersByModel.values().iterator().next().describeChecks());
  }
}
