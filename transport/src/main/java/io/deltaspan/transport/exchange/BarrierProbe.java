package io.deltaspan.transport.exchange;

import io.deltaspan.common.Futures;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.transport.NettyEndpoint;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Times supersteps among running nodes, apart from any job; for benchmarks and diagnosis. */
public final class BarrierProbe {
  /** The mean time of a superstep without records, and of one with a record for every rank. */
  public record Result(long emptyNanos, long denseNanos) {}

  record Request(long epoch, List<String> addresses, int superstepCount) {}

  private static final RpcMethod<Request, Result> RUN =
      RpcMethod.forJson("exchange.probe_barrier", Request.class, Result.class);

  /** Above the artifact ids that steps use as their epochs. */
  private static final long MIN_EPOCH = 1L << 62;

  private static final long WORKER_MEMORY_BYTES = 64 << 20;
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  private BarrierProbe() {}

  public static void registerHandler(NettyEndpoint endpoint) {
    endpoint.register(RUN, request -> runMember(endpoint, request));
  }

  /** Runs one worker on each of {@code addresses}, and returns the times of the first. */
  public static Result measureSupersteps(
      RpcEndpoint caller, List<String> addresses, int superstepCount) {
    Request request =
        new Request(
            ThreadLocalRandom.current().nextLong(MIN_EPOCH, Long.MAX_VALUE),
            addresses,
            superstepCount);
    List<CompletableFuture<Result>> calls =
        addresses.stream().map(address -> caller.call(address, RUN, request, TIMEOUT)).toList();
    return calls.stream().map(Futures::awaitResult).toList().getFirst();
  }

  private static Result runMember(NettyEndpoint endpoint, Request request) {
    List<GroupMember> members =
        request.addresses().stream().map(address -> new GroupMember(address, 1)).toList();
    try (ExchangeGroup group =
        new ExchangeService(endpoint).openGroup(request.epoch(), members, WORKER_MEMORY_BYTES)) {
      Exchange exchange = group.getExchange(0);
      // The first superstep waits for all members and opens the connections.
      var _ = timeSupersteps(exchange, 1, members.size());
      long denseNanos = timeSupersteps(exchange, request.superstepCount(), members.size());
      return new Result(timeSupersteps(exchange, request.superstepCount(), 0), denseNanos);
    }
  }

  private static long timeSupersteps(Exchange exchange, int superstepCount, int destinationCount) {
    exchange.exchangeRecords(_ -> {}, (_, _) -> {});
    long startNanos = System.nanoTime();
    for (int superstep = 0; superstep < superstepCount; superstep++) {
      exchange.exchangeRecords(
          outbox ->
              IntStream.range(0, destinationCount)
                  .forEach(rank -> outbox.beginRecord(rank).putLong(rank)),
          (_, _) -> {});
    }
    return (System.nanoTime() - startNanos) / superstepCount;
  }
}
