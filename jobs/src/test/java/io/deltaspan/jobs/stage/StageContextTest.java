package io.deltaspan.jobs.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.PlacementTable;
import io.deltaspan.storage.StorageNode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StageContextTest {
  private static final long INPUT_ID = 7;

  @Test
  void readsFromSlowReplicaNodesLast() {
    List<StorageNode> nodes =
        IntStream.rangeClosed(1, 3)
            .mapToObj(id -> new StorageNode(id, "machine" + id, null, "node:" + id, 0, ""))
            .toList();
    List<NodeRecord> participants =
        nodes.stream()
            .map(
                node ->
                    new NodeRecord(
                        node,
                        NodeRecord.State.UP,
                        "",
                        1,
                        1 << 20,
                        0,
                        "",
                        node.id() == 1 ? 50 : 100))
            .toList();
    PlacementTable table = new PlacementTable(1, 0, new int[] {1}, new int[][] {{1, 2, 3}});
    ArtifactRecord input = new ArtifactRecord(INPUT_ID, 1, false, table, Map.of(), null);
    StageContext context =
        new StageContext(
            new StageAssignment(
                8, null, null, null, null, List.of(input), Map.of(), participants, nodes, 3),
            null,
            null,
            null);

    assertThat(listReplicaNodeIds(context)).containsExactly(2, 3, 1);
    context.avoidReadsFrom(Set.of(2));
    assertThat(listReplicaNodeIds(context)).containsExactly(3, 1, 2);
  }

  private static List<Integer> listReplicaNodeIds(StageContext context) {
    return context.getReader().locator().findReplicaNodes(new BlobId(INPUT_ID, 0), false).stream()
        .map(StorageNode::id)
        .toList();
  }
}
