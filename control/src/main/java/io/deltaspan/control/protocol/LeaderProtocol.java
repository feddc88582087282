package io.deltaspan.control.protocol;

import com.fasterxml.jackson.databind.JsonNode;
import io.deltaspan.consensus.CatalogVersion;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.model.CatalogTotals;
import io.deltaspan.control.model.ClusterView;
import io.deltaspan.control.model.JobDetails;
import io.deltaspan.control.model.JobFilter;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.TokenRecord;
import io.deltaspan.control.model.Upload;
import io.deltaspan.control.model.UserUsage;
import io.deltaspan.storage.StorageNode;
import io.deltaspan.transport.rpc.RpcMethod;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The calls that the leader serves. Each is safe to repeat after {@code UNAVAILABLE}. */
public final class LeaderProtocol {
  /** The identity that the catalog gave a disk. */
  public record Enrollment(
      String clusterId, int nodeId, int faultTolerance, CatalogVersion version) {}

  /** An enrollment or a refusal, which is a value because a failed call would lose its kind. */
  public record RegistrationReply(
      @Nullable Enrollment enrollment, RegistrationRefusal.@Nullable Kind kind, String reason) {
    public static RegistrationReply capture(Supplier<Enrollment> registration) {
      try {
        return new RegistrationReply(registration.get(), null, "");
      } catch (RegistrationRefusal refusal) {
        return new RegistrationReply(null, refusal.getKind(), refusal.getMessage());
      }
    }

    public Enrollment requireEnrollment() {
      if (enrollment == null) {
        throw new RegistrationRefusal(Objects.requireNonNull(kind), reason);
      }
      return enrollment;
    }
  }

  /**
   * A submission that the leader does not append to its log from {@code deadlineMillis} on.
   *
   * @param clientTimeMillis the submitting client's wall clock, if it has sent it
   */
  public record TimedRequest(
      JobRequest request, long deadlineMillis, @Nullable Long clientTimeMillis) {}

  /** A command that the leader does not append to its log from {@code deadlineMillis} on. */
  public record TimedCommand(Command command, long deadlineMillis) {}

  /** A job, or a refusal. A refusal is a value so that it is not retried, whatever its code. */
  public record Submission(@Nullable JobStatus job, JobRecord.@Nullable Failure refusal) {}

  /** Reads a job once it is terminal, or after {@code waitMillis}. */
  public record JobQuery(String jobId, long waitMillis, boolean withDetails) {}

  /**
   * A job and, if the query asked for them, either its details or the replica nodes of their blob.
   */
  public record JobReply(
      JobStatus status,
      @Nullable JobDetails details,
      long detailsId,
      List<StorageNode> replicaNodes) {}

  /** An idempotency key, and the digest of the request that it comes with. */
  public record KeyQuery(String user, String idempotencyKey, long requestDigest) {}

  /** Memory for the specification of a submission, which is reserved before it is sent. */
  public record SpecReservation(KeyQuery key, long sizeBytes) {
    /** The length of the queue bounds the shorter specifications. */
    private static final int MAX_UNRESERVED_BYTES = 32 << 10;

    public static SpecReservation fromRequest(JobRequest request) {
      return new SpecReservation(
          new KeyQuery(request.user(), request.idempotencyKey(), request.requestDigest()),
          request.spec().countJsonBytes());
    }

    public static boolean isNeeded(long sizeBytes) {
      return sizeBytes > MAX_UNRESERVED_BYTES;
    }
  }

  /** {@code previousAddress} is the one from which the operator has moved the data directory. */
  public record RegistrationRequest(
      Command.RegisterNode command,
      @Nullable String previousAddress,
      List<CatalogVersion> versions) {}

  /**
   * A node that may have another history than the leader, or belong to another cluster.
   *
   * @param leaderAddress the leader that it follows
   */
  public record ForkReport(
      String address,
      @Nullable String clusterId,
      List<CatalogVersion> versions,
      @Nullable String leaderAddress) {}

  /** {@code knownDigests} are those of {@link PlacementPayload#fetchPayload}. */
  public record ArtifactQuery(List<Long> artifactIds, List<String> knownDigests) {}

  public record UploadSize(long artifactId, int sizeBytes) {}

  public static final int SNAPSHOT_PAGE_SIZE = 64;

  /** Starts the message of a refused registration that the same process must not repeat. */
  public static final String REPLACED_REASON = "another node has replaced this one";

  /** Starts the message of a refused registration after which the process exits. */
  public static final String COPY_REASON =
      "a copy of a data directory cannot join its original's cluster";

  /** Starts the message of a refusal between a node and a leader whose versions conflict. */
  public static final String FORK_REASON = "the node has another history of the cluster";

  public static final RpcMethod<RegistrationRequest, RegistrationReply> REGISTER_NODE =
      RpcMethod.forJson(
          "control.register_node", RegistrationRequest.class, RegistrationReply.class);

  /** Any node passes this on to its leader as {@link #REGISTER_NODE}. */
  public static final RpcMethod<RegistrationRequest, RegistrationReply> FORWARD_REGISTRATION =
      RpcMethod.forJson(
          "control.forward_registration", RegistrationRequest.class, RegistrationReply.class);

