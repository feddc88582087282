package io.deltaspan.runtime;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the intermediate values of a task stage from the nodes that compute them. Values are
 * deterministic and may depend on other values, so they form a dataflow graph without barriers, in
 * which a lost value is computed again from its lineage (journal/depot-dataflow.md).
 *
 * <p>An owner answers every request within {@link #POLL_MILLIS}, with "pending" if necessary. That
 * separates a slow node from one that waits for its own inputs. If an answer is late, the next
 * owner is asked too. If all owners fail, this node computes the value.
 */
public final class ValueFetcher {
  private static final long POLL_MILLIS = 150;
  private static final long HEDGE_MILLIS = 400;

  /** Many late nodes indicate overload, which hedging increases, so each doubles its delay. */
  private static final int MAX_HEDGE_DOUBLINGS = 4;

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
  private static final int CHUNK_BYTES = 1 << 20;
  private static final byte[] PENDING = new byte[0];

  /** The values of a stage. */
  public interface Values {
    /** Returns the nodes that should compute a value, the preferred one first. */
    int[] listOwnerIds(long key);

    /** Computes a value on this node, once for all calls. Does not block. */
    CompletableFuture<byte[]> computeValue(long key);
  }

  private final StageNode node;
  private final Values values;
  private final Set<Integer> lateNodeIds = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  public ValueFetcher(StageNode node, Values values) {
    this.node = node;
    this.values = values;
  }

  /** The caller must not change the value. */
  public CompletableFuture<byte[]> fetchValue(long key) {
    Fetch fetch = new Fetch(key);
    fetch.askNextOwner();
    return fetch.result;
  }

  /** Answers another node's request with the value's length and one chunk, or with "pending". */
  public CompletableFuture<byte[]> handleRequest(byte[] request) {
    ByteReader input = new ByteReader(request);
    long key = input.getLong();
    int offset = input.getInt();
    // The value's inputs are often on the node that the caller has bypassed.
    while (input.hasRemaining()) {
      lateNodeIds.add(input.getInt());
    }
    return values
        .computeValue(key)
        .thenApply(
            value -> {
              int length = Math.min(CHUNK_BYTES, value.length - offset);
              return new ByteWriter(Integer.BYTES + length)
                  .putInt(value.length)
                  .putBytes(value, offset, length)
                  .getArray();
            })
        .completeOnTimeout(PENDING, POLL_MILLIS * node.getTimeoutScale(), TimeUnit.MILLISECONDS);
  }

  /** Stops all requests. Unfinished fetches are cancelled when their calls return. */
  public void close() {
    closed = true;
  }

  private final class Fetch {
    final CompletableFuture<byte[]> result = new CompletableFuture<>();
    private final long key;

    /** Late nodes are last. */
    private final int[] ownerIds;

    private final int preferredId;
    private int askedCount;
    private int failedCount;

    Fetch(long key) {
      this.key = key;
      int[] ids = values.listOwnerIds(key);
      preferredId = ids[0];
      Set<Integer> lateIds = Set.copyOf(lateNodeIds);
      ownerIds =
          Arrays.stream(ids)
              .boxed()
              .sorted(Comparator.comparing(id -> id != node.getNodeId() && lateIds.contains(id)))
              .mapToInt(id -> id)
              .toArray();
    }

    void askNextOwner() {
      int index = takeOwnerIndex();
      if (index >= ownerIds.length) {
        return;
      }
      if (ownerIds[index] == node.getNodeId()) {
        computeLocally();
      } else {
        new Transfer(this, ownerIds[index]).requestChunk();
      }
    }

    private synchronized int takeOwnerIndex() {
      return askedCount++;
    }

    synchronized boolean recordFailure() {
      return ++failedCount == ownerIds.length;
    }

    void computeLocally() {
      var _ =
          values
              .computeValue(key)
              .whenComplete(
                  (value, failure) -> {
                    if (failure == null) {
                      result.complete(value);
                    } else {
                      result.completeExceptionally(failure);
                    }
                  });
    }
  }

  /** The requests of one fetch to one owner, one after another. */
  private final class Transfer {
    private final Fetch fetch;
    private final int ownerId;
    private final CompletableFuture<Boolean> hedge = new CompletableFuture<>();
    private byte[] value = PENDING;
    private int offset;

    Transfer(Fetch fetch, int ownerId) {
      this.fetch = fetch;
      this.ownerId = ownerId;
      var _ = hedge.thenRun(fetch::askNextOwner);
    }

    void requestChunk() {
      if (closed) {
        fetch.result.cancel(false);
      }
      if (fetch.result.isDone()) {
        return;
      }
      ByteWriter request = new ByteWriter().putLong(fetch.key).putInt(offset);
      if (ownerId != fetch.preferredId) {
        request.putInt(fetch.preferredId);
      }
      CompletableFuture<byte[]> reply = node.callNode(ownerId, request.toByteArray(), CALL_TIMEOUT);
      long delayMillis =
          POLL_MILLIS
              + (HEDGE_MILLIS << Math.clamp(lateNodeIds.size() - 1, 0, MAX_HEDGE_DOUBLINGS));
      var _ =
          reply
              .copy()
              .orTimeout(delayMillis * node.getTimeoutScale(), TimeUnit.MILLISECONDS)
              .whenCompleteAsync(
                  (_, failure) -> {
                    if (failure != null && !fetch.result.isDone() && !closed) {
                      lateNodeIds.add(ownerId);
                      hedge.complete(true);
                    }
                  },
                  Thread::startVirtualThread);
      var _ =
          reply
              .thenAcceptAsync(this::acceptChunk, Thread::startVirtualThread)
              .exceptionallyAsync(_ -> handleFailure(), Thread::startVirtualThread);
    }

    private @Nullable Void handleFailure() {
      if (closed) {
        fetch.result.cancel(false);
      } else if (fetch.recordFailure()) {
        fetch.computeLocally();
      } else {
        hedge.complete(true);
      }
      return null;
    }

    private void acceptChunk(byte[] chunk) {
      lateNodeIds.remove(ownerId);
      if (chunk.length > 0) {
        if (offset == 0) {
          value = new byte[new ByteReader(chunk).getInt()];
        }
        System.arraycopy(chunk, Integer.BYTES, value, offset, chunk.length - Integer.BYTES);
        offset += chunk.length - Integer.BYTES;
        if (offset == value.length) {
          fetch.result.complete(value);
        }
      }
      requestChunk();
    }
  }
}
