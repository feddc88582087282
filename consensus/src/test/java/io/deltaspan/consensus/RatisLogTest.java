package io.deltaspan.consensus;

import static io.deltaspan.consensus.RaftCluster.getAddress;
import static io.deltaspan.consensus.RaftCluster.getAddresses;
import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.consensus.RaftCluster.Node;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Replication, fail-over and membership while a majority keeps running. */
final class RatisLogTest extends FormedClusterTest {
  @Test
  void replicatesToVotersAndRejectsInvalidRequests() {
    cluster.awaitEqualStates(0, 1, 2, 3, 4);
    ReplicatedLog leader = cluster.awaitLeader().log();
    assertThat(leader.getVoterAddresses()).isEqualTo(getAddresses(0, 1, 2, 3, 4));
    ReplicatedLog worker = cluster.getNode(5).log();
    assertThat(worker.getVoterAddresses()).isEmpty();
    assertThat(cluster.getDirectory(5)).doesNotExist();
    assertFailure(worker.submitCommand(new byte[8]), ErrorCode.UNAVAILABLE);
    assertFailure(worker.changeVoters(getAddresses(5)), ErrorCode.UNAVAILABLE);
    assertFailure(leader.changeVoters(getAddresses(1, 1)), ErrorCode.INVALID_INPUT);
    assertFailure(
        leader.submitCommand(new byte[LogSettings.MAX_COMMAND_BYTES + 1]), ErrorCode.TOO_LARGE);
  }

  @Test
  void replacesAKilledLeaderWithoutWaitingForTheElectionTimeout() {
    int leader = cluster.awaitLeader().index();
    cluster.awaitEqualStates(0, 1, 2, 3, 4);
    // The scaled election timeout exceeds the test's.
    IntStream.range(0, 5).forEach(index -> cluster.getNode(index).endpoint().setTimeoutScale(1000));

    cluster.killNodes(leader);

    cluster.commitCommands(3);
    cluster.assertNoCommandLost();
  }

  @Test
  void replacesALeaderThatIsKilledDuringItsGracePeriod() {
    IntStream.range(0, 5).forEach(index -> cluster.getNode(index).endpoint().setTimeoutScale(1000));
    cluster.commitCommands(1);
    int leader = cluster.awaitLeader().index();
    stallSenders();
    waitUntil(
        "the unscaled election timeout has passed at all followers",
        () ->
            IntStream.range(0, 5)
                .filter(index -> index != leader)
                .allMatch(index -> cluster.getNode(index).log().findLeaderAddress().isEmpty()));

    cluster.killNodes(leader);
    cluster.network.setSendHook((_, _) -> {});

    cluster.commitCommands(3);
    cluster.assertNoCommandLost();
  }

  @Test
  void keepsASilentLeaderWhileTheTimeoutsAreScaled() throws InterruptedException {
    int leader = cluster.awaitLeader().index();
    IntStream.range(0, 5).forEach(index -> cluster.getNode(index).endpoint().setTimeoutScale(100));
    List<Long> terms = List.copyOf(cluster.leaderTerms);
    // Ten election timeouts, by which the followers would have elected another leader.
    cluster.network.setDeliveryHook((_, _) -> LockSupport.parkNanos(2_000_000_000L));
    Thread.sleep(2000);
    cluster.network.setDeliveryHook((_, _) -> {});
    cluster.commitCommands(3);
    assertThat(cluster.leaderTerms).isEqualTo(terms);

    IntStream.range(0, 5).forEach(index -> cluster.getNode(index).endpoint().setTimeoutScale(3));
    cluster.killNodes(leader);
    cluster.commitCommands(3);
    cluster.assertNoCommandLost();
  }

  @Test
  void sendsHeartbeatsWhileTheTimeoutsAreScaled() throws InterruptedException {
    IntStream.range(0, 5).forEach(index -> cluster.getNode(index).endpoint().setTimeoutScale(100));
    cluster.commitCommands(1);
    int leader = cluster.awaitLeader().index();
    String followerAddress = cluster.getNode((leader + 1) % 5).endpoint().getAddress();
    CountDownLatch heartbeats = new CountDownLatch(10);
    cluster.network.setSendHook(
        (address, _) -> {
          if (address.equals(followerAddress) && isSenderThread()) {
            heartbeats.countDown();
          }
        });
    // They are due every 0.1 s, and the grace period is 20 s.
    assertThat(heartbeats.await(15, TimeUnit.SECONDS)).isTrue();
  }

  /** As in a pause of its process, the leader's senders neither send nor probe. */
  @Test
  void keepsALeaderWhoseSendersStallWhileTheTimeoutsAreScaled() throws InterruptedException {
    IntStream.range(0, 5).forEach(index -> cluster.getNode(index).endpoint().setTimeoutScale(100));
    cluster.commitCommands(1);
    int leader = cluster.awaitLeader().index();
    long term = cluster.surveyNode(leader).server().applied().term();
    stallSenders();
    Thread.sleep(2000);
    cluster.network.setSendHook((_, _) -> {});
    cluster.commitCommands(1);
    assertThat(cluster.surveyNode(cluster.awaitLeader().index()).server().applied().term())
        .isEqualTo(term);
  }

