package io.deltaspan.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class OutdatedNodeTest {
  private static final String REFUSAL = "runs an earlier release than this client";

  private final List<String> requests = new CopyOnWriteArrayList<>();

  private StubNode startNode(String name, Predicate<String> sendsRevision) throws IOException {
    return new StubNode(
        exchange -> {
          requests.add(exchange.getRequestMethod() + " " + name);
          StubNode.sendJson(exchange, 200, Map.of("node", name));
        },
        Map::of,
        sendsRevision);
  }

  @Test
  void refusesReadsAndSendsNoChange() throws IOException {
    try (StubNode node = startNode("outdated", _ -> false)) {
      DeltaspanClient client = StubNode.createClient(node.getAddress());
      assertThatThrownBy(() -> client.getSnapshot("roads")).hasMessageContaining(REFUSAL);
      assertThatThrownBy(() -> client.drainNode(1)).hasMessageContaining(REFUSAL);
      assertThat(requests).containsExactly("GET outdated", "GET outdated");
    }
  }

  @Test
  void reportsTheReleaseInsteadOfItsError() throws IOException {
    try (StubNode node =
        new StubNode(
            exchange -> StubNode.sendError(exchange, ErrorCode.NOT_FOUND), Map::of, _ -> false)) {
      assertThatThrownBy(() -> StubNode.createClient(node.getAddress()).getSnapshot("roads"))
          .hasMessageContaining(REFUSAL);
    }
  }

  @Test
  void skipsANodeThatMissedTheUpgrade() throws IOException {
    try (StubNode outdated = startNode("outdated", _ -> false);
        StubNode current = startNode("current", _ -> true)) {
      FailoverTransport transport =
          new FailoverTransport(
              new ClientConfig(List.of(current.getAddress()), "token", null),
              Duration.ofMinutes(1),
              "user");
      HttpCall<byte[]> call =
          new HttpCall<>(
              "DELETE",
              "/v1/jobs/1",
              null,
              null,
              HttpCall.CONTROL_TIMEOUT,
              InputStream::readAllBytes);
      transport.send(call, List.of(outdated.getAddress()), 0);
      assertThat(requests).containsExactly("GET outdated", "DELETE current");
    }
  }

  @Test
  void repeatsTheHealthCheckAfterAGatewayError() throws IOException {
    List<Boolean> hasDeadline = new CopyOnWriteArrayList<>();
    StubNode.Handler handler =
        exchange -> {
          hasDeadline.add(exchange.getRequestHeaders().containsKey("Deltaspan-Deadline"));
          StubNode.sendJson(exchange, 200, Map.of());
        };
    try (StubNode node = new StubNode(handler, () -> Map.of("leader_time_millis", 1L))) {
      node.setNextHealthStatus(502);
      StubNode.createClient(node.getAddress()).drainNode(1);
      assertThat(hasDeadline).containsExactly(true);
    }
  }

  @Test
  void acceptsANodeWhoseProxyAnswersTheHealthCheck() throws IOException {
    try (StubNode node = startNode("current", path -> !path.equals("/v1/health"))) {
      StubNode.createClient(node.getAddress()).drainNode(1);
      assertThat(requests).containsExactly("GET current", "POST current");
    }
  }
}
