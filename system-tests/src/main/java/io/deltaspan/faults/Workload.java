package io.deltaspan.faults;

import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.Job;
import io.deltaspan.cli.launcher.Polling;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Priority;
import io.deltaspan.faults.Event.PointRead;
import io.deltaspan.faults.Event.Query;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the clients do. Traffic is uneven: client i pauses i + 1 times as long as client 0, and most
 * jobs use the first of a few shared snapshots. A client deletes only what it created, but reads
 * the results of all.
 */
final class Workload {
  private static final int SMALL_VERTEX_COUNT = 400;
  private static final int MEDIUM_VERTEX_COUNT = 60_000;
  private static final int MAX_EXPORT_ROW_COUNT = 60_000;
  private static final int MAX_SNAPSHOTS_PER_CLIENT = 2;
  private static final int MAX_JOBS_PER_CLIENT = 4;
  private static final int BASE_PAUSE_MILLIS = 500;

  /** More than the 64 unfinished jobs that one user may have. */
  private static final int BURST_JOB_COUNT = 80;

  /** A wave has at most 1,024 sources, so this many need three. */
  private static final int MULTI_WAVE_SOURCE_COUNT = 2100;

  private static final int DEPOT_COUNT = 500;
  private static final Duration MAX_GROWTH_TIME = Duration.ofMinutes(10);

  /** Few, since the checker keeps one copy of each distinct summary. */
  private static final int DEPOT_LIST_COUNT = 8;

  private record LoadedGraph(String name, List<String> sampleVertexIds, int vertexCount) {}

  private record SubmittedJob(String jobId, String actor, Query query, LoadedGraph graph) {}

  private final List<LoadedGraph> sharedGraphs = new ArrayList<>();
  private final Set<LoadedGraph> liveGraphs = ConcurrentHashMap.newKeySet();
  private final Set<SubmittedJob> liveJobs = ConcurrentHashMap.newKeySet();
  private final AtomicLong nameCounter = new AtomicLong();
  private @Nullable LoadedGraph depotGraph;
  private volatile boolean stopped;

  void loadSharedGraphs(RecordingClient client, SplittableRandom random) {
    for (int maxVertexCount :
        List.of(SMALL_VERTEX_COUNT, MEDIUM_VERTEX_COUNT, 5000, SMALL_VERTEX_COUNT)) {
      sharedGraphs.add(
          loadGraph(client, new RandomGraphSpec(random.nextLong(), maxVertexCount), random)
              .orElseThrow());
    }
    depotGraph = loadLargerGraph(client, DEPOT_COUNT + DEPOT_LIST_COUNT, random).orElseThrow();
  }

  /** Loads a graph with at least {@code sampleCount} vertices, and samples that many. */
  private Optional<LoadedGraph> loadLargerGraph(
      RecordingClient client, int sampleCount, SplittableRandom random) {
    RandomGraphSpec spec =
        Stream.generate(() -> new RandomGraphSpec(random.nextLong(), 2 * sampleCount))
            .filter(candidate -> candidate.createGraph().listVertexIds().length >= sampleCount)
            .findFirst()
            .orElseThrow();
    List<String> sample =
        Arrays.stream(spec.createGraph().listVertexIds())
            .limit(sampleCount)
            .mapToObj(Long::toString)
            .toList();
    return loadGraph(client, spec, random)
        .map(graph -> new LoadedGraph(graph.name(), sample, graph.vertexCount()));
  }

