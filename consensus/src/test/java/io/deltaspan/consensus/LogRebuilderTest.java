package io.deltaspan.consensus;

import static io.deltaspan.consensus.RaftCluster.getAddresses;
import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.consensus.ReplicatedLog.Rebuild;
import io.deltaspan.testing.ExpectedFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rebuild of the log from too few voters, or from voters at new addresses. */
final class LogRebuilderTest extends FormedClusterTest {
  private static final int[] VOTERS = {0, 1, 2, 3, 4};
  private static final int[] MOVED_VOTERS = {10, 11, 12};

  @Test
  void refusesWhileALeaderExists() {
    cluster.setSeeds(0);
    assertThatThrownBy(() -> cluster.getNode(5).log().rebuildLog(false))
        .isInstanceOfSatisfying(
            DeltaspanException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.CONFLICT));
  }

  @Test
  void usesTheBestOfTwoRunningSurvivorsAndKeepsTheirLogs() {
    cluster.setSeeds(0);
    cluster.isolateNodes(0);
    cluster.commitCommands(5);
    cluster.awaitEqualStates(1);
    cluster.killNodes(2, 3, 4);
    cluster.network.healLinks();

    assertThat(awaitRebuild(5, true).logAddresses()).isEqualTo(getAddresses(0, 1));
    assertThat(cluster.surveyNode(1).sealedGeneration()).isZero();
    assertThat(awaitRebuild(5, false).complete()).isFalse();

    cluster.changeVoters(0, 1, 5, 6);
    cluster.assertNoCommandLost();
    cluster.awaitEqualStates(5);
    assertThat(cluster.getNode(5).state().hasPossibleLoss()).isTrue();
    assertThat(listRetainedLogs(0)).hasSize(1);
    assertThat(listRetainedLogs(1)).hasSize(1);
  }

  @Test
  void interruptedRebuildCanBeRepeated() {
    cluster.awaitEqualStates(0);
    cluster.killNodes(VOTERS);
    cluster.knownVoters.put(5, getAddresses(VOTERS));
    cluster.setSeeds(0, 1, 5);
    cluster.startNodes(0);
    awaitRebuild(0, false);
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      cluster.commitCommands(1);
      cluster.killNodes(0);
      cluster.startNodes(0);
      cluster.assertRefusal(0, "stopped before it had added a voter");
      awaitRebuild(0, false);
    }
    cluster.changeVoters(0, 5, 6);
    cluster.assertNoCommandLost();
  }

  @Test
  void repetitionOfALosslessRebuildIsLossless() throws IOException {
    int source = rebuildMovedVoters();
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      cluster.commitCommands(1);
      cluster.killNodes(source);
      cluster.startNodes(source);
      assertThat(awaitRebuild(source, false).complete()).isTrue();
    }
    cluster.changeVoters(MOVED_VOTERS);
    cluster.assertNoCommandLost();
    assertThat(cluster.awaitLeader().state().hasPossibleLoss()).isFalse();
  }

  @Test
  void repetitionMayLackCommitsUnlessEveryWitnessExcludesALaterRebuild() throws IOException {
    int source = rebuildMovedVoters();
    int witness = source == 10 ? 11 : 10;
    cluster.killNodes(source, witness);
    cluster.startNodes(source);
    assertThat(awaitRebuild(source, true).complete()).as("absent witness").isFalse();

    cluster.startNodes(witness);
    waitUntil("the witness responds", () -> awaitRebuild(source, true).complete());
    cluster.knownVoters.put(witness, getAddresses(20, 21, 22));
    assertThat(awaitRebuild(source, true).complete()).as("other voters").isFalse();

    cluster.knownVoters.remove(witness);
    cluster.killNodes(witness);
    cluster.wipeDisk(witness);
    cluster.startNodes(witness);
    assertThat(awaitRebuild(source, false).complete()).as("other promise").isFalse();
  }

  @Test
  void rebuildMayLackTheCommitsOfAnEarlierSourceThatIsAbsent() throws IOException {
    moveAllVoters();
    awaitRebuild(10, false);
    cluster.commitCommands(1);
    int source = cluster.awaitLeader().index();
    cluster.close();
    int[] others = IntStream.range(10, 15).filter(index -> index != source).toArray();
    for (int index : others) {
      // These are the files of a node that stopped before it saw the new leader.
      moveRetainedLogsBack(cluster.getDirectory(index));
    }
    cluster.startNodes(others);
    waitUntil("all logs are found", () -> awaitRebuild(others[0], true).logAddresses().size() == 4);
    assertThat(awaitRebuild(others[0], false).complete()).isFalse();
    assertThat(cluster.awaitLeader().state().hasPossibleLoss()).isTrue();
  }

  @Test
  void voterThatARebuildSealedCompletesNoMajorityOfFormerVoters() {
    cluster.awaitEqualStates(VOTERS);
    cluster.killNodes(1);
    cluster.commitCommands(1);
    cluster.awaitEqualStates(0);
    cluster.close();
    cluster.network.failCallsFrom(RaftCluster.getAddress(1));
    cluster.startNodes(0, 1);
    waitUntil("both logs are found", () -> awaitRebuild(0, true).logAddresses().size() == 2);
    awaitRebuild(0, false);
    cluster.commitCommands(1);
    cluster.killNodes(0);
    cluster.network.healLinks();
    cluster.startNodes(2, 3);
    cluster.assertRefusal(2, "[host1:7000] took part in a rebuild");
  }

  @Test
  void rebuildsWithoutAnUnwritableNodeUnlessThatMayLoseCommits() throws IOException {
    moveAllVoters();
    String preferred = awaitRebuild(10, true).sourceAddress();
    int first = getAddresses(10, 11, 12, 13, 14).indexOf(preferred);
    int[] blocked = IntStream.range(first, first + 3).map(index -> 10 + index % 5).toArray();
    cluster.killNodes(blocked);
    List<Path> promises = new ArrayList<>();
    for (int index : blocked) {
      promises.add(cluster.blockPromise(index));
    }
    cluster.startNodes(blocked);
    waitUntil(
        "all logs are found",
        () -> IntStream.of(blocked).allMatch(index -> cluster.surveyNode(index).hasLog()));
    assertThatThrownBy(() -> cluster.getNode(10).log().rebuildLog(false))
        .hasMessageContainingAll(preferred, "cannot write to raft/");

    Files.delete(promises.getLast());
    assertThat(awaitRebuild(10, false).complete()).isTrue();
    cluster.assertNoCommandLost();
  }

  /** Leaves the voters 0, 5 and 6 of one rebuild, and 1, 7 and 8 of a later one that 9 knows. */
  private void rebuildTwiceWithThreeVoters() {
    cluster.awaitEqualStates(0, 1);
    cluster.close();
    cluster.startNodes(0, 5, 6);
    awaitRebuild(0, false);
    cluster.changeVoters(0, 5, 6);
    cluster.close();
    cluster.startNodes(1, 7, 8);
    awaitRebuild(1, false);
    cluster.changeVoters(1, 7, 8);
    cluster.commitCommands(1);
    cluster.rememberLeader(9);
    cluster.close();
  }

  @Test
  @ExpectedFailure("a leader of the abandoned rebuild")
  void votersOfAnAbandonedRebuildFormNoSecondClusterByThemselves() {
    rebuildTwiceWithThreeVoters();
    cluster.startNodes(0, 5, 6);
    assertThat(cluster.electsLeader()).as("a leader of the abandoned rebuild").isFalse();
  }

  @Test
  void votersOfAnAbandonedRebuildWaitBesideANodeThatKnowsTheLaterOne() {
    rebuildTwiceWithThreeVoters();
    cluster.setSeeds(9);
    cluster.startNodes(9, 0, 5, 6);
    cluster.assertRefusal(0, "host9:7000 remembers a later leader");
    assertThat(awaitRebuild(0, true).complete()).isFalse();
    cluster.startNodes(1, 7, 8);
    cluster.assertNoCommandLost();
  }

  private LogPosition rebuildAfterKnownTerm(long term) {
    cluster.killNodes(VOTERS);
    cluster.knownLeaders.put(5, new KnownClusterState.KnownLeader(RaftCluster.CATALOG_ID, term));
    cluster.setSeeds(5);
    cluster.startNodes(0);
    awaitRebuild(0, false);
    cluster.commitCommands(1);
    return cluster.surveyNode(0).server().applied();
  }

  @Test
  @ExpectedFailure("generation of the later rebuild")
  void rebuildOutranksAnUnknownOneWhoseClockWasAhead() {
    // The first rebuild gets the generation that a clock one hour ahead would give it.
    LogPosition abandoned = rebuildAfterKnownTerm(System.currentTimeMillis() + 3_600_000);
    cluster.close();
    cluster.startNodes(1);
    awaitRebuild(1, false);
    cluster.commitCommands(1);
    assertThat(cluster.surveyNode(1).server().applied().generation())
        .as("generation of the later rebuild")
        .isGreaterThan(abandoned.generation());
  }

  private void restartBesideAnUndoneRestore() throws IOException {
    cluster.close();
    for (int index : VOTERS) {
      Files.move(cluster.getDirectory(index), cluster.getDirectory(10 + index));
      cluster.restoreDisk(index, cluster.getDirectory(10 + index));
    }
    cluster.startNodes(VOTERS);
    cluster.awaitVoters(VOTERS);
    cluster.close();
    for (int index = 0; index < 4; index++) {
      cluster.wipeDisk(index);
      Files.move(cluster.getDirectory(10 + index), cluster.getDirectory(index));
    }
    cluster.startNodes(0, 1, 2, 3);
    cluster.commitCommands(3);
    cluster.awaitEqualStates(0, 1, 2, 3);
    cluster.close();

    cluster.disallowAbsentVoters();
    cluster.startNodes(VOTERS);
    IntStream.of(VOTERS).forEach(cluster::surveyNode);
  }

  @Test
  @ExpectedFailure("a leader of the original logs")
  void originalVotersRecoverBesideAnUndoneRestore() throws IOException {
    restartBesideAnUndoneRestore();
    waitUntil(
        "a node leads or reports the conflict",
        () ->
            cluster.findLeader().isPresent()
                || cluster.getNode(0).log().getRefusalReason().contains("has the committed entry"));
    assertThat(cluster.findLeader()).as("a leader of the original logs").isPresent();
  }

  @Test
  void refusesToPreferAnUndoneRestoreToTheOriginalLogs() throws IOException {
    restartBesideAnUndoneRestore();
    assertThatThrownBy(() -> cluster.getNode(0).log().rebuildLog(false))
        .hasMessageContaining("an earlier restore on host4:7000 lacks");
    cluster.assertRefusal(0, "the latest generation is on host4:7000");
    cluster.killNodes(4);
    cluster.wipeDisk(4);
    cluster.startNodes(4);
    cluster.assertNoCommandLost();
  }

  @Test
  void workerOfAnotherClusterDoesNotBlockARecovery() {
    IntStream.of(VOTERS).forEach(cluster::rememberLeader);
    cluster.killNodes(VOTERS);
    cluster.knownVoters.put(5, getAddresses(20));
    cluster.knownLeaders.put(5, new KnownClusterState.KnownLeader("other", 1_000_000));
    cluster.setSeeds(5);
    cluster.startNodes(VOTERS);
    assertThat(cluster.electsLeader()).isTrue();
    cluster.assertNoCommandLost();
  }

  @Test
  void rebuildOutranksAKnownLeaderWhoseClockWasAhead() {
    long term = System.currentTimeMillis() + 3_600_000;
    LogPosition applied = rebuildAfterKnownTerm(term);
    assertThat(applied.generation()).isGreaterThan(term);
    assertThat(applied.term()).isGreaterThan(term);
    assertThat(cluster.surveyNode(5).promisedGeneration()).isEqualTo(applied.generation());
  }

  private void moveAllVoters() throws IOException {
    cluster.awaitEqualStates(VOTERS);
    cluster.close();
    for (int index : VOTERS) {
      Files.move(cluster.getDirectory(index), cluster.getDirectory(10 + index));
    }
    cluster.setSeeds(10, 11, 12, 13, 14);
    cluster.startNodes(10, 11, 12, 13, 14);
    waitUntil("all logs are found", () -> awaitRebuild(10, true).logAddresses().size() == 5);
  }

  @Test
  void repetitionFromABackupMayLackCommits() throws IOException {
    int source = rebuildMovedVoters();
    Path backup = cluster.backUpDisk(source);
    cluster.commitCommands(1);
    cluster.killNodes(source);
    cluster.restoreDisk(source, backup);
    cluster.startNodes(source);
    assertThat(awaitRebuild(source, false).complete()).isFalse();
  }

  @Test
  @ExpectedFailure("a leader without a second rebuild")
  void sourceOfALosslessRebuildRestartsByItself() throws IOException {
    int source = rebuildMovedVoters();
    cluster.killNodes(source);
    cluster.startNodes(source);
    assertLeaderWithoutRebuild(source);
  }

  /** The returning nodes have the files of {@link #sourceOfALosslessRebuildRestartsByItself}. */
  @Test
  void sourceOfALosslessRebuildWaitsForALaterOneThatReachedNoWitness() throws IOException {
    int source = rebuildMovedVoters();
    cluster.close();
    cluster.startNodes(3, 5, 6);
    awaitRebuild(3, false);
    cluster.changeVoters(3, 5, 6);
    cluster.commitCommands(1);
    cluster.close();

    cluster.startNodes(MOVED_VOTERS);
    cluster.assertRefusal(source, "was rebuilt");
    cluster.startNodes(3, 5, 6);
    cluster.assertNoCommandLost();
  }

  @Test
  void memberThatOnlyCaughtUpDoesNotRecoverAnAbandonedRebuild() throws IOException {
    cluster.awaitEqualStates(0);
    cluster.close();
    cluster.startNodes(0);
    awaitRebuild(0, false);
    cluster.commitCommands(1);
    RaftCluster.CommandList state = cluster.getNode(0).state();
    cluster.killNodes(0);
    cluster.startNodes(0);
    LogSummary log = RecoveryRules.findBestLog(cluster.surveyNode(0).logs().stream()).orElseThrow();
    // These are the files of a member that the source had not yet added to its configuration.
    MemberDirectory staged =
        new VoterStore(cluster.getDirectory(5), RaftCluster.getAddress(5))
            .createMember(Member.createAt(RaftCluster.getAddress(5)), log.history());
    staged.writeSnapshot(log.last(), log.configuration(), state);

    cluster.startNodes(5);
    cluster.assertRefusal(5, "the only voter host0:7000 waits");
    awaitRebuild(5, false);
    cluster.assertNoCommandLost();
  }

  @Test
  void refusesToDiscardTheCommitsOfVotersThatContinuedAfterARebuild() {
    restartAfterAbandonedRebuild();
    awaitRefusal("was rebuilt");
    assertThatThrownBy(() -> cluster.getNode(0).log().rebuildLog(false))
        .hasMessageContaining("have commits that an earlier rebuild on host0:7000 lacks");
    cluster.killNodes(0);
    cluster.assertNoCommandLost();
  }

  @Test
  @ExpectedFailure("a leader without a second rebuild")
  void formerVotersRecoverBesideAnAbandonedRebuild() {
    restartAfterAbandonedRebuild();
    assertLeaderWithoutRebuild(0);
  }

  private void restartAfterAbandonedRebuild() {
    cluster.awaitEqualStates(VOTERS);
    cluster.close();
    cluster.startNodes(0);
    awaitRebuild(0, false);
    cluster.awaitLeader();
    cluster.killNodes(0);
    cluster.startNodes(1, 2, 3, 4);
    cluster.commitCommands(3);
    cluster.close();
    cluster.setSeeds(VOTERS);
    cluster.startNodes(VOTERS);
  }

  private void assertLeaderWithoutRebuild(int source) {
    waitUntil(
        "a node leads or the source refuses to",
        () ->
            cluster.findLeader().isPresent()
                || cluster.getNode(source).log().getRefusalReason().contains("was rebuilt"));
    assertThat(cluster.findLeader()).as("a leader without a second rebuild").isPresent();
  }

  /** Rebuilds from three intact logs at new addresses, and returns the index of the sole voter. */
  private int rebuildMovedVoters() throws IOException {
    cluster.awaitEqualStates(VOTERS);
    cluster.close();
    for (int index : MOVED_VOTERS) {
      Files.move(cluster.getDirectory(index - 10), cluster.getDirectory(index));
    }
    cluster.setSeeds(MOVED_VOTERS);
    cluster.startNodes(MOVED_VOTERS);
    waitUntil("all logs are found", () -> awaitRebuild(10, true).complete());
    assertThat(awaitRebuild(10, false).complete()).isTrue();
    return cluster.awaitLeader().index();
  }

  @Test
  void rebuiltVoterWithoutFaultToleranceRestartsByItself() throws IOException {
    cluster.changeVoters(0);
    cluster.close();
    Files.move(cluster.getDirectory(0), cluster.getDirectory(10));
    cluster.faultTolerance = 0;
    cluster.startNodes(10);
    assertThat(awaitRebuild(10, false).complete()).isTrue();
    cluster.commitCommands(1);
    cluster.killNodes(10);
    cluster.startNodes(10);
    cluster.assertNoCommandLost();
  }

  @Test
  void abandonedRebuildDoesNotLeadAlone() {
    cluster.awaitEqualStates(0);
    cluster.killNodes(VOTERS);
    cluster.startNodes(0);
    awaitRebuild(0, false);
    cluster.commitCommands(1);
    cluster.killNodes(0, 5, 6);
    cluster.setSeeds(0, 1, 5);
    cluster.startNodes(0);
    awaitRefusal("the first voter waits");

    // A later rebuild has chosen other voters.
    cluster.knownVoters.put(5, getAddresses(1, 2, 3, 4, 6));
    cluster.startNodes(5);
    awaitRefusal("host5:7000 belongs to a cluster");
    assertThat(cluster.findLeader()).isEmpty();
  }

  @Test
  void abandonedRebuildDoesNotLeadBesideASeedThatMissedTheLaterOne() {
    cluster.awaitEqualStates(0, 1);
    cluster.close();
    cluster.startNodes(0);
    awaitRebuild(0, false);
    cluster.awaitLeader();
    cluster.killNodes(0);

    cluster.startNodes(1);
    awaitRebuild(1, false);
    cluster.commitCommands(1);
    cluster.killNodes(1);

    cluster.knownVoters.put(5, getAddresses(VOTERS));
    cluster.setSeeds(0, 1, 5);
    cluster.startNodes(0, 5);
    cluster.assertRefusal(0, "stopped before it had added a voter");
  }

  @Test
  void laterRebuildOutranksAnAbandonedOneWithALongerLog() {
    cluster.awaitEqualStates(0, 1);
    cluster.close();
    cluster.startNodes(0);
    awaitRebuild(0, false);
    for (int count = 0; count < 30; count++) {
      cluster.awaitLeader().log().submitCommand(new byte[Long.BYTES]).join();
    }
    cluster.killNodes(0);

    cluster.startNodes(1, 5, 6);
    awaitRebuild(1, false);
    cluster.changeVoters(1, 5, 6);
    cluster.commitCommands(1);
    cluster.close();

    cluster.setSeeds(0, 1, 5);
    cluster.startNodes(0, 1);
    assertThat(awaitRebuild(0, true).sourceAddress()).isEqualTo(RaftCluster.getAddress(1));
    cluster.startNodes(5, 6);
    cluster.assertNoCommandLost();
    waitUntil("node 0 releases its logs", () -> cluster.surveyNode(0).logs().isEmpty());
    assertThat(listRetainedLogs(0)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void backupsAtNewAddressesMayLackCommits(int backupCount) throws IOException {
    cluster.awaitEqualStates(VOTERS);
    for (int index = 0; index < backupCount; index++) {
      cluster.restoreDisk(10 + index, cluster.backUpDisk(index));
    }
    cluster.commitCommands(1);
    cluster.close();
    cluster.setSeeds(14);
    cluster.startNodes(10, 11, 12, 13, 14);
    waitUntil(
        "all logs are found", () -> awaitRebuild(13, true).logAddresses().size() == backupCount);

    assertThat(awaitRebuild(13, false).complete()).isFalse();
    assertThat(cluster.awaitLeader().state().hasPossibleLoss()).isTrue();
  }

  private void awaitRefusal(String expected) {
    waitUntil(expected, () -> cluster.getNode(0).log().getRefusalReason().contains(expected));
  }

  @Test
  void votersWithLostCommitsJoinTheRebuiltClusterAndCanGoBack() throws IOException {
    cluster.awaitEqualStates(0);
    List<Long> expected = cluster.getNode(0).state().getCommandIds();
    cluster.killNodes(0);
    cluster.commitCommands(5);
    cluster.killNodes(VOTERS);
    long lastTerm = cluster.leaderTerms.stream().max(Long::compare).orElseThrow();
    cluster.startNodes(0);
    awaitRebuild(0, false);
    cluster.awaitLeader();

    cluster.startNodes(1, 2, 3, 4);
    cluster.changeVoters(VOTERS);
    cluster.awaitEqualStates(VOTERS);
    assertThat(cluster.getNode(1).state().getCommandIds()).isEqualTo(expected);
    assertThat(cluster.leaderTerms.getLast()).isGreaterThan(lastTerm);

    cluster.killNodes(VOTERS);
    for (int index : VOTERS) {
      restoreRetainedLogs(cluster.getDirectory(index));
    }
    cluster.startNodes(VOTERS);
    cluster.assertNoCommandLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void rebuildsAtNewAddresses(int survivorCount) throws IOException {
    cluster.awaitEqualStates(VOTERS);
    cluster.close();
    for (int index = 0; index < survivorCount; index++) {
      Files.move(cluster.getDirectory(index), cluster.getDirectory(10 + index));
    }
    cluster.setSeeds(14);
    cluster.startNodes(10, 11, 12, 13, 14);
    waitUntil(
        "all logs are found", () -> awaitRebuild(13, true).logAddresses().size() == survivorCount);

    assertThat(awaitRebuild(13, false).complete()).isEqualTo(survivorCount == 3);
    cluster.changeVoters(10, 11, 12, 13, 14);
    cluster.assertNoCommandLost();
    assertThat(cluster.awaitLeader().state().hasPossibleLoss()).isEqualTo(survivorCount == 1);
    assertThat(listRetainedLogs(10)).hasSize(1);
  }

  private static void restoreRetainedLogs(Path directory) throws IOException {
    for (Path path : MemberDirectory.listFiles(directory)) {
      if (path.getFileName().toString().startsWith("member-")) {
        MemberDirectory.deleteDirectory(path);
      }
    }
    moveRetainedLogsBack(directory);
  }

  private static void moveRetainedLogsBack(Path directory) throws IOException {
    for (Path path : MemberDirectory.listFiles(directory)) {
      if (path.getFileName().toString().startsWith("retained-")) {
        Path retained = MemberDirectory.listFiles(path).getFirst();
        Files.move(retained, directory.resolve(retained.getFileName()));
      }
    }
  }

  /** A rebuild is refused until the survivors miss their leader, or have announced their logs. */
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

  private List<LogSummary> listRetainedLogs(int index) {
    try {
      List<LogSummary> logs = new ArrayList<>();
      for (Path file : cluster.listFiles(index)) {
        if (file.toString().contains("retained-") && file.endsWith("identity")) {
          StoredLog.readLog(MemberDirectory.openDirectory(file.getParent()), null)
              .ifPresent(logs::add);
        }
      }
      return logs;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
