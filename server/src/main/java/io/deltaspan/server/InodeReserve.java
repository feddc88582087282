package io.deltaspan.server;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Empty files that hold inodes for a voter's log, as {@link DiskReserve} holds blocks. */
final class InodeReserve {
  static final int FILE_COUNT = 128;

  /** Covers the files and directories of a new member, and their temporary names. */
  static final int MARGIN_COUNT = 24;

  private static final Logger LOG = LoggerFactory.getLogger(InodeReserve.class);

  private final Path directory;
  private final LongSupplier freeInodeCount;

  InodeReserve(Path directory, LongSupplier freeInodeCount) {
    this.directory = directory;
    this.freeInodeCount = freeInodeCount;
  }

  /** Frees inodes, as far as possible, for the next write of the log. Never throws. */
  void provideInodes() {
    long missingCount = MARGIN_COUNT - freeInodeCount.getAsLong();
    if (missingCount > 0 && deleteFiles(missingCount) > 0) {
      LOG.warn(
          "the disk of {} has no free inodes; using the reserve; delete jobs or other files",
          directory.getParent());
    }
  }

  /** Takes inodes back beyond twice the margin, or gives up all if the node has no log. */
  void maintainCount(boolean hasLog) {
    if (!hasLog) {
      deleteFiles(FILE_COUNT);
      return;
    }
    try {
      for (int count = listFiles().length;
          count < FILE_COUNT && freeInodeCount.getAsLong() > 2 * MARGIN_COUNT;
          count++) {
        if (count == 0 && Files.notExists(directory)) {
          Files.createDirectory(directory);
        }
        Files.createTempFile(directory, null, "");
      }
    } catch (IOException failure) {
      LOG.debug("cannot extend {}", directory, failure);
    }
  }

  private int deleteFiles(long maxCount) {
    int deletedCount = 0;
    for (File file : listFiles()) {
      if (deletedCount < maxCount && file.delete()) {
        deletedCount++;
      }
    }
    return deletedCount;
  }

  private File[] listFiles() {
    return Objects.requireNonNullElse(directory.toFile().listFiles(), new File[0]);
  }
}