  /** Sends requests until {@link #stopClients} is called. */
  void runClient(RecordingClient client, int clientIndex, SplittableRandom random) {
    List<LoadedGraph> ownGraphs = new ArrayList<>();
    while (pauseClient(random.nextLong(2L * BASE_PAUSE_MILLIS * (clientIndex + 1)))) {
      int choice = random.nextInt(100);
      if (choice < 12) {
        if (ownGraphs.size() == MAX_SNAPSHOTS_PER_CLIENT) {
          deleteGraph(client, ownGraphs.removeFirst());
        }
        int maxVertexCount = random.nextInt(6) == 0 ? MEDIUM_VERTEX_COUNT : SMALL_VERTEX_COUNT;
        loadGraph(client, new RandomGraphSpec(random.nextLong(), maxVertexCount), random)
            .ifPresent(ownGraphs::add);
      } else if (choice < 55) {
        boolean useOwnGraph = !ownGraphs.isEmpty() && random.nextBoolean();
        runJob(
            client,
            useOwnGraph ? chooseSkewed(ownGraphs, random) : chooseSkewed(sharedGraphs, random),
            random);
        List<SubmittedJob> ownJobs = listJobs(job -> job.actor().equals(client.getActor()));
        if (ownJobs.size() > MAX_JOBS_PER_CLIENT) {
          deleteJob(client, ownJobs.get(random.nextInt(ownJobs.size())));
        }
      } else {
        List<SubmittedJob> jobs = listJobs(job -> true);
        if (!jobs.isEmpty()) {
          readResult(client, chooseSkewed(jobs, random), random);
        }
      }
    }
  }

  /** Runs one job of several waves after another, until {@link #stopClients} is called. */
  void runMultiWaveClient(RecordingClient client, SplittableRandom random) {
    Optional<LoadedGraph> graph = loadLargerGraph(client, MULTI_WAVE_SOURCE_COUNT, random);
    while (graph.isPresent() && pauseClient(random.nextLong(2L * BASE_PAUSE_MILLIS))) {
      List<SubmittedJob> previousJobs = listJobs(job -> job.actor().equals(client.getActor()));
      Query query =
          new Query(graph.get().name(), graph.get().sampleVertexIds(), random.nextBoolean());
      submitJob(client, createName("key"), query, graph.get())
          .filter(job -> client.awaitCompletion(job.jobId()))
          .ifPresent(job -> readResult(client, job, random));
      previousJobs.forEach(job -> deleteJob(client, job));
    }
  }

  /**
   * Extends a chain of derived snapshots until {@link #stopClients} is called. It searches each at
   * some priority, often beside a reindex, reads routes and tables, and deletes the base.
   *
   * @param rewires whether each derivation removes and adds edges, and some refresh all weights
   */
  void runDerivingClient(RecordingClient client, boolean rewires, SplittableRandom random) {
    long seed = random.nextLong();
    int maxVertexCount = rewires ? MEDIUM_VERTEX_COUNT : 5000;
    LoadedGraph base =
        loadGraph(client, new RandomGraphSpec(seed, maxVertexCount), random).orElse(null);
    int derivedCount = 0;
    for (int rowCount = 1;
        base != null && pauseClient(random.nextLong(4L * BASE_PAUSE_MILLIS));
        rowCount++) {
      String name = createName("graph");
      GraphSpec spec =
          new RandomGraphSpec(
              seed, maxVertexCount, rewires ? 0 : rowCount, rewires ? derivedCount + 1 : 0);
      if (!client.deriveGraph(name, base.name(), spec).hasSucceeded()) {
        continue;
      }
      derivedCount++;
      List<String> vertexIds = base.sampleVertexIds();
      LoadedGraph graph = new LoadedGraph(name, vertexIds, base.vertexCount());
      liveGraphs.add(graph);
      Priority priority = chooseSkewed(List.of(Priority.LOW, Priority.HIGH), random);
      Query query = new Query(name, vertexIds.stream().limit(4).toList(), false, priority);
      Optional<SubmittedJob> job = submitJob(client, createName("key"), query, graph);
      if (random.nextBoolean()) {
        client.submitReindex(name);
      }
      deleteGraph(client, base);
      if (job.isPresent() && client.awaitCompletion(job.get().jobId())) {
        String jobId = job.get().jobId();
        client.readPath(
            jobId, new PointRead(vertexIds.getFirst(), chooseSkewed(vertexIds, random), false));
        List<String> targets = vertexIds.reversed().stream().limit(20).toList();
        client.exportRows(jobId, new ExportRequest(null, targets, null, false, null, null));
        client.exportRows(jobId, new ExportRequest(null, targets, null, true, null, null));
      }
      base = graph;
    }
  }

