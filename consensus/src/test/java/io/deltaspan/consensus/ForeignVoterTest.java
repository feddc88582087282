package io.deltaspan.consensus;

import static io.deltaspan.consensus.RaftCluster.getAddress;
import static io.deltaspan.consensus.RaftCluster.getAddresses;
import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.transport.rpc.RpcEndpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ForeignVoterTest extends FormedClusterTest {
  private static final int[] VOTERS = {0, 1, 2, 3, 4};

  @TempDir Path otherRoot;

  @Test
  void movedVoterOfAnotherClusterDoesNotBlockARecovery() throws IOException {
    createForeignVoter();
    IntStream.of(VOTERS).forEach(cluster::rememberLeader);
    cluster.killNodes(VOTERS);
    cluster.setSeeds(10);
    cluster.startNodes(10);
    waitUntil("the foreign node reports its log", () -> cluster.surveyNode(10).hasLog());
    cluster.startNodes(VOTERS);
    assertRecovery();
  }

  /** An earlier release gave its log to any node without one at a voter's address. */
  @Test
  void workerOfAnotherClusterAtTheAddressOfAVoterDoesNotBlockARecovery() {
    cluster.awaitEqualStates(VOTERS);
    IntStream.of(VOTERS).forEach(cluster::rememberLeader);
    cluster.killNodes(VOTERS);
    rememberForeignLeader(4);
    cluster.startNodes(4, 0, 1, 2, 3);
    assertRecovery();
  }

  @Test
  void movedVoterOfAnotherClusterKeepsItsLogUntilItRegisters() throws IOException {
    createForeignVoter();
    IntStream.of(VOTERS).forEach(cluster::rememberLeader);
    startAndAwaitSurvey(10);
    assertThat(cluster.surveyNode(10).movedLogs()).hasSize(1);
    assertThatThrownBy(
            () -> cluster.awaitLeader().log().changeVoters(getAddresses(0, 1, 2, 3, 4, 10)).join())
        .hasMessageContaining("is a voter of another cluster");

    cluster.rememberLeader(10);
    cluster.changeVoters(0, 1, 2, 3, 4, 10);
  }

  @Test
  void workerOfAnotherClusterBecomesNoVoter() {
    IntStream.of(VOTERS).forEach(cluster::rememberLeader);
    rememberForeignLeader(5);
    assertThatThrownBy(
            () -> cluster.awaitLeader().log().changeVoters(getAddresses(0, 1, 2, 3, 4, 5)).join())
        .hasMessageContaining("belongs to another cluster");
  }

  @Test
  void copyKeepsItsLogForARebuildUntilItRegisters() throws IOException {
    cluster.awaitEqualStates(VOTERS);
    cluster.restoreDisk(7, cluster.backUpDisk(0));
    cluster.unregisteredNodes.add(7);
    startAndAwaitSurvey(7);
    assertThat(cluster.surveyNode(7).movedLogs()).hasSize(1);

    cluster.unregisteredNodes.remove(7);
    waitUntil("the log is retained", () -> !cluster.surveyNode(7).hasLog());
    assertThat(cluster.listRetainedLogs(7)).hasSize(1);
  }

  private void startAndAwaitSurvey(int index) {
    AtomicInteger surveyCount = new AtomicInteger();
    try (RpcEndpoint seed = cluster.network.openEndpoint(getAddress(11))) {
      seed.register(
          VoterMethods.SURVEY,
          caller -> {
            surveyCount.addAndGet(caller.equals(getAddress(index)) ? 1 : 0);
            return cluster.surveyNode(0);
          });
      cluster.setSeeds(11);
      cluster.startNodes(index);
      waitUntil("the node has ended a survey", () -> surveyCount.get() > 1);
    }
  }

  private void createForeignVoter() throws IOException {
    RaftCluster other = new RaftCluster(otherRoot);
    try (other) {
      other.formCluster(5);
    }
    Files.move(other.getDirectory(0), cluster.getDirectory(10));
    rememberForeignLeader(10);
  }

  private void rememberForeignLeader(int index) {
    cluster.knownVoters.put(index, getAddresses(20));
    cluster.knownLeaders.put(index, new KnownClusterState.KnownLeader("other", 1_000_000));
  }

  private void assertRecovery() {
    waitUntil(
        "the voters recover or refuse",
        () ->
            cluster.findLeader().isPresent()
                || cluster
                    .getNode(0)
                    .log()
                    .getRefusalReason()
                    .contains("remembers a later leader"));
    assertThat(cluster.findLeader()).as("the recovered leader").isPresent();
    cluster.assertNoCommandLost();
  }
}
