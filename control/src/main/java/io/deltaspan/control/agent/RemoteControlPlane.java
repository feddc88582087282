package io.deltaspan.control.agent;

import com.fasterxml.jackson.databind.JsonNode;
import io.deltaspan.common.Json;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.ClusterView;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.TokenRecord;
import io.deltaspan.control.protocol.LeaderProtocol;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/** The {@link ControlPlane} as calls to the leader. */
public final class RemoteControlPlane implements ControlPlane {
  /** Bounds one long poll, so that it ends well within the call timeout. */
  private static final long MAX_WAIT_MILLIS = 2000;

  private final LeaderClient leader;

  public RemoteControlPlane(LeaderClient leader) {
    this.leader = leader;
  }

  @Override
  public JobRecord submitJob(JobRequest request) {
    LeaderProtocol.Submission submission = leader.callLeader(LeaderProtocol.SUBMIT_JOB, request);
    if (submission.refusal() != null) {
      throw submission.refusal().toException();
    }
    return Objects.requireNonNull(submission.job());
  }

  @Override
  public JobRecord getJob(String jobId) {
    return awaitJob(jobId, Duration.ZERO);
  }

  @Override
  public JobRecord awaitJob(String jobId, Duration timeout) {
    long startNanos = System.nanoTime();
    while (true) {
      long remainingMillis = timeout.minusNanos(System.nanoTime() - startNanos).toMillis();
      long waitMillis = Math.clamp(remainingMillis, 0, MAX_WAIT_MILLIS);
      JobRecord job =
          leader.callLeader(LeaderProtocol.GET_JOB, new LeaderProtocol.JobQuery(jobId, waitMillis));
      if (job.state().isTerminal() || remainingMillis <= MAX_WAIT_MILLIS) {
        return job;
      }
    }
  }

  @Override
  public List<JobRecord> listJobs() {
    return List.of(leader.callLeader(LeaderProtocol.LIST_JOBS, true));
  }

  @Override
  public JobRecord cancelJob(String jobId) {
    return Json.fromTree(commitCommand(new Command.CancelJob(jobId)), JobRecord.class);
  }

  @Override
  public void deleteJob(String jobId) {
    commitCommand(new Command.DeleteJob(UUID.randomUUID().toString(), jobId));
  }

  @Override
  public SnapshotRecord getSnapshot(String name) {
    return leader.callLeader(LeaderProtocol.GET_SNAPSHOT, name);
  }

  @Override
  public List<SnapshotRecord> listSnapshots() {
    return List.of(leader.callLeader(LeaderProtocol.LIST_SNAPSHOTS, true));
  }

  @Override
  public void deleteSnapshot(String name) {
    commitCommand(new Command.DeleteSnapshot(UUID.randomUUID().toString(), name));
  }

  @Override
  public List<ArtifactRecord> getArtifacts(List<Long> artifactIds) {
    return List.of(
        leader.callLeader(LeaderProtocol.GET_ARTIFACTS, artifactIds.toArray(Long[]::new)));
  }

  @Override
  public ClusterView getClusterView() {
    return leader.callLeader(LeaderProtocol.GET_CLUSTER_VIEW, true);
  }

  @Override
  public void drainNode(int nodeId) {
    commitCommand(new Command.StartDrain(nodeId));
  }

  @Override
  public TokenRecord createToken(String name, String hash, boolean admin) {
    return Json.fromTree(
        commitCommand(new Command.CreateToken(name, hash, admin)), TokenRecord.class);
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
  public void revokeToken(String name) {
    commitCommand(new Command.RevokeToken(UUID.randomUUID().toString(), name));
  }

  private JsonNode commitCommand(Command command) {
    return leader.callLeader(LeaderProtocol.COMMIT_COMMAND, command);
  }
}
