package io.deltaspan.jobs.export;

import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.Identity;
import io.deltaspan.api.ServerExport;
import io.deltaspan.api.ServerExportRequest;
import io.deltaspan.api.UnfinishedExport;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.JobFilter;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.filestore.Cleanup;
import io.deltaspan.filestore.FileStore;
import io.deltaspan.jobs.Caller;
import io.deltaspan.jobs.SubmissionServices;
import io.deltaspan.jobs.export.ExportDirectory.Part;
import io.deltaspan.query.ReadResources;
import io.deltaspan.query.result.StageOutput;
import io.deltaspan.query.rows.ExportSelection;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Starts, lists and cancels export jobs by the export's name. An export is complete if it has a
 * manifest. Otherwise it has the state of its latest job, and is interrupted if that has failed and
 * left a draft. A draft's id has the jobs' request digest, a date and a random number.
 */
public record ServerExports(ExportJob type, SubmissionServices services) {
  private static final long DEFAULT_MAX_SIZE_BYTES = 256L << 30;

  /** How long the draft of a failed job can be resumed. */
  private static final Duration DRAFT_RETENTION = Duration.ofHours(24);

  /** Added to the duration of a failed job, for the wait of the request that resumes it. */
  private static final Duration RESUME_TIMEOUT = Duration.ofSeconds(10);

  private ControlPlane getControl() {
    return services.control();
  }

  private FileStore getStore() {
    return type.getStore().withRequestTimeout();
  }

  public long fetchDeadlineClockMillis() {
    return getControl().fetchLeaderTimes().deadlineClockMillis();
  }

  /** Starts or resumes the export unless it is running, and waits for at most {@code timeout}. */
  public ServerExport awaitExport(
      String jobId,
      ServerExportRequest request,
      Caller caller,
      Identity identity,
      Duration timeout) {
    ServerExport export;
    try {
      export = advanceExport(jobId, request, caller, identity, timeout);
    } catch (DeltaspanException refusal) {
      // An interrupt means that the client has gone, and it may repeat the request.
      if (!isRetried(refusal) && !Thread.currentThread().isInterrupted()) {
        recordOutcome(request, caller, refusal);
      }
      throw refusal;
    }
    recordOutcome(request, caller, describeCancellation(request.name()));
    return export;
  }

  /**
   * An attempt that the client has given up on may still wait in a paused node. Once its request is
   * answered, the catalog refuses its submission with {@code refusal}.
   */
  private void recordOutcome(
      ServerExportRequest request, Caller caller, DeltaspanException refusal) {
    if (caller.requestId() != null && !Boolean.FALSE.equals(request.start())) {
      try {
        getControl().refuseRequest(caller.requestId(), refusal);
      } catch (DeltaspanException outcome) {
        if (isRetried(outcome)) {
          throw outcome;
        }
      }
    }
  }

  private static boolean isRetried(DeltaspanException failure) {
    return failure.getCode() == ErrorCode.UNAVAILABLE || failure.getCode() == ErrorCode.BUSY;
  }

