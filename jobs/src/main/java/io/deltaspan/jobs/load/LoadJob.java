package io.deltaspan.jobs.load;

import io.deltaspan.api.BodyLimit;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobState;
import io.deltaspan.ingest.input.ImportDirectories;
import io.deltaspan.ingest.input.LoadFingerprint;
import io.deltaspan.ingest.input.LoadRequestValidator;
import io.deltaspan.jobs.Repetition;
import io.deltaspan.jobs.Submission;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.query.result.StageOutput;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;

/** Creates a snapshot from uploaded or imported files. */
public class LoadJob extends SnapshotJob<LoadRequest> {
  /** How long a repetition waits for the earlier job; below the clients' timeout of a response. */
  private static final Duration REPETITION_TIMEOUT = Duration.ofSeconds(20);

  public LoadJob(LoadInputs inputs) {
    super(inputs);
  }

  @Override
  public Endpoint<LoadRequest> getEndpoint() {
    return new Endpoint<>("load", "Loads files as a snapshot.", LoadRequest.class, BodyLimit.FILES);
  }

  @Override
  public boolean acceptsRequest(LoadRequest request) {
    return request.base() == null;
  }

  @Override
  public JobRequest prepareJob(Submission submission, LoadRequest request) {
    ImportDirectories imports = submission.services().imports();
    long inputBytes = LoadRequestValidator.validateRequest(request, imports);
    if (request.baseId() != null) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, "'base_id' needs a 'base'");
    }
    return prepareLoad(
        submission,
        request.name(),
        inputBytes / ESTIMATED_ROW_BYTES,
        LoadSpec.forFiles(request, imports));
  }

  @Override
  public boolean matchesWithoutDigest(Repetition repetition, LoadRequest request) {
    return repetition.hasSnapshotName(request.name())
        && (repetition.isAbandoned()
            || request.equals(LoadSpec.decode(repetition.earlier().request()).files()));
  }

  /**
   * Compares the content of imported files. A queued job will read them as they are now. A running
   * one is awaited, since only a complete job has their fingerprint.
   */
  @Override
  public void checkRepetition(Repetition repetition, LoadRequest request) {
    JobRecord earlier = repetition.earlier();
    ImportDirectories imports = repetition.services().imports();
    if (earlier.state() == JobState.QUEUED
        || repetition.isAbandoned()
        || !mayHaveChanged(earlier, request, imports)) {
      return;
    }
    JobRecord job = repetition.services().control().awaitJob(earlier.jobId(), REPETITION_TIMEOUT);
    if (!job.state().isTerminal()) {
      throw new DeltaspanException(
          ErrorCode.BUSY,
          "idempotency key %s created %s from files that may have changed since; repeat the request when that job has finished"
              .formatted(repetition.caller().idempotencyKey(), job.jobId()));
    }
    LoadFingerprint fingerprint =
        job.state() == JobState.COMPLETE
            ? StageOutput.decodeDetail(job.steps().getLast(), LoadDetail.class).fingerprint()
            : null;
    try {
      if (fingerprint != null && !fingerprint.matchesImports(request, imports)) {
        throw repetition.createConflict("files with other content");
      }
    } catch (DeltaspanException failure) {
      throw failure.getCode() == ErrorCode.INVALID_INPUT
          ? repetition.createConflict(
              "files that may have changed, and that cannot be compared ("
                  + failure.getMessage()
                  + ")")
          : failure;
    }
  }

  /** A path of {@code request} whose files have been deleted counts as unchanged. */
  private static boolean mayHaveChanged(
      JobRecord earlier, LoadRequest request, ImportDirectories imports) {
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
        Objects.requireNonNullElse(LoadSpec.decode(earlier.request()).importVersions(), Map.of());
    return !submitted.entrySet().containsAll(versions.entrySet());
  }
}
