package io.deltaspan.faults;

import io.deltaspan.api.BackupRequest;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.PrunePlan;
import io.deltaspan.api.VerifyRequest;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Priority;
import io.deltaspan.faults.Event.Operation;
import io.deltaspan.faults.Event.Query;
import io.deltaspan.faults.NetworkSpec.EditKind;
import io.deltaspan.faults.NetworkSpec.Shape;
import io.deltaspan.faults.NetworkSpec.Weights;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The analysts' load on two networks, which runs until {@link Workload#stopClients}. Each network
 * has a base that is refreshed, reindexed and pruned while what-ifs derive from it. Every client
 * finishes at least one iteration.
 */
final class WorkingDay {
  /** At least 32, from which a run reuses the sweeps of its base. */
  private static final int DEPOT_COUNT = 36;

  /** Enough for a search without the index to take sources as lanes. */
  private static final int LANE_SOURCE_COUNT = 130;

  private static final int TARGET_COUNT = 400;
  private static final int MAX_SMALL_SIDE = 230;
  private static final int KEPT_WHAT_IF_COUNT = 2;
  private static final int READ_SEED_COUNT = 4;
  private static final List<EditKind> WHAT_IF_KINDS =
      List.copyOf(EnumSet.complementOf(EnumSet.of(EditKind.REFRESH)));

  /** Whoever needs a base holds its read lock; its deletion takes the write lock for good. */
  record Snapshot(String name, NetworkSpec spec, ReadWriteLock lock) {}

  record Run(String jobId, Query query, Snapshot snapshot) {}

  private final Workload workload;
  private final List<Run> baseRuns = new CopyOnWriteArrayList<>();
  private final List<Snapshot> liveSnapshots = new CopyOnWriteArrayList<>();
  private final List<Run> liveRuns = new CopyOnWriteArrayList<>();

  WorkingDay(Workload workload) {
    this.workload = workload;
  }

  /**
   * Loads the networks, of which the first has about {@code vertexCount} vertices, and returns the
   * clients' tasks. Without analysts there is no working day.
   *
   * @param createClient returns the client of an actor, which is also its user
   */
  List<Runnable> prepareClients(
      Function<String, RecordingClient> createClient,
      int analystCount,
      int vertexCount,
      SplittableRandom random) {
    if (analystCount == 0) {
      return List.of();
    }
    int side = (int) Math.sqrt(vertexCount);
    boolean directed = random.nextBoolean();
    List<NetworkSpec> specs =
        List.of(
            new NetworkSpec(
                random.nextLong(),
                side,
                Shape.PORTS,
                chooseItem(List.of(Weights.INTEGER, Weights.DECIMAL), random),
                directed,
                List.of()),
            new NetworkSpec(
                random.nextLong(),
                Math.min(side, MAX_SMALL_SIDE),
                chooseItem(List.of(Shape.values()), random),
                chooseItem(List.of(Weights.values()), random),
                !directed,
                List.of()));
    List<Runnable> tasks = new ArrayList<>();
    for (NetworkSpec spec : specs) {
      int networkIndex = baseRuns.size();
      RecordingClient client = createClient.apply("night-" + networkIndex);
      Snapshot snapshot = createSnapshot(spec);
      client.loadGraph(snapshot.name(), spec);
      liveSnapshots.add(snapshot);
      baseRuns.add(runDepots(client, snapshot, null).orElseThrow());
      SplittableRandom clientRandom = random.split();
      tasks.add(() -> runNights(client, networkIndex, clientRandom));
    }
    for (int index = 0; index < analystCount; index++) {
      int networkIndex = index % specs.size();
      RecordingClient client = createClient.apply("analyst-" + index);
      SplittableRandom clientRandom = random.split();
      tasks.add(() -> runWhatIfs(client, networkIndex, clientRandom));
    }
    RecordingClient reader = createClient.apply("reader");
    SplittableRandom readerRandom = random.split();
    tasks.add(() -> runReads(reader, readerRandom));
    RecordingClient operator = createClient.apply("backups");
    SplittableRandom operatorRandom = random.split();
    tasks.add(() -> runBackups(operator, operatorRandom));
    return tasks;
  }