  private ServerExport advanceExport(
      String jobId,
      ServerExportRequest request,
      Caller caller,
      Identity identity,
      Duration timeout) {
    ExportRequest export =
        Objects.requireNonNullElse(request.export(), new ExportRequest(null, null, null, null));
    ExportSubmitter submitter =
        new ExportSubmitter(
            services,
            type.rows().get().openRows(jobId, ReadResources.STAGE_TIMEOUT),
            getControl().getJobStatus(jobId),
            export);
    String fingerprint = submitter.computeFingerprint();
    ExportDirectory directory = new ExportDirectory(getStore(), request.name(), fingerprint);
    long maxSizeBytes = Objects.requireNonNullElse(request.maxSizeBytes(), DEFAULT_MAX_SIZE_BYTES);
    ExportSelection.requireValid(maxSizeBytes > 0, "max_size_bytes must be positive");
    long digest = JobStatus.computeFilesDigest(request.name(), fingerprint);
    try {
      List<JobStatus> jobs = listJobs();
      JobStatus latest = findLatestJob(jobs, digest);
      if (latest != null && !latest.state().isTerminal()) {
        return awaitJob(directory, latest, timeout);
      }
      Optional<ServerExport> complete = findComplete(directory);
      if (complete.isPresent()) {
        return complete.get();
      }
      String draftId = latest == null ? findDraftId(digest) : findInterruptedDraft(latest);
      boolean wasStopped = latest != null && latest.state() != JobState.COMPLETE && draftId == null;
      if (!Objects.requireNonNullElse(request.start(), !wasStopped)) {
        // A job that has opened a stage loses its draft only by a cancellation or by expiry.
        throw latest == null || (draftId == null && latest.attemptCount() > 0)
            ? describeCancellation(directory.name())
            : describeEnd(directory, latest);
      }
      requireUnusedName(jobs, directory.name(), digest);
      if (draftId == null) {
        deleteCancelledDrafts(jobs, directory.name());
        directory.requireUnusedName();
      } else if (latest != null && !identity.admin() && !latest.user().equals(identity.user())) {
        throw new DeltaspanException(
            ErrorCode.CONFLICT,
            "the interrupted export %s belongs to %s; only that user or an administrator resumes it, so choose another name"
                .formatted(directory.name(), latest.user()));
      }
      JobStatus job;
      try {
        String newDraftId =
            "%016x_%d_%s"
                .formatted(digest, getControl().estimateLeaderWallMillis(), UUID.randomUUID());
        job =
            submitter.submitJob(
                directory, Objects.requireNonNullElse(draftId, newDraftId), maxSizeBytes, caller);
      } catch (DeltaspanException refusal) {
        // Another request may have started the same export.
        job = findLatestJob(listJobs(), digest);
        if (job == null || (latest != null && job.jobNumber() == latest.jobNumber())) {
          throw refusal;
        }
      }
      if (latest != null && draftId != null) {
        // A poll that resumed without waiting would never see a failure that recurs.
        long failedMillis = latest.finishedAtMillis() - latest.submittedAtMillis();
        var _ = getControl().awaitJobStatus(job.jobId(), RESUME_TIMEOUT.plusMillis(failedMillis));
      }
      return awaitJob(directory, job, timeout);
    } catch (IOException failure) {
      throw directory.describeFailure(failure);
    }
  }

  private ServerExport awaitJob(ExportDirectory directory, JobStatus job, Duration timeout)
      throws IOException {
    ExportSpec spec = findSpec(job);
    JobStatus status = getControl().awaitJobStatus(job.jobId(), timeout);
    if (spec != null && !status.state().isTerminal()) {
      List<Part> parts = directory.listDraftParts(spec.draftId());
      return new ServerExport(
          "running",
          directory.getLocation(),
          spec.origin().partCount(),
          parts.size(),
          ExportDirectory.sumSizes(parts),
          spec.plan().notes());
    }
    if (spec != null && status.state() == JobState.COMPLETE) {
      // A network file system may not yet show this node what the leader has published.
      int partCount = spec.origin().partCount();
      long sizeBytes =
          StageOutput.decodeDetails(getControl().getJob(job.jobId()), Long.class).getFirst();
      return new ServerExport(
          "complete",
          directory.getLocation(),
          partCount,
          partCount,
          sizeBytes,
          spec.plan().notes());
    }
    if (spec != null && status.state() == JobState.CANCELLED) {
      directory.deleteDraft(spec.draftId());
    }
    return findComplete(directory).orElseThrow(() -> describeEnd(directory, status));
  }

  private static Optional<ServerExport> findComplete(ExportDirectory directory) throws IOException {
    return directory
        .findManifest()
        .map(ExportDirectory.Manifest::parts)
        .map(
            parts ->
                new ServerExport(
                    "complete",
                    directory.getLocation(),
                    parts.size(),
                    parts.size(),
                    ExportDirectory.sumSizes(parts),
                    List.of()));
  }

  /** The catalog refuses a name that an unfinished job has; this also refuses a failed job's. */
  private void requireUnusedName(List<JobStatus> jobs, String name, long digest)
      throws IOException {
    for (JobStatus job : jobs) {
      if (job.hasDestination(name)
          && job.requestDigest() != digest
          && (!job.state().isTerminal() || findInterruptedDraft(job) != null)) {
        throw new DeltaspanException(
            ErrorCode.CONFLICT,
            "an unfinished export of other rows has the name '%s'; cancel it, or choose another name"
                .formatted(name));
      }
    }
  }

