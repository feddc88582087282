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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends a {@link StageAssignment} as two pieces of {@link SharedContent}: the job, which changes
 * with every stage, and the nodes and placements, which grow with the cluster but rarely change.
 */
public final class AssignmentCodec {
  /** An assignment on the wire. */
  public record Encoded(
      long artifactId, SharedContent.Reference job, SharedContent.Reference inputs) {}

  record Stage(JobRecord job, StagePlan plan) {}

  /** Everything but the job; each placement table is sent once, apart from its artifacts. */
  record Inputs(
      @Nullable SnapshotRecord snapshot,
      @Nullable JobRecord inputJob,
      List<PlacementTable> tables,
      List<ArtifactRecord> artifacts,
      Map<Integer, int[]> movingGroups,
      List<NodeRecord> participants,
      int[] writableIds,
      List<StorageNode> readableNodes,
      int replicaCount) {}

  private record DecodedInputs(
      String digest,
      Inputs inputs,
      List<ArtifactRecord> artifacts,
      List<StorageNode> writableNodes) {}

  private final SharedContent content;
  private volatile @Nullable DecodedInputs latest;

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
            List.copyOf(tables.values()),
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
    Encoded encoded =
        new Encoded(
            assignment.artifactId(),
            content.publishContent(
                PackedJson.pack(new Stage(assignment.job(), assignment.plan())).getDeflated(),
                addresses.size()),
            content.publishContent(PackedJson.pack(inputs).getDeflated(), addresses.size()));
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
    DecodedInputs decoded = latest;
    if (decoded == null || !decoded.digest().equals(encoded.inputs().digest())) {
      decoded = decodeInputs(encoded.inputs(), request.sourceAddresses());
      latest = decoded;
    }
    Inputs inputs = decoded.inputs();
    Stage stage =
        PackedJson.wrapDeflated(content.getContent(encoded.job(), request.sourceAddresses()))
            .unpack(Stage.class);
    return new StageAssignment(
        encoded.artifactId(),
        stage.job(),
        stage.plan(),
        inputs.snapshot(),
        inputs.inputJob(),
        decoded.artifacts(),
        inputs.movingGroups(),
        inputs.participants(),
        decoded.writableNodes(),
        inputs.readableNodes(),
        inputs.replicaCount());
  }

  private DecodedInputs decodeInputs(
      SharedContent.Reference reference, List<String> sourceAddresses) {
    Inputs inputs =
        PackedJson.wrapDeflated(content.getContent(reference, sourceAddresses))
            .unpack(Inputs.class);
    Map<Long, PlacementTable> tables =
        inputs.tables().stream().collect(Collectors.toMap(PlacementTable::id, table -> table));
    Map<Integer, StorageNode> nodes = new HashMap<>();
    inputs.readableNodes().forEach(node -> nodes.put(node.id(), node));
    inputs.participants().forEach(record -> nodes.put(record.node().id(), record.node()));
    return new DecodedInputs(
        reference.digest(),
        inputs,
        inputs.artifacts().stream()
            .map(each -> each.replaceTable(Objects.requireNonNull(tables.get(each.table().id()))))
            .toList(),
        Arrays.stream(inputs.writableIds()).mapToObj(nodes::get).toList());
  }
}
