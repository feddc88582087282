package io.deltaspan.consensus;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;

/** The snapshot and the later entries of a member, read without starting a server. */
final class StoredLog {
  private final MemberDirectory directory;
  private final LogPosition snapshotPosition;
  private final CheckedFile<Configuration> snapshot;
  private final List<LogEntryProto> entries = new ArrayList<>();

  private StoredLog(MemberDirectory directory, Path snapshotFile) throws IOException {
    this.directory = directory;
    this.snapshotPosition = parsePosition(directory, snapshotFile);
    this.snapshot = CheckedFile.readFile(snapshotFile, Configuration.class);
  }

  /** Returns the log, or nothing if the member never received its first snapshot. */
  static Optional<StoredLog> readLog(MemberDirectory directory) throws IOException {
    Optional<Path> snapshotFile =
        MemberDirectory.listFiles(directory.getSnapshotDirectory()).stream()
            .filter(
                file ->
                    SimpleStateMachineStorage.SNAPSHOT_REGEX
                        .matcher(String.valueOf(file.getFileName()))
                        .matches())
            .max(Comparator.comparing(file -> parsePosition(directory, file)));
    if (snapshotFile.isEmpty()) {
      return Optional.empty();
    }
    StoredLog log = new StoredLog(directory, snapshotFile.get());
    log.appendEntries(readSegments(directory));
    return Optional.of(log);
  }

  LogSummary summarize() {
    Configuration configuration = snapshot.header();
    long commitIndex = snapshotPosition.index();
    for (LogEntryProto entry : entries) {
      if (entry.hasConfigurationEntry()) {
        configuration = RatisTypes.toConfiguration(entry.getConfigurationEntry());
      } else if (entry.hasMetadataEntry()) {
        commitIndex = Math.max(commitIndex, entry.getMetadataEntry().getCommitIndex());
      }
    }
    // A generation's first snapshot is only a proposal until a later entry commits.
    LogPosition committed =
        commitIndex > directory.lineage().computeStart().index()
            ? getPosition(commitIndex)
            : LogPosition.ORIGIN;
    return new LogSummary(
        directory.member(), directory.lineage(), getLastPosition(), committed, configuration);
  }

  /** Applies the whole log to {@code state}, and returns the resulting snapshot. */
  byte[] replayLog(ReplicatedState state) throws IOException {
    state.restoreSnapshot(new ByteArrayInputStream(snapshot.body()));
    for (LogEntryProto entry : entries) {
      if (entry.hasStateMachineLogEntry()) {
        RatisTypes.applyEntry(entry, state);
      }
    }
    return saveState(state);
  }

  static byte[] saveState(ReplicatedState state) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    state.saveSnapshot(output);
    return output.toByteArray();
  }

  /** Keeps the entries that continue the snapshot; others predate an installed snapshot. */
  private void appendEntries(List<LogEntryProto> storedEntries) throws IOException {
    for (LogEntryProto entry : storedEntries) {
      LogPosition last = getLastPosition();
      if (entry.getIndex() > last.index() + 1) {
        throw new IOException("entry " + entry.getIndex() + " does not follow " + last);
      }
      if (entry.getIndex() > last.index()) {
        if (entry.getTerm() < last.term()) {
          return;
        }
        entries.add(entry);
      }
    }
  }

  private LogPosition getLastPosition() {
    return getPosition(snapshotPosition.index() + entries.size());
  }

  private LogPosition getPosition(long index) {
    int offset = Math.toIntExact(index - snapshotPosition.index());
    return offset == 0
        ? snapshotPosition
        : directory.createPosition(entries.get(offset - 1).getTerm(), index);
  }

  private static List<LogEntryProto> readSegments(MemberDirectory directory) throws IOException {
    List<LogSegmentPath> segments =
        MemberDirectory.listFiles(directory.getSegmentDirectory()).stream()
            .map(LogSegmentPath::matchLogSegment)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
            .toList();
    List<LogEntryProto> entries = new ArrayList<>();
    for (int index = 0; index < segments.size(); index++) {
      // A power loss can leave a partial write at the end of the last segment.
      CorruptionPolicy policy =
          index == segments.size() - 1
              ? CorruptionPolicy.WARN_AND_RETURN
              : CorruptionPolicy.EXCEPTION;
      LogSegmentPath segment = segments.get(index);
      try {
        LogSegment.readSegmentFile(
            segment.getPath().toFile(),
            segment.getStartEnd(),
            RatisTypes.MAX_ENTRY_SIZE,
            policy,
            null,
            entries::add);
      } catch (RuntimeException failure) {
        throw new IOException("malformed segment " + segment.getPath(), failure);
      }
    }
    return entries;
  }

  private static LogPosition parsePosition(MemberDirectory directory, Path snapshotFile) {
    TermIndex position =
        SimpleStateMachineStorage.getTermIndexFromSnapshotFile(snapshotFile.toFile());
    return directory.createPosition(position.getTerm(), position.getIndex());
  }
}
