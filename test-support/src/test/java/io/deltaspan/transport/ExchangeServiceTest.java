package io.deltaspan.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.transport.connection.LinkFaults;
import io.deltaspan.transport.exchange.ExchangeGroup;
import io.deltaspan.transport.exchange.ExchangeTuning;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ExchangeServiceTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void runsConcurrentGroupsOverSockets(boolean tls) {
    try (EndpointCluster cluster = new EndpointCluster(3, 2, tls)) {
      var bulkGroup =
          startTask(
              () -> cluster.runWorkers(1, e -> ExchangeChecks.checkSupersteps(e, 4, 800_000)));
      assertThat(cluster.runWorkers(2, e -> ExchangeChecks.checkSupersteps(e, 300, 20)))
          .allMatch(counters -> counters.superstepCount() == 300);
      assertThat(bulkGroup.join()).allMatch(counters -> counters.bytesReceived() > 0);
    }
  }

  /** 70 nodes form a grid of 9 columns whose last row is short. */
  @Test
  void connectsOnlyGridNeighborsAndBusyPairs() {
    int nodeCount = 70;
    try (EndpointCluster cluster = new EndpointCluster(nodeCount, 1, false)) {
      cluster.runWorkers(1, exchange -> ExchangeChecks.checkSupersteps(exchange, 3, 1000));
      // The last node is a leaf of the barrier tree: a row, a column, a short row's relays, a
      // parent.
      NettyEndpoint leaf = cluster.getEndpoint(nodeCount - 1);
      assertThat(leaf.countConnections()).isBetween(13, 6 + 7 + 7 + 1);
      int gridCount = leaf.countConnections();

      int recordCount = 200_000;
      List<Long> sums =
          cluster.runWorkers(
              2,
              exchange -> {
                long[] next = new long[1];
                exchange.exchangeRecords(
                    outbox -> {
                      for (long value = 0; value < recordCount; value++) {
                        outbox.beginRecord((exchange.getRank() + 11) % nodeCount).putLong(value);
                      }
                    },
                    (_, records) -> {
                      while (records.hasRemaining()) {
                        next[0] += records.getLong() == next[0] ? 1 : 0;
                      }
                    });
                return next[0];
              });
      assertThat(sums).containsOnly((long) recordCount);
      assertThat(leaf.countConnections()).isBetween(gridCount + 1, gridCount + 2);
    }
  }

  /** Rank 1 reaches the barrier only after rank 0's idle task has received its frame. */
  @Test
  void runsTheIdleTaskAndItsFramesUntilTheBarrierOpens() {
    CompletableFuture<Boolean> received = new CompletableFuture<>();
    try (EndpointCluster cluster = new EndpointCluster(2, 1, false)) {
      List<Long> sums =
          cluster.runWorkers(
              1,
              exchange -> {
                AtomicInteger frameCount = new AtomicInteger();
                return exchange
                    .runSuperstep(
                        outbox -> {
                          if (exchange.getRank() == 1) {
                            outbox.beginRecord(0).putZeros(65_536);
                            outbox.beginRecord(0).putByte(0);
                            received.orTimeout(2, TimeUnit.MINUTES).join();
                          }
                          return new long[] {1};
                        },
                        (_, _) -> frameCount.incrementAndGet(),
                        Exchange.Reducer.SUM,
                        isWaiting -> {
                          while (isWaiting.getAsBoolean()) {
                            if (frameCount.get() > 0) {
                              received.complete(true);
                            }
                          }
                        })[0];
              });
      assertThat(sums).containsExactly(2L, 2L);
    }
  }

  @Test
  void deliversARecordLargerThanTheWindow() {
    byte[] record = new byte[30_000_000];
    new SplittableRandom(1).nextBytes(record);
    try (EndpointCluster cluster = new EndpointCluster(2, 1, true)) {
      List<Integer> mismatches =
          cluster.runWorkers(
              1,
              exchange -> {
                AtomicInteger mismatch = new AtomicInteger();
                exchange.exchangeRecords(
                    outbox -> outbox.beginRecord(1 - exchange.getRank()).putByteArray(record),
                    (_, records) -> mismatch.set(Arrays.mismatch(record, records.getByteArray())));
                return mismatch.get();
              });
      assertThat(mismatches).containsExactly(-1, -1);
    }
  }

  /** The receiver is absent for longer than the silence timeout, which must not abort the group. */
  @Test
  void limitsASenderUntilTheReceiverOpensTheGroup() throws InterruptedException {
    int recordCount = 2_000_000;
    try (EndpointCluster cluster = new EndpointCluster(2, 1, true);
        ExchangeGroup sender = cluster.openGroup(0, 1)) {
      AtomicLong sentCount = new AtomicLong();
      var sending =
          startTask(
              () -> {
                sender
                    .getExchange(0)
                    .exchangeRecords(
                        outbox -> {
                          while (sentCount.get() < recordCount) {
                            outbox.beginRecord(1).putLong(sentCount.incrementAndGet());
                          }
                        },
                        (_, _) -> {});
                sender.close();
                return sentCount.get();
              });
      Thread.sleep(Duration.ofSeconds(6));
      ExchangeTuning tuning =
          ExchangeTuning.forMembers(cluster.getMembers(), EndpointCluster.WORKER_MEMORY_BYTES, 1);
      assertThat(sentCount.get() * Long.BYTES)
          .isBetween(1L, (long) tuning.windowBytes() + tuning.frameBytes());
      AtomicLong receivedBytes = new AtomicLong();
      cluster
          .openGroup(1, 1)
          .getExchange(0)
          .exchangeRecords(
              _ -> {}, (_, records) -> receivedBytes.addAndGet(records.getRemaining()));
      assertThat(receivedBytes).hasValue(sending.join() * Long.BYTES);
    }
  }

  @Test
  void propagatesTheCauseOfAnAbort() {
    try (EndpointCluster cluster = new EndpointCluster(3, 1, true)) {
      var waiting = startReduction(cluster.openGroup(0, 1));
      ExchangeGroup aborted = cluster.openGroup(2, 1);
      aborted.abort(new DeltaspanException(ErrorCode.DISTANCE_OVERFLOW, "overflow"));
      assertThat(awaitFailure(startReduction(aborted)).getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
      aborted.close();
      assertThat(awaitFailure(waiting).getCode()).isEqualTo(ErrorCode.DISTANCE_OVERFLOW);
      assertThat(awaitFailure(startReduction(cluster.openGroup(1, 1)))).hasMessage("overflow");
      assertThatThrownBy(() -> cluster.openGroup(2, 1)).hasMessageContaining("already opened");
    }
  }

  @Test
  void abortsWhenAMemberClosesEarly() {
    try (EndpointCluster cluster = new EndpointCluster(2, 1, true)) {
      var waiting = startReduction(cluster.openGroup(1, 1));
      cluster.openGroup(0, 1).close();
      assertThat(awaitFailure(waiting)).hasMessageContaining("closed the group before superstep 0");
    }
  }

  @Test
  void namesAPeerThatIsNotRunning() {
    try (EndpointCluster cluster = new EndpointCluster(2, 1, true)) {
      var waiting = startReduction(cluster.openGroup(0, 1));
      cluster.getEndpoint(1).getNetwork().close();
      assertThat(awaitFailure(waiting))
          .isInstanceOfSatisfying(
              PeerUnreachableException.class,
              failure -> assertThat(failure.getPeerAddress()).isEqualTo(cluster.getAddress(1)));
    }
  }

  @Test
  void abortsOnAOneWayCutAndRecoversAfterTheHeal() {
    try (EndpointCluster cluster = new EndpointCluster(3, 1, true)) {
      var groups = IntStream.range(0, 3).mapToObj(node -> cluster.openGroup(node, 1)).toList();
      groups.stream()
          .map(ExchangeServiceTest::startReduction)
          .toList()
          .forEach(CompletableFuture::join);
      cluster.blockLink(1, 2);
      var tasks =
          groups.stream()
              .map(
                  group ->
                      startTask(
                          () -> ExchangeChecks.checkSupersteps(group.getExchange(0), 100, 1000)))
              .toList();
      for (var task : tasks) {
        assertThat(awaitFailure(task))
            .isInstanceOfSatisfying(
                PeerUnreachableException.class,
                failure ->
                    assertThat(failure.getPeerAddress())
                        .isIn(cluster.getAddress(1), cluster.getAddress(2)));
      }
      cluster.getEndpoint(1).setLinkFaults(LinkFaults.NONE);
      // A connection that was silent during the cut can still time out once, just after the heal.
      var _ =
          startTask(() -> cluster.runWorkers(2, e -> ExchangeChecks.checkSupersteps(e, 20, 1000)))
              .exceptionally(_ -> List.of())
              .join();
      assertThat(cluster.runWorkers(3, e -> ExchangeChecks.checkSupersteps(e, 20, 1000)))
          .hasSize(3);
    }
  }

  @Test
  void losesNoFrameDuringShortCuts() throws InterruptedException {
    try (EndpointCluster cluster = new EndpointCluster(3, 2, true)) {
      var run =
          startTask(
              () -> cluster.runWorkers(1, e -> ExchangeChecks.checkSupersteps(e, 20, 200_000)));
      for (int node = 0; !run.isDone(); node = (node + 1) % 3) {
        cluster.blockLink(node, (node + 1) % 3);
        Thread.sleep(10);
        cluster.getEndpoint(node).setLinkFaults(LinkFaults.NONE);
      }
      assertThat(run.join()).allMatch(counters -> counters.superstepCount() == 20);
    }
  }

  private static DeltaspanException awaitFailure(CompletableFuture<?> task) {
    Throwable failure = task.handle((_, thrown) -> thrown).join();
    assertThat(failure).isNotNull();
    return DeltaspanException.from(failure);
  }

  private static <T> CompletableFuture<T> startTask(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, body -> Thread.ofPlatform().daemon().start(body));
  }

  private static CompletableFuture<long[]> startReduction(ExchangeGroup group) {
    return startTask(() -> group.getExchange(0).allReduce(new long[] {1}, Exchange.Reducer.SUM));
  }
}
