package io.deltaspan.consensus;

import io.deltaspan.common.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's consensus directory: its promises, the bootstrap marker and its member directories. */
final class VoterStore {
  private static final Logger LOG = LoggerFactory.getLogger(VoterStore.class);
  private static final String BOOTSTRAP_FILE = "bootstrap";
  private static final String PROMISE_FILE = "promise";
  private static final String REBUILD_PROMISE_FILE = "rebuild-promise";
  private static final String MEMBER_PREFIX = "member-";
  private static final Pattern MEMBER_NAME = Pattern.compile(MEMBER_PREFIX + "(\\d{1,18})-");
  private static final String RETAINED_PREFIX = "retained-";

  private final Path root;
  private final String address;
  private final Map<MemberDirectory, LogSummary> stoppedLogs = new LinkedHashMap<>();
  private final Map<MemberDirectory, LogSummary> movedLogs = new LinkedHashMap<>();
  private final PromiseFile promise;
  private final PromiseFile rebuildPromise;
  private @Nullable MemberDirectory latestMember;

  /** Reads every log under {@code root}. A corrupt log counts as missing. */
  VoterStore(Path root, String address) throws IOException {
    this.root = root;
    this.address = address;
    promise = new PromiseFile(root, PROMISE_FILE);
    rebuildPromise = new PromiseFile(root, REBUILD_PROMISE_FILE);
    for (Path path : listMemberPaths(root)) {
      loadLog(path);
    }
  }

  /** Writes the bootstrap marker, unless {@code root} has ever held a member. */
  static void markBootstrap(Path root) throws IOException {
    if (listMemberPaths(root).isEmpty() && !Files.exists(root.resolve(PROMISE_FILE))) {
      DurableFiles.createDirectories(root);
      DurableFiles.writeFile(root.resolve(BOOTSTRAP_FILE));
    }
  }

  boolean isBootstrapPending() {
    return stoppedLogs.isEmpty() && Files.exists(root.resolve(BOOTSTRAP_FILE));
  }

  void clearBootstrap() throws IOException {
    if (Files.deleteIfExists(root.resolve(BOOTSTRAP_FILE))) {
      DurableFiles.syncDirectory(root);
    }
  }

  long getPromisedGeneration() {
    return promise.getGeneration();
  }

  void promiseGeneration(long generation) throws IOException {
    if (generation > promise.getGeneration()) {
      promise.writeGeneration(generation);
    }
  }

  void rewritePromise() throws IOException {
    promise.writeGeneration(promise.getGeneration());
  }

  long getRebuildGeneration() {
    return rebuildPromise.getGeneration();
  }

  /** Records, until {@link #removeMembers}, that a rebuild may have superseded the logs. */
  void promiseRebuild(long generation) throws IOException {
    rebuildPromise.writeGeneration(generation);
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
    rebuildPromise.scrubFile();
  }

  /** Returns the logs that only a rebuild may use: from another address, or damaged. */
  Map<MemberDirectory, LogSummary> getMovedLogs() {
    return Collections.unmodifiableMap(movedLogs);
  }

  Map<MemberDirectory, LogSummary> getStoppedLogs() {
    return Collections.unmodifiableMap(stoppedLogs);
  }

  MemberDirectory createMember(Member member, Lineage lineage) throws IOException {
    deleteUnusedMember();
    promiseGeneration(lineage.computeGeneration());
    Path path = root.resolve(MEMBER_PREFIX + lineage.computeGeneration() + "-" + member.id());
    MemberDirectory directory = new MemberDirectory(path, member, lineage, null);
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
      if (log != null) {
        (moved || log.damaged() ? movedLogs : stoppedLogs).put(directory, log);
      }
    } catch (IOException failure) {
      LOG.warn("ignoring the log in {}: {}", path, failure.toString());
    }
  }

  /** Reads the log of a member that has just stopped, or restores it if its files lack an entry. */
  void loadLog(CachedLog cached, ReplicatedState state) {
    MemberDirectory directory = cached.directory();
    loadLog(directory.path());
    LogSummary stored = stoppedLogs.get(directory);
    if (stored == null ? cached.flushIndex() <= 0 : stored.last().index() >= cached.flushIndex()) {
      return;
    }
    forgetLog(directory.path());
    Path path = Path.of(directory.path() + "-restored");
    try {
      cached.writeLog(
          new MemberDirectory(path, directory.member(), directory.lineage(), cached.committed()),
          state);
      LOG.warn("restored the damaged log from memory, in {}", path);
      loadLog(path);
    } catch (IOException | RuntimeException failure) {
      LOG.warn("cannot restore the log in {}: {}", directory.path(), failure.toString());
    }
  }

  /**
   * Removes every member directory except {@code running}. One that is damaged, or was written at
   * another address or before a rebuild in {@code lineage}, may hold commits that were lost, and is
   * only set aside.
   */
  void removeMembers(@Nullable Path running, Lineage lineage) throws IOException {
    retainMovedLogs();
    stoppedLogs.forEach(
        (directory, log) -> {
          if (lineage.omitsEntry(log.committed())) {
            LOG.warn(
                "{} has the committed entry {}, which the rebuilt catalog lacks",
                directory.path(),
                log.committed());
          }
        });
    stoppedLogs.clear();
    for (Path path : listMemberPaths(root)) {
      Matcher name = MEMBER_NAME.matcher(String.valueOf(path.getFileName()));
      if (name.lookingAt() && lineage.hasRebuildAfter(Long.parseLong(name.group(1)))) {
        retainMember(path);
      } else if (!path.equals(running)) {
        MemberDirectory.deleteDirectory(path);
      }
    }
    rebuildPromise.deleteFile();
  }

  void retainMovedLogs() throws IOException {
    for (MemberDirectory directory : List.copyOf(movedLogs.keySet())) {
      movedLogs.remove(directory);
      retainMember(directory.path());
    }
  }

  private void retainMember(Path path) throws IOException {
    Path target = Files.createTempDirectory(root, RETAINED_PREFIX).resolve(path.getFileName());
    Files.move(path, target);
    LOG.info("keeping the unused log in {}", target);
  }

  private void forgetLog(Path path) {
    stoppedLogs.keySet().removeIf(directory -> directory.path().equals(path));
    movedLogs.keySet().removeIf(directory -> directory.path().equals(path));
  }

  private static List<Path> listMemberPaths(Path root) throws IOException {
    return MemberDirectory.listFiles(root).stream()
        .filter(path -> String.valueOf(path.getFileName()).startsWith(MEMBER_PREFIX))
        .toList();
  }
}
