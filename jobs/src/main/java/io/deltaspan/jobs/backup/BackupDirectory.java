package io.deltaspan.jobs.backup;

import com.fasterxml.jackson.core.JsonGenerator;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.common.Json;
import io.deltaspan.common.SystemErrors;
import io.deltaspan.control.catalog.CatalogContents;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.filestore.FileStore;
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
import java.util.Locale;
import java.util.TreeSet;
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

  private static final int FORMAT_VERSION = 1;
  private static final int MAX_RETRY_COUNT = 4;
  private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(200);
  private static final Pattern MANIFEST_KEY =
      Pattern.compile("manifests/(\\d{6}-job-\\d+)\\.json\\.gz");
  private static final Pattern MARKER_KEY = Pattern.compile("running/(\\d{6}-job-\\d+)");

  /** Returns the ids of the complete backups in {@code store}, the latest last. */
  static List<String> listBackupIds(FileStore store) throws IOException {
    return listIds(store, "manifests", MANIFEST_KEY);
  }

  private static List<String> listIds(FileStore store, String prefix, Pattern keyPattern)
      throws IOException {
    return store.listFiles(prefix).stream()
        .map(file -> keyPattern.matcher(file.key()))
        .filter(Matcher::matches)
        .map(match -> match.group(1))
        .toList();
  }

  /**
   * Returns the id of a job's backup. The first call takes the next number by writing the job's
   * marker, and must not run concurrently with another job's.
   */
  String reserveBackupId(String jobId) throws IOException {
    // A marker is deleted after its manifest is written, so this order misses no id.
    TreeSet<String> ids = new TreeSet<>(listIds(store, "running", MARKER_KEY));
    ids.addAll(listBackupIds(store));
    String backupId = ids.stream().filter(id -> id.endsWith(jobId)).findAny().orElse(null);
    if (backupId == null) {
      int lastNumber = ids.isEmpty() ? 0 : Integer.parseInt(ids.getLast(), 0, 6, 10);
      backupId = String.format(Locale.ROOT, "%06d-%s", lastNumber + 1, jobId);
      store.writeFile("running/" + backupId, _ -> {});
    }
    return backupId;
  }

  /** Returns whether this node sees the directory in which the leader has reserved the job's id. */
  boolean hasMarker(String jobId) throws IOException {
    return listIds(store, "running", MARKER_KEY).stream().anyMatch(id -> id.endsWith(jobId));
  }

  static Manifest readManifest(FileStore store, String backupId) throws IOException {
    String key = getManifestKey(backupId);
    try (InputStream input = new GZIPInputStream(store.openFile(getFile(store, key), 0))) {
      // Only the end of the stream checks the checksum.
      byte[] json = input.readAllBytes();
      FormatVersion.check(
          "a backup", Json.decode(json, Version.class).formatVersion(), FORMAT_VERSION);
      return Json.decodeStrictly(json, Manifest.class);
    } catch (ZipException | EOFException _) {
      throw new DamagedFileException(store.getLocation(key) + " is damaged");
    }
  }

  record Version(int formatVersion) {}

  /** Commits the backup of {@code job}, unless an earlier attempt has, and returns its id. */
  String writeManifest(JobStatus job, CatalogContents contents) throws IOException {
    String backupId = reserveBackupId(job.jobId());
    if (store.findFile(getManifestKey(backupId)).isEmpty()) {
      Manifest manifest = new Manifest(FORMAT_VERSION, sourceId, job.submittedAtMillis(), contents);
      store.writeFile(
          getManifestKey(backupId),
          output -> {
            GZIPOutputStream gzip = new GZIPOutputStream(output, 1 << 16);
            Json.MAPPER
                .writer()
                .without(JsonGenerator.Feature.AUTO_CLOSE_TARGET)
                .writeValue(gzip, manifest);
            gzip.finish();
          });
    }
    store.deleteFile("running/" + backupId);
    return backupId;
  }

  private static String getManifestKey(String backupId) {
    return "manifests/" + backupId + ".json.gz";
  }

  /** Returns the indexes of the parts of an artifact that have a file. */
  BitSet listParts(long artifactId) throws IOException {
    BitSet parts = new BitSet();
    String prefix = getPrefix(artifactId);
    store.listFiles(prefix).stream()
        .map(file -> file.key().substring(prefix.length() + 1))
        .filter(name -> name.matches("\\d{1,8}"))
        .forEach(name -> parts.set(Integer.parseInt(name)));
    return parts;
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
    byte[] checksum;
    byte[] content = new byte[Math.clamp(file.sizeBytes() - Integer.BYTES, 0, Integer.MAX_VALUE)];
    // A file that was replaced meanwhile fails when it is closed, and is not damaged.
    try (InputStream input = store.openFile(file, 0)) {
      checksum = input.readNBytes(Integer.BYTES);
      new DataInputStream(input).readFully(content);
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
   * or a file that a duplicate task has replaced. The last error fails the job.
   */
  static <T> T accessFiles(String location, FileAccess<T> access) {
    for (int retryCount = 0; ; retryCount++) {
      try {
        return access.run();
      } catch (DamagedFileException failure) {
        throw new DeltaspanException(ErrorCode.INVALID_INPUT, String.valueOf(failure.getMessage()));
      } catch (IOException failure) {
        boolean isFull = SystemErrors.isDiskFull(failure);
        if (isFull || retryCount == MAX_RETRY_COUNT) {
          throw new DeltaspanException(
              isFull ? ErrorCode.INSUFFICIENT_CAPACITY : ErrorCode.INTERNAL,
              "cannot access " + location + ": " + failure,
              failure);
        }
        LockSupport.parkNanos(FIRST_RETRY_DELAY.toNanos() << retryCount);
      }
    }
  }
}
