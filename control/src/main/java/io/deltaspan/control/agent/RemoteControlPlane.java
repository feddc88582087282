package io.deltaspan.control.agent;

import com.fasterxml.jackson.databind.JsonNode;
import io.deltaspan.common.DeletedJobConflict;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.common.Paging;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.CatalogTotals;
import io.deltaspan.control.model.ClusterView;
import io.deltaspan.control.model.JobDetails;
import io.deltaspan.control.model.JobFilter;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.TokenRecord;
import io.deltaspan.control.model.Upload;
import io.deltaspan.control.model.UserUsage;
import io.deltaspan.control.protocol.LeaderProtocol;
import io.deltaspan.control.protocol.NodeProtocol.LeaderTimes;
import io.deltaspan.control.protocol.PlacementPayload;
import io.deltaspan.storage.BlobClient;
import io.deltaspan.storage.BlobId;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link ControlPlane} as calls to the leader. */
public final class RemoteControlPlane implements ControlPlane {
  /** Bounds one long poll, so that it ends well within the call timeout. */
  private static final long MAX_WAIT_MILLIS = 2000;

  /** The catalog keeps a refusal's message, which may quote input. */
  private static final int MAX_REFUSAL_LENGTH = 1000;

  private final LeaderClient leader;
  private final DetailsReader details;
  private final Supplier<String> requestIds;
  private final long deadlineMillis;
  private final @Nullable Long clientTimeMillis;

  public RemoteControlPlane(LeaderClient leader, BlobClient blobs) {
    this(
        leader,
        new DetailsReader(
            (id, length, replicaNodes) -> blobs.readRange(id, 0, length, replicaNodes),
            Runtime.getRuntime().maxMemory()),
        () -> UUID.randomUUID().toString(),
        NO_DEADLINE,
        null);
  }

  private RemoteControlPlane(
      LeaderClient leader,
      DetailsReader details,
      Supplier<String> requestIds,
      long deadlineMillis,
      @Nullable Long clientTimeMillis) {
    this.leader = leader;
    this.details = details;
    this.requestIds = requestIds;
    this.deadlineMillis = deadlineMillis;
    this.clientTimeMillis = clientTimeMillis;
  }

  @Override
  public ControlPlane bindRequest(String requestId) {
    return new RemoteControlPlane(
        leader, details, () -> requestId, deadlineMillis, clientTimeMillis);
  }

  @Override
  public ControlPlane bindDeadline(long newDeadlineMillis) {
    return new RemoteControlPlane(leader, details, requestIds, newDeadlineMillis, clientTimeMillis);
  }

  @Override
  public ControlPlane bindClientTime(long newTimeMillis) {
    return new RemoteControlPlane(leader, details, requestIds, deadlineMillis, newTimeMillis);
  }

  @Override
  public long estimateDeadlineClockMillis() {
    return leader.estimateDeadlineClockMillis();
  }

  @Override
  public void refuseRequest(String requestId, DeltaspanException refusal) {
    String message = refusal.getMessage();
    JobRecord.Failure failure =
        new JobRecord.Failure(
            refusal.getCode(),
            message.substring(0, Math.min(message.length(), MAX_REFUSAL_LENGTH)));
    try {
      commitCommand(new Command.RefuseRequest(requestId, failure));
    } catch (DeltaspanException outcome) {
      throw JobRecord.Failure.fromThrowable(outcome).equals(failure) ? refusal : outcome;
    }
  }

  @Override
  public boolean hasOutcome(String requestId) {
    return leader.callLeader(LeaderProtocol.HAS_OUTCOME, requestId);
  }

  @Override
  public long estimateLeaderWallMillis() {
    return leader.estimateLeaderWallMillis();
  }

  @Override
  public LeaderTimes fetchLeaderTimes() {
    return leader.fetchTimes();
  }

  @Override
  public JobRecord joinBuild(String user, String idempotencyKey, long requestDigest, String jobId) {
    JsonNode job = commitCommand(new Command.JoinBuild(user, idempotencyKey, requestDigest, jobId));
    JobStatus build = Json.fromTree(job, JobStatus.class);
    // The join has succeeded, even if the build has ended and been deleted since.
    return build.state() == JobState.COMPLETE
        ? getSubmittedJob(build, idempotencyKey)
        : findJob(build.jobId())
            .orElseGet(() -> new JobRecord(build, JobDetails.fromStatus(build)));
  }

