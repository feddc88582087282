package io.deltaspan.control.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.common.Json;
import io.deltaspan.consensus.ReplicatedState;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.TokenRecord;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state: nodes, jobs, snapshots and artifacts. It is a function of the log alone;
 * times and terms come from the entries. Thread-safe, and all returned values are immutable.
 */
public final class Catalog implements ReplicatedState {
  /** A log entry. One from an earlier term than the latest applied is refused. */
  record LogEntry(long term, long timeMillis, Command command) {}

  /** The response to a log entry. */
  record Response(@Nullable JsonNode value, JobRecord.@Nullable Failure failure) {}

  /** The serialized catalog. */
  record Image(
      long term,
      NodeTable.Image nodes,
      ArtifactTable.Image artifacts,
      IdempotencyTable.Image idempotency,
      JobTable.Image jobs,
      TokenTable.Image tokens) {}

  /**
   * Covers the effect of each entry as well as its encoding, since voters replay the log. {@code
   * CatalogReplayTest} pins both.
   */
  private static final int FORMAT_VERSION = 1;

  private final Runnable changeListener;
  private NodeTable nodes = new NodeTable();
  private ArtifactTable artifacts = new ArtifactTable();
  private IdempotencyTable idempotency = new IdempotencyTable();
  private JobTable jobs = new JobTable(nodes, artifacts, idempotency);
  private TokenTable tokens = new TokenTable();
  private long term;

  /**
   * Creates an empty catalog; {@code changeListener} runs after each command and must not block.
   */
  public Catalog(Runnable changeListener) {
    this.changeListener = changeListener;
  }

  public static byte[] encodeCommand(long term, long timeMillis, Command command) {
    return encodeVersioned(new LogEntry(term, timeMillis, command));
  }

  /** Returns a command's value, which is {@code true} if it has none, or throws its refusal. */
  public static JsonNode decodeResponse(byte[] encoded) {
    Response response = Json.decode(encoded, Response.class);
    if (response.failure() != null) {
      throw response.failure().toException();
    }
    return Objects.requireNonNull(response.value());
  }

  @Override
  public byte[] applyCommand(byte[] command) {
    // An entry of an unknown version throws: a voter that skipped it would diverge.
    LogEntry entry = decodeVersioned(command, "the catalog's log", LogEntry.class);
    Response response;
    try {
      response = new Response(Json.toTree(applyEntry(entry)), null);
    } catch (DivergedLogException divergence) {
      throw divergence;
    } catch (RuntimeException refusal) {
      response = new Response(null, JobRecord.Failure.fromThrowable(refusal));
    }
    changeListener.run();
    return Json.encode(response);
  }

  @Override
  public void saveSnapshot(OutputStream output) throws IOException {
    output.write(encodeVersioned(saveImage()));
  }

  @Override
  public synchronized void restoreSnapshot(InputStream input) throws IOException {
    byte[] snapshot = input.readAllBytes();
    nodes = new NodeTable();
    artifacts = new ArtifactTable();
    idempotency = new IdempotencyTable();
    jobs = new JobTable(nodes, artifacts, idempotency);
    tokens = new TokenTable();
    term = 0;
    if (snapshot.length > 0) {
      Image image = decodeVersioned(snapshot, "the catalog's snapshot", Image.class);
      term = image.term();
      nodes.restoreImage(image.nodes());
      artifacts.restoreImage(image.artifacts());
      idempotency.restoreImage(image.idempotency());
      jobs.restoreImage(image.jobs());
      tokens.restoreImage(image.tokens());
    }
  }

  public synchronized ClusterSettings getSettings() {
    return nodes.getSettings();
  }

  /** Returns the nodes that were not replaced, by ascending id. */
  public synchronized List<NodeEntry> listNodes() {
    return nodes.listNodes();
  }

  public synchronized Optional<JobEntry> findJob(String jobId) {
    return jobs.findJob(jobId);
  }

  public synchronized JobRecord getJob(String jobId) {
    return jobs.getJob(jobId).job();
  }

  public synchronized List<JobRecord> listJobs() {
    return jobs.listJobs();
  }

