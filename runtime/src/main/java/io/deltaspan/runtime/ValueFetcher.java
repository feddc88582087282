package io.deltaspan.runtime;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;

/**
 * Fetches the intermediate values of a task stage from the nodes that compute them. Values are
 * deterministic and may depend on other values, so they form a dataflow graph without barriers, in
 * which a lost value is computed again from its lineage (journal/depot-dataflow.md).
 *
 * <p>An owner answers a request once it has the value. One heartbeat per owner separates a slow
 * node from one that waits for its own inputs (journal/heartbeats.md). If an owner is late, the
 * next one is asked too, and sooner for a {@linkplain Values#isCritical critical} value. If all
 * owners fail, this node computes the value.
 */
public final class ValueFetcher {
  private static final Duration TICK = Duration.ofMillis(50);

  /** An owner that has not answered for this long gets a heartbeat. */
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(100);

  /** It is late if it then answers no call for this long, plus the node's allowance. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofMillis(300);

  /** It is also late if a chunk of a computed value takes this long, as on a slow link. */
  private static final Duration CHUNK_TIMEOUT = Duration.ofMillis(1200);

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  /** A request that is held for this long is answered with "pending", and repeated. */
  private static final Duration MAX_HOLD_TIME = CALL_TIMEOUT.dividedBy(3);

  /** Each waiting response is a copy, and from 512 KiB it takes whole regions of a small heap. */
  private static final int CHUNK_BYTES = 1 << 18;

  private static final int CHUNK_HEADER_BYTES = Long.BYTES + Integer.BYTES;

  /** The chunks of a value that are requested at once. */
  private static final int WINDOW_CHUNK_COUNT = 8;

  /** A group's fetch is hedged after this share of the time that half of the group has taken. */
  private static final double HEDGE_DELAY_SHARE = 0.25;

  private static final Duration MIN_HEDGE_DELAY = Duration.ofMillis(100);

  /**
   * An owner reports a value that has been runnable for this long. The caller adds its allowance.
   */
  private static final Duration OVERDUE_TIMEOUT = Duration.ofMillis(200);

  /** In the position of a request's offset: asks only whether the value has been computed. */
  private static final int HEARTBEAT = -1;

  private static final byte[] PENDING = new byte[0];
  private static final byte[] COMPUTED = new byte[1];

  /** Ends a held request like {@link #PENDING}. It is shorter than a chunk's header. */
  private static final byte[] OVERDUE = new byte[2];

  /** The values of a stage. */
  public interface Values {
    /** Returns the nodes that should compute a value, the preferred one first. */
    int[] listOwnerIds(long key);

    /** Computes a value on this node, once for all calls. Does not block. */
    CompletableFuture<byte[]> computeValue(long key);

    /** Returns whether a value should be requested with {@link StageNode#callNodeInBulk}. */
    default boolean isLarge(long key) {
      return false;
    }

    /**
     * Returns whether many tasks wait for a value that its second owner computes cheaply. That one
     * is asked too once the first is overdue with the value, or with the answer to a heartbeat.
     */
    default boolean isCritical(long key) {
      return false;
    }

    /**
     * Returns whether this node has all input values of a {@linkplain #isCritical critical} one.
     * Until then it is not overdue, since the next owner would wait for the same inputs.
     */
    default boolean isRunnable(long key) {
      return false;
    }
  }

  /** The response to a caller, on any node, that waits for this node's computation of a value. */
  private final class HeldResponse {
    final CompletableFuture<byte[]> response;
    private final long key;
    private final boolean isCritical;
    private final long startNanos = clockNanos;

    /** The last system time, which includes pauses, at which the value was not runnable. */
    private long blockedNanos = System.nanoTime();

    HeldResponse(long key, CompletableFuture<byte[]> response) {
      this.key = key;
      this.response = response;
      isCritical = values.isCritical(key);
    }

    void checkTimeouts() {
      if (closed || clockNanos - startNanos > MAX_HOLD_TIME.toNanos()) {
        response.complete(PENDING);
      } else if (!isCritical || !values.isRunnable(key)) {
        blockedNanos = System.nanoTime();
      } else if (System.nanoTime() - blockedNanos > scaleDuration(OVERDUE_TIMEOUT)) {
        response.complete(OVERDUE);
      }
    }
  }

