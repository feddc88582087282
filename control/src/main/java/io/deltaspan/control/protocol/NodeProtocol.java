package io.deltaspan.control.protocol;

import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.StepResult;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.StorageNode;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The calls that every node serves, mostly to the leader. */
public final class NodeProtocol {
  /** Orders the messages of all leaders: by Raft term, then by a counter of that term's leader. */
  public record Epoch(long term, long sequence) {
    public static final Epoch ZERO = new Epoch(0, 0);

    public boolean isBefore(Epoch other) {
      return term != other.term ? term < other.term : sequence < other.sequence;
    }
  }

  /** The attempts that may run. A node aborts or refuses every attempt not in its newest fence. */
  public record Fence(Epoch epoch, List<Long> artifactIds) {}

  /**
   * What the leader tells every node about the cluster.
   *
   * @param nodeListVersion the version of the list of nodes, which a node fetches when it needs it
   * @param timeoutScale see {@link RpcEndpoint#getTimeoutScale}
   */
  public record Directory(Epoch nodeListVersion, List<String> voterAddresses, int timeoutScale) {}

  /**
   * The leader's periodic message to a node.
   *
   * @param incarnation the process that is registered at the node's address
   * @param referenceAddress a node to which the leader wants the round trip measured
   */
  public record Probe(
      String clusterId,
      String leaderAddress,
      String incarnation,
      Fence fence,
      long tombstoneCount,
      Directory directory,
      @Nullable String referenceAddress) {}

  /**
   * A node's answer to a probe.
   *
   * @param referenceNanos the round trip that an earlier probe asked for, or 0
   * @param progress keyed by artifact id
   */
  public record Heartbeat(
      String incarnation,
      long freeBytes,
      long lossCount,
      long referenceNanos,
      Map<Long, JobRecord.Progress> progress) {}

  /** The addresses of the leader and the voters, as last known to one node. */
  public record LeaderHint(@Nullable String leaderAddress, List<String> voterAddresses) {}

  /**
   * Starts a step. The call returns when the step ends on that node.
   *
   * @param sourceAddresses where the node fetches the assignment's content
   */
  public record StepRequest(
      Fence fence, AssignmentCodec.Encoded assignment, List<String> sourceAddresses) {}

  /**
   * A result or a failure.
   *
   * @param unreachableAddress the peer that the node could not send to or write to
   */
  public record StepOutcome(
      @Nullable StepResult result,
      JobRecord.@Nullable Failure failure,
      @Nullable String unreachableAddress) {}

  /** Addresses one process, which refuses a deletion once it has seen a later {@code epoch}. */
  public record RepairFence(String incarnation, Epoch epoch) {}

  /** The part indexes that a node holds, by artifact id. */
  public record Inventory(Map<Long, int[]> partIndexes) {}

  /** Makes a durable copy, from the node's own copy if it has an intact one. */
  public record CopyRequest(RepairFence fence, BlobId blobId, List<StorageNode> sources) {}

  /** Deletes surplus copies. */
  public record DeleteRequest(RepairFence fence, List<BlobId> blobIds) {}

  public static final RpcMethod<Probe, Heartbeat> PROBE =
      RpcMethod.forJson("control.probe", Probe.class, Heartbeat.class);
  public static final RpcMethod<Boolean, LeaderHint> FIND_LEADER =
      RpcMethod.forJson("control.find_leader", Boolean.class, LeaderHint.class);

  public static final RpcMethod<StepRequest, StepOutcome> RUN_STEP =
      RpcMethod.forJson("control.run_step", StepRequest.class, StepOutcome.class);

  public static final RpcMethod<Fence, Boolean> UPDATE_FENCE =
      RpcMethod.forJson("control.update_fence", Fence.class, Boolean.class);

  /** Takes the incarnation that the leader expects. */
  public static final RpcMethod<String, Inventory> LIST_COPIES =
      RpcMethod.forJson("control.list_copies", String.class, Inventory.class);

  public static final RpcMethod<CopyRequest, Boolean> MAKE_COPY =
      RpcMethod.forJson("control.make_copy", CopyRequest.class, Boolean.class);
  public static final RpcMethod<DeleteRequest, Boolean> DELETE_COPIES =
      RpcMethod.forJson("control.delete_copies", DeleteRequest.class, Boolean.class);

  private NodeProtocol() {}
}