  /** Submits more jobs at once than the queue admits for one user, and deletes them when done. */
  void runBurst(RecordingClient client) {
    LoadedGraph graph = sharedGraphs.getFirst();
    Query query = new Query(graph.name(), graph.sampleVertexIds().subList(0, 1), true);
    Runnable task =
        () ->
            submitJob(client, createName("key"), query, graph)
                .ifPresent(
                    job -> {
                      if (client.awaitCompletion(job.jobId())) {
                        deleteJob(client, job);
                      }
                    });
    Threads.runInParallel(Collections.nCopies(BURST_JOB_COUNT, task));
  }

  /**
   * Runs {@code jobCount} depot runs on a small graph, and never deletes their results. It starts
   * none after {@link #MAX_GROWTH_TIME}, so that a campaign on a graph without an index ends.
   */
  void keepResults(RecordingClient client, int jobCount) {
    LoadedGraph graph = Objects.requireNonNull(depotGraph);
    AtomicInteger remainingCount = new AtomicInteger(jobCount);
    long endNanos = System.nanoTime() + MAX_GROWTH_TIME.toNanos();
    Runnable task =
        () -> {
          for (int index;
              (index = remainingCount.getAndDecrement()) > 0
                  && System.nanoTime() - endNanos < 0; ) {
            int first = index % DEPOT_LIST_COUNT;
            Query query =
                new Query(
                    graph.name(),
                    graph.sampleVertexIds().subList(first, first + DEPOT_COUNT),
                    false);
            submitJob(client, createName("key"), query, graph)
                .ifPresent(job -> client.awaitCompletion(job.jobId()));
          }
        };
    Threads.runInParallel(Collections.nCopies(4, task));
  }

  /** Runs a small job, and lists the audit events of the client, whose actor is its user. */
  void probeAuditLog(RecordingClient client) {
    LoadedGraph graph = sharedGraphs.getFirst();
    submitJob(client, createName("key"), new Query(graph.name(), List.of(), false), graph)
        .ifPresent(job -> client.listAuditEvents(client.getActor(), job.jobId()));
  }

  void stopClients() {
    stopped = true;
  }

  /** Waits for every job, runs a new one on every snapshot, and rereads every result. */
  void auditCluster(RecordingClient client, SplittableRandom random) {
    listJobs(job -> true).forEach(job -> client.awaitCompletion(job.jobId()));
    List<Runnable> tasks = new ArrayList<>();
    for (LoadedGraph graph : liveGraphs) {
      Query query =
          new Query(graph.name(), graph.sampleVertexIds().subList(0, 1), random.nextBoolean());
      tasks.add(
          () -> {
            client.getSnapshot(graph.name());
            submitJob(client, createName("key"), query, graph)
                .ifPresent(job -> client.awaitCompletion(job.jobId()));
          });
    }
    Threads.runInParallel(tasks);
    listJobs(job -> true).forEach(job -> readResult(client, job, random));
  }

  /** Reads up to {@code jobCount} results at once, and submits a job on each shared snapshot. */
  void probeCluster(RecordingClient client, int jobCount) {
    List<Runnable> tasks = new ArrayList<>();
    for (SubmittedJob job : listJobs(job -> true).stream().limit(jobCount).toList()) {
      tasks.add(() -> client.exportResult(job.jobId(), selectExportSources(job)));
    }
    for (LoadedGraph graph : sharedGraphs) {
      tasks.add(
          () -> {
            Event event =
                client.submitQuery(createName("key"), new Query(graph.name(), List.of(), false));
            if (event.hasSucceeded()) {
              Threads.sleepMillis(3000);
              client.getJob(event.decodeReply(Job.class).jobId());
            }
          });
    }
    Threads.runInParallel(tasks);
  }

  /** Returns false as soon as the clients are stopped. */
  boolean pauseClient(long millis) {
    return !Polling.waitUntil(Duration.ofMillis(millis), () -> stopped);
  }

