package io.deltaspan.consensus;

import static io.deltaspan.consensus.RaftCluster.getAddress;
import static io.deltaspan.consensus.RaftCluster.getAddresses;
import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Intact files whose reads fail. A link to itself gives ELOOP, which Java reports like EIO. */
final class ReadErrorTest {
  private static final int[] VOTERS = {0, 1, 2, 3, 4};

  private final Map<Path, Path> hiddenFilesByPath = new HashMap<>();
  @TempDir Path root;
  private RaftCluster cluster;

  @BeforeEach
  void createCluster() {
    cluster = new RaftCluster(root);
    cluster.disableCompaction();
    cluster.setSeeds(VOTERS);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity", "log_inprogress", "sync-mark"})
  void logsCountOnlyOnceTheyAreReadable(String name) throws IOException {
    formAndStopCluster();
    for (int index : VOTERS) {
      failReads(index, name);
    }
    cluster.startNodes(VOTERS);
    cluster.assertRefusal(0, getAddresses(VOTERS) + " cannot read their logs");
    assertRebuildRefused();
    resumeReads();
    cluster.assertNoCommandLost();
  }

  @Test
  void failedListingIsRetried() throws IOException {
    formAndStopCluster();
    failReads(cluster.getDirectory(0));
    cluster.startNodes(0, 1, 2);
    cluster.assertRefusal(1, "recovery needs the logs of 3");
    assertRebuildRefused();
    resumeReads();
    cluster.acceptAbsentVoters(1);
    cluster.assertNoCommandLost();
  }

  @Test
  void votersWithUnreadableLogsCountAsAbsent() throws IOException {
    formAndStopCluster();
    failReads(3, "identity");
    failReads(4, "identity");
    cluster.startNodes(VOTERS);
    cluster.assertRefusal(0, "waits for the voters host3:7000, host4:7000");
    resumeReads();
    cluster.assertNoCommandLost();
  }

  @Test
  void voterWithPermanentReadErrorsRejoinsAndRetainsItsLog() throws IOException {
    formAndStopCluster();
    failReads(4, "identity");
    failReads(4, "promise");
    cluster.startNodes(VOTERS);
    cluster.awaitVoters(VOTERS);
    waitUntil("the promise is replaced", () -> cluster.surveyNode(4).promisedGeneration() > 0);
    cluster.killNodes(VOTERS);
    assertThat(cluster.listFiles(4)).anyMatch(file -> file.toString().contains("/retained-"));
    cluster.startNodes(2, 3, 4);
    cluster.acceptAbsentVoters(2);
    cluster.assertNoCommandLost();
  }

  @Test
  void runningVoterReplacesALogWithAnUnreadableMark() throws IOException {
    cluster.formCluster(VOTERS.length);
    cluster.commitCommands(5);
    waitUntil("redundancy is full", cluster::hasFullRedundancy);
    failReads(4, CommitMark.COMMIT_MARK_FILE);
    waitUntil(
        "the unreadable file is out of use",
        () -> hiddenFilesByPath.keySet().stream().noneMatch(Files::isSymbolicLink));
    waitUntil("redundancy is full", cluster::hasFullRedundancy);
    cluster.killNodes(VOTERS);
    cluster.startNodes(2, 3, 4);
    cluster.acceptAbsentVoters(2);
    cluster.assertNoCommandLost();
  }

  @Test
  void unreadableLogThatCannotBeMovedIsIgnoredOnceSuperseded() throws IOException {
    // The move fails, since its target exceeds the 4,095 bytes of a path.
    Path directory = root;
    while (directory.toString().length() < 3900) {
      directory = Files.createDirectory(directory.resolve("d".repeat(100)));
    }
    failReads(
        Files.createFile(
            directory.resolve("member-1-" + "m".repeat(4075 - directory.toString().length()))));
    VoterStore store = new VoterStore(directory, getAddress(0));
    assertThat(store.isLatestLogUnreadable()).isTrue();
    store.removeMembers(null, GenerationHistory.createCluster("cluster"));
    assertThat(new VoterStore(directory, getAddress(0)).isLatestLogUnreadable()).isFalse();
    assertThat(directory).isDirectoryNotContaining("glob:**/retained-*");
  }

  @Test
  void unreadablePromiseIsNeitherForgottenNorLowered() throws IOException {
    VoterStore previous = openStore();
    previous.promiseGeneration(7);

    failReads(0, "promise");

    VoterStore store = openStore();

    assertThatThrownBy(() -> store.promiseGeneration(3)).hasMessageContaining("cannot read");

    resumeReads();
    store.retryFailures();
    assertThat(store.getPromisedGeneration()).isEqualTo(7);
  }

  @Test
  void restoreFromMemoryIsRetriedAndAppliesEachEntryOnce() throws IOException {
    VoterStore store = openStore();
    Member member = Member.createAt(getAddress(0));
    MemberDirectory directory =
        store.createMember(member, GenerationHistory.createCluster("cluster"));
    LogPosition applied = directory.createPosition(1, 8);
    LogEntryProto entry =
        LogEntryProto.newBuilder()
            .setTerm(1)
            .setIndex(9)
            .setStateMachineLogEntry(
                StateMachineLogEntryProto.newBuilder()
                    .setLogData(ByteString.copyFrom(new byte[64])))
            .build();
    StateAdapter.Progress progress =
        new StateAdapter.Progress(applied, Configuration.of(List.of(member)));
    RaftCluster.CommandList state = new RaftCluster.CommandList(Duration.ZERO);
    Path blocked = Files.createFile(Path.of(directory.path() + "-restored"));
    store.loadLog(new CachedLog(directory, progress, applied, List.of(entry), 9), state);
    assertThat(store.getStoppedLogs()).isEmpty();
    Files.delete(blocked);
    store.retryFailures();
    assertThat(store.getStoppedLogs()).hasSize(1);
    MemberDirectory restored = store.getStoppedLogs().keySet().iterator().next();
    assertThat(StoredLog.readLog(restored, state).orElseThrow().last().index()).isEqualTo(9);
    assertThat(state.getCommandIds()).containsExactly(0L);
  }

  private VoterStore openStore() throws IOException {
    return new VoterStore(Files.createDirectories(cluster.getDirectory(0)), getAddress(0));
  }

  private void assertRebuildRefused() {
    assertThatThrownBy(() -> cluster.getNode(0).log().rebuildLog(false))
        .hasMessageContaining("cannot read their logs");
  }

  private void formAndStopCluster() {
    cluster.formCluster(VOTERS.length);
    cluster.commitCommands(5);
    waitUntil("redundancy is full", cluster::hasFullRedundancy);
    cluster.killNodes(VOTERS);
  }

  private void failReads(int index, String namePrefix) throws IOException {
    for (Path file : cluster.listFiles(index)) {
      if (file.getFileName().toString().startsWith(namePrefix)) {
        failReads(file);
      }
    }
  }

  private void failReads(Path path) throws IOException {
    hiddenFilesByPath.put(
        path, Files.move(path, root.resolve("hidden-" + hiddenFilesByPath.size())));
    Files.createSymbolicLink(path, path);
  }

  /** Replaces each link atomically, so that no retry finds a missing file. */
  private void resumeReads() throws IOException {
    for (Map.Entry<Path, Path> file : hiddenFilesByPath.entrySet()) {
      Path link = Files.createSymbolicLink(root.resolve("link"), file.getValue());
      Files.move(link, file.getKey(), StandardCopyOption.ATOMIC_MOVE);
    }
  }
}
