package io.deltaspan.control.protocol;

import io.deltaspan.common.PackedJson;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.storage.PlacementTable;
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
import java.util.TreeMap;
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

  /** The artifacts have empty tables. */
  record Inputs(
      @Nullable SnapshotRecord snapshot,
      @Nullable JobRecord inputJob,
      List<ArtifactRecord> artifacts,
      Map<Integer, int[]> movingGroups,
      List<NodeRecord> participants,
      int[] writableIds,
      List<StorageNode> readableNodes,
      int replicaCount) {}

  private final SharedContent content;
  private final LatestValues<List<PlacementTable>, byte[]> encodedTables = new LatestValues<>(3);
  private final LatestValues<String, PlacementTable[]> decodedTables = new LatestValues<>(3);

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
    Map<Long, PlacementTable> tables = new TreeMap<>();
    assignment.artifacts().forEach(artifact -> tables.put(artifact.table().id(), artifact.table()));
    Inputs inputs =
        new Inputs(
            assignment.snapshot(),
            assignment.inputJob(),
            assignment.artifacts().stream()
                .map(each -> each.replaceTable(PlacementTable.createEmpty(each.table().id())))
                .toList(),
            assignment.movingGroups(),
            assignment.participants(),
            assignment.writableNodes().stream().mapToInt(StorageNode::id).toArray(),
            assignment.readableNodes(),
            assignment.replicaCount());
    List<String> addresses =
        assignment.participants().stream().map(record -> record.node().address()).toList();
    // Tables are equal if they have the same arrays, which the catalog never copies.
    List<PlacementTable> tableList = List.copyOf(tables.values());
    byte[] tableBytes =
        encodedTables.getValue(tableList, () -> PackedJson.pack(tableList).getDeflated());
    Encoded encoded =
        new Encoded(
            assignment.artifactId(),
            content.publishContent(
                PackedJson.pack(new Stage(assignment.job(), assignment.plan())).getDeflated(),
                addresses.size()),
            content.publishContent(PackedJson.pack(inputs).getDeflated(), addresses.size()),
            content.publishContent(tableBytes, addresses.size()));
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
    Inputs inputs =
        decodedInputs.getValue(
            encoded.inputs().digest(), () -> fetchPiece(encoded.inputs(), request, Inputs.class));
    Map<Long, PlacementTable> tables = new HashMap<>();
    for (PlacementTable table :
        decodedTables.getValue(
            encoded.tables().digest(),
            () -> fetchPiece(encoded.tables(), request, PlacementTable[].class))) {
      tables.put(table.id(), table);
    }
    Map<Integer, StorageNode> nodes = new HashMap<>();
    inputs.readableNodes().forEach(node -> nodes.put(node.id(), node));
    inputs.participants().forEach(record -> nodes.put(record.node().id(), record.node()));
    Stage stage = fetchPiece(encoded.job(), request, Stage.class);
    return new StageAssignment(
        encoded.artifactId(),
        stage.job(),
        stage.plan(),
        inputs.snapshot(),
        inputs.inputJob(),
        inputs.artifacts().stream()
            .map(each -> each.replaceTable(Objects.requireNonNull(tables.get(each.table().id()))))
            .toList(),
        inputs.movingGroups(),
        inputs.participants(),
        Arrays.stream(inputs.writableIds()).mapToObj(nodes::get).toList(),
        inputs.readableNodes(),
        inputs.replicaCount());
  }

  private <T> T fetchPiece(
      SharedContent.Reference piece, NodeProtocol.StageRequest request, Class<T> type) {
    return PackedJson.wrapDeflated(content.getContent(piece, request.sourceAddresses()))
        .unpack(type);
  }
}
