package io.deltaspan.jobs.export;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Hashing;
import io.deltaspan.filestore.Cleanup;
import io.deltaspan.filestore.FileStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HexFormat;
import java.util.UUID;

/**
 * One process's deletion of the files that a cancelled export has left under its name. The next
 * export of that name writes the same keys, so a marker holds it up until every such process has
 * ended. The marker precedes the process's check of the claim, and the next export looks for
 * markers after it has acquired its own.
 */
final class Revocation implements AutoCloseable {
  static final String KEY_PREFIX = NameClaims.DIRECTORY + "/revoking-";

  /** No deletion starts later. */
  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);

  /** Outlasts the last deletion's retries, and the 15 minutes for which a signature is valid. */
  private static final Duration MARKER_LIFETIME = Duration.ofMinutes(25);

  /** An export waits only for a younger marker, since an older one's process may have crashed. */
  private static final Duration MAX_EXPORT_DELAY = Duration.ofMinutes(1);

  /** The content of a marker that stays until it expires. */
  private static final String FAILURE_CONTENT = "failed";

  private final FileStore store;
  private final String markerKey;
  private final long startNanos = System.nanoTime();

  /** A request that has failed may still arrive, so the marker then stays until it expires. */
  private volatile boolean hasOutstandingRequest;

  Revocation(FileStore store, String name) throws IOException {
    this.store = store;
    markerKey = getKeyPrefix(name) + System.currentTimeMillis() + "-" + UUID.randomUUID();
    store.writeFile(markerKey, _ -> {});
  }

  private static String getKeyPrefix(String name) {
    byte[] digest = Hashing.computeSha256(name.getBytes(StandardCharsets.UTF_8));
    return KEY_PREFIX + HexFormat.of().formatHex(digest, 0, Long.BYTES) + "-";
  }

  /**
   * Fails while a process may still delete files under {@code name}: with {@code UNAVAILABLE} if
   * that is likely to end soon, and otherwise with {@code CONFLICT}.
   */
  static void requireNone(FileStore store, String name) throws IOException {
    if (checkMarkers(store, name)) {
      throw createRefusal(ErrorCode.UNAVAILABLE, store.getLocation(name), Duration.ZERO);
    }
  }

  /** Fails with {@code CONFLICT} if a deletion under {@code name} has failed or is overdue. */
  static void requireNoneStalled(FileStore store, String name) throws IOException {
    var _ = checkMarkers(store, name);
  }

  /** Like {@link #requireNoneStalled}, and returns whether a deletion is under way. */
  private static boolean checkMarkers(FileStore store, String name) throws IOException {
    String prefix = getKeyPrefix(name);
    boolean isUnderWay = false;
    for (FileStore.FileInfo file : store.listFiles(NameClaims.DIRECTORY)) {
      if (file.key().startsWith(prefix)) {
        long startMillis = Long.parseLong(file.key().substring(prefix.length()).split("-", 2)[0]);
        Duration age = Duration.ofMillis(System.currentTimeMillis() - startMillis);
        if (age.abs().compareTo(MARKER_LIFETIME) >= 0) {
          Cleanup.runQuietly(store.getLocation(file.key()), () -> store.deleteFile(file.key()));
        } else if (file.sizeBytes() > 0 || age.abs().compareTo(MAX_EXPORT_DELAY) > 0) {
          throw createRefusal(ErrorCode.CONFLICT, store.getLocation(name), age);
        } else {
          isUnderWay = true;
        }
      }
    }
    return isUnderWay;
  }

  private static DeltaspanException createRefusal(ErrorCode code, String location, Duration age) {
    return new DeltaspanException(
        code,
        "a node may still be deleting a cancelled export from %s; repeat this one after %d minutes, or choose another name"
            .formatted(location, Math.ceilDiv(MARKER_LIFETIME.minus(age).toSeconds(), 60)));
  }

  void deleteFile(String key) throws IOException {
    if (System.nanoTime() - startNanos > START_TIMEOUT.toNanos()) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE, "the deletion of " + store.getLocation(key) + " has timed out");
    }
    try {
      store.deleteFileWithoutRetry(key);
    } catch (DeltaspanException _) {
      hasOutstandingRequest = true;
      store.deleteFile(key);
    }
  }

  @Override
  public void close() throws IOException {
    if (hasOutstandingRequest) {
      store.writeFile(
          markerKey, output -> output.write(FAILURE_CONTENT.getBytes(StandardCharsets.UTF_8)));
    } else {
      store.deleteFile(markerKey);
    }
  }
}