  @Override
  public JobRecord submitJob(JobRequest request) {
    LeaderProtocol.SpecReservation spec = LeaderProtocol.SpecReservation.fromRequest(request);
    if (LeaderProtocol.SpecReservation.isNeeded(spec.sizeBytes())) {
      leader.callLeader(LeaderProtocol.RESERVE_SPEC, spec);
    }
    LeaderProtocol.Submission submission =
        leader.callLeader(
            LeaderProtocol.SUBMIT_JOB,
            new LeaderProtocol.TimedRequest(request, deadlineMillis, clientTimeMillis));
    if (submission.refusal() != null) {
      throw submission.refusal().toException();
    }
    JobStatus job = Objects.requireNonNull(submission.job());
    return job.state() == JobState.QUEUED
        ? new JobRecord(job, JobDetails.fromRequest(request))
        : getSubmittedJob(job, request.idempotencyKey());
  }

  @Override
  public Optional<JobRecord> findSubmission(
      String user, String idempotencyKey, long requestDigest) {
    LeaderProtocol.KeyQuery query =
        new LeaderProtocol.KeyQuery(user, idempotencyKey, requestDigest);
    return Stream.of(leader.callLeader(LeaderProtocol.FIND_SUBMISSION, query))
        .findFirst()
        .map(job -> getSubmittedJob(job, idempotencyKey));
  }

  /** Reads the job that the leader has named for a key, which a deletion may have followed. */
  private JobRecord getSubmittedJob(JobStatus job, String idempotencyKey) {
    return findJob(job.jobId())
        .orElseThrow(() -> DeletedJobConflict.createException(idempotencyKey, job.jobId()));
  }

  private Optional<JobRecord> findJob(String jobId) {
    try {
      return Optional.of(getJob(jobId));
    } catch (DeltaspanException failure) {
      if (failure.getCode() != ErrorCode.NOT_FOUND) {
        throw failure;
      }
      return Optional.empty();
    }
  }

  @Override
  public JobStatus getJobStatus(String jobId) {
    return queryJob(jobId, 0, false).status();
  }

  @Override
  public JobRecord getJob(String jobId) {
    LeaderProtocol.JobReply reply = queryJob(jobId, 0, true);
    return new JobRecord(
        reply.status(), reply.details() != null ? reply.details() : readDetails(reply));
  }

  @Override
  public JobStatus awaitJobStatus(String jobId, Duration timeout) {
    long startNanos = System.nanoTime();
    while (true) {
      long remainingMillis = timeout.minusNanos(System.nanoTime() - startNanos).toMillis();
      long waitMillis = Math.clamp(remainingMillis, 0, MAX_WAIT_MILLIS);
      JobStatus status = queryJob(jobId, waitMillis, false).status();
      if (status.state().isTerminal() || remainingMillis <= MAX_WAIT_MILLIS) {
        return status;
      }
    }
  }

  @Override
  public Stream<JobStatus> streamJobs(JobFilter filter) {
    return Paging.streamPages(
        filter,
        query -> List.of(leader.callLeader(LeaderProtocol.LIST_JOBS, query)),
        JobFilter.PAGE_SIZE,
        JobFilter::continueAfter);
  }

  @Override
  public CatalogTotals getTotals() {
    return leader.callLeader(LeaderProtocol.GET_TOTALS, true);
  }

  @Override
  public JobRecord cancelJob(String jobId) {
    JobStatus job = commitIdempotent(new Command.CancelJob(jobId), JobStatus.class);
    return job.state() == JobState.COMPLETE
        ? getJob(jobId)
        : new JobRecord(job, JobDetails.fromStatus(job));
  }

  @Override
  public void deleteJob(String jobId) {
    commitCommand(new Command.DeleteJob(requestIds.get(), jobId));
  }

  @Override
  public SnapshotRecord getSnapshot(String name) {
    return leader.callLeader(LeaderProtocol.GET_SNAPSHOT, name);
  }

  @Override
  public Stream<SnapshotRecord> streamSnapshots(String afterName) {
    return Paging.streamPages(
        afterName,
        name -> List.of(leader.callLeader(LeaderProtocol.LIST_SNAPSHOTS, name)),
        LeaderProtocol.SNAPSHOT_PAGE_SIZE,
        (_, page) -> page.getLast().name());
  }

