package io.deltaspan.jobs.backup;

import com.fasterxml.jackson.core.JsonGenerator;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.common.Json;
import io.deltaspan.common.SystemErrors;
import io.deltaspan.control.catalog.ArtifactEntry;
import io.deltaspan.control.catalog.CatalogContents;
import io.deltaspan.filestore.Cleanup;
import io.deltaspan.filestore.FileStore;
import io.deltaspan.filestore.ParallelCalls;
import io.deltaspan.storage.BlobId;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;

/**
 * The files of a backup location. A part is written once and never changes. A manifest is written
 * after all parts that it names, so a backup is whole or absent.
 *
 * @param sourceId separates the parts of clusters, whose artifact ids may be equal
 */
record BackupDirectory(FileStore store, String sourceId) {
  record Manifest(
      int formatVersion, String sourceId, long createdAtMillis, CatalogContents contents) {}

  /** A file of the backup is missing, or differs from what was written. */
  static final class DamagedFileException extends IOException {
    DamagedFileException(String message) {
      super(message);
    }
  }

  static final String MANIFEST_DIRECTORY = "manifests";

  private static final int FORMAT_VERSION = 1;
  private static final int MAX_RETRY_COUNT = 4;
  private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(200);
  private static final Pattern MANIFEST_KEY =
      Pattern.compile(MANIFEST_DIRECTORY + "/(\\d{6}-job-\\d+)\\.json\\.gz");

  /** Returns the ids of the complete backups in {@code store}, the latest last. */
  static List<String> listBackupIds(FileStore store) throws IOException {
    return store.listFiles(MANIFEST_DIRECTORY).stream()
        .map(file -> MANIFEST_KEY.matcher(file.key()))
        .filter(Matcher::matches)
        .map(match -> match.group(1))
        .toList();
  }

  BackupNumbers getNumbers() {
    return new BackupNumbers(store);
  }

  static Manifest readManifest(FileStore store, String backupId) throws IOException {
    String key = getManifestKey(backupId);
    try {
      // Only the end of the stream checks the checksum.
      byte[] json =
          store.readFile(
              getFile(store, key),
              0,
              input -> {
                try (InputStream gzip = new GZIPInputStream(input, 1 << 16)) {
                  return gzip.readAllBytes();
                }
              });
      FormatVersion.check(
          "a backup", Json.decode(json, Version.class).formatVersion(), FORMAT_VERSION);
      return Json.decodeStrictly(json, Manifest.class);
    } catch (ZipException | EOFException _) {
      throw new DamagedFileException(store.getLocation(key) + " is damaged");
    }
  }

  record Version(int formatVersion) {}

  /**
   * Commits the backup, unless an earlier attempt has. Fails unless the location still has all its
   * parts, since it may have been emptied or unmounted.
   */
  void commitBackup(String backupId, long createdAtMillis, CatalogContents contents)
      throws IOException {
    String key = getManifestKey(backupId);
    requireParts(contents);
    // The marker is deleted after the manifest is written.
    boolean hasMarker = getNumbers().hasMarker(backupId);
    if (store.findFile(key).isEmpty()) {
      if (!hasMarker) {
        throw describeLoss("the marker of backup " + backupId);
      }
      writeManifest(key, new Manifest(FORMAT_VERSION, sourceId, createdAtMillis, contents));
      // Without the marker, an earlier leader has committed too, or the location has just changed.
      if (!getNumbers().hasMarker(backupId) && countMissingParts(contents) > 0) {
        Cleanup.runQuietly(store.getLocation(""), () -> store.deleteFile(key));
        throw describeLoss("the parts of backup " + backupId);
      }
    }
    getNumbers().releaseMarker(backupId);
  }

  private void requireParts(CatalogContents contents) throws IOException {
    long missingCount = countMissingParts(contents);
    if (missingCount > 0) {
      throw describeLoss(missingCount + " part(s)");
    }
  }

  private long countMissingParts(CatalogContents contents) throws IOException {
    return ParallelCalls.mapItems(contents.artifacts(), each -> listMissingParts(each).length)
        .stream()
        .mapToLong(Integer::longValue)
        .sum();
  }

  private static IOException describeLoss(String subject) {
    return new IOException(
        subject + " disappeared, so the location was emptied or unmounted; repeat the backup");
  }

