package io.deltaspan.consensus;

import static io.deltaspan.consensus.TestCluster.getAddresses;
import static io.deltaspan.consensus.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.testing.ExpectedFailure;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A power loss persists any subset of the sectors of a write that was not synced. */
final class TornWriteTest {
  private static final int[] VOTERS = {0, 1, 2, 3, 4};
  private static final int SECTOR_BYTES = 512;

  private TestCluster cluster;

  @BeforeEach
  void formCluster(@TempDir Path root) {
    cluster = new TestCluster(root);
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
    zeroSyncedSector(0, 1);
    cluster.wipeDisk(3);
    cluster.wipeDisk(4);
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
    assertThat(cluster.getNode(0).log().rebuildLog(true).complete()).isFalse();
  }

  /** The power fails before the marks, or any log, have recorded the last commit. */
  @Test
  @ExpectedFailure("the command at index")
  void zeroedCommitThatNoLogRecordsIsNotForgotten() throws IOException {
    for (int index : VOTERS) {
      StoppedLog log = new StoppedLog(index);
      new CommitMark(log.directory).createFile();
      while (!log.entries.getLast().hasStateMachineLogEntry()) {
        log.entries.removeLast();
      }
      int commandSector = (log.encodeEntries().length - Integer.BYTES) / SECTOR_BYTES;
      log.appendCommands(8);
      log.syncedBytes = 0;
      log.writeSegment(commandSector);
    }
    cluster.startNodes(VOTERS);
    if (cluster.electsLeader()) {
      cluster.assertNoCommandLost();
    }
  }

  /** Also resets the marks, whose writes a power loss can undo. */
  private void zeroSyncedSector(int... indexes) throws IOException {
    for (int index : indexes) {
      StoppedLog log = new StoppedLog(index);
      new CommitMark(log.directory).createFile();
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
        entries.add(
            LogEntryProto.newBuilder()
                .setTerm(entries.getLast().getTerm())
                .setIndex(entries.getLast().getIndex() + 1)
                .setStateMachineLogEntry(
                    StateMachineLogEntryProto.newBuilder()
                        .setLogData(ByteString.copyFromUtf8("x".repeat(300))))
                .build());
      }
    }

    int countSectors() throws IOException {
      return encodeEntries().length / SECTOR_BYTES;
    }

    /** Writes all entries, except for the bytes of {@code lostSector} that were not synced. */
    void writeSegment(int lostSector) throws IOException {
      byte[] bytes = encodeEntries();
      int start = lostSector * SECTOR_BYTES;
      Arrays.fill(bytes, Math.max(start, syncedBytes), start + SECTOR_BYTES, (byte) 0);
      Files.write(segment, Arrays.copyOf(bytes, bytes.length + 4096));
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
