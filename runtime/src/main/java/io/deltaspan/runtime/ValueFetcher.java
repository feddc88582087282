package io.deltaspan.runtime;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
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

  /** An owner is late if it answers no call for this long. */
  private static final long SILENCE_MILLIS = POLL_MILLIS + 300;

  /** It is also late if one call takes this long, as on a slow link. */
  private static final long SLOW_CALL_MILLIS = 1500;

  /**
   * Both limits grow by this multiple of the usual delay of an answer. In a cold or overloaded
   * cluster all nodes are slow, and hedging would double their work.
   */
  private static final int DELAY_FACTOR = 6;

  /** The usual delay is a moving average over about this many answers. */
  private static final int AVERAGED_ANSWER_COUNT = 8;

  private static final long INITIAL_DELAY_MILLIS = 200;
  private static final Executor CHECK_TIMER =
      CompletableFuture.delayedExecutor(
          POLL_MILLIS, TimeUnit.MILLISECONDS, Thread::startVirtualThread);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  /** Each waiting response is a copy, and from 512 KiB it takes whole regions of a small heap. */
  private static final int CHUNK_BYTES = 1 << 18;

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
  private final Map<Integer, Long> lastAnswerMillis = new ConcurrentHashMap<>();
  private final AtomicLong typicalDelayMillis = new AtomicLong(INITIAL_DELAY_MILLIS);
  private volatile boolean closed;

  public ValueFetcher(StageNode node, Values values) {
    this.node = node;
    this.values = values;
  }

  /** The caller must not change the value. */
  public CompletableFuture<byte[]> fetchValue(long key) {
    Fetch fetch = new Fetch(key);
    fetch.requestFromNextOwner();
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

  /** Returns the time in scaled milliseconds, like all limits here. */
  private long getMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime()) / node.getTimeoutScale();
  }

  private void recordAnswer(int ownerId, long startMillis) {
    long nowMillis = getMillis();
    long delayMillis = Math.max(0, nowMillis - startMillis - POLL_MILLIS);
    lastAnswerMillis.put(ownerId, nowMillis);
    // A late node's answers would hide that it is late.
    if (!lateNodeIds.remove(ownerId)) {
      typicalDelayMillis.updateAndGet(
          mean -> mean + Math.floorDiv(delayMillis - mean, AVERAGED_ANSWER_COUNT));
    }
  }

  private boolean isLate(int ownerId, long startMillis) {
    long nowMillis = getMillis() - DELAY_FACTOR * typicalDelayMillis.get();
    long silenceStart = Math.max(startMillis, lastAnswerMillis.getOrDefault(ownerId, startMillis));
    return nowMillis - silenceStart > SILENCE_MILLIS || nowMillis - startMillis > SLOW_CALL_MILLIS;
  }

  private final class Fetch {
    final CompletableFuture<byte[]> result = new CompletableFuture<>();
    private final long key;

    /** Late nodes are last. */
    private final int[] ownerIds;

    private final int preferredId;
    private int requestedCount;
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

    void requestFromNextOwner() {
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
      return requestedCount++;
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
      var _ = hedge.thenRun(fetch::requestFromNextOwner);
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
      long startMillis = getMillis();
      CompletableFuture<byte[]> reply = node.callNode(ownerId, request.toByteArray(), CALL_TIMEOUT);
      CHECK_TIMER.execute(() -> checkReply(reply, startMillis));
      var _ =
          reply
              .thenAcceptAsync(
                  chunk -> {
                    recordAnswer(ownerId, startMillis);
                    acceptChunk(chunk);
                  },
                  Thread::startVirtualThread)
              .exceptionallyAsync(_ -> handleFailure(), Thread::startVirtualThread);
    }

    private void checkReply(CompletableFuture<byte[]> reply, long startMillis) {
      if (reply.isDone() || fetch.result.isDone() || closed) {
        return;
      }
      if (isLate(ownerId, startMillis)) {
        bypassOwner();
      } else {
        CHECK_TIMER.execute(() -> checkReply(reply, startMillis));
      }
    }

    private void bypassOwner() {
      lateNodeIds.add(ownerId);
      hedge.complete(true);
    }

    private @Nullable Void handleFailure() {
      if (closed) {
        fetch.result.cancel(false);
      } else if (fetch.recordFailure()) {
        fetch.computeLocally();
      } else {
        bypassOwner();
      }
      return null;
    }

    private void acceptChunk(byte[] chunk) {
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
