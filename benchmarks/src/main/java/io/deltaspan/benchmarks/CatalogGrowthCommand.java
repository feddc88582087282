package io.deltaspan.benchmarks;

import io.deltaspan.api.Job;
import io.deltaspan.api.JobQuery;
import io.deltaspan.api.VerifyRequest;
import io.deltaspan.cli.launcher.ClusterOptions;
import io.deltaspan.cli.launcher.LocalCluster;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.cli.launcher.TemporaryCluster;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.LoadOptions;
import io.deltaspan.client.LocalFiles;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures a cluster of five 512 MiB nodes that has kept the results of many depot runs. */
@Command(
    name = "catalog-growth",
    description = "Keep many 500-depot jobs on five nodes of 512 MiB, and time restarts and lists.",
    sortOptions = false,
    mixinStandardHelpOptions = true,
    footer = {"%nExample:", "  bin/benchmark catalog-growth --jobs 100000"})
final class CatalogGrowthCommand extends ReportCommand {
  private static final String SNAPSHOT = "roads";
  private static final int VERTEX_COUNT = 600;
  private static final int DEPOT_COUNT = 500;
  private static final int ORIGINAL_COUNT = 4;
  private static final int PAGE_SIZE = 100;

  /** Three copies of four files, in blocks of 4 KiB. */
  private static final long DISK_BYTES_PER_JOB = 160 << 10;

  @Option(
      names = "--jobs",
      paramLabel = "N",
      converter = RunOptions.PositiveCountConverter.class,
      description = "Kept jobs, beyond the first few (default: 100000).")
  int copyCount = 100_000;

  @Option(
      names = "--repeats",
      paramLabel = "R",
      converter = RunOptions.PositiveCountConverter.class,
      description = "Restarts (default: 3).")
  int repeatCount = 3;

  @Option(
      names = "--seed",
      description = "Seed of the weights, the depots and the samples (default: 1).")
  long seed = 1;

  @Option(
      names = "--work-dir",
      paramLabel = "DIR",
      description = "Where the cluster's temporary directory goes.")
  Path workDirectory = LocalFiles.getTemporaryDirectory();

  private final Measurements measurements = new Measurements();

  @Override
  public Integer call() throws IOException {
    long neededBytes = DISK_BYTES_PER_JOB * copyCount;
    if (workDirectory.toFile().getUsableSpace() < neededBytes + neededBytes / 4) {
      throw new DeltaspanException(
          ErrorCode.INSUFFICIENT_CAPACITY,
          "%d jobs need about %d MiB in %s; pass fewer --jobs or another --work-dir"
              .formatted(copyCount, neededBytes >> 20, workDirectory));
    }
    ClusterOptions options = new ClusterOptions().setHeapBytes(512L << 20).setThreadCount(1);
    Random random = new Random(seed);
    try (TemporaryCluster temporary = new TemporaryCluster(workDirectory, options)) {
      LocalCluster cluster = temporary.getCluster();
      DeltaspanClient client = cluster.createClient();
      loadGraph(client, cluster.getDirectory().resolve("edges.csv"), random);
      List<Job> originals = new ArrayList<>();
      for (int index = 0; index < ORIGINAL_COUNT; index++) {
        originals.add(runDepots(client, random));
      }
      long memoryBytes = client.getClusterStatus().nodes().getFirst().memoryBytes();
      cluster.stop();
      long startNanos = System.nanoTime();
      try (JobCopier copier = new JobCopier(cluster, memoryBytes, 2)) {
        copier.copyJobs(originals.stream().map(Job::jobId).toList(), copyCount);
      }
      measurements.addValue("copying the jobs s", Measurements.getSecondsSince(startNanos));
      System.gc();
      for (int repeatIndex = 0; repeatIndex < repeatCount; repeatIndex++) {
        cluster.kill();
        var _ =
            measureCall(
                "restart until a page of jobs s",
                1,
                () -> listPage(cluster.start().createClient(), null, null));
        client = cluster.createClient();
        List<String> jobIds = timeLists(client, random);
        int firstCopyIndex = jobIds.indexOf(originals.getLast().jobId()) + 1;
        checkThat(
            jobIds.size() == firstCopyIndex + copyCount + 2 * repeatIndex,
            "the list has " + jobIds.size() + " jobs after " + repeatIndex + " restarts");
        checkCopy(client, originals, jobIds.get(firstCopyIndex + random.nextInt(copyCount)));
        DeltaspanClient restarted = client;
        var _ = measureCall("depot run s", 1, () -> runDepots(restarted, random));
        measurements.addValue("largest live heap MiB", measureLargestHeap(cluster) / 0x1p20);
      }
    }
    printOutput(
        "%d kept jobs of %d depots; %d processors%n%n%s%n",
        copyCount,
        DEPOT_COUNT,
        Runtime.getRuntime().availableProcessors(),
        measurements.formatValues());
    return CommandLine.ExitCode.OK;
  }

