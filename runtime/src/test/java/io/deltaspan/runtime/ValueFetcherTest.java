package io.deltaspan.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 3 fetches values whose owners are nodes 0 to 2. A value's key is its length. */
class ValueFetcherTest {
  private final Map<Integer, CompletableFuture<byte[]>> fixedReplies = new ConcurrentHashMap<>();
  private final Set<Integer> computingIds = ConcurrentHashMap.newKeySet();
  private final CountDownLatch remainingHeartbeats = new CountDownLatch(3);
  private final AtomicInteger valueCallCount = new AtomicInteger();
  private volatile int slowLinkId = -1;
  private volatile boolean isCritical;
  private volatile boolean isLarge;
  private final AtomicInteger bulkCallCount = new AtomicInteger();

  /** If set, it serves all chunks of node 0 but the first. */
  private volatile ValueFetcher laterGeneration;

  /** By key, the number of first owners that answer heartbeats but never compute the value. */
  private final Map<Long, Integer> stalledOwnerCounts = new ConcurrentHashMap<>();

  private final List<ValueFetcher> fetchers =
      IntStream.range(0, 4).mapToObj(Node::new).map(node -> new ValueFetcher(node, node)).toList();
  private CompletableFuture<Boolean> gate = CompletableFuture.completedFuture(true);

  private final class Node implements StageNode, ValueFetcher.Values {
    private final int id;
    private final ResponseDelays delays = new ResponseDelays();

    Node(int id) {
      this.id = id;
    }

    @Override
    public int getNodeId() {
      return id;
    }

    @Override
    public ResponseDelays getResponseDelays() {
      return delays;
    }

    @Override
    public long getStageId() {
      return 1;
    }

    @Override
    public int[] listNodeIds() {
      return new int[] {0, 1, 2, 3};
    }

    @Override
    public int[] listReplicaNodeIds(int snapshotPart) {
      return new int[] {0, 1, 2};
    }

    @Override
    public int[] listOwnerIds(long key) {
      return listReplicaNodeIds(0);
    }

    @Override
    public CompletableFuture<byte[]> callNode(int nodeId, byte[] request, Duration timeout) {
      if (ByteBuffer.wrap(request).getInt(Long.BYTES) == -1) {
        remainingHeartbeats.countDown();
      } else {
        valueCallCount.incrementAndGet();
        if (nodeId == slowLinkId) {
          return new CompletableFuture<>();
        }
      }
      if (laterGeneration != null
          && nodeId == 0
          && ByteBuffer.wrap(request).getInt(Long.BYTES) != 0) {
        return laterGeneration.handleRequest(request);
      }
      CompletableFuture<byte[]> reply = fixedReplies.get(nodeId);
      return reply != null ? reply : fetchers.get(nodeId).handleRequest(request);
    }

    @Override
    public CompletableFuture<byte[]> callNodeInBulk(int nodeId, byte[] request, Duration timeout) {
      bulkCallCount.incrementAndGet();
      return callNode(nodeId, request, timeout);
    }

    @Override
    public boolean isLarge(long key) {
      return isLarge;
    }

    @Override
    public boolean isCritical(long key) {
      return isCritical;
    }

    @Override
    public boolean isRunnable(long key) {
      return true;
    }

    @Override
    public <T> CompletableFuture<T> submitWork(long memoryBytes, Supplier<T> function) {
      return gate.thenApply(_ -> function.get());
    }

    @Override
    public CompletableFuture<byte[]> computeValue(long key) {
      computingIds.add(id);
      if (id < stalledOwnerCounts.getOrDefault(key, 0)) {
        return new CompletableFuture<>();
      }
      return submitWork(0, () -> createValue((int) key));
    }
  }

  private static byte[] createValue(int length) {
    byte[] value = new byte[length];
    new SplittableRandom(length).nextBytes(value);
    return value;
  }

