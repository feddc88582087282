package io.deltaspan.control.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.common.Json;
import io.deltaspan.consensus.ReplicatedState;
import io.deltaspan.control.legacy.UncertainPeriods;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.JobFilter;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.control.model.TokenRecord;
import io.deltaspan.storage.PlacementTable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicated state: nodes, jobs, snapshots and artifacts. It is a function of the log alone;
 * times and terms come from the entries. Thread-safe, and all returned values are immutable.
 */
public final class Catalog implements ReplicatedState {
  /**
   * A log entry. One from an earlier term than the latest applied is refused.
   *
   * @param artifactIdBase the number that all new artifact ids exceed; null from an earlier release
   * @param jobNumberSuffix see {@link IdRanges}; null from a release with consecutive job numbers
   * @param timeErrorMillis only from release 0.2.0: by how much {@code timeMillis} may be too early
   * @param retentionMillis the time by which requests are forgotten; null from an earlier release
   */
  record LogEntry(
      long term,
      long timeMillis,
      @Nullable Long artifactIdBase,
      @Nullable Integer jobNumberSuffix,
      @Nullable Long timeErrorMillis,
      @Nullable Long retentionMillis,
      Command command) {}

  /** The response to a log entry. */
  record Response(@Nullable JsonNode value, JobRecord.@Nullable Failure failure) {}

  /** The serialized catalog; {@code logVersion} is that of its last entry. */
  record Image(
      int logVersion,
      long term,
      NodeTable.Image nodes,
      ArtifactTable.Image artifacts,
      IdempotencyTable.Image idempotency,
      JobTable.Image jobs,
      List<SnapshotRecord> snapshots,
      TokenTable.Image tokens,
      @Nullable List<UncertainPeriods.Period> uncertainPeriods,
      UploadTable.@Nullable Image uploads,
      BackupTable.@Nullable Image backups) {}

  /** The uploads that no job owns, and the retention time of their latest update. */
  public record LeaseTotals(int leaseCount, long sizeBytes, long updateMillis) {}

  /**
   * The estimated heap of the catalog.
   *
   * @param entryBytes what stays until users delete it
   * @param detailBytes the details of jobs that are unfinished, or not yet moved into blobs
   */
  public record Size(int jobCount, long entryBytes, long detailBytes) {
    public long getTotalBytes() {
      return entryBytes + detailBytes;
    }
  }

  /**
   * Covers the effect of each entry as well as its encoding, since voters replay the log. {@code
   * CatalogReplayTest} pins both.
   */
  private static final int FORMAT_VERSION = 2;

  private static final Logger LOG = LoggerFactory.getLogger(Catalog.class);
  private static final int RELEASED_VERSION = 1;
  private static final int BYTES_PER_JOB = 512;
  private static final int BYTES_PER_ARTIFACT = 256;

  private final Runnable changeListener;
  private NodeTable nodes = new NodeTable();
  private ArtifactTable artifacts = new ArtifactTable();
  private IdempotencyTable idempotency = new IdempotencyTable();
  private SnapshotTable snapshots = new SnapshotTable(artifacts);
  private JobIndex jobIndex = new JobIndex();
  private BackupTable backups = new BackupTable(artifacts, snapshots, jobIndex);
  private JobTable jobs = new JobTable(nodes, artifacts, idempotency, snapshots, jobIndex, backups);
  private TokenTable tokens = new TokenTable();
  private UploadTable uploads = new UploadTable(artifacts);
  private UncertainPeriods uncertainPeriods = new UncertainPeriods();
  private int logVersion = RELEASED_VERSION;
  private long term;

  /** That of the entry that is being applied. */
  private long retentionMillis;

  /**
   * Creates an empty catalog; {@code changeListener} runs after each command and must not block.
   */
  public Catalog(Runnable changeListener) {
    this.changeListener = changeListener;
  }

  public static byte[] encodeCommand(long term, long timeMillis, Command command) {
    return encodeCommand(term, timeMillis, null, timeMillis, command);
  }

