package io.deltaspan.storage;

import io.deltaspan.common.DiskSpace;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The disk space that a node's blobs take, and what remains for them. Thread-safe. */
public final class BlobSpace {
  /**
   * A node's disk at one moment.
   *
   * @param deviceId equal for the nodes of one host that share a file system
   * @param storedBytes of the listed copies, in whole blocks
   * @param writtenBytesByArtifact the part of {@code storedBytes} that open stages have written
   */
  public record Report(
      long deviceId, long freeBytes, long storedBytes, Map<Long, Long> writtenBytesByArtifact) {
    public static final Report EMPTY = new Report(0, 0, 0, Map.of());
  }

  /** The usual allocation unit of a file system. */
  public static final int BLOCK_BYTES = 4096;

  /** Free space that the leader plans no copies for, so that the Raft log and log files have it. */
  public static final long RESERVED_BYTES = 64L << 20;

  /** No write takes this. It is less, so that a disk that refuses writes also counts as full. */
  static final long MIN_FREE_BYTES = RESERVED_BYTES / 2;

  /** A disk with fewer free inodes counts as full; the rest is left for the Raft log. */
  private static final int MIN_FREE_INODE_COUNT = 128;

  /** A heartbeat reports the free space, and must not be late because the disk is. */
  private static final Duration SAMPLE_TIMEOUT = Duration.ofMillis(50);

  private final DiskSpace disk;
  private final long deviceId;
  private final AtomicLong storedBytes = new AtomicLong();
  private final AtomicLong inFlightBytes = new AtomicLong();
  private final Map<Long, Long> writtenBytesByArtifact = new ConcurrentHashMap<>();
  private volatile long countedVersion = -1;

  BlobSpace(Path directory) throws IOException {
    disk = new DiskSpace(directory, SAMPLE_TIMEOUT);
    deviceId = (Long) Files.getAttribute(directory, "unix:dev");
  }

  /** Returns the space for new blobs, each of which also takes an inode. Does not hang. */
  public long getFreeBytes() {
    DiskSpace.Sample sample = disk.measureSpace();
    return sample.freeInodeCount() < MIN_FREE_INODE_COUNT ? 0 : sample.freeBytes();
  }

  /** Returns the size of the file system. */
  public long getTotalBytes() {
    return disk.measureSpace().totalBytes();
  }

  /** Also forgets the written bytes of all artifacts but {@code openArtifactIds}. */
  public Report createReport(Collection<Long> openArtifactIds) {
    writtenBytesByArtifact.keySet().retainAll(openArtifactIds);
    return new Report(
        deviceId, getFreeBytes(), storedBytes.get(), Map.copyOf(writtenBytesByArtifact));
  }

  /** Holds {@code byteCount} bytes for a write, unless less than {@link #MIN_FREE_BYTES} remain. */
  Closeable reserveBytes(long byteCount) throws IOException {
    long reservedBytes = inFlightBytes.addAndGet(byteCount);
    long freeBytes = getFreeBytes();
    if (freeBytes - reservedBytes < MIN_FREE_BYTES) {
      inFlightBytes.addAndGet(-byteCount);
      throw new IOException(
          "no space left: %d bytes are free, writes need %d, and the disk must keep %d"
              .formatted(freeBytes, reservedBytes, MIN_FREE_BYTES));
    }
    return () -> inFlightBytes.addAndGet(-byteCount);
  }

  void recordWrite(BlobId id, Path file) {
    long sizeBytes = measureFile(file);
    storedBytes.addAndGet(sizeBytes);
    writtenBytesByArtifact.merge(id.artifactId(), sizeBytes, Long::sum);
  }

  /** Call it while {@code file} still exists. */
  void recordDeletion(Path file) {
    storedBytes.addAndGet(-measureFile(file));
  }

  /**
   * Measures {@code files} if {@code listingVersion} has changed since the last count, or a write
   * or a deletion has overlapped that count.
   */
  void recountBytes(long listingVersion, Supplier<Stream<Path>> files) {
    if (listingVersion != countedVersion) {
      long previousBytes = storedBytes.get();
      long measuredBytes = files.get().mapToLong(BlobSpace::measureFile).sum();
      if (storedBytes.getAndSet(measuredBytes) == previousBytes) {
        countedVersion = listingVersion;
      }
    }
  }

  static long measureFile(Path file) {
    return Math.ceilDiv(file.toFile().length(), BLOCK_BYTES) * BLOCK_BYTES;
  }
}
