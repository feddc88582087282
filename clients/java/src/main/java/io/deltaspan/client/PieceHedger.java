package io.deltaspan.client;

import io.deltaspan.common.Futures;
import io.deltaspan.common.LoadBalancer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Chooses the node for each piece of one export. A node with a slow link still answers its probes,
 * so a piece that is late is requested from a second node too. If that one wins, the first gets no
 * more requests. Thread-safe.
 */
final class PieceHedger {
  private static final Duration MIN_DELAY = Duration.ofSeconds(1);
  private static final int MEDIAN_FACTOR = 4;
  private static final int SAMPLE_COUNT = 15;
  private static final int MAX_SMALL_PIECE_COUNT = 4;
  private static final long POLL_MILLIS = 100;

  private final Executor executor;
  private final LoadBalancer balancer = new LoadBalancer();
  private final Set<String> slowAddresses = ConcurrentHashMap.newKeySet();
  private final Deque<Long> recentNanos = new ArrayDeque<>();
  private int startedCount;
  private int endedCount;

  PieceHedger(Executor executor) {
    this.executor = executor;
  }

  /** {@code fetcher} gets addresses in the order in which to try them. */
  <T> T fetchPiece(List<String> replicaNodes, Function<List<String>, T> fetcher)
      throws InterruptedException {
    List<String> fastReplicaNodes =
        replicaNodes.stream().filter(address -> !slowAddresses.contains(address)).toList();
    List<String> addresses =
        balancer.startCall(fastReplicaNodes.isEmpty() ? replicaNodes : fastReplicaNodes);
    CompletionService<T> completions = new ExecutorCompletionService<>(executor);
    long startNanos = recordStart();
    List<Future<T>> attempts = new ArrayList<>();
    try {
      attempts.add(completions.submit(() -> fetcher.apply(addresses)));
      Future<T> winner;
      while ((winner = completions.poll(POLL_MILLIS, TimeUnit.MILLISECONDS)) == null) {
        if (attempts.size() == 1 && addresses.size() > 1 && isLate(startNanos)) {
          attempts.add(
              completions.submit(() -> fetcher.apply(addresses.subList(1, addresses.size()))));
        }
      }
      if (!attempts.getFirst().isDone()) {
        slowAddresses.add(addresses.getFirst());
      }
      recordEnd(startNanos);
      return Futures.awaitResult(winner);
    } finally {
      attempts.forEach(attempt -> attempt.cancel(true));
      balancer.finishCall(addresses);
    }
  }

  private synchronized long recordStart() {
    startedCount++;
    return System.nanoTime();
  }

  private synchronized void recordEnd(long startNanos) {
    endedCount++;
    recentNanos.add(System.nanoTime() - startNanos);
    if (recentNanos.size() > SAMPLE_COUNT) {
      recentNanos.remove();
    }
  }

  /**
   * Until half of many pieces have arrived, all may be slow, and duplicates would only add load.
   */
  private synchronized boolean isLate(long startNanos) {
    if (2 * endedCount < startedCount && startedCount - endedCount > MAX_SMALL_PIECE_COUNT) {
      return false;
    }
    long medianNanos =
        recentNanos.stream().sorted().skip(recentNanos.size() / 2).findFirst().orElse(0L);
    return System.nanoTime() - startNanos
        > Math.max(MIN_DELAY.toNanos(), MEDIAN_FACTOR * medianNanos);
  }
}
