package io.deltaspan.consensus;

import io.deltaspan.common.PageCache;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.TreeMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.jspecify.annotations.Nullable;

/** The snapshot and the later entries of a member, streamed from its files without a server. */
final class StoredLog {
  /** The latest snapshot file of a member. */
  record Snapshot(Path file, LogPosition position) {}

  private final MemberDirectory directory;
  private final @Nullable ReplicatedState state;
  private final TreeMap<Long, Long> termsByFirstIndex = new TreeMap<>();
  private LogPosition last;
  private Configuration configuration;
  private long commitIndex;
  private boolean ended;

  /** The log is damaged unless it reaches this index. */
  private long requiredIndex;

  /** The last commit that the entries of a torn write record. It may be after {@link #last}. */
  private LogPosition laterCommit = LogPosition.ORIGIN;

  private StoredLog(MemberDirectory directory, Snapshot snapshot, @Nullable ReplicatedState state)
      throws IOException {
    this.directory = directory;
    this.state = state;
    long syncedIndex = CommitMark.createSyncMark(directory).readIndex();
    requiredIndex = Math.max(new CommitMark(directory).readIndex(), syncedIndex);
    PageCache.evictFile(snapshot.file());
    configuration =
        CheckedFile.readFile(
            snapshot.file(), Configuration.class, state == null ? _ -> {} : state::restoreSnapshot);
    last = snapshot.position();
    commitIndex = last.index();
    termsByFirstIndex.put(last.index(), last.term());
  }

  /**
   * Verifies and summarizes the log, and applies all of it to {@code state} if that is present.
   * Returns nothing if the member never received its first snapshot. A partial write at the end is
   * ignored; after other damage, the summary is that of the entries before it, and says so.
   */
  static Optional<LogSummary> readLog(MemberDirectory directory, @Nullable ReplicatedState state)
      throws IOException {
    Snapshot snapshot = findSnapshot(directory).orElse(null);
    if (snapshot == null) {
      return Optional.empty();
    }
    StoredLog log = new StoredLog(directory, snapshot, state);
    for (SegmentFile segment : listSegments(directory, snapshot)) {
      PageCache.evictFile(segment.path());
      segment.readEntries(log::appendEntry).ifPresent(log::recordGap);
    }
    return Optional.of(log.summarize());
  }

  static Optional<Snapshot> findSnapshot(MemberDirectory directory) throws IOException {
    return MemberDirectory.listFiles(directory.getSnapshotDirectory()).stream()
        .filter(
            file ->
                SimpleStateMachineStorage.SNAPSHOT_REGEX
                    .matcher(String.valueOf(file.getFileName()))
                    .matches())
        .map(
            file -> {
              TermIndex name =
                  SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile());
              return new Snapshot(file, directory.createPosition(name.getTerm(), name.getIndex()));
            })
        .max(Comparator.comparing(Snapshot::position));
  }

  /** Returns the segments that may have entries after {@code snapshot}, in order. */
  static List<SegmentFile> listSegments(MemberDirectory directory, Snapshot snapshot)
      throws IOException {
    return MemberDirectory.listFiles(directory.getSegmentDirectory()).stream()
        .flatMap(file -> SegmentFile.parseName(file).stream())
        .filter(segment -> segment.lastIndex() > snapshot.position().index())
        .sorted(
            Comparator.comparingLong(SegmentFile::firstIndex)
                .thenComparingLong(SegmentFile::lastIndex))
        .toList();
  }

  /** Keeps the entries that continue the snapshot; others predate an installed snapshot. */
  private void appendEntry(LogEntryProto entry) {
    if (ended || entry.getIndex() <= last.index()) {
      return;
    }
    if (entry.getIndex() > last.index() + 1) {
      requiredIndex = Math.max(requiredIndex, entry.getIndex());
      return;
    }
    if (entry.getTerm() < last.term()) {
      ended = true;
      return;
    }
    if (entry.getTerm() > last.term()) {
      termsByFirstIndex.put(entry.getIndex(), entry.getTerm());
    }
    last = directory.createPosition(entry.getTerm(), entry.getIndex());
    if (entry.hasConfigurationEntry()) {
      configuration = RatisTypes.toConfiguration(entry.getConfigurationEntry());
    } else if (entry.hasMetadataEntry()) {
      commitIndex = Math.max(commitIndex, entry.getMetadataEntry().getCommitIndex());
    } else if (entry.hasStateMachineLogEntry() && state != null) {
      RatisTypes.applyEntry(entry, state);
    }
  }

  private void recordGap(SegmentFile.Gap gap) {
    if (ended) {
      return;
    }
    TermIndex commit = gap.laterCommit();
    if (!gap.mayBeTorn() || gap.index() != last.index() + 1) {
      requiredIndex = Math.max(requiredIndex, gap.laterIndex());
    } else if (commit != null) {
      laterCommit = directory.createPosition(commit.getTerm(), commit.getIndex());
    }
  }

  private LogSummary summarize() throws IOException {
    long commitTerm = Objects.requireNonNull(termsByFirstIndex.floorEntry(commitIndex)).getValue();
    // A generation's first snapshot is only a proposal until a later entry commits.
    LogPosition committed =
        commitIndex > directory.history().computeStart().index()
            ? directory.createPosition(commitTerm, commitIndex)
            : LogPosition.ORIGIN;
    if (laterCommit.isAfter(committed)) {
      committed = laterCommit;
    }
    return new LogSummary(
        directory.member(),
        directory.history(),
        last,
        Objects.requireNonNullElse(directory.committed(), committed),
        configuration,
        last.index() < requiredIndex
            ? directory.createPosition(Math.max(last.term(), readCurrentTerm()), requiredIndex)
            : null);
  }

  /**
   * Returns the term that Ratis has stored, which no entry exceeds, or 0 if that is damaged too.
   */
  private long readCurrentTerm() {
    Properties metadata = new Properties();
    try (InputStream input =
        Files.newInputStream(directory.getSegmentDirectory().resolve("raft-meta"))) {
      metadata.load(input);
      return Long.parseLong(metadata.getProperty("term"));
    } catch (IOException | IllegalArgumentException _) {
      return 0;
    }
  }
}
