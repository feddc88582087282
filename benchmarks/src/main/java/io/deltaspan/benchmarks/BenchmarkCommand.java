package io.deltaspan.benchmarks;

import io.deltaspan.api.Snapshot;
import io.deltaspan.cli.launcher.ClusterOptions;
import io.deltaspan.cli.launcher.LocalCluster;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.cli.launcher.TemporaryCluster;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code bin/benchmark} command. */
@Command(
    name = "benchmark",
    description =
        "Start a cluster, load a workload, time jobs, check their answers and print the counters.",
    sortOptions = false,
    subcommands = {
      NightCommand.class,
      DayCommand.class,
      SampleCommand.class,
      TimelineCommand.class,
      ScaleFailureCommand.class,
      NodeScalingCommand.class,
      CatalogGrowthCommand.class,
      RepairPlanningCommand.class,
      SmallHeapCommand.class
    },
    footer = {
      "%nExamples:",
      "  bin/benchmark --scale 22 --seed 7 --nodes 8",
      "  bin/benchmark --build OTHER_CHECKOUT night --scale 22 --seed 7 --nodes 8",
      "  bin/benchmark --edges edges.wel --sources-file sources.txt --jobs depots,mst \\",
      "    --gapbs gapbs/sssp --gapbs-graph edges.wsg"
    })
public final class BenchmarkCommand extends ReportCommand {
  /** The jar of the client and the nodes, which {@code --build} in bin/benchmark selects. */
  static final String PRODUCT_JAR_PROPERTY = "benchmark.product.jar";

  private static final String GAPBS_TIME = "GAPBS s/source";
  private static final String FIRST_NIGHT = "first night";
  private static final String PBBS_TIME = "PBBS s";

  @Mixin Workload workload;

  @Option(
      names = "--jobs",
      split = ",",
      paramLabel = "JOB",
      defaultValue = "depots,one-source,mst",
      description =
          "Any of depots, reads, tables, export, one-source, no-index, mst, analysts, priority, concurrent, pause-worker, pause-leader, kill-worker, kill-leader (default: ${DEFAULT-VALUE}).")
  List<Scenario> requestedScenarios;

  @Option(
      names = "--repeats",
      converter = RunOptions.PositiveCountConverter.class,
      paramLabel = "R",
      description = "Runs of each job (default: 3).")
  int repeatCount = 3;

  @Option(
      names = "--no-index-sources",
      converter = RunOptions.PositiveCountConverter.class,
      paramLabel = "N",
      description = "Sources of no-index (default: 16).")
  int noIndexSourceCount = 16;

  @Option(
      names = "--delta",
      paramLabel = "D",
      description = "The bucket width (default: automatic).")
  @Nullable String delta;

  @Option(
      names = "--log-dir",
      paramLabel = "DIR",
      description = "Keep the nodes' logs in this directory.")
  @Nullable Path logDirectory;

  @Mixin ClusterOptions clusterOptions;
  @Mixin AnswerChecker checker;
  @Mixin Peers peers;

  private final Measurements measurements = new Measurements();

  public static void main(String[] arguments) {
    // The nodes of a local cluster inherit this property.
    System.setProperty(
        "java.class.path",
        System.getProperty(PRODUCT_JAR_PROPERTY, System.getProperty("java.class.path")));
    System.exit(createCommandLine().execute(arguments));
  }