  private void writeManifest(String key, Manifest manifest) throws IOException {
    store.writeFile(
        key,
        output -> {
          GZIPOutputStream gzip = new GZIPOutputStream(output, 1 << 16);
          Json.MAPPER
              .writer()
              .without(JsonGenerator.Feature.AUTO_CLOSE_TARGET)
              .writeValue(gzip, manifest);
          gzip.finish();
        });
  }

  private static String getManifestKey(String backupId) {
    return MANIFEST_DIRECTORY + "/" + backupId + ".json.gz";
  }

  /** Returns the indexes of the parts that {@code artifact} stores, and that have no file. */
  int[] listMissingParts(ArtifactEntry artifact) throws IOException {
    BitSet parts = new BitSet();
    String prefix = getPrefix(artifact.id());
    store.listFiles(prefix).stream()
        .map(file -> file.key().substring(prefix.length() + 1))
        .filter(name -> name.matches("\\d{1,8}"))
        .forEach(name -> parts.set(Integer.parseInt(name)));
    return PartBatch.streamStoredParts(artifact).filter(index -> !parts.get(index)).toArray();
  }

  void writePart(BlobId id, byte[] content) throws IOException {
    store.writeFile(
        getKey(id),
        output -> {
          output.write(computeChecksum(id, content));
          output.write(content);
        });
  }

  byte[] readPart(BlobId id) throws IOException {
    FileStore.FileInfo file = getFile(store, getKey(id));
    byte[] content = new byte[Math.clamp(file.sizeBytes() - Integer.BYTES, 0, Integer.MAX_VALUE)];
    byte[] checksum;
    try {
      checksum =
          store.readFile(
              file,
              0,
              input -> {
                byte[] header = input.readNBytes(Integer.BYTES);
                new DataInputStream(input).readFully(content);
                return header;
              });
    } catch (IOException failure) {
      // It may only have been replaced meanwhile, so it does not count as damaged.
      throw new IOException(
          store.getLocation(file.key()) + " cannot be read: " + failure.getMessage(), failure);
    }
    if (!Arrays.equals(checksum, computeChecksum(id, content))) {
      throw new DamagedFileException(store.getLocation(file.key()) + " is damaged");
    }
    return content;
  }

  /** Covers the key too, so that a file with another part's content is damaged. */
  private byte[] computeChecksum(BlobId id, byte[] content) {
    CRC32C checksum = new CRC32C();
    checksum.update(getKey(id).getBytes(StandardCharsets.UTF_8));
    checksum.update(content);
    return ByteBuffer.allocate(Integer.BYTES).putInt((int) checksum.getValue()).array();
  }

  private String getPrefix(long artifactId) {
    return "parts/" + sourceId + "/" + artifactId;
  }

  private String getKey(BlobId id) {
    return getPrefix(id.artifactId()) + "/" + id.partIndex();
  }

  private static FileStore.FileInfo getFile(FileStore store, String key) throws IOException {
    return store
        .findFile(key)
        .orElseThrow(() -> new DamagedFileException(store.getLocation(key) + " is missing"));
  }

  interface FileAccess<T> {
    T run() throws IOException;
  }

  /**
   * Runs the idempotent {@code access}, and repeats it after an I/O error, such as a cut connection
   * or a file that a duplicate task has replaced.
   */
  static <T> T retryAccess(FileAccess<T> access) throws IOException {
    for (int retryCount = 0; ; retryCount++) {
      try {
        return access.run();
      } catch (IOException failure) {
        if (failure instanceof DamagedFileException
            || SystemErrors.isDiskFull(failure)
            || retryCount == MAX_RETRY_COUNT) {
          throw failure;
        }
        LockSupport.parkNanos(FIRST_RETRY_DELAY.toNanos() << retryCount);
      }
    }
  }

  /** Like {@link #retryAccess}; the last error fails the job. */
  static <T> T accessFiles(String location, FileAccess<T> access) {
    try {
      return retryAccess(access);
    } catch (DamagedFileException failure) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, String.valueOf(failure.getMessage()));
    } catch (IOException failure) {
      throw new DeltaspanException(
          SystemErrors.isDiskFull(failure) ? ErrorCode.INSUFFICIENT_CAPACITY : ErrorCode.INTERNAL,
          "cannot access " + location + ": " + failure,
          failure);
    }
  }
}
