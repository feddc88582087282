package io.deltaspan.storage;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rereads every local blob at a limited rate, so that damage is found before a read needs it. A bad
 * sector or a failed disk shows as an I/O error rather than as a wrong checksum. Such an error can
 * be transient, so a copy counts as lost only when it fails in two consecutive passes.
 *
 * <p>A pass can take hours, so deleted files are found separately, by listing the directory.
 */
public final class Scrubber implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final int RANGE_BYTES = 1 << 20;
  private static final long BYTES_PER_SECOND = 4 << 20;

  private static final Duration MIN_LISTING_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MAX_LISTING_INTERVAL = Duration.ofMinutes(1);

  /** The time between two listings, as a multiple of the time that one takes. */
  private static final int LISTING_INTERVAL_FACTOR = 50;

  private final BlobStore store;
  private final Thread thread;

  /** The copies that had an I/O error in the latest completed pass. */
  private BlobIndex failedIds = new BlobIndex();

  private long nextListingNanos = System.nanoTime() + MIN_LISTING_INTERVAL.toNanos();

  /** Starts passes over {@code store}, each {@code passInterval} after the end of the last. */
  public Scrubber(BlobStore store, Duration passInterval) {
    this.store = store;
    thread = Thread.ofPlatform().name("scrubber").daemon().start(() -> runPasses(passInterval));
  }

  private void runPasses(Duration passInterval) {
    try {
      while (true) {
        try {
          sleepAndList(passInterval);
          runPass();
        } catch (OutOfMemoryError _) {
          // A job has exhausted the heap; the next pass starts again.
        }
      }
    } catch (InterruptedException _) {
      LOG.debug("scrubber stopped");
    }
  }

  private void runPass() throws InterruptedException {
    BlobIndex newFailedIds = new BlobIndex();
    for (Iterable<BlobId> ids : store.listBlobsToScrub()) {
      for (BlobId id : ids) {
        try {
          verifyBlob(id);
          store.markReadable(id);
        } catch (DeltaspanException failure) {
          LOG.debug("cannot scrub {}", id, failure);
          if (failure.getCode() == ErrorCode.UNAVAILABLE) {
            newFailedIds.addBlob(id);
            if (failedIds.containsBlob(id)) {
              store.markUnreadable(id, failure.getMessage());
            }
          }
        } catch (OutOfMemoryError failure) {
          LOG.debug("cannot scrub {}", id, failure);
        }
      }
    }
    failedIds = newFailedIds;
  }

  private void verifyBlob(BlobId id) throws InterruptedException {
    for (int offset = 0, length = RANGE_BYTES; length == RANGE_BYTES; offset += length) {
      length = store.readRange(id, offset, RANGE_BYTES).length;
      sleepAndList(Duration.ofMillis(1 + length * 1000L / BYTES_PER_SECOND));
    }
  }

  /** Sleeps for {@code duration}, and meanwhile looks for deleted files whenever that is due. */
  private void sleepAndList(Duration duration) throws InterruptedException {
    long endNanos = System.nanoTime() + duration.toNanos();
    while (nextListingNanos - endNanos < 0) {
      TimeUnit.NANOSECONDS.sleep(nextListingNanos - System.nanoTime());
      long startNanos = System.nanoTime();
      try {
        store.findDeletedFiles();
      } catch (DeltaspanException failure) {
        LOG.debug("cannot look for deleted files", failure);
      }
      long elapsedNanos = System.nanoTime() - startNanos;
      nextListingNanos =
          System.nanoTime()
              + Math.clamp(
                  LISTING_INTERVAL_FACTOR * elapsedNanos,
                  MIN_LISTING_INTERVAL.toNanos(),
                  MAX_LISTING_INTERVAL.toNanos());
    }
    TimeUnit.NANOSECONDS.sleep(endNanos - System.nanoTime());
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
