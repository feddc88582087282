package io.deltaspan.storage;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.DurableFiles;
import io.deltaspan.common.ErrorCode;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's blobs, one file each. A copy that turns out damaged, missing or unreadable leaves the
 * listing, so that the repairer replaces it. Thread-safe.
 */
public final class BlobStore {
  private static final Logger LOG = LoggerFactory.getLogger(BlobStore.class);
  private static final Pattern FILE_NAME = Pattern.compile("(\\d{1,18})-(\\d{1,9})\\.blob");
  private static final String DAMAGED_SUFFIX = ".damaged";

  private final Path directory;
  private final Set<BlobId> blobs = ConcurrentHashMap.newKeySet();

  /** Copies that left the listing because of I/O errors, and return if the disk recovers. */
  private final Set<BlobId> unreadableBlobs = ConcurrentHashMap.newKeySet();

  private final AtomicLong lossCount = new AtomicLong();

  /** Opens or creates the store, and removes the files of unfinished writes. */
  public BlobStore(Path directory) {
    this.directory = directory;
    try {
      DurableFiles.createDirectories(directory);
      // A killed process may have renamed a file without syncing the directory.
      DurableFiles.syncDirectory(directory);
      for (Path file : listFiles("*")) {
        String name = String.valueOf(file.getFileName());
        Matcher match = FILE_NAME.matcher(name);
        if (match.matches()) {
          blobs.add(new BlobId(Long.parseLong(match.group(1)), Integer.parseInt(match.group(2))));
        } else if (name.endsWith(DurableFiles.TEMPORARY_SUFFIX)) {
          Files.delete(file);
        }
      }
    } catch (IOException failure) {
      throw describeFailure("open", failure);
    }
  }

  /** Returns once the blob is durable. A disk failure is {@code UNAVAILABLE}. */
  public void writeBlob(BlobId id, byte[] content) {
    try {
      if (!Files.isDirectory(directory)) {
        DurableFiles.createDirectories(directory);
      }
      BlobFile.writeBlob(resolveFile(id, ""), id, content);
      unreadableBlobs.remove(id);
      blobs.add(id);
      Files.deleteIfExists(resolveFile(id, DAMAGED_SUFFIX));
    } catch (IOException failure) {
      throw describeFailure("write " + id + " to", failure);
    }
  }

  /** Returns verified content; fails with {@code DATA_LOST} if this node has no intact copy. */
  public byte[] readRange(BlobId id, int offset, int length) {
    Path file = resolveFile(id, "");
    try {
      return BlobFile.readRange(file, id, offset, length);
    } catch (IOException failure) {
      if (!(failure instanceof BlobFile.DamagedException) && !Files.notExists(file)) {
        throw describeFailure("read " + id + " from", failure);
      }
      if (blobs.remove(id) || unreadableBlobs.remove(id)) {
        boolean retained = file.toFile().renameTo(resolveFile(id, DAMAGED_SUFFIX).toFile());
        LOG.warn("lost the copy of {} (file retained: {}): {}", id, retained, failure.getMessage());
        lossCount.incrementAndGet();
      }
      throw new DeltaspanException(ErrorCode.DATA_LOST, "no intact copy: " + failure.getMessage());
    }
  }

  /** Removes a copy from the listing after repeated I/O errors. Its file stays unchanged. */
  void markUnreadable(BlobId id, String reason) {
    if (blobs.remove(id)) {
      unreadableBlobs.add(id);
      LOG.warn("the copy of {} is unreadable: {}", id, reason);
      lossCount.incrementAndGet();
    }
  }

  /** Returns an unreadable copy to the listing, after all its content was verified. */
  void markReadable(BlobId id) {
    if (unreadableBlobs.remove(id)) {
      blobs.add(id);
    }
  }

  /** Returns the listed copies and the unreadable ones. */
  List<BlobId> listBlobsToScrub() {
    return Stream.concat(blobs.stream(), unreadableBlobs.stream()).toList();
  }

  public boolean containsBlob(BlobId id) {
    return blobs.contains(id);
  }

  public List<BlobId> listBlobs() {
    return List.copyOf(blobs);
  }

  /** Returns the artifacts that have files here, including copies that have left the listing. */
  public List<Long> listStoredArtifactIds() {
    try {
      return Stream.concat(
              blobs.stream().map(BlobId::artifactId),
              listFiles("*").stream()
                  .map(file -> FILE_NAME.matcher(String.valueOf(file.getFileName())))
                  .filter(Matcher::lookingAt)
                  .map(match -> Long.parseLong(match.group(1))))
          .distinct()
          .toList();
    } catch (IOException failure) {
      throw describeFailure("list", failure);
    }
  }

  /**
   * Returns how many copies were found damaged, missing or unreadable since the store was opened.
   */
  public long getLossCount() {
    return lossCount.get();
  }

  public void deleteBlob(BlobId id) {
    blobs.remove(id);
    unreadableBlobs.remove(id);
    try {
      Files.deleteIfExists(resolveFile(id, ""));
    } catch (IOException failure) {
      throw describeFailure("delete " + id + " from", failure);
    }
  }

  public void deleteArtifact(long artifactId) {
    blobs.removeIf(id -> id.artifactId() == artifactId);
    unreadableBlobs.removeIf(id -> id.artifactId() == artifactId);
    try {
      for (Path file : listFiles(artifactId + "-*")) {
        Files.deleteIfExists(file);
      }
    } catch (IOException failure) {
      throw describeFailure("delete artifact " + artifactId + " from", failure);
    }
  }

  public long getFreeBytes() {
    return directory.toFile().getUsableSpace();
  }

  private List<Path> listFiles(String glob) throws IOException {
    List<Path> files = new ArrayList<>();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory, glob)) {
      entries.forEach(files::add);
    }
    return files;
  }

  private Path resolveFile(BlobId id, String suffix) {
    return directory.resolve(id.artifactId() + "-" + id.partIndex() + ".blob" + suffix);
  }

  private DeltaspanException describeFailure(String action, IOException failure) {
    return new DeltaspanException(
        ErrorCode.UNAVAILABLE, "cannot " + action + " " + directory + ": " + failure, failure);
  }
}