  public static final RpcMethod<SpecReservation, Boolean> RESERVE_SPEC =
      RpcMethod.forJson("control.reserve_spec", SpecReservation.class, Boolean.class);
  public static final RpcMethod<TimedRequest, Submission> SUBMIT_JOB =
      RpcMethod.forJson("control.submit_job", TimedRequest.class, Submission.class);

  /** Commits a cancel, a delete, a drain or a change of tokens. */
  public static final RpcMethod<TimedCommand, JsonNode> COMMIT_COMMAND =
      RpcMethod.forJson("control.commit_command", TimedCommand.class, JsonNode.class);

  /** Returns the key's job, or none. */
  public static final RpcMethod<KeyQuery, JobStatus[]> FIND_SUBMISSION =
      RpcMethod.forJson("control.find_submission", KeyQuery.class, JobStatus[].class);

  public static final RpcMethod<JobQuery, JobReply> GET_JOB =
      RpcMethod.forJson("control.get_job", JobQuery.class, JobReply.class);

  /** Returns the first page of the selected jobs. */
  public static final RpcMethod<JobFilter, JobStatus[]> LIST_JOBS =
      RpcMethod.forJson("control.list_jobs", JobFilter.class, JobStatus[].class);

  public static final RpcMethod<Boolean, CatalogTotals> GET_TOTALS =
      RpcMethod.forJson("control.get_totals", Boolean.class, CatalogTotals.class);

  public static final RpcMethod<Boolean, NodeProtocol.LeaderTimes> GET_TIME =
      RpcMethod.forJson("control.get_time", Boolean.class, NodeProtocol.LeaderTimes.class);

  public static final RpcMethod<String, Boolean> HAS_OUTCOME =
      RpcMethod.forJson("control.has_outcome", String.class, Boolean.class);

  public static final RpcMethod<String, SnapshotRecord> GET_SNAPSHOT =
      RpcMethod.forJson("control.get_snapshot", String.class, SnapshotRecord.class);

  /** Returns one page of the snapshots whose name sorts after the given one. */
  public static final RpcMethod<String, SnapshotRecord[]> LIST_SNAPSHOTS =
      RpcMethod.forJson("control.list_snapshots", String.class, SnapshotRecord[].class);

  /** Returns a {@link PlacementPayload}, whose body is the JSON of the artifacts. */
  public static final RpcMethod<ArtifactQuery, byte[]> GET_ARTIFACTS =
      new RpcMethod<>(
          "control.get_artifacts",
          RpcMethod.Codec.forJson(ArtifactQuery.class),
          RpcMethod.Codec.BYTES);

  /** The request is whether a node that has not answered lately is to be shown as down. */
  public static final RpcMethod<Boolean, ClusterView> GET_CLUSTER_VIEW =
      RpcMethod.forJson("control.get_cluster_view", Boolean.class, ClusterView.class);

  public static final RpcMethod<Boolean, TokenRecord[]> LIST_TOKENS =
      RpcMethod.forJson("control.list_tokens", Boolean.class, TokenRecord[].class);

  public static final RpcMethod<Boolean, UserUsage[]> LIST_USAGE =
      RpcMethod.forJson("control.list_usage", Boolean.class, UserUsage[].class);

  /** Returns the token with the given hash, or none. */
  public static final RpcMethod<String, TokenRecord[]> FIND_TOKEN =
      RpcMethod.forJson("control.find_token", String.class, TokenRecord[].class);

  /** Returns the nodes as the leader sees them now; not linearizable. */
  public static final RpcMethod<Boolean, List<NodeRecord>> LIST_NODES =
      new RpcMethod<>(
          "control.list_nodes",
          RpcMethod.Codec.forJson(Boolean.class),
          new RpcMethod.Codec<>(NodeListCodec::encodeRecords, NodeListCodec::decodeRecords));

  /** Any node may call this. */
  public static final RpcMethod<ForkReport, Boolean> REPORT_FORK =
      RpcMethod.forJson("control.report_fork", ForkReport.class, Boolean.class);

  /** Any node may call this. Returns once a quorum has confirmed the leader. */
  public static final RpcMethod<Boolean, CatalogVersion> CONFIRM_VERSION =
      RpcMethod.forJson("control.confirm_version", Boolean.class, CatalogVersion.class);

  public static final RpcMethod<Integer, Upload.Grant> OPEN_UPLOAD =
      RpcMethod.forJson("control.open_upload", Integer.class, Upload.Grant.class);

  public static final RpcMethod<UploadSize, Boolean> ADMIT_UPLOAD =
      RpcMethod.forJson("control.admit_upload", UploadSize.class, Boolean.class);

  public static final RpcMethod<Long, Boolean> RELEASE_UPLOAD =
      RpcMethod.forJson("control.release_upload", Long.class, Boolean.class);

  public static final int TOMBSTONE_PAGE_SIZE = 8192;

  /**
   * Returns a page of ranges of committed tombstones, each as its first and last id, from an id on.
   */
  public static final RpcMethod<Long, long[][]> LIST_TOMBSTONES =
      RpcMethod.forJson("control.list_tombstones", Long.class, long[][].class);

  private LeaderProtocol() {}
}
