package io.deltaspan.storage;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rereads every local blob at a limited rate, so that damage is found before a read needs it. A bad
 * sector or a failed disk shows as an I/O error rather than as a wrong checksum. Such an error can
 * be transient, so a copy counts as lost only when it fails in two consecutive passes.
 */
public final class Scrubber implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final int RANGE_BYTES = 1 << 20;
  private static final long BYTES_PER_SECOND = 4 << 20;

  private final BlobStore store;
  private final Thread thread;

  /** The copies that had an I/O error in the latest completed pass. */
  private Set<BlobId> failedIds = Set.of();

  /** Starts passes over {@code store}, each {@code passInterval} after the end of the last. */
  public Scrubber(BlobStore store, Duration passInterval) {
    this.store = store;
    thread = Thread.ofPlatform().name("scrubber").daemon().start(() -> runPasses(passInterval));
  }

  private void runPasses(Duration passInterval) {
    try {
      while (true) {
        Thread.sleep(passInterval);
        try {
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
    Set<BlobId> newFailedIds = new HashSet<>();
    for (BlobId id : store.listBlobsToScrub()) {
      try {
        verifyBlob(id);
        store.markReadable(id);
      } catch (DeltaspanException failure) {
        LOG.debug("cannot scrub {}", id, failure);
        if (failure.getCode() == ErrorCode.UNAVAILABLE) {
          newFailedIds.add(id);
          if (failedIds.contains(id)) {
            store.markUnreadable(id, failure.getMessage());
          }
        }
      } catch (OutOfMemoryError failure) {
        LOG.debug("cannot scrub {}", id, failure);
      }
    }
    failedIds = newFailedIds;
  }

  private void verifyBlob(BlobId id) throws InterruptedException {
    for (int offset = 0, length = RANGE_BYTES; length == RANGE_BYTES; offset += length) {
      length = store.readRange(id, offset, RANGE_BYTES).length;
      Thread.sleep(1 + length * 1000L / BYTES_PER_SECOND);
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
