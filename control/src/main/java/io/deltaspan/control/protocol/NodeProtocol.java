package io.deltaspan.control.protocol;

import io.deltaspan.consensus.GenerationHistory;
import io.deltaspan.consensus.LogPosition;
import io.deltaspan.consensus.ReplicatedLog;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.NodeFault;
import io.deltaspan.control.model.StageResult;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.BlobSpace;
import io.deltaspan.storage.StorageNode;
import io.deltaspan.storage.StoredParts;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
   * @param faults those of the excluded machines
   * @param seesOtherCluster whether the leader knows nodes of another cluster
   * @param requestRefusal why the nodes must leave clients to another history of this cluster
   */
  public record Directory(
      Epoch nodeListVersion,
      List<String> voterAddresses,
      int timeoutScale,
      List<NodeFault> faults,
      boolean seesOtherCluster,
      @Nullable String requestRefusal) {}

  /**
   * The leader's clocks.
   *
   * @param wallMillis its wall clock, which dates objects and may be wrong
   * @param deadlineClockMillis the clock of requests' deadlines, which is valid for one term
   */
  public record LeaderTimes(long wallMillis, long deadlineClockMillis) {}

  /**
   * The leader's periodic message to a node.
   *
   * @param incarnation the process that is registered at the node's address
   * @param history that of {@code generationId}; omitted while the node is live, and so knows it
   * @param committed the leader's last commit
   */
  public record Probe(
      String clusterId,
      String leaderAddress,
      String incarnation,
      Fence fence,
      long tombstoneCount,
      Directory directory,
      LeaderTimes times,
      String generationId,
      @Nullable GenerationHistory history,
      LogPosition committed) {}

  /**
   * A node's answer to a probe.
   *
   * @param progress keyed by artifact id
   * @param blockedMillis by artifact id, how long a worker has been blocked; null from an earlier
   *     release
   * @param wallMillis the node's wall clock
   */
  public record Heartbeat(
      String incarnation,
      BlobSpace.Report disk,
      long lossCount,
      HealthProtocol.Suspicions suspicions,
      Map<Long, JobRecord.Progress> progress,
      @Nullable Map<Long, Long> blockedMillis,
      long wallMillis) {}

  /** {@code contact} is absent if the caller only checks which process has the address. */
  public record LeaderQuery(ReplicatedLog.@Nullable Contact contact) {}

  /**
   * The addresses of the leader and the voters, as last known to one node.
   *
   * @param waitsForVoters whether {@code refusalReason} is a wait for absent voters or an operator
   * @param intervalMillis how long the caller waits before it asks that node again
   */
  public record LeaderHint(
      @Nullable String leaderAddress,
      List<String> voterAddresses,
      @Nullable String refusalReason,
      boolean waitsForVoters,
      long intervalMillis) {
    public static LeaderHint create(@Nullable String leaderAddress, List<String> voterAddresses) {
      return new LeaderHint(leaderAddress, voterAddresses, null, false, 0);
    }
  }

  /**
   * Starts a stage. The call returns when the stage ends on that node.
   *
   * @param sourceAddresses where the node fetches the assignment's content
   * @param continuedId the stage whose workers have gone on with this one, or 0
   */
  public record StageRequest(
      Fence fence,
      AssignmentCodec.Encoded assignment,
      List<String> sourceAddresses,
      long continuedId) {}

  /**
   * A result or a failure.
   *
   * @param unreachableAddress the peer that the node could not send to or write to
   * @param spillFailed whether the failure is that of the node's own spill file
   */
  public record StageOutcome(
      @Nullable StageResult result,
      JobRecord.@Nullable Failure failure,
      @Nullable String unreachableAddress,
      boolean spillFailed) {}

  /** Addresses one process, which refuses a deletion once it has seen a later {@code epoch}. */
  public record RepairFence(String incarnation, Epoch epoch) {}

  /** Asks the process {@code incarnation} for its copies of the artifacts from an id on. */
  public record ListRequest(String incarnation, long firstArtifactId) {}

  /**
   * A page of a node's copies. Artifacts of one placement table usually have the same parts on a
   * node, so each list of parts is sent once.
   *
   * @param artifactIds ascending
   * @param listIndexes for each artifact, its index in {@code partLists}
   */
  public record Listing(
      long[] artifactIds, int[] listIndexes, int[][] partLists, boolean lastPage) {
    private static final int MAX_ARTIFACTS = 8192;
    private static final int MAX_PARTS = 65_536;

    /** Returns the first page of {@code artifacts}. */
    public static Listing collectPage(Iterator<StoredParts> artifacts) {
      LongArrayList artifactIds = new LongArrayList();
      IntArrayList listIndexes = new IntArrayList();
      Map<IntArrayList, Integer> indexesByList = new LinkedHashMap<>();
      int partCount = 0;
      while (artifactIds.size() < MAX_ARTIFACTS && partCount < MAX_PARTS && artifacts.hasNext()) {
        StoredParts parts = artifacts.next();
        IntArrayList list = IntArrayList.wrap(parts.partIndexes());
        Integer index = indexesByList.putIfAbsent(list, indexesByList.size());
        artifactIds.add(parts.artifactId());
        listIndexes.add(index == null ? indexesByList.size() - 1 : index);
        partCount += index == null ? list.size() : 0;
      }
      return new Listing(
          artifactIds.toLongArray(),
          listIndexes.toIntArray(),
          indexesByList.keySet().stream().map(IntArrayList::elements).toArray(int[][]::new),
          !artifacts.hasNext());
    }

    /** Iterates over all pages, and requests each by its first id when it is needed. */
    public static Iterator<StoredParts> iteratePages(LongFunction<Listing> pageReader) {
      return Stream.iterate(
              pageReader.apply(0),
              Objects::nonNull,
              page ->
                  page.lastPage
                      ? null
                      : pageReader.apply(page.artifactIds[page.artifactIds.length - 1] + 1))
          .flatMap(Listing::streamArtifacts)
          .iterator();
    }

    private Stream<StoredParts> streamArtifacts() {
      return IntStream.range(0, artifactIds.length)
          .mapToObj(index -> new StoredParts(artifactIds[index], partLists[listIndexes[index]]));
    }
  }

  /** A blob, and the nodes from which to read it, in this order. */
  public record BlobSources(BlobId blobId, int[] sourceIds) {}

  /**
   * Makes durable copies. A blob of which the node has an intact copy is only verified.
   *
   * @param sources the nodes that {@code blobs} name
   * @param minFreeBytes the free disk space below which the node refuses further copies
   */
  public record CopyRequest(
      RepairFence fence, List<BlobSources> blobs, List<StorageNode> sources, long minFreeBytes) {}

  /** Deletes surplus copies. */
  public record DeleteRequest(RepairFence fence, List<BlobId> blobIds) {}

  public static final RpcMethod<Probe, Heartbeat> PROBE =
      RpcMethod.forJson("control.probe", Probe.class, Heartbeat.class);

  /** Overtakes a probe that waits behind other calls. */
  public static final RpcMethod<Probe, Heartbeat> URGENT_PROBE =
      new RpcMethod<>(
          "control.urgent_probe", PROBE.requestCodec(), PROBE.responseCodec(), true, false);

  public static final RpcMethod<LeaderQuery, LeaderHint> FIND_LEADER =
      RpcMethod.forJson("control.find_leader", LeaderQuery.class, LeaderHint.class).allowAliases();
  public static final RpcMethod<LeaderHint, Boolean> ANNOUNCE_LEADER =
      RpcMethod.forJson("control.announce_leader", LeaderHint.class, Boolean.class).allowAliases();

  public static final RpcMethod<StageRequest, StageOutcome> RUN_STEP =
      RpcMethod.forJson("control.run_step", StageRequest.class, StageOutcome.class);

  public static final RpcMethod<Fence, Boolean> UPDATE_FENCE =
      RpcMethod.forJson("control.update_fence", Fence.class, Boolean.class);

  public static final RpcMethod<ListRequest, Listing> LIST_COPIES =
      RpcMethod.forJson("control.list_copies", ListRequest.class, Listing.class);

  /** Returns the bytes that the node's copies of the artifacts with these ids take. */
  public static final RpcMethod<long[], Long> MEASURE_ARTIFACTS =
      RpcMethod.forJson("control.measure_artifacts", long[].class, Long.class);

  /** Returns the blobs of which no source has an intact copy. */
  public static final RpcMethod<CopyRequest, BlobId[]> MAKE_COPIES =
      RpcMethod.forJson("control.make_copies", CopyRequest.class, BlobId[].class);

  public static final RpcMethod<DeleteRequest, Boolean> DELETE_COPIES =
      RpcMethod.forJson("control.delete_copies", DeleteRequest.class, Boolean.class);

  private NodeProtocol() {}
}
