package io.deltaspan.control.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.deltaspan.common.Priority;
import io.deltaspan.common.Role;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.control.model.TokenLimits;
import io.deltaspan.control.model.TokenRecord;
import io.deltaspan.storage.BlobId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A change of the catalog. The type names and fields are a stored format. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Command.RegisterNode.class, name = "register_node"),
  @JsonSubTypes.Type(value = Command.MarkFormed.class, name = "mark_formed"),
  @JsonSubTypes.Type(value = Command.Resume.class, name = "resume"),
  @JsonSubTypes.Type(value = Command.RecordLostCommit.class, name = "record_lost_commit"),
  @JsonSubTypes.Type(value = Command.StartDrain.class, name = "start_drain"),
  @JsonSubTypes.Type(value = Command.StartDrains.class, name = "start_drains"),
  @JsonSubTypes.Type(value = Command.FinishDrain.class, name = "finish_drain"),
  @JsonSubTypes.Type(value = Command.SetRecipients.class, name = "set_recipients"),
  @JsonSubTypes.Type(value = Command.UpdateLeases.class, name = "update_leases"),
  @JsonSubTypes.Type(value = Command.SubmitJob.class, name = "submit_job"),
  @JsonSubTypes.Type(value = Command.StartAttempt.class, name = "start_attempt"),
  @JsonSubTypes.Type(value = Command.OpenStage.class, name = "open_stage"),
  @JsonSubTypes.Type(value = Command.AbortStage.class, name = "abort_stage"),
  @JsonSubTypes.Type(value = Command.CommitStep.class, name = "commit_step"),
  @JsonSubTypes.Type(value = Command.CommitStage.class, name = "commit_stage"),
  @JsonSubTypes.Type(value = Command.CommitLayeredStage.class, name = "commit_layered_stage"),
  @JsonSubTypes.Type(value = Command.OpenDetails.class, name = "open_details"),
  @JsonSubTypes.Type(value = Command.CommitDetails.class, name = "commit_details"),
  @JsonSubTypes.Type(value = Command.CaptureContents.class, name = "capture_contents"),
  @JsonSubTypes.Type(value = Command.AddRestoredPage.class, name = "add_restored_page"),
  @JsonSubTypes.Type(value = Command.RecordWaits.class, name = "record_waits"),
  @JsonSubTypes.Type(value = Command.RecordBackoff.class, name = "record_backoff"),
  @JsonSubTypes.Type(value = Command.FailJob.class, name = "fail_job"),
  @JsonSubTypes.Type(value = Command.CancelJob.class, name = "cancel_job"),
  @JsonSubTypes.Type(value = Command.DeleteJob.class, name = "delete_job"),
  @JsonSubTypes.Type(value = Command.DeleteSnapshot.class, name = "delete_snapshot"),
  @JsonSubTypes.Type(value = Command.MoveParts.class, name = "move_parts"),
  @JsonSubTypes.Type(value = Command.MoveGroups.class, name = "move_groups"),
  @JsonSubTypes.Type(value = Command.MoveBlobs.class, name = "move_blobs"),
  @JsonSubTypes.Type(value = Command.CreateToken.class, name = "create_token"),
  @JsonSubTypes.Type(value = Command.IssueToken.class, name = "issue_token"),
  @JsonSubTypes.Type(value = Command.RevokeToken.class, name = "revoke_token"),
  @JsonSubTypes.Type(value = Command.JoinBuild.class, name = "join_build"),
  @JsonSubTypes.Type(value = Command.RunOnce.class, name = "run_once"),
  @JsonSubTypes.Type(value = Command.RefuseRequest.class, name = "refuse_request")
})
public sealed interface Command {
  /**
   * Responds with the node's id. The first registration sets the cluster's id and fault tolerance.
   *
   * @param clusterId the cluster that the disk belongs to, if it has registered before
   * @param keepsDrain whether a node that this one replaces keeps its drain; false in older entries
   */
  record RegisterNode(
      NodeEntry.Registration registration,
      @Nullable String clusterId,
      int faultTolerance,
      boolean keepsDrain)
      implements Command {
    public RegisterNode(
        NodeEntry.Registration registration, @Nullable String clusterId, int faultTolerance) {
      this(registration, clusterId, faultTolerance, true);
    }
  }

