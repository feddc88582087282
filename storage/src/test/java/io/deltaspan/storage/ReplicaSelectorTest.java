package io.deltaspan.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicaSelectorTest {
  private static final List<StorageNode> NODES =
      IntStream.range(0, 8).mapToObj(id -> new StorageNode(id, "m" + id / 2, "a" + id)).toList();

  @Test
  void livePreferredNodesComeFirstAndMachinesAreDistinct() {
    for (int key = 0; key < 50; key++) {
      List<StorageNode> nodes = ReplicaSelector.selectNodes(NODES, new int[] {5, 99, 4, 0}, key, 3);
      assertThat(nodes).extracting(StorageNode::id).hasSize(3).startsWith(5, 0);
      assertThat(nodes).extracting(StorageNode::machine).doesNotHaveDuplicates();
    }
  }

  @Test
  void aWriterInALargeClusterHasSixteenPartnersAndEveryNodeAsManyWriters() {
    List<StorageNode> nodes =
        IntStream.range(0, 399).mapToObj(id -> new StorageNode(id, "m" + id, "a" + id)).toList();
    int[] writerCounts = new int[nodes.size()];
    for (StorageNode writer : nodes) {
      int[] holderIds =
          IntStream.range(0, 200)
              .flatMap(
                  part -> IntStream.of(ReplicaSelector.listPreferredIds(nodes, writer.id(), part)))
              .distinct()
              .toArray();
      assertThat(holderIds).hasSize(17).startsWith(writer.id());
      IntStream.of(holderIds).forEach(id -> writerCounts[id]++);
    }
    assertThat(writerCounts).containsOnly(17);
    assertThat(ReplicaSelector.listPreferredIds(NODES, 3, 0)).containsExactly(3);
  }

  @Test
  void tooFewMachinesIsAnError() {
    assertThatThrownBy(() -> ReplicaSelector.selectNodes(NODES.subList(0, 4), new int[0], 1, 3))
        .hasMessage("3 replicas need as many machines, but 2 are live");
  }
}
