package io.deltaspan.control.protocol;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.common.Hashing;
import io.deltaspan.transport.rpc.HedgedCaller;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Distributes bytes that many nodes need, so that the leader does not send them to each. A message
 * names the content by its digest. A node that has not cached it fetches it from its parent in a
 * tree, which fetches it from its own parent in turn; the root is the publisher.
 */
public final class SharedContent {
  /** Names content; {@code content} is present where sending it to every node is cheap. */
  public record Reference(String digest, byte @Nullable [] content) {}

  /** {@code sourceAddresses} are the ancestors of the node that is asked, nearest first. */
  record FetchRequest(String digest, List<String> sourceAddresses) {}

  private static final RpcMethod<FetchRequest, byte[]> FETCH =
      new RpcMethod<>(
          "control.fetch_content",
          RpcMethod.Codec.forJson(FetchRequest.class),
          RpcMethod.Codec.BYTES);

  private static final int FAN_OUT = 32;
  private static final int MAX_ENTRY_COUNT = 32;

  /** The pieces of the latest assignment are kept whatever their size. */
  private static final int MIN_ENTRY_COUNT = 3;

  /** Leaves room for twice the long specifications that all unfinished jobs may have. */
  private static final int HEAP_DIVISOR = 8;

  /** Content is sent inline while all its copies together are smaller than this. */
  private static final int MAX_INLINE_BYTES = 512 << 10;

  private final RpcEndpoint endpoint;
  private final Duration timeout;
  private final long maxCachedBytes;

  /** A paused parent must not delay the start of its children. */
  private final HedgedCaller fetches;

  /** Least recently used first. */
  private final LinkedHashMap<String, CompletableFuture<byte[]>> entries = new LinkedHashMap<>();

  public SharedContent(RpcEndpoint endpoint, Duration timeout) {
    this(endpoint, timeout, Runtime.getRuntime().maxMemory() / HEAP_DIVISOR);
  }

  SharedContent(RpcEndpoint endpoint, Duration timeout, long maxCachedBytes) {
    this.maxCachedBytes = maxCachedBytes;
    this.endpoint = endpoint;
    this.timeout = timeout;
    fetches = new HedgedCaller(endpoint, Duration.ofMillis(300));
    endpoint.register(FETCH, request -> fetchContent(request.digest(), request.sourceAddresses()));
  }

  /** Offers {@code content} to {@code recipientCount} nodes, which must fetch it soon. */
  public Reference publishContent(byte[] content, int recipientCount) {
    String digest = computeDigest(content);
    if ((long) content.length * recipientCount <= MAX_INLINE_BYTES) {
      return new Reference(digest, content);
    }
    putEntry(digest, CompletableFuture.completedFuture(content));
    return new Reference(digest, null);
  }

  /** Returns the ancestors of {@code recipients[index]}, nearest first; this node is the last. */
  public List<String> listSources(List<String> recipients, int index) {
    List<String> sources = new ArrayList<>();
    for (int parent = index / FAN_OUT - 1; parent >= 0; parent = parent / FAN_OUT - 1) {
      sources.add(recipients.get(parent));
    }
    sources.add(endpoint.getAddress());
    return sources;
  }

  /** Blocks; fails with {@code UNAVAILABLE} if no source has the content. */
  public byte[] getContent(Reference reference, List<String> sourceAddresses) {
    byte[] content = reference.content();
    return content != null ? content : fetchContent(reference.digest(), sourceAddresses);
  }

  private byte[] fetchContent(String digest, List<String> sourceAddresses) {
    CompletableFuture<byte[]> entry;
    boolean isMissing;
    synchronized (this) {
      CompletableFuture<byte[]> cached = entries.get(digest);
      isMissing = cached == null || cached.isCompletedExceptionally();
      entry = isMissing ? new CompletableFuture<>() : Objects.requireNonNull(cached);
      putEntry(digest, entry);
    }
    if (isMissing) {
      var _ = entry.completeAsync(() -> callSources(digest, sourceAddresses), Runnable::run);
      evictEntries();
    }
    return Futures.awaitResult(entry);
  }

  private byte[] callSources(String digest, List<String> sourceAddresses) {
    List<String> addresses =
        sourceAddresses.stream().filter(address -> !address.equals(endpoint.getAddress())).toList();
    try {
      return Futures.awaitResult(
          fetches.callInOrder(
              addresses.iterator(),
              address -> {
                List<String> ancestors =
                    addresses.subList(addresses.indexOf(address) + 1, addresses.size());
                return endpoint.call(
                    address,
                    FETCH,
                    new FetchRequest(digest, ancestors),
                    timeout.multipliedBy(endpoint.getTimeoutScale()));
              },
              LongUnaryOperator.identity()));
    } catch (DeltaspanException failure) {
      String cause = addresses.isEmpty() ? "the publisher has evicted it" : failure.getMessage();
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE, "cannot fetch content " + digest + ": " + cause);
    }
  }

  private synchronized void putEntry(String digest, CompletableFuture<byte[]> entry) {
    var _ = entries.putLast(digest, entry);
    evictEntries();
  }

  private synchronized void evictEntries() {
    while (entries.size() > MAX_ENTRY_COUNT
        || (entries.size() > MIN_ENTRY_COUNT && countCachedBytes() > maxCachedBytes)) {
      entries.pollFirstEntry();
    }
  }

  private long countCachedBytes() {
    return entries.values().stream()
        .filter(entry -> entry.state() == Future.State.SUCCESS)
        .mapToLong(entry -> entry.resultNow().length)
        .sum();
  }

  private static String computeDigest(byte[] content) {
    return HexFormat.of().formatHex(Hashing.computeSha256(content));
  }
}
