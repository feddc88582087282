package io.deltaspan.consensus;

import io.deltaspan.common.DurableFiles;
import io.deltaspan.common.FileStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * A node's consensus directory: its promise, the bootstrap marker and its member directories. An
 * I/O error proves nothing about a file, which stays unknown until {@link #retryFailures} reads it.
 */
final class VoterStore {
  /** A log whose only complete copy may be {@code state}, which is at {@code last}. */
  private record PendingRestore(
      CachedLog cached, StateAdapter.Progress last, ReplicatedState state) {}

  private static final Logger LOG = LoggerFactory.getLogger(VoterStore.class);
  private static final String BOOTSTRAP_FILE = "bootstrap";
  private static final String PROMISE_FILE = "promise";

  private static final String MEMBER_PREFIX = "member-";
  private static final Pattern MEMBER_NAME = Pattern.compile(MEMBER_PREFIX + "(\\d{1,18})-");
  private static final String RETAINED_PREFIX = "retained-";

  /** With a member directory's name, the marker that retains it if it cannot be moved. */
  private static final String UNUSED_PREFIX = "unused-";

  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(30);

  /** A retry blocks surveys, so the next one waits this many times as long as it took. */
  private static final int RETRY_DELAY_FACTOR = 10;

  private final Path root;
  private final String address;
  private final Map<MemberDirectory, LogSummary> stoppedLogs = new LinkedHashMap<>();
  private final Map<MemberDirectory, LogSummary> movedLogs = new LinkedHashMap<>();
  private final Map<MemberDirectory, LogSummary> detachedLogs = new LinkedHashMap<>();
  private final PromiseFile promise;
  private final Set<Path> unreadablePaths = new HashSet<>();

  /**
   * The logs that were unreadable when a later member was created, so they may conflict with it.
   */
  private final Set<Path> uncheckedPaths = new HashSet<>();

  private @Nullable MemberDirectory latestMember;
  private @Nullable PendingRestore pendingRestore;
  private boolean listed;
  private boolean hasBootstrapMarker;
  private long nextRetryNanos = System.nanoTime();

  /** Retries log their failures at a lower level. */
  private Level failureLevel = Level.WARN;

  /** Reads every log under {@code root}. A corrupt log counts as missing. */
  VoterStore(Path root, String address) {
    this.root = root;
    this.address = address;
    promise = new PromiseFile(root, PROMISE_FILE);

    loadRoot();
  }

  /** Reads the unknown promise, and the logs after the first successful listing. */
  private void loadRoot() {
    try {
      List<Path> files = MemberDirectory.listFiles(root);
      if (!listed) {
        hasBootstrapMarker = files.contains(root.resolve(BOOTSTRAP_FILE));
        selectMemberPaths(files).forEach(this::loadLog);
        listed = true;
      }
      promise.loadGeneration(files);
      replaceLostPromise(files);
    } catch (IOException failure) {
      LOG.atLevel(failureLevel).log("the read of {} will be retried: {}", root, failure.toString());
    }
  }

  /**
   * A promise precedes each log, so a lower one was damaged or deleted. It may have been for a
   * recovery that installed its generation only elsewhere, and a higher promise is always safe.
   */
  private void replaceLostPromise(List<Path> files) {
    long logGeneration =
        selectMemberPaths(files).stream()
            .mapToLong(path -> parseGeneration(path).orElse(0L))
            .max()
            .orElse(0);
    if (promise.getGeneration() < logGeneration) {
      promise.assumeGeneration(logGeneration + 1000 * RecoveryRules.MAX_GENERATION_JUMP);
    }
  }

  boolean needsRetry() {
    return !promise.isKnown() || !unreadablePaths.isEmpty() || pendingRestore != null;
  }

  /** Repeats the reads, and the restore from memory, that failed with an I/O error. */
  void retryFailures() {
    long startNanos = System.nanoTime();
    if (!needsRetry() || startNanos - nextRetryNanos < 0) {
      return;
    }
    failureLevel = Level.DEBUG;
    try {
      List.copyOf(unreadablePaths).forEach(this::loadLog);
      restoreLog();
      if (!promise.isKnown()) {
        loadRoot();
      }
    } finally {
      failureLevel = Level.WARN;
      long endNanos = System.nanoTime();
      nextRetryNanos =
          endNanos
              + Math.min(RETRY_DELAY_FACTOR * (endNanos - startNanos), MAX_RETRY_DELAY.toNanos());
    }
  }

  /** Returns whether an I/O error hides a log that may be later than all stopped logs. */
  boolean isLatestLogUnreadable() {
    return !listed
        || pendingRestore != null
        || !unreadablePaths.stream().allMatch(this::isSuperseded);
  }

  boolean hasUnreadableLogAfter(long generation) {
    return unreadablePaths.stream().anyMatch(path -> parseGeneration(path).orElse(0L) > generation);
  }

  private boolean isSuperseded(Path path) {
    long generation = parseGeneration(path).orElse(Long.MAX_VALUE);
    return stoppedLogs.keySet().stream()
        .anyMatch(
            directory ->
                directory.history().computeGeneration() > generation
                    || directory.path().equals(CachedLog.getRestoredPath(path)));
  }

  /** Writes the bootstrap marker, unless {@code root} has ever held a member. */
  static void markBootstrap(Path root) throws IOException {
    if (listMemberPaths(root).isEmpty() && !FileStatus.isPresent(root.resolve(PROMISE_FILE))) {
      DurableFiles.createDirectories(root);
      DurableFiles.writeFile(root.resolve(BOOTSTRAP_FILE));
    }
  }

  boolean isBootstrapPending() {
    return hasBootstrapMarker && stoppedLogs.isEmpty() && !needsRetry();
  }

  void clearBootstrap() throws IOException {
    if (Files.deleteIfExists(root.resolve(BOOTSTRAP_FILE))) {
      DurableFiles.syncDirectory(root);
    }
    hasBootstrapMarker = false;
  }

  long getPromisedGeneration() {
    return promise.getGeneration();
  }

  void promiseGeneration(long generation) throws IOException {
    if (!promise.isKnown()) {
      throw new IOException("cannot read " + root.resolve(PROMISE_FILE));
    }
    if (generation > promise.getGeneration()) {
      promise.writeGeneration(generation);
    }
  }

  /** Leaves the logs under {@code root} only to a rebuild, and cancels a bootstrap. */
  static void markDetached(Path root) throws IOException {
    for (Path path : listMemberPaths(root)) {
      DurableFiles.writeFile(path.resolve(MemberDirectory.DETACHED_FILE));
    }
    Files.deleteIfExists(root.resolve(BOOTSTRAP_FILE));
  }

  /** No server may run. */
  void detachLogs() throws IOException {
    markDetached(root);
    hasBootstrapMarker = false;
    for (Map<MemberDirectory, LogSummary> logs : List.of(stoppedLogs, movedLogs)) {
      detachedLogs.putAll(logs);
      logs.clear();
    }
  }

  /** Frees the padding of the stopped logs if the disk has less than {@code minFreeBytes}. */
  void removePaddingIfFull(long minFreeBytes) {
    if (root.toFile().getUsableSpace() >= minFreeBytes) {
      return;
    }
    for (MemberDirectory directory : stoppedLogs.keySet()) {
      try {
        for (Path file : MemberDirectory.listFiles(directory.getSegmentDirectory())) {
          SegmentFile segment = SegmentFile.parseName(file).orElse(null);
          if (segment != null && segment.lastIndex() == Long.MAX_VALUE) {
            segment.removePadding();
          }
        }
      } catch (IOException failure) {
        LOG.warn("cannot shorten the log in {}: {}", directory.path(), failure.toString());
      }
    }
  }

  void scrubPromise() {
    promise.scrubFile();
  }

  /** Returns the logs that only a rebuild may use: from another address, or damaged. */
  Map<MemberDirectory, LogSummary> getMovedLogs() {
    return Collections.unmodifiableMap(movedLogs);
  }

  Map<MemberDirectory, LogSummary> getDetachedLogs() {
    return Collections.unmodifiableMap(detachedLogs);
  }

  boolean hasLog() {
    return !stoppedLogs.isEmpty() || !movedLogs.isEmpty() || !detachedLogs.isEmpty();
  }

  Map<MemberDirectory, LogSummary> getStoppedLogs() {
    return Collections.unmodifiableMap(stoppedLogs);
  }

  MemberDirectory createMember(Member member, GenerationHistory history) throws IOException {
    deleteUnusedMember();
    if (!listed) {
      throw new IOException("cannot list " + root);
    }
    // A leader may add a node whose promise is unreadable, since that node accepts no seal.
    if (promise.isKnown()) {
      promiseGeneration(history.computeGeneration());
    }
    uncheckedPaths.addAll(unreadablePaths);
    Path path = root.resolve(MEMBER_PREFIX + history.computeGeneration() + "-" + member.id());
    MemberDirectory directory = new MemberDirectory(path, member, history, null);
    latestMember = directory;
    directory.createDirectory();
    RaftMember.formatStorage(directory);
    return directory;
  }

  /**
   * Keeps failed attempts from using up the blocks and inodes of a full disk. No server may run.
   */
  private void deleteUnusedMember() throws IOException {
    MemberDirectory directory = latestMember;
    latestMember = null;
    if (directory != null
        && Files.exists(directory.path())
        && StoredLog.findSnapshot(directory).isEmpty()) {
      MemberDirectory.deleteDirectory(directory.path());
    }
  }

  /** Reads the log at {@code path}, whose server has stopped; keeps it if it is not empty. */
  void loadLog(Path path) {
    forgetLog(path);
    try {
      MemberDirectory directory = MemberDirectory.openDirectory(path);
      boolean moved = !directory.member().address().equals(address);
      if (moved) {
        LOG.warn("the log in {} belongs to {}, not to {}", path, directory.member(), address);
      }
      LogSummary log = StoredLog.readLog(directory, null).orElse(null);
      if (log != null && log.damaged()) {
        LOG.warn(
            "the log in {} is damaged after entry {}, and does not count",
            path,
            log.last().index());
      }
      if (log != null && FileStatus.isPresent(path.resolve(MemberDirectory.DETACHED_FILE))) {
        detachedLogs.put(directory, log);
      } else if (log != null) {
        (moved || log.damaged() ? movedLogs : stoppedLogs).put(directory, log);
      }
    } catch (IOException failure) {
      if (CheckedFile.provesDamage(failure)) {
        LOG.warn("ignoring the log in {}: {}", path, failure.toString());
      } else {
        unreadablePaths.add(path);
        LOG.atLevel(failureLevel)
            .log("the read of the log in {} will be retried: {}", path, failure.toString());
      }
    } catch (RuntimeException | OutOfMemoryError failure) {
      unreadablePaths.add(path);
      throw failure;
    }
  }

  /** Reads the log of a member that has just stopped, or restores it if its files lack an entry. */
  void loadLog(CachedLog cached, ReplicatedState state) {
    Path path = cached.directory().path();
    loadLog(path);
    if (keepIfComplete(cached)) {
      return;
    }
    try {
      pendingRestore = new PendingRestore(cached, cached.applyEntries(state), state);
    } catch (IOException | RuntimeException failure) {
      LOG.warn("cannot restore the log in {}: {}", path, failure.toString());
    }
    restoreLog();
  }

  /**
   * Returns whether the loaded files have all entries of {@code cached}; else they do not count.
   */
  private boolean keepIfComplete(CachedLog cached) {
    LogSummary stored = stoppedLogs.get(cached.directory());
    if (stored == null ? cached.flushIndex() <= 0 : stored.last().index() >= cached.flushIndex()) {
      return true;
    }
    if (!unreadablePaths.contains(cached.directory().path())) {
      forgetLog(cached.directory().path());
    }
    return false;
  }

  private void restoreLog() {
    PendingRestore restore = pendingRestore;
    if (restore == null || keepIfComplete(restore.cached())) {
      cancelRestore();
      return;
    }
    Path original = restore.cached().directory().path();
    try {
      Path path = restore.cached().writeLog(restore.last(), restore.state());
      LOG.warn("restored the damaged log from memory, in {}", path);
      cancelRestore();
      forgetLog(original);
      loadLog(path);
    } catch (IOException | RuntimeException failure) {
      LOG.atLevel(failureLevel)
          .log("cannot restore the log in {}: {}", original, failure.toString());
    }
  }

  /** Must precede every change of the state, which a pending restore would store as its log. */
  void cancelRestore() {
    pendingRestore = null;
  }

  /**
   * Removes every member directory except {@code running}. One that is damaged or unreadable, or
   * was detached, written at another address or superseded by an operator, may hold commits that
   * were lost, and is only set aside.
   */
  void removeMembers(@Nullable Path running, GenerationHistory history) throws IOException {
    retainMovedLogs();
    stoppedLogs.clear();
    cancelRestore();
    uncheckedPaths.addAll(unreadablePaths);
    unreadablePaths.clear();
    for (Path path : listMemberPaths(root)) {
      if (uncheckedPaths.contains(path)
          || parseGeneration(path).filter(history::mayLackCommitsOf).isPresent()) {
        retainMember(path);
      } else if (!path.equals(running)) {
        MemberDirectory.deleteDirectory(path);
      }
    }
    uncheckedPaths.clear();

    if (!promise.isKnown()) {
      loadRoot();
    }
    if (!promise.isKnown() && running != null) {
      // A majority has committed since this process started, so no earlier seal has a majority.
      promise.writeGeneration(history.computeGeneration());
    }
  }

  void retainMovedLogs() throws IOException {
    for (Map<MemberDirectory, LogSummary> logs : List.of(movedLogs, detachedLogs)) {
      for (MemberDirectory directory : List.copyOf(logs.keySet())) {
        retainMember(directory.path());
        logs.remove(directory);
      }
    }
  }

  private void retainMember(Path path) throws IOException {
    Path directory = Files.createTempDirectory(root, RETAINED_PREFIX);
    Path target = directory.resolve(path.getFileName());
    try {
      Files.move(path, target);
      LOG.info("keeping the unused log in {}", target);
    } catch (IOException failure) {
      Files.delete(directory);
      DurableFiles.writeFile(getUnusedMarker(path));
      LOG.warn("keeping the unused log in {}, which cannot be moved: {}", path, failure.toString());
    }
  }

  private void forgetLog(Path path) {
    unreadablePaths.remove(path);
    stoppedLogs.keySet().removeIf(directory -> directory.path().equals(path));
    movedLogs.keySet().removeIf(directory -> directory.path().equals(path));
    detachedLogs.keySet().removeIf(directory -> directory.path().equals(path));
  }

  private static List<Path> listMemberPaths(Path root) throws IOException {
    return selectMemberPaths(MemberDirectory.listFiles(root));
  }

  private static List<Path> selectMemberPaths(List<Path> files) {
    return files.stream()
        .filter(path -> isMemberPath(path) && !files.contains(getUnusedMarker(path)))
        .toList();
  }

  private static Path getUnusedMarker(Path path) {
    return path.resolveSibling(UNUSED_PREFIX + path.getFileName());
  }

  private static boolean isMemberPath(Path path) {
    return String.valueOf(path.getFileName()).startsWith(MEMBER_PREFIX);
  }

  private static Optional<Long> parseGeneration(Path path) {
    Matcher name = MEMBER_NAME.matcher(String.valueOf(path.getFileName()));
    return name.lookingAt() ? Optional.of(Long.parseLong(name.group(1))) : Optional.empty();
  }
}
