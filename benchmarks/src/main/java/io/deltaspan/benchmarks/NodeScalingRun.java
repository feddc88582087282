package io.deltaspan.benchmarks;

import io.deltaspan.api.ClusterStatus;
import io.deltaspan.api.Job;
import io.deltaspan.api.MstRequest;
import io.deltaspan.api.Snapshot;
import io.deltaspan.api.SsspRequest;
import io.deltaspan.cli.launcher.LocalCluster;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.cli.launcher.Polling;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.transport.NettyEndpoint;
import io.deltaspan.transport.exchange.BarrierProbe;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The measurements of {@link NodeScalingCommand} on one cluster. */
final class NodeScalingRun {
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(5);
  private static final int PROBE_TIMEOUT_SCALE = 10;

  /** Supersteps times nodes of the barrier probe. */
  private static final int PROBE_WORK = 10_000;

  private static final int MAX_PROBE_SUPERSTEPS = 300;

  private final LocalCluster cluster;
  private final DeltaspanClient client;
  private final AnswerChecker checker;
  private final BiConsumer<String, Number> report;

  NodeScalingRun(LocalCluster cluster, AnswerChecker checker, BiConsumer<String, Number> report) {
    this.cluster = cluster;
    this.client = cluster.createClient();
    this.checker = checker;
    this.report = report;
  }

  void measureIdleCluster() {
    LocalNode leader = findLeader();
    report.accept(
        "Raft log, bytes per registered node", readLogBytes(leader) / cluster.getNodes().size());
    double startSeconds = ProcessUsage.readCpuSeconds(leader);
    LockSupport.parkNanos(IDLE_INTERVAL.toNanos());
    report.accept(
        "idle leader, % of a core",
        100 * (ProcessUsage.readCpuSeconds(leader) - startSeconds) / IDLE_INTERVAL.toSeconds());
    reportUsage("idle");

    List<String> addresses = cluster.getNodes().stream().map(LocalNode::getAddress).toList();
    ClusterCredentials credentials = ClusterCredentials.read(cluster.getCredentialsFile());
    try (NettyEndpoint caller =
        NettyEndpoint.start(
            "127.0.0.1:0", "127.0.0.1:0", credentials, false, 1, PROBE_TIMEOUT_SCALE)) {
      BarrierProbe.Result times =
          BarrierProbe.measureSupersteps(
              caller,
              addresses,
              Math.clamp(PROBE_WORK / addresses.size(), 1, MAX_PROBE_SUPERSTEPS));
      report.accept("empty superstep ms", times.emptyNanos() / 1e6);
      report.accept("all-to-all superstep ms", times.denseNanos() / 1e6);
    }
  }

  void measureJobs(Workload workload, List<String> depots) throws IOException {
    long startNanos = System.nanoTime();
    var _ = reportJob("load", startNanos, workload.loadSnapshot(client));
    reportUsage("after the load");
    Snapshot snapshot = client.getSnapshot(Workload.SNAPSHOT);
    report.accept("cells", snapshot.cellCount());
    String indexJobId = snapshot.indexJobId();
    if (indexJobId != null) {
      var _ = timeJob("index", () -> client.getJob(indexJobId));
      report.accept("planning s", BenchmarkCluster.awaitPlans(client));
    }
    LocalNode leader = findLeader();
    long startBytes = readLogBytes(leader);
    Job depotJob = timeJob("depots", () -> submitDepots(depots));
    report.accept("depot steps", depotJob.metrics().stepCount());
    report.accept(
        "Raft log, bytes per depot step",
        (readLogBytes(leader) - startBytes) / depotJob.metrics().stepCount());
    Job forest = timeJob("mst", () -> client.submitMst(new MstRequest(Workload.SNAPSHOT)));
    reportUsage("after the jobs");
    checker.checkDistances(client, depotJob, depots);
    checker.checkForest(client, forest);
  }

