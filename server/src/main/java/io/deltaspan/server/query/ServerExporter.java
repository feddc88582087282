package io.deltaspan.server.query;

import io.deltaspan.api.ExportPiece;
import io.deltaspan.api.ExportPlan;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.ServerExport;
import io.deltaspan.api.ServerExportRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.common.MemoryPool;
import io.deltaspan.common.OrderedWindow;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.tables.TableFormat;
import io.deltaspan.tables.TableJoiner;
import io.deltaspan.transport.rpc.RpcMethod;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Server-side exports: the node that gets the request has the holders of each cell write part files
 * to the shared export directory. It keeps no durable state besides those files, so the same
 * request on any node resumes the export.
 */
public final class ServerExporter {
  private static final Logger LOG = LoggerFactory.getLogger(ServerExporter.class);
  private static final int PIECES_PER_PART = 16;

  /** How long a failed run waits for the next poll; a later request resumes the export. */
  private static final Duration FAILURE_RETENTION = Duration.ofMinutes(1);

  /** A part has the pieces from {@code firstPiece} to {@code endIndex}, exclusive. */
  private record PartCall(
      String jobId,
      String name,
      String fingerprint,
      int partIndex,
      ExportPiece firstPiece,
      int endIndex) {}

  private record Run(
      List<PartCall> calls,
      List<ExportDirectory.Part> parts,
      List<String> notes,
      CompletableFuture<Void> completion) {}

  private static final RpcMethod<PartCall, ExportDirectory.Part> WRITE_PART =
      RpcMethod.forJson("export.write-part", PartCall.class, ExportDirectory.Part.class);

  private final @Nullable Path root;
  private final ResultCatalog results;
  private final Exporter exporter;
  private final HolderCaller caller;
  private final Supplier<List<NodeRecord>> knownNodes;
  private final Map<ExportDirectory, Run> runs = new ConcurrentHashMap<>();

  /** Without a {@code root} directory, every export is refused. */
  public ServerExporter(
      @Nullable Path root,
      ResultCatalog results,
      Exporter exporter,
      HolderCaller caller,
      Supplier<List<NodeRecord>> knownNodes) {
    this.root = root;
    this.results = results;
    this.exporter = exporter;
    this.caller = caller;
    this.knownNodes = knownNodes;
    caller.getEndpoint().register(WRITE_PART, this::writePart);
  }

  /** Deletes what unfinished exports have left in the export directory, once it has expired. */
  public void deleteAbandonedExports() {
    try {
      if (root != null && Files.isDirectory(root)) {
        ExportDirectory.deleteAbandonedStaging(root);
      }
    } catch (IOException | UncheckedIOException failure) {
      LOG.warn("cannot delete the abandoned exports in {}", root, failure);
    }
  }

  /** Starts or resumes the export unless it is running, and waits for at most {@code timeout}. */
  public ServerExport awaitExport(String jobId, ServerExportRequest request, Duration timeout) {
    ResultCatalog.Result result = results.openResult(jobId);
    ExportRequest export =
        Objects.requireNonNullElse(request.export(), new ExportRequest(null, null, null, null));
    List<Object> identity = List.of(jobId, result.job().submittedAtMillis(), export);
    ExportDirectory directory =
        openDirectory(request.name(), UUID.nameUUIDFromBytes(Json.encode(identity)).toString());
    try {
      Optional<ExportDirectory.Manifest> manifest = directory.findManifest();
      List<String> notes = List.of();
      if (manifest.isEmpty()) {
        Run run = runs.computeIfAbsent(directory, _ -> startRun(result, export, directory));
        notes = run.notes();
        if (!awaitRun(directory, run, timeout)) {
          return describeExport(
              "running", directory, run.calls().size(), List.copyOf(run.parts()), notes);
        }
        manifest = directory.findManifest();
      }
      List<ExportDirectory.Part> parts = manifest.orElseThrow().parts();
      return describeExport("complete", directory, parts.size(), parts, notes);
    } catch (IOException failure) {
      throw describeFailure(directory, failure);
    }
  }

  /** Returns whether the export is complete. A failure is thrown once; the next request resumes. */
  private boolean awaitRun(ExportDirectory directory, Run run, Duration timeout)
      throws IOException {
    try {
      run.completion().get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException _) {
      return false;
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw DeltaspanException.from(interruption);
    } catch (ExecutionException failure) {
      runs.remove(directory, run);
      // The run also fails when another node completes the same export first.
      if (directory.findManifest().isEmpty()) {
        throw DeltaspanException.from(failure);
      }
    }
    return true;
  }

