package io.deltaspan.query;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.common.Json;
import io.deltaspan.common.LoadBalancer;
import io.deltaspan.control.model.NodeRecord;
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
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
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
 *
 * <p>A short read of many nodes goes through the relays of a {@link RelayGrid}, since a new
 * connection costs more than its call. The nodes behind a late relay are called directly
 * (journal/read-relays.md).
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

    /** The others have many rounds, large responses or no waiting client. */
    private boolean usesRelays() {
      return this == LOOKUP || this == TABLE;
    }
  }

  /** A request that runs on a replica node of {@code part}. */
  public record Request<Q>(BlobId part, Q content) {}

  /** A handler that all nodes have registered. */
  public record Service<Q, R>(
      RpcMethod<Call<Q>, List<R>> method,
      RpcMethod<RelayCall<Q>, List<R>> relayMethod,
      Function<Q, CompletableFuture<R>> handler) {}

  /**
   * The requests for one node, with the random id by which the caller can cancel them.
   *
   * @param relayAddress the caller if it is a relay, and otherwise empty
   */
  public record Call<Q>(long callId, String relayAddress, List<Q> requests) {}

  /** The requests for the nodes of one relay. */
  public record RelayCall<Q>(Routes routes, List<Q> requests) {}

  /** {@code addresses} has for each request of a {@link RelayCall} the nodes to try. */
  public record Routes(long callId, Workload workload, List<List<String>> addresses) {}

  /** A request with the addresses that it has not tried. */
  private record Routed<Q>(Q content, List<String> addresses) {}

  /** Is bound to {@link Call#relayAddress} while the handlers of a call start. */
  private static final ScopedValue<String> RELAY_ADDRESS = ScopedValue.newInstance();

  /** Lets the tests of a few processes use relays; see {@link #MAX_DIRECT_NODE_COUNT}. */
  public static final String DIRECT_NODES_PROPERTY = "deltaspan.maxDirectNodeCount";

  /** A read of more nodes uses relays, if its workload does. */
  static final int MAX_DIRECT_NODE_COUNT = Integer.getInteger(DIRECT_NODES_PROPERTY, 48);

  /** Multiplies the hedge delay of a relay, which first hedges its own calls. */
  private static final int RELAY_DELAY_FACTOR = 2;

  private static final RpcMethod<Long, Boolean> CANCEL =
      RpcMethod.forJson("query.cancel", Long.class, Boolean.class);

  private final RpcEndpoint endpoint;
  private final Function<BlobId, List<String>> locator;
  private final Supplier<List<NodeRecord>> nodes;

  /** A lookup has too few calls for a median of its own. */
  private final HedgedCaller lookupCaller;

  private final Map<Long, CompletableFuture<?>> runningCalls = new ConcurrentHashMap<>();

  /** {@code locator} returns the addresses of a part's live replica nodes, in a stable order. */
  public ScatterGather(
      RpcEndpoint endpoint,
      Function<BlobId, List<String>> locator,
      Supplier<List<NodeRecord>> nodes) {
    this.nodes = nodes;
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
                    .putString(call.relayAddress())
                    .putByteArray(listCodec.encoder().apply(call.requests()))
                    .toByteArray(),
            content -> {
              ByteReader input = new ByteReader(content);
              return new Call<>(
                  input.getLong(),
                  input.getString(),
                  listCodec.decoder().apply(input.getByteArray()));
            });
    RpcMethod.Codec<RelayCall<Q>> relayCodec =
        new RpcMethod.Codec<>(
            call ->
                new ByteWriter()
                    .putByteArray(Json.encode(call.routes()))
                    .putByteArray(listCodec.encoder().apply(call.requests()))
                    .toByteArray(),
            content -> {
              ByteReader input = new ByteReader(content);
              return new RelayCall<>(
                  Json.decode(input.getByteArray(), Routes.class),
                  listCodec.decoder().apply(input.getByteArray()));
            });
    RpcMethod.Codec<List<R>> responsesCodec = createListCodec(responseCodec);
    Service<Q, R> service =
        new Service<>(
            new RpcMethod<>(name, callCodec, responsesCodec),
            new RpcMethod<>(name + ".relay", relayCodec, responsesCodec),
            handler);
    endpoint.register(
        service.method(),
        call ->
            awaitResponses(
                call.callId(), runLocally(service, call.relayAddress(), call.requests())));
    endpoint.register(
        service.relayMethod(),
        call -> awaitResponses(call.routes().callId(), relayRequests(service, call)));
    return service;
  }

  /** Returns, while a handler starts, the relay that has passed on its request. */
  public static Optional<String> findRelayAddress() {
    return Optional.of(RELAY_ADDRESS.orElse("")).filter(address -> !address.isEmpty());
  }

  private <Q, R> CompletableFuture<List<R>> relayRequests(
      Service<Q, R> service, RelayCall<Q> call) {
    List<Routed<Q>> requests =
        IntStream.range(0, call.requests().size())
            .mapToObj(
                index ->
                    new Routed<>(call.requests().get(index), call.routes().addresses().get(index)))
            .toList();
    return new Read(call.routes().workload(), endpoint.getAddress())
        .callFirstAddresses(service, requests);
  }

  private <R> List<R> awaitResponses(long callId, CompletableFuture<List<R>> responses) {
    runningCalls.put(callId, responses);
    try {
      return Futures.awaitResult(responses);
    } catch (DeltaspanException failure) {
      throw responses.isCancelled()
          ? new DeltaspanException(ErrorCode.UNAVAILABLE, "the caller has cancelled the call")
          : failure;
    } finally {
      runningCalls.remove(callId);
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
      Service<Q, R> service, String relayAddress, List<Q> requests) {
    try {
      return Futures.collectResults(
          ScopedValue.where(RELAY_ADDRESS, relayAddress)
              .call(() -> requests.stream().map(service.handler()).toList()));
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
    return new Read(workload, "");
  }

  /** Returns the responses to {@code requests}, which are a whole read, in their order. */
  public <Q, R> List<R> gatherResponses(
      Workload workload, Service<Q, R> service, List<Request<Q>> requests) {
    return startRead(workload).gatherResponses(service, requests);
  }

  /** Calls of similar durations. Thread-safe. */
  public final class Read {
    private final Workload workload;
    private final String relayAddress;
    private final HedgedCalls nodeCalls;
    private final HedgedCalls relayCalls;
    private final LoadBalancer balancer = new LoadBalancer();

    /** {@code relayAddress} is that of the {@link Call}s. */
    private Read(Workload workload, String relayAddress) {
      this.workload = workload;
      this.relayAddress = relayAddress;
      nodeCalls =
          new HedgedCalls(
              workload == Workload.LOOKUP
                  ? lookupCaller
                  : new HedgedCaller(endpoint, workload.minHedgeDelay),
              workload == Workload.TABLE);
      relayCalls =
          new HedgedCalls(
              new HedgedCaller(endpoint, workload.minHedgeDelay.multipliedBy(RELAY_DELAY_FACTOR)),
              workload == Workload.TABLE);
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
      long nodeCount = routed.stream().map(each -> each.addresses().getFirst()).distinct().count();
      CompletableFuture<List<R>> responses =
          workload.usesRelays() && nodeCount > MAX_DIRECT_NODE_COUNT
              ? callRelays(service, routed)
              : callFirstAddresses(service, routed);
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

    private <Q, R> CompletableFuture<List<R>> callRelays(
        Service<Q, R> service, List<Routed<Q>> requests) {
      RelayGrid grid = new RelayGrid(nodes.get(), getAddress(), ScatterGather.this::isAvoided);
      return callGroups(
          requests,
          grid::findRelay,
          relayCalls,
          (relay, group) ->
              relay.equals(getAddress())
                  ? relayCalls.callHedged(relay, () -> callFirstAddresses(service, group), null)
                  : relayCalls.callHedged(
                      relay,
                      () -> callRelay(service, relay, group),
                      () -> startRead(workload).bypassRelay(service, relay, group)));
    }

    private <Q, R> CompletableFuture<List<R>> bypassRelay(
        Service<Q, R> service, String relay, List<Routed<Q>> requests) {
      return callFirstAddresses(
          service,
          requests.stream()
              .map(
                  each -> each.addresses().getFirst().equals(relay) ? dropFirstAddress(each) : each)
              .toList());
    }

    private <Q, R> CompletableFuture<List<R>> callFirstAddresses(
        Service<Q, R> service, List<Routed<Q>> requests) {
      return callGroups(
          requests,
          address -> address,
          nodeCalls,
          (first, group) ->
              nodeCalls.callHedged(
                  first,
                  () -> callNode(service, first, group.stream().map(Routed::content).toList()),
                  group.stream().allMatch(request -> request.addresses().size() == 1)
                      ? null
                      : () ->
                          callFirstAddresses(
                              service, group.stream().map(this::dropFirstAddress).toList())));
    }

    /** Starts one call for the requests whose first addresses have the same {@code target}. */
    private <Q, R> CompletableFuture<List<R>> callGroups(
        List<Routed<Q>> requests,
        UnaryOperator<String> target,
        HedgedCalls hedgedCalls,
        BiFunction<String, List<Routed<Q>>, CompletableFuture<List<R>>> starter) {
      SequencedMap<String, List<Integer>> indexesOfAddress = new LinkedHashMap<>();
      for (int index = 0; index < requests.size(); index++) {
        String address = target.apply(requests.get(index).addresses().getFirst());
        indexesOfAddress.computeIfAbsent(address, _ -> new ArrayList<>()).add(index);
      }
      // A local handler may block while it starts.
      List<Integer> localIndexes = indexesOfAddress.get(getAddress());
      if (localIndexes != null) {
        indexesOfAddress.putLast(getAddress(), localIndexes);
      }
      hedgedCalls.recordStarts(indexesOfAddress.size());
      List<CompletableFuture<List<R>>> calls = new ArrayList<>();
      indexesOfAddress.forEach(
          (address, indexes) ->
              calls.add(starter.apply(address, indexes.stream().map(requests::get).toList())));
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

    private <Q> Routed<Q> dropFirstAddress(Routed<Q> request) {
      List<String> addresses = request.addresses();
      return addresses.size() == 1
          ? request
          : new Routed<>(request.content(), addresses.subList(1, addresses.size()));
    }

    private <Q, R> CompletableFuture<List<R>> callNode(
        Service<Q, R> service, String address, List<Q> requests) {
      return address.equals(endpoint.getAddress())
          ? runLocally(service, relayAddress, requests)
          : sendCall(
              address, service.method(), callId -> new Call<>(callId, relayAddress, requests));
    }

    private <Q, R> CompletableFuture<List<R>> callRelay(
        Service<Q, R> service, String address, List<Routed<Q>> requests) {
      return sendCall(
          address,
          service.relayMethod(),
          callId ->
              new RelayCall<>(
                  new Routes(callId, workload, requests.stream().map(Routed::addresses).toList()),
                  requests.stream().map(Routed::content).toList()));
    }

    private <C, R> CompletableFuture<R> sendCall(
        String address, RpcMethod<C, R> method, LongFunction<C> callOfId) {
      long callId = ThreadLocalRandom.current().nextLong();
      CompletableFuture<R> responses =
          endpoint.call(address, method, callOfId.apply(callId), workload.timeout);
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
  }
}
