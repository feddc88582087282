package io.deltaspan.consensus;

import static io.deltaspan.consensus.RaftCluster.getAddresses;
import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.testing.TestDevice;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Voters whose disks are damaged, hung or rolled back to the bootstrap. */
final class VoterDiskFaultTest {
  private static final int[] VOTERS = {0, 1, 2, 3, 4};

  private RaftCluster cluster;

  @BeforeEach
  void createCluster(@TempDir Path root) {
    cluster = new RaftCluster(root);
    cluster.disableCompaction();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void scrubberRereadsTheLogFromTheDevice() throws Exception {
    formCluster();
    long passBytes = TestDevice.measureDirectRead(findFile(1, "log_inprogress"));
    long expectedBytes = TestDevice.countReadBytes("voter-scrubber") + VOTERS.length * passBytes;
    waitUntil(
        "the segments are read",
        () -> TestDevice.countReadBytes("voter-scrubber") >= expectedBytes);
  }

  /** One flipped bit or any lost suffix makes a log damaged, or leaves it all its commits. */
  @Test
  void noDamageToAStoppedLogPassesForAShorterLog() throws IOException {
    formCluster();
    waitUntil("redundancy is full", cluster::hasFullRedundancy);
    cluster.killNodes(VOTERS);
    Path segment = findFile(1, "log_inprogress");
    Path markFile = findFile(1, "commit-mark");
    MemberDirectory directory = MemberDirectory.openDirectory(markFile.getParent());
    byte[] bytes = readEntryBytes(segment);
    List<Long> commandIds = replayLog(directory);
    assertThat(commandIds).hasSizeGreaterThanOrEqualTo(5);
    for (int offset = 0; offset < bytes.length; offset += 7) {
      Files.write(segment, Arrays.copyOf(Arrays.copyOf(bytes, offset), bytes.length));
      assertThat(replayLog(directory)).as("zeros from offset %d", offset).isIn(null, commandIds);
    }

    // The logs of earlier releases have no mark, and only later entries show the damage.
    Files.delete(markFile);
    for (int offset = 0; offset < bytes.length / 2; offset += 3) {
      bytes[offset] ^= (byte) (1 << offset % 8);
      Files.write(segment, bytes);
      assertThat(replayLog(directory)).as("a flipped bit at offset %d", offset).isNull();
      bytes[offset] ^= (byte) (1 << offset % 8);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void damagedLogsDoNotCountInARecovery(int damagedCount) throws IOException {
    formCluster();
    cluster.killNodes(VOTERS);
    for (int index = 0; index < damagedCount; index++) {
      Path segment = findFile(index, "log_inprogress");
      byte[] bytes = readEntryBytes(segment);
      bytes[bytes.length - 300] ^= 1;
      Files.write(segment, bytes);
    }
    cluster.startNodes(VOTERS);
    if (damagedCount == 2) {
      cluster.awaitVoters(VOTERS);
      cluster.assertNoCommandLost();
      return;
    }
    cluster.awaitRefusal(0, "the logs of " + getAddresses(VOTERS) + " are damaged");
    assertThat(cluster.findLeader()).isEmpty();
    cluster.getNode(0).log().rebuildLog(false);
    assertThat(cluster.awaitLeader().state().isRebuilt()).isTrue();
  }

  /**
   * Ratis deletes an empty open segment while it parses the name, and logs errors after a rename.
   */
  @Test
  void readingSegmentsChangesNoFile(@TempDir Path directory) throws IOException {
    Path empty = Files.createFile(directory.resolve("log_inprogress_7"));
    assertThat(SegmentFile.parseName(empty).orElseThrow().readEntries(_ -> {})).isEmpty();
    assertThat(empty).exists();
  }

  @Test
  void removesOnlyThePaddingOfASegment() throws IOException {
    formCluster();
    cluster.killNodes(VOTERS);
    Path file = findFile(1, "log_inprogress");
    SegmentFile segment = SegmentFile.parseName(file).orElseThrow();
    byte[] bytes = readEntryBytes(file);
    byte[] padded = Arrays.copyOf(bytes, bytes.length + 10_000);
    MemberDirectory directory = MemberDirectory.openDirectory(findFile(1, "identity").getParent());
    List<Long> expected = replayLog(directory);
    Files.write(file, padded);
    segment.removePadding();
    assertThat(Files.size(file)).isLessThanOrEqualTo(bytes.length);
    assertThat(replayLog(directory)).isNotEmpty().isEqualTo(expected);

    padded[bytes.length / 2] ^= 1;
    Files.write(file, padded);
    segment.removePadding();
    assertThat(file).hasBinaryContent(padded);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberThatCannotWriteItsSyncMarkAcknowledgesNothing(boolean isLeader) throws IOException {
    formCluster();
    int leader = cluster.awaitLeader().index();
    int index = isLeader ? leader : (leader + 1) % VOTERS.length;
    cluster.killNodes((leader + 2) % VOTERS.length, (leader + 3) % VOTERS.length);
    Files.delete(findFile(index, CommitMark.SYNC_MARK_FILE));
    cluster.commitCommands(1);
    cluster.killNodes(VOTERS);
    assertThat(cluster.listFiles(index)).anyMatch(file -> file.endsWith(CommitMark.SYNC_MARK_FILE));
    cluster.startNodes(VOTERS);
    cluster.assertNoCommandLost();
  }

  @Test
  void leaderWithAHungDiskIsReplacedAndRejoins() throws Exception {
    formCluster();
    int leader = cluster.awaitLeader().index();
    try (var _ = TestDevice.hangFile(findFile(leader, "promise"))) {
      waitUntil(
          "only another voter leads",
          () -> !cluster.leadingNodes.contains(leader) && !cluster.leadingNodes.isEmpty());
      cluster.commitCommands(1);
    }
    cluster.awaitVoters(VOTERS);
    cluster.assertNoCommandLost();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void diskFromTheBootstrapFormsNoSecondCluster(boolean hasLog) throws IOException {
    RatisLog.formatCluster(cluster.getDirectory(0));
    if (hasLog) {
      cluster.startNodes(0);
      cluster.commitCommands(1);
      cluster.killNodes(0);
    }
    Path backup = cluster.backUpDisk(0);
    formCluster();
    cluster.killNodes(VOTERS);
    cluster.restoreDisk(0, backup);
    cluster.setSeeds(1, 5);
    cluster.startNodes(0);
    cluster.awaitRefusal(0, "the first voter waits until 2 of the nodes");

    // This node has no log, but remembers the voters.
    cluster.knownVoters.put(5, getAddresses(VOTERS));
    cluster.startNodes(5);
    cluster.awaitRefusal(0, "host5:7000 belongs to a cluster");
    assertThat(cluster.findLeader()).isEmpty();

    cluster.startNodes(1, 2, 3, 4);
    cluster.awaitVoters(VOTERS);
    cluster.assertNoCommandLost();
  }

  @Test
  void recoversBesideAVoterThatCannotBeSealedAndAnAbsentOne() throws IOException {
    formCluster();
    cluster.killNodes(3);
    cluster.commitCommands(1);
    cluster.killNodes(VOTERS);
    cluster.network.setDeliveryHook(
        (address, methodName) -> {
          if (methodName.equals(VoterMethods.SEAL.name())
              && address.equals(RaftCluster.getAddress(3))) {
            throw new DeltaspanException(ErrorCode.UNAVAILABLE, "injected failure");
          }
        });
    cluster.startNodes(0, 1, 2, 3);
    cluster.assertNoCommandLost();
  }

  /** Stops all voters, with commits that only node 4 still has. */
  private void rollBackAllButOneHolder() throws IOException {
    formCluster();
    List<Path> backups = List.of(cluster.backUpDisk(2), cluster.backUpDisk(3));
    cluster.killNodes(0, 1);
    cluster.commitCommands(5);
    cluster.killNodes(VOTERS);
    cluster.restoreDisk(2, backups.get(0));
    cluster.restoreDisk(3, backups.get(1));
  }

  @Test
  void recoversFromAVoterThatAloneHasACommitAndCannotConnect() throws IOException {
    rollBackAllButOneHolder();
    cluster.network.failCallsFrom(RaftCluster.getAddress(4));
    cluster.startNodes(4, 0, 1, 2, 3);
    cluster.assertNoCommandLost();
  }

  /** The state has one chunk or two, and the first exceeds the timeout of a call. */
  @ParameterizedTest
  @ValueSource(ints = {1_000_000, 1_100_000})
  void recoversFromAVoterThatAloneHasACommitAndASlowUplink(int stateBytes) throws IOException {
    rollBackAllButOneHolder();
    cluster.disallowAbsentVoters();
    cluster.network.limitUplink(RaftCluster.getAddress(4), 90_000);
    cluster.startNodes(4);
    cluster.getNode(4).state().paddingBytes = stateBytes;
    cluster.startNodes(0, 1, 2, 3);
    cluster.assertNoCommandLost();
  }

  @Test
  void recoversFromAnUnwritableVoterThatAloneHasACommit() throws IOException {
    rollBackAllButOneHolder();
    cluster.blockPromise(4);
    cluster.startNodes(4, 0, 1, 2, 3);
    cluster.assertNoCommandLost();
  }

  @Test
  void exactCopiesRecoverWhileOneVoterIsAbsent() throws IOException {
    formCluster();
    cluster.killNodes(VOTERS);
    for (int index : VOTERS) {
      cluster.restoreDisk(index, cluster.backUpDisk(index));
    }
    cluster.startNodes(0, 1, 2, 3);
    cluster.assertNoCommandLost();
  }

  @Test
  void refusedSoleVoterCanBeRebuilt() {
    RatisLog.formatCluster(cluster.getDirectory(0));
    cluster.startNodes(0);
    cluster.commitCommands(1);
    cluster.killNodes(0);
    cluster.setSeeds(1, 2, 3);
    cluster.startNodes(0);
    cluster.awaitRefusal(0, "the first voter waits");
    cluster.getNode(0).log().rebuildLog(false);
    cluster.assertNoCommandLost();
  }

  private void formCluster() {
    cluster.formCluster(5);
    cluster.commitCommands(5);
    cluster.awaitEqualStates(VOTERS);
  }

  /** Returns the commands of the log, or null if it is damaged. */
  private static List<Long> replayLog(MemberDirectory directory) throws IOException {
    RaftCluster.CommandList state = new RaftCluster.CommandList(Duration.ZERO);
    return StoredLog.readLog(directory, state).orElseThrow().damaged()
        ? null
        : state.getCommandIds();
  }

  /** Returns the segment without most of its padding. */
  private static byte[] readEntryBytes(Path segment) throws IOException {
    byte[] bytes = Files.readAllBytes(segment);
    int length = bytes.length;
    while (bytes[length - 1] == 0) {
      length--;
    }
    return Arrays.copyOf(bytes, length + Integer.BYTES);
  }

  private Path findFile(int index, String namePrefix) throws IOException {
    return cluster.listFiles(index).stream()
        .filter(file -> file.getFileName().toString().startsWith(namePrefix))
        .findFirst()
        .orElseThrow();
  }
}
