package io.deltaspan.storage;

import io.deltaspan.common.DeltaspanException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rereads every local blob at a limited rate, so that damage is found before a read needs it. */
public final class Scrubber implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final int RANGE_BYTES = 1 << 20;
  private static final long BYTES_PER_SECOND = 4 << 20;

  private final Thread thread;

  /** Starts passes over {@code store}, each {@code passInterval} after the end of the last. */
  public Scrubber(BlobStore store, Duration passInterval) {
    thread =
        Thread.ofPlatform().name("scrubber").daemon().start(() -> runPasses(store, passInterval));
  }

  private static void runPasses(BlobStore store, Duration passInterval) {
    try {
      while (true) {
        Thread.sleep(passInterval);
        for (BlobId id : store.listBlobs()) {
          scrubBlob(store, id);
        }
      }
    } catch (InterruptedException _) {
      LOG.debug("scrubber stopped");
    }
  }

  private static void scrubBlob(BlobStore store, BlobId id) throws InterruptedException {
    try {
      for (int offset = 0, length = RANGE_BYTES; length == RANGE_BYTES; offset += length) {
        length = store.readRange(id, offset, RANGE_BYTES).length;
        Thread.sleep(1 + length * 1000L / BYTES_PER_SECOND);
      }
    } catch (DeltaspanException | OutOfMemoryError failure) {
      LOG.debug("cannot scrub {}", id, failure);
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
