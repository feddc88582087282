package io.deltaspan.consensus;

import io.deltaspan.common.PageCache;
import io.deltaspan.common.StallDetector;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.MD5FileUtil;
import org.apache.ratis.util.function.CheckedConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks that a restart would find every entry that a running member has flushed. Ratis never reads
 * its files again, and keeps writing to one that was deleted or replaced. A check reads only the
 * files that changed since the previous one; a periodic pass reads them all from the device.
 */
final class LogScrubber {
  /** The indexes of the entries in a file, as read while it had {@code attributes}. */
  private record VerifiedFile(Map<String, Object> attributes, LongSummaryStatistics indexes) {}

  private static final Logger LOG = LoggerFactory.getLogger(LogScrubber.class);
  private static final int MIN_CHECKS_PER_PASS = 10;
  private static final long PASS_BYTES_PER_CHECK = 4 << 20;
  private static final String TERM_PREFIX = "term=";
  private static final int MAX_ATTEMPT_COUNT = 10;
  private static final int CONFIRMING_FAILURE_COUNT = 3;

  private final MemberDirectory directory;
  private final RaftServer.Division division;
  private final StateAdapter adapter;
  private final EndpointRpc rpc;
  private final LogSettings settings;
  private final StallDetector stalls;
  private final CommitMark commitMark;
  private final Map<Path, VerifiedFile> verifiedFiles = new ConcurrentHashMap<>();

  /** Damage closes {@code rpc}, which ends the member. */
  LogScrubber(
      MemberDirectory directory,
      RaftServer.Division division,
      StateAdapter adapter,
      EndpointRpc rpc,
      LogSettings settings,
      StallDetector stalls,
      CommitMark commitMark) {
    this.stalls = stalls;
    this.commitMark = commitMark;
    this.directory = directory;
    this.division = division;
    this.adapter = adapter;
    this.rpc = rpc;
    this.settings = settings;
  }

  /** Checks the files once per election timeout until the member ends. */
  void runChecks() {
    long checkCount = 0;
    long storedIndex = 0;
    while (!rpc.isClosed()) {
      LockSupport.parkNanos(settings.electionTimeout().toNanos());
      try {
        long snapshotBytes = adapter.measureSnapshotBytes();
        boolean isPass = ++checkCount >= MIN_CHECKS_PER_PASS + snapshotBytes / PASS_BYTES_PER_CHECK;
        checkCount = isPass ? 0 : checkCount;
        // The mark lags by one check, so that a copy of a running voter's files is consistent.
        commitMark.tryAdvanceIndex(storedIndex);
        storedIndex = getStoredCommitIndex();
        checkFiles(isPass);
      } catch (OutOfMemoryError _) {
        // A job has exhausted the heap; the next check starts again.
      }
    }
  }

  /** Returns the index of the last entry that is both flushed and committed. */
  long getStoredCommitIndex() {
    return Math.min(
        division.getRaftLog().getFlushIndex(), division.getRaftLog().getLastCommittedIndex());
  }

