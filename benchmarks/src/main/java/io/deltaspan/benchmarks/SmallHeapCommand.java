package io.deltaspan.benchmarks;

import io.deltaspan.api.Job;
import io.deltaspan.cli.launcher.ClusterOptions;
import io.deltaspan.cli.launcher.LocalCluster;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.cli.launcher.TemporaryCluster;
import io.deltaspan.client.DeltaspanClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Compares the CPU time of a depot run near the least memory with that in an ample heap. */
@Command(
    name = "small-heap",
    description = "Compare the CPU time of a depot run on one node of 96 MiB and of 512 MiB.",
    sortOptions = false,
    footer = {"%nExample:", "  bin/benchmark small-heap --model float --scale 18 --sources 1024"})
final class SmallHeapCommand extends ReportCommand {
  private static final long AMPLE_HEAP_MIB = 512;
  private static final long SMALL_HEAP_MIB = 96;

  @Mixin Workload workload;
  @Mixin AnswerChecker checker;

  @Option(
      names = "--repeats",
      paramLabel = "R",
      converter = RunOptions.PositiveCountConverter.class,
      description = "Runs with each heap (default: 3).")
  int repeatCount = 3;

  @Option(
      names = "--max-ratio",
      description = "Exit with 1 unless the median ratio of CPU times is below this (default: 7).")
  double maxRatio = 7;

  private final Measurements measurements = new Measurements();

  @Override
  public Integer call() throws IOException {
    List<String> depots = workload.listDepots(workload.options.sourceCount);
    checker.computeExpectations(workload, depots, false);
    ClusterOptions options =
        new ClusterOptions()
            .setNodeCount(1)
            .setFaultTolerance(0)
            .setThreadCount(1)
            .setHeapBytes(AMPLE_HEAP_MIB << 20);
    try (TemporaryCluster temporary =
        new TemporaryCluster(workload.options.workDirectory, options)) {
      new ScenarioRunner(temporary.getCluster(), checker, measurements).timeLoad(workload);
      Path directory = temporary.getCluster().getDirectory();
      for (int repeatIndex = 0; repeatIndex < repeatCount; repeatIndex++) {
        double ampleSeconds = measureCpuSeconds(directory, AMPLE_HEAP_MIB, depots);
        double smallSeconds = measureCpuSeconds(directory, SMALL_HEAP_MIB, depots);
        measurements.addValue("CPU ratio", smallSeconds / ampleSeconds);
      }
    }
    printOutput("%s%n", measurements.formatValues());
    return measurements.getMedian("CPU ratio") < maxRatio ? 0 : 1;
  }

  /** Restarts the node with {@code heapMib}, so that every run includes the JVM's warm-up. */
  private double measureCpuSeconds(Path directory, long heapMib, List<String> depots) {
    LocalCluster.open(directory).kill();
    LocalCluster cluster =
        LocalCluster.configure(directory, new ClusterOptions().setHeapBytes(heapMib << 20)).start();
    DeltaspanClient client = cluster.createClient();
    LocalNode node = cluster.getNodes().getFirst();
    double startSeconds = ProcessUsage.readCpuSeconds(node);
    Job job = Refresh.runDepots(client, Workload.SNAPSHOT, depots, List.of());
    double cpuSeconds = ProcessUsage.readCpuSeconds(node) - startSeconds;
    measurements.addValue(heapMib + " MiB CPU s", cpuSeconds);
    measurements.addValue(heapMib + " MiB stages", (double) job.metrics().stepCount());
    checker.checkSummaries(job);
    return cpuSeconds;
  }
}