  /** Kills the machines as soon as the depot run has started; they stay down for the tree. */
  void measureMachineLoss(int machineCount, List<String> depots) {
    List<String> machines =
        Stream.concat(Stream.of(findLeader()), cluster.getNodes().reversed().stream())
            .map(LocalNode::getMachine)
            .distinct()
            .limit(machineCount)
            .toList();
    Job depotJob =
        timeJob(
            "depots with machines killed",
            () -> {
              Job job = submitDepots(depots);
              Polling.waitUntil(
                  IDLE_INTERVAL, () -> !client.getJob(job.jobId()).state().equals("queued"));
              cluster.getNodes().parallelStream()
                  .filter(node -> machines.contains(node.getMachine()))
                  .forEach(LocalNode::kill);
              return job;
            });
    checker.checkDistances(client, depotJob, depots);
    checker.checkForest(
        client,
        timeJob(
            "mst with machines killed", () -> client.submitMst(new MstRequest(Workload.SNAPSHOT))));
  }

  private Job submitDepots(List<String> depots) {
    return client.submitSssp(new SsspRequest(Workload.SNAPSHOT, depots, null, false));
  }

  private Job timeJob(String name, Supplier<Job> submission) {
    long startNanos = System.nanoTime();
    return reportJob(
        name, startNanos, client.awaitCompletion(submission.get(), ProgressListener.NONE));
  }

  private Job reportJob(String name, long startNanos, Job job) {
    report.accept(name + " s", Measurements.getSecondsSince(startNanos));
    report.accept(name + " attempts", job.metrics().attemptCount());
    return job;
  }

  private void reportUsage(String phase) {
    LocalNode leaderNode = findLeader();
    ProcessUsage leader = ProcessUsage.readUsage(leaderNode);
    List<ProcessUsage> nodes =
        cluster.getNodes().parallelStream().map(ProcessUsage::readUsage).toList();
    report.accept(
        phase + ": sockets, median node", computeMedian(nodes, ProcessUsage::socketCount));
    report.accept(phase + ": sockets, leader", leader.socketCount());
    report.accept(
        phase + ": threads, median node", computeMedian(nodes, ProcessUsage::threadCount));
    report.accept(phase + ": threads, leader", leader.threadCount());
    report.accept(
        phase + ": MiB, median node", computeMedian(nodes, ProcessUsage::memoryBytes) >> 20);
    report.accept(phase + ": MiB, leader", leader.memoryBytes() >> 20);
    report.accept(
        phase + ": MiB, all nodes",
        nodes.stream().mapToLong(ProcessUsage::memoryBytes).sum() >> 20);
    report.accept(
        phase + ": CPU s, mean node",
        nodes.stream().mapToDouble(ProcessUsage::cpuSeconds).average().orElseThrow());
    report.accept(phase + ": CPU s, leader", leader.cpuSeconds());
  }

  private static long computeMedian(List<ProcessUsage> nodes, ToLongFunction<ProcessUsage> field) {
    return nodes.stream().mapToLong(field).sorted().toArray()[nodes.size() / 2];
  }

  private LocalNode findLeader() {
    return cluster.findNode(
        client.getClusterStatus().nodes().stream()
            .filter(ClusterStatus.Node::leader)
            .findFirst()
            .orElseThrow());
  }

  /** Returns the size of the log's segments, without the zeros that are allocated in advance. */
  private static long readLogBytes(LocalNode voter) {
    long totalBytes = 0;
    try (Stream<Path> files = Files.walk(voter.getDataDirectory().resolve("raft"))) {
      for (Path segment :
          files.filter(file -> String.valueOf(file.getFileName()).startsWith("log_")).toList()) {
        byte[] content = Files.readAllBytes(segment);
        int length = content.length;
        while (length > 0 && content[length - 1] == 0) {
          length--;
        }
        totalBytes += length;
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return totalBytes;
  }
}
