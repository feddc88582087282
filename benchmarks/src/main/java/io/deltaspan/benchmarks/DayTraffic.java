package io.deltaspan.benchmarks;

import io.deltaspan.api.ExportRequest;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.Futures;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.stream.Collectors;

/** Sends the what-ifs and the reads of a day, and times each from its scheduled arrival. */
final class DayTraffic {
  private static final int READS_PER_PATH = 5;

  /** A what-if whose files are written. */
  record Submission(WhatIf whatIf, Refresh.Request request, Path tableFile) {}

  private final Map<String, DeltaspanClient> clientsByUser;
  private final List<String> depots;
  private final List<String> targets;
  private final int keptCount;
  private final List<DayResult> results = new ArrayList<>();

  /** The base, and then the what-ifs that are not deleted, from the newest. */
  private final List<DayResult> readableResults = new ArrayList<>();

  /** Deletes the oldest what-if when more than {@code keptCount} are complete. */
  DayTraffic(BenchmarkCluster cluster, List<String> depots, List<String> targets, int keptCount) {
    clientsByUser =
        WhatIfPlanner.USERS.stream().collect(Collectors.toMap(user -> user, cluster::createClient));
    this.depots = depots;
    this.targets = targets;
    this.keptCount = keptCount;
  }

  /** Exports the table of the base's {@code depotRun}, and makes that the most-read result. */
  void addBase(Refresh depotRun, Path tableFile) {
    WhatIf noChange =
        new WhatIf(
            WhatIf.Kind.CLOSURE,
            WhatIfPlanner.USERS.getFirst(),
            depots.getFirst(),
            List.of(),
            List.of());
    exportTable(getClient(noChange.user()), depotRun, tableFile);
    addResult(new DayResult(noChange, depotRun, tableFile));
  }

  /** Returns the base's result, and then that of each complete what-if. */
  synchronized List<DayResult> listResults() {
    return List.copyOf(results);
  }

  synchronized List<DayResult> listStoredWhatIfs() {
    return List.copyOf(readableResults.subList(1, readableResults.size()));
  }

  /**
   * Starts each of {@code submissions} at its time in {@code arrivalNanos}, and awaits them all.
   */
  void runOpenLoop(
      List<Submission> submissions,
      long[] arrivalNanos,
      double readsPerSecond,
      SplittableRandom random,
      Samples samples)
      throws InterruptedException {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<?>> whatIfs = new ArrayList<>();
      for (int index = 0; index < submissions.size(); index++) {
        Submission submission = submissions.get(index);
        long startNanos = arrivalNanos[index];
        whatIfs.add(
            threads.submit(
                () -> {
                  sleepUntil(startNanos);
                  runWhatIf(submission, startNanos, samples);
                  return true;
                }));
      }
      List<Future<?>> reads = new ArrayList<>();
      long readNanos = System.nanoTime();
      while (readsPerSecond > 0 && !whatIfs.stream().allMatch(Future::isDone)) {
        readNanos += (long) (1e9 * random.nextExponential() / readsPerSecond);
        sleepUntil(readNanos);
        long startNanos = readNanos;
        SplittableRandom readRandom = random.split();
        reads.add(threads.submit(() -> runRead(readRandom, startNanos, samples)));
      }
      whatIfs.forEach(Futures::awaitResult);
      reads.forEach(Futures::awaitResult);
    }
  }

  private static void sleepUntil(long deadlineNanos) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(deadlineNanos - System.nanoTime());
  }

  void runWhatIf(Submission submission, long arrivalNanos, Samples samples) {
    WhatIf whatIf = submission.whatIf();
    DeltaspanClient client = getClient(whatIf.user());
    String group = whatIf.kind() == WhatIf.Kind.SCATTERED ? "scattered" : "local";
    String label =
        "%s, %s of %d edges"
            .formatted(submission.request().name(), whatIf.kind(), whatIf.countChangedEdges());
    PhaseTimer timer = new PhaseTimer(arrivalNanos);
    Refresh refresh;
    try {
      refresh = Refresh.runRefresh(client, submission.request(), targets, timer::endPhase);
      exportTable(client, refresh, submission.tableFile());
      timer.endPhase("table");
    } catch (DeltaspanException failure) {
      samples.addValue(group + "_s", Double.POSITIVE_INFINITY);
      samples.addValue(group + "_indexed_s", Double.POSITIVE_INFINITY);
      System.err.println(label + ": miss, " + failure.getCode() + ": " + failure.getMessage());
      return;
    }
    System.err.println(label + ": " + Measurements.formatValue(timer.getTotalSeconds()) + " s");
    samples.addValue(group + "_s", timer.getTotalSeconds());
    samples.addValue(
        group + "_indexed_s",
        timer.getSeconds("upload") + timer.getSeconds("derive") + timer.getSeconds("index"));
    for (String phase : List.of("upload", "derive", "index", "depots", "table")) {
      samples.addValue(group + "_" + phase + "_s", timer.getSeconds(phase));
    }
    samples.addValue(group + "_snapshot_mb", refresh.snapshot().sizeBytes() / 1e6);
    samples.addValue(group + "_index_mb", refresh.snapshot().indexSizeBytes() / 1e6);
    samples.addValue(group + "_result_mb", refresh.depotRun().metrics().resultBytes() / 1e6);
    addResult(new DayResult(whatIf, refresh, submission.tableFile()));
  }

  private void exportTable(DeltaspanClient client, Refresh refresh, Path file) {
    client.exportResult(
        refresh.depotRun().jobId(),
        new ExportRequest(null, targets, null, "parquet"),
        file,
        ProgressListener.NONE);
  }

  private void addResult(DayResult result) {
    DayResult oldest;
    synchronized (this) {
      results.add(result);
      readableResults.add(Math.min(1, readableResults.size()), result);
      if (readableResults.size() - 1 <= keptCount) {
        return;
      }
      oldest = readableResults.removeLast();
    }
    Lock lock = oldest.deletionLock.writeLock();
    lock.lock();
    try {
      oldest.refresh.deleteData(getClient(oldest.whatIf.user()));
    } finally {
      lock.unlock();
    }
  }

  private void runRead(SplittableRandom random, long arrivalNanos, Samples samples) {
    DeltaspanClient client = getClient(SkewedReadTimer.drawSkewed(WhatIfPlanner.USERS, random));
    String depot = SkewedReadTimer.drawSkewed(depots, random);
    String target = SkewedReadTimer.drawSkewed(targets, random);
    boolean isPath = random.nextInt(READS_PER_PATH) == 0;
    String name = isPath ? "path_ms" : "distance_ms";
    DayResult result;
    synchronized (this) {
      result = SkewedReadTimer.drawSkewed(readableResults, random);
      result.deletionLock.readLock().lock();
    }
    try {
      if (isPath) {
        result.paths.add(client.getPath(result.getJobId(), depot, target));
      } else {
        result.distances.add(client.getDistance(result.getJobId(), depot, target));
      }
      samples.addValue(name, 1000 * Measurements.getSecondsSince(arrivalNanos));
    } catch (DeltaspanException failure) {
      samples.addValue(name, Double.POSITIVE_INFINITY);
      System.err.println("read: miss, " + failure.getCode() + ": " + failure.getMessage());
    } finally {
      result.deletionLock.readLock().unlock();
    }
  }

  private DeltaspanClient getClient(String user) {
    return Objects.requireNonNull(clientsByUser.get(user));
  }
}
