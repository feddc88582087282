package io.deltaspan.storage;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.StallDetector;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rereads every local blob from the device, so that damage is found before a read needs it. One
 * thread reads, and lists the directory to find deleted files sooner than a pass would. Another
 * notices when that thread hangs.
 */
public final class Scrubber implements AutoCloseable {
  private interface Round {
    void run() throws InterruptedException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final int RANGE_BYTES = 1 << 20;

  /** The pause after a read, as a multiple of the time that it took. */
  private static final int PAUSE_FACTOR = 9;

  /** Limits that pause, so that a busy disk is still scrubbed. */
  private static final Duration MAX_PAUSE = Duration.ofMillis(250);

  private static final int POLLS_PER_INTERVAL = 10;
  private static final Duration MIN_LISTING_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MAX_LISTING_INTERVAL = Duration.ofMinutes(1);

  /** The time between two listings, as a multiple of the time that one takes. */
  private static final int LISTING_INTERVAL_FACTOR = 50;

  private final BlobStore store;
  private final Duration passInterval;
  private final Duration readTimeout;
  private final IntSupplier timeoutScale;
  private final StallDetector stalls = new StallDetector();
  private final List<Thread> threads;
  private long seenFaultCount;
  private long nextListingNanos = System.nanoTime() + MIN_LISTING_INTERVAL.toNanos();

  /**
   * Starts passes over {@code store}.
   *
   * @param passInterval the time between two passes; a tenth of it after a sign of a disk fault
   * @param readTimeout after this time in one read, no copy counts until the read ends
   * @param timeoutScale multiplies both and the pauses, since many nodes may share one disk
   */
  public Scrubber(
      BlobStore store, Duration passInterval, Duration readTimeout, IntSupplier timeoutScale) {
    this.store = store;
    this.passInterval = passInterval;
    this.readTimeout = readTimeout;
    this.timeoutScale = timeoutScale;
    threads =
        List.of(
            startLoop(Thread.ofPlatform().daemon(), "scrubber", this::runPass),
            startLoop(Thread.ofVirtual(), "scrubber-watchdog", this::checkProgress));
  }

  private static Thread startLoop(Thread.Builder builder, String name, Round round) {
    Runnable loop =
        () -> {
          try {
            while (true) {
              try {
                round.run();
              } catch (OutOfMemoryError _) {
                // A job has exhausted the heap; the next round starts again.
              }
            }
          } catch (InterruptedException _) {
            LOG.debug("{} stopped", name);
          }
        };
    return builder.name(name).start(loop);
  }

  private void runPass() throws InterruptedException {
    int pollCount = 0;
    do {
      listFilesDuring(passInterval.dividedBy(POLLS_PER_INTERVAL).toNanos());
    } while (++pollCount < POLLS_PER_INTERVAL * timeoutScale.getAsInt()
        && store.countFaults() == seenFaultCount);
    seenFaultCount = store.countFaults();
    for (Iterable<BlobId> ids : store.listBlobsToScrub()) {
      for (BlobId id : ids) {
        try {
          verifyBlob(id);
          try (var _ = stalls.startOperation()) {
            store.markReadable(id);
          }
        } catch (DeltaspanException | OutOfMemoryError failure) {
          LOG.debug("cannot scrub {}", id, failure);
        }
      }
    }
  }

  /** No pause follows a failure, so all copies on a dead device are unlisted together. */
  private void verifyBlob(BlobId id) throws InterruptedException {
    for (int offset = 0, length = RANGE_BYTES; length == RANGE_BYTES; offset += length) {
      long startNanos = System.nanoTime();
      try (var _ = stalls.startOperation()) {
        if (offset == 0) {
          store.evictBlob(id);
        }
        length = store.readRange(id, offset, RANGE_BYTES).length;
      }
      long pauseNanos = PAUSE_FACTOR * (System.nanoTime() - startNanos);
      listFilesDuring(Math.min(pauseNanos, MAX_PAUSE.toNanos()) * timeoutScale.getAsInt());
    }
  }

  /** Pauses, and meanwhile looks for deleted files whenever that is due. */
  private void listFilesDuring(long pauseNanos) throws InterruptedException {
    long endNanos = System.nanoTime() + pauseNanos;
    while (nextListingNanos - endNanos < 0) {
      TimeUnit.NANOSECONDS.sleep(nextListingNanos - System.nanoTime());
      long startNanos = System.nanoTime();
      try (StallDetector.Operation listing = stalls.startOperation()) {
        store.findDeletedFiles(listing::recordProgress);
      } catch (DeltaspanException failure) {
        LOG.debug("cannot look for deleted files", failure);
      }
      long nowNanos = System.nanoTime();
      nextListingNanos =
          nowNanos
              + Math.clamp(
                  LISTING_INTERVAL_FACTOR * (nowNanos - startNanos),
                  MIN_LISTING_INTERVAL.toNanos(),
                  MAX_LISTING_INTERVAL.toNanos());
    }
    TimeUnit.NANOSECONDS.sleep(endNanos - System.nanoTime());
  }

  private void checkProgress() throws InterruptedException {
    Duration pollInterval = readTimeout.dividedBy(POLLS_PER_INTERVAL);
    Thread.sleep(pollInterval);
    Duration stall = stalls.measureStall(pollInterval);
    store.setHung(stall.compareTo(readTimeout.multipliedBy(timeoutScale.getAsInt())) > 0);
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }
}
