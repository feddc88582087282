package io.deltaspan.server;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.DiskSpace;
import io.deltaspan.common.DurableFiles;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.FileModes;
import io.deltaspan.common.PeriodicTask;
import io.deltaspan.common.Release;
import io.deltaspan.common.SharedThreads;
import io.deltaspan.control.ControlNode;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's exclusive use of its data directory: the lock, the file modes and the disk reserve. */
public final class DataDirectory implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);
  private static final String LOCK_FILE = "node.lock";
  private static final Duration RESERVE_INTERVAL = Duration.ofMillis(500);

  /** What earlier releases and operators created with a wider mode. Other entries are not ours. */
  private static final List<String> RESTRICTED_NAMES =
      List.of(LOCK_FILE, ControlNode.LOG_DIRECTORY, "blobs", "credentials.json", "client.json");

  private final FileChannel lockFile;
  private final DiskReserve reserve;
  private final InodeReserve inodeReserve;
  private final Closeable reserveLoop;

  private DataDirectory(Path path, FileChannel lockFile) {
    this.lockFile = lockFile;
    // A commit asks for space first, and must reach the log's watchdog even if the disk hangs.
    DiskSpace space = new DiskSpace(path, Duration.ofSeconds(1));
    reserve =
        new DiskReserve(
            path.resolve("reserve"),
            path.resolve(ControlNode.LOG_DIRECTORY),
            () -> space.measureSpace().freeBytes(),
            System::nanoTime);
    inodeReserve =
        new InodeReserve(
            path.resolve("reserve-inodes"), () -> space.measureSpace().freeInodeCount());
    provideSpace(0);
    reserveLoop =
        SharedThreads.startLoop(
            new PeriodicTask("the maintenance of the disk reserve", this::maintainReserve),
            RESERVE_INTERVAL);
  }

  /** Creates or opens the directory. */
  static DataDirectory open(NodeConfig config) throws IOException {
    FileModes.restrictNewFiles();
    Path path = config.dataDirectory();
    DurableFiles.createDirectories(path);
    FileChannel lockFile = lockDirectory(path);
    LOG.info("deltaspan {} opens the data directory {}", Release.VERSION, path);
    deleteReleasedUploads(path.resolve("uploads"));
    restrictModes(path);
    syncStoredFiles(path);
    return new DataDirectory(path, lockFile);
  }

  /** Returns whether a node has ever started in {@code path}. */
  static boolean isDataDirectory(Path path) {
    return Files.exists(path.resolve(LOCK_FILE));
  }

  /** Returns the channel that holds the lock. */
  static FileChannel lockDirectory(Path path) throws IOException {
    FileChannel lockFile =
        FileChannel.open(
            path.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lockFile.tryLock() == null) {
      lockFile.close();
      throw new DeltaspanException(
          ErrorCode.CONFLICT, "another node is using the data directory " + path);
    }
    return lockFile;
  }

  /** Earlier releases stored uploads there, for loads that must be submitted again anyway. */
  private static void deleteReleasedUploads(Path directory) {
    File[] files = Objects.requireNonNullElse(directory.toFile().listFiles(), new File[0]);
    Stream.of(files)
        .filter(file -> file.getName().matches("[0-9a-f]{32}(\\.tmp)?"))
        .forEach(File::delete);
    var _ = directory.toFile().delete();
  }

  private static void restrictModes(Path path) {
    for (String name : Stream.concat(Stream.of(""), RESTRICTED_NAMES.stream()).toList()) {
      try {
        if (name.isEmpty()) {
          FileModes.restrictPath(path);
        } else {
          FileModes.restrictTree(path.resolve(name));
        }
      } catch (IOException failure) {
        LOG.warn("other users may be able to read {}: {}", path.resolve(name), failure.toString());
      }
    }
  }

  /**
   * Files that an operator has just restored or copied may exist only in the page cache, but count
   * as durable copies and logs from now on. Each entry can be on a file system of its own.
   */
  private static void syncStoredFiles(Path path) {
    for (String name : List.of(ControlNode.IDENTITY_FILE, ControlNode.LOG_DIRECTORY, "blobs")) {
      Path entry = path.resolve(name);
      try {
        if (!Files.notExists(entry)) {
          DurableFiles.syncFileSystem(entry);
        }
      } catch (IOException failure) {
        LOG.warn("{} may not survive a power loss: {}", entry, failure.toString());
      }
    }
  }

  /** See {@link DiskReserve#provideSpace}. */
  void provideSpace(long byteCount) {
    reserve.provideSpace(byteCount);
    inodeReserve.provideInodes();
  }

  private void maintainReserve() {
    inodeReserve.maintainCount(reserve.hasLog());
    reserve.maintainSize();
  }

  @Override
  public void close() throws IOException {
    reserveLoop.close();
    lockFile.close();
  }
}
