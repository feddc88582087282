package io.deltaspan.benchmarks;

import io.deltaspan.api.ClusterStatus;
import io.deltaspan.api.Job;
import io.deltaspan.api.Snapshot;
import io.deltaspan.cli.launcher.ClusterOptions;
import io.deltaspan.cli.launcher.LocalCluster;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.cli.launcher.TemporaryCluster;
import io.deltaspan.client.ClientConfig;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.ProgressListener;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A temporary cluster or an existing one, and a temporary directory for the client's files. */
final class BenchmarkCluster implements AutoCloseable {
  private static final long PLAN_SUBMISSION_NANOS = 500_000_000;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description =
          "Use this existing cluster, with the root token. Its snapshot '"
              + Workload.SNAPSHOT
              + "' is loaded if absent, and is kept.")
  @Nullable Path configFile;

  @Mixin ClusterOptions options;

  private final String namePrefix = "benchmark-" + UUID.randomUUID().toString().substring(0, 8);
  private @Nullable TemporaryCluster temporary;
  private @Nullable Path directory;

  Path createDirectory(Path workDirectory) throws IOException {
    Files.createDirectories(workDirectory);
    directory = Files.createTempDirectory(workDirectory.toAbsolutePath(), "deltaspan-files-");
    return directory;
  }

  void startCluster(Path workDirectory) {
    if (configFile == null) {
      temporary = new TemporaryCluster(workDirectory, options);
    }
  }

  DeltaspanClient createClient(String userName) {
    Path file = configFile != null ? configFile : getLocalCluster().getClientConfigFile();
    return new DeltaspanClient(
        ClientConfig.read(file), DeltaspanClient.DEFAULT_RETRY_TIMEOUT, userName);
  }

  /** Returns a snapshot name that no other run uses. */
  String createSnapshotName(int index) {
    return namePrefix + "-" + index;
  }

  /** Loads and indexes the base unless the cluster has it. */
  Snapshot loadBase(DeltaspanClient client, Workload workload, BaseGraph graph, Measurements times)
      throws IOException {
    if (!client.hasSnapshot(Workload.SNAPSHOT)) {
      long startNanos = System.nanoTime();
      workload.loadSnapshot(client);
      times.addValue("base_load_s", Measurements.getSecondsSince(startNanos));
      Refresh.awaitIndex(client, Workload.SNAPSHOT);
      times.addValue("base_with_index_s", Measurements.getSecondsSince(startNanos));
      times.addValue("base_planning_s", awaitPlans(client));
    }
    Snapshot base = Refresh.awaitIndex(client, Workload.SNAPSHOT);
    AnswerChecker.requireEqual("edge_count of the base", graph.getEdgeCount(), base.edgeCount());
    return base;
  }

  /** Waits for the jobs that plan the cells of an index, and returns the seconds that took. */
  static double awaitPlans(DeltaspanClient client) {
    long startNanos = System.nanoTime();
    // The leader submits such a job just after it has committed the index.
    LockSupport.parkNanos(PLAN_SUBMISSION_NANOS);
    List<Job> jobs =
        client.listJobs().stream()
            .filter(job -> job.kind().equals("plan") && job.state().matches("queued|running"))
            .toList();
    jobs.forEach(job -> client.awaitCompletion(job, ProgressListener.NONE));
    return jobs.isEmpty() ? 0 : Measurements.getSecondsSince(startNanos);
  }

  /** Returns the CPU time of all nodes, or NaN for an existing cluster. */
  double sumCpuSeconds() {
    return temporary == null ? Double.NaN : ProcessUsage.sumCpuSeconds(getLocalCluster());
  }

  /** Returns the nodes of the leader's machine, or of the last other one. */
  static List<LocalNode> selectMachine(LocalCluster cluster, boolean isLeader) {
    String leaderMachine =
        cluster.createClient().getClusterStatus().nodes().stream()
            .filter(ClusterStatus.Node::leader)
            .findFirst()
            .orElseThrow()
            .machine();
    List<LocalNode> candidates =
        cluster.getNodes().stream()
            .filter(node -> node.getMachine().equals(leaderMachine) == isLeader)
            .toList();
    String machine = candidates.getLast().getMachine();
    return candidates.stream().filter(node -> node.getMachine().equals(machine)).toList();
  }

  LocalCluster getLocalCluster() {
    return Objects.requireNonNull(temporary).getCluster();
  }

  static String describeNodes(DeltaspanClient client) {
    ClusterStatus status = client.getClusterStatus();
    return "%s, %d nodes, %d workers"
        .formatted(
            System.getProperty(BenchmarkCommand.PRODUCT_JAR_PROPERTY, "this build"),
            status.nodes().size(),
            status.nodes().stream().mapToInt(ClusterStatus.Node::threadCount).sum());
  }

  /** Ends a temporary cluster, so that the oracle can have its memory. */
  void stopCluster() {
    if (temporary != null) {
      temporary.close();
      temporary = null;
    }
  }

  @Override
  public void close() {
    stopCluster();
    if (directory != null) {
      TemporaryCluster.deleteRecursively(directory);
    }
  }
}
