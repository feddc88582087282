package io.deltaspan.storage;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.DurableFiles;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.PageCache;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's blobs, one file each. A copy that turns out damaged, missing or unreadable leaves the
 * listing, so that it is replaced. Thread-safe.
 */
public final class BlobStore {
  private static final Logger LOG = LoggerFactory.getLogger(BlobStore.class);
  private static final Pattern FILE_NAME =
      Pattern.compile("(\\d{1,18})-(\\d{1,9})\\.blob(\\.damaged)?");
  private static final String DAMAGED_SUFFIX = ".damaged";

  private final Path directory;
  private final BlobSpace space;
  private final DiskMonitor diskMonitor;
  private final BlobIndex blobs = new BlobIndex();

  /**
   * Copies that left the listing after an I/O error or whose files have returned, until verified.
   */
  private final BlobIndex unreadableBlobs = new BlobIndex();

  /** Other copies that left the listing, and whose files are deleted with their artifact. */
  private final BlobIndex damagedBlobs = new BlobIndex();

  private final AtomicLong lossCount = new AtomicLong();

  /** Counts the changes of the listing that are no loss, no write and no deletion. */
  private final AtomicLong changeCount = new AtomicLong();

  private volatile boolean hung;
  private volatile Consumer<LongPredicate> collectionListener = _ -> {};

  /** The writes and the repetitions of failed reads in progress. A later write waits for them. */
  private final Map<BlobId, CompletableFuture<Void>> pendingWrites = new ConcurrentHashMap<>();

  /** Opens or creates the store, and removes the files of unfinished writes. */
  public BlobStore(Path directory) {
    this.directory = directory;
    diskMonitor = new DiskMonitor(directory);
    try {
      DurableFiles.createDirectories(directory);
      // A killed process may have renamed a file without syncing the directory.
      DurableFiles.syncDirectory(directory);
      for (Path file : scanDirectory(blobs, damagedBlobs, () -> {})) {
        Files.delete(file);
      }
      space = new BlobSpace(directory);
    } catch (IOException failure) {
      throw describeFailure("open", failure);
    }
    space.recountBytes(0, this::streamFiles);
  }

  /**
   * Returns once the blob is durable. An intact copy is never replaced: a duplicate write succeeds
   * if its content is equal, and is a {@code CONFLICT} otherwise. A disk failure is {@code
   * UNAVAILABLE}.
   */
  public void writeBlob(BlobId id, byte[] content) {
    if (hung) {
      throw describeFailure("write " + id + " to", new IOException("a read of the disk hangs"));
    }
    CompletableFuture<Void> write = new CompletableFuture<>();
    CompletableFuture<Void> previous = pendingWrites.put(id, write);
    try {
      if (previous != null) {
        previous.join();
      }
      Optional<byte[]> stored = findContent(id, () -> readOrUnlist(id, 0, Integer.MAX_VALUE));
      if (stored.isEmpty()) {
        writeFile(id, content);
      } else if (!Arrays.equals(stored.get(), content)) {
        throw new DeltaspanException(
            ErrorCode.CONFLICT,
            "%s has digest %x, and a duplicate write has digest %x"
                .formatted(
                    id, Manifest.computeDigest(stored.get()), Manifest.computeDigest(content)));
      }
    } finally {
      pendingWrites.remove(id, write);
      write.complete(null);
    }
  }

  /** Returns the whole content, if this node has a listed copy that is intact on the device. */
  Optional<byte[]> findContent(BlobId id) {
    return findContent(id, () -> readRange(id, 0, Integer.MAX_VALUE));
  }

  private Optional<byte[]> findContent(BlobId id, Supplier<byte[]> reader) {
    if (!containsBlob(id)) {
      return Optional.empty();
    }
    try {
      evictBlob(id);
      return Optional.of(reader.get());
    } catch (DeltaspanException _) {
      return Optional.empty();
    }
  }

  private void writeFile(BlobId id, byte[] content) {
    try {
      Path file = resolveFile(id, "");
      try (var _ = space.reserveBytes(content.length)) {
        diskMonitor.timeWrite(
            content.length,
            () -> {
              if (!Files.isDirectory(directory)) {
                DurableFiles.createDirectories(directory);
              }
              BlobFile.writeBlob(file, id, content);
            });
      }
      space.recordWrite(id, file);
      unreadableBlobs.removeBlob(id);
      blobs.addBlob(id);
      if (damagedBlobs.removeBlob(id)) {
        Files.deleteIfExists(resolveFile(id, DAMAGED_SUFFIX));
      }
    } catch (IOException failure) {
      throw describeFailure("write " + id + " to", failure);
    }
  }