  public static byte[] encodeCommand(
      long term, long timeMillis, @Nullable IdRanges ids, long retentionMillis, Command command) {
    return encodeEntry(
        new LogEntry(
            term,
            timeMillis,
            ids == null ? null : ids.artifactIdBase(),
            ids == null ? null : ids.jobNumberSuffix(),
            null,
            retentionMillis,
            command));
  }

  static byte[] encodeEntry(LogEntry entry) {
    return new ByteWriter().putByte(FORMAT_VERSION).putByteArray(Json.encode(entry)).toByteArray();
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
    // An unknown version or field throws: a voter that skipped it would diverge.
    ByteReader input = new ByteReader(command);
    int version = checkVersion("the catalog's log", input.getByte());
    LogEntry entry = Json.decodeStrictly(input.getByteArray(), LogEntry.class);
    Response response;
    try {
      response = new Response(Json.toTree(applyEntry(version, entry)), null);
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
    output.write(FORMAT_VERSION);
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED)) {
      Json.MAPPER.writeValue(new DeflaterOutputStream(output, deflater, 1 << 16), saveImage());
    }
  }

  @Override
  public synchronized void restoreSnapshot(InputStream input) throws IOException {
    nodes = new NodeTable();
    artifacts = new ArtifactTable();
    idempotency = new IdempotencyTable();
    snapshots = new SnapshotTable(artifacts);
    jobIndex = new JobIndex();
    backups = new BackupTable(artifacts, snapshots, jobIndex);
    jobs = new JobTable(nodes, artifacts, idempotency, snapshots, jobIndex, backups);
    tokens = new TokenTable();
    uploads = new UploadTable(artifacts);
    uncertainPeriods = new UncertainPeriods();
    logVersion = RELEASED_VERSION;
    term = 0;
    int version = input.read();
    if (version < 0) {
      return;
    }
    Image image =
        checkVersion("the catalog's snapshot", version) == RELEASED_VERSION
            ? CatalogSnapshotV1.readImage(input)
            : Json.STRICT_MAPPER.readValue(new InflaterInputStream(input), Image.class);
    logVersion = image.logVersion();
    term = image.term();
    nodes.restoreImage(image.nodes());
    artifacts.restoreImage(image.artifacts());
    idempotency.restoreImage(image.idempotency());
    jobs.restoreImage(image.jobs());
    image.snapshots().forEach(snapshots::putSnapshot);
    tokens.restoreImage(image.tokens());
    uploads.restoreImage(image.uploads());
    backups.restoreImage(image.backups());
    uncertainPeriods.restoreImage(image.uncertainPeriods());
  }

  @Override
  public synchronized void recordRebuild(String clusterId) {
    nodes.recordRebuild(clusterId);
    // A lost entry may have revoked any token.
    for (TokenRecord token : tokens.listTokens()) {
      LOG.warn(
          "the rebuild revokes the token {}, with the role {} and the maximum priority {}",
          token.name(),
          token.resolveRole(),
          token.resolveMaxPriority());
    }
    tokens.revokeAllTokens();
  }

  /**
   * Draws the ranges of the leader of {@code leaderTerm}, which has applied all earlier entries.
   */
  public synchronized IdRanges drawIdRanges(long leaderTerm) {
    return IdRanges.drawRanges(artifacts.getLastId(leaderTerm));
  }

  /** Returns the value from which a new leader continues the retention clock. */
  public synchronized long getRetentionMillis() {
    return Math.max(idempotency.getLatestMillis(), uploads.sumLeases().updateMillis());
  }

  public synchronized boolean hasLease(long artifactId) {
    return uploads.hasLease(artifactId);
  }

  public synchronized LeaseTotals sumLeases() {
    return uploads.sumLeases();
  }

  /** Gives a job of an earlier release the latest date that it can have, as its client's. */
  public synchronized JobStatus completeDates(JobStatus job) {
    return job.clientTimeMillis() != 0
        ? job
        : job.withClientTime(uncertainPeriods.computeLatestMillis(job.submittedAtMillis()));
  }

  private SnapshotRecord completeDates(SnapshotRecord snapshot) {
    return snapshot.clientTimeMillis() != 0
        ? snapshot
        : snapshot.withClientTime(uncertainPeriods.computeLatestMillis(snapshot.createdAtMillis()));
  }

  public synchronized ClusterSettings getSettings() {
    return nodes.getSettings();
  }

  @Override
  public Optional<Integer> findFaultTolerance() {
    return Optional.of(getSettings())
        .filter(settings -> !settings.clusterId().isEmpty())
        .map(ClusterSettings::faultTolerance);
  }

  @Override
  public String describeNode(String address) {
    return listNodes().stream()
        .filter(node -> node.getAddress().equals(address))
        .map(node -> node.getMachine() + " (" + address + ")")
        .findAny()
        .orElse(address);
  }

  /** Returns the nodes of the latest {@link Command.SetRecipients}. */
  public synchronized List<Integer> getRecipientIds() {
    return nodes.getRecipientIds();
  }

  /** Returns the nodes that were not replaced, by ascending id. */
  public synchronized List<NodeEntry> listNodes() {
    return nodes.listNodes();
  }

  /** Returns the node of {@code diskId}, even a replaced one, unless it may take any address. */
  public synchronized Optional<NodeEntry> findBoundNode(String diskId) {
    return nodes.findBoundNode(diskId);
  }

  /** Returns whether another disk has taken the address of the process {@code incarnation}. */
  public synchronized boolean isReplaced(String incarnation) {
    return nodes.hasReplacedNode(registration -> registration.incarnation().equals(incarnation));
  }

  public synchronized boolean isDiskReplaced(String diskId) {
    return nodes.hasReplacedNode(registration -> registration.diskId().equals(diskId));
  }

  public synchronized Optional<JobEntry> findJob(String jobId) {
    return jobIndex.findJob(jobId);
  }

  public synchronized JobEntry getEntry(String jobId) {
    if (snapshots.findSnapshot(jobId).isPresent() && jobIndex.findJob(jobId).isEmpty()) {
      throw new DeltaspanException(
          ErrorCode.NOT_FOUND,
          "job %1$s does not exist; %1$s is a snapshot, so run sssp or mst on it, and pass that job's id"
              .formatted(jobId));
    }
    return jobIndex.getJob(jobId);
  }

  /** Returns the first page of the jobs that {@code filter} selects. */
  public synchronized List<JobEntry> listJobs(JobFilter filter) {
    return jobIndex.listJobs(filter);
  }

  /**
   * Returns the complete jobs of {@code kind} on the ancestors of {@code snapshot}: those of the
   * nearest one first, and then the latest first.
   */
  public synchronized List<JobEntry> listAncestorJobs(SnapshotRecord snapshot, JobKind kind) {
    Map<Long, Integer> depthById = new HashMap<>();
    snapshots.listAncestorIds(snapshot).forEach(id -> depthById.put(id, depthById.size()));
    if (depthById.isEmpty()) {
      return List.of();
    }
    return jobIndex
        .streamJobs()
        .filter(job -> job.status().kind() == kind && job.status().state() == JobState.COMPLETE)
        .filter(job -> depthById.containsKey(job.status().snapshotArtifactId()))
        .toList()
        .reversed()
        .stream()
        .sorted(
            Comparator.comparingInt(
                job -> depthById.getOrDefault(job.status().snapshotArtifactId(), 0)))
        .toList();
  }

  public synchronized List<Long> getReferences(long artifactId) {
    return artifacts.getReferences(artifactId);
  }

  public synchronized List<JobEntry> listAllJobs() {
    return jobIndex.streamJobs().toList();
  }

  public synchronized List<JobEntry> listUnfinishedJobs() {
    return jobIndex.listUnfinishedJobs();
  }

  /** Returns the oldest complete jobs whose details are not yet in blobs. */
  public synchronized List<JobEntry> listUnmovedJobs(int maxCount, long maxBytes) {
    return jobIndex.listUnmovedJobs(maxCount, maxBytes);
  }

  public synchronized int countUnmovedJobs() {
    return jobIndex.countUnmovedJobs();
  }

  /** Returns the failed builds that have left a snapshot without an index. */
  public synchronized List<JobRecord> listFailedIndexBuilds() {
    return snapshots
        .streamSnapshots("")
        .filter(snapshot -> snapshot.index() == null)
        .flatMap(snapshot -> Stream.ofNullable(snapshot.indexJobId()))
        .map(jobIndex::getJob)
        .filter(entry -> entry.status().state() == JobState.FAILED)
        .map(JobEntry::job)
        .toList();
  }

  public synchronized Size estimateSize() {
    return new Size(
        jobIndex.countJobs(),
        (long) BYTES_PER_JOB * jobIndex.countJobs()
            + (long) BYTES_PER_ARTIFACT * artifacts.countArtifacts()
            + jobIndex.getMessageBytes()
            + snapshots.getDescriptorBytes(),
        jobIndex.getDetailBytes());
  }

  /** Returns by how much {@code contents} would increase {@link Size#entryBytes}. */
  public static long estimateEntryBytes(CatalogContents contents) {
    return (long) BYTES_PER_JOB * contents.jobs().size()
        + (long) BYTES_PER_ARTIFACT * contents.artifacts().size()
        + contents.snapshots().stream().mapToLong(SnapshotTable::countBytes).sum();
  }

  /** Returns the job that the key created, if any; fails if the key cannot be used again. */
  public synchronized Optional<JobStatus> findSubmission(
      String user, String idempotencyKey, long requestDigest) {
    return jobs.findSubmission(user, idempotencyKey, requestDigest);
  }

  public synchronized boolean hasOutcome(String requestId) {
    return idempotency.hasOutcome(requestId);
  }

  /** Returns the job that {@code request} repeats, or nothing if it may be added; else fails. */
  public synchronized Optional<JobStatus> checkSubmission(JobRequest request) {
    return jobs.checkSubmission(request);
  }

  /** Returns the artifacts that the next step of {@code request} reads, the snapshot's first. */
  public synchronized List<Long> listInputIds(JobRequest request, SnapshotRecord snapshot) {
    return jobs.listInputIds(request, snapshot);
  }

  public synchronized SnapshotRecord getSnapshot(String name) {
    return snapshots.getSnapshot(name);
  }

  /** Returns the snapshot that the job reads: for a load its base, if it is a derivation. */
  public synchronized Optional<SnapshotRecord> findSnapshot(JobRequest request) {
    return jobs.findSnapshot(request);
  }

  /** Changes whenever some parts of an artifact are deleted, and others remain. */
  public synchronized long countTrims() {
    return artifacts.countTrims();
  }

  /** Returns the first snapshots whose name sorts after {@code afterName}. */
  public synchronized List<SnapshotRecord> listSnapshots(String afterName, int limit) {
    return snapshots.streamSnapshots(afterName).limit(limit).map(this::completeDates).toList();
  }

  /** Returns what {@link Command.CaptureContents} has fixed for an unfinished job. */
  public synchronized Optional<CapturedBackup> findCapturedBackup(String jobId) {
    // Another cluster does not know which dates of this one are uncertain.
    return backups
        .findCaptured(jobId)
        .map(
            backup ->
                new CapturedBackup(
                    backup.backupId(),
                    backup.contents().mapRecords(this::completeDates, this::completeDates)));
  }

  /** Fails with {@code CONFLICT} if a snapshot or an unfinished load has one of their names. */
  public synchronized void checkNamesUnbound(List<SnapshotRecord> restored) {
    jobs.checkNamesUnbound(restored);
  }

  public synchronized Optional<Long> findQuotaBytes(String user) {
    return tokens.findToken(user).map(TokenRecord::findMaxStorageBytes);
  }

  public synchronized List<TokenRecord> listTokens() {
    return tokens.listTokens();
  }

  /** Returns whether the snapshot has no index yet, and one is being built. */
  public synchronized boolean hasPendingIndex(String snapshotName) {
    return snapshots
        .findSnapshot(snapshotName)
        .filter(
            snapshot -> snapshot.index() == null && jobIndex.isUnfinished(snapshot.indexJobId()))
        .isPresent();
  }

  /**
   * Returns the base of a snapshot without an index, while the base's index is being built for the
   * first time in the current format.
   */
  public synchronized Optional<SnapshotRecord> findUnindexedBase(String snapshotName) {
    return snapshots
        .findSnapshot(snapshotName)
        .filter(snapshot -> snapshot.index() == null)
        .flatMap(snapshot -> snapshots.findByArtifact(snapshot.baseId()))
        .filter(base -> jobIndex.isUnfinished(base.indexJobId()))
        .filter(
            base ->
                base.index() == null
                    || (base.conversion() != null
                        && base.index().artifactId() < base.conversion().artifactId()));
  }

  public synchronized Optional<ArtifactEntry> findArtifact(long artifactId) {
    return artifacts.findArtifact(artifactId);
  }

  public synchronized ArtifactRecord getArtifact(long artifactId) {
    return artifacts.getRecord(artifactId);
  }

  /** Returns the artifacts at one position of the log, so that they agree on their tables. */
  public synchronized List<ArtifactRecord> getArtifacts(List<Long> artifactIds) {
    return artifactIds.stream().map(artifacts::getRecord).toList();
  }

  public synchronized int countArtifacts() {
    return artifacts.countArtifacts();
  }

  /** Returns a placement table, which is empty if it has no artifact. */
  public synchronized PlacementTable getTable(long tableId) {
    return artifacts.getTable(tableId);
  }

  public synchronized Placements getPlacements() {
    return artifacts.getPlacements();
  }

  /** Changes whenever a placement table changes or an exception is added. */
  public synchronized long getPlacementRevision() {
    return artifacts.getPlacementRevision();
  }

  /** Returns the first and last id of up to {@code limit} ranges, from {@code fromId} on. */
  public synchronized long[][] listTombstones(long fromId, int limit) {
    return artifacts.listTombstones(fromId, limit);
  }

  public synchronized boolean hasTombstone(long artifactId) {
    return artifacts.hasTombstone(artifactId);
  }

  public synchronized long countTombstones() {
    return artifacts.countTombstones();
  }

  private synchronized Image saveImage() {
    return new Image(
        logVersion,
        term,
        nodes.saveImage(),
        artifacts.saveImage(),
        idempotency.saveImage(),
        jobs.saveImage(),
        snapshots.listSnapshots(),
        tokens.saveImage(),
        uncertainPeriods.saveImage(),
        uploads.saveImage(),
        backups.saveImage());
  }

  private synchronized Object applyEntry(int version, LogEntry entry) {
    if (entry.term() < term) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE,
          "the leader of term %d was deposed by term %d".formatted(entry.term(), term));
    }
    term = entry.term();
    if (entry.artifactIdBase() != null) {
      artifacts.skipIds(entry.artifactIdBase());
    }
    jobs.setNumberSuffix(entry.jobNumberSuffix());
    long nowMillis = entry.timeMillis();
    if (entry.retentionMillis() == null) {
      uncertainPeriods.recordDate(nowMillis, entry.timeErrorMillis());
    }
    retentionMillis = Objects.requireNonNullElse(entry.retentionMillis(), nowMillis);
    idempotency.advanceTime(retentionMillis);
    if (version > RELEASED_VERSION) {
      if (logVersion == RELEASED_VERSION) {
        // Every voter does this at the same entry, wherever it took its last version-1 image.
        CatalogSnapshotV1.addReferences(jobIndex, snapshots, artifacts);
        artifacts.groupAllParts();
        logVersion = version;
      }
      idempotency.removeSurplus();
    }
    Object value = executeCommand(entry.command(), nowMillis);
    uploads.releaseEndedJobs(jobIndex::isUnfinished);
    backups.releaseEndedJobs();
    return value;
  }

  private JobStatus submitJob(Command.SubmitJob submit, long nowMillis) {
    if (submit.uploads() == null || jobs.checkSubmission(submit.request()).isPresent()) {
      return jobs.submitJob(submit, nowMillis);
    }
    uploads.checkUploads(submit.uploads(), nodes);
    JobStatus job = jobs.submitJob(submit, nowMillis);
    uploads.addJob(job.jobId(), submit.uploads());
    return job;
  }

  private Object executeCommand(Command command, long nowMillis) {
    Object value = true;
    switch (command) {
      case Command.RegisterNode register -> value = nodes.registerNode(register);
      case Command.MarkFormed _ -> nodes.markFormed();
      case Command.Resume resume -> nodes.resumeCluster(resume.suspensionId());
      case Command.RecordLostCommit record -> nodes.recordLostCommit(record.notice());
      case Command.StartDrain drain -> nodes.startDrains(List.of(drain.nodeId()));
      case Command.StartDrains drains -> nodes.startDrains(drains.nodeIds());
      case Command.SetRecipients recipients -> nodes.setRecipientIds(recipients.nodeIds());
      case Command.FinishDrain drain ->
          nodes.finishDrain(drain.nodeId(), artifacts.getPlacements());
      case Command.SubmitJob submit -> value = submitJob(submit, nowMillis);
      case Command.UpdateLeases update ->
          value = uploads.updateLeases(update, term, retentionMillis);
      case Command.StartAttempt start ->
          value = jobs.openStage(start.jobId(), StagePlan.createStep(List.of()), term, nowMillis);
      case Command.OpenStage open ->
          value = jobs.openStage(open.jobId(), open.plan(), term, nowMillis);
      case Command.CommitStep commit -> jobs.commitStep(commit, nowMillis);
      case Command.CommitStage commit -> jobs.commitStage(commit, nowMillis);
      case Command.CommitLayeredStage commit -> jobs.commitLayeredStage(commit, nowMillis);
      case Command.OpenDetails open -> value = jobs.openDetails(open.jobIds(), term, nowMillis);
      case Command.CommitDetails commit -> jobs.commitDetails(commit.blobs());
      case Command.CaptureContents capture -> backups.captureContents(capture);
      case Command.AddRestoredPage page -> backups.addPage(page);
      case Command.RecordWaits record -> jobs.recordWaits(record.jobId(), record.waits());
      case Command.AbortStage abort -> jobs.abortOpenStage(abort.jobId(), abort.artifactId());
      case Command.RecordBackoff record -> jobs.recordBackoff(record.jobId(), record.backoff());
      case Command.FailJob fail ->
          jobs.abandonJob(fail.jobId(), JobState.FAILED, fail.failure(), nowMillis);
      case Command.CancelJob cancel ->
          value = jobs.abandonJob(cancel.jobId(), JobState.CANCELLED, null, nowMillis);
      case Command.DeleteJob delete ->
          idempotency.deleteOnce(delete.requestId(), () -> jobs.deleteJob(delete.jobId()));
      case Command.DeleteSnapshot delete ->
          idempotency.deleteOnce(
              delete.requestId(),
              () -> jobs.deleteSnapshot(delete.name(), delete.snapshotId(), nowMillis));
      case Command.CreateToken create -> value = tokens.createToken(create, nowMillis);
      case Command.IssueToken issue ->
          value = tokens.issueToken(issue, nowMillis, jobs::renameUser);
      case Command.RevokeToken revoke ->
          idempotency.deleteOnce(
              revoke.requestId(), () -> tokens.revokeToken(revoke.name(), revoke.tokenId()));
      case Command.JoinBuild join -> value = jobs.joinBuild(join);
      case Command.RunOnce once ->
          value =
              idempotency.runOnce(
                  once.requestId(), () -> executeCommand(once.command(), nowMillis));
      case Command.RefuseRequest refuse ->
          idempotency.refuseRequest(refuse.requestId(), refuse.failure());
      case Command.MoveParts move -> move.moves().forEach(new PlacementsV1(artifacts)::moveParts);
      case Command.MoveBlobs move -> artifacts.moveBlobs(move.moves(), nodes);
      case Command.MoveGroups move -> artifacts.moveGroups(move.moves(), nodes);
    }
    return value;
  }

  private static int checkVersion(String formatName, int version) {
    if (version != RELEASED_VERSION) {
      FormatVersion.check(formatName, version, FORMAT_VERSION);
    }
    return version;
  }
}