  /** Records that the full set of voters was in place, which enables submissions. */
  record MarkFormed() implements Command {}

  /** Suspends garbage collection, because a node's log has a commit that the catalog lacks. */
  record RecordLostCommit(String notice) implements Command {}

  /** Ends the suspension that follows a rebuild or a lost commit. Released entries have no id. */
  record Resume(@Nullable String suspensionId) implements Command {}

  /** Written until release 0.3.0. */
  record StartDrain(int nodeId) implements Command {}

  /** Drains all of the nodes, or none. */
  record StartDrains(List<Integer> nodeIds) implements Command {}

  record FinishDrain(int nodeId) implements Command {}

  /** Names the nodes that are receiving their share of the data, for the next leader. */
  record SetRecipients(List<Integer> nodeIds) implements Command {}

  /**
   * Responds with the job's status.
   *
   * @param clientTimeMillis see {@link JobStatus#clientTimeMillis}
   * @param uploads the artifacts that the job owns until it ends; null if there are none
   */
  record SubmitJob(
      JobRequest request,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long clientTimeMillis,
      @Nullable List<JobUpload> uploads)
      implements Command {
    public SubmitJob(JobRequest request) {
      this(request, 0);
    }

    public SubmitJob(JobRequest request, long clientTimeMillis) {
      this(request, clientTimeMillis, null);
    }
  }

  /** States that each of {@code replicaNodeIds} has all parts of an upload. */
  record JobUpload(long artifactId, int sizeBytes, int[] replicaNodeIds) {}

  /**
   * Renews the leases in {@code sizesById}, ends the released and the expired ones, and responds
   * with up to {@code newIdCount} newly leased artifact ids.
   */
  record UpdateLeases(int newIdCount, Map<Long, Integer> sizesById, List<Long> releasedIds)
      implements Command {}

  /** Version 1 of {@link OpenStage}, without a plan. */
  record StartAttempt(String jobId) implements Command {}

  /**
   * Aborts the job's open stage, opens a new one, and responds with its artifact id. Further layers
   * get the following ids.
   */
  record OpenStage(String jobId, StagePlan plan) implements Command {}

  /** Deletes the parts of the job's open stage, if that is still {@code artifactId}. */
  record AbortStage(String jobId, long artifactId) implements Command {}

  /**
   * Publishes all layers of an open stage. A layer of its plan that is not in {@code newLayers} is
   * its base, or absent without one.
   *
   * @param newLayers layer 0 among them, with the longest first. Each differs from the table as
   *     those before it have extended it, and names its base as the origin of every shared part
   */
  record CommitLayeredStage(
      String jobId, CommittedStage step, boolean lastStep, List<NewLayer> newLayers)
      implements Command {}

  record NewLayer(int layer, ArtifactCommit artifact) {}

  /** Version 2 of {@link CommitLayeredStage}, for a single layer. */
  record CommitStage(String jobId, CommittedStage step, boolean lastStep, ArtifactCommit artifact)
      implements Command {}

  /**
   * Version 1 of {@link CommitStage}.
   *
   * @param placement each part's size and replica nodes, encoded against the job's snapshot
   * @param baseVersion the version of the snapshot's placement that it was encoded against
   */
  record CommitStep(
      String jobId, CommittedStage step, boolean lastStep, byte[] placement, long baseVersion)
      implements Command {}

  /**
   * Aborts the open moves of these jobs' details, and responds with a new artifact id for each job.
   * Fails if one of them has been deleted or moved.
   */
  record OpenDetails(List<String> jobIds) implements Command {}

  /** Replaces details by their durable blobs. Ignores the blobs of aborted moves. */
  record CommitDetails(List<DetailsBlob> blobs) implements Command {}

  record DetailsBlob(String jobId, long artifactId, byte[] summary, ArtifactCommit artifact) {}

  /**
   * Fixes what an unfinished job backs up, unless that is fixed: these snapshots, or all.
   *
   * @param backupId is fixed too, unless the job has one; null in the entries of 0.3.0
   */
  record CaptureContents(String jobId, List<String> snapshotNames, @Nullable String backupId)
      implements Command {}

