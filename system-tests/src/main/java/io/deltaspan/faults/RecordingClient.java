package io.deltaspan.faults;

import io.deltaspan.api.AuditEvent;
import io.deltaspan.api.Change;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.FlowRequest;
import io.deltaspan.api.Job;
import io.deltaspan.api.MstRequest;
import io.deltaspan.api.PruneRequest;
import io.deltaspan.api.ServerExport;
import io.deltaspan.api.SnapRequest;
import io.deltaspan.api.SnappedPoints;
import io.deltaspan.api.SsspRequest;
import io.deltaspan.cli.launcher.Polling;
import io.deltaspan.cli.launcher.TemporaryCluster;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.LoadOptions;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.faults.Event.Operation;
import io.deltaspan.faults.Event.PointRead;
import io.deltaspan.faults.Event.Query;
import io.deltaspan.tables.TableFormat;
import io.deltaspan.tables.TableJoiner;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The product's client, with every call recorded in a history. Thread-safe. */
final class RecordingClient {
  /** A job that is unfinished for this long counts as stalled. */
  private static final Duration JOB_TIMEOUT = Duration.ofMinutes(5);

  private static final Duration AUDIT_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_AUDIT_EVENT_COUNT = 10_000;

  private interface Download {
    void writeTable(OutputStream output) throws IOException;
  }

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
    return recordLoad(name, spec, directory -> spec.loadGraph(client, name, directory));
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
            TemporaryCluster.deleteRecursively(directory);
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

  /** Waits until the index of snapshot {@code name} is no longer being built. */
  void awaitIndex(String name) {
    history.recordCall(
        actor,
        Operation.GET_SNAPSHOT,
        name,
        "",
        () -> client.awaitIndex(name, ProgressListener.NONE));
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
                ? client.submitJob(
                    "mst", new MstRequest(query.snapshot()).withTerminals(query.vertices()), key)
                : client.submitJob(
                    "sssp",
                    new SsspRequest(
                            query.snapshot(),
                            query.sources(),
                            null,
                            query.noIndex(),
                            query.priority())
                        .withTargets(query.vertices())
                        .withDirection(query.inbound() ? SsspRequest.Direction.INBOUND : null),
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

  void readDistance(String jobId, PointRead read) {
    history.recordCall(
        actor,
        Operation.GET_DISTANCE,
        jobId,
        read,
        () -> client.getDistance(jobId, read.source(), read.vertex(), read.listAttributes()));
  }

  void readPath(String jobId, PointRead read) {
    history.recordCall(
        actor,
        Operation.GET_PATH,
        jobId,
        read,
        () -> client.getPath(jobId, read.source(), read.vertex(), read.listAttributes()));
  }

  /** Exports the rows of {@code sources}, or the forest if there are none. */
  void exportResult(String jobId, List<String> sources) {
    exportRows(jobId, new ExportRequest(sources.isEmpty() ? null : sources, null, null, null));
  }

  void exportRows(String jobId, ExportRequest request) {
    recordDownload(
        Operation.EXPORT,
        jobId,
        request,
        output -> client.exportResult(jobId, request, output, ProgressListener.NONE));
  }

  /** {@code demandRows} have the columns source, vertex and demand. */
  void exportFlows(String jobId, List<String> demandRows) {
    byte[] table =
        ("source,vertex,demand\n" + String.join("\n", demandRows) + "\n")
            .getBytes(StandardCharsets.UTF_8);
    FlowRequest request = new FlowRequest("demands.csv", "csv");
    recordDownload(
        Operation.EXPORT_FLOWS,
        jobId,
        demandRows,
        output -> client.exportFlows(jobId, request, table, output, ProgressListener.NONE));
  }

  void exportEdges(String name) {
    ExportRequest request = new ExportRequest(null, null, null, null);
    recordDownload(
        Operation.EXPORT_EDGES,
        name,
        "",
        output -> client.exportSnapshot(name, request, output, ProgressListener.NONE));
  }

  /** Has the nodes write the export {@code name}, and reads and deletes its files. */
  void exportOnServer(String jobId, String name, ExportRequest request) {
    recordDownload(
        Operation.SERVER_EXPORT,
        jobId,
        request,
        output -> {
          ServerExport export = client.exportOnServer(jobId, name, request, ProgressListener.NONE);
          Path directory = Path.of(export.directory());
          Files.copy(directory.resolve("_SUCCESS"), output);
          TableJoiner joiner = TableFormat.CSV.createJoiner(output);
          try (Stream<Path> files = Files.list(directory)) {
            for (Path part :
                files.filter(file -> file.toString().endsWith(".csv")).sorted().toList()) {
              joiner.appendTable(Files.readAllBytes(part));
            }
          }
          joiner.finishFile();
          TemporaryCluster.deleteRecursively(directory);
        });
  }

  private void recordDownload(
      Operation operation, String subject, Object request, Download download) {
    history.recordCall(
        actor,
        operation,
        subject,
        request,
        () -> {
          ByteArrayOutputStream output = new ByteArrayOutputStream();
          download.writeTable(output);
          return ExportDigest.digestLines(output.toString(StandardCharsets.UTF_8).lines().toList());
        });
  }

  void snapPoints(String name, SnapRequest request) {
    history.recordCall(
        actor,
        Operation.SNAP,
        name,
        request,
        () -> new SnappedPoints(client.snapPoints(name, request, ProgressListener.NONE)));
  }

  /** Submits a job whose kind has the name of {@code operation}, and waits for its completion. */
  Event runJob(Operation operation, String subject, Object request) {
    String kind = operation.name().toLowerCase(Locale.ROOT);
    String key = UUID.randomUUID().toString();
    return history.recordCall(
        actor,
        operation,
        subject,
        request,
        () -> client.awaitCompletion(client.submitJob(kind, request, key), ProgressListener.NONE));
  }

  /** Plans a prune that keeps this user's latest snapshot and results. */
  Event planPrune() {
    PruneRequest request = new PruneRequest(null, null, null, true, null, null, 1);
    return history.recordCall(actor, Operation.PLAN_PRUNE, "", "", () -> client.planPrune(request));
  }

  /** Lists the events of {@code user} once one mentions {@code jobId}, or after a timeout. */
  void listAuditEvents(String user, String jobId) {
    Supplier<List<AuditEvent>> list =
        () -> client.listAuditEvents(null, user, MAX_AUDIT_EVENT_COUNT);
    history.recordCall(
        actor,
        Operation.LIST_AUDIT_EVENTS,
        user,
        "",
        () -> {
          Polling.waitUntil(
              AUDIT_TIMEOUT,
              () -> list.get().stream().anyMatch(event -> event.detail().startsWith(jobId + " ")));
          return list.get();
        });
  }
}
