package io.deltaspan.consensus;

import static io.deltaspan.consensus.RaftCluster.getAddresses;
import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.consensus.ReplicatedLog.RecoveryPlan;
import io.deltaspan.consensus.VoterMethods.Generation;
import io.deltaspan.consensus.VoterMethods.InstallRequest;
import io.deltaspan.consensus.VoterMethods.JoinRequest;
import io.deltaspan.consensus.VoterMethods.SealRequest;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recoveries beside absent voters: which ones wait for an operator, and what follows. */
final class AbsentVoterTest extends FormedClusterTest {
  private static final int[] VOTERS = {0, 1, 2, 3, 4};
  private static final String WAIT = "waits for the voters host3:7000, host4:7000";

  @Test
  void oldDiskWaitsForTheVotersThatHaveItsCommits() throws IOException {
    rollBackThirdVoter();
    cluster.startNodes(0, 1, 2);
    IntStream.range(0, 3).forEach(index -> cluster.assertRefusal(index, WAIT));
    cluster.startNodes(4);
    cluster.assertNoCommandLost();
  }

  @Test
  void restartBesideTwoLostVotersNeedsAConfirmationEachTime() {
    cluster.killNodes(3, 4);
    cluster.commitCommands(1);
    cluster.killNodes(2);
    cluster.startNodes(2);
    cluster.assertRefusal(0, WAIT);
    cluster.setSeeds(0);
    RecoveryPlan plan = cluster.getNode(5).log().recoverLog(null);
    assertThat(plan.absentVoters()).isEqualTo(getAddresses(3, 4));
    cluster.getNode(5).log().recoverLog(plan.recoveryId());
    cluster.commitCommands(1);
    assertThatThrownBy(() -> cluster.getNode(5).log().recoverLog(plan.recoveryId()))
        .hasMessageContaining("waits for no absent voter");

    cluster.killNodes(2);
    cluster.startNodes(2);
    cluster.assertRefusal(0, WAIT);
    assertThatThrownBy(() -> cluster.getNode(5).log().recoverLog(plan.recoveryId()))
        .hasMessageContaining("is outdated");
    cluster.acceptAbsentVoters(0);
    cluster.startNodes(3, 4);
    cluster.awaitVoters(VOTERS);
    cluster.assertNoCommandLost();
  }

  @Test
  void threeRunningVotersRecoverByThemselvesAfterOneHasLostItsFiles() throws IOException {
    cluster.killNodes(3, 4);
    cluster.commitCommands(1);
    long generation = cluster.surveyNode(2).server().history().computeGeneration();
    cluster.wipeDisk(2);
    waitUntil("a generation starts", () -> cluster.surveyNode(0).promisedGeneration() > generation);
    cluster.commitCommands(1);
    cluster.assertNoCommandLost();
  }

  @Test
  void rolledBackVoterRefusesTheInstallationOfAnEarlierSeal() throws IOException {
    cluster.killNodes(VOTERS);
    Path backup = cluster.backUpDisk(0);
    RpcEndpoint caller = cluster.network.openEndpoint("caller:1");
    String address = RaftCluster.getAddress(0);
    List<InstallRequest> requests = new ArrayList<>();
    for (int sealCount = 0; sealCount < 2; sealCount++) {
      cluster.killNodes(0);
      cluster.restoreDisk(0, backup);
      cluster.startNodes(0);
      LogSummary log = cluster.surveyNode(0).logs().getFirst();
      SealRequest seal = new SealRequest(log.history().clusterId(), 100);
      assertThat(caller.call(address, VoterMethods.SEAL, seal, RaftCluster.TIMEOUT).join())
          .isTrue();
      GenerationHistory history = log.history().addFork(100, log.last(), null, seal.sealId());
      Generation generation = new Generation(history, log.configuration().members(), seal.sealId());
      requests.add(new InstallRequest(generation, 0, new byte[1], false));
    }
    assertThat(requests)
        .map(
            request ->
                caller.call(address, VoterMethods.INSTALL, request, RaftCluster.TIMEOUT).join())
        .containsExactly(false, true);
  }

  @Test
  void voterThatRespondsLateCountsForAConfirmationAndForbidsARebuild() {
    cluster.killNodes(VOTERS);
    // The leader timeout is 400 ms.
    cluster.network.delayLink(
        RaftCluster.getAddress(0), RaftCluster.getAddress(2), Duration.ofMillis(600));
    cluster.startNodes(0, 1, 2);
    cluster.awaitRefusal(0, WAIT);
    assertThatThrownBy(() -> cluster.getNode(0).log().rebuildLog(true))
        .hasMessageContaining("needs no rebuild");
    cluster.acceptAbsentVoters(0);
    cluster.assertNoCommandLost();
  }

