package io.deltaspan.filestore;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Hashing;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * A file that tells all processes that one of them sends requests which object storage cannot
 * fence. It ends when all those requests have been answered, or else when none can take effect any
 * more. Only the store's clock measures its age.
 */
public final class RequestLease implements AutoCloseable {
  /**
   * A lease that has not ended.
   *
   * @param isStalled whether it is likely to last until it expires
   */
  public record Status(boolean isStalled, Duration remainingTime) {}

  private static final String DIRECTORY = ".leases";
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(20);

  /** The process of an older lease may have crashed. */
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(1);

  /** No request starts later after a renewal. */
  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);

  /** Outlasts the last request's retries, and the 15 minutes for which a signature is valid. */
  private static final Duration LIFETIME = Duration.ofMinutes(25);

  private static final String ACTIVE = "active";
  private static final String UNANSWERED = "unanswered";
  private static final String ENDED = "ended";

  private final FileStore store;
  private final String key;
  private long renewalNanos = System.nanoTime();
  private volatile boolean hasUnansweredRequest;

  public RequestLease(FileStore store, String subject) throws IOException {
    this.store = store;
    key = getPrefix(subject) + "/" + UUID.randomUUID();
    writeState(ACTIVE);
  }

  private static String getPrefix(String subject) {
    byte[] digest = Hashing.computeSha256(subject.getBytes(StandardCharsets.UTF_8));
    return DIRECTORY + "/" + HexFormat.of().formatHex(digest, 0, Long.BYTES);
  }

  private static byte[] encodeState(String state) {
    return state.getBytes(StandardCharsets.UTF_8);
  }

  private void writeState(String state) throws IOException {
    store.writeFile(key, output -> output.write(encodeState(state)));
  }

  /** Returns the lease of {@code subject} that is likely to end last. */
  public static Optional<Status> findStatus(FileStore store, String subject) throws IOException {
    return collectStatuses(store, getPrefix(subject)).stream()
        .max(Comparator.comparing(Status::isStalled).thenComparing(Status::remainingTime));
  }

  public static void deleteEndedLeases(FileStore store) throws IOException {
    var _ = collectStatuses(store, DIRECTORY);
  }

  /** Also deletes the files of the leases that have ended. */
  private static List<Status> collectStatuses(FileStore store, String prefix) throws IOException {
    List<Status> statuses = new ArrayList<>();
    for (FileStore.FileInfo file : store.listFiles(prefix)) {
      Duration age = store.findAge(file.key()).orElse(LIFETIME);
      if (age.compareTo(LIFETIME) >= 0 || store.hasContent(file.key(), encodeState(ENDED))) {
        Cleanup.runQuietly(store.getLocation(file.key()), () -> store.deleteFile(file.key()));
      } else {
        boolean isStalled =
            age.compareTo(STALL_TIMEOUT) > 0
                || store.hasContent(file.key(), encodeState(UNANSWERED));
        statuses.add(new Status(isStalled, LIFETIME.minus(age)));
      }
    }
    return statuses;
  }

  /** Precedes each request. Fails if the lease might expire before that request. */
  public synchronized void renewIfDue() throws IOException {
    long nowNanos = System.nanoTime();
    if (nowNanos - renewalNanos > START_TIMEOUT.toNanos()) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE,
          "the lease " + store.getLocation(key) + " was not renewed in time");
    }
    if (nowNanos - renewalNanos > RENEWAL_INTERVAL.toNanos()) {
      writeState(ACTIVE);
      renewalNanos = nowNanos;
    }
  }

  /** Keeps the lease until it expires, since a request may still take effect. */
  public void recordUnansweredRequest() {
    hasUnansweredRequest = true;
  }

  /** After a failure, the lease stays until it expires. */
  @Override
  public void close() {
    Cleanup.runQuietly(
        store.getLocation(key),
        () -> {
          if (hasUnansweredRequest) {
            writeState(UNANSWERED);
            return;
          }
          try {
            store.deleteFile(key);
          } catch (IOException | DeltaspanException _) {
            writeState(ENDED);
          }
        });
  }
}