  public static CommandLine createCommandLine() {
    return new CommandLine(new BenchmarkCommand())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Scenario.class, Scenario::parse)
        .setExecutionExceptionHandler(
            (failure, commandLine, parseResult) -> {
              if (!(failure instanceof DeltaspanException coded)) {
                throw failure;
              }
              commandLine.getErr().println("error: " + coded.getMessage());
              return coded.getCode().getExitCode();
            });
  }

  @Override
  public Integer call() throws IOException {
    Set<Scenario> scenarios = selectScenarios();
    List<String> depots = workload.listDepots(workload.options.sourceCount);
    System.err.println("computing the expected answers");
    checker.computeExpectations(workload, depots, scenarios.contains(Scenario.MST));
    // Returns the oracles' copy of the graph to the host before the nodes need the memory.
    System.gc();
    try (TemporaryCluster temporary =
        new TemporaryCluster(workload.options.workDirectory, clusterOptions)) {
      LocalCluster cluster = temporary.getCluster();
      try {
        ScenarioRunner runner = new ScenarioRunner(cluster, checker, measurements);
        ResidentMemory memory = new ResidentMemory(cluster);
        Snapshot snapshot = runner.timeLoad(workload);
        memory.updatePeaks();
        for (int repeatIndex = 0; repeatIndex < repeatCount; repeatIndex++) {
          for (Scenario scenario : scenarios) {
            runner.timeScenario(scenario, selectSources(scenario, depots), delta);
            memory.updatePeaks();
          }
          runner.deleteResults();
          peers
              .timeGapbs(depots, repeatIndex, snapshot.edgeCount())
              .ifPresent(time -> measurements.addValue(GAPBS_TIME, time));
          peers.timePbbs().ifPresent(time -> measurements.addValue(PBBS_TIME, time));
        }
        if (scenarios.contains(Scenario.DEPOTS)) {
          measurements.addValue(
              FIRST_NIGHT + " s", measurements.sumFirstValues("load s", "index s", "depots s"));
        }
        memory.addMeasurements(measurements, snapshot.edgeCount());
        printReport(cluster, snapshot, scenarios, depots);
      } finally {
        copyLogs(cluster);
      }
    }
    return CommandLine.ExitCode.OK;
  }

  private Set<Scenario> selectScenarios() {
    peers.validateOptions();

    Set<Scenario> scenarios = EnumSet.copyOf(requestedScenarios);
    requireUsage(
        checker.oracleSourceCount != 0
            || !(scenarios.contains(Scenario.READS) || scenarios.contains(Scenario.TABLES)),
        "the jobs 'reads' and 'tables' need --oracle-sources above 0");
    if (scenarios.stream().anyMatch(Scenario::requiresDepotRun)) {
      scenarios.add(Scenario.DEPOTS);
    }
    return scenarios;
  }

  private List<String> selectSources(Scenario scenario, List<String> depots) {
    return switch (scenario) {
      case ONE_SOURCE -> depots.subList(0, 1);
      case NO_INDEX -> depots.subList(0, Math.min(noIndexSourceCount, depots.size()));
      default -> depots;
    };
  }

  private void copyLogs(LocalCluster cluster) throws IOException {
    if (logDirectory != null) {
      Files.createDirectories(logDirectory);
      for (LocalNode node : cluster.getNodes()) {
        Path copy = logDirectory.resolve(node.getLogFile().getFileName());
        Files.copy(node.getLogFile(), copy, StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  private void printReport(
      LocalCluster cluster, Snapshot snapshot, Set<Scenario> scenarios, List<String> depots) {
    printOutput(
        "%s; %d depots%n%s%n%d processors; %s%n%n%s%n%n%s%n%n",
        workload.getDescription(),
        depots.size(),
        Json.toTree(snapshot),
        Runtime.getRuntime().availableProcessors(),
        cluster.describeNodes(),
        measurements.formatValues(),
        measurements.formatCounters());
    for (Scenario scenario : scenarios) {
      if (scenario == Scenario.MST) {
        printSpeedup(scenario.getLabel(), PBBS_TIME, 1);
      } else {
        printSpeedup(scenario.getLabel(), GAPBS_TIME, selectSources(scenario, depots).size());
      }
    }
    printSpeedup(FIRST_NIGHT, GAPBS_TIME, depots.size());
    printOutput("%s%n", checker.describeChecks());
  }

  /** Compares with {@code peerRunCount} runs of the peer, if both sides were measured. */
  private void printSpeedup(String label, String peerName, int peerRunCount) {
    String name = label + " s";
    if (measurements.contains(name) && measurements.contains(peerName)) {
      double speedup =
          peerRunCount * measurements.getMedian(peerName) / measurements.getMedian(name);
      printOutput(
          "speedup of %s: %.2f (%d x %s / %s)%n", label, speedup, peerRunCount, peerName, name);
    }
  }
}