  private void runNights(RecordingClient client, int networkIndex, SplittableRandom random) {
    do {
      Run oldRun = baseRuns.get(networkIndex);
      workload.pauseClient(random.nextLong(40_000));
      if (random.nextInt(3) == 0) {
        client.submitReindex(oldRun.snapshot().name());
        workload.pauseClient(random.nextLong(10_000));
      }
      Optional<Run> newRun =
          deriveSnapshot(client, oldRun.snapshot(), EditKind.REFRESH, random)
              .flatMap(snapshot -> runDepots(client, snapshot, Priority.LOW));
      if (newRun.isPresent()) {
        baseRuns.set(networkIndex, newRun.get());
        oldRun.snapshot().lock().writeLock().lock();
        Event pruning = client.planPrune();
        if (pruning.hasSucceeded()) {
          PrunePlan plan = pruning.decodeReply(PrunePlan.class);
          plan.jobs().forEach(jobId -> deleteJob(client, jobId));
          plan.snapshots().forEach(name -> deleteSnapshot(client, name));
        }
      }
    } while (workload.pauseClient(0));
  }

  private void runWhatIfs(RecordingClient client, int networkIndex, SplittableRandom random) {
    List<Run> keptRuns = new ArrayList<>();
    do {
      boolean extendsChain = !keptRuns.isEmpty() && random.nextBoolean();
      Run baseRun = extendsChain ? keptRuns.getLast() : baseRuns.get(networkIndex);
      if (!baseRun.snapshot().lock().readLock().tryLock()) {
        continue;
      }
      EditKind kind = chooseItem(WHAT_IF_KINDS, random);
      Optional<Snapshot> snapshot = deriveSnapshot(client, baseRun.snapshot(), kind, random);
      baseRun.snapshot().lock().readLock().unlock();
      if (extendsChain && random.nextInt(4) == 0) {
        client.submitReindex(baseRun.snapshot().name());
      }
      Optional<Run> run = snapshot.flatMap(each -> runDepots(client, each, null));
      if (run.isPresent()) {
        if (baseRun.snapshot().lock().readLock().tryLock()) {
          exportDifferences(client, run.get(), baseRun, random);
          baseRun.snapshot().lock().readLock().unlock();
        }
        keptRuns.add(run.get());
        if (keptRuns.size() > KEPT_WHAT_IF_COUNT) {
          deleteWithJobs(client, keptRuns.remove(random.nextInt(KEPT_WHAT_IF_COUNT)).snapshot());
        }
        ReadKind.STORED_TABLE.sendRead(client, run.get(), 0);
        sendReads(client, run.get(), 3, random);
        runFollowUp(client, run.get(), random.nextInt(10), random);
      }
    } while (workload.pauseClient(random.nextLong(3000)));
  }

  private static void exportDifferences(
      RecordingClient client, Run run, Run baseRun, SplittableRandom random) {
    int choice = random.nextInt(3);
    client.exportRows(
        run.jobId(),
        ExportRequest.create(
            request -> {
              request.base = baseRun.jobId();
              request.sources = choice == 0 ? run.query().sources().subList(0, 1) : null;
              request.targets = choice == 0 ? null : listTargets(run.snapshot().spec());
              request.nearest = choice == 1 ? true : null;
            }));
  }

