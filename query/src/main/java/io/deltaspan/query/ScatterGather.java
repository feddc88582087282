package io.deltaspan.query;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.common.LoadBalancer;
import io.deltaspan.storage.BlobId;
import io.deltaspan.transport.rpc.HedgedCaller;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs the requests of a read on the nodes that store their data, with one call per node. If a call
 * fails or is late, its requests also go to their next replica nodes, and the first answers win.
 * The last resort is this node, which can read any replica. Requests must be idempotent. A request
 * that exceeds a node's memory is not repeated, since it would exhaust the other nodes too.
 *
 * <p>A call is late relative to the others of its {@link Read}, and only once half of those have
 * ended, so that work which is slow everywhere is not duplicated (journal/scatter-gather.md).
 */
public final class ScatterGather {
  /** The kinds of requests, by their duration and by how they choose a replica node. */
  public enum Workload {
    /** Takes milliseconds. Always the same replica node, whose cache is warm. */
    LOOKUP(Duration.ofMillis(100), Duration.ofMinutes(1)),

    /** Takes up to seconds, and has small responses. Always the same replica node. */
    TABLE(Duration.ofMillis(640), Duration.ofMinutes(30)),

    /**
     * One of many rounds, of which the first decodes what the others find cached. Always the same
     * replica node.
     */
    ROUTE(Duration.ofSeconds(2), Duration.ofMinutes(30)),

    /** Calls many cells itself, so a duplicate is costly. Always the same replica node. */
    PLAN(Duration.ofMinutes(5), Duration.ofMinutes(30)),

    /** Has no waiting client, so it is hedged only at its timeout. Always the same replica node. */
    BACKGROUND(Duration.ofMinutes(1), Duration.ofMinutes(1)),

    /** Has large responses, which are consumed in order. The replica node with the fewest calls. */
    BULK(Duration.ofSeconds(1), Duration.ofMinutes(30));

    private final Duration minHedgeDelay;

    /** The transport fails a call to a silent node within seconds, so this only ends a hung one. */
    private final Duration timeout;

    Workload(Duration minHedgeDelay, Duration timeout) {
      this.minHedgeDelay = minHedgeDelay;
      this.timeout = timeout;
    }
  }

  /** A request that runs on a replica node of {@code part}. */
  public record Request<Q>(BlobId part, Q content) {}

  /** A handler that all nodes have registered. */
  public record Service<Q, R>(
      RpcMethod<Call<Q>, List<R>> method, Function<Q, CompletableFuture<R>> handler) {}

  /** The requests for one node, with the random id by which the caller can cancel them. */
  public record Call<Q>(long callId, List<Q> requests) {}

  private static final RpcMethod<Long, Boolean> CANCEL =
      RpcMethod.forJson("query.cancel", Long.class, Boolean.class);

  /** A read with at most this many calls hedges them without waiting for half of them to end. */
  private static final int MAX_SMALL_CALL_COUNT = 4;

  /** Multiplies the hedge delay of a larger read until half of its calls have ended. */
  private static final int EARLY_DELAY_FACTOR = 200;

  /** The pseudo-address of a hedge: each request of the call goes to its own next replica node. */
  private static final String OTHER_REPLICA_NODES = "";

  private final RpcEndpoint endpoint;
  private final Function<BlobId, List<String>> locator;

  /** A lookup has too few calls for a median of its own. */
  private final HedgedCaller lookupCaller;

  private final Map<Long, CompletableFuture<?>> runningCalls = new ConcurrentHashMap<>();

  /** {@code locator} returns the addresses of a part's live replica nodes, in a stable order. */
  public ScatterGather(RpcEndpoint endpoint, Function<BlobId, List<String>> locator) {
    this.endpoint = endpoint;
    this.locator = locator;
    lookupCaller = new HedgedCaller(endpoint, Workload.LOOKUP.minHedgeDelay);
    endpoint.register(
        CANCEL,
        callId -> {
          CompletableFuture<?> call = runningCalls.get(callId);
          return call != null && call.cancel(false);
        });
  }

  /** {@code handler} starts one request, normally as a task. Those of a call run concurrently. */
  public <Q, R> Service<Q, R> registerService(
      RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    return registerBatchService(
        method.name(), createListCodec(method.requestCodec()), method.responseCodec(), handler);
  }

  /** Like {@link #registerService}, with one codec for the requests that go to a node together. */
  public <Q, R> Service<Q, R> registerBatchService(
      String name,
      RpcMethod.Codec<List<Q>> listCodec,
      RpcMethod.Codec<R> responseCodec,
      Function<Q, CompletableFuture<R>> handler) {
    RpcMethod.Codec<Call<Q>> callCodec =
        new RpcMethod.Codec<>(
            call ->
                new ByteWriter()
                    .putLong(call.callId())
                    .putByteArray(listCodec.encoder().apply(call.requests()))
                    .toByteArray(),
            content -> {
              ByteReader input = new ByteReader(content);
              return new Call<>(input.getLong(), listCodec.decoder().apply(input.getByteArray()));
            });
    Service<Q, R> service =
        new Service<>(new RpcMethod<>(name, callCodec, createListCodec(responseCodec)), handler);
    endpoint.register(service.method(), call -> serveCall(service, call));
    return service;
  }

