package io.deltaspan.testing;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.transport.rpc.PeerHealth;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An in-memory network whose links can be cut in one direction. A cut link loses messages. */
public final class MemoryNetwork {
  private record Link(String source, String destination) {}

  private record Route(String destination, String methodName) {}

  private static final RpcMethod<Boolean, Boolean> HANDSHAKE =
      RpcMethod.forJson("network.handshake", Boolean.class, Boolean.class);

  private final Map<String, Duration> ioDelays = new ConcurrentHashMap<>();
  private final Map<String, Endpoint> endpoints = new ConcurrentHashMap<>();
  private final Map<Link, Duration> linkDelays = new ConcurrentHashMap<>();
  private final Map<String, Integer> uplinkRates = new ConcurrentHashMap<>();
  private final Set<Link> cutLinks = ConcurrentHashMap.newKeySet();
  private final Set<String> failingCallers = ConcurrentHashMap.newKeySet();
  private final Map<Route, String> redirections = new ConcurrentHashMap<>();
  private final Map<String, String> addressesByAlias = new ConcurrentHashMap<>();
  private final Map<String, String> pinnedAddresses = new ConcurrentHashMap<>();
  private volatile BiConsumer<String, String> deliveryHook = (_, _) -> {};
  private volatile BiConsumer<String, String> sendHook = (_, _) -> {};

  public RpcEndpoint openEndpoint(String address) {
    Endpoint endpoint = new Endpoint(address);
    endpoints.put(address, endpoint);
    return endpoint;
  }

  public void cutLink(String source, String destination) {
    if (!source.equals(destination)) {
      cutLinks.add(new Link(source, destination));
    }
  }

  /** Fails the calls from {@code source} to other addresses. It still responds to theirs. */
  public void failCallsFrom(String source) {
    failingCallers.add(source);
  }

  /** Delivers one method's calls to {@code actualAddress}, as an outdated DNS answer would. */
  public void redirectCalls(String destination, RpcMethod<?, ?> method, String actualAddress) {
    redirections.put(new Route(destination, method.name()), actualAddress);
  }

  /** Delivers the calls that accept an alias to {@code actualAddress}. */
  public void redirectAliasCalls(String alias, String actualAddress) {
    addressesByAlias.put(alias, actualAddress);
  }

  /**
   * Delivers all calls to {@code actualAddress}, as an established connection does, until retired.
   */
  public void pinConnection(String destination, String actualAddress) {
    pinnedAddresses.put(destination, actualAddress);
  }

  public void clearRedirections() {
    redirections.clear();
  }

  /**
   * Delays each request from {@code source} to {@code destination}, times the source's timeout
   * scale.
   */
  public void delayLink(String source, String destination, Duration delay) {
    linkDelays.put(new Link(source, destination), delay);
  }

  /**
   * Delays the requests that {@code address} receives from other nodes and the polls of its
   * sockets, as busy I/O threads would. Its own requests stay prompt, so that it can remain the
   * leader.
   */
  public void delayIoThreads(String address, Duration delay) {
    ioDelays.put(address, delay);
    endpoints.keySet().stream()
        .filter(source -> !source.equals(address))
        .forEach(source -> delayLink(source, address, delay));
  }

  /**
   * Delays each request and response that {@code source} sends to another node by its size. A call
   * whose delay would exceed its timeout fails at once.
   */
  public void limitUplink(String source, int bytesPerSecond) {
    uplinkRates.put(source, bytesPerSecond);
  }

  private void delayMessage(String source, String destination, byte[] message, Duration timeout) {
    Integer bytesPerSecond = uplinkRates.get(source);
    if (bytesPerSecond != null && !source.equals(destination)) {
      Duration delay = Duration.ofSeconds(message.length).dividedBy(bytesPerSecond);
      if (delay.compareTo(timeout) > 0) {
        throw new DeltaspanException(
            ErrorCode.UNAVAILABLE, message.length + " bytes exceed the timeout " + timeout);
      }
      LockSupport.parkNanos(delay.toNanos());
    }
  }

  public void healLinks() {
    uplinkRates.clear();
    ioDelays.clear();
    linkDelays.clear();
    failingCallers.clear();
    cutLinks.clear();
  }

  /** Calls {@code hook} with the destination and method name before a request; it may throw. */
  public void setDeliveryHook(BiConsumer<String, String> hook) {
    deliveryHook = hook;
  }

  /** Like {@link #setDeliveryHook}, but runs in the caller's thread, to which it may throw. */
  public void setSendHook(BiConsumer<String, String> hook) {
    sendHook = hook;
  }

