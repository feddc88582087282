package io.deltaspan.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaSelectorTest {
  private static final List<StorageNode> NODES =
      IntStream.range(0, 8).mapToObj(id -> createNode(id, id / 2, id / 2, 100)).toList();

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
        IntStream.range(0, 399).mapToObj(id -> createNode(id, id, id, 100)).toList();
    int[] writerCounts = new int[nodes.size()];
    for (StorageNode writer : nodes) {
      int[] replicaNodeIds =
          IntStream.range(0, 200)
              .flatMap(
                  part ->
                      selectForLoad(nodes, writer.id(), part).stream().mapToInt(StorageNode::id))
              .distinct()
              .toArray();
      assertThat(replicaNodeIds).hasSize(17).startsWith(writer.id());
      IntStream.of(replicaNodeIds).forEach(id -> writerCounts[id]++);
    }
    assertThat(writerCounts).containsOnly(17);
    assertThat(ReplicaSelector.listPreferredIds(NODES, 3, 0)).containsExactly(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 399})
  void copiesAreInDistinctZonesIfThereAreThree(int nodeCount) {
    List<StorageNode> nodes =
        IntStream.range(0, nodeCount).mapToObj(id -> createNode(id, id, id % 3, 100)).toList();
    List<StorageNode> twoZones = nodes.stream().filter(node -> node.id() % 3 > 0).toList();
    for (int part = 0; part < 500; part++) {
      assertThat(selectForLoad(nodes, part % nodeCount, part))
          .extracting(StorageNode::zone)
          .containsExactlyInAnyOrder("z0", "z1", "z2");
      assertThat(ReplicaSelector.selectNodes(twoZones, new int[] {1, 4, 7}, part, 3))
          .extracting(StorageNode::id)
          .containsExactly(1, 4, 7);
    }
  }

  @Test
  void aSmallDiskGetsFewerCopiesAndALargeOneNoMore() {
    long[] diskSizes = {10, 100, 100, 100, 95, 100, 100, 1000};
    List<StorageNode> nodes =
        IntStream.range(0, 8).mapToObj(id -> createNode(id, id, id, diskSizes[id])).toList();
    int[] copyCounts = new int[nodes.size()];
    for (int part = 0; part < 8000; part++) {
      selectForLoad(nodes, part % 8, part).forEach(node -> copyCounts[node.id()]++);
    }
    assertThat(copyCounts[0]).isBetween(300, 600);
    assertThat(IntStream.of(copyCounts).skip(1)).allMatch(count -> count > 3200 && count < 3550);
  }

  private static List<StorageNode> selectForLoad(List<StorageNode> nodes, int writerId, int part) {
    return ReplicaSelector.selectNodes(
        nodes, ReplicaSelector.listPreferredIds(nodes, writerId, part), part, 3);
  }

  private static StorageNode createNode(int id, int machine, int zone, long diskBytes) {
    return new StorageNode(id, "m" + machine, "z" + zone, "a" + id, diskBytes, "");
  }

  @Test
  void tooFewMachinesIsAnError() {
    assertThatThrownBy(() -> ReplicaSelector.selectNodes(NODES.subList(0, 4), new int[0], 1, 3))
        .hasMessage("3 replicas need as many machines, but 2 are live");
  }
}
