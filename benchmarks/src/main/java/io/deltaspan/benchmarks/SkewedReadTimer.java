package io.deltaspan.benchmarks;

import io.deltaspan.api.Distance;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.Job;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.common.Futures;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * Times depot runs beside clients that read an earlier result without a pause. Depots and targets
 * are drawn from Zipf distributions, and every fifth request is a path. Each answer is compared
 * with the table, and that with the oracle.
 */
final class SkewedReadTimer {
  private static final int[] CLIENT_COUNTS = {40, 400};
  private static final int TRAFFIC_SECONDS = 10;
  private static final int TARGET_COUNT = 2000;
  private static final int REQUESTS_PER_PATH = 5;

  private final Supplier<DeltaspanClient> clients;
  private final DeltaspanClient client;
  private final String jobId;
  private final List<String> depots;
  private final List<String> targets;
  private final AnswerChecker checker;
  private final Measurements measurements;
  private final boolean float64;
  private final Map<List<String>, Distance> expectedDistances = new HashMap<>();

  SkewedReadTimer(
      Supplier<DeltaspanClient> clients,
      String jobId,
      List<String> depots,
      AnswerChecker checker,
      Measurements measurements) {
    this.clients = clients;
    this.jobId = jobId;
    this.depots = depots;
    this.checker = checker;
    this.measurements = measurements;
    client = clients.get();
    targets = checker.listTargets().stream().limit(TARGET_COUNT).toList();
    float64 = client.getSnapshot(Workload.SNAPSHOT).weightType().equals("float64");
  }

  void timeReads() throws IOException {
    readExpectedDistances();
    double aloneSeconds = DoubleStream.generate(this::timeDepotRun).limit(3).min().orElseThrow();
    for (int clientCount : CLIENT_COUNTS) {
      String label = "skewed-reads, " + clientCount + " clients: ";
      AtomicBoolean isStopped = new AtomicBoolean();
      long startNanos = System.nanoTime();
      int runCount = 0;
      List<Future<DoubleArrayList>> readers;
      try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
        readers =
            IntStream.range(0, clientCount)
                .mapToObj(index -> threads.submit(() -> readUntil(isStopped, clientCount + index)))
                .toList();
        try {
          for (; Measurements.getSecondsSince(startNanos) < TRAFFIC_SECONDS; runCount++) {
            var _ = timeDepotRun();
          }
          double runSeconds = Measurements.getSecondsSince(startNanos) / runCount;
          measurements.addValue(label + "run slowdown", runSeconds / aloneSeconds);
        } finally {
          isStopped.set(true);
        }
      }
      double[] latencyMillis =
          readers.stream()
              .flatMapToDouble(reader -> Futures.awaitResult(reader).doubleStream())
              .sorted()
              .toArray();
      measurements.addValue(
          label + "reads/s", latencyMillis.length / Measurements.getSecondsSince(startNanos));
      measurements.addValue(label + "p99 ms", latencyMillis[latencyMillis.length * 99 / 100]);
    }
  }

  private void readExpectedDistances() throws IOException {
    ByteArrayOutputStream table = new ByteArrayOutputStream();
    client.exportResult(
        jobId, new ExportRequest(null, targets, null, "csv"), table, ProgressListener.NONE);
    table
        .toString(StandardCharsets.UTF_8)
        .lines()
        .skip(1)
        .map(line -> Arrays.asList(line.split(",")))
        .forEach(
            row ->
                expectedDistances.put(
                    row.subList(0, 2),
                    new Distance(row.get(0), row.get(1), row.size() > 2 ? row.get(2) : null)));
    for (Distance sample : checker.listTableSamples()) {
      List<String> pair = List.of(sample.source(), sample.vertex());
      if (expectedDistances.containsKey(pair)) {
        AnswerChecker.requireEqual("table", sample, expectedDistances.get(pair));
      }
    }
  }

  private double timeDepotRun() {
    long startNanos = System.nanoTime();
    Job job = Refresh.runDepots(client, Workload.SNAPSHOT, depots, List.of());
    checker.checkSummaries(job);
    client.deleteJob(job.jobId());
    return Measurements.getSecondsSince(startNanos);
  }

  /** Returns the latency of each request in milliseconds. */
  private DoubleArrayList readUntil(AtomicBoolean isStopped, int seed) {
    DeltaspanClient reader = clients.get();
    SplittableRandom random = new SplittableRandom(seed);
    DoubleArrayList latencyMillis = new DoubleArrayList();
    do {
      String depot = drawSkewed(depots, random);
      String target = drawSkewed(targets, random);
      long startNanos = System.nanoTime();
      Distance answer =
          random.nextInt(REQUESTS_PER_PATH) == 0
              ? ResultReadTimer.sumPath(reader.getPath(jobId, depot, target), float64)
              : reader.getDistance(jobId, depot, target);
      latencyMillis.add(1000 * Measurements.getSecondsSince(startNanos));
      AnswerChecker.requireEqual("read", expectedDistances.get(List.of(depot, target)), answer);
    } while (!isStopped.get());
    return latencyMillis;
  }

  /** Element k is drawn about in proportion to 1 / (k + 1). */
  static <T> T drawSkewed(List<T> elements, SplittableRandom random) {
    return elements.get((int) Math.pow(elements.size() + 1, random.nextDouble()) - 1);
  }
}
