package io.deltaspan.benchmarks;

import io.deltaspan.api.Job;
import io.deltaspan.api.MstRequest;
import io.deltaspan.api.Snapshot;
import io.deltaspan.api.SsspRequest;
import io.deltaspan.cli.launcher.LocalCluster;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.cli.launcher.Polling;
import io.deltaspan.client.ClientConfig;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Times scenarios on a cluster, from submission to completion, and has each answer checked. */
final class ScenarioRunner {

  private static final int ANALYST_SECONDS = 30;
  private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(10);

  private final LocalCluster cluster;
  private final DeltaspanClient client;
  private final AnswerChecker checker;
  private final Measurements measurements;
  private final List<String> jobIds = new ArrayList<>();
  private String depotJobId = "";
  private double faultFreeSeconds;

  ScenarioRunner(LocalCluster cluster, AnswerChecker checker, Measurements measurements) {
    this.cluster = cluster;
    this.client = cluster.createClient();
    this.checker = checker;
    this.measurements = measurements;
  }

  Snapshot timeLoad(Workload workload) throws IOException {
    long startNanos = System.nanoTime();
    Job load = workload.loadSnapshot(client);
    measurements.addJob("load", Measurements.getSecondsSince(startNanos), load);
    double startCpuSeconds = ProcessUsage.sumCpuSeconds(cluster);
    startNanos = System.nanoTime();
    Snapshot snapshot = Refresh.awaitIndex(client, Workload.SNAPSHOT);
    if (snapshot.indexJobId() != null) {
      double seconds = Measurements.getSecondsSince(startNanos);
      double cpuSeconds = ProcessUsage.sumCpuSeconds(cluster) - startCpuSeconds;
      measurements.addJob("index", seconds, client.getJob(snapshot.indexJobId()));
      int coreCount = Math.min(cluster.countWorkers(), Runtime.getRuntime().availableProcessors());
      double megavertexCount = snapshot.vertexCount() / 1e6;
      measurements.addValue("index core-us/vertex", seconds * coreCount / megavertexCount);
      measurements.addValue("index CPU-us/vertex", cpuSeconds / megavertexCount);
      measurements.addValue("planning s", BenchmarkCluster.awaitPlans(client));
    }
    return snapshot;
  }

  void timeScenario(Scenario scenario, List<String> sources, @Nullable String delta)
      throws IOException {
    switch (scenario) {
      case ANALYSTS -> timeWithAnalysts(sources, delta);
      case PRIORITY -> new ContentionTimer(client, checker, measurements).timeHighPriority(sources);
      case CONCURRENT ->
          new ContentionTimer(client, checker, measurements).timeConcurrentRuns(sources);
      case READS -> createReadTimer().timePointReads();
      case SKEWED_READS ->
          new SkewedReadTimer(cluster::createClient, depotJobId, sources, checker, measurements)
              .timeReads();
      case EXPORT -> createReadTimer().timeExports(sources);
      case TABLES -> createReadTimer().timeTables(sources);
      case MST ->
          checker.checkForest(
              client, timeJob(scenario, () -> client.submitMst(new MstRequest(Workload.SNAPSHOT))));
      case PAUSE_WORKER, PAUSE_LEADER, KILL_WORKER, KILL_LEADER ->
          timeWithMachineLoss(scenario, sources, delta);
      case DEPOTS, ONE_SOURCE, NO_INDEX -> {
        SsspRequest request =
            new SsspRequest(Workload.SNAPSHOT, sources, delta, scenario == Scenario.NO_INDEX);
        Job job = timeJob(scenario, () -> client.submitSssp(request));
        checker.checkDistances(client, job, sources);
        if (scenario == Scenario.DEPOTS) {
          depotJobId = job.jobId();
          faultFreeSeconds = job.metrics().elapsedSeconds();
        }
      }
    }
  }

  private Job timeJob(Scenario scenario, Supplier<Job> submission) {
    long startNanos = System.nanoTime();
    Job job = client.awaitCompletion(submission.get(), ProgressListener.NONE);
    measurements.addJob(scenario.getLabel(), Measurements.getSecondsSince(startNanos), job);
    jobIds.add(job.jobId());
    return job;
  }

  /**
   * Kills or pauses a machine after half of the latest fault-free time, and restores it after the
   * job. A job that completes before the kill is a fault-free run, so the scenario is repeated with
   * its time.
   */
  private void timeWithMachineLoss(
      Scenario scenario, List<String> sources, @Nullable String delta) {
    List<LocalNode> killedNodes = BenchmarkCluster.selectMachine(cluster, scenario.affectsLeader());
    SsspRequest request = new SsspRequest(Workload.SNAPSHOT, sources, delta, false);
    // Whichever comes first, the kill or the job's completion, sets it.
    AtomicBoolean decided = new AtomicBoolean();
    CompletableFuture<Void> kill =
        CompletableFuture.runAsync(
            () -> {
              if (decided.compareAndSet(false, true)) {
                killedNodes.parallelStream()
                    .forEach(
                        scenario.pausesMachine() ? node -> node.setPaused(true) : LocalNode::kill);
              }
            },
            CompletableFuture.delayedExecutor(
                (long) (500 * faultFreeSeconds), TimeUnit.MILLISECONDS));
    long startNanos = System.nanoTime();
    Job job = client.awaitCompletion(client.submitSssp(request), ProgressListener.NONE);
    double seconds = Measurements.getSecondsSince(startNanos);
    jobIds.add(job.jobId());
    if (decided.compareAndSet(false, true)) {
      faultFreeSeconds = seconds;
      timeWithMachineLoss(scenario, sources, delta);
      return;
    }
    measurements.addJob(scenario.getLabel(), seconds, job);
    Futures.awaitResult(kill);
    if (scenario.pausesMachine()) {
      killedNodes.forEach(node -> node.setPaused(false));
    }
    cluster.start();
    if (!Polling.waitUntil(
        REPAIR_TIMEOUT, () -> client.getClusterStatus().underReplicatedCount() == 0)) {
      throw new DeltaspanException(
          ErrorCode.INTERNAL, "the replicas were not repaired in " + REPAIR_TIMEOUT);
    }
    checker.checkDistances(client, job, sources);
  }

  /** Repeats the depot run beside the analysts, for long enough that most of them submit a job. */
  private void timeWithAnalysts(List<String> sources, @Nullable String delta) {
    SsspRequest request = new SsspRequest(Workload.SNAPSHOT, sources, delta, false);
    AnalystTraffic traffic =
        new AnalystTraffic(ClientConfig.read(cluster.getClientConfigFile()), sources);
    long startNanos = System.nanoTime();
    Job lastRun;
    do {
      lastRun = timeJob(Scenario.ANALYSTS, () -> client.submitSssp(request));
      checker.checkSummaries(lastRun);
    } while (Measurements.getSecondsSince(startNanos) < ANALYST_SECONDS);
    for (Job job : traffic.stopTraffic(measurements)) {
      jobIds.add(job.jobId());
      checker.checkSummaries(job);
    }
    checker.checkDistances(client, lastRun, sources);
  }

  private ResultReadTimer createReadTimer() {
    return new ResultReadTimer(client, depotJobId, cluster.getDirectory(), checker, measurements);
  }

  /** Frees the disk for the next repeat. */
  void deleteResults() {
    jobIds.forEach(client::deleteJob);
    jobIds.clear();
  }
}
