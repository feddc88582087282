package io.deltaspan.consensus;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A change of voters whose new member is still catching up. */
final class StagedMemberTest extends FormedClusterTest {
  @Test
  void completesTheChangeAfterTheSenderOfTheNewMemberHasFailed() {
    // A pause of 1 s or an election ends any change, so each attempt injects the failure again.
    assertThat(Stream.generate(this::addVoterWithFailingSender).limit(10).anyMatch(done -> done))
        .as("whether a change completed after its sender had failed")
        .isTrue();
  }

  @Test
  void restartsTheFailedSenderOfAVoter() {
    int follower = (cluster.awaitLeader().index() + 1) % 5;
    waitUntil("the sender fails", failSenderOnce(follower)::get);
    cluster.commitCommands(3);
    cluster.awaitEqualStates(follower);
  }

  /** Six voters need four logs, so that of the new member is indispensable. */
  @Test
  void recoversWithTwoLostVotersAfterTheNewMemberMissedTheJointConfiguration() {
    cluster.killNodes(3, 4);

    restartBeforeJointEntry(cluster, RaftCluster.getAddresses(0, 1, 2, 3, 4, 5), 5);

    cluster.awaitVoters(0, 1, 2, 5);
    cluster.assertNoCommandLost();
  }

  /** Restarts the new members once they have caught up and the leader counts their votes. */
  static void restartBeforeJointEntry(RaftCluster cluster, List<String> voters, int... newIndexes) {
    List<String> newAddresses = RaftCluster.getAddresses(newIndexes);
    List<ReplicatedLog> logs =
        IntStream.range(0, newIndexes[0])
            .mapToObj(cluster::getNode)
            .filter(Objects::nonNull)
            .map(RaftCluster.Node::log)
            .toList();
    BooleanSupplier isJoint =
        () -> logs.stream().anyMatch(log -> log.getVoterAddresses().equals(voters));
    cluster.network.setDeliveryHook(
        (address, methodName) -> {
          if (methodName.equals(VoterMethods.RAFT.name())
              && newAddresses.contains(address)
              && isJoint.getAsBoolean()) {
            throw new DeltaspanException(ErrorCode.UNAVAILABLE, "injected failure");
          }
        });
    waitUntil(
        "the leader writes the joint configuration",
        () -> {
          cluster
              .findLeader()
              .map(leader -> leader.log().changeVoters(voters))
              .ifPresent(
                  change ->
                      waitUntil(
                          "the staging ends", () -> isJoint.getAsBoolean() || change.isDone()));
          return isJoint.getAsBoolean();
        });
    cluster.killNodes(newIndexes);
    cluster.startNodes(newIndexes);
    cluster.network.setDeliveryHook((_, _) -> {});
  }

  private AtomicBoolean failSenderOnce(int index) {
    AtomicBoolean hasFailed = new AtomicBoolean();
    cluster.network.setSendHook(
        (destination, _) -> {
          if (destination.equals(RaftCluster.getAddress(index))
              && Thread.currentThread().getName().contains("LogAppender")
              && !hasFailed.getAndSet(true)) {
            throw new OutOfMemoryError("injected");
          }
        });
    return hasFailed;
  }

  /** Returns whether the sender of the new member failed and the same change then completed. */
  private boolean addVoterWithFailingSender() {
    cluster.changeVoters(0, 1, 2, 3, 4);
    AtomicBoolean hasFailed = failSenderOnce(5);
    CompletableFuture<?> change =
        cluster.awaitLeader().log().changeVoters(RaftCluster.getAddresses(0, 1, 2, 3, 4, 5));
    waitUntil("the change without its sender ends", change::isDone);
    return RaftCluster.hasSucceeded(change) && hasFailed.get();
  }
}
