package io.deltaspan.faults;

import io.deltaspan.cli.launcher.ClusterOptions;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.faults.Event.Operation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;

/**
 * One run of the harness: faults under load, an audit of the healed cluster, and then the loss of
 * more machines than it tolerates. The seed fixes the faults and each client's choices, but not
 * their interleaving.
 *
 * @param directory receives the history, and the cluster's logs and disks
 * @param vertexCount of the larger network of the {@link WorkingDay}
 * @param keptJobCount the results that each {@code CATALOG_GROWTH} adds
 * @param roundCount the maximum number of rounds, of six faults each
 * @param duration the time after which no further round starts
 */
record FaultCampaign(
    Path directory,
    long seed,
    List<FaultKind> kinds,
    int clientCount,
    int analystCount,
    int vertexCount,
    ClusterOptions clusterOptions,
    boolean optimizesCode,
    int keptJobCount,
    int roundCount,
    Duration duration) {
  static final String HISTORY_FILE_NAME = "history.jsonl";

  private static final int USER_COUNT = 5;
  private static final int PROBED_JOB_COUNT = 60;

  /** Runs the campaign and returns its history. */
  List<Event> recordHistory() throws IOException {
    Path historyFile = Files.createDirectories(directory).resolve(HISTORY_FILE_NAME);
    try (History history = new History(Files.createFile(historyFile));
        FaultyCluster cluster =
            new FaultyCluster(directory.resolve("cluster"), clusterOptions, optimizesCode)) {
      runPhases(cluster, history);
    }
    return History.readEvents(historyFile);
  }

  private void runPhases(FaultyCluster cluster, History history) {
    SplittableRandom random = new SplittableRandom(seed);
    FaultInjector injector = new FaultInjector(cluster, history, kinds, random.split());
    BiFunction<String, String, RecordingClient> createClient =
        (actor, userName) -> {
          DeltaspanClient client =
              cluster.createClient(userName, DeltaspanClient.DEFAULT_RETRY_TIMEOUT);
          // A client that has never reached the cluster fails at once while all nodes are stopped.
          client.getClusterStatus();
          return new RecordingClient(actor, client, history, directory);
        };
    cluster.listNodes().forEach(cluster::startNode);
    if (!injector.awaitRecovery()) {
      return;
    }
    Workload workload = new Workload();
    RecordingClient auditor = createClient.apply("auditor", "auditor");
    workload.loadSharedGraphs(auditor, random);
    List<Runnable> tasks = new ArrayList<>();
    for (int index = 0; index < clientCount; index++) {
      int clientIndex = index;
      RecordingClient client = createClient.apply("client-" + index, "user-" + index % USER_COUNT);
      SplittableRandom clientRandom = random.split();
      tasks.add(() -> workload.runClient(client, clientIndex, clientRandom));
    }
    if (clientCount > 0) {
      RecordingClient waveClient = createClient.apply("waves", "waves");
      SplittableRandom waveRandom = random.split();
      tasks.add(() -> workload.runMultiWaveClient(waveClient, waveRandom));
      RecordingClient derivingClient = createClient.apply("deriver", "deriver");
      tasks.add(
          () -> workload.runDerivingClient(derivingClient, false, new SplittableRandom(~seed)));
      RecordingClient rewiringClient = createClient.apply("rewirer", "rewirer");
      tasks.add(
          () -> workload.runDerivingClient(rewiringClient, true, new SplittableRandom(-seed)));
      RecordingClient burstClient = createClient.apply("burst", "burst");
      tasks.add(() -> workload.runBurst(burstClient));
    }
    RecordingClient keeper = createClient.apply("keeper", "keeper");
    Runnable growCatalog = () -> workload.keepResults(keeper, keptJobCount);
    WorkingDay day = new WorkingDay(workload);
    tasks.addAll(
        day.prepareClients(
            actor -> createClient.apply(actor, actor),
            analystCount,
            vertexCount,
            new SplittableRandom(seed).split()));
    RecordingClient auditLogClient = createClient.apply("audit-log", "audit-log");
    Runnable probeAuditLog = () -> workload.probeAuditLog(auditLogClient);
    tasks.add(
        () -> {
          probeAuditLog.run();
          history.recordCall(
              "harness",
              Operation.RECOVERY,
              "all rounds",
              "",
              () -> runRounds(injector, growCatalog, probeAuditLog));
          workload.stopClients();
        });
    Threads.runInParallel(tasks);

    history.recordMarker(Operation.AUDIT, "", "");
    Threads.runInParallel(
        List.of(
            () -> workload.auditCluster(auditor, random),
            () -> day.auditCluster(auditor, new SplittableRandom(seed))));
    auditor.listJobs();
    if (!injector.awaitRecovery()) {
      return;
    }
    // Three survivors keep the catalog but lose parts; two lose the catalog's majority as well.
    RecordingClient prober =
        new RecordingClient(
            "prober", cluster.createClient("prober", Duration.ofSeconds(3)), history, directory);
    List<String> voterMachines = injector.listVoterMachines();
    for (int survivorCount : List.of(3, 2)) {
      injector.destroyMachines(survivorCount, voterMachines);
      Threads.runInParallel(
          List.of(
              () -> workload.probeCluster(prober, PROBED_JOB_COUNT),
              () -> day.probeCluster(prober)));
    }
  }

  /** Returns the number of rounds from which the cluster recovered. */
  private int runRounds(FaultInjector injector, Runnable growCatalog, Runnable afterRound) {
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    int completedCount = 0;
    while (completedCount < roundCount
        && System.nanoTime() < deadlineNanos
        && injector.runRound(growCatalog)) {
      completedCount++;
      afterRound.run();
    }
    return completedCount;
  }
}