  /** Runs another job on the snapshot of {@code run} if {@code choice} is below 7. */
  private void runFollowUp(RecordingClient client, Run run, int choice, SplittableRandom random) {
    Snapshot snapshot = run.snapshot();
    String name = snapshot.name();
    List<String> targets = listTargets(snapshot.spec());
    boolean isSmall = snapshot.spec().side() <= MAX_SMALL_SIDE;
    Optional<Query> query = Optional.empty();
    switch (choice) {
      case 0 -> {
        ExportRequest request = new ExportRequest(null, targets, null, null);
        client.exportOnServer(run.jobId(), workload.createName("table"), request);
        request = new ExportRequest(run.query().sources().subList(0, 1), null, null, null);
        client.exportOnServer(run.jobId(), workload.createName("rows"), request);
      }
      case 1 -> client.exportEdges(name);
      case 2 ->
          client.runJob(
              Operation.VERIFY,
              run.jobId(),
              new VerifyRequest(run.jobId(), run.query().sources().subList(0, 2)));
      case 3 ->
          query =
              Optional.of(
                  new Query(name, run.query().sources(), false, Priority.HIGH, targets, true));
      case 4 -> {
        List<String> sources = listSites(snapshot.spec(), isSmall ? LANE_SOURCE_COUNT : 4);
        query = Optional.of(new Query(name, sources, true, null, null, random.nextBoolean()));
      }
      case 5 -> query = Optional.of(new Query(name, List.of(), false));
      case 6 ->
          query =
              Optional.of(new Query(name, List.of(), false, null, targets, false))
                  .filter(_ -> isSmall);
      default -> {}
    }
    query
        .flatMap(each -> runQuery(client, snapshot, each))
        .ifPresent(other -> sendReads(client, other, 3, random));
  }

  private void runReads(RecordingClient client, SplittableRandom random) {
    while (workload.pauseClient(random.nextLong(500))) {
      sendReads(client, Workload.chooseSkewed(List.copyOf(liveRuns), random), 1, random);
    }
  }

  private static void sendReads(
      RecordingClient client, Run run, int readCount, SplittableRandom random) {
    if (run.query().sources().isEmpty()) {
      client.exportResult(run.jobId(), List.of());
      return;
    }
    for (int index = 0; index < readCount; index++) {
      Workload.chooseSkewed(List.of(ReadKind.values()), random)
          .sendRead(client, run, random.nextInt(READ_SEED_COUNT));
    }
  }

  /** Backs up a what-if, deletes and restores it, and derives the next one from it. */
  private void runBackups(RecordingClient client, SplittableRandom random) {
    Snapshot restored = null;
    do {
      Snapshot base =
          restored == null || random.nextBoolean() ? baseRuns.getLast().snapshot() : restored;
      if (!base.lock().readLock().tryLock()) {
        continue;
      }
      Optional<Snapshot> snapshot = deriveSnapshot(client, base, EditKind.HEAVIER_EDGES, random);
      base.lock().readLock().unlock();
      Run run = snapshot.flatMap(each -> runDepots(client, each, null)).orElse(null);
      if (run == null) {
        continue;
      }
      if (restored != null) {
        deleteWithJobs(client, restored);
      }
      restored = run.snapshot();
      String name = restored.name();
      client.getSnapshot(name);
      ReadKind.STORED_TABLE.sendRead(client, run, 0);
      // A backup of all snapshots races with the other clients' deletions.
      boolean isWhole = random.nextInt(4) == 0;
      BackupRequest request = new BackupRequest("backups", List.of(name), null, null);
      BackupRequest backup = isWhole ? new BackupRequest("backups", null, null, null) : request;
      if (client.runJob(Operation.BACKUP, isWhole ? "" : name, backup).hasSucceeded()) {
        client.runJob(Operation.VERIFY_BACKUP, isWhole ? "" : name, backup);
        deleteWithJobs(client, restored);
        if (client.runJob(Operation.RESTORE, name, request).hasSucceeded()) {
          liveSnapshots.add(restored);
          liveRuns.add(run);
        }
        client.getSnapshot(name);
        client.getJob(run.jobId());
        ReadKind.STORED_TABLE.sendRead(client, run, 0);
        sendReads(client, run, 3, random);
      }
    } while (workload.pauseClient(random.nextLong(10_000)));
  }