  public synchronized List<JobEntry> listUnfinishedJobs() {
    return jobs.listUnfinishedJobs();
  }

  /** Returns the job that {@code request} repeats, or nothing if it may be added; else fails. */
  public synchronized Optional<JobRecord> checkSubmission(JobRequest request) {
    return jobs.checkSubmission(request);
  }

  public synchronized SnapshotRecord getSnapshot(String name) {
    return jobs.getSnapshot(name);
  }

  public synchronized List<SnapshotRecord> listSnapshots() {
    return jobs.listSnapshots();
  }

  public synchronized List<TokenRecord> listTokens() {
    return tokens.listTokens();
  }

  public synchronized boolean hasPendingIndex(String snapshotName) {
    return jobs.hasPendingIndex(snapshotName);
  }

  public synchronized Optional<ArtifactEntry> findArtifact(long artifactId) {
    return artifacts.findArtifact(artifactId);
  }

  public ArtifactEntry getArtifact(long artifactId) {
    return findArtifact(artifactId)
        .orElseThrow(
            () ->
                new DeltaspanException(
                    ErrorCode.NOT_FOUND, "artifact " + artifactId + " does not exist"));
  }

  /** Returns the committed artifacts by ascending id. */
  public synchronized List<ArtifactEntry> listArtifacts() {
    return artifacts.listArtifacts();
  }

  public synchronized boolean hasTombstone(long artifactId) {
    return artifacts.hasTombstone(artifactId);
  }

  public synchronized long countTombstones() {
    return artifacts.countTombstones();
  }

  private synchronized Image saveImage() {
    return new Image(
        term,
        nodes.saveImage(),
        artifacts.saveImage(),
        idempotency.saveImage(),
        jobs.saveImage(),
        tokens.saveImage());
  }

  private synchronized Object applyEntry(LogEntry entry) {
    if (entry.term() < term) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE,
          "the leader of term %d was deposed by term %d".formatted(entry.term(), term));
    }
    term = entry.term();
    long nowMillis = entry.timeMillis();
    idempotency.removeExpired(nowMillis);
    Object value = true;
    switch (entry.command()) {
      case Command.RegisterNode register -> value = nodes.registerNode(register);
      case Command.MarkFormed _ -> nodes.markFormed();
      case Command.StartDrain drain -> nodes.startDrain(drain.nodeId());
      case Command.FinishDrain drain ->
          nodes.finishDrain(drain.nodeId(), artifacts.listArtifacts());
      case Command.SubmitJob submit -> value = jobs.submitJob(submit.request(), nowMillis);
      case Command.StartAttempt start -> value = jobs.startAttempt(start.jobId(), term, nowMillis);
      case Command.CommitStep commit -> jobs.commitStep(commit, nowMillis);
      case Command.FailJob fail ->
          jobs.abandonJob(fail.jobId(), JobState.FAILED, fail.failure(), nowMillis);
      case Command.CancelJob cancel ->
          value = jobs.abandonJob(cancel.jobId(), JobState.CANCELLED, null, nowMillis);
      case Command.DeleteJob delete ->
          idempotency.deleteOnce(
              delete.requestId(), nowMillis, () -> jobs.deleteJob(delete.jobId(), nowMillis));
      case Command.DeleteSnapshot delete ->
          idempotency.deleteOnce(
              delete.requestId(), nowMillis, () -> jobs.deleteSnapshot(delete.name(), nowMillis));
      case Command.CreateToken create -> value = tokens.createToken(create, nowMillis);
      case Command.RevokeToken revoke ->
          idempotency.deleteOnce(
              revoke.requestId(), nowMillis, () -> tokens.revokeToken(revoke.name()));
      case Command.MoveParts move -> move.moves().forEach(artifacts::moveParts);
    }
    return value;
  }

  private static byte[] encodeVersioned(Object value) {
    return new ByteWriter().putByte(FORMAT_VERSION).putByteArray(Json.encode(value)).toByteArray();
  }

  private static <T> T decodeVersioned(byte[] content, String formatName, Class<T> type) {
    return Json.decode(
        FormatVersion.openPart(content, formatName, FORMAT_VERSION).getByteArray(), type);
  }
}