  private final StageNode node;
  private final Values values;

  /**
   * Marks this instance's chunks. A node has a new instance in each generation of a stage, which
   * may encode an equal value differently.
   */
  private final long generationId = ThreadLocalRandom.current().nextLong();

  private final Set<Integer> lateNodeIds = ConcurrentHashMap.newKeySet();

  /** Owners that were hedged or overtaken. Later groups and critical values hedge at once. */
  private final Set<Integer> slowNodeIds = ConcurrentHashMap.newKeySet();

  private final Map<Integer, Owner> owners = new ConcurrentHashMap<>();

  private final Set<HeldResponse> heldResponses = ConcurrentHashMap.newKeySet();

  private final AtomicBoolean hasTimer = new AtomicBoolean();

  /**
   * A clock that stops while this process is paused, so that the pause is not its peers' silence.
   */
  private volatile long clockNanos;

  private volatile boolean closed;

  public ValueFetcher(StageNode node, Values values) {
    this.node = node;
    this.values = values;
  }

  /** The caller must not change the value. */
  public CompletableFuture<byte[]> fetchValue(long key) {
    Fetch fetch = new Fetch(key);
    fetch.requestFromNextOwner();
    if (slowNodeIds.contains(fetch.ownerIds[0]) && values.isCritical(key)) {
      var _ = fetch.hedgeOnce();
    }
    return fetch.result;
  }

  /**
   * Fetches values that take about equally long and that any owner computes cheaply. Once half of
   * them have arrived, the others are also requested from their next owners, one per hedge delay.
   * Their first owners do not become late, so they keep their other values.
   */
  public List<CompletableFuture<byte[]>> fetchHedgedValues(long[] keys) {
    long startNanos = System.nanoTime();
    List<Fetch> fetches = Arrays.stream(keys).mapToObj(Fetch::new).toList();
    AtomicInteger completedCount = new AtomicInteger();
    for (Fetch fetch : fetches) {
      fetch.requestFromNextOwner();
      if (slowNodeIds.contains(fetch.ownerIds[0])) {
        fetch.hedgeRequest();
      }
      var _ =
          fetch.result.thenRun(
              () -> {
                if (completedCount.incrementAndGet() == Math.ceilDiv(keys.length, 2)) {
                  long delayNanos = (long) (HEDGE_DELAY_SHARE * (System.nanoTime() - startNanos));
                  scheduleHedge(fetches, Math.max(delayNanos, scaleDuration(MIN_HEDGE_DELAY)));
                }
              });
    }
    return fetches.stream().map(fetch -> fetch.result).toList();
  }

  private void scheduleHedge(List<Fetch> fetches, long delayNanos) {
    List<Fetch> pending = fetches.stream().filter(Fetch::canHedge).toList();
    if (!pending.isEmpty()) {
      CompletableFuture.delayedExecutor(
              delayNanos, TimeUnit.NANOSECONDS, Thread::startVirtualThread)
          .execute(
              () -> {
                pending.forEach(Fetch::hedgeRequest);
                scheduleHedge(pending, delayNanos);
              });
    }
  }

  /**
   * Answers another node's heartbeat, or its request with the generation, the value's length and
   * one chunk.
   */
  public CompletableFuture<byte[]> handleRequest(byte[] request) {
    ByteReader input = new ByteReader(request);
    long key = input.getLong();
    int offset = input.getInt();
    // The value's inputs are often on the node that the caller has bypassed.
    while (input.hasRemaining()) {
      lateNodeIds.add(input.getInt());
    }
    CompletableFuture<byte[]> value = values.computeValue(key);
    if (offset == HEARTBEAT) {
      return value.isDone()
          ? value.thenApply(_ -> COMPUTED)
          : CompletableFuture.completedFuture(PENDING);
    }
    return holdResponse(key, value.thenApply(content -> encodeChunk(content, offset)));
  }

