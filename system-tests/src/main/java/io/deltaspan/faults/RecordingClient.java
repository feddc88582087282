package io.deltaspan.faults;

import io.deltaspan.api.Change;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.Job;
import io.deltaspan.api.MstRequest;
import io.deltaspan.api.SsspRequest;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.LoadOptions;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.faults.Event.Operation;
import io.deltaspan.faults.Event.Query;
import io.deltaspan.testing.TestGraph;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** The product's client, with every call recorded in a history. Thread-safe. */
final class RecordingClient {
  /** A job that is unfinished for this long counts as stalled. */
  private static final Duration JOB_TIMEOUT = Duration.ofMinutes(5);

  private interface Load {
    /** Writes its files into {@code directory}, and returns the complete job. */
    Job runLoad(Path directory) throws IOException;
  }

  private final String actor;
  private final DeltaspanClient client;
  private final History history;
  private final Path inputDirectory;

  RecordingClient(String actor, DeltaspanClient client, History history, Path inputDirectory) {
    this.actor = actor;
    this.client = client;
    this.history = history;
    this.inputDirectory = inputDirectory;
  }

  String getActor() {
    return actor;
  }

  /** Runs one {@code load} command, which must succeed unless it is refused as busy. */
  Event loadGraph(String name, GraphSpec spec) {
    TestGraph graph = spec.createGraph();
    String weightType = graph.weightFormat().float64() ? "float64" : "auto";
    LoadOptions options = new LoadOptions(name, graph.directed()).withWeightType(weightType);
    return recordLoad(
        name,
        spec,
        directory -> {
          Path file = directory.resolve("edges.csv");
          graph.writeCsv(file);
          return client.loadFiles(List.of(file), options, ProgressListener.NONE);
        });
  }

  /** Derives the graph of {@code spec} from {@code base}; see {@link GraphSpec#formatChanges}. */
  Event deriveGraph(String name, String base, GraphSpec spec) {
    LoadOptions options = new LoadOptions(name, null);
    return recordLoad(
        name,
        spec,
        directory -> {
          Map<Change, List<Path>> files = new EnumMap<>(Change.class);
          for (Map.Entry<Change, String> table : spec.formatChanges().entrySet()) {
            Path file = directory.resolve(table.getKey() + ".csv");
            files.put(table.getKey(), List.of(Files.writeString(file, table.getValue())));
          }
          return client.deriveSnapshot(base, files, options, ProgressListener.NONE);
        });
  }

  private Event recordLoad(String name, GraphSpec spec, Load load) {
    return history.recordCall(
        actor,
        Operation.LOAD,
        name,
        spec,
        () -> {
          Path directory = Files.createDirectories(inputDirectory.resolve(name));
          try {
            return load.runLoad(directory);
          } finally {
            try (Stream<Path> files = Files.list(directory)) {
              for (Path file : files.toList()) {
                Files.delete(file);
              }
            }
            Files.delete(directory);
          }
        });
  }

  void submitReindex(String name) {
    history.recordCall(actor, Operation.REINDEX, name, "", () -> client.submitReindex(name, null));
  }

  Event getSnapshot(String name) {
    return history.recordCall(
        actor, Operation.GET_SNAPSHOT, name, "", () -> client.getSnapshot(name));
  }

  Event deleteSnapshot(String name) {
    return history.recordCall(
        actor,
        Operation.DELETE_SNAPSHOT,
        name,
        "",
        Executors.callable(() -> client.deleteSnapshot(name)));
  }

  Event submitQuery(String key, Query query) {
    return history.recordCall(
        actor,
        Operation.SUBMIT,
        key,
        query,
        () ->
            query.sources().isEmpty()
                ? client.submitJob("mst", new MstRequest(query.snapshot()), key)
                : client.submitJob(
                    "sssp",
                    new SsspRequest(
                        query.snapshot(), query.sources(), null, query.noIndex(), query.priority()),
                    key));
  }

  /** Repeats a submission under its key while it is busy or unavailable; returns the job id. */
  Optional<String> submitUntilDecided(String key, Query query) {
    long deadlineNanos = System.nanoTime() + JOB_TIMEOUT.toNanos();
    Event event = submitQuery(key, query);
    while ((event.hasError(ErrorCode.BUSY) || event.hasError(ErrorCode.UNAVAILABLE))
        && System.nanoTime() < deadlineNanos) {
      Threads.sleepMillis(2000);
      event = submitQuery(key, query);
    }
    return event.hasSucceeded()
        ? Optional.of(event.decodeReply(Job.class).jobId())
        : Optional.empty();
  }

  Event getJob(String jobId) {
    return history.recordCall(actor, Operation.GET_JOB, jobId, "", () -> client.getJob(jobId));
  }

  /** Polls until the job has finished or has stalled; returns whether it is complete. */
  boolean awaitCompletion(String jobId) {
    long deadlineNanos = System.nanoTime() + JOB_TIMEOUT.toNanos();
    for (long delayMillis = 100; System.nanoTime() < deadlineNanos; delayMillis *= 2) {
      Event event = getJob(jobId);
      if (event.hasSucceeded() && event.decodeReply(Job.class).hasFinished()) {
        return event.decodeReply(Job.class).state().equals("complete");
      }
      if (event.hasError(ErrorCode.NOT_FOUND)) {
        return false;
      }
      delayMillis = Math.min(delayMillis, 2000);
      Threads.sleepMillis(delayMillis);
    }
    return false;
  }

  void cancelJob(String jobId) {
    history.recordCall(actor, Operation.CANCEL_JOB, jobId, "", () -> client.cancelJob(jobId));
  }

  Event deleteJob(String jobId) {
    return history.recordCall(
        actor, Operation.DELETE_JOB, jobId, "", Executors.callable(() -> client.deleteJob(jobId)));
  }

  void listJobs() {
    history.recordCall(actor, Operation.LIST_JOBS, "", "", client::listJobs);
  }

  void readDistance(String jobId, String source, String vertex) {
    history.recordCall(
        actor,
        Operation.GET_DISTANCE,
        jobId,
        List.of(source, vertex),
        () -> client.getDistance(jobId, source, vertex));
  }

  void readPath(String jobId, String source, String vertex) {
    history.recordCall(
        actor,
        Operation.GET_PATH,
        jobId,
        List.of(source, vertex),
        () -> client.getPath(jobId, source, vertex));
  }

  void exportTargets(String jobId, List<String> targets, boolean nearest) {
    recordExport(
        nearest ? Operation.EXPORT_NEAREST : Operation.EXPORT_TABLE,
        jobId,
        targets,
        new ExportRequest(null, targets, null, nearest, null, null));
  }

  /** Exports the rows of {@code sources}, or the forest if there are none. */
  void exportResult(String jobId, List<String> sources) {
    ExportRequest request = new ExportRequest(sources.isEmpty() ? null : sources, null, null, null);
    recordExport(Operation.EXPORT, jobId, sources, request);
  }

  private void recordExport(
      Operation operation, String jobId, List<String> arguments, ExportRequest request) {
    history.recordCall(
        actor,
        operation,
        jobId,
        arguments,
        () -> {
          ByteArrayOutputStream output = new ByteArrayOutputStream();
          client.exportResult(jobId, request, output, ProgressListener.NONE);
          return ExportDigest.digestLines(output.toString(StandardCharsets.UTF_8).lines().toList());
        });
  }
}