  @Test
  void replacesTwoLostMachinesTwice() {
    int leader = cluster.awaitLeader().index();
    cluster.killNodes(leader, (leader + 1) % 5);
    cluster.commitCommands(100);
    int[] voters = {(leader + 2) % 5, (leader + 3) % 5, (leader + 4) % 5, 5, 6};
    cluster.changeVoters(voters);
    cluster.awaitEqualStates(voters);
    cluster.killNodes(voters[0], voters[1]);
    cluster.commitCommands(3);
    cluster.assertNoCommandLost();
    assertThat(cluster.leaderTerms).hasSizeGreaterThan(1).doesNotHaveDuplicates();
  }

  @Test
  void removedLeaderAndFollowerStopAndDeleteTheirLogs() {
    int leader = cluster.awaitLeader().index();
    int follower = (leader + 1) % 5;
    cluster.changeVoters((leader + 2) % 5, (leader + 3) % 5, (leader + 4) % 5, 5, 6);
    for (int removed : new int[] {leader, follower}) {
      waitUntil("the log is deleted", () -> cluster.surveyNode(removed).logs().isEmpty());
      assertThat(cluster.surveyNode(removed).server()).isNull();
    }
    cluster.changeVoters(0, 1, 2, 3, 4);
    cluster.assertNoCommandLost();
  }

  @Test
  void leaderThatReceivesNothingCannotConfirmAndStepsDown() {
    Node leader = cluster.awaitLeader();
    IntStream.range(0, 5)
        .forEach(other -> cluster.network.cutLink(getAddress(other), getAddress(leader.index())));
    Future<Void> confirmation = leader.log().confirmLeadership();
    List<CompletableFuture<Void>> submissions = new ArrayList<>();
    waitUntil(
        "the leader steps down under load",
        () -> {
          submissions.add(cluster.submitCommand(leader, 8));
          return !cluster.leadingNodes.contains(leader.index());
        });
    assertFailure(confirmation, ErrorCode.UNAVAILABLE);
    // A failure with BUSY would mean that the leader stayed until its queue was full.
    submissions.forEach(submission -> assertFailure(submission, ErrorCode.UNAVAILABLE));
    cluster.commitCommands(3);
    cluster.network.healLinks();
    cluster.awaitEqualStates(0, 1, 2, 3, 4);
    cluster.assertNoCommandLost();
  }

  @Test
  void newVoterThatDiesUnderLoadDoesNotBlockLaterChanges() {
    cluster.network.setDeliveryHook(
        (address, methodName) -> {
          if (address.equals(getAddress(5)) && methodName.equals(VoterMethods.RAFT.name())) {
            throw new DeltaspanException(ErrorCode.UNAVAILABLE, "injected failure");
          }
        });
    Future<Void> change = cluster.awaitLeader().log().changeVoters(getAddresses(0, 1, 2, 3, 4, 5));
    waitUntil(
        "the change ends under load",
        () -> {
          cluster.commitCommands(1);
          return change.isDone();
        });
    assertFailure(change, ErrorCode.UNAVAILABLE);
    waitUntil(
        "another change succeeds under load",
        () -> {
          cluster.commitCommands(1);
          return RaftCluster.hasSucceeded(
              cluster.awaitLeader().log().changeVoters(getAddresses(0, 1, 2, 3, 4, 6)));
        });
  }

  @Test
  void votersRejoinWithIntactStaleEmptyAndCorruptDisks() throws IOException {
    cluster.killNodes(1);
    Path backup = cluster.backUpDisk(1);
    cluster.startNodes(1);
    cluster.awaitVoters(1);
    cluster.commitCommands(50);
    cluster.killNodes(1, 2);
    cluster.restoreDisk(1, backup);
    cluster.wipeDisk(2);
    cluster.startNodes(1, 2);
    cluster.awaitVoters(1, 2);
    cluster.killNodes(3);
    for (Path file : cluster.listFiles(3)) {
      Files.write(file, new byte[] {1, 2, 3, 4, 5, 6, 7, 8, 9});
    }
    cluster.startNodes(3);
    cluster.awaitVoters(3);
    cluster.killNodes(0, 4);
    cluster.commitCommands(3);
    cluster.assertNoCommandLost();
  }

  @Test
  void largestCommandCommitsAndIsPurgedAfterSnapshot() {
    cluster.changeVoters(0);
    Futures.awaitResult(
        cluster.submitCommand(cluster.awaitLeader(), LogSettings.MAX_COMMAND_BYTES));
    cluster.commitCommands(100);
    waitUntil(
        "the log is purged", () -> measureFileBytes(cluster.getDirectory(0).toFile()) < 100_000);
    cluster.changeVoters(0, 1, 2);
    waitUntil(
        "a large command commits",
        () -> RaftCluster.hasSucceeded(cluster.submitCommand(cluster.awaitLeader(), 4 << 20)));
    cluster.awaitEqualStates(0, 1, 2);
    cluster.assertNoCommandLost();
  }

  private static long measureFileBytes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(RatisLogTest::measureFileBytes).sum();
  }

  static void assertFailure(Future<?> future, ErrorCode expectedCode) {
    assertThatThrownBy(() -> Futures.awaitResult(future))
        .isInstanceOfSatisfying(
            DeltaspanException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
  }

  private static boolean isSenderThread() {
    return Thread.currentThread().getName().contains("LogAppender");
  }

  private void stallSenders() {
    cluster.network.setSendHook(
        (_, _) -> {
          if (isSenderThread()) {
            LockSupport.parkNanos(2_000_000_000L);
          }
        });
  }
}