  /** Returns verified content; fails with {@code DATA_LOST} if this node has no intact copy. */
  public byte[] readRange(BlobId id, int offset, int length) {
    try {
      return BlobFile.readRange(resolveFile(id, ""), id, offset, length);
    } catch (IOException failure) {
      // The file may have been written since it was opened, so only a read between writes counts.
      CompletableFuture<Void> check = new CompletableFuture<>();
      if (!(blobs.containsBlob(id) || unreadableBlobs.containsBlob(id))
          || pendingWrites.putIfAbsent(id, check) != null) {
        throw describeReadFailure(id, failure);
      }
      try {
        return readOrUnlist(id, offset, length);
      } finally {
        pendingWrites.remove(id, check);
        check.complete(null);
      }
    }
  }

  /** The caller holds the blob's entry of {@link #pendingWrites}. */
  private byte[] readOrUnlist(BlobId id, int offset, int length) {
    Path file = resolveFile(id, "");
    try {
      return BlobFile.readRange(file, id, offset, length);
    } catch (IOException failure) {
      DeltaspanException error = describeReadFailure(id, failure);
      if (error.getCode() != ErrorCode.DATA_LOST) {
        markUnreadable(id, failure.toString());
        throw error;
      }
      boolean wasListed = blobs.removeBlob(id);
      if (wasListed || unreadableBlobs.removeBlob(id)) {
        damagedBlobs.addBlob(id);
        boolean retained = file.toFile().renameTo(resolveFile(id, DAMAGED_SUFFIX).toFile());
        if (wasListed) {
          LOG.warn(
              "lost the copy of {} (file retained: {}): {}", id, retained, failure.getMessage());
          lossCount.incrementAndGet();
        }
      }
      throw error;
    }
  }

  private DeltaspanException describeReadFailure(BlobId id, IOException failure) {
    return failure instanceof BlobFile.DamagedException || Files.notExists(resolveFile(id, ""))
        ? new DeltaspanException(ErrorCode.DATA_LOST, "no intact copy: " + failure.getMessage())
        : describeFailure("read " + id + " from", failure);
  }

  /** Makes the next read of the copy go to the device. */
  void evictBlob(BlobId id) {
    PageCache.evictFile(resolveFile(id, ""));
  }

  /** While reads hang, the listing is empty and writes fail. */
  synchronized void setHung(boolean isHung) {
    if (hung != isHung) {
      hung = isHung;
      changeCount.incrementAndGet();
      LOG.warn("a read of {} {}", directory, isHung ? "hangs; no copy there counts" : "has ended");
    }
  }

  /** Removes a copy from the listing after an I/O error. Its file stays unchanged. */
  private void markUnreadable(BlobId id, String reason) {
    if (blobs.removeBlob(id)) {
      unreadableBlobs.addBlob(id);
      LOG.warn("the copy of {} is unreadable: {}", id, reason);
      lossCount.incrementAndGet();
    }
  }

  /** Returns an unreadable copy to the listing, after all its content was verified. */
  void markReadable(BlobId id) {
    if (!unreadableBlobs.containsBlob(id)) {
      return;
    }
    try {
      // Another program may have written the file.
      DurableFiles.syncFile(resolveFile(id, ""));
    } catch (IOException failure) {
      throw describeFailure("sync " + id + " to", failure);
    }
    if (unreadableBlobs.removeBlob(id)) {
      blobs.addBlob(id);
      changeCount.incrementAndGet();
    }
  }

  /** Returns the listed copies and the unreadable ones. */
  List<Iterable<BlobId>> listBlobsToScrub() {
    return List.of(blobs.iterateBlobs(), unreadableBlobs.iterateBlobs());
  }

  /**
   * Removes from the listing the copies whose files have been deleted by another program, and has
   * the scrubber verify files that have returned. Creates a deleted directory again.
   *
   * @param progressListener runs for each file
   */
  void findDeletedFiles(Runnable progressListener) {
    BlobIndex files = new BlobIndex();
    try {
      scanDirectory(files, new BlobIndex(), progressListener);
    } catch (NoSuchFileException _) {
      restoreDirectory();
    } catch (IOException failure) {
      throw describeFailure("list", failure);
    }
    long deletedCount = 0;
    for (BlobId id : blobs.iterateBlobs()) {
      progressListener.run();
      if (!files.containsBlob(id) && Files.notExists(resolveFile(id, "")) && blobs.removeBlob(id)) {
        deletedCount++;
      }
    }
    if (deletedCount > 0) {
      LOG.warn("lost {} copies: their files were deleted from {}", deletedCount, directory);
      lossCount.addAndGet(deletedCount);
    }
    space.recountBytes(getListingVersion(), () -> streamFiles().peek(_ -> progressListener.run()));
    for (BlobId id : files.iterateBlobs()) {
      progressListener.run();
      if (!pendingWrites.containsKey(id)
          && !blobs.containsBlob(id)
          && Files.exists(resolveFile(id, ""))) {
        unreadableBlobs.addBlob(id);
      }
    }
  }