  /** Returns {@code response}, which the timer may complete with a status instead. */
  private CompletableFuture<byte[]> holdResponse(long key, CompletableFuture<byte[]> response) {
    if (!response.isDone()) {
      HeldResponse held = new HeldResponse(key, response);
      heldResponses.add(held);
      var _ = response.whenComplete((_, _) -> heldResponses.remove(held));
      startTimer();
    }
    return response;
  }

  private byte[] encodeChunk(byte[] value, int offset) {
    int length = Math.min(CHUNK_BYTES, value.length - offset);
    return new ByteWriter(CHUNK_HEADER_BYTES + length)
        .putLong(generationId)
        .putInt(value.length)
        .putBytes(value, offset, length)
        .getArray();
  }

  /** Allocates nothing. The timer then cancels the fetches, and ends the other nodes' requests. */
  public void close() {
    closed = true;
  }

  private long scaleDuration(Duration duration) {
    return duration.toNanos() * node.getTimeoutScale();
  }

  private void startTimer() {
    if (hasTimer.compareAndSet(false, true)) {
      long dueNanos = System.nanoTime() + scaleDuration(TICK);
      Executor timer =
          CompletableFuture.delayedExecutor(
              scaleDuration(TICK), TimeUnit.NANOSECONDS, Thread::startVirtualThread);
      timer.execute(() -> runTimer(dueNanos));
    }
  }

  private void runTimer(long dueNanos) {
    try {
      long delayNanos = Math.max(0, System.nanoTime() - dueNanos);
      node.getResponseDelays().recordLocalDelay(delayNanos);
      long nowNanos = clockNanos + scaleDuration(TICK) + Math.min(delayNanos, scaleDuration(TICK));
      clockNanos = nowNanos;
      heldResponses.forEach(HeldResponse::checkTimeouts);
      owners.values().forEach(Owner::checkTransfers);
    } finally {
      hasTimer.set(false);
      if (!heldResponses.isEmpty()
          || owners.values().stream().anyMatch(owner -> !owner.transfers.isEmpty())) {
        startTimer();
      }
    }
  }

  private final class Fetch {
    final CompletableFuture<byte[]> result = new CompletableFuture<>();
    private final long key;

    /** Late nodes are last. */
    private final int[] ownerIds;

    private final int preferredId;
    private final AtomicInteger requestedCount = new AtomicInteger();
    private final AtomicInteger failedCount = new AtomicInteger();
    private final AtomicInteger overdueCount = new AtomicInteger();
    private final AtomicBoolean isOverdue = new AtomicBoolean();

    Fetch(long key) {
      this.key = key;
      int[] ids = values.listOwnerIds(key);
      preferredId = ids[0];
      IntPredicate isLate =
          id -> id != node.getNodeId() && (lateNodeIds.contains(id) || node.isSuspected(id));
      List<Integer> ordered = new ArrayList<>();
      int promptCount = 0;
      for (int id : ids) {
        ordered.add(isLate.test(id) ? ordered.size() : promptCount++, id);
      }
      ownerIds = ordered.stream().mapToInt(id -> id).toArray();
    }

    boolean canHedge() {
      return !closed && !result.isDone() && requestedCount.get() < ownerIds.length;
    }

    void hedgeRequest() {
      if (canHedge()) {
        slowNodeIds.add(ownerIds[0]);
        requestFromNextOwner(true);
      }
    }

    /**
     * Returns false after the first hedge, since all owners of an overloaded cluster are overdue.
     */
    boolean hedgeOnce() {
      boolean isFirst = canHedge() && isOverdue.compareAndSet(false, true);
      if (isFirst) {
        requestFromNextOwner(true);
      }
      return isFirst;
    }

    void requestFromNextOwner() {
      requestFromNextOwner(false);
    }

    private void requestFromNextOwner(boolean isHedge) {
      int index = requestedCount.getAndIncrement();
      if (index >= ownerIds.length) {
        return;
      }
      if (index > 0) {
        node.recordPhase(isHedge ? "hedge value" : "bypass owner", System.nanoTime());
      }
      if (ownerIds[index] == node.getNodeId()) {
        computeLocally();
        watchLocalValue();
      } else {
        new Transfer(this, owners.computeIfAbsent(ownerIds[index], Owner::new), isHedge).start();
      }
    }

