package io.deltaspan.consensus;

import io.deltaspan.common.DurableFiles;
import io.deltaspan.common.StallDetector;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Syncs the directories and files that Ratis creates or renames without syncing them, and keeps the
 * sync mark, which tells the loss of an acknowledged entry from a torn write.
 */
final class StorageSync {
  private static final Logger LOG = LoggerFactory.getLogger(StorageSync.class);

  private final MemberDirectory directory;
  private final StallDetector stalls;
  private final CommitMark syncMark;
  private final Runnable markFailureHandler;
  private List<Path> syncedSegmentNames = List.of();

  /** {@code markFailureHandler} must end the member, whose heartbeats acknowledge entries too. */
  StorageSync(MemberDirectory directory, StallDetector stalls, Runnable markFailureHandler) {
    this.markFailureHandler = markFailureHandler;
    this.stalls = stalls;
    this.directory = directory;
    syncMark = CommitMark.createSyncMark(directory);
  }

  /** Precedes the acknowledgement of the flushed entries up to {@code index}. */
  void markEntries(long index) throws IOException {
    syncSegmentNames();
    try (var _ = stalls.startOperation()) {
      syncMark.advanceIndex(index);
    } catch (IOException failure) {
      reportMarkFailure(failure);
      throw failure;
    }
  }

  /** Precedes the removal of the entries after {@code index}. */
  void unmarkEntriesAfter(long index) throws IOException {
    try (var _ = stalls.startOperation()) {
      syncMark.lowerIndex(index);
    } catch (IOException failure) {
      reportMarkFailure(failure);
      throw failure;
    }
  }

  private void reportMarkFailure(IOException failure) {
    markFailureHandler.run();
    LOG.warn(
        "cannot write the sync mark in {}, so this voter does not count until it has a new log: {}",
        directory.path(),
        failure.toString());
  }

  /** Syncs the segment directory if its listing changed. It precedes every acknowledgement. */
  synchronized void syncSegmentNames() throws IOException {
    try (var _ = stalls.startOperation()) {
      List<Path> names = MemberDirectory.listFiles(directory.getSegmentDirectory());
      if (!names.equals(syncedSegmentNames)) {
        DurableFiles.syncDirectory(directory.getSegmentDirectory());
        syncedSegmentNames = names;
      }
    }
  }

  /** Syncs received snapshot files, before Ratis publishes them and purges the log. */
  void syncReceivedSnapshots() throws IOException {
    for (Path received : MemberDirectory.listFiles(directory.getGroupDirectory().resolve("tmp"))) {
      for (Path file : MemberDirectory.listFiles(received)) {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
          channel.force(true);
        }
      }
      DurableFiles.syncDirectory(received);
    }
  }

  /** Syncs the rename that publishes a received snapshot. */
  void syncSnapshotNames() throws IOException {
    DurableFiles.syncDirectory(directory.getGroupDirectory());
  }
}
