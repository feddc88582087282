package io.deltaspan.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import io.deltaspan.api.MstRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A change without an outcome ends, but only after its failed attempts have expired. */
@Timeout(40)
class AttemptExpiryTest {
  private final List<Long> failedDeadlines = new CopyOnWriteArrayList<>();

  @Test
  void endsSubmissionWhoseFailuresAlternateWithBusy() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    try (StubNode node =
        createNode(
            exchange -> {
              if (requestCount.getAndIncrement() % 2 == 0) {
                recordDeadline(exchange);
                StubNode.sendError(exchange, ErrorCode.UNAVAILABLE);
              } else {
                StubNode.sendError(exchange, ErrorCode.BUSY);
              }
            })) {
      assertSubmissionEndsAfterExpiry(node);
    }
  }

  @Test
  void waitsForExpiryIfTheNodeOfTheFirstCallStopsListening() throws IOException {
    CompletableFuture<StubNode> startedNode = new CompletableFuture<>();
    try (StubNode node =
        createNode(
            exchange -> {
              recordDeadline(exchange);
              startedNode.get().close();
            })) {
      startedNode.complete(node);
      assertSubmissionEndsAfterExpiry(node);
    }
  }

  @Test
  void extendsLifetimeBeyondTheDurationOfASlowAttempt() {
    AtomicLong nowNanos = new AtomicLong();
    AttemptDeadlines deadlines = new AttemptDeadlines(nowNanos::get);
    DeltaspanException expiry =
        new DeltaspanException(ErrorCode.UNAVAILABLE, "Deltaspan-Deadline has passed");
    for (long attemptSeconds : new long[] {90, 600}) {
      nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(attemptSeconds));
      assertThat(deadlines.extendLifetime(expiry)).isTrue();
      assertThat(deadlines.createDeadline(0, Duration.ofMinutes(1)))
          .isGreaterThan(1000 * attemptSeconds);
    }
    nowNanos.addAndGet(TimeUnit.HOURS.toNanos(1));
    assertThat(deadlines.extendLifetime(expiry)).isFalse();
  }

  private static long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  private static StubNode createNode(StubNode.Handler handler) throws IOException {
    return new StubNode(handler, () -> Map.of("leader_time_millis", getMonotonicMillis()));
  }

  private void recordDeadline(HttpExchange exchange) {
    failedDeadlines.add(Long.valueOf(exchange.getRequestHeaders().getFirst("Deltaspan-Deadline")));
  }

  private void assertSubmissionEndsAfterExpiry(StubNode node) {
    ClientConfig config = new ClientConfig(List.of(node.getAddress()), "token", null);
    DeltaspanClient client = new DeltaspanClient(config, Duration.ofSeconds(2));
    assertThatThrownBy(() -> client.submitMst(new MstRequest("graph")))
        .isInstanceOfSatisfying(
            DeltaspanException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
    long endMillis = getMonotonicMillis();
    assertThat(failedDeadlines).isNotEmpty().allMatch(deadline -> deadline <= endMillis);
  }
}
