package io.deltaspan.consensus;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A change of voters whose new member is still catching up. */
final class StagedMemberTest extends FormedClusterTest {
  @Test
  void completesTheChangeAfterTheSenderOfTheNewMemberHasFailed() {
    AtomicBoolean hasFailed = failSenderOnce(5);
    CompletableFuture<?> change;
    do {
      change = startChange(hasFailed);
    } while (!hasFailed.get() && change.isCompletedExceptionally());
    assertThat(hasFailed).isTrue();
    assertThat(change).as("the change without its sender").succeedsWithin(Duration.ofSeconds(90));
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

  /** An election on a busy host can end the change before its sender starts. */
  private CompletableFuture<?> startChange(AtomicBoolean hasFailed) {
    CompletableFuture<?> change =
        cluster.awaitLeader().log().changeVoters(RaftCluster.getAddresses(0, 1, 2, 3, 4, 5));
    waitUntil("the sender fails or the change ends", () -> hasFailed.get() || change.isDone());
    return change;
  }
}