  /** Sets one page of what an unfinished job restores, with the ids of the job's artifacts. */
  record AddRestoredPage(String jobId, int pageIndex, CatalogContents page) implements Command {}

  /** Changes nothing unless the job is unfinished. */
  record RecordWaits(String jobId, JobEntry.Waits waits) implements Command {}

  /** Changes nothing unless the job is unfinished. */
  record RecordBackoff(String jobId, JobEntry.Backoff backoff) implements Command {}

  record FailJob(String jobId, JobRecord.Failure failure) implements Command {}

  /** Responds with the job's status. */
  record CancelJob(String jobId) implements Command {}

  /** A repeated {@code requestId} gets the first response and changes nothing. */
  record DeleteJob(String requestId, String jobId) implements Command {}

  /**
   * A repeated {@code requestId} gets the first response and changes nothing.
   *
   * @param snapshotId the only snapshot that may be deleted; if null, whichever has the name
   */
  record DeleteSnapshot(String requestId, String name, @Nullable Long snapshotId)
      implements Command {
    public DeleteSnapshot(String requestId, String name) {
      this(requestId, name, null);
    }
  }

  /** Only in logs from before roles; the token owns all data of its name. */
  record CreateToken(String name, String hash, boolean admin) implements Command {}

  /**
   * Responds with the token; a repetition with the same {@code hash} changes nothing.
   *
   * @param inherit whether the token owns the data of revoked tokens of its name
   * @param storedInherit the value of {@link TokenRecord#inherit}
   */
  record IssueToken(
      String name,
      String hash,
      Role role,
      boolean inherit,
      @Nullable Priority maxPriority,
      @Nullable Boolean storedInherit,
      @Nullable TokenLimits limits)
      implements Command {
    public IssueToken(
        String name, String hash, Role role, boolean inherit, @Nullable Priority maxPriority) {
      this(name, hash, role, inherit, maxPriority, null);
    }

    public IssueToken(
        String name,
        String hash,
        Role role,
        boolean inherit,
        @Nullable Priority maxPriority,
        @Nullable TokenLimits limits) {
      this(name, hash, role, inherit, maxPriority, inherit ? Boolean.TRUE : null, limits);
    }
  }

  /**
   * A repeated {@code requestId} gets the first response and changes nothing.
   *
   * @param tokenId the only token that may be revoked; if null, whichever has the name
   */
  record RevokeToken(String requestId, String name, @Nullable String tokenId) implements Command {}

  /** Binds an unused idempotency key to an index build, and responds with the key's job. */
  record JoinBuild(String user, String idempotencyKey, long requestDigest, String jobId)
      implements Command {}

  /**
   * Applies {@code command} unless {@code requestId} has an outcome. A repetition gets the first
   * failure, or else {@code true}.
   */
  record RunOnce(String requestId, Command command) implements Command {}

  /** Makes {@code failure} the outcome of {@code requestId} unless it has one; responds with it. */
  record RefuseRequest(String requestId, JobRecord.Failure failure) implements Command {}

  /** Replaces the replica nodes of those placement groups that still exist. */
  record MoveGroups(List<GroupMove> moves) implements Command {}

  /**
   * States that {@code replicaNodeIds} have every blob of a group, for the artifacts whose {@link
   * ArtifactEntry#sequence} is at most {@code throughSequence}.
   */
  record GroupMove(
      long tableId,
      int group,
      @JsonProperty("holder_ids") int[] replicaNodeIds,
      long throughSequence) {}

  /** Replaces the replica nodes of single blobs, which become exceptions to their groups. */
  record MoveBlobs(List<BlobMove> moves) implements Command {}

  /** States that {@code newIds} have the blob; ignored unless it is still on {@code oldIds}. */
  record BlobMove(BlobId blobId, int[] oldIds, int[] newIds) {}

  /** Version 1: replaces the placements of some parts, in those artifacts that still exist. */
  record MoveParts(List<Move> moves) implements Command {}

  /** New placements for an artifact; ignored unless it is still at {@code expectedVersion}. */
  record Move(long artifactId, long expectedVersion, List<ReleasedPart> parts) {}

  record ReleasedPart(int partIndex, int sizeBytes, int[] nodeIds) {}
}
