package io.deltaspan.consensus;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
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

  private StoredLog(MemberDirectory directory, Snapshot snapshot, @Nullable ReplicatedState state)
      throws IOException {
    this.directory = directory;
    this.state = state;
    configuration =
        CheckedFile.readFile(
            snapshot.file(), Configuration.class, state == null ? _ -> {} : state::restoreSnapshot);
    last = snapshot.position();
    commitIndex = last.index();
    termsByFirstIndex.put(last.index(), last.term());
  }

  /**
   * Verifies and summarizes the log, and applies all of it to {@code state} if that is present.
   * Returns nothing if the member never received its first snapshot.
   */
  static Optional<LogSummary> readLog(MemberDirectory directory, @Nullable ReplicatedState state)
      throws IOException {
    Snapshot snapshot = findSnapshot(directory).orElse(null);
    if (snapshot == null) {
      return Optional.empty();
    }
    StoredLog log = new StoredLog(directory, snapshot, state);
    List<LogSegmentPath> segments = listSegments(directory, snapshot);
    for (LogSegmentPath segment : segments) {
      readSegment(segment, segment.equals(segments.getLast()), log::appendEntry);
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
  static List<LogSegmentPath> listSegments(MemberDirectory directory, Snapshot snapshot)
      throws IOException {
    return MemberDirectory.listFiles(directory.getSegmentDirectory()).stream()
        // Matching deletes an empty segment, which a running server may have just created.
        .filter(file -> file.toFile().length() > 0)
        .map(LogSegmentPath::matchLogSegment)
        .filter(Objects::nonNull)
        .filter(segment -> !endsBefore(segment.getPath(), snapshot.position().index() + 1))
        .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
        .toList();
  }

  /** A closed segment is named {@code log_FIRST-LAST}. */
  private static boolean endsBefore(Path segment, long index) {
    String[] bounds = String.valueOf(segment.getFileName()).split("-", -1);
    return bounds.length == 2 && Long.parseLong(bounds[1]) < index;
  }

  /** A power loss can leave a partial write at the end of the last segment, which is ignored. */
  static void readSegment(LogSegmentPath segment, boolean isLast, Consumer<LogEntryProto> consumer)
      throws IOException {
    AtomicBoolean consuming = new AtomicBoolean();
    try {
      LogSegment.readSegmentFile(
          segment.getPath().toFile(),
          segment.getStartEnd(),
          RatisTypes.MAX_ENTRY_SIZE,
          isLast ? CorruptionPolicy.WARN_AND_RETURN : CorruptionPolicy.EXCEPTION,
          null,
          entry -> {
            consuming.set(true);
            consumer.accept(entry);
            consuming.set(false);
          });
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    } catch (RuntimeException failure) {
      if (consuming.get()) {
        throw failure;
      }
      throw new IOException("malformed segment " + segment.getPath(), failure);
    }
  }

  /** Keeps the entries that continue the snapshot; others predate an installed snapshot. */
  private void appendEntry(LogEntryProto entry) {
    if (ended || entry.getIndex() <= last.index()) {
      return;
    }
    if (entry.getIndex() > last.index() + 1) {
      throw new UncheckedIOException(
          new IOException("entry " + entry.getIndex() + " does not follow " + last));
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

  private LogSummary summarize() {
    long commitTerm = Objects.requireNonNull(termsByFirstIndex.floorEntry(commitIndex)).getValue();
    // A generation's first snapshot is only a proposal until a later entry commits.
    LogPosition committed =
        commitIndex > directory.lineage().computeStart().index()
            ? directory.createPosition(commitTerm, commitIndex)
            : LogPosition.ORIGIN;
    return new LogSummary(
        directory.member(),
        directory.lineage(),
        last,
        Objects.requireNonNullElse(directory.committed(), committed),
        configuration);
  }
}
