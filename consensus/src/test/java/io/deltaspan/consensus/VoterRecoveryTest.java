package io.deltaspan.consensus;

import static io.deltaspan.consensus.RaftCluster.getAddress;
import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recovery after a majority of the voters has stopped. */
final class VoterRecoveryTest {
  private static final int[] VOTERS = {0, 1, 2, 3, 4};

  private RaftCluster cluster;

  @BeforeEach
  void formCluster(@TempDir Path root) {
    cluster = new RaftCluster(root);
    cluster.formCluster(8);
    cluster.commitCommands(3);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void voterRejoinsAfterItsLogFailedAWrite(boolean isLeader) throws IOException {
    int index = (cluster.awaitLeader().index() + (isLeader ? 0 : 1)) % VOTERS.length;
    Member failed = cluster.surveyNode(index).server().member();
    Path segment =
        cluster.listFiles(index).stream()
            .filter(file -> file.getFileName().toString().startsWith("log_inprogress"))
            .findFirst()
            .orElseThrow();
    // Opening the next segment fails with an IOException, wherever that segment starts.
    for (int start = 20; start < 500; start++) {
      Files.createSymbolicLink(
          segment.resolveSibling("log_inprogress_" + start), Path.of("missing", "file"));
    }
    cluster.commitCommands(200);
    cluster.awaitEqualStates(VOTERS);
    assertRecovered();
    assertThat(cluster.surveyNode(index).server().member()).isNotEqualTo(failed);
  }

  /** An interrupt ends these threads as an {@link OutOfMemoryError} does: nothing is closed. */
  @ParameterizedTest
  @ValueSource(strings = {"SegmentedRaftLogWorker", "LeaderStateImpl"})
  @Timeout(180)
  void leaderRejoinsAfterOneOfItsThreadsDied(String threadName) {
    int index = cluster.awaitLeader().index();
    Member failed = cluster.surveyNode(index).server().member();
    List<Thread> threads =
        Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> thread.getName().startsWith(failed.id()))
            .filter(thread -> thread.getName().contains(threadName))
            .toList();
    assertThat(threads).hasSize(1);
    threads.getFirst().interrupt();
    cluster.commitCommands(3);
    cluster.awaitEqualStates(VOTERS);
    assertRecovered();
    assertThat(cluster.surveyNode(index).server().member()).isNotEqualTo(failed);
  }

  @Test
  void otherVotersDoNotInterruptALongReplay() {
    cluster.killNodes(VOTERS);
    // Longer than any delay after which another voter would start its own recovery.
    cluster.restoreDelay = Duration.ofSeconds(3);
    cluster.startNodes(VOTERS);
    assertRecovered();
  }

  @Test
  void recoveryIgnoresALogThatWasDeletedAfterTheStart() throws IOException {
    cluster.killNodes(VOTERS);
    cluster.startNodes(0);
    cluster.surveyNode(0);
    MemberDirectory.deleteDirectory(cluster.getDirectory(0));
    cluster.startNodes(1, 2, 3, 4);
    assertRecovered();
  }