  /** Returns the exports that are running or interrupted, by name. */
  public List<UnfinishedExport> listExports() {
    try {
      return describeExports();
    } catch (IOException failure) {
      throw describeFailure("list the exports in", "", failure);
    }
  }

  /** The server takes an {@link IOException} for a failure of the client's connection. */
  private DeltaspanException describeFailure(String action, String key, IOException failure) {
    return new DeltaspanException(
        ErrorCode.INTERNAL,
        "cannot %s %s: %s".formatted(action, getStore().getLocation(key), failure),
        failure);
  }

  private List<UnfinishedExport> describeExports() throws IOException {
    List<UnfinishedExport> exports = new ArrayList<>();
    List<JobStatus> jobs = type.store() == null ? List.of() : listJobs();
    for (JobStatus job : jobs) {
      if (!job.state().isTerminal()) {
        ExportSpec spec = findSpec(job);
        if (spec != null) {
          exports.add(describeExport(job, spec.origin(), spec.draftId()));
        }
      } else if (job.state() == JobState.FAILED
          && job.equals(findLatestJob(jobs, job.requestDigest()))) {
        String draftId = findInterruptedDraft(job);
        ExportSpec.Origin origin = draftId == null ? null : findOrigin(draftId);
        if (draftId != null && origin != null) {
          exports.add(describeExport(job, origin, draftId));
        }
      }
    }
    exports.sort(Comparator.comparing(UnfinishedExport::name));
    return exports;
  }

  private UnfinishedExport describeExport(JobStatus job, ExportSpec.Origin origin, String draftId)
      throws IOException {
    List<Part> parts = origin.openDirectory(getStore()).listDraftParts(draftId);
    return new UnfinishedExport(
        origin.name(),
        job.state().isTerminal() ? "interrupted" : "running",
        origin.jobId(),
        job.user(),
        formatStartTime(job),
        origin.partCount(),
        parts.size(),
        ExportDirectory.sumSizes(parts));
  }

  private static String formatStartTime(JobStatus job) {
    return Instant.ofEpochMilli(job.submittedAtMillis()).toString();
  }

  /**
   * Stops the unfinished export with this name, and deletes its parts.
   *
   * @param startedAt selects the export that the list showed with this time; the request also
   *     succeeds if that export has been cancelled
   */
  public void cancelExport(String name, String startedAt, Identity identity) {
    try {
      cancelJobAndDeleteParts(name, startedAt, identity);
    } catch (IOException failure) {
      throw describeFailure("delete the parts of", name, failure);
    }
  }

  private void cancelJobAndDeleteParts(String name, String startedAt, Identity identity)
      throws IOException {
    for (JobStatus job : listJobs()) {
      if (job.hasDestination(name) && startedAt.equals(formatStartTime(job))) {
        identity.checkOwner("the export " + name, job::user);
        ExportSpec spec = findSpec(job);
        if (getControl().cancelJob(job.jobId()).state() == JobState.COMPLETE) {
          break;
        }
        // A later job of the export may have resumed the draft, or created one.
        List<String> draftIds = listDraftIds(job.requestDigest());
        JobStatus latest = findLatestJob(listJobs(), job.requestDigest());
        if (latest != null && latest.jobNumber() == job.jobNumber()) {
          for (String draftId : draftIds) {
            getStore().deleteDraft(draftId);
          }
          new Revocation(getStore()).awaitRevocation(name);
        }
        // The manifest is written before the job completes.
        if (spec != null && spec.origin().openDirectory(getStore()).hasOwnManifest()) {
          break;
        }
        return;
      }
    }
    throw new DeltaspanException(
        ErrorCode.NOT_FOUND,
        "no unfinished export has the name '%s' and the start time %s".formatted(name, startedAt));
  }

  /** Deletes the drafts that no job can publish or resume. All nodes may do so at once. */
  public void deleteAbandonedDrafts() {
    FileStore store = type.store();
    if (store == null) {
      return;
    }
    Cleanup.runQuietly(store.getLocation(""), () -> deleteAbandonedDrafts(store, _ -> true));
    Cleanup.runQuietly(store.getLocation(""), new Revocation(store)::revokeAbandonedClaims);
  }