  private void verifyFetch(int length) {
    assertThat(fetchers.getLast().fetchValue(length).join()).isEqualTo(createValue(length));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 1 << 20, (2 << 20) + 1, 5 << 20})
  void transfersValueInChunks(int length) {
    verifyFetch(length);
    assertThat(computingIds).contains(0).doesNotContain(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requestsChunksThatAreKnownToBeLargeInBulk(boolean isKnown) {
    isLarge = isKnown;
    verifyFetch(1 << 20);
    assertThat(bulkCallCount).hasValue(isKnown ? 4 : 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void hedgesARunnableValueWhoseOwnerDoesNotComputeIt(int callerId) {
    isCritical = true;
    stalledOwnerCounts.put(5L, 1);
    assertThat(fetchers.get(callerId).fetchValue(5).join()).isEqualTo(createValue(5));
    assertThat(computingIds).contains(0, 1);

    // The owner keeps its other values, but the critical ones are hedged at once.
    computingIds.clear();
    assertThat(fetchers.get(callerId).fetchValue(6).join()).isEqualTo(createValue(6));
    assertThat(computingIds).contains(0);
    gate = new CompletableFuture<>();
    computingIds.clear();
    var _ = fetchers.get(callerId).fetchValue(7);
    assertThat(computingIds).contains(0, callerId == 1 ? 0 : 1);
    fetchers.forEach(ValueFetcher::close);
  }

  @Test
  void joinsNoChunksOfTwoGenerations() {
    laterGeneration =
        new ValueFetcher(
            new Node(0),
            new ValueFetcher.Values() {
              @Override
              public int[] listOwnerIds(long key) {
                return new int[] {0};
              }

              @Override
              public CompletableFuture<byte[]> computeValue(long key) {
                return CompletableFuture.completedFuture(new byte[(int) key]);
              }
            });
    verifyFetch(1 << 20);
  }

  @Test
  void requestsEachValueOnceWhileItsOwnerAnswersHeartbeats() throws InterruptedException {
    gate = new CompletableFuture<>();
    List<CompletableFuture<byte[]>> values =
        IntStream.range(0, 100).mapToObj(fetchers.getLast()::fetchValue).toList();
    remainingHeartbeats.await();

    assertThat(values).noneMatch(CompletableFuture::isDone);
    gate.complete(true);
    for (int length = 0; length < values.size(); length++) {
      assertThat(values.get(length).join()).isEqualTo(createValue(length));
    }
    assertThat(valueCallCount).hasValue(values.size());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void hedgesTheSlowerHalfOfAGroupWithoutBypassingItsOwners(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long[] keys = random.longs(1, 1 << 19).distinct().limit(random.nextInt(2, 20)).toArray();
    for (int index = 0; index < keys.length / 2; index++) {
      stalledOwnerCounts.put(keys[index], random.nextInt(1, 3));
    }

    List<CompletableFuture<byte[]>> values = fetchers.getLast().fetchHedgedValues(keys);

    for (int index = 0; index < keys.length; index++) {
      assertThat(values.get(index).join()).isEqualTo(createValue((int) keys[index]));
    }
    // A group of one value has no faster half, but its owner is known to be slow.
    stalledOwnerCounts.put(0L, 1);
    assertThat(fetchers.getLast().fetchHedgedValues(new long[] {0}).getFirst().join()).isEmpty();
    computingIds.clear();
    assertThat(fetchers.get(1).fetchValue(1 << 19).join()).hasSize(1 << 19);
    assertThat(computingIds).contains(0);
    fetchers.forEach(ValueFetcher::close);
  }

  @Test
  void doesNotHedgeBeforeHalfOfAGroupHasArrived() throws InterruptedException {
    gate = new CompletableFuture<>();
    List<CompletableFuture<byte[]>> values =
        fetchers.getLast().fetchHedgedValues(new long[] {1, 2, 3, 4});
    remainingHeartbeats.await();

    assertThat(computingIds).containsExactly(0);
    gate.complete(true);
    assertThat(values.getLast().join()).isEqualTo(createValue(4));
  }

  @Test
  void bypassesOwnerThatAnswersOnlyHeartbeats() {
    slowLinkId = 0;
    verifyFetch(5);
    assertThat(computingIds).containsExactly(0, 1);
  }

  @Test
  void cancelsWaitingFetchesWhenClosed() {
    gate = new CompletableFuture<>();
    CompletableFuture<byte[]> value = fetchers.getLast().fetchValue(5);
    fetchers.getLast().close();
    assertThatThrownBy(value::join).isInstanceOf(CancellationException.class);
  }

  @Test
  void continuesAfterTheHedgeOfAPausedOwnerHasFailed() {
    isCritical = true;
    fixedReplies.put(0, new CompletableFuture<>());
    fixedReplies.put(1, CompletableFuture.failedFuture(new IllegalStateException("lost")));
    verifyFetch(5);
    assertThat(computingIds).containsExactly(2);
  }

  @Test
  void bypassesPausedAndFailedOwners() {
    fixedReplies.put(0, new CompletableFuture<>());
    fixedReplies.put(1, CompletableFuture.failedFuture(new IllegalStateException("lost")));
    verifyFetch(5);
    assertThat(computingIds).containsExactly(2);

    // A later fetch starts with the owner that answered.
    fixedReplies.clear();
    computingIds.clear();
    verifyFetch(6);
    assertThat(computingIds).contains(2);
  }

  @Test
  void returnsToAnOwnerWhosePauseHasEnded() {
    CompletableFuture<byte[]> delayedReply = new CompletableFuture<>();
    fixedReplies.put(0, delayedReply);
    verifyFetch(5);
    fixedReplies.clear();
    delayedReply.complete(new byte[0]);

    verifyFetch(6);
    assertThat(computingIds).contains(0);
  }

  @Test
  void computesValueItselfIfAllOwnersFail() {
    for (int id = 0; id < 3; id++) {
      fixedReplies.put(id, CompletableFuture.failedFuture(new IllegalStateException("lost")));
    }
    verifyFetch(5);
    assertThat(computingIds).containsExactly(3);
  }

  @Test
  void reportsFailureOfComputation() {
    gate = CompletableFuture.failedFuture(new IllegalStateException("damaged index"));
    assertThatThrownBy(fetchers.getLast().fetchValue(5)::join)
        .hasMessageContaining("damaged index");
  }
}
