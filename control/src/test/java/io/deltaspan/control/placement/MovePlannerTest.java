package io.deltaspan.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.control.model.ReplicaHealth;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.storage.BlobId;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MovePlannerTest {
  private ModelCluster cluster = new ModelCluster(6);

  @Test
  void countsAReplicaNodeThatIsDownButWaitsBeforeReplacingIt() {
    loadWithResult(1, _ -> new int[] {1, 2, 3});
    cluster.nodes.get(3).live = false;
    cluster.nodes.get(3).mayReturn = true;
    assertThat(cluster.countParts()).isEqualTo(new ReplicaHealth(2, 0, 0));
    assertThat(cluster.planMoves(Set.of())).isEmpty();
  }

  @Test
  void countsNoCopyBeforeItsNodeHasListedItAndDoesNotCallItLost() {
    loadWithResult(1, _ -> new int[] {1, 2, 3});
    List<NodeStatus> unlisted =
        cluster.getView().getNodes().stream()
            .map(node -> new NodeStatus(node.node(), true, true, false, false, 0, 1, 0, null))
            .toList();
    assertThat(
            ReplicaCounter.countParts(
                cluster.catalog.getPlacements(), new ReplicaView(unlisted, 3)))
        .isEqualTo(new ReplicaHealth(2, 0, 0));
  }

  @Test
  void movesAResultWithItsCellToAnotherMachine() {
    cluster.registerNode(4, "machine1", null);
    cluster.registerNode(5, "machine2", null);
    loadWithResult(1, _ -> new int[] {1, 2, 3});
    cluster.nodes.get(3).live = false;
    assertThat(cluster.reconcileGroups()).isEqualTo(1);
    assertThat(cluster.listReplicaNodes().values()).containsOnly(new int[] {1, 2, 6});
    assertThat(cluster.nodes.get(6).blobs).hasSize(2);
  }

  @Test
  void repairsTheGroupsWithOneCopyFirstEvenBesideRunningMoves() {
    cluster = new ModelCluster(5);
    loadWithResult(12, part -> part == 11 ? new int[] {1, 2, 3} : new int[] {2, 3, 4});
    cluster.nodes.get(1).live = false;
    cluster.nodes.get(2).live = false;
    List<Move> moves = cluster.planMoves(Set.of());
    assertThat(moves.getFirst().group().index()).isEqualTo(11);
    assertThat(new MoveQueue(moves).takeMoves(List.of())).isEqualTo(moves.subList(0, 4));
    assertThat(new MoveQueue(moves.subList(0, 2)).takeMoves(moves.subList(2, 8)))
        .containsExactly(moves.getFirst());
  }

  @Test
  void restoresAMissingCopyOnItsOwnNode() {
    BlobId cell = new BlobId(loadWithResult(1, _ -> new int[] {1, 2, 3}).load().artifactId(), 0);
    cluster.nodes.get(2).blobs.remove(cell);
    assertThat(cluster.countParts()).isEqualTo(new ReplicaHealth(1, 0, 0));
    Move move = cluster.planMoves(Set.of()).getFirst();
    assertThat(
            new Transfer(move, cluster.catalog.getPlacements(), cluster.getView()).streamCopies())
        .extracting(Transfer.Copy::blobId, Transfer.Copy::targetId)
        .containsExactly(Tuple.tuple(cell, 2));
  }

  @Test
  void reportsALostGroupAndKeepsItsReplicaNodesUntilASurplusCopyAppears() {
    loadWithResult(1, _ -> new int[] {1, 2, 3});
    IntStream.of(1, 2, 3).forEach(id -> cluster.nodes.get(id).live = false);
    assertThat(cluster.countParts()).isEqualTo(new ReplicaHealth(2, 2, 0));
    assertThat(cluster.planMoves(Set.of())).isEmpty();

    cluster.nodes.get(5).blobs.addAll(cluster.nodes.get(1).blobs);
    cluster.reconcileGroups();
    assertThat(cluster.countParts()).isEqualTo(new ReplicaHealth(0, 0, 0));
  }

  @Test
  void movesAGroupAwayFromAFullDiskThatLacksAResult() {
    SnapshotRecord snapshot = loadWithResult(1, _ -> new int[] {1, 2, 3});
    cluster.nodes.get(2).diskBytes = 0;
    assertThat(cluster.planMoves(Set.of())).isEmpty();
    cluster.commitStep(cluster.writeResult(snapshot, 1));
    cluster.reconcileGroups();
    assertThat(cluster.nodes.get(2).blobs).isEmpty();
    assertThat(cluster.catalog.getPlacements().artifacts())
        .allMatch(each -> each.exceptions().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairsWithoutAnExcludedReplicaNodeThatLacksAResult(boolean losesSubstitute) {
    SnapshotRecord snapshot = loadWithResult(1, _ -> new int[] {1, 2, 3});
    cluster.nodes.get(1).excluded = true;
    ModelCluster.Step step = cluster.writeResult(snapshot, 1);
    cluster.commitStep(step);
    assertThat(cluster.planMoves(Set.of()))
        .as("moves while no copy is lost")
        .allMatch(move -> move.replicaNodeIds()[0] == 1);

    int substituteId = IntStream.of(step.parts().getFirst().nodeIds()).max().orElseThrow();
    cluster.nodes.get(losesSubstitute ? substituteId : 2).live = false;
    cluster.reconcileGroups();
    assertThat(cluster.countParts()).isEqualTo(new ReplicaHealth(0, 0, 0));
  }

  @Test
  void separatesExistingCopiesOnceThereAreThreeZonesAndAgainAfterAnOutage() {
    loadWithResult(18, part -> rotateNodes(part, 6));
    IntStream.rangeClosed(1, 5)
        .forEach(id -> cluster.registerNode(id, "machine" + id, "zone" + id % 2));
    assertThat(cluster.reconcileGroups())
        .as("moves with two zones and a machine without one")
        .isZero();

    IntStream.rangeClosed(1, 6)
        .forEach(id -> cluster.registerNode(id, "machine" + id, "zone" + (id - 1) / 2));
    assertThat(cluster.countParts()).isEqualTo(new ReplicaHealth(0, 0, 36));
    for (int[] downIds : new int[][] {{}, {3}, {1, 2}}) {
      IntStream.of(downIds).forEach(id -> cluster.nodes.get(id).live = false);
      cluster.reconcileGroups();
      assertThat(cluster.countParts()).isEqualTo(new ReplicaHealth(0, 0, 0));
      IntStream.of(downIds).forEach(id -> cluster.nodes.get(id).live = true);
      cluster.reconcileGroups();
      for (int[] replicaNodeIds : cluster.listReplicaNodes().values()) {
        assertThat(IntStream.of(replicaNodeIds).map(id -> (id - 1) / 2))
            .containsExactlyInAnyOrder(0, 1, 2);
      }
      assertThat(cluster.nodes.values())
          .extracting(node -> node.blobs.size())
          .allMatch(count -> count >= 12 && count <= 24);
    }
  }

  @Test
  void givesANewNodeItsShareAndASmallDiskAtMostHalfOfItsSpace() {
    cluster = new ModelCluster(4);
    loadWithResult(20, part -> rotateNodes(part, 4));
    assertThat(cluster.planMoves(Set.of())).isEmpty();

    ModelCluster.Node equalNode = cluster.registerNode(5, "machine5", null);
    assertThat(cluster.reconcileGroups()).isEqualTo(12);
    assertThat(equalNode.blobs).hasSize(24);

    cluster.nodes.values().forEach(node -> node.diskBytes = 30 * ModelCluster.PART_BYTES * 2);
    ModelCluster.Node smallNode = cluster.registerNode(6, "machine6", null);
    smallNode.diskBytes = 11 * ModelCluster.PART_BYTES;
    cluster.reconcileGroups();
    assertThat(smallNode.blobs).hasSizeBetween(2, 5);
  }

  @Test
  void completesTheShareOfANewNodeUnderTheNextLeader() {
    cluster = new ModelCluster(4);
    loadWithResult(20, part -> rotateNodes(part, 4));
    ModelCluster.Node node = cluster.registerNode(5, "machine5", null);
    cluster.commitMove(cluster.makeCopies(cluster.planMoves(Set.of()).getFirst()));
    cluster.replaceLeader();
    cluster.reconcileGroups();
    assertThat(node.blobs).hasSize(24);
    cluster.replaceLeader();
    assertThat(cluster.planMoves(Set.of())).isEmpty();
  }

  @Test
  void completesTheLastQuarterOfAShareUnderTheNextLeader() {
    cluster = new ModelCluster(4);
    loadWithResult(20, part -> rotateNodes(part, 4));
    ModelCluster.Node node = cluster.registerNode(5, "machine5", null);
    for (int moveCount = 0; moveCount < 10; moveCount++) {
      cluster.commitMove(cluster.makeCopies(cluster.planMoves(Set.of()).getFirst()));
    }
    assertThat(node.blobs).hasSize(20);
    cluster.replaceLeader();
    cluster.reconcileGroups();
    assertThat(node.blobs).as("copies of the new node").hasSize(24);
    cluster.replaceLeader();
    assertThat(cluster.catalog.getRecipientIds()).isEmpty();
  }

  @Test
  void repairsInProportionToTheDisks() {
    cluster = new ModelCluster(7);
    loadWithResult(60, part -> new int[] {1, 2, 3});
    cluster.nodes.get(3).live = false;
    cluster.nodes.get(4).diskBytes /= 10;
    assertThat(cluster.planMoves(Set.of()).stream().filter(move -> move.targetIds()[0] == 4))
        .hasSizeBetween(1, 3);
  }

  private SnapshotRecord loadWithResult(int partCount, IntFunction<int[]> replicaNodeIdsOfPart) {
    SnapshotRecord snapshot = cluster.loadSnapshot("roads", partCount, replicaNodeIdsOfPart);
    cluster.commitStep(cluster.writeResult(snapshot, partCount));
    return snapshot;
  }

  static int[] rotateNodes(int first, int nodeCount) {
    return IntStream.range(first, first + 3).map(index -> 1 + index % nodeCount).toArray();
  }
}