  private Run startRun(
      ResultCatalog.Result result, ExportRequest export, ExportDirectory directory) {
    ExportPlan plan = exporter.planExport(result, export);
    List<PartCall> calls = new ArrayList<>();
    for (ExportPlan.CellPieces cell : plan.cells()) {
      for (int index = 0; index < cell.pieceCount(); index += PIECES_PER_PART) {
        calls.add(
            new PartCall(
                result.job().jobId(),
                directory.name(),
                directory.fingerprint(),
                calls.size(),
                new ExportPiece(plan.export(), cell.cell(), index, cell.vertexIndexes()),
                Math.min(cell.pieceCount(), index + PIECES_PER_PART)));
      }
    }
    Run run =
        new Run(
            calls,
            Collections.synchronizedList(new ArrayList<>()),
            plan.notes(),
            new CompletableFuture<>());
    Thread.ofPlatform()
        .name("export-" + directory.name())
        .daemon()
        .start(() -> executeRun(result, directory, run));
    return run;
  }

  private void executeRun(ResultCatalog.Result result, ExportDirectory directory, Run run) {
    // Two parts per thread, so that a node encodes one while it syncs another.
    int windowSize = 2 * knownNodes.get().stream().mapToInt(NodeRecord::threadCount).sum();
    try {
      directory.createStaging();
      OrderedWindow.runTasks(
          run.calls().iterator(),
          () -> windowSize,
          call ->
              caller.callIdleHolder(result.getBlobId(call.firstPiece().cell()), WRITE_PART, call),
          run.parts()::add);
      directory.commitParts(result.job().jobId(), run.parts());
      runs.remove(directory, run);
      run.completion().complete(null);
    } catch (IOException failure) {
      failRun(directory, run, describeFailure(directory, failure));
    } catch (RuntimeException | OutOfMemoryError failure) {
      failRun(directory, run, failure);
    }
  }

  private void failRun(ExportDirectory directory, Run run, Throwable failure) {
    LOG.warn("the export to {} failed: {}", directory.getPath(), failure.toString());
    run.completion().completeExceptionally(failure);
    CompletableFuture.delayedExecutor(FAILURE_RETENTION.toMillis(), TimeUnit.MILLISECONDS)
        .execute(() -> runs.remove(directory, run));
  }

  private ExportDirectory.Part writePart(PartCall call) {
    ExportDirectory directory = openDirectory(call.name(), call.fingerprint());
    ExportPiece first = call.firstPiece();
    TableFormat format = TableFormat.parse(first.export().format());
    String partName =
        String.format(Locale.ROOT, "part-%07d.%s", call.partIndex(), format.getExtension());
    try {
      return directory.writePart(
          partName,
          output -> {
            TableJoiner joiner = format.createJoiner(output);
            for (int index = first.index(); index < call.endIndex(); index++) {
              ExportPiece piece =
                  new ExportPiece(first.export(), first.cell(), index, first.vertexIndexes());
              try (MemoryPool.Reservation _ = exporter.reservePiece(call.jobId(), piece)) {
                joiner.appendTable(exporter.encodePiece(call.jobId(), piece));
              }
            }
            joiner.finishFile();
          });
    } catch (IOException failure) {
      throw describeFailure(directory, failure);
    }
  }

  private ExportDirectory openDirectory(String name, String fingerprint) {
    if (root == null) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "node %s has no export directory; start every node with --export-dir"
              .formatted(caller.getEndpoint().getAddress()));
    }
    return new ExportDirectory(root, name, fingerprint);
  }

  private static ServerExport describeExport(
      String state,
      ExportDirectory directory,
      int partCount,
      List<ExportDirectory.Part> parts,
      List<String> notes) {
    long sizeBytes = parts.stream().mapToLong(ExportDirectory.Part::sizeBytes).sum();
    return new ServerExport(
        state, directory.getPath().toString(), partCount, parts.size(), sizeBytes, notes);
  }

  private static DeltaspanException describeFailure(
      ExportDirectory directory, IOException failure) {
    return new DeltaspanException(
        ErrorCode.INTERNAL, "cannot write " + directory.getPath() + ": " + failure, failure);
  }
}
