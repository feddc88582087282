package io.deltaspan.benchmarks;

import io.deltaspan.api.Job;
import io.deltaspan.api.SsspRequest;
import io.deltaspan.client.ClientConfig;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Forty analysts who run one-source jobs, and a script that overfills the queue once. Analyst k
 * waits for each job and then thinks for k seconds on average, so a few cause most of the traffic.
 */
final class AnalystTraffic {
  private static final int ANALYST_COUNT = 40;
  private static final int BURST_JOB_COUNT = 100;
  private static final int BURST_THREAD_COUNT = 8;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final ClientConfig config;
  private final List<String> sources;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
  private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();
  private final List<CompletableFuture<Void>> tasks = new ArrayList<>();
  private final Queue<Double> startSeconds = new ConcurrentLinkedQueue<>();
  private final Queue<Double> completionSeconds = new ConcurrentLinkedQueue<>();
  private final Queue<Double> refusalSeconds = new ConcurrentLinkedQueue<>();
  private final Queue<Job> completedJobs = new ConcurrentLinkedQueue<>();

  /** Starts the traffic, with jobs from {@code sources}. */
  AnalystTraffic(ClientConfig config, List<String> sources) {
    this.config = config;
    this.sources = sources;
    IntStream.rangeClosed(1, ANALYST_COUNT)
        .forEach(
            analyst -> tasks.add(CompletableFuture.runAsync(() -> runAnalyst(analyst), threads)));
    tasks.add(CompletableFuture.runAsync(this::overfillQueue, threads));
  }

  /** Waits for the jobs in flight, records the latencies and returns the analysts' jobs. */
  List<Job> stopTraffic(Measurements measurements) {
    stopped.complete(true);
    tasks.forEach(Futures::awaitResult);
    threads.shutdown();
    addPercentiles(measurements, "analyst start", startSeconds);
    addPercentiles(measurements, "analyst completion", completionSeconds);
    addPercentiles(measurements, "refusal", refusalSeconds);
    return List.copyOf(completedJobs);
  }

  private static void addPercentiles(
      Measurements measurements, String name, Collection<Double> seconds) {
    List<Double> sorted = seconds.stream().sorted().toList();
    measurements.addValue(name + " count", sorted.size());
    if (!sorted.isEmpty()) {
      measurements.addValue(name + " p50 s", sorted.get(sorted.size() / 2));
      measurements.addValue(name + " max s", sorted.getLast());
    }
  }

  private void runAnalyst(int analyst) {
    DeltaspanClient client = createClient("analyst-" + analyst);
    SplittableRandom random = new SplittableRandom(analyst);
    while (!stopped
        .copy()
        .completeOnTimeout(
            false, (long) (1000 * analyst * random.nextExponential()), TimeUnit.MILLISECONDS)
        .join()) {
      long startNanos = System.nanoTime();
      submitJob(client, random.nextInt(sources.size()))
          .ifPresent(
              job -> {
                while (client.getJob(job.jobId()).state().equals("queued")) {
                  LockSupport.parkNanos(POLL_INTERVAL.toNanos());
                }
                startSeconds.add(Measurements.getSecondsSince(startNanos));
                completedJobs.add(client.awaitCompletion(job, ProgressListener.NONE));
                completionSeconds.add(Measurements.getSecondsSince(startNanos));
              });
    }
  }

  /** Submits more jobs than one user may queue, then cancels and deletes them. */
  private void overfillQueue() {
    DeltaspanClient client = createClient("script");
    Queue<Job> jobs = new ConcurrentLinkedQueue<>();
    AtomicInteger submittedCount = new AtomicInteger();
    Runnable submitter =
        () -> {
          while (submittedCount.getAndIncrement() < BURST_JOB_COUNT) {
            submitJob(client, 0).ifPresent(jobs::add);
          }
        };
    Stream.generate(() -> CompletableFuture.runAsync(submitter, threads))
        .limit(BURST_THREAD_COUNT)
        .toList()
        .forEach(Futures::awaitResult);
    for (Job job : jobs) {
      client.cancelJob(job.jobId());
      client.deleteJob(job.jobId());
    }
  }

  /** Returns nothing if the job is refused as busy. */
  private Optional<Job> submitJob(DeltaspanClient client, int sourceIndex) {
    long startNanos = System.nanoTime();
    try {
      return Optional.of(
          client.submitSssp(
              new SsspRequest(Workload.SNAPSHOT, List.of(sources.get(sourceIndex)), null, false)));
    } catch (DeltaspanException failure) {
      if (failure.getCode() != ErrorCode.BUSY) {
        throw failure;
      }
      refusalSeconds.add(Measurements.getSecondsSince(startNanos));
      return Optional.empty();
    }
  }

  private DeltaspanClient createClient(String userName) {
    return new DeltaspanClient(config, DeltaspanClient.DEFAULT_RETRY_TIMEOUT, userName);
  }
}
