package io.deltaspan.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.model.ReplicaHealth;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.storage.BlobId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Interleaves the halves of moves with steps, deletions, outages, old disks and changes of leader.
 * Except where a fault removed it, every copy that the catalog names must exist at all times.
 */
class RandomMovesTest {
  private static final int NODE_COUNT = 7;

  private final ModelCluster cluster = new ModelCluster(NODE_COUNT);
  private final List<ModelCluster.Step> openSteps = new ArrayList<>();
  private final List<String> completeJobIds = new ArrayList<>();
  private final Map<Move.Group, Transfer> transfers = new LinkedHashMap<>();
  private SplittableRandom random;
  private SnapshotRecord snapshot;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void neverNamesAnAbsentCopyAndEndsWithoutExceptions(int seed) {
    random = new SplittableRandom(seed);
    // With 512 parts, consecutive ones form ranges.
    int partCount = seed % 4 == 0 ? 512 : 12;
    snapshot =
        cluster.loadSnapshot(
            "roads",
            partCount,
            part -> MovePlannerTest.rotateNodes(part * 12 / partCount, NODE_COUNT));
    for (int index = 0; index < (partCount == 12 ? 400 : 60); index++) {
      changeCluster(partCount);
      checkCopies();
    }
    cluster.nodes.values().forEach(node -> node.live = true);
    openSteps.forEach(cluster::commitStep);
    cluster.reconcileGroups();
    checkCopies();
    assertThat(cluster.countParts()).isEqualTo(new ReplicaHealth(0, 0, 0));
    assertThat(cluster.catalog.getPlacements().artifacts())
        .allMatch(each -> each.exceptions().isEmpty());
    Set<BlobId> blobIds = cluster.listReplicaNodes().keySet();
    assertThat(
            cluster.nodes.values().stream()
                .flatMap(node -> node.blobs.stream())
                .filter(blobIds::contains))
        .hasSize(3 * blobIds.size());
  }

  private void changeCluster(int partCount) {
    int nodeId = random.nextInt(1, NODE_COUNT + 1);
    ModelCluster.Node node = cluster.nodes.get(nodeId);
    switch (random.nextInt(12)) {
      case 0 -> openSteps.add(cluster.writeResult(snapshot, random.nextInt(1, partCount + 6)));
      case 1 ->
          takeRandom(openSteps)
              .ifPresent(
                  step -> {
                    cluster.commitStep(step);
                    completeJobIds.add(step.jobId());
                  });
      case 2 ->
          takeRandom(completeJobIds)
              .filter(_ -> random.nextInt(3) == 0)
              .ifPresent(jobId -> cluster.applyCommand(new Command.DeleteJob(jobId, jobId)));
      case 3 -> {
        node.live =
            cluster.nodes.values().stream().filter(other -> !other.live).count() >= 2 || !node.live;
        node.mayReturn = random.nextInt(4) == 0;
      }
      case 4 -> cluster.registerNode(nodeId, "machine" + nodeId, "zone" + random.nextInt(4));
      case 5, 6 ->
          cluster.planMoves(transfers.keySet()).stream()
              .limit(3)
              .forEach(move -> transfers.put(move.group(), cluster.makeCopies(move)));
      case 7, 8 ->
          takeRandom(new ArrayList<>(transfers.keySet()))
              .ifPresent(group -> cluster.commitMove(transfers.remove(group)));
      case 9 -> cluster.deleteSurplus(transfers.keySet());
      case 10 -> transfers.keySet().removeIf(_ -> random.nextInt(4) == 0);
      default -> restoreOldDisk(node);
    }
  }

  /**
   * Drops random copies, as far as each keeps two, and repairs that. Running moves are cancelled.
   */
  private void restoreOldDisk(ModelCluster.Node node) {
    if (cluster.nodes.values().stream().allMatch(other -> other.live)) {
      Set<BlobId> committedIds = cluster.listReplicaNodes().keySet();
      node.blobs.removeIf(id -> committedIds.contains(id) && random.nextBoolean());
      transfers.clear();
      assertThat(cluster.countParts()).isEqualTo(countEachPart());
      cluster.reconcileGroups();
    }
  }

  private void checkCopies() {
    cluster
        .listReplicaNodes()
        .forEach(
            (blobId, replicaNodeIds) -> {
              long copyCount =
                  IntStream.of(replicaNodeIds)
                      .distinct()
                      .filter(id -> cluster.nodes.get(id).blobs.contains(blobId))
                      .count();
              assertThat(copyCount).as("copies of %s", blobId).isEqualTo(3);
            });
    assertThat(cluster.countParts()).isEqualTo(countEachPart());
  }

  private ReplicaHealth countEachPart() {
    Map<Integer, String> zones =
        cluster.catalog.listNodes().stream()
            .collect(Collectors.toMap(NodeEntry::id, NodeEntry::getZone));
    long zoneCount =
        zones.keySet().stream()
            .filter(id -> cluster.nodes.get(id).live || cluster.nodes.get(id).mayReturn)
            .map(zones::get)
            .filter(zone -> zone.startsWith("zone"))
            .distinct()
            .count();
    List<List<String>> zonesOfCopies = new ArrayList<>();
    cluster
        .listReplicaNodes()
        .forEach(
            (blobId, replicaNodeIds) ->
                zonesOfCopies.add(
                    IntStream.of(replicaNodeIds)
                        .filter(
                            id ->
                                cluster.nodes.get(id).live
                                    && cluster.nodes.get(id).blobs.contains(blobId))
                        .mapToObj(zones::get)
                        .toList()));
    return new ReplicaHealth(
        zonesOfCopies.stream().filter(each -> each.size() < 3).count(),
        zonesOfCopies.stream().filter(List::isEmpty).count(),
        zonesOfCopies.stream()
            .filter(each -> zoneCount >= 3 && Set.copyOf(each).size() < each.size())
            .count());
  }

  private <T> Optional<T> takeRandom(List<T> values) {
    return values.isEmpty()
        ? Optional.empty()
        : Optional.of(values.remove(random.nextInt(values.size())));
  }
}
