package io.deltaspan.server.metrics;

import io.deltaspan.runtime.Exchange;
import io.deltaspan.storage.BlobStore;
import java.io.IOException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * This node's metrics. The Prometheus library is loaded by the first scrape, so that a node that
 * nobody monitors does not pay for it; counters start at that scrape.
 */
public final class NodeMetrics {
  private final BlobStore store;
  private LongSupplier decodedColumnCount = () -> 0;
  private volatile @Nullable NodeRegistry registry;

  public NodeMetrics(BlobStore store) {
    this.store = store;
  }

  /** Names the counter of decoded result columns; call it before the first scrape. */
  public synchronized void observeDecodedColumns(LongSupplier counter) {
    decodedColumnCount = counter;
  }

  /** Counts a request; {@code route} is its method and path template. */
  public void recordRequest(String route, int status, long durationNanos) {
    NodeRegistry current = registry;
    if (current != null) {
      current.recordRequest(route, status, durationNanos);
    }
  }

  /** Counts one worker's share of a stage that it ran to the end. */
  public void recordWorker(Exchange.Counters counters, long writtenBytes) {
    NodeRegistry current = registry;
    if (current != null) {
      current.recordWorker(counters, writtenBytes);
    }
  }

  /** Returns the metrics in Prometheus's text format. */
  public synchronized byte[] scrapeMetrics() throws IOException {
    NodeRegistry current = registry;
    if (current == null) {
      current = new NodeRegistry(store, decodedColumnCount);
      registry = current;
    }
    return current.scrapeMetrics();
  }
}
