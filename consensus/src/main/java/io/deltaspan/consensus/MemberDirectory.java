package io.deltaspan.consensus;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.deltaspan.common.DurableFiles;
import io.deltaspan.common.PageCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of one member in one generation. Ratis owns the subdirectory of its group.
 *
 * @param committed present if the log was restored from memory: its snapshot then includes the
 *     uncommitted entries, and this is the last committed one
 */
record MemberDirectory(
    Path path, Member member, GenerationHistory history, @Nullable LogPosition committed) {
  /** Every generation uses this Ratis group id; {@link VoterHost} separates their messages. */
  static final UUID GROUP_ID = new UUID(0, 1);

  static final String DETACHED_FILE = "detached";
  private static final String IDENTITY_FILE = "identity";

  private record Identity(
      Member member,
      @JsonProperty("lineage") GenerationHistory history,
      @Nullable LogPosition committed) {}

  void createDirectory() throws IOException {
    DurableFiles.createDirectories(getSnapshotDirectory());
    CheckedFile.writeFile(path.resolve(IDENTITY_FILE), new Identity(member, history, committed));
  }

  static MemberDirectory openDirectory(Path path) throws IOException {
    Identity identity = CheckedFile.readFile(path.resolve(IDENTITY_FILE), Identity.class);
    return new MemberDirectory(path, identity.member(), identity.history(), identity.committed());
  }

  /** Makes the next {@link #openDirectory} read from the device. */
  void evictIdentity() {
    PageCache.evictFile(path.resolve(IDENTITY_FILE));
  }

  /** Reads the files that a restart may lack, but must be able to read if they exist. */
  void checkMarksReadable() throws IOException {
    for (String name : List.of(CommitMark.COMMIT_MARK_FILE, CommitMark.SYNC_MARK_FILE)) {
      PageCache.evictFile(path.resolve(name));
    }

    var _ = new CommitMark(this).readIndex();
    var _ = CommitMark.createSyncMark(this).readIndex();
  }

  /** Deletes the identity first, so that a crash cannot leave a readable part of a log. */
  static void deleteDirectory(Path path) throws IOException {
    Files.deleteIfExists(path.resolve(IDENTITY_FILE));
    DurableFiles.syncDirectory(path);
    try (Stream<Path> files = Files.walk(path)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }

  /** Returns the sorted entries of {@code directory}, or none if it does not exist. */
  static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (UncheckedIOException failure) {
      throw new IOException("cannot list " + directory, failure);
    }
  }

  Path getGroupDirectory() {
    return path.resolve(GROUP_ID.toString());
  }

  Path getSegmentDirectory() {
    return getGroupDirectory().resolve("current");
  }

  Path getSnapshotDirectory() {
    return getGroupDirectory().resolve("sm");
  }

  LogPosition createPosition(long term, long index) {
    return new LogPosition(history.computeGeneration(), term, index);
  }

  /** Starts the snapshot at {@code position}, under the name that Ratis expects. */
  CheckedFile.Writer createSnapshot(LogPosition position, Configuration configuration)
      throws IOException {
    return new CheckedFile.Writer(
        getSnapshotDirectory().resolve("snapshot." + position.term() + "_" + position.index()),
        configuration);
  }

  Path writeSnapshot(LogPosition position, Configuration configuration, ReplicatedState state)
      throws IOException {
    try (CheckedFile.Writer snapshot = createSnapshot(position, configuration)) {
      state.saveSnapshot(snapshot.getBody());
      return snapshot.commitFile();
    }
  }
}