  /** Returns whether the files are complete. They change meanwhile, so a failure must repeat. */
  boolean checkFiles(boolean rereadsAll) {
    int failureCount = 0;
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && !rpc.isClosed(); attempt++) {
      List<Path> names = listNames();
      try (var _ = stalls.startOperation()) {
        if (rereadsAll) {
          directory.evictIdentity();
          directory.checkMarksReadable();
          names.forEach(PageCache::evictFile);
        }
        verifyFiles(rereadsAll);
        return true;
      } catch (IOException | RuntimeException failure) {
        // A write in the same clock tick as the last read leaves a segment's attributes unchanged.
        verifiedFiles.keySet().removeIf(file -> file.startsWith(directory.getSegmentDirectory()));
        failureCount = names.equals(listNames()) ? failureCount + 1 : 0;
        if (failureCount == CONFIRMING_FAILURE_COUNT && !rpc.isClosed()) {
          rpc.close();
          LOG.warn(
              "the Raft files in {} are damaged, so this voter does not count until it has a new log: {}",
              directory.path(),
              failure.toString());
        }
        LockSupport.parkNanos(settings.getPollInterval().toNanos() / 3);
      }
    }
    return false;
  }

  private void verifyFiles(boolean rereadsAll) throws IOException {
    long flushIndex = division.getRaftLog().getFlushIndex();
    SnapshotInfo expected = adapter.getLatestSnapshot();
    require(
        MemberDirectory.openDirectory(directory.path()).equals(directory),
        "the identity is another member's");
    verifyTerm();
    StoredLog.Snapshot snapshot = StoredLog.findSnapshot(directory).orElse(null);
    if (snapshot == null) {
      require(expected == null, "the snapshot is missing");
      return;
    }
    verifySnapshot(snapshot, expected, rereadsAll);

    Set<Path> files = new HashSet<>(Set.of(snapshot.file()));
    long lastIndex = snapshot.position().index();
    for (SegmentFile segment : StoredLog.listSegments(directory, snapshot)) {
      LongSummaryStatistics indexes =
          verifyFile(
              segment.path(),
              rereadsAll,
              read -> segment.readEntries(entry -> read.accept(entry.getIndex())));
      require(
          indexes.getCount() == 0 || indexes.getMin() <= lastIndex + 1,
          "entry " + (lastIndex + 1) + " is missing");
      lastIndex = Math.max(lastIndex, indexes.getMax());
      files.add(segment.path());
    }
    require(lastIndex >= flushIndex, "the log ends at entry " + lastIndex + ", not " + flushIndex);
    verifiedFiles.keySet().retainAll(files);
  }

  private void verifyTerm() throws IOException {
    long term = division.getRaftStorage().getMetadataFile().getMetadata().getTerm();
    Path file = directory.getSegmentDirectory().resolve("raft-meta");
    // Ratis replaces the file before it updates its copy of the term.
    require(
        Files.readAllLines(file).stream()
            .filter(line -> line.startsWith(TERM_PREFIX))
            .anyMatch(line -> Long.parseLong(line.substring(TERM_PREFIX.length())) >= term),
        file + " lacks term " + term);
  }

  private void verifySnapshot(
      StoredLog.Snapshot snapshot, @Nullable SnapshotInfo expected, boolean rereads)
      throws IOException {
    verifyFile(
        snapshot.file(), rereads, _ -> CheckedFile.readFile(snapshot.file(), Configuration.class));
    if (expected != null && snapshot.position().index() <= expected.getIndex()) {
      require(snapshot.position().index() == expected.getIndex(), "the latest snapshot is missing");
      // Ratis stops purging the log if it cannot parse this file.
      require(
          Objects.equals(
              MD5FileUtil.readStoredMd5ForFile(snapshot.file().toFile()),
              expected.getFiles().getFirst().getFileDigest()),
          "the stored digest of " + snapshot.file() + " is wrong");
    }
  }

  private LongSummaryStatistics verifyFile(
      Path file, boolean rereads, CheckedConsumer<LongSummaryStatistics, IOException> reader)
      throws IOException {
    Map<String, Object> attributes = Files.readAttributes(file, "unix:ino,size,ctime");
    VerifiedFile verified = verifiedFiles.get(file);
    if (rereads || verified == null || !verified.attributes().equals(attributes)) {
      verified = new VerifiedFile(attributes, new LongSummaryStatistics());
      reader.accept(verified.indexes());
      verifiedFiles.put(file, verified);
    }
    return verified.indexes();
  }

  private List<Path> listNames() {
    try (var _ = stalls.startOperation()) {
      List<Path> names =
          new ArrayList<>(MemberDirectory.listFiles(directory.getSegmentDirectory()));
      names.addAll(MemberDirectory.listFiles(directory.getSnapshotDirectory()));
      return names;
    } catch (IOException | UncheckedIOException _) {
      return List.of();
    }
  }

  private static void require(boolean condition, String damage) throws IOException {
    if (!condition) {
      throw new IOException(damage);
    }
  }
}
