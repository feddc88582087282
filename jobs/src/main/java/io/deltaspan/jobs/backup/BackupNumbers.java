package io.deltaspan.jobs.backup;

import io.deltaspan.filestore.Cleanup;
import io.deltaspan.filestore.FileStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Numbers the backups of a location, whichever clusters write them. A backup's id is its number and
 * its job's id. Until it has a manifest, it owns the number by a marker that contains the id.
 */
record BackupNumbers(FileStore store) {
  private static final String MARKER_DIRECTORY = "running";
  private static final int DIGIT_COUNT = 6;
  private static final int MAX_NUMBER = 999_999;

  /** The markers of 0.3.0 have the whole id in their names. */
  private static final Pattern NUMBERED_KEY = Pattern.compile("\\w+/(\\d{6})(-job-.*)?");

  /** Returns an id for {@code jobId} whose number exceeds that of every earlier call. */
  String claimBackupId(String jobId) throws IOException {
    // A marker is deleted after its manifest is written, so this order misses no number.
    int lastNumber =
        Math.max(
            findMaxNumber(MARKER_DIRECTORY), findMaxNumber(BackupDirectory.MANIFEST_DIRECTORY));
    for (int number = lastNumber + 1; number <= MAX_NUMBER; number++) {
      String backupId = String.format(Locale.ROOT, "%06d-%s", number, jobId);
      if (store.claimFile(getMarkerKey(backupId), encodeId(backupId))) {
        // Another cluster may have taken the number since the listing, and finished its backup.
        if (findMaxNumber(BackupDirectory.MANIFEST_DIRECTORY) < number) {
          return backupId;
        }
        releaseMarker(backupId);
      }
    }
    throw new IOException("the location has used the backup number " + MAX_NUMBER);
  }

  private int findMaxNumber(String prefix) throws IOException {
    return store.listFiles(prefix).stream()
        .map(file -> NUMBERED_KEY.matcher(file.key()))
        .filter(Matcher::matches)
        .mapToInt(match -> Integer.parseInt(match.group(1)))
        .max()
        .orElse(0);
  }

  /** Returns whether this node sees the directory in which the leader has claimed the id. */
  boolean hasMarker(String backupId) throws IOException {
    return store.hasContent(getMarkerKey(backupId), encodeId(backupId));
  }

  /** A marker that remains only keeps its number in use. */
  void releaseMarker(String backupId) {
    Cleanup.runQuietly(store.getLocation(""), () -> store.deleteFile(getMarkerKey(backupId)));
  }

  private static String getMarkerKey(String backupId) {
    return MARKER_DIRECTORY + "/" + backupId.substring(0, DIGIT_COUNT);
  }

  private static byte[] encodeId(String backupId) {
    return backupId.getBytes(StandardCharsets.UTF_8);
  }
}
