package io.deltaspan.consensus;

import static io.deltaspan.consensus.RaftCluster.getAddresses;
import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.consensus.VoterMethods.RaftMessage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A power loss persists any subset of the sectors of a write that was not synced. */
final class TornWriteTest {
  private static final int[] VOTERS = {0, 1, 2, 3, 4};
  private static final int SECTOR_BYTES = 512;

  private RaftCluster cluster;

  @BeforeEach
  void formCluster(@TempDir Path root) {
    cluster = new RaftCluster(root);
    cluster.disableCompaction();
    cluster.formCluster(5);
    cluster.commitCommands(30);
    cluster.awaitEqualStates(VOTERS);
    cluster.killNodes(VOTERS);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void clusterRecoversFromTornWritesAndTwoEmptyDisks() throws IOException {
    for (int index = 0; index < 3; index++) {
      StoppedLog log = new StoppedLog(index);
      log.appendCommands(8);
      log.writeSegment(log.syncedBytes / SECTOR_BYTES);
    }
    cluster.wipeDisk(3);
    cluster.wipeDisk(4);
    cluster.startNodes(VOTERS);
    cluster.assertNoCommandLost();
  }

  @Test
  void anyLostSectorOfTheLastWriteEndsTheLog() throws IOException {
    StoppedLog log = new StoppedLog(1);
    long syncedIndex = log.readSummary().last().index();
    log.appendCommands(8);
    for (int sector = log.syncedBytes / SECTOR_BYTES; sector < log.countSectors(); sector++) {
      log.writeSegment(sector);
      assertThat(log.readSummary().damaged()).as("sector %d", sector).isFalse();
      assertThat(log.readSummary().last().index()).isBetween(syncedIndex, syncedIndex + 7);
    }
  }

  @Test
  void gapBeforeMoreEntriesThanOneWriteHasIsDamage() throws IOException {
    StoppedLog log = new StoppedLog(1);
    log.appendCommands(SegmentFile.MAX_UNSYNCED_ENTRY_COUNT);
    log.writeSegment(log.syncedBytes / SECTOR_BYTES);
    assertThat(log.readSummary().damaged()).isFalse();
    log.appendCommands(1);
    log.writeSegment(log.syncedBytes / SECTOR_BYTES);
    assertThat(log.readSummary().damaged()).isTrue();
  }

  @Test
  void zeroedSectorBeforeTheMarkIsDamage() throws IOException {
    StoppedLog log = new StoppedLog(1);
    log.appendCommands(8);
    log.syncedBytes = 0;
    log.writeSegment(log.countSectors() / 4);
    assertThat(log.readSummary().damaged()).isTrue();
  }

  /** A follower that lags receives an entry and its commit in one write. */
  @Test
  void tornLogWithALaterCommitCountsIfAnotherLogHasIt() throws IOException {
    // A voter that has all commands may lack the later entry of an election.
    List<Integer> indexes = new ArrayList<>(List.of(0, 1, 2, 3, 4));
    Map<Integer, LogPosition> lastPositions = new HashMap<>();
    for (int index : VOTERS) {
      lastPositions.put(index, new StoppedLog(index).readSummary().last());
    }
    indexes.sort(Comparator.comparing(lastPositions::get));
    cluster.wipeDisk(indexes.get(0));
    cluster.wipeDisk(indexes.get(1));
    zeroSyncedSector(indexes.get(2), indexes.get(3));
    cluster.startNodes(VOTERS);
    cluster.assertNoCommandLost();
  }

  @Test
  void zeroedCommitsAfterTheMarkAreNotForgotten() throws IOException {
    zeroSyncedSector(VOTERS);
    cluster.startNodes(VOTERS);
    String expected = "the logs of " + getAddresses(VOTERS) + " are damaged";
    waitUntil(expected, () -> cluster.getNode(0).log().getRefusalReason().contains(expected));
    assertThat(cluster.findLeader()).isEmpty();
    assertThat(cluster.getNode(0).log().rebuildLog(true).logAddresses()).hasSize(5);
  }

  /** The power fails before the commit marks, or any log, have recorded the last commit. */
  @ParameterizedTest
  @ValueSource(ints = {0, 8})
  void zeroedCommitThatNoLogRecordsIsNotForgotten(int laterEntryCount) throws IOException {
    for (int index : VOTERS) {
      StoppedLog log = new StoppedLog(index);
      new CommitMark(log.directory).createFile();
      while (!log.entries.getLast().hasStateMachineLogEntry()) {
        log.entries.removeLast();
      }
      int commandSector = (log.encodeEntries().length - Integer.BYTES) / SECTOR_BYTES;
      log.appendCommands(laterEntryCount);
      log.syncedBytes = 0;
      log.writeSegment(commandSector);
    }
    cluster.startNodes(VOTERS);
    cluster.assertRefusal(0, "are damaged");
  }

  private void appendUnreplicatedEntries(int index) throws IOException {
    StoppedLog log = new StoppedLog(index);
    log.appendCommands(8);
    Files.write(log.segment, log.encodeEntries());
  }

  @Test
  void recoversBesideAVoterThatAloneHasTheLastWriteAndCannotConnect() throws IOException {
    appendUnreplicatedEntries(2);
    cluster.network.failCallsFrom(RaftCluster.getAddress(2));
    cluster.startNodes(2, 0, 1, 3, 4);
    cluster.assertNoCommandLost();
  }

  @Test
  void recoversBesideAVoterThatAloneHasTheLastConfigurationAndCannotConnect() throws IOException {
    StoppedLog log = new StoppedLog(2);
    List<Member> members = log.readSummary().configuration().members();
    log.appendConfiguration(members, members.subList(1, 5));
    Files.write(log.segment, log.encodeEntries());
    cluster.network.failCallsFrom(RaftCluster.getAddress(2));
    cluster.startNodes(2, 0, 1, 3, 4);
    cluster.assertNoCommandLost();
  }

  /** The three other disks look the same if one of them was rolled back before a commit. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void votersWithLongerUnusableLogsCountAsAbsent(boolean isMoved) throws IOException {
    for (int index : List.of(3, 4)) {
      StoppedLog log = new StoppedLog(index);
      log.appendCommands(8);
      if (isMoved) {
        Files.write(log.segment, log.encodeEntries());
      } else {
        CommitMark.createSyncMark(log.directory).advanceIndex(log.entries.getLast().getIndex());
      }
    }
    if (isMoved) {
      cluster.swapDisks(3, 4);
    }
    cluster.startNodes(VOTERS);
    cluster.assertRefusal(0, "[host3:7000, host4:7000] count as absent");
    if (isMoved) {
      assertThat(cluster.getNode(0).log().rebuildLog(true).sourceAddress())
          .isIn(getAddresses(3, 4));
    }
    cluster.acceptAbsentVoters(0);
    cluster.assertNoCommandLost();
  }

  @Test
  void recoversWithoutAVoterThatAloneHasTheLastWriteAndCannotReplayIt() throws IOException {
    appendUnreplicatedEntries(2);
    cluster.startNodes(2);
    cluster.getNode(2).state().failsRestores = true;
    cluster.startNodes(0, 1, 3, 4);
    cluster.assertNoCommandLost();
  }

  @Test
  void recoversBesideAnUnwritableVoterThatAloneHasTheLastWrite() throws IOException {
    appendUnreplicatedEntries(2);
    cluster.blockPromise(2);
    cluster.startNodes(2, 0, 1, 3, 4);
    cluster.assertNoCommandLost();
  }

  @Test
  void logWhoseAcknowledgedEntriesALeaderReplacedIsNotDamaged() throws IOException {
    cluster.startNodes(VOTERS);
    cluster.awaitVoters(VOTERS);
    cluster.killNodes(0, 2, 3, 4);
    waitUntil("node 1 has no leader", () -> !cluster.surveyNode(1).server().leaderActive());
    LogSummary base = cluster.surveyNode(1).logs().getFirst();
    sendEntries(base, base.last().term() + 100, 40);
    sendEntries(base, base.last().term() + 200, 1);
    cluster.killNodes(1);

    LogSummary log = new StoppedLog(1).readSummary();
    assertThat(log.last().index()).isEqualTo(base.last().index() + 1);
    assertThat(log.damaged()).isFalse();
  }

  /** As the leader of {@code term}, makes node 1 store entries directly after {@code base}. */
  private void sendEntries(LogSummary base, long term, int entryCount) throws IOException {
    LogPosition last = base.last();
    Member leader = base.configuration().findMember(RaftCluster.getAddress(0)).orElseThrow();
    AppendEntriesRequestProto.Builder request =
        AppendEntriesRequestProto.newBuilder().setLeaderTerm(term);
    request.getPreviousLogBuilder().setTerm(last.term()).setIndex(last.index());
    request
        .getServerRequestBuilder()
        .setRequestorId(ByteString.copyFromUtf8(leader.id()))
        .setReplyId(ByteString.copyFromUtf8(base.member().id()))
        .getRaftGroupIdBuilder()
        .setId(RatisTypes.GROUP_ID.toByteString());
    for (int offset = 1; offset <= entryCount; offset++) {
      request.addEntries(createEntry(term, last.index() + offset));
    }
    RaftMessage message =
        new RaftMessage(
            leader.address(),
            last.generation(),
            base.member().id(),
            EndpointRpc.APPEND_ENTRIES,
            request.build().toByteArray());
    byte[] reply =
        cluster
            .getNode(1)
            .endpoint()
            .call(base.member().address(), VoterMethods.RAFT, message, Duration.ofMinutes(1))
            .join();
    assertThat(AppendEntriesReplyProto.parseFrom(reply).getResult())
        .isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
  }

  private static LogEntryProto createEntry(long term, long index) {
    return LogEntryProto.newBuilder()
        .setTerm(term)
        .setIndex(index)
        .setStateMachineLogEntry(
            StateMachineLogEntryProto.newBuilder()
                .setClientId(ClientId.randomId().toByteString())
                .setLogData(ByteString.copyFromUtf8("%09d".formatted(index) + "x".repeat(291))))
        .build();
  }

  /** Also resets the marks, as if the voters had never acknowledged the entries. */
  private void zeroSyncedSector(int... indexes) throws IOException {
    for (int index : indexes) {
      StoppedLog log = new StoppedLog(index);
      new CommitMark(log.directory).createFile();
      CommitMark.createSyncMark(log.directory).createFile();
      log.syncedBytes = 0;
      log.writeSegment(log.countSectors() / 2);
    }
  }

  /** The open segment of a stopped voter, to which a test adds a write. */
  private final class StoppedLog {
    private final MemberDirectory directory;
    private final Path segment;
    private final List<LogEntryProto> entries = new ArrayList<>();
    private int syncedBytes;

    StoppedLog(int index) throws IOException {
      SegmentFile file =
          cluster.listFiles(index).stream()
              .flatMap(path -> SegmentFile.parseName(path).stream())
              .filter(candidate -> candidate.lastIndex() == Long.MAX_VALUE)
              .findFirst()
              .orElseThrow();
      segment = file.path();
      directory = MemberDirectory.openDirectory(segment.getParent().getParent().getParent());
      file.readEntries(entries::add);
      syncedBytes = encodeEntries().length;
    }

    void appendCommands(int commandCount) {
      for (int count = 0; count < commandCount; count++) {
        entries.add(createEntry(entries.getLast().getTerm(), entries.getLast().getIndex() + 1));
      }
    }

    void appendConfiguration(List<Member> members, List<Member> previousMembers) {
      appendCommands(1);
      LogEntryProto.Builder entry = entries.removeLast().toBuilder();
      entry
          .getConfigurationEntryBuilder()
          .addAllPeers(ProtoUtils.toRaftPeerProtos(RatisTypes.toPeers(members)))
          .addAllOldPeers(ProtoUtils.toRaftPeerProtos(RatisTypes.toPeers(previousMembers)));
      entries.add(entry.build());
    }

    int countSectors() throws IOException {
      return encodeEntries().length / SECTOR_BYTES;
    }

    /** Writes all entries, except for the bytes of {@code lostSector} that were not synced. */
    void writeSegment(int lostSector) throws IOException {
      byte[] entryBytes = encodeEntries();
      byte[] bytes = Arrays.copyOf(entryBytes, entryBytes.length + 4096);
      int start = lostSector * SECTOR_BYTES;
      Arrays.fill(bytes, Math.max(start, syncedBytes), start + SECTOR_BYTES, (byte) 0);
      Files.write(segment, bytes);
    }

    LogSummary readSummary() throws IOException {
      return StoredLog.readLog(directory, null).orElseThrow();
    }

    private byte[] encodeEntries() throws IOException {
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      output.write("RaftLog1".getBytes(StandardCharsets.US_ASCII));
      for (LogEntryProto entry : entries) {
        ByteArrayOutputStream frame = new ByteArrayOutputStream();
        entry.writeDelimitedTo(frame);
        CRC32C checksum = new CRC32C();
        checksum.update(frame.toByteArray());
        frame.writeTo(output);
        output.write(ByteBuffer.allocate(Integer.BYTES).putInt((int) checksum.getValue()).array());
      }
      return output.toByteArray();
    }
  }
}
