package io.deltaspan.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.TestRequests;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.ReplicaHealth;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.storage.BlobId;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Derived snapshots share blobs, which deletions, repairs and drains must respect. */
class SharedPartsTest {
  private static final int PART_COUNT = 12;

  private final ModelCluster cluster = new ModelCluster(9);
  private final SnapshotRecord base =
      cluster.loadSnapshot(
          "base",
          PART_COUNT,
          part -> IntStream.range(part, part + 3).map(index -> 1 + index % 9).toArray());

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void storesExactlyThePartsOfTheRemainingSnapshots(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    List<SnapshotRecord> snapshots = new ArrayList<>(List.of(base));
    for (int round = 1; round <= 60; round++) {
      SnapshotRecord parent = snapshots.get(random.nextInt(snapshots.size()));
      Set<Integer> changedParts =
          random.ints(random.nextInt(1, 6), 0, PART_COUNT).boxed().collect(Collectors.toSet());
      snapshots.add(cluster.deriveSnapshot("derived" + round, parent, changedParts));
      if (random.nextInt(4) > 0) {
        deleteSnapshot(snapshots.remove(random.nextInt(snapshots.size())));
      }
      if (round == 20 || round == 30) {
        cluster.nodes.get(round / 10).live = false;
        cluster.nodes.get(round / 10).blobs.clear();
      } else if (round == 40) {
        cluster.applyCommand(new Command.StartDrain(7));
      }
      ByteArrayOutputStream image = new ByteArrayOutputStream();
      cluster.catalog.saveSnapshot(image);
      cluster.catalog.restoreSnapshot(new ByteArrayInputStream(image.toByteArray()));
      cluster.reconcileGroups();
      assertStoredBlobs(snapshots);
    }
    cluster.applyCommand(new Command.FinishDrain(7));
    snapshots.forEach(this::deleteSnapshot);
    assertThat(cluster.catalog.countArtifacts()).isZero();
  }

  @Test
  void keepsTheBaseOfAnUnfinishedDerivation() {
    cluster.applyCommand(
        new Command.SubmitJob(ModelCluster.createDerivation("next", base.load().artifactId())));
    TestRequests.assertFails(ErrorCode.CONFLICT, "is pinned by 1 job", () -> deleteSnapshot(base));
  }

  @Test
  void refusesADeletedBase() {
    cluster.deriveSnapshot("first", base, Set.of(0));
    deleteSnapshot(base);
    long baseId = base.load().artifactId();
    TestRequests.assertFails(
        ErrorCode.NOT_FOUND, "does not exist", () -> cluster.catalog.getArtifact(baseId));
    TestRequests.assertFails(
        ErrorCode.CONFLICT,
        "was deleted",
        () ->
            cluster.applyCommand(
                new Command.SubmitJob(ModelCluster.createDerivation("next", baseId))));
  }

  private void deleteSnapshot(SnapshotRecord snapshot) {
    cluster.applyCommand(new Command.DeleteSnapshot(snapshot.name(), snapshot.name()));
  }

  private void assertStoredBlobs(List<SnapshotRecord> snapshots) {
    Map<Integer, Set<BlobId>> expected = new HashMap<>();
    for (SnapshotRecord snapshot : snapshots) {
      ArtifactRecord artifact = cluster.catalog.getArtifact(snapshot.load().artifactId());
      for (int part = 0; part < PART_COUNT; part++) {
        assertThat(artifact.findReplicaNodeIds(part)).hasSize(3).doesNotHaveDuplicates();
        for (int nodeId : artifact.findReplicaNodeIds(part)) {
          expected.computeIfAbsent(nodeId, _ -> new HashSet<>()).add(artifact.resolveBlob(part));
        }
      }
    }
    cluster.nodes.forEach(
        (nodeId, node) -> {
          node.blobs.removeIf(blob -> cluster.catalog.hasTombstone(blob.artifactId()));
          assertThat(node.blobs)
              .containsExactlyInAnyOrderElementsOf(expected.getOrDefault(nodeId, Set.of()));
        });
    assertThat(cluster.countParts()).isEqualTo(new ReplicaHealth(0, 0, 0));
  }
}