  /**
   * The catalog's size does not depend on the graph, and separate edges give the smallest results.
   */
  private static void loadGraph(DeltaspanClient client, Path file, Random random)
      throws IOException {
    Files.write(
        file,
        IntStream.range(0, VERTEX_COUNT / 2)
            .mapToObj(edge -> 2 * edge + "," + (2 * edge + 1) + "," + random.nextInt(1000))
            .toList());
    client.loadFiles(
        List.of(file),
        new LoadOptions(SNAPSHOT, false).withColumns(List.of("source", "target", "weight")),
        ProgressListener.NONE);
  }

  private static Job runDepots(DeltaspanClient client, Random random) {
    List<String> depots =
        new ArrayList<>(IntStream.range(0, VERTEX_COUNT).mapToObj(Integer::toString).toList());
    Collections.shuffle(depots, random);
    return Refresh.runDepots(client, SNAPSHOT, depots.subList(0, DEPOT_COUNT), List.of());
  }

  /** Returns the ids of all jobs. */
  private List<String> timeLists(DeltaspanClient client, Random random) {
    List<String> jobIds =
        measureCall(
            "list of all jobs s",
            1,
            () -> client.streamJobs(JobQuery.ALL).map(Job::jobId).toList());
    long slowestNanos = 0;
    for (int index = 0; index < 20; index++) {
      String before = jobIds.get(random.nextInt(jobIds.size() / 2, jobIds.size()));
      long startNanos = System.nanoTime();
      checkThat(
          !listPage(client, null, before).isEmpty(), "the page before " + before + " is empty");
      slowestNanos = Math.max(slowestNanos, System.nanoTime() - startNanos);
    }
    measurements.addValue("slowest of 20 pages of 100 jobs ms", slowestNanos / 1e6);
    List<Job> failed =
        measureCall("page that scans all jobs ms", 1000, () -> listPage(client, "failed", null));
    checkThat(failed.isEmpty(), "jobs have failed: " + failed);
    return jobIds;
  }

  /** A random copy must have an original's summary, and distances that pass the certificate. */
  private void checkCopy(DeltaspanClient client, List<Job> originals, String jobId) {
    Job copy = measureCall("job with its summary ms", 1000, () -> client.getJob(jobId));
    checkThat(
        originals.stream().anyMatch(job -> Objects.equals(job.summary(), copy.summary())),
        jobId + " has the summary of no original");
    Job verification = client.submitVerify(new VerifyRequest(jobId, null));
    Job.Summary verdict = client.awaitCompletion(verification, ProgressListener.NONE).summary();
    checkThat(
        verdict != null && Boolean.TRUE.equals(verdict.valid()), jobId + " is invalid: " + verdict);
  }

  private <T> T measureCall(String name, int unitsPerSecond, Supplier<T> call) {
    long startNanos = System.nanoTime();
    T value = call.get();
    measurements.addValue(name, unitsPerSecond * Measurements.getSecondsSince(startNanos));
    return value;
  }

  private static List<Job> listPage(
      DeltaspanClient client, @Nullable String state, @Nullable String before) {
    return client.streamJobs(new JobQuery(state, null, null, null, before, PAGE_SIZE)).toList();
  }

  /** The last line of a class histogram is "Total", the instances, and their bytes. */
  private static long measureLargestHeap(LocalCluster cluster) throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    long largestBytes = 0;
    for (LocalNode node : cluster.getNodes()) {
      String pid = Long.toString(node.findPid().orElseThrow());
      try (BufferedReader output =
          new ProcessBuilder(jcmd, pid, "GC.class_histogram").start().inputReader()) {
        String total = output.lines().toList().getLast();
        largestBytes =
            Math.max(largestBytes, Long.parseLong(total.substring(total.lastIndexOf(' ') + 1)));
      }
    }
    return largestBytes;
  }

  private static void checkThat(boolean condition, String message) {
    if (!condition) {
      throw new DeltaspanException(ErrorCode.INTERNAL, message);
    }
  }
}