  @Override
  public void deleteSnapshot(String name, long snapshotId) {
    commitCommand(new Command.DeleteSnapshot(requestIds.get(), name, snapshotId));
  }

  @Override
  public List<ArtifactRecord> getArtifacts(List<Long> artifactIds) {
    PlacementPayload payload =
        PlacementPayload.fetchPayload(
            digests ->
                leader.callLeader(
                    LeaderProtocol.GET_ARTIFACTS,
                    new LeaderProtocol.ArtifactQuery(artifactIds, digests)));
    return payload.attachTables(List.of(Json.decode(payload.body(), ArtifactRecord[].class)));
  }

  @Override
  public Upload.Grant openUpload(int nodeId) {
    return leader.callLeader(LeaderProtocol.OPEN_UPLOAD, nodeId);
  }

  @Override
  public void admitUpload(long artifactId, int sizeBytes) {
    leader.callLeader(
        LeaderProtocol.ADMIT_UPLOAD, new LeaderProtocol.UploadSize(artifactId, sizeBytes));
  }

  @Override
  public void releaseUpload(long artifactId) {
    leader.callLeader(LeaderProtocol.RELEASE_UPLOAD, artifactId);
  }

  @Override
  public List<NodeRecord> listNodes() {
    return leader.callLeader(LeaderProtocol.LIST_NODES, true);
  }

  @Override
  public ClusterView getClusterView() {
    return leader.callLeader(LeaderProtocol.GET_CLUSTER_VIEW, false);
  }

  @Override
  public ClusterView confirmClusterView() {
    return leader.callLeader(LeaderProtocol.GET_CLUSTER_VIEW, true);
  }

  @Override
  public void drainNodes(List<Integer> nodeIds) {
    commitOnce(new Command.StartDrains(nodeIds));
  }

  @Override
  public void resumeCluster(String suspensionId) {
    commitOnce(new Command.Resume(suspensionId));
  }

  @Override
  public TokenRecord createToken(Command.IssueToken token) {
    return commitIdempotent(token, TokenRecord.class);
  }

  @Override
  public List<UserUsage> listUsage() {
    return List.of(leader.callLeader(LeaderProtocol.LIST_USAGE, true));
  }

  @Override
  public Optional<TokenRecord> findToken(String hash) {
    return Stream.of(leader.callLeader(LeaderProtocol.FIND_TOKEN, hash)).findFirst();
  }

  @Override
  public List<TokenRecord> listTokens() {
    return List.of(leader.callLeader(LeaderProtocol.LIST_TOKENS, true));
  }

  @Override
  public void revokeToken(String name, @Nullable String tokenId) {
    commitCommand(new Command.RevokeToken(requestIds.get(), name, tokenId));
  }

  private LeaderProtocol.JobReply queryJob(String jobId, long waitMillis, boolean withDetails) {
    return leader.callLeader(
        LeaderProtocol.GET_JOB, new LeaderProtocol.JobQuery(jobId, waitMillis, withDetails));
  }

  private JobDetails readDetails(LeaderProtocol.JobReply reply) {
    try {
      return readDetailsBlob(reply);
    } catch (DeltaspanException _) {
      // The job may have been deleted since the reply, or its blob moved.
      return readDetailsBlob(queryJob(reply.status().jobId(), 0, true));
    }
  }

  private JobDetails readDetailsBlob(LeaderProtocol.JobReply reply) {
    return details.readDetails(new BlobId(reply.detailsId(), 0), reply.replicaNodes());
  }

  /** For a command whose repetition after a success changes nothing, and has the same response. */
  private <T> T commitIdempotent(Command command, Class<T> responseType) {
    JsonNode response = commitOnce(command);
    return Json.fromTree(response.isBoolean() ? commitCommand(command) : response, responseType);
  }

  private JsonNode commitOnce(Command command) {
    return commitCommand(new Command.RunOnce(requestIds.get(), command));
  }

  private JsonNode commitCommand(Command command) {
    return leader.callLeader(
        LeaderProtocol.COMMIT_COMMAND, new LeaderProtocol.TimedCommand(command, deadlineMillis));
  }
}
