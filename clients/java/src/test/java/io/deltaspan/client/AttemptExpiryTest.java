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
