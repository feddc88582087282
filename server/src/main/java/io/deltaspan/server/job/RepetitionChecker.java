package io.deltaspan.server.job;

import io.deltaspan.api.GenerateRequest;
import io.deltaspan.api.JobSubmission;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.api.MstRequest;
import io.deltaspan.api.SsspRequest;
import io.deltaspan.api.VerifyRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.ingest.input.ImportDirectories;
import io.deltaspan.ingest.input.LoadFingerprint;
import io.deltaspan.jobs.load.LoadSpec;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.query.result.SsspSpec;
import io.deltaspan.query.result.StageOutput;
import io.deltaspan.query.result.VertexResolver;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the job {@code earlier}, which an idempotency key created, answers a request. The
 * catalog has compared the requests' digests; this compares what their names refer to.
 */
record RepetitionChecker(
    ControlPlane control,
    VertexResolver resolver,
    ImportDirectories imports,
    Caller caller,
    JobRecord earlier) {

  /** Below the time that clients wait for a submission's response. */
  private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(20);

  /** Fails with {@code CONFLICT} unless {@code request} repeats that of the earlier job. */
  void requireSameRequest(JobKind kind, JobSubmission request) {
    try {
      compareRequest(kind, request);
    } catch (DeltaspanException failure) {
      if (failure.getCode() == ErrorCode.NOT_FOUND) {
        // Fails with CONFLICT if the job has been deleted during the comparison.
        var _ =
            control.findSubmission(
                caller.user(), caller.idempotencyKey(), earlier.status().requestDigest());
      }
      throw failure;
    }
  }

  private void compareRequest(JobKind kind, JobSubmission request) {
    if (caller.requestId() != null && caller.requestId().equals(earlier.request().requestId())) {
      return;
    }
    if (earlier.status().requestDigest() == 0
        && (earlier.status().kind() != kind || !matchesWithoutDigest(request))) {
      throw earlier.status().createKeyConflict(caller.idempotencyKey());
    }
    // A result pins its snapshot, so the name in a query can be another's only if it has none.
    switch (request) {
      case SsspRequest sssp -> requireSameSnapshot(sssp.snapshot(), sssp.snapshotId());
      case MstRequest mst -> requireSameSnapshot(mst.snapshot(), mst.snapshotId());
      case ReindexRequest reindex -> requireSameSnapshot(reindex.snapshot(), reindex.snapshotId());
      case LoadRequest load -> {
        if (load.base() != null) {
          requireSameSnapshot(load.base(), resolveId(load.base(), load.baseId()));
        }
        requireSameImports(load);
      }
      default -> {}
    }
  }

  /** A queued job will read the files as they are now, and only a complete one has their digest. */
  private void requireSameImports(LoadRequest request) {
    if (earlier.state() == JobState.QUEUED || isAbandoned() || !mayHaveChanged(request)) {
      return;
    }
    JobRecord job = control.awaitJob(earlier.jobId(), LOAD_TIMEOUT);
    if (!job.state().isTerminal()) {
      throw new DeltaspanException(
          ErrorCode.BUSY,
          "idempotency key %s created %s from files that may have changed since; repeat the request when that job has finished"
              .formatted(caller.idempotencyKey(), job.jobId()));
    }
    LoadFingerprint fingerprint =
        job.state() == JobState.COMPLETE
            ? StageOutput.decodeDetail(job.steps().getLast(), LoadDetail.class).fingerprint()
            : null;
    try {
      if (fingerprint != null && !fingerprint.matchesImports(request, imports)) {
        throw createConflict("files with other content");
      }
    } catch (DeltaspanException failure) {
      throw failure.getCode() == ErrorCode.INVALID_INPUT
          ? createConflict(
              "files that may have changed, and that cannot be compared ("
                  + failure.getMessage()
                  + ")")
          : failure;
    }
  }

  /** A path whose files are gone is no difference. */
  private boolean mayHaveChanged(LoadRequest request) {
    Map<String, String> versions;
    try {
      versions = LoadFingerprint.digestVersions(request, imports);
    } catch (DeltaspanException failure) {
      if (failure.getCode() != ErrorCode.INVALID_INPUT) {
        throw failure;
      }
      return true;
    }
    Map<String, String> submitted =
        Objects.requireNonNullElse(decodeLoadSpec().importVersions(), Map.of());
    return !submitted.entrySet().containsAll(versions.entrySet());
  }

  private @Nullable Long resolveId(String name, @Nullable Long snapshotId) {
    return snapshotId != null ? snapshotId : control.findSnapshotId(name).orElse(null);
  }

  private void requireSameSnapshot(String name, @Nullable Long snapshotId) {
    if (snapshotId != null && snapshotId != earlier.status().snapshotArtifactId()) {
      throw createConflict("another snapshot with the name " + name);
    }
  }

  private DeltaspanException createConflict(String input) {
    return new DeltaspanException(
        ErrorCode.CONFLICT,
        "idempotency key %s created %s from %s; submit with a new key"
            .formatted(caller.idempotencyKey(), earlier.jobId(), input));
  }

  /**
   * Version 1 stored no digest, so its jobs are compared by what they compute. A build that the
   * cluster enqueued has none either, but the catalog has that of each request that joined it.
   */
  private boolean matchesWithoutDigest(JobSubmission request) {
    String name = earlier.status().snapshotName();
    return switch (request) {
      case LoadRequest load ->
          name.equals(load.name()) && (isAbandoned() || load.equals(decodeLoadSpec().files()));
      case GenerateRequest generate ->
          name.equals(generate.name())
              && (isAbandoned() || generate.equals(decodeLoadSpec().generator()));
      case SsspRequest sssp -> name.equals(sssp.snapshot()) && (isAbandoned() || hasSources(sssp));
      case MstRequest mst -> name.equals(mst.snapshot());
      case ReindexRequest reindex -> name.equals(reindex.snapshot());
      case VerifyRequest verify ->
          isAbandoned() || Objects.equals(verify.jobId(), earlier.request().inputJobId());
      default -> false;
    };
  }

  /** A failed or cancelled job has no specification left, and no result to mistake. */
  private boolean isAbandoned() {
    return earlier.state().isTerminal() && earlier.state() != JobState.COMPLETE;
  }

  private LoadSpec decodeLoadSpec() {
    return earlier.request().spec().unpackStrictly(LoadSpec.class);
  }

  private boolean hasSources(SsspRequest request) {
    SnapshotRecord snapshot = control.getSnapshot(earlier.status().snapshotName());
    return SsspSpec.decode(earlier)
        .sourceNames()
        .equals(
            resolver
                .resolveVertices(snapshot, "source", JobSubmitter.listSources(request))
                .names());
  }
}
