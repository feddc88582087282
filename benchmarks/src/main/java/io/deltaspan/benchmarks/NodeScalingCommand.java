package io.deltaspan.benchmarks;

import io.deltaspan.cli.TextTable;
import io.deltaspan.cli.launcher.ByteSizeConverter;
import io.deltaspan.cli.launcher.ClusterOptions;
import io.deltaspan.cli.launcher.TemporaryCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Runs one workload on local clusters of growing size, and prints what each node and the leader
 * use.
 */
@Command(
    name = "node-scaling",
    description =
        "Measure barriers, connections, threads, memory, the leader and its log at several node counts (Linux only).",
    sortOptions = false,
    footer = {
      "%nExample:",
      "  bin/benchmark node-scaling --node-counts 8,64,250,1000 --scale 22 --kill-machines 2"
    })
final class NodeScalingCommand extends ReportCommand {
  private static final int MAX_MACHINE_COUNT = 50;

  @Option(
      names = "--node-counts",
      converter = RunOptions.PositiveCountConverter.class,
      split = ",",
      paramLabel = "N",
      defaultValue = "8,64,250",
      description =
          "The cluster sizes, on at most 50 simulated machines (default: ${DEFAULT-VALUE}).")
  List<Integer> nodeCounts;

  @Option(
      names = "--total-memory",
      paramLabel = "SIZE",
      converter = ByteSizeConverter.class,
      description = "Heap of all nodes together, but at least 64m each (default: 16g).")
  long totalHeapBytes = 16L << 30;

  @Option(
      names = "--kill-machines",
      paramLabel = "K",
      description =
          "Repeat the jobs, killing K machines, the leader's among them, during the depot run (default: 0).")
  int killedMachineCount;

  @Mixin Workload workload;
  @Mixin AnswerChecker checker;

  private final Map<String, List<Object>> rowsByName = new LinkedHashMap<>();

  @Override
  public Integer call() throws IOException {
    List<String> depots = workload.listDepots(workload.options.sourceCount);
    checker.computeExpectations(workload, depots, true);
    // Returns the oracles' copy of the graph to the host before the nodes need the memory.
    System.gc();
    for (int nodeCount : nodeCounts) {
      addValue("nodes", nodeCount);
      ClusterOptions options =
          new ClusterOptions()
              .setNodeCount(nodeCount)
              .setMachineCount(Math.min(nodeCount, MAX_MACHINE_COUNT))
              .setThreadCount(1)
              .setHeapBytes(Math.max(64L << 20, totalHeapBytes / nodeCount));
      long startNanos = System.nanoTime();
      try (TemporaryCluster temporary =
          new TemporaryCluster(workload.options.workDirectory, options)) {
        addValue("start s", Measurements.getSecondsSince(startNanos));
        NodeScalingRun run = new NodeScalingRun(temporary.getCluster(), checker, this::addValue);
        run.measureIdleCluster();
        run.measureJobs(workload, depots);
        if (killedMachineCount > 0) {
          run.measureMachineLoss(killedMachineCount, depots);
        }
      }
    }
    TextTable table = new TextTable();
    rowsByName.values().forEach(row -> table.addRow(row.toArray()));
    printOutput(
        "%s; %d depots; %d processors%n%n%s%n%n%s%n",
        workload.getDescription(),
        depots.size(),
        Runtime.getRuntime().availableProcessors(),
        table,
        checker.describeChecks());
    return CommandLine.ExitCode.OK;
  }

  private void addValue(String name, Number value) {
    String text = value instanceof Double real ? Measurements.formatValue(real) : value.toString();
    rowsByName.computeIfAbsent(name, _ -> new ArrayList<>(List.of(name))).add(text);
    System.err.println(name + ": " + text);
  }
}
