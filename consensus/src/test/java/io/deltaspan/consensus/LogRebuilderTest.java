package io.deltaspan.consensus;

import static io.deltaspan.consensus.RaftCluster.getAddress;
import static io.deltaspan.consensus.RaftCluster.getAddresses;
import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.Json;
import io.deltaspan.consensus.ReplicatedLog.Rebuild;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** The rebuild of the log, as a new cluster, from too few voters or at new addresses. */
final class LogRebuilderTest extends FormedClusterTest {
  private static final int[] VOTERS = {0, 1, 2, 3, 4};

  @Test
  void refusesWhileALeaderExistsOrARecoveryIsPossible() {
    cluster.setSeeds(0);
    assertThatThrownBy(() -> cluster.getNode(5).log().rebuildLog(false))
        .hasMessageContaining("the cluster has a leader");
    cluster.killNodes(VOTERS);
    cluster.startNodes(0, 1, 2);
    assertThatThrownBy(() -> cluster.getNode(5).log().rebuildLog(false))
        .hasMessageContaining("recover with 'deltaspan cluster recover'");
  }

  @Test
  void usesTheBestOfTwoRunningSurvivorsAndKeepsTheirLogs() throws IOException {
    String oldClusterId = getClusterId(0);
    cluster.setSeeds(0);
    cluster.isolateNodes(0);
    cluster.commitCommands(5);
    cluster.awaitEqualStates(1);
    cluster.killNodes(2, 3, 4);
    // As a leader, node 1 would send its entries to node 0.
    waitUntil("node 1 has no leader", () -> !cluster.surveyNode(1).server().leaderActive());
    cluster.network.healLinks();

    assertThat(awaitRebuild(5, true).logAddresses()).isEqualTo(getAddresses(0, 1));
    assertThat(cluster.surveyNode(1).detachedLogs()).isEmpty();
    assertThat(awaitRebuild(5, false).sourceAddress()).isEqualTo(getAddress(1));

    cluster.changeVoters(0, 1, 5);
    cluster.assertNoCommandLost();
    cluster.awaitEqualStates(5);
    assertThat(cluster.getNode(5).state().isRebuilt()).isTrue();
    assertThat(getClusterId(0)).isNotEqualTo(oldClusterId);
    assertThat(cluster.listRetainedLogs(0)).hasSize(1);
    assertThat(cluster.listRetainedLogs(1)).hasSize(1);
  }

  @Test
  void rebuiltVoterRestartsByItselfAndCanBeRebuiltAgain() throws IOException {
    rebuildFromFirstVoter();
    cluster.killNodes(0);
    cluster.startNodes(0);
    cluster.changeVoters(0, 5, 6);
    cluster.commitCommands(1);
    cluster.awaitEqualStates(5);
    cluster.close();
    Files.move(cluster.getDirectory(5), cluster.getDirectory(10));
    cluster.startNodes(10);
    awaitRebuild(10, false);
    cluster.assertNoCommandLost();
  }

  @Test
  void formerVotersNeitherStopNorJoinTheRebuiltClusterUntilTheyAreDetached() throws IOException {
    rebuildFromFirstVoter();
    cluster.changeVoters(0, 5, 6);
    cluster.setSeeds(0, 1, 2);
    cluster.startNodes(1, 2, 3);
    cluster.awaitRefusal(1, "waits for the voters host0:7000, host4:7000");
    cluster.commitCommands(1);
    assertThatThrownBy(
            () -> cluster.awaitLeader().log().changeVoters(getAddresses(0, 5, 6, 1)).join())
        .hasMessageContaining("is a voter of another cluster");
    assertThatThrownBy(() -> cluster.getNode(1).log().rebuildLog(false))
        .hasMessageContaining("recover with 'deltaspan cluster recover'");

    cluster.killNodes(1);
    RatisLog.detachLogs(cluster.getDirectory(1));
    cluster.startNodes(1);
    cluster.changeVoters(0, 5, 6, 1);
    cluster.assertNoCommandLost();
    assertThat(cluster.listRetainedLogs(1)).hasSize(1);
  }

  @Test
  void formerVotersRecoverBesideAnAbandonedRebuild() {
    rebuildFromFirstVoter();
    cluster.close();
    cluster.setSeeds(VOTERS);
    cluster.startNodes(VOTERS);
    cluster.awaitVoters(1, 2, 3, 4);
    assertThat(cluster.getNode(1).state().isRebuilt()).isFalse();
    assertThat(getClusterId(1))
        .isNotEqualTo(cluster.surveyNode(0).logs().getFirst().history().clusterId());
  }