  @Test
  void threeRestartWhileTwoRunWithoutQuorum() {
    cluster.killNodes(0, 1, 2);
    cluster.startNodes(0, 1, 2);
    assertRecovered();
    assertThat(cluster.leaderTerms).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOnlyCurrentDiskWinsAfterPowerLoss(boolean wiped) throws IOException {
    List<Path> backups = commitOnlyOnLastThreeVoters();
    if (wiped) {
      cluster.wipeDisk(2);
      cluster.wipeDisk(3);
    } else {
      cluster.restoreDisk(2, backups.get(0));
      cluster.restoreDisk(3, backups.get(1));
    }
    cluster.disallowAbsentVoters();
    cluster.startNodes(VOTERS);
    assertRecovered();
  }

  @Test
  void recoversWithTwoAbsentVotersWhichRejoinLater() throws IOException {
    commitOnlyOnLastThreeVoters();
    cluster.startNodes(0, 1, 2);
    cluster.acceptAbsentVoters(0);
    cluster.commitCommands(3);
    cluster.assertNoCommandLost();
    cluster.startNodes(3, 4);
    assertRecovered();
  }

  @Test
  void threeWipedDisksAreAnErrorUntilOneIsRestored() throws IOException {
    commitOnlyOnLastThreeVoters();
    Path backup = cluster.backUpDisk(4);
    for (int index = 2; index < 5; index++) {
      cluster.wipeDisk(index);
    }
    cluster.setSeeds(0);
    cluster.startNodes(0, 1);
    RatisLog.formatCluster(cluster.getDirectory(2));
    cluster.startNodes(2, 3, 4);
    awaitFailure(0, "recovery needs the logs of 3 of the voters");
    assertThat(cluster.findLeader()).isEmpty();
    cluster.killNodes(4);
    cluster.restoreDisk(4, backup);
    cluster.startNodes(4);
    assertRecovered();
  }

  @Test
  void recoversFromCopiesOfAllDisks() throws IOException {
    cluster.killNodes(VOTERS);
    for (int index : VOTERS) {
      cluster.restoreDisk(index, cluster.backUpDisk(index));
    }
    cluster.startNodes(VOTERS);
    assertRecovered();
  }

  @Test
  void singleVoterKeepsItsCommandsWhenFormattedAgain() {
    cluster.changeVoters(0);
    cluster.close();
    RatisLog.formatCluster(cluster.getDirectory(0));
    cluster.startNodes(0);
    cluster.commitCommands(1);
    cluster.assertNoCommandLost();
  }

  @Test
  void copyOfAnotherVotersDiskDoesNotCount() throws IOException {
    cluster.killNodes(VOTERS);
    cluster.restoreDisk(2, cluster.backUpDisk(0));
    cluster.startNodes(0, 1, 2);
    awaitFailure(0, "found those of [host0:7000, host1:7000]");
  }

  @Test
  void formerVotersWithOldConfigurationDoNotFormCluster() throws IOException {
    cluster.killNodes(2);
    Path backup = cluster.backUpDisk(2);
    cluster.startNodes(2);
    cluster.awaitVoters(2);
    cluster.killNodes(0, 1);
    cluster.changeVoters(2, 3, 4, 5, 6);
    cluster.commitCommands(10);
    cluster.killNodes(2, 3, 4, 5, 6);
    cluster.restoreDisk(2, backup);
    cluster.startNodes(3, 4, 5, 6, 0, 1, 2);
    cluster.awaitVoters(2, 3, 4, 5, 6);
    waitUntil("node 0 deletes its log", () -> cluster.surveyNode(0).logs().isEmpty());
    cluster.assertNoCommandLost();
  }

  @Test
  void recoversFromGenerationInstalledOnOneWipedNode() throws IOException {
    cluster.killNodes(VOTERS);
    cluster.wipeDisk(4);
    cluster.network.setDeliveryHook(
        (address, methodName) -> {
          if (methodName.equals(VoterMethods.INSTALL.name()) && !address.equals(getAddress(4))) {
            throw new DeltaspanException(ErrorCode.UNAVAILABLE, "injected failure");
          }
        });
    cluster.startNodes(VOTERS);
    waitUntil("node 4 installs a generation", () -> !cluster.surveyNode(4).logs().isEmpty());
    cluster.killNodes(VOTERS);
    cluster.network.setDeliveryHook((_, _) -> {});
    cluster.startNodes(VOTERS);
    assertRecovered();
  }

  @Test
  void partialWriteAtTheEndOfEveryLogIsIgnored() throws IOException {
    cluster.killNodes(VOTERS);
    for (int index : VOTERS) {
      for (Path file : cluster.listFiles(index)) {
        if (file.getFileName().toString().startsWith("log_inprogress")) {
          Files.write(file, new byte[] {40, 8, 1, 16}, StandardOpenOption.APPEND);
        }
      }
    }
    cluster.startNodes(VOTERS);
    assertRecovered();
  }

  /** Stops all voters, and returns backups of disks 2 and 3 from before the last commits. */
  private List<Path> commitOnlyOnLastThreeVoters() throws IOException {
    List<Path> backups = List.of(cluster.backUpDisk(2), cluster.backUpDisk(3));
    cluster.killNodes(0, 1);
    cluster.commitCommands(20);
    cluster.killNodes(2, 3, 4);
    return backups;
  }

  private void awaitFailure(int index, String expectedText) {
    waitUntil(
        "a request fails with: " + expectedText,
        () ->
            cluster
                .getNode(index)
                .log()
                .confirmLeadership()
                .handle((_, failure) -> String.valueOf(failure).contains(expectedText))
                .join());
  }

  private void assertRecovered() {
    cluster.commitCommands(3);
    cluster.awaitVoters(VOTERS);
    cluster.awaitEqualStates(VOTERS);
    cluster.assertNoCommandLost();
  }
}