  private Stream<Path> streamFiles() {
    return blobs
        .streamArtifacts(0)
        .flatMap(StoredParts::streamBlobIds)
        .map(id -> resolveFile(id, ""));
  }

  private void restoreDirectory() {
    try {
      DurableFiles.createDirectories(directory);
      LOG.warn("{} was missing, and has been created again", directory);
    } catch (IOException failure) {
      LOG.debug("cannot create {}", directory, failure);
    }
  }

  public boolean containsBlob(BlobId id) {
    return !hung && blobs.containsBlob(id);
  }

  /** Streams the listed copies of the artifacts from {@code firstId} on, lazily and by id. */
  public Stream<StoredParts> streamArtifacts(long firstId) {
    return hung ? Stream.empty() : blobs.streamArtifacts(firstId);
  }

  /** Returns the space that the listed copies of {@code artifactIds} take. It asks the disk. */
  public long measureArtifacts(long[] artifactIds) {
    return Arrays.stream(artifactIds)
        .boxed()
        .flatMap(id -> streamArtifacts(id).limit(1).filter(parts -> parts.artifactId() == id))
        .flatMap(StoredParts::streamBlobIds)
        .mapToLong(id -> BlobSpace.measureFile(resolveFile(id, "")))
        .sum();
  }

  public List<BlobId> listBlobs() {
    return streamArtifacts(0).flatMap(StoredParts::streamBlobIds).toList();
  }

  /**
   * Returns how many copies were found damaged, missing or unreadable since the store was opened.
   */
  public long getLossCount() {
    return lossCount.get();
  }

  /** Changes whenever the listing does, except by a write or a deletion. */
  public long getListingVersion() {
    return lossCount.get() + changeCount.get();
  }

  /** Counts the signs of a disk fault: lost copies and failed writes. */
  long countFaults() {
    return lossCount.get() + diskMonitor.getFailureCount();
  }

  public void deleteBlob(BlobId id) {
    if (blobs.removeBlob(id)) {
      space.recordDeletion(resolveFile(id, ""));
    }
    unreadableBlobs.removeBlob(id);
    try {
      Files.deleteIfExists(resolveFile(id, ""));
      if (damagedBlobs.removeBlob(id)) {
        Files.deleteIfExists(resolveFile(id, DAMAGED_SUFFIX));
      }
    } catch (IOException failure) {
      damagedBlobs.addBlob(id);
      throw describeFailure("delete " + id + " from", failure);
    }
  }

  /** Deletes all files of the artifacts from {@code firstId} to {@code lastId}, inclusive. */
  public void deleteArtifacts(long firstId, long lastId) {
    for (BlobIndex index : List.of(blobs, unreadableBlobs, damagedBlobs)) {
      index.iterateBlobs(firstId, lastId).forEach(this::deleteBlob);
    }
  }

  /** Deletes the artifacts in ascending {@code ranges} of first and last ids, for good. */
  public void collectArtifacts(long[][] ranges) {
    TreeMap<Long, Long> lastIdsByFirst = new TreeMap<>();
    for (long[] range : ranges) {
      deleteArtifacts(range[0], range[1]);
      lastIdsByFirst.put(range[0], range[1]);
    }
    collectionListener.accept(
        id -> {
          Map.Entry<Long, Long> range = lastIdsByFirst.floorEntry(id);
          return range != null && id <= range.getValue();
        });
  }

  /** {@code listener} receives a test for the artifact ids of each {@link #collectArtifacts}. */
  public void setCollectionListener(Consumer<LongPredicate> listener) {
    collectionListener = listener;
  }

  public DiskMonitor getDiskMonitor() {
    return diskMonitor;
  }

  public BlobSpace getSpace() {
    return space;
  }

  /** Adds each blob file to one of the indexes, and returns the files of unfinished writes. */
  private List<Path> scanDirectory(BlobIndex intact, BlobIndex damaged, Runnable progressListener)
      throws IOException {
    List<Path> temporaryFiles = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        progressListener.run();
        String name = String.valueOf(file.getFileName());
        Matcher match = FILE_NAME.matcher(name);
        if (match.matches()) {
          (match.group(3) == null ? intact : damaged)
              .addBlob(
                  new BlobId(Long.parseLong(match.group(1)), Integer.parseInt(match.group(2))));
        } else if (name.endsWith(DurableFiles.TEMPORARY_SUFFIX)) {
          temporaryFiles.add(file);
        }
      }
    } catch (DirectoryIteratorException failure) {
      throw failure.getCause();
    }
    return temporaryFiles;
  }

  private Path resolveFile(BlobId id, String suffix) {
    return directory.resolve(id.artifactId() + "-" + id.partIndex() + ".blob" + suffix);
  }

  private DeltaspanException describeFailure(String action, IOException failure) {
    return new DeltaspanException(
        ErrorCode.UNAVAILABLE, "cannot " + action + " " + directory + ": " + failure, failure);
  }
}
