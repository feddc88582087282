package io.deltaspan.consensus;

import io.deltaspan.common.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's consensus directory: its promise, the bootstrap marker and its member directories. */
final class VoterStore {
  private static final Logger LOG = LoggerFactory.getLogger(VoterStore.class);
  private static final String BOOTSTRAP_FILE = "bootstrap";
  private static final String PROMISE_FILE = "promise";
  private static final String MEMBER_PREFIX = "member-";

  private final Path root;
  private final String address;
  private final Map<MemberDirectory, LogSummary> stoppedLogs = new LinkedHashMap<>();
  private long promisedGeneration;

  /** Reads every log under {@code root}. A corrupt log counts as missing. */
  VoterStore(Path root, String address) throws IOException {
    this.root = root;
    this.address = address;
    for (Path path : listMemberPaths(root)) {
      loadLog(path);
    }
    if (Files.exists(root.resolve(PROMISE_FILE))) {
      try {
        promisedGeneration = CheckedFile.readFile(root.resolve(PROMISE_FILE), Long.class).header();
      } catch (IOException failure) {
        LOG.warn("ignoring an unreadable promise: {}", failure.toString());
      }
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
    return promisedGeneration;
  }

  void promiseGeneration(long generation) throws IOException {
    if (generation > promisedGeneration) {
      DurableFiles.createDirectories(root);
      CheckedFile.writeFile(root.resolve(PROMISE_FILE), generation, new byte[0]);
      promisedGeneration = generation;
    }
  }

  Map<MemberDirectory, LogSummary> getStoppedLogs() {
    return Collections.unmodifiableMap(stoppedLogs);
  }

  MemberDirectory createMember(Member member, Lineage lineage) throws IOException {
    promiseGeneration(lineage.computeGeneration());
    Path path = root.resolve(MEMBER_PREFIX + lineage.computeGeneration() + "-" + member.id());
    MemberDirectory directory = MemberDirectory.createDirectory(path, member, lineage);
    RaftMember.formatStorage(directory);
    return directory;
  }

  /** Adds the log at {@code path}, whose server has stopped, if it is readable and not empty. */
  void loadLog(Path path) {
    try {
      MemberDirectory directory = MemberDirectory.openDirectory(path);
      if (!directory.member().address().equals(address)) {
        throw new IOException("it belongs to " + directory.member() + ", not to " + address);
      }
      StoredLog.readLog(directory).ifPresent(log -> stoppedLogs.put(directory, log.summarize()));
    } catch (IOException failure) {
      LOG.warn("ignoring the log in {}: {}", path, failure.toString());
    }
  }

  /** Deletes every member directory except {@code retained}. */
  void deleteMembers(@Nullable Path retained) throws IOException {
    stoppedLogs.clear();
    for (Path path : listMemberPaths(root)) {
      if (!path.equals(retained)) {
        MemberDirectory.deleteDirectory(path);
      }
    }
  }

  private static List<Path> listMemberPaths(Path root) throws IOException {
    return MemberDirectory.listFiles(root).stream()
        .filter(path -> String.valueOf(path.getFileName()).startsWith(MEMBER_PREFIX))
        .toList();
  }
}
