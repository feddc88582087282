package io.deltaspan.testing;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.Futures;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.transport.exchange.ExchangeGroup;
import io.deltaspan.transport.exchange.ExchangeTuning;
import io.deltaspan.transport.exchange.GroupMember;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Runs all workers of a computation as threads of this JVM, on the production exchange. */
public final class LocalWorkers {
  private static final int MAX_SIMULATED_NODE_COUNT = 12;

  private LocalWorkers() {}

  /**
   * Runs {@code task} on every worker and returns the results by rank. The first failure aborts all
   * workers and is rethrown.
   *
   * @param seed 0 for one node with production parameters; any other value selects several
   *     simulated nodes, tiny frames and windows, with or without the grid, and an interleaving of
   *     the links
   */
  public static <T> List<T> run(int workerCount, long seed, Function<Exchange, T> task) {
    SplittableRandom random = new SplittableRandom(seed);
    int nodeCount =
        seed == 0 ? 1 : Math.min(workerCount, random.nextInt(2, MAX_SIMULATED_NODE_COUNT + 1));
    List<GroupMember> members =
        IntStream.range(0, nodeCount)
            .mapToObj(node -> new GroupMember("node-" + node, (workerCount + node) / nodeCount))
            .toList();
    int frameBytes = 32 << random.nextInt(5);
    ExchangeTuning tuning =
        seed == 0
            ? ExchangeTuning.forMembers(members, Long.MAX_VALUE, 1)
            : new ExchangeTuning(
                frameBytes,
                3 * frameBytes,
                random.nextInt(1, 4),
                2,
                8 * frameBytes * random.nextInt(3),
                1);
    try (SimulatedNetwork network = new SimulatedNetwork(members, tuning, seed)) {
      return runGroups(network.getGroups(), members, task);
    }
  }

  /** Runs {@code task} on one thread per worker of {@code groups}, which are in member order. */
  public static <T> List<T> runGroups(
      List<ExchangeGroup> groups, List<GroupMember> members, Function<Exchange, T> task) {
    CompletableFuture<Throwable> firstFailure = new CompletableFuture<>();
    List<CompletableFuture<T>> results = new ArrayList<>();
    for (int member = 0; member < groups.size(); member++) {
      for (int threadIndex = 0; threadIndex < members.get(member).threadCount(); threadIndex++) {
        Exchange exchange = groups.get(member).getExchange(threadIndex);
        CompletableFuture<T> result = new CompletableFuture<>();
        results.add(result);
        Runnable body =
            () -> {
              try {
                result.complete(task.apply(exchange));
              } catch (Throwable failure) {
                firstFailure.complete(failure);
                groups.forEach(group -> group.abort(DeltaspanException.from(failure)));
                result.completeExceptionally(failure);
              }
            };
        Thread.ofPlatform().daemon().name("worker-" + exchange.getRank()).start(body);
      }
    }
    try {
      Futures.awaitResult(CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new)));
    } catch (DeltaspanException failure) {
      groups.forEach(group -> group.abort(failure));
      switch (firstFailure.getNow(failure)) {
        case RuntimeException exception -> throw exception;
        case Error error -> throw error;
        default -> throw failure;
      }
    }
    return results.stream().map(CompletableFuture::join).toList();
  }
}