  @Test
  void detachedCopiesAreRebuiltBesideTheRunningOriginal() throws IOException {
    cluster.awaitEqualStates(VOTERS);
    List<Long> expected = cluster.getNode(0).state().getCommandIds();
    String originalId = getClusterId(0);
    for (int index : VOTERS) {
      cluster.restoreDisk(10 + index, cluster.backUpDisk(index));
      RatisLog.detachLogs(cluster.getDirectory(10 + index));
    }
    cluster.commitCommands(1);
    cluster.setSeeds(10, 11, 12, 13, 14);
    cluster.startNodes(10, 11, 12, 13, 14);
    cluster.awaitRefusal(10, "need 'deltaspan cluster rebuild'");
    Rebuild rebuild = awaitRebuild(13, false);
    assertThat(rebuild.logAddresses()).isEqualTo(getAddresses(10, 11, 12, 13, 14));
    int source = 10 + rebuild.logAddresses().indexOf(rebuild.sourceAddress());
    cluster.awaitVoters(source);
    assertThat(cluster.getNode(source).state().getCommandIds()).isEqualTo(expected);

    cluster.killNodes(10, 11, 12, 13, 14);
    // Unlike the contact with a leader, the logs do not depend on timing.
    for (int index : VOTERS) {
      VoterReport report = cluster.surveyNode(index);
      assertThat(report.detachedLogs()).isEmpty();
      assertThat(report.logs()).map(log -> log.history().clusterId()).containsOnly(originalId);
    }
    cluster.assertNoCommandLost();
    cluster.awaitVoters(VOTERS);
  }

  @Test
  void unwritableSourceDetachesNoOtherNodeAndTheRebuildCanBeRepeated() throws IOException {
    cluster.killNodes(1);
    cluster.commitCommands(1);
    cluster.awaitEqualStates(0);
    cluster.close();
    var identity = cluster.listFiles(0).stream().filter(file -> file.endsWith("identity")).toList();
    var marker =
        Files.createDirectory(identity.getFirst().resolveSibling(MemberDirectory.DETACHED_FILE));
    cluster.setSeeds(0, 1);
    cluster.startNodes(0, 1);
    assertThatThrownBy(() -> cluster.getNode(1).log().rebuildLog(false))
        .hasMessageContaining(MemberDirectory.DETACHED_FILE);
    assertThat(cluster.surveyNode(1).detachedLogs()).isEmpty();

    Files.delete(marker);
    awaitRebuild(1, false);
    cluster.changeVoters(0, 1);
    cluster.assertNoCommandLost();
  }

  @Test
  void refusesTheLogsOfSeveralClusters() throws IOException {
    rebuildFromFirstVoter();
    cluster.close();
    Files.move(cluster.getDirectory(0), cluster.getDirectory(10));
    cluster.setSeeds(1, 10);
    cluster.startNodes(1, 10, 5);
    assertThatThrownBy(() -> cluster.getNode(5).log().rebuildLog(false))
        .hasMessageContaining("belong to several clusters");
  }

  /** Releases before 0.3.0 kept the cluster id, and gave the generation the clock's value. */
  @Test
  void logOfAnEarlierRebuildOutranksTheVotersThatItReplaced() {
    Member member = Member.createAt(getAddress(1));
    GenerationHistory original = GenerationHistory.createCluster("cluster");
    LogPosition lost = new LogPosition(1, 2, 9);
    LogSummary replaced =
        new LogSummary(member, original, lost, lost, Configuration.of(List.of(member)), null);
    GenerationHistory rebuilt =
        Json.decode(
            """
            {"cluster_id": "cluster", "forks": [
              {"generation": 1, "base": {"generation": 0, "term": 0, "index": 0}, "rebuilt": false},
              {"generation": 1002, "base": {"generation": 1, "term": 2, "index": 5}, "rebuilt": true,
               "known_voters_by_witness": {"host0:7000": []}}]}
            """
                .getBytes(StandardCharsets.UTF_8),
            GenerationHistory.class);
    assertThat(rebuilt.computeStart()).isEqualTo(new LogPosition(1002, 1002, 6));
    assertThat(rebuilt.contains(replaced.toVersion())).isTrue();
    assertThat(rebuilt.mayLackCommitsOf(1)).isTrue();
    assertThat(
            original
                .addFork(2, new LogPosition(1, 2, 5), null, "seal")
                .contains(replaced.toVersion()))
        .isFalse();
  }

  private void rebuildFromFirstVoter() {
    cluster.awaitEqualStates(VOTERS);
    cluster.killNodes(VOTERS);
    cluster.startNodes(0);
    awaitRebuild(0, false);
    cluster.commitCommands(1);
    cluster.awaitVoters(0);
  }

  private String getClusterId(int index) {
    return cluster.surveyNode(index).server().history().clusterId();
  }

  /** A rebuild is refused until the survivors miss their leader. */
  private Rebuild awaitRebuild(int index, boolean dryRun) {
    AtomicReference<Rebuild> rebuild = new AtomicReference<>();
    waitUntil(
        "a rebuild is accepted",
        () -> {
          try {
            rebuild.set(cluster.getNode(index).log().rebuildLog(dryRun));
            return true;
          } catch (DeltaspanException _) {
            return false;
          }
        });
    return rebuild.get();
  }
}
