package io.deltaspan.control.protocol;

import io.deltaspan.common.Futures;
import io.deltaspan.common.PackedJson;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.storage.StorageNode;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends a {@link StageAssignment} as three pieces of {@link SharedContent}: the job, which changes
 * with every stage; the inputs and the nodes; and the placement tables, which grow with the graph
 * but are the same for all jobs on a snapshot and on its derivations.
 */
public final class AssignmentCodec {
  /** An assignment on the wire. */
  public record Encoded(
      long artifactId,
      SharedContent.Reference job,
      SharedContent.Reference inputs,
      SharedContent.Reference tables) {}

  record Stage(JobRecord job, StagePlan plan) {}

  /** The artifacts have empty tables, and the nodes are those of {@link NodeListCodec}. */
  record Inputs(
      @Nullable SnapshotRecord snapshot,
      @Nullable JobRecord inputJob,
      List<ArtifactRecord> artifacts,
      Map<Integer, int[]> movingGroups,
      byte[] participants,
      int[] writableIds,
      byte[] readableNodes,
      int replicaCount) {}

  private final SharedContent content;
  private final LatestValues<String, PlacementPayload> decodedTables = new LatestValues<>(3);

  /** An input job may have a long specification. */
  private final LatestValues<String, Inputs> decodedInputs = new LatestValues<>(1);

  /** Caches the few values that were used last. */
  private static final class LatestValues<K, V> {
    private final int maxCount;
    private final SequencedMap<K, V> values = new LinkedHashMap<>();

    LatestValues(int maxCount) {
      this.maxCount = maxCount;
    }

    V getValue(K key, Supplier<V> loader) {
      V value;
      synchronized (this) {
        value = values.get(key);
      }
      value = Objects.requireNonNullElseGet(value, loader);
      synchronized (this) {
        values.putLast(key, value);
        if (values.size() > maxCount) {
          values.pollFirstEntry();
        }
      }
      return value;
    }
  }

  public AssignmentCodec(RpcEndpoint endpoint, Duration fetchTimeout) {
    content = new SharedContent(endpoint, fetchTimeout);
  }

  /** Returns the request of each participant, in rank order. */
  public List<NodeProtocol.StageRequest> createRequests(
      NodeProtocol.Fence fence, StageAssignment assignment, long continuedId) {
    Inputs inputs =
        new Inputs(
            assignment.snapshot(),
            assignment.inputJob(),
            PlacementPayload.detachTables(assignment.artifacts()),
            assignment.movingGroups(),
            NodeListCodec.encodeRecords(assignment.participants()),
            assignment.writableNodes().stream().mapToInt(StorageNode::id).toArray(),
            NodeListCodec.encodeNodes(assignment.readableNodes()),
            assignment.replicaCount());
    List<String> addresses =
        assignment.participants().stream().map(record -> record.node().address()).toList();
    byte[] tableBytes =
        new PlacementPayload(new byte[0], PlacementPayload.collectTables(assignment.artifacts()))
            .encode(List.of());
    Encoded encoded =
        new Encoded(
            assignment.artifactId(),
            content.publishContent(
                PackedJson.pack(new Stage(assignment.job(), assignment.plan())).getDeflated(),
                addresses.size()),
            content.publishContent(PackedJson.pack(inputs).getDeflated(), addresses.size()),
            // The few nodes of a small stage have mostly cached the tables, like all others.
            content.publishContent(tableBytes, assignment.readableNodes().size()));
    return IntStream.range(0, addresses.size())
        .mapToObj(
            index ->
                new NodeProtocol.StageRequest(
                    fence, encoded, content.listSources(addresses, index), continuedId))
        .toList();
  }

  /** Blocks while it fetches what this node has not cached. */
  public StageAssignment decodeAssignment(NodeProtocol.StageRequest request) {
    Encoded encoded = request.assignment();
    CompletableFuture<Stage> stageFetch =
        startFetch(encoded.job(), () -> fetchPiece(encoded.job(), request, Stage.class));
    CompletableFuture<PlacementPayload> tableFetch =
        startFetch(
            encoded.tables(),
            () ->
                decodedTables.getValue(
                    encoded.tables().digest(),
                    () ->
                        PlacementPayload.decode(
                            content.getContent(encoded.tables(), request.sourceAddresses()))));
    Inputs inputs =
        decodedInputs.getValue(
            encoded.inputs().digest(), () -> fetchPiece(encoded.inputs(), request, Inputs.class));
    List<NodeRecord> participants = NodeListCodec.decodeRecords(inputs.participants());
    List<StorageNode> readableNodes = NodeListCodec.decodeNodes(inputs.readableNodes());
    Map<Integer, StorageNode> nodes = new HashMap<>();
    readableNodes.forEach(node -> nodes.put(node.id(), node));
    participants.forEach(record -> nodes.put(record.node().id(), record.node()));
    Stage stage = Futures.awaitResult(stageFetch);
    return new StageAssignment(
        encoded.artifactId(),
        stage.job(),
        stage.plan(),
        inputs.snapshot(),
        inputs.inputJob(),
        Futures.awaitResult(tableFetch).attachTables(inputs.artifacts()),
        inputs.movingGroups(),
        participants,
        Arrays.stream(inputs.writableIds()).mapToObj(nodes::get).toList(),
        readableNodes,
        inputs.replicaCount());
  }

  /** The pieces that are not inline share their round trips. */
  private static <T> CompletableFuture<T> startFetch(
      SharedContent.Reference piece, Supplier<T> fetch) {
    return CompletableFuture.supplyAsync(
        fetch, piece.content() == null ? Thread::startVirtualThread : Runnable::run);
  }

  private <T> T fetchPiece(
      SharedContent.Reference piece, NodeProtocol.StageRequest request, Class<T> type) {
    return PackedJson.wrapDeflated(content.getContent(piece, request.sourceAddresses()))
        .unpack(type);
  }
}
