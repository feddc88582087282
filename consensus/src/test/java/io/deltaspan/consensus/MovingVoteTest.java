package io.deltaspan.consensus;

import static io.deltaspan.consensus.RaftCluster.getAddresses;
import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.testing.ExpectedFailure;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The vote of node 0 has reached node 5, and node 0 still has it too. With node 1, the two stand
 * for two machines or for a zone.
 */
final class MovingVoteTest extends FormedClusterTest {
  @BeforeEach
  void startMove() {
    startMoveTo(1, 2, 3, 4, 5);
    cluster.awaitVoters(0, 1, 2, 3, 4, 5);
  }

  private void startMoveTo(int... voterIndexes) {
    // A leader that is to lose its vote adds the successor, and leaves its removal to the next one.
    waitUntil(
        "the vote is moving",
        () -> {
          RaftCluster.Node leader = cluster.awaitLeader();
          Configuration configuration = cluster.getMember(leader.index()).getConfiguration();
          if (configuration.findMove().isPresent()) {
            return true;
          }
          if (leader.index() == 0) {
            RaftCluster.hasSucceeded(leader.log().changeVoters(getAddresses(voterIndexes)));
          } else {
            RaftCluster.hasSucceeded(leader.log().transferLeadership(RaftCluster.getAddress(0)));
          }
          return false;
        });
    cluster.commitCommands(3);
  }

  @Test
  void twoOfFourVotersGoOnWithoutBothHoldersOfTheVote() {
    cluster.changeVoters(0, 1, 2);
    startMoveTo(1, 2, 6);
    cluster.awaitVoters(0, 1, 2, 6);
    cluster.killNodes(0, 6);
    cluster.commitCommands(1);
    cluster.assertNoCommandLost();
    assertThat(cluster.awaitLeader().log().getVoterAddresses()).isEqualTo(getAddresses(1, 2, 6));
  }

  @Test
  void threeOfSixVotersGoOnWithoutBothHoldersOfTheVote() {
    cluster.killNodes(0, 5, 1);
    cluster.commitCommands(1);
    cluster.assertNoCommandLost();
    assertThat(cluster.awaitLeader().log().getVoterAddresses())
        .isEqualTo(getAddresses(1, 2, 3, 4, 5));

    cluster.startNodes(0, 5, 1);
    cluster.awaitVoters(1, 2, 3, 4, 5);
    waitUntil("the predecessor releases its log", () -> !cluster.surveyNode(0).hasLog());
    cluster.assertNoCommandLost();
  }

  @Test
  @ExpectedFailure("the leader of four intact voters")
  void fourIntactVotersRecoverAfterAPowerLoss() {
    cluster.killNodes(0, 1, 2, 3, 4, 5);
    cluster.startNodes(0, 1, 2, 3);
    ReplicatedLog log = cluster.getNode(0).log();
    waitUntil(
        "the voters recover or ask for a confirmation",
        () ->
            cluster.findLeader().isPresent()
                || log.getRefusalReason().contains("--accept-absent-voters"));
    assertThat(cluster.findLeader()).as("the leader of four intact voters").isPresent();
    cluster.assertNoCommandLost();
  }

  @Test
  void onlyOneHalfOfAPartitionGoesOn() {
    cluster.isolateNodes(0, 5, 1);
    cluster.awaitRefusal(0, "recovery needs the logs of 4");
    cluster.commitCommands(1);
    assertThat(cluster.awaitLeader().index()).isIn(2, 3, 4);
    cluster.network.healLinks();
    cluster.awaitVoters(1, 2, 3, 4, 5);
    cluster.assertNoCommandLost();
  }

  @Test
  void restartOfTheSuccessorUndoesTheMove() {
    cluster.killNodes(5);
    cluster.startNodes(5);
    waitUntil(
        "the successor is removed",
        () -> cluster.awaitLeader().log().getVoterAddresses().equals(getAddresses(0, 1, 2, 3, 4)));
    cluster.assertNoCommandLost();
  }

  @Test
  void anotherRemovalWaitsUntilTheMoveHasEnded() {
    List<String> expected = getAddresses(0, 1, 2, 3, 5);
    cluster.changeVoters(0, 1, 2, 3, 5);
    assertThat(cluster.awaitLeader().log().getVoterAddresses()).isEqualTo(expected);
    cluster.assertNoCommandLost();
  }

  @Test
  void noTwoDisjointSetsOfLogsCanRecover() {
    Configuration configuration = cluster.getMember(2).getConfiguration();
    List<Integer> masks =
        IntStream.range(0, 1 << 6)
            .filter(
                mask ->
                    configuration
                        .selectRecoveredMembers(getAddresses(ModelState.listIndexes(mask)))
                        .isPresent())
            .boxed()
            .toList();
    // Nodes 0 and 5, and any one other node, are the only three that may be absent.
    assertThat(masks)
        .filteredOn(mask -> Integer.bitCount(mask) == 3)
        .containsExactlyInAnyOrder(0b001110, 0b010110, 0b011010, 0b011100);
    assertThat(masks).filteredOn(mask -> Integer.bitCount(mask) == 4).hasSize(15);
    assertThat(masks).allMatch(mask -> masks.stream().allMatch(other -> (mask & other) != 0));
  }
}