  private <Q, R> List<R> serveCall(Service<Q, R> service, Call<Q> call) {
    CompletableFuture<List<R>> responses = runLocally(service, call.requests());
    runningCalls.put(call.callId(), responses);
    try {
      return Futures.awaitResult(responses);
    } catch (DeltaspanException failure) {
      throw responses.isCancelled()
          ? new DeltaspanException(ErrorCode.UNAVAILABLE, "the caller has cancelled the call")
          : failure;
    } finally {
      runningCalls.remove(call.callId());
    }
  }

  private static <T> RpcMethod.Codec<List<T>> createListCodec(RpcMethod.Codec<T> codec) {
    return new RpcMethod.Codec<>(
        values -> {
          List<byte[]> encoded = values.stream().map(codec.encoder()).toList();
          ByteWriter output =
              new ByteWriter(encoded.stream().mapToInt(bytes -> 4 + bytes.length).sum());
          encoded.forEach(bytes -> output.putInt(bytes.length).putBytes(bytes, 0, bytes.length));
          return output.getArray();
        },
        content -> {
          List<T> values = new ArrayList<>();
          for (ByteReader input = new ByteReader(content); input.hasRemaining(); ) {
            values.add(codec.decoder().apply(input.getBytes(input.getInt())));
          }
          return values;
        });
  }