  /**
   * Deletes what {@code job cancel} has left of exports with {@code name}, if nobody polled them.
   */
  private void deleteCancelledDrafts(List<JobStatus> jobs, String name) throws IOException {
    List<String> prefixes =
        jobs.stream()
            .filter(job -> job.state() == JobState.CANCELLED && job.hasDestination(name))
            .map(job -> formatDraftPrefix(job.requestDigest()))
            .toList();
    if (!prefixes.isEmpty()) {
      deleteAbandonedDrafts(getStore(), id -> prefixes.stream().anyMatch(id::startsWith));
    }
  }

  private void deleteAbandonedDrafts(FileStore store, Predicate<String> isSelected)
      throws IOException {
    // A draft is created after its job, so the later list has the job of every listed draft.
    List<String> draftIds = store.listDraftIds().stream().filter(isSelected).toList();
    List<JobStatus> jobs = draftIds.isEmpty() ? List.of() : listJobs();
    for (String draftId : draftIds) {
      if (isAbandoned(draftId, jobs, getControl().estimateLeaderWallMillis())) {
        store.deleteDraft(draftId);
      }
    }
  }

  /** A draft without a job may be another cluster's, so it is kept for a day. */
  static boolean isAbandoned(String draftId, List<JobStatus> jobs, long nowMillis) {
    if (!draftId.matches("[0-9a-f]{16}_\\d{1,18}_.*")) {
      // It is what an interrupted deletion has left.
      return draftId.matches("[0-9a-f-]{36}");
    }
    String[] fields = draftId.split("_", 3);
    long expiredMillis = nowMillis - DRAFT_RETENTION.toMillis();
    JobStatus job = findLatestJob(jobs, Long.parseUnsignedLong(fields[0], 16));
    if (job == null) {
      return Long.parseLong(fields[1]) < expiredMillis;
    }
    return job.state() == JobState.FAILED
        ? job.finishedAtMillis() < expiredMillis
        : job.state().isTerminal();
  }

  private List<JobStatus> listJobs() {
    return getControl()
        .streamJobs(new JobFilter(null, ExportJob.KIND, null, null, List.of(), null, null, null))
        .toList();
  }

  private static @Nullable JobStatus findLatestJob(List<JobStatus> jobs, long digest) {
    return jobs.reversed().stream()
        .filter(job -> job.requestDigest() == digest)
        .findFirst()
        .orElse(null);
  }

  /** Returns null once the job has failed or been cancelled. */
  private @Nullable ExportSpec findSpec(JobStatus status) {
    JobRecord job = getControl().getJob(status.jobId());
    return job.request().inputJobId() == null ? null : ExportSpec.decode(job.request());
  }

  private ExportSpec.@Nullable Origin findOrigin(String draftId) throws IOException {
    return getStore()
        .openDraft(draftId)
        .findContent(ExportSpec.ORIGIN_KEY)
        .map(content -> Json.decode(content, ExportSpec.Origin.class))
        .orElse(null);
  }

  private static String formatDraftPrefix(long digest) {
    return "%016x_".formatted(digest);
  }

  private List<String> listDraftIds(long digest) throws IOException {
    String prefix = formatDraftPrefix(digest);
    return getStore().listDraftIds().stream().filter(id -> id.startsWith(prefix)).toList();
  }

  private @Nullable String findInterruptedDraft(JobStatus job) throws IOException {
    return job.state() == JobState.FAILED ? findDraftId(job.requestDigest()) : null;
  }

  private @Nullable String findDraftId(long digest) throws IOException {
    return listDraftIds(digest).stream().max(Comparator.naturalOrder()).orElse(null);
  }

  /** Returns why an export without a manifest has ended. No client retries a failed job. */
  private static DeltaspanException describeEnd(ExportDirectory directory, JobStatus job) {
    JobRecord.Failure failure = job.failure();
    if (failure == null) {
      return describeCancellation(directory.name());
    }
    return isRetried(failure.toException())
        ? new DeltaspanException(ErrorCode.INTERNAL, "the export failed: " + failure.message())
        : failure.toException();
  }

  private static DeltaspanException describeCancellation(String name) {
    return new DeltaspanException(
        ErrorCode.CANCELLED,
        "the export %s was cancelled; a new command, or a request with \"start\": true, starts it again"
            .formatted(name));
  }
}
