package io.deltaspan.jobs.load;

import io.deltaspan.api.LoadComparison;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.JobFilter;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.ingest.input.ImportDirectories;
import io.deltaspan.ingest.input.LoadFingerprint;
import io.deltaspan.ingest.input.LoadRequestValidator;
import io.deltaspan.jobs.Submission;
import io.deltaspan.query.result.LoadDetail;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Decides whether an existing snapshot may stand for a load, as {@code load --if-absent} asks. */
public record LoadComparator(
    ControlPlane control, ImportDirectories imports, SnapshotRecord snapshot) {

  /** Throws CONFLICT unless {@code user} loaded {@code snapshot} from equal content and options. */
  public void requireSameLoad(String user, LoadComparison comparison) {
    LoadRequest request = Submission.requireField("load", comparison.load());
    LoadDetail detail = LoadDetail.decode(snapshot);
    LoadFingerprint fingerprint = detail.fingerprint();
    long edgeCount = detail.layout().edgeCount();
    if (!snapshot.user().equals(user)) {
      throw createConflict("belongs to the user " + snapshot.user());
    }
    if (fingerprint == null) {
      boolean directed = detail.layout().directed();
      if (directed != Objects.requireNonNullElse(request.directed(), directed)) {
        throw createConflict(directed ? "is directed" : "is undirected");
      }
      if (edgeCount != Objects.requireNonNullElse(request.expectedEdgeCount(), edgeCount)) {
        throw createConflict("has " + edgeCount + " edges");
      }
      if (Boolean.TRUE.equals(comparison.allowMissingFingerprint())) {
        return;
      }
      throw new DeltaspanException(
          ErrorCode.CONFLICT,
          "snapshot '%s' already exists, but has no fingerprint to compare the input with, since an earlier release loaded it or it was generated; to accept it, pass --allow-missing-fingerprint"
              .formatted(snapshot.name()));
    }
    List<String> differences = fingerprint.listOptionDifferences(request, edgeCount);
    if (!differences.isEmpty()) {
      throw createConflict(
          "was loaded with other options (" + String.join("; ", differences) + ")");
    }
    String digest = comparison.contentDigest();
    if (digest == null) {
      LoadRequestValidator.validateRequest(request, imports);
      if (request.files().stream().anyMatch(file -> file.chunks() != null)) {
        throw new DeltaspanException(
            ErrorCode.INVALID_INPUT, "pass content_digest instead of uploaded chunks");
      }
      digest = LoadFingerprint.digestImports(request, imports);
    }
    if (!digest.equals(fingerprint.contentDigest())) {
      throw createConflict("was loaded from files with other content");
    }
    if (request.base() != null) {
      requireSameDerivation(fingerprint, request.base(), comparison);
    }
  }

  /** A base that was deleted is no difference, unless another snapshot has its name. */
  private void requireSameDerivation(
      LoadFingerprint fingerprint, String base, LoadComparison comparison) {
    LoadRequest request = comparison.load();
    if (Submission.requireField("files", request.files()).isEmpty()) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "snapshot '%s' already exists, but this request lacks the kinds of change to compare it with; upgrade the command line or client library, or over HTTP list the name and the change of each file in 'files'"
              .formatted(snapshot.name()));
    }
    LoadFingerprint.Derivation stored =
        Optional.ofNullable(fingerprint.derivation()).or(this::findDerivationInJob).orElse(null);
    if (stored == null) {
      if (Boolean.TRUE.equals(comparison.allowMissingFingerprint())) {
        return;
      }
      throw createConflict(
          "an earlier release derived it and its job has been deleted, so its base and its kinds of change are unknown");
    }
    long baseId =
        Optional.ofNullable(request.baseId())
            .or(() -> control.findSnapshotId(base))
            .orElse(stored.baseId());
    if (baseId != stored.baseId() && !isRestoredBase(base, baseId)) {
      throw createConflict(
          "was derived from another base with the name '%s' (its id was %d and is now %d)"
              .formatted(base, stored.baseId(), baseId));
    }
    String changes =
        comparison.contentDigest() == null
            ? LoadFingerprint.describeChanges(request, imports)
            : LoadFingerprint.describeChanges(
                request.files().stream().map(LoadRequest.InputFile::change));
    if (!changes.equals(stored.changes())) {
      throw createConflict(
          "was derived with other kinds of change: %s instead of %s"
              .formatted(stored.changes(), changes));
    }
  }

  /** A restore gives a snapshot a new id, and keeps its name and its time of creation. */
  private boolean isRestoredBase(String name, long baseId) {
    LoadDetail.Derivation derivation = LoadDetail.decode(snapshot).derivation();
    if (derivation == null || control.findSnapshotId(name).filter(id -> id == baseId).isEmpty()) {
      return false;
    }
    SnapshotRecord base = control.getSnapshot(name).requireId(baseId);
    return base.restored()
        && Objects.equals(derivation.baseCreatedAtMillis(), base.createdAtMillis());
  }

  /** Earlier releases kept the base's id and the changes only in the job that made the snapshot. */
  private Optional<LoadFingerprint.Derivation> findDerivationInJob() {
    JobFilter latestLoad =
        new JobFilter(
            JobState.COMPLETE, JobKind.LOAD, snapshot.name(), null, List.of(), null, null, 1);
    return control
        .streamJobs(latestLoad)
        .findFirst()
        .map(status -> control.getJob(status.jobId()))
        .filter(job -> job.steps().getLast().artifactId() == snapshot.load().artifactId())
        .map(
            job -> {
              LoadSpec spec = LoadSpec.decode(job.request());
              return new LoadFingerprint.Derivation(
                  job.status().snapshotArtifactId(),
                  LoadFingerprint.describeChanges(Objects.requireNonNull(spec.files()), imports));
            });
  }

  private DeltaspanException createConflict(String difference) {
    return new DeltaspanException(
        ErrorCode.CONFLICT,
        "snapshot '%s' already exists, but %s; choose another name, or delete the snapshot and its jobs"
            .formatted(snapshot.name(), difference));
  }
}
