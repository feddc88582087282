package io.deltaspan.server;

import io.deltaspan.common.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that holds disk space for a voter's log, so that a cluster with full disks can still elect
 * a leader and commit deletions. Space is given up only for a write that is about to happen, since
 * whatever filled the disk may take it, and is taken back when it is free again
 * (journal/full-disks.md).
 */
final class DiskReserve {
  static final long BASE_BYTES = 16 << 20;

  /** Covers the small files of a write, and the log's next preallocation of 256 KiB. */
  static final int MARGIN_BYTES = 512 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(DiskReserve.class);

  /** Free space may be counted by several voters that share a disk, and write at once. */
  private static final int SHARING_FACTOR = 5;

  /** Released space is left free for this long, and for as long as its write may take. */
  private static final Duration RELEASE_DURATION = Duration.ofSeconds(2);

  private static final long MIN_WRITE_BYTES_PER_MILLISECOND = 5000;
  private static final long WARNING_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

  private final File file;
  private final File logDirectory;
  private final LongSupplier freeBytes;
  private final LongSupplier clockNanos;
  private long releasedUntilNanos;
  private long nextWarningNanos;

  DiskReserve(Path file, Path logDirectory, LongSupplier freeBytes, LongSupplier clockNanos) {
    this.file = file.toFile();
    this.logDirectory = logDirectory.toFile();
    this.freeBytes = freeBytes;
    this.clockNanos = clockNanos;
    releasedUntilNanos = clockNanos.getAsLong();
    nextWarningNanos = releasedUntilNanos;
  }

  /** Makes room, as far as possible, for a write of {@code byteCount} bytes. Never throws. */
  void provideSpace(long byteCount) {
    long neededBytes = byteCount + MARGIN_BYTES;
    long availableBytes = freeBytes.getAsLong();
    if (availableBytes < SHARING_FACTOR * neededBytes) {
      releaseSpace(neededBytes, availableBytes);
    }
  }

  private synchronized void releaseSpace(long neededBytes, long availableBytes) {
    long reservedBytes = file.length();
    truncateFile(Math.max(0, reservedBytes - neededBytes));
    long nowNanos = clockNanos.getAsLong();
    long untilNanos =
        nowNanos
            + RELEASE_DURATION.plusMillis(neededBytes / MIN_WRITE_BYTES_PER_MILLISECOND).toNanos();
    releasedUntilNanos += Math.max(0, untilNanos - releasedUntilNanos);
    if (availableBytes < neededBytes && nowNanos - nextWarningNanos >= 0) {
      nextWarningNanos = nowNanos + WARNING_INTERVAL_NANOS;
      LOG.warn(
          "the disk of {} is full (no space left: {} bytes are free, and a write needs up to {}); {}",
          file.getParent(),
          availableBytes,
          neededBytes,
          reservedBytes >= neededBytes
              ? "using the reserve of " + reservedBytes + " bytes; delete jobs or free disk space"
              : "this node has no reserve left, and cannot vote until disk space is freed");
    }
  }

  /**
   * Moves the file towards its size: twice the log's, since a recovery writes a new snapshot before
   * it deletes the old log, and {@link #BASE_BYTES} more. A node without a log needs none.
   */
  void maintainSize() {
    long targetBytes = computeTargetBytes();
    if (file.length() > 2 * targetBytes) {
      truncateFile(targetBytes);
    }
    try {
      if (appendBlock(targetBytes)) {
        while (appendBlock(targetBytes)) {}
        // A file system may assign blocks only when it writes them.
        DurableFiles.syncFile(file.toPath());
      }
    } catch (IOException failure) {
      LOG.debug("cannot extend {}", file, failure);
    }
  }

  boolean hasLog() {
    return computeTargetBytes() > 0;
  }

  private long computeTargetBytes() {
    long logBytes = sumFileSizes(logDirectory);
    // The promise, which a former voter keeps, is smaller than any log.
    return logBytes < 64 ? 0 : BASE_BYTES + 2 * logBytes;
  }

  /** Returns false if the file is large enough, or may not grow now. */
  private synchronized boolean appendBlock(long targetBytes) throws IOException {
    if (file.length() >= targetBytes || clockNanos.getAsLong() - releasedUntilNanos < 0) {
      return false;
    }
    long byteCount = Math.min(MARGIN_BYTES, freeBytes.getAsLong() - MARGIN_BYTES);
    if (byteCount <= 0) {
      return false;
    }
    // Zeros would take no space on a file system that compresses.
    byte[] block = new byte[(int) byteCount];
    new SplittableRandom().nextBytes(block);
    Files.write(file.toPath(), block, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    return true;
  }

  private synchronized void truncateFile(long sizeBytes) {
    if (file.length() > sizeBytes) {
      try (RandomAccessFile content = new RandomAccessFile(file, "rw")) {
        content.setLength(sizeBytes);
      } catch (IOException failure) {
        LOG.warn("cannot release the space of {}: {}", file, failure.toString());
      }
    }
  }

  /** Unlike {@link Files#walk}, this tolerates files that are deleted meanwhile. */
  private static long sumFileSizes(File path) {
    File[] entries = path.listFiles();
    return entries == null
        ? path.length()
        : Stream.of(entries).mapToLong(DiskReserve::sumFileSizes).sum();
  }
}