  @Test
  void voterThatCannotConnectNamesItselfAndRefusesARebuild() {
    cluster.killNodes(VOTERS);
    cluster.network.failCallsFrom(RaftCluster.getAddress(0));
    cluster.startNodes(0, 1, 2);
    String reason = "host0:7000 cannot connect to the voters [host1:7000, host2:7000]";
    cluster.awaitRefusal(0, reason);
    assertThatThrownBy(() -> cluster.getNode(0).log().rebuildLog(true))
        .hasMessageContaining("host0:7000 cannot connect");
    cluster.acceptAbsentVoters(1);
    cluster.assertNoCommandLost();
  }

  @Test
  void confirmationDoesNotReplaceAMajority() {
    cluster.killNodes(VOTERS);
    cluster.startNodes(0, 1);
    assertThatThrownBy(() -> cluster.getNode(0).log().recoverLog(null))
        .hasMessageContaining("a confirmation is not enough: recovery needs the logs of 3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"voter", "replaced", "restarted"})
  void returningVoterKeepsItsCommitUntilItIsAdoptedAndStopsNothing(String role) throws IOException {
    rollBackThirdVoter();
    cluster.startNodes(0, 1, 2);
    cluster.acceptAbsentVoters(0);
    cluster.commitCommands(1);
    List<Long> expected = cluster.awaitLeader().state().getCommandIds();
    if (role.equals("replaced")) {
      cluster.changeVoters(0, 1, 2, 5, 6);
    } else if (role.equals("restarted")) {
      cluster.killNodes(0, 1, 2);
      cluster.startNodes(0, 1, 2);
    }
    cluster.startNodes(4);
    if (role.equals("restarted")) {
      confirmBesideForkedVoters(0, 4);
    }
    adoptForkedNode(4);
    assertThat(cluster.listRetainedLogs(4)).singleElement().matches(log -> !log.damaged());
    cluster.commitCommands(1);
    assertThat(cluster.awaitLeader().state().getCommandIds()).containsSequence(expected);
  }

  @Test
  void voterOfAForgottenHigherGenerationRejoinsOnceItIsAdopted() throws IOException {
    confirmLowerGenerationAfterHigher();
    List<Long> expected = cluster.awaitLeader().state().getCommandIds();

    cluster.startNodes(0, 1);
    adoptForkedNode(0);
    adoptForkedNode(1);
    cluster.awaitVoters(VOTERS);
    assertThat(cluster.awaitLeader().state().getCommandIds()).isEqualTo(expected);
  }

  @Test
  void adoptsANodeWhileAnAdoptedMemberHasNoEntry() throws IOException {
    confirmLowerGenerationAfterHigher();
    List<Long> expected = cluster.awaitLeader().state().getCommandIds();
    String address = RaftCluster.getAddress(0);
    cluster.network.setDeliveryHook(
        (destination, method) -> {
          if (destination.equals(address) && method.equals(VoterMethods.RAFT.name())) {
            throw new IllegalStateException("the Raft message is dropped");
          }
        });
    cluster.startNodes(0, 1);
    cluster.awaitRefusal(1, "another history");

    ReplicatedLog leader = cluster.awaitLeader().log();
    leader.adoptNode(address, RaftCluster.CATALOG_ID).join();
    JoinRequest join =
        new JoinRequest(leader.getLeaderVersion().history(), Long.MAX_VALUE, null, null, null);
    cluster
        .getNode(0)
        .endpoint()
        .call(address, VoterMethods.JOIN, join, RaftCluster.TIMEOUT)
        .join();
    leader.adoptNode(RaftCluster.getAddress(1), RaftCluster.CATALOG_ID).join();
    cluster.network.setDeliveryHook((_, _) -> {});
    cluster.awaitVoters(VOTERS);
    assertThat(cluster.awaitLeader().state().getCommandIds()).isEqualTo(expected);
  }

  @Test
  void logsOfAnotherConfirmationDoNotCompleteARecovery() throws IOException {
    confirmLowerGenerationAfterHigher();
    cluster.commitCommands(20);
    cluster.awaitEqualStates(2, 3, 4);
    List<Long> expected = cluster.awaitLeader().state().getCommandIds();
    cluster.killNodes(2, 3, 4);

    cluster.startNodes(0, 1, 2, 3);
    cluster.assertRefusal(0, "[host2:7000, host3:7000] respond, but count as absent");
    cluster.assertRefusal(2, "[host0:7000, host1:7000] respond, but count as absent");
    cluster.startNodes(4);
    cluster.awaitRefusal(2, "waits for the voters host0:7000, host1:7000");
    confirmBesideForkedVoters(2, 0, 1);
    adoptForkedNode(0);
    adoptForkedNode(1);
    cluster.awaitVoters(VOTERS);
    assertThat(cluster.awaitLeader().state().getCommandIds()).isEqualTo(expected);
  }

  @Test
  void oldDiskDoesNotRecoverBesideMovedLogsThatHaveItsCommits() throws IOException {
    rollBackThirdVoter();
    cluster.swapDisks(3, 4);
    cluster.startNodes(VOTERS);
    cluster.assertRefusal(0, "record commits that no usable log has");
    cluster.killNodes(3, 4);
    cluster.swapDisks(3, 4);
    cluster.startNodes(3, 4);
    cluster.assertNoCommandLost();
  }

  @Test
  void formerVotersThatReleasedTheirLogsDoNotCompleteARecovery() throws IOException {
    cluster.awaitEqualStates(VOTERS);
    int leader = cluster.awaitLeader().index();
    int[] followers = IntStream.of(VOTERS).filter(index -> index != leader).toArray();
    Path backup = cluster.backUpDisk(leader);
    cluster.killNodes(followers[0], followers[1]);
    cluster.startNodes(7, 8);
    cluster.changeVoters(leader, 5, 6, 7, 8);
    cluster.commitCommands(1);
    long term = cluster.surveyNode(leader).server().applied().term();
    for (int index : List.of(followers[2], followers[3])) {
      waitUntil("the former voter releases its log", () -> !cluster.surveyNode(index).hasLog());
      cluster.rememberLeader(index);
    }
    cluster.killNodes(leader, 5, 6, 7, 8);
    cluster.restoreDisk(leader, backup);

    cluster.startNodes(leader, followers[0], followers[1]);
    // After an election since the backup, the refusal names the later leader instead.
    boolean isSameTerm = cluster.surveyNode(leader).logs().getFirst().last().term() == term;
    cluster.assertRefusal(leader, isSameTerm ? "waits for the voters" : "remembers a later leader");
    cluster.startNodes(5, 6, 7, 8);
    cluster.assertNoCommandLost();
  }

  @Test
  void formerVotersWithAnOldDiskFormNoSecondCluster() throws IOException {
    isolateThreeFormerVoters();
    IntStream.range(0, 3).forEach(index -> cluster.awaitRefusal(index, WAIT));
    cluster.commitCommands(1);
    assertThat(cluster.leadingNodes).doesNotContain(0, 1, 2);
    cluster.network.healLinks();
    waitUntil(
        "the former voters release their logs",
        () -> IntStream.range(0, 3).allMatch(index -> cluster.surveyNode(index).logs().isEmpty()));
    cluster.assertNoCommandLost();
  }

  @Test
  void falseConfirmationDoesNotReplaceTheHistoryOfTheMajority() throws IOException {
    isolateThreeFormerVoters();
    cluster.acceptAbsentVoters(0);
    cluster.awaitVoters(0, 1, 2);
    // The second cluster now reaches two of its voters while they have no leader.
    cluster.killNodes(3, 4, 5, 6, 7);
    cluster.startNodes(3, 4, 5, 6, 7);
    cluster.network.healLinks();
    cluster.awaitVoters(3, 4, 5, 6, 7);
    ReplicatedLog minority =
        cluster.getNode(cluster.leadingNodes.stream().min(Integer::compare).orElseThrow()).log();
    assertThat(minority.adoptNode(RaftCluster.getAddress(3), RaftCluster.CATALOG_ID))
        .failsWithin(RaftCluster.TIMEOUT)
        .withThrowableThat()
        .withMessageContaining("has a leader");
    cluster.killNodes(0, 1, 2);
    cluster.assertNoCommandLost();
  }

  @Test
  void diskOfAnUndoneRestoreDoesNotStopTheOriginalVoters() throws IOException {
    cluster.killNodes(VOTERS);
    List<Path> backups = backUpVoters();
    cluster.startNodes(VOTERS);
    cluster.commitCommands(3);
    cluster.awaitVoters(VOTERS);
    cluster.killNodes(VOTERS);
    List<Path> originals = backUpVoters();
    for (int index = 2; index < 5; index++) {
      cluster.restoreDisk(index, backups.get(index));
    }
    cluster.startNodes(2, 3, 4);
    cluster.acceptAbsentVoters(2);
    cluster.awaitVoters(2, 3, 4);
    cluster.killNodes(VOTERS);
    cluster.restoreDisk(2, originals.get(2));
    cluster.restoreDisk(3, originals.get(3));
    cluster.startNodes(VOTERS);
    cluster.awaitVoters(0, 1, 2, 3);
    adoptForkedNode(4);
    cluster.awaitVoters(VOTERS);
    cluster.assertNoCommandLost();
  }

  /** The confirmation is refused until the operator has stopped the voters of the other history. */
  private void confirmBesideForkedVoters(int index, int... forkedIndexes) {
    cluster.awaitRefusal(index, getAddresses(forkedIndexes) + " respond, but count as absent");
    assertThatThrownBy(() -> cluster.getNode(index).log().recoverLog(null))
        .hasMessageContaining(getAddresses(forkedIndexes) + " are not absent");
    cluster.killNodes(forkedIndexes);
    cluster.acceptAbsentVoters(index);
    cluster.awaitLeader();
    cluster.startNodes(forkedIndexes);
  }

  private List<Path> backUpVoters() throws IOException {
    List<Path> backups = new ArrayList<>();
    for (int index : VOTERS) {
      backups.add(cluster.backUpDisk(index));
    }
    return backups;
  }

  /** Nodes 2 to 4 run, and lack the commits of the stopped nodes 0 and 1. */
  private void confirmLowerGenerationAfterHigher() throws IOException {
    cluster.killNodes(VOTERS);
    Path backup = cluster.backUpDisk(2);
    // The random jump of the first confirmation exceeds that of the second in half of the cases.
    new VoterStore(cluster.getDirectory(0), RaftCluster.getAddress(0))
        .promiseGeneration(RecoveryRules.MAX_GENERATION_JUMP);
    cluster.startNodes(0, 1, 2);
    cluster.acceptAbsentVoters(0);
    cluster.commitCommands(20);
    cluster.awaitEqualStates(0);
    cluster.killNodes(0, 1, 2);
    cluster.restoreDisk(2, backup);
    cluster.startNodes(2, 3, 4);
    cluster.acceptAbsentVoters(2);
    cluster.commitCommands(1);
  }

  /** Stops all voters, with commits that only nodes 3 and 4 still have. */
  private void rollBackThirdVoter() throws IOException {
    Path backup = cluster.backUpDisk(2);
    cluster.killNodes(0, 1);
    cluster.commitCommands(20);
    cluster.awaitEqualStates(4);
    cluster.killNodes(2, 3, 4);
    cluster.restoreDisk(2, backup);
  }

  /** Moves the votes of nodes 0 to 2, which then start cut off, the last one on an old disk. */
  private void isolateThreeFormerVoters() throws IOException {
    cluster.awaitEqualStates(VOTERS);
    Path backup = cluster.backUpDisk(2);
    cluster.killNodes(0, 1);
    cluster.startNodes(7);
    cluster.changeVoters(3, 4, 5, 6, 7);
    cluster.commitCommands(1);
    cluster.killNodes(2);
    cluster.restoreDisk(2, backup);
    cluster.isolateNodes(0, 1, 2);
    cluster.startNodes(0, 1, 2);
  }

  /** Asserts that the node refuses to join the leader, and retains its log once it is adopted. */
  private void adoptForkedNode(int index) throws IOException {
    cluster.awaitRefusal(index, "another history");
    ReplicatedLog leader = cluster.awaitLeader().log();
    String address = RaftCluster.getAddress(index);
    JoinRequest join = new JoinRequest(leader.getLeaderVersion().history(), 1, null, null, null);
    assertThat(
            cluster
                .getNode(index)
                .endpoint()
                .call(address, VoterMethods.JOIN, join, RaftCluster.TIMEOUT))
        .failsWithin(RaftCluster.TIMEOUT)
        .withThrowableThat()
        .withMessageMatching(".*generation \\d+ (is obsolete|lacks a commit that .* has seen)");
    assertThat(cluster.surveyNode(index).logs()).isNotEmpty();
    leader.adoptNode(address, RaftCluster.CATALOG_ID).join();
    cluster.setSeeds(0, 1, 2, 3, 4);
    waitUntil("the log is retained", () -> cluster.surveyNode(index).detachedLogs().isEmpty());
    assertThat(cluster.listRetainedLogs(index)).anyMatch(log -> !log.damaged());
  }
}
