package io.deltaspan.control;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.CatalogTotals;
import io.deltaspan.control.model.ClusterView;
import io.deltaspan.control.model.JobFilter;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.TokenRecord;
import io.deltaspan.control.model.Upload;
import io.deltaspan.control.model.UserUsage;
import io.deltaspan.control.protocol.NodeProtocol.LeaderTimes;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The catalog, from any node. Calls are linearizable: they go to the leader, retry for a bounded
 * time across a fail-over, and then fail with {@code UNAVAILABLE}.
 */
public interface ControlPlane {
  long NO_DEADLINE = Long.MAX_VALUE;

  /**
   * Returns a view for one change that several nodes may attempt under {@code requestId}. The first
   * outcome is final: later attempts change nothing.
   */
  ControlPlane bindRequest(String requestId);

  /**
   * Returns a view whose changes the leader refuses once its clock reaches {@code deadlineMillis}.
   */
  ControlPlane bindDeadline(long deadlineMillis);

  /** Returns a view whose submissions also get {@code clientTimeMillis} as a date. */
  ControlPlane bindClientTime(long clientTimeMillis);

  /** Returns the clock of deadlines according to the latest probe, without a call; it may lag. */
  long estimateDeadlineClockMillis();

  /** Reads the leader's clocks. */
  LeaderTimes fetchLeaderTimes();

  /**
   * Makes {@code refusal} the outcome of {@code requestId} unless it has one. Returns only if an
   * attempt has succeeded, and else throws the refusal that is its outcome.
   */
  void refuseRequest(String requestId, DeltaspanException refusal);

  /** Returns whether an attempt under {@code requestId} has changed the catalog or been refused. */
  boolean hasOutcome(String requestId);

  /**
   * Returns the leader's wall clock, which dates objects. It calls the leader only before its first
   * probe, and may lag.
   */
  long estimateLeaderWallMillis();

  /** Returns the key's job, after binding an unused key to the index build {@code jobId}. */
  JobRecord joinBuild(String user, String idempotencyKey, long requestDigest, String jobId);

  /** Returns after the commit; refuses with {@code BUSY} or {@code INSUFFICIENT_CAPACITY}. */
  JobRecord submitJob(JobRequest request);

  /**
   * Returns the job that the key created, if any. Fails with {@code CONFLICT} if that job had
   * another request or has been deleted.
   */
  Optional<JobRecord> findSubmission(String user, String idempotencyKey, long requestDigest);

  JobRecord getJob(String jobId);

  /** Unlike {@link #getJob}, reads no blob. */
  JobStatus getJobStatus(String jobId);

  /** Returns as soon as the job is terminal, or in its current state after {@code timeout}. */
  JobStatus awaitJobStatus(String jobId, Duration timeout);

  default JobRecord awaitJob(String jobId, Duration timeout) {
    return getJob(awaitJobStatus(jobId, timeout).jobId());
  }

  /** Returns jobs in order of submission. The stream reads one page at a time. */
  Stream<JobStatus> streamJobs(JobFilter filter);

  CatalogTotals getTotals();

  /** Cancels the job unless it is terminal, and returns it. */
  JobRecord cancelJob(String jobId);

  /** Deletes a terminal job and its results; {@code CONFLICT} while it is pinned or unfinished. */
  void deleteJob(String jobId);

  SnapshotRecord getSnapshot(String name);

  /** Returns the id of the snapshot that has {@code name} now, if any. */
  default Optional<Long> findSnapshotId(String name) {
    try {
      return Optional.of(getSnapshot(name).load().artifactId());
    } catch (DeltaspanException failure) {
      if (failure.getCode() != ErrorCode.NOT_FOUND) {
        throw failure;
      }
      return Optional.empty();
    }
  }

  /** Returns the snapshots whose name sorts after {@code afterName}, one page at a time. */
  Stream<SnapshotRecord> streamSnapshots(String afterName);

  /** Deletes a snapshot and its index; {@code CONFLICT} while a job or a result pins it. */
  void deleteSnapshot(String name, long snapshotId);

  /** Returns the artifacts in the order of {@code artifactIds}. */
  List<ArtifactRecord> getArtifacts(List<Long> artifactIds);

  /**
   * Leases an artifact id for a chunk whose first copy is on the node {@code nodeId}, unless loads
   * leave that node out, or it is {@link Upload#ANY_NODE_ID}.
   */
  Upload.Grant openUpload(int nodeId);

  /** Counts a written chunk as stored data. Fails with {@code BUSY} if it does not fit. */
  void admitUpload(long artifactId, int sizeBytes);

  /** Ends the lease of an uploaded chunk, which deletes it unless an unfinished job owns it. */
  void releaseUpload(long artifactId);

  /** Returns the nodes of {@link #getClusterView}, without its round of the log and its counts. */
  List<NodeRecord> listNodes();

  ClusterView getClusterView();

  /**
   * Like {@link #getClusterView}, but a node that has been silent for 4 s is down, even where the
   * failure timeout is longer. May take a second more.
   */
  ClusterView confirmClusterView();

  /**
   * Starts to move the blobs and votes of all the nodes elsewhere, or of none. Each becomes {@code
   * DRAINED} when done.
   */
  void drainNodes(List<Integer> nodeIds);

  /** Ends the suspension after a rebuild or a lost commit; {@code CONFLICT} if it is another. */
  void resumeCluster(String suspensionId);

  /** Stores a token's hash; {@code CONFLICT} if the name has another token. */
  TokenRecord createToken(Command.IssueToken token);

  /** Returns what each user with data or a quota stores, by name. */
  List<UserUsage> listUsage();

  Optional<TokenRecord> findToken(String hash);

  List<TokenRecord> listTokens();

  /**
   * Fails with {@code NOT_FOUND} if {@code tokenId} is not null, and another token has the name.
   */
  void revokeToken(String name, @Nullable String tokenId);
}