  private Optional<LoadedGraph> loadGraph(
      RecordingClient client, GraphSpec spec, SplittableRandom random) {
    String name = createName("graph");
    if (!client.loadGraph(name, spec).hasSucceeded()) {
      return Optional.empty();
    }
    long[] vertexIds = spec.createGraph().listVertexIds();
    List<String> sample =
        random
            .ints(200, 0, vertexIds.length)
            .distinct()
            .mapToObj(index -> Long.toString(vertexIds[index]))
            .toList();
    LoadedGraph graph = new LoadedGraph(name, sample, vertexIds.length);
    liveGraphs.add(graph);
    client.getSnapshot(name);
    return Optional.of(graph);
  }

  private void runJob(RecordingClient client, LoadedGraph graph, SplittableRandom random) {
    List<String> candidates = new ArrayList<>(graph.sampleVertexIds());
    Collections.shuffle(candidates, random);
    int sourceCount =
        switch (random.nextInt(8)) {
          case 0, 1 -> 0;
          case 2 -> candidates.size();
          default -> Math.min(candidates.size(), 1 + random.nextInt(5));
        };
    Query query =
        new Query(
            graph.name(), List.copyOf(candidates.subList(0, sourceCount)), random.nextBoolean());
    String key = createName("key");
    Optional<SubmittedJob> submitted = submitJob(client, key, query, graph);
    if (submitted.isEmpty()) {
      return;
    }
    SubmittedJob job = submitted.get();
    if (random.nextInt(10) == 0) {
      Threads.sleepMillis(random.nextInt(300));
      client.cancelJob(job.jobId());
    }
    if (random.nextInt(5) == 0) {
      readResult(client, job, random);
    }
    if (client.awaitCompletion(job.jobId())) {
      readResult(client, job, random);
    }
    if (random.nextInt(3) == 0) {
      client.submitQuery(key, query);
    }
  }

  private Optional<SubmittedJob> submitJob(
      RecordingClient client, String key, Query query, LoadedGraph graph) {
    Optional<SubmittedJob> job =
        client
            .submitUntilDecided(key, query)
            .map(jobId -> new SubmittedJob(jobId, client.getActor(), query, graph));
    job.ifPresent(liveJobs::add);
    return job;
  }

  /** Reads a job in any state: one that is not complete must refuse the export. */
  private static void readResult(
      RecordingClient client, SubmittedJob job, SplittableRandom random) {
    client.exportResult(job.jobId(), selectExportSources(job));
    client.getJob(job.jobId());
    if (!job.query().sources().isEmpty()) {
      client.readDistance(
          job.jobId(),
          new PointRead(
              chooseSkewed(job.query().sources(), random),
              chooseSkewed(job.graph().sampleVertexIds(), random),
              false));
    }
  }

  /** Returns evenly spaced sources, so that a bounded export covers all waves. */
  private static List<String> selectExportSources(SubmittedJob job) {
    List<String> sources = job.query().sources();
    int stride = 1 + sources.size() * job.graph().vertexCount() / MAX_EXPORT_ROW_COUNT;
    return IntStream.iterate(0, index -> index < sources.size(), index -> index + stride)
        .mapToObj(sources::get)
        .toList();
  }

  private void deleteGraph(RecordingClient client, LoadedGraph graph) {
    listJobs(job -> job.graph().equals(graph)).forEach(job -> deleteJob(client, job));
    if (!client.deleteSnapshot(graph.name()).hasError(ErrorCode.CONFLICT)) {
      liveGraphs.remove(graph);
    }
    client.getSnapshot(graph.name());
  }

  private void deleteJob(RecordingClient client, SubmittedJob job) {
    if (!client.deleteJob(job.jobId()).hasError(ErrorCode.CONFLICT)) {
      liveJobs.remove(job);
    }
    client.getJob(job.jobId());
  }

  private List<SubmittedJob> listJobs(Predicate<SubmittedJob> filter) {
    return liveJobs.stream().filter(filter).toList();
  }

  String createName(String prefix) {
    return prefix + "-" + nameCounter.incrementAndGet();
  }

  static <T> T chooseSkewed(List<T> items, SplittableRandom random) {
    return items.get((int) (items.size() * Math.pow(random.nextDouble(), 2)));
  }
}