    /** Counts a {@code status}. A slow owner has a large allowance, so the caller's applies. */
    boolean isBeyondAllowance(byte[] status) {
      return Arrays.equals(status, OVERDUE)
          && overdueCount.incrementAndGet() * scaleDuration(OVERDUE_TIMEOUT)
              > node.getResponseDelays().getAllowanceNanos(node.getTimeoutScale());
    }

    private void watchLocalValue() {
      if (canHedge() && values.isCritical(key)) {
        var _ =
            holdResponse(key, result.thenApply(_ -> COMPUTED))
                .thenAccept(
                    status -> {
                      if (isBeyondAllowance(status)) {
                        var _ = hedgeOnce();
                      } else {
                        watchLocalValue();
                      }
                    });
      }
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

  /** A node from which values are being fetched. Only the timer calls its methods. */
  private final class Owner {
    final int id;
    final Set<Transfer> transfers = ConcurrentHashMap.newKeySet();

    /** Of the last answer, or of a later heartbeat or first request. */
    volatile long contactNanos;

    private volatile boolean awaitsHeartbeat;
    private long heartbeatNanos;

    /** Whether it is late only for the pending heartbeat, whose answer ends that. */
    private final AtomicBoolean isPaused = new AtomicBoolean();

    Owner(int id) {
      this.id = id;
    }

    void checkTransfers() {
      List<Transfer> open = List.copyOf(transfers);
      if (closed) {
        open.forEach(transfer -> transfer.fetch.result.cancel(false));
      } else if (!open.isEmpty()) {
        long silenceNanos = clockNanos - contactNanos;
        long allowanceNanos = node.getResponseDelays().getAllowanceNanos(node.getTimeoutScale());
        boolean isSilent =
            awaitsHeartbeat && silenceNanos > scaleDuration(SILENCE_TIMEOUT) + allowanceNanos;
        if (isSilent && !lateNodeIds.contains(id)) {
          isPaused.set(true);
        }
        boolean isOverdue =
            awaitsHeartbeat && silenceNanos > scaleDuration(HEARTBEAT_INTERVAL) + allowanceNanos;
        for (Transfer transfer : open) {
          if (isSilent || transfer.isStalled(scaleDuration(CHUNK_TIMEOUT) + allowanceNanos)) {
            transfer.bypassOwner();
          } else if (isOverdue && values.isCritical(transfer.fetch.key)) {
            transfer.handleOverdue();
          }
        }
        if (awaitsHeartbeat) {
          node.getResponseDelays().recordPeerDelay(id, System.nanoTime() - heartbeatNanos);
        } else if (silenceNanos >= scaleDuration(HEARTBEAT_INTERVAL)) {
          sendHeartbeat(open);
        }
      }
    }

    /** Asks about the transfer that has waited longest since the last such question. */
    private void sendHeartbeat(List<Transfer> open) {
      Transfer probed =
          open.stream().min(Comparator.comparingLong(each -> each.probedNanos)).orElseThrow();
      probed.probedNanos = clockNanos;
      contactNanos = clockNanos;
      awaitsHeartbeat = true;
      long startNanos = System.nanoTime();
      heartbeatNanos = startNanos;
      var _ =
          node.callNode(id, probed.encodeRequest(HEARTBEAT), CALL_TIMEOUT)
              .whenComplete(
                  (answer, failure) -> {
                    contactNanos = clockNanos;
                    awaitsHeartbeat = false;
                    if (failure != null) {
                      transfers.forEach(Transfer::handleFailure);
                      return;
                    }
                    if (isPaused.getAndSet(false)) {
                      lateNodeIds.remove(id);
                    }
                    node.getResponseDelays().recordPeerDelay(id, System.nanoTime() - startNanos);
                    if (answer.length > 0 && !probed.isComputed) {
                      probed.recordProgress();
                    }
                  });
    }
  }

  /** The requests of one fetch to one owner. */
  private final class Transfer {
    final Fetch fetch;
    private final Owner owner;
    private final boolean isHedge;
    private final AtomicBoolean isBypassed = new AtomicBoolean();
    private final AtomicBoolean hasFailed = new AtomicBoolean();
    private final AtomicInteger nextOffset = new AtomicInteger(CHUNK_BYTES);
    private final AtomicInteger receivedBytes = new AtomicInteger();
    private volatile byte[] value = PENDING;
    private volatile long ownerGenerationId;

    /** Whether the next owner has been asked because this one was overdue. */
    private volatile boolean hasSuccessor;

    /** Whether the owner is known to have the value. */
    volatile boolean isComputed;

    private volatile long progressNanos;
    long probedNanos = clockNanos;

    Transfer(Fetch fetch, Owner owner, boolean isHedge) {
      this.fetch = fetch;
      this.owner = owner;
      this.isHedge = isHedge;
    }

    void start() {
      if (owner.transfers.isEmpty()) {
        owner.contactNanos = clockNanos;
      }
      owner.transfers.add(this);
      var _ = fetch.result.whenComplete((_, _) -> owner.transfers.remove(this));
      startTimer();
      requestChunk(0);
    }

    byte[] encodeRequest(int offset) {
      ByteWriter request = new ByteWriter(16).putLong(fetch.key).putInt(offset);
      boolean bypassesPreferred =
          owner.id != fetch.preferredId && (!isHedge || lateNodeIds.contains(fetch.preferredId));
      return (bypassesPreferred ? request.putInt(fetch.preferredId) : request).toByteArray();
    }

    private void requestChunk(int offset) {
      if (closed) {
        fetch.result.cancel(false);
      }
      if (!fetch.result.isDone()) {
        byte[] request = encodeRequest(offset);
        var _ =
            (offset > 0 || values.isLarge(fetch.key)
                    ? node.callNodeInBulk(owner.id, request, CALL_TIMEOUT)
                    : node.callNode(owner.id, request, CALL_TIMEOUT))
                .thenAccept(chunk -> acceptChunk(offset, chunk))
                .exceptionally(
                    _ -> {
                      handleFailure();
                      return null;
                    });
      }
    }

    void recordProgress() {
      progressNanos = clockNanos;
      isComputed = true;
    }

    boolean isStalled(long timeoutNanos) {
      return isComputed && clockNanos - progressNanos > timeoutNanos;
    }

    void handleOverdue() {
      if (fetch.hedgeOnce()) {
        hasSuccessor = true;
      }
    }

    void bypassOwner() {
      if (isBypassed.compareAndSet(false, true)) {
        lateNodeIds.add(owner.id);
        if (!hasSuccessor) {
          fetch.requestFromNextOwner();
        }
      }
    }

    void handleFailure() {
      owner.transfers.remove(this);
      if (closed) {
        fetch.result.cancel(false);
      } else if (hasFailed.compareAndSet(false, true)) {
        if (fetch.failedCount.incrementAndGet() == fetch.ownerIds.length) {
          fetch.computeLocally();
        } else {
          bypassOwner();
        }
      }
    }

    private void acceptChunk(int offset, byte[] chunk) {
      owner.contactNanos = clockNanos;
      if (chunk.length < CHUNK_HEADER_BYTES) {
        if (fetch.isBeyondAllowance(chunk)) {
          handleOverdue();
        }
        requestChunk(offset);
        return;
      }
      recordProgress();
      if (!isBypassed.get()) {
        lateNodeIds.remove(owner.id);
      }
      ByteReader header = new ByteReader(chunk);
      if (offset == 0) {
        ownerGenerationId = header.getLong();
        value = new byte[header.getInt()];
      } else if (header.getLong() != ownerGenerationId) {
        handleFailure();
        return;
      }
      int length = chunk.length - CHUNK_HEADER_BYTES;
      System.arraycopy(chunk, CHUNK_HEADER_BYTES, value, offset, length);
      if (receivedBytes.addAndGet(length) == value.length) {
        if (isHedge && !fetch.result.isDone()) {
          slowNodeIds.add(fetch.ownerIds[0]);
        }
        fetch.result.complete(value);
      }
      for (int count = offset == 0 ? WINDOW_CHUNK_COUNT : 1; count > 0; count--) {
        int next = nextOffset.getAndAdd(CHUNK_BYTES);
        if (next < value.length) {
          requestChunk(next);
        }
      }
    }
  }
}
