package io.deltaspan.ingest.derive;

import io.deltaspan.common.Futures;
import io.deltaspan.format.snapshot.EdgeDirectory;
import io.deltaspan.format.snapshot.SnapshotLayers;
import io.deltaspan.ingest.input.BaseSnapshot;
import io.deltaspan.runtime.Collectives;
import io.deltaspan.runtime.Exchange;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a derivation needs once of the edge directory, on rank 0 and while the files are
 * parsed. Many workers get the directory's head along the barrier's tree, since all their nodes
 * would otherwise connect to the one that stores it.
 */
final class DirectoryPrefetcher {
  /** Up to this many workers read the head themselves, or find it in their caches. */
  static final int MAX_READER_COUNT = 64;

  private final Exchange exchange;
  private final BaseSnapshot base;
  private final SnapshotLayers layers;
  private final CompletableFuture<Optional<EdgeDirectory.Head>> head;
  private final CompletableFuture<Long> maxEdgeId;
  private @Nullable EdgeDirectory directory;

  DirectoryPrefetcher(Exchange exchange, BaseSnapshot base) {
    this.exchange = exchange;
    this.base = base;
    layers = Objects.requireNonNull(base.layout().layers());
    head =
        startRead(
            exchange.getRank() == 0 && sharesHead(),
            () -> Optional.of(EdgeDirectory.Head.read(base.parts(), layers)),
            Optional.empty());
    maxEdgeId =
        startRead(exchange.getRank() == 0, () -> base.openEdgeDirectory().findMaxEdgeId(), -1L);
  }

  private static <T> CompletableFuture<T> startRead(boolean isReader, Supplier<T> read, T absent) {
    return isReader
        ? CompletableFuture.supplyAsync(read, Thread::startVirtualThread)
        : CompletableFuture.completedFuture(absent);
  }

  private boolean sharesHead() {
    return exchange.getWorkerCount() > MAX_READER_COUNT;
  }

  /** The first call is collective. */
  EdgeDirectory openDirectory() {
    if (directory == null) {
      if (sharesHead()) {
        Collectives.computeOnce(exchange, () -> Futures.awaitResult(head), EdgeDirectory.Head.class)
            .orElseThrow()
            .fillCache(base.parts(), layers);
      }
      directory = base.openEdgeDirectory();
    }
    return directory;
  }

  /** Returns the largest id that has an entry on rank 0, and -1 on all others. */
  long awaitMaxEdgeId() {
    return Futures.awaitResult(maxEdgeId);
  }
}