  private static <Q, R> CompletableFuture<List<R>> runLocally(
      Service<Q, R> service, List<Q> requests) {
    try {
      return Futures.collectResults(requests.stream().map(service.handler()).toList());
    } catch (RuntimeException failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }

  /** Returns the calls of other nodes that this one serves now. */
  int countRunningCalls() {
    return runningCalls.size();
  }

  public String getAddress() {
    return endpoint.getAddress();
  }

  public boolean isAvoided(String address) {
    return endpoint.getPeerHealth().isAvoided(address);
  }

  public boolean isReplicaNode(BlobId part) {
    return locator.apply(part).contains(endpoint.getAddress());
  }

  public Optional<String> findFirstReplicaNode(BlobId part) {
    return locator.apply(part).stream().findFirst();
  }

  /**
   * Returns the first index of each run of at most {@code maxLength} equal keys, then their count.
   */
  public static int[] cutRuns(List<?> keys, int maxLength) {
    IntArrayList starts = IntArrayList.of(0);
    for (int end = 1; end <= keys.size(); end++) {
      if (end == keys.size()
          || end - starts.topInt() == maxLength
          || !keys.get(end).equals(keys.get(end - 1))) {
        starts.add(end);
      }
    }
    return starts.toIntArray();
  }

  public Read startRead(Workload workload) {
    return new Read(workload);
  }

  /** Returns the responses to {@code requests}, which are a whole read, in their order. */
  public <Q, R> List<R> gatherResponses(
      Workload workload, Service<Q, R> service, List<Request<Q>> requests) {
    return startRead(workload).gatherResponses(service, requests);
  }

  /** Calls of similar durations. Thread-safe. */
  public final class Read {
    private final Workload workload;
    private final HedgedCaller caller;
    private final LoadBalancer balancer = new LoadBalancer();
    private final AtomicInteger startedCount = new AtomicInteger();
    private final AtomicInteger endedCount = new AtomicInteger();

    /** A request with the addresses that it has not tried. */
    private record Routed<Q>(Q content, List<String> addresses) {}

    private Read(Workload workload) {
      this.workload = workload;
      caller =
          workload == Workload.LOOKUP
              ? lookupCaller
              : new HedgedCaller(endpoint, workload.minHedgeDelay);
    }

    /** Awaits {@link #scatterRequests}. An interrupt ends the calls. */
    public <Q, R> List<R> gatherResponses(Service<Q, R> service, List<Request<Q>> requests) {
      return Futures.awaitOrCancel(scatterRequests(service, requests));
    }

    /** Returns the responses in the order of {@code requests}. Cancelling it ends the calls. */
    public <Q, R> CompletableFuture<List<R>> scatterRequests(
        Service<Q, R> service, List<Request<Q>> requests) {
      List<List<String>> replicaNodes = requests.stream().map(this::chooseReplicaNodes).toList();
      List<Routed<Q>> routed = new ArrayList<>();
      for (int index = 0; index < requests.size(); index++) {
        Stream<String> addresses =
            Stream.concat(replicaNodes.get(index).stream(), Stream.of(endpoint.getAddress()));
        routed.add(new Routed<>(requests.get(index).content(), addresses.distinct().toList()));
      }
      CompletableFuture<List<R>> responses = callFirstAddresses(service, routed);
      if (workload == Workload.BULK) {
        var _ = responses.whenComplete((_, _) -> replicaNodes.forEach(balancer::finishCall));
      }
      return responses;
    }

    private List<String> chooseReplicaNodes(Request<?> request) {
      List<String> replicaNodes = locator.apply(request.part());
      if (workload != Workload.BULK) {
        return endpoint.getPeerHealth().sortAddresses(replicaNodes);
      }
      List<String> localFirst =
          replicaNodes.stream()
              .filter(address -> !isAvoided(address))
              .sorted(Comparator.comparing(address -> !address.equals(endpoint.getAddress())))
              .toList();
      return balancer.startCall(localFirst.isEmpty() ? replicaNodes : localFirst);
    }

    private <Q, R> CompletableFuture<List<R>> callFirstAddresses(
        Service<Q, R> service, List<Routed<Q>> requests) {
      Map<String, List<Integer>> indexesOfAddress = new LinkedHashMap<>();
      for (int index = 0; index < requests.size(); index++) {
        String address = requests.get(index).addresses().getFirst();
        indexesOfAddress.computeIfAbsent(address, _ -> new ArrayList<>()).add(index);
      }
      startedCount.addAndGet(indexesOfAddress.size());
      List<CompletableFuture<List<R>>> calls =
          indexesOfAddress.values().stream()
              .map(indexes -> callHedged(service, indexes.stream().map(requests::get).toList()))
              .toList();
      int[] positions = new int[requests.size()];
      int position = 0;
      for (List<Integer> indexes : indexesOfAddress.values()) {
        for (int index : indexes) {
          positions[index] = position++;
        }
      }
      return Futures.mapResult(
          Futures.collectResults(calls),
          batches -> {
            List<R> responses = batches.stream().flatMap(List::stream).toList();
            return IntStream.of(positions).mapToObj(responses::get).toList();
          });
    }

    /** All {@code requests} have the same first address. */
    private <Q, R> CompletableFuture<List<R>> callHedged(
        Service<Q, R> service, List<Routed<Q>> requests) {
      String first = requests.getFirst().addresses().getFirst();
      boolean hasOthers = requests.stream().anyMatch(request -> request.addresses().size() > 1);
      CompletableFuture<Throwable> exhaustion = new CompletableFuture<>();
      CompletableFuture<List<R>> responses =
          caller.callInOrder(
              (hasOthers ? List.of(first, OTHER_REPLICA_NODES) : List.of(first)).iterator(),
              address ->
                  divertExhaustion(
                      address.equals(first)
                          ? callNode(
                              service, first, requests.stream().map(Routed::content).toList())
                          : callFirstAddresses(
                              service, requests.stream().map(this::dropFirstAddress).toList()),
                      exhaustion),
              this::adjustDelay);
      var _ = exhaustion.thenAccept(responses::completeExceptionally);
      var _ = responses.whenComplete((_, _) -> endedCount.incrementAndGet());
      return responses;
    }

    /** Returns {@code call}, except that a lack of memory completes {@code exhaustion} instead. */
    private <R> CompletableFuture<R> divertExhaustion(
        CompletableFuture<R> call, CompletableFuture<Throwable> exhaustion) {
      CompletableFuture<R> attempt = new CompletableFuture<>();
      var _ =
          call.handle(
              (response, failure) ->
                  failure == null
                      ? attempt.complete(response)
                      : DeltaspanException.from(failure).getCode()
                              == ErrorCode.INSUFFICIENT_CAPACITY
                          ? exhaustion.complete(failure)
                          : attempt.completeExceptionally(failure));
      var _ = attempt.whenComplete((_, _) -> call.cancel(false));
      return attempt;
    }

    private <Q> Routed<Q> dropFirstAddress(Routed<Q> request) {
      List<String> addresses = request.addresses();
      return addresses.size() == 1
          ? request
          : new Routed<>(request.content(), addresses.subList(1, addresses.size()));
    }

    private <Q, R> CompletableFuture<List<R>> callNode(
        Service<Q, R> service, String address, List<Q> requests) {
      if (address.equals(endpoint.getAddress())) {
        return runLocally(service, requests);
      }
      long callId = ThreadLocalRandom.current().nextLong();
      CompletableFuture<List<R>> responses =
          endpoint.call(address, service.method(), new Call<>(callId, requests), workload.timeout);
      var _ =
          responses.whenComplete(
              (_, _) -> {
                // The node drops the tasks that have not started. Those of a lookup end sooner.
                if (responses.isCancelled() && workload != Workload.LOOKUP) {
                  var _ = endpoint.call(address, CANCEL, callId, Workload.LOOKUP.timeout);
                }
              });
      return responses;
    }

    /**
     * Returns the hedge delay. The calls of {@link Workload#TABLE} have similar durations and a
     * waiting client, so theirs is 5/8 of {@code usualNanos}.
     */
    private long adjustDelay(long usualNanos) {
      long delayNanos = workload == Workload.TABLE ? usualNanos * 5 / 8 : usualNanos;
      int callCount = startedCount.get();
      return callCount <= MAX_SMALL_CALL_COUNT || 2 * endedCount.get() >= callCount
          ? delayNanos
          : EARLY_DELAY_FACTOR * delayNanos;
    }
  }
}