  private final class Endpoint implements RpcEndpoint {
    private final String address;
    private final String incarnation = UUID.randomUUID().toString();
    private final Map<String, Function<byte[], byte[]>> handlers = new ConcurrentHashMap<>();
    private final PeerHealth peerHealth = new PeerHealth();
    private volatile boolean closed;
    private volatile int timeoutScale = 1;

    Endpoint(String address) {
      this.address = address;
      register(HANDSHAKE, request -> request);
    }

    @Override
    public String getAddress() {
      return address;
    }

    @Override
    public String getIncarnation() {
      return incarnation;
    }

    @Override
    public int getTimeoutScale() {
      return timeoutScale;
    }

    @Override
    public void setTimeoutScale(int scale) {
      timeoutScale = scale;
    }

    @Override
    public PeerHealth getPeerHealth() {
      return peerHealth;
    }

    @Override
    public long countTransferredBytes() {
      return 0;
    }

    @Override
    public void retireConnections(String destination) {
      pinnedAddresses.remove(destination);
    }

    @Override
    public CompletableFuture<Boolean> testConnection(String destination, Duration timeout) {
      return call(destination, HANDSHAKE, true, timeout);
    }

    @Override
    public CompletableFuture<?> pollSockets() {
      Duration delay = ioDelays.get(address);
      CompletableFuture<Boolean> poll = new CompletableFuture<>();
      return delay == null
          ? CompletableFuture.completedFuture(true)
          : poll.completeOnTimeout(true, timeoutScale * delay.toNanos(), TimeUnit.NANOSECONDS);
    }

    @Override
    public <Q, R> void register(RpcMethod<Q, R> method, Function<Q, R> handler) {
      handlers.put(
          method.name(),
          method
              .requestCodec()
              .decoder()
              .andThen(handler)
              .andThen(method.responseCodec().encoder()));
    }

    @Override
    public <Q, R> CompletableFuture<R> callProcess(
        String destination,
        @Nullable String expectedIncarnation,
        RpcMethod<Q, R> method,
        Q request,
        Duration timeout) {
      sendHook.accept(destination, method.name());
      byte[] bytes = method.requestCodec().encoder().apply(request);
      CompletableFuture<byte[]> response = new CompletableFuture<>();
      if (!cutLinks.contains(new Link(address, destination))) {
        String target =
            method.acceptsAlias()
                ? addressesByAlias.getOrDefault(destination, destination)
                : destination;
        Thread.startVirtualThread(
            () ->
                deliverRequest(
                    target, expectedIncarnation, method.name(), bytes, timeout, response));
      }
      return response
          .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
          .thenApply(method.responseCodec().decoder());
    }

    private void deliverRequest(
        String destination,
        @Nullable String expectedIncarnation,
        String methodName,
        byte[] request,
        Duration timeout,
        CompletableFuture<byte[]> response) {
      try {
        if (failingCallers.contains(address) && !destination.equals(address)) {
          throw new DeltaspanException(ErrorCode.UNAVAILABLE, "cannot connect to " + destination);
        }
        LockSupport.parkNanos(
            timeoutScale
                * linkDelays.getOrDefault(new Link(address, destination), Duration.ZERO).toNanos());
        delayMessage(address, destination, request, timeout);
        deliveryHook.accept(destination, methodName);
        String actualAddress =
            redirections.getOrDefault(
                new Route(destination, methodName),
                pinnedAddresses.getOrDefault(destination, destination));
        Endpoint target = checkConnection(endpoints.get(actualAddress), methodName);
        if (expectedIncarnation != null && !expectedIncarnation.equals(target.incarnation)) {
          throw new DeltaspanException(
              ErrorCode.UNAVAILABLE, "this process is not " + expectedIncarnation);
        }
        byte[] result = Objects.requireNonNull(target.handlers.get(methodName)).apply(request);
        delayMessage(destination, address, result, timeout);
        checkConnection(target, methodName);
        if (!cutLinks.contains(new Link(destination, address))) {
          peerHealth.recordResponse(destination);
          response.complete(result);
        }
      } catch (RuntimeException failure) {
        if (!cutLinks.contains(new Link(destination, address))) {
          response.completeExceptionally(DeltaspanException.from(failure));
        }
      }
    }

    private Endpoint checkConnection(@Nullable Endpoint target, String methodName) {
      if (closed || target == null || target.closed || !target.handlers.containsKey(methodName)) {
        throw new DeltaspanException(ErrorCode.UNAVAILABLE, "connection refused");
      }
      return target;
    }

    @Override
    public void close() {
      closed = true;
    }
  }
}