  /** Runs every kind of job and read on the last base, and rereads everything that is kept. */
  void auditCluster(RecordingClient client, SplittableRandom random) {
    if (baseRuns.isEmpty()) {
      return;
    }
    Run baseRun = baseRuns.getLast();
    List<Runnable> tasks = new ArrayList<>();
    for (int choice : IntStream.range(0, 7).toArray()) {
      SplittableRandom taskRandom = random.split();
      tasks.add(() -> runFollowUp(client, baseRun, choice, taskRandom));
    }
    Stream.of(ReadKind.values())
        .forEach(kind -> tasks.add(() -> kind.sendRead(client, baseRun, 0)));
    Threads.runInParallel(tasks);
    liveSnapshots.forEach(snapshot -> client.getSnapshot(snapshot.name()));
    tasks.clear();
    for (Run run : liveRuns) {
      SplittableRandom taskRandom = random.split();
      tasks.add(
          () -> {
            client.awaitCompletion(run.jobId());
            if (!run.query().sources().isEmpty()) {
              ReadKind.STORED_TABLE.sendRead(client, run, 0);
            }
            sendReads(client, run, 1, taskRandom);
            if (run.query().sources().equals(baseRun.query().sources()) && !run.query().inbound()) {
              exportDifferences(client, run, baseRun, taskRandom);
            }
          });
    }
    Threads.runInParallel(tasks);
  }

  /** Sends every kind of read at once. */
  void probeCluster(RecordingClient client) {
    Threads.runInParallel(
        Stream.of(ReadKind.values())
            .filter(_ -> !baseRuns.isEmpty())
            .<Runnable>map(kind -> () -> kind.sendRead(client, baseRuns.getFirst(), 0))
            .toList());
  }

  private Snapshot createSnapshot(NetworkSpec spec) {
    return new Snapshot(workload.createName("network"), spec, new ReentrantReadWriteLock());
  }

  private Optional<Snapshot> deriveSnapshot(
      RecordingClient client, Snapshot base, EditKind kind, SplittableRandom random) {
    Snapshot snapshot = createSnapshot(base.spec().withEdit(kind, random.nextLong()));
    if (!client.deriveGraph(snapshot.name(), base.name(), snapshot.spec()).hasSucceeded()) {
      return Optional.empty();
    }
    liveSnapshots.add(snapshot);
    return Optional.of(snapshot);
  }

  private Optional<Run> runDepots(
      RecordingClient client, Snapshot snapshot, @Nullable Priority priority) {
    // A run on a small graph seldom waits for its index by itself.
    List<NetworkSpec.Edit> edits = snapshot.spec().edits();
    if (edits.isEmpty() || edits.getLast().seed() % 4 != 0) {
      client.awaitIndex(snapshot.name());
    }
    List<String> depots = listSites(snapshot.spec(), DEPOT_COUNT);
    List<String> targets = listTargets(snapshot.spec());
    return runQuery(
        client, snapshot, new Query(snapshot.name(), depots, false, priority, targets, false));
  }

  /** Returns the run if it completes. */
  private Optional<Run> runQuery(RecordingClient client, Snapshot snapshot, Query query) {
    Optional<Run> run =
        client
            .submitUntilDecided(workload.createName("key"), query)
            .map(jobId -> new Run(jobId, query, snapshot));
    run.ifPresent(liveRuns::add);
    return run.filter(each -> client.awaitCompletion(each.jobId()));
  }

  private void deleteWithJobs(RecordingClient client, Snapshot snapshot) {
    liveRuns.stream()
        .filter(run -> run.snapshot().equals(snapshot))
        .forEach(run -> deleteJob(client, run.jobId()));
    deleteSnapshot(client, snapshot.name());
  }

  private void deleteJob(RecordingClient client, String jobId) {
    if (!client.deleteJob(jobId).hasError(ErrorCode.CONFLICT)) {
      liveRuns.removeIf(run -> run.jobId().equals(jobId));
    }
  }

  private void deleteSnapshot(RecordingClient client, String name) {
    if (!client.deleteSnapshot(name).hasError(ErrorCode.CONFLICT)) {
      liveSnapshots.removeIf(snapshot -> snapshot.name().equals(name));
    }
  }

  private static <T> T chooseItem(List<T> items, SplittableRandom random) {
    return items.get(random.nextInt(items.size()));
  }

  static List<String> listTargets(NetworkSpec spec) {
    return listSites(spec, TARGET_COUNT);
  }

  private static List<String> listSites(NetworkSpec spec, int count) {
    return formatIds(Arrays.stream(spec.listSiteIndexes(count)));
  }

  static List<String> formatIds(IntStream latticeIndexes) {
    return latticeIndexes.mapToObj(index -> Long.toString(Network.toId(index))).toList();
  }
}
