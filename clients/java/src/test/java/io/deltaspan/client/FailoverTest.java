package io.deltaspan.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.api.MstRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailoverTest {
  /** No handshake gets far enough to use it. */
  private static final String CERTIFICATE =
      """
      -----BEGIN CERTIFICATE-----
      MIHaMIGNAhQE8APH/dKWYUAHCzm+eotztuDSKjAFBgMrZXAwDzENMAsGA1UEAwwE
      dGVzdDAgFw0yNzAxMDkxMTI0MTlaGA8yMTI2MTIxNjExMjQxOVowDzENMAsGA1UE
      AwwEdGVzdDAqMAUGAytlcAMhAG2XYDPDy5Dh7IrFNIyo25pBu0jzsiU8UHCcC8UK
      7xGXMAUGAytlcANBAJVA46dBIkURoRfftFxXZdvJb2Ms4PnJcoR+jBNzu/Mru8gv
      H4+J7TZG7llP6uHLODe5vvFZcGMZpYiL0VQBCAs=
      -----END CERTIFICATE-----
      """;

  private static void assertFailure(ErrorCode expectedCode, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            DeltaspanException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
  }

  @Test
  void repeatsSubmissionWithOneIdempotencyKey() throws IOException {
    List<String> keys = new CopyOnWriteArrayList<>();
    StubNode.Handler handler =
        exchange -> {
          keys.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
          switch (keys.size()) {
            case 1 -> throw new IOException("the response is lost");
            case 2, 3 -> StubNode.sendError(exchange, ErrorCode.UNAVAILABLE);
            default -> StubNode.sendJson(exchange, 200, StubNode.createJob("queued", null));
          }
        };
    try (StubNode first = new StubNode(handler);
        StubNode second = new StubNode(handler)) {
      DeltaspanClient client = StubNode.createClient(first.getAddress(), second.getAddress());
      assertThat(client.submitMst(new MstRequest("graph")).jobId()).isEqualTo("job-1");
      assertThat(keys).hasSize(4).doesNotContainNull().containsOnly(keys.getFirst());
      client.submitMst(new MstRequest("graph"));
      assertThat(keys.getLast()).isNotEqualTo(keys.getFirst());
    }
  }

  @Test
  void repeatsABusyReadOnTheNextNodeUntilItsTimeout() throws IOException {
    try (StubNode busy = new StubNode(exchange -> StubNode.sendError(exchange, ErrorCode.BUSY));
        StubNode idle = new StubNode(exchange -> StubNode.sendJson(exchange, 200, 7))) {
      ClientConfig config = new ClientConfig(List.of(busy.getAddress()), "token", null);
      FailoverTransport transport = new FailoverTransport(config, Duration.ZERO, "user");
      HttpCall<Integer> read =
          new HttpCall<>(
              "GET",
              "/v1/jobs",
              null,
              null,
              Duration.ofSeconds(2),
              HttpCall.ResponseReader.decodeJson(Integer.class));
      assertThat(transport.send(read, List.of(busy.getAddress(), idle.getAddress()), 0))
          .isEqualTo(7);
      assertFailure(ErrorCode.BUSY, () -> transport.send(read));
    }
  }

  @Test
  void reportsUnknownOutcomeIfBusyFollowsUnansweredSubmission() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    try (StubNode node =
        new StubNode(
            exchange ->
                StubNode.sendError(
                    exchange,
                    requestCount.getAndIncrement() == 0
                        ? ErrorCode.UNAVAILABLE
                        : ErrorCode.BUSY))) {
      assertFailure(
          ErrorCode.UNAVAILABLE,
          () -> StubNode.createClient(node.getAddress()).submitMst(new MstRequest("graph")));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "/v1/jobs/job-1/cancel, UNAVAILABLE",
    "/v1/jobs/job-1/server-export?wait_millis=0, UNAVAILABLE",
    "/v1/nodes/1/drain, UNAVAILABLE",
    "/v1/cluster/resume, UNAVAILABLE",
    "/v1/cluster/rebuild?generation=1, UNAVAILABLE",
    "/v1/jobs/job-1/export-plan, BUSY"
  })
  void reportsUnknownOutcomeIfBusyFollowsUnansweredAction(String path, ErrorCode expectedCode)
      throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    try (StubNode node =
        new StubNode(
            exchange ->
                StubNode.sendError(
                    exchange,
                    requestCount.getAndIncrement() == 0
                        ? ErrorCode.UNAVAILABLE
                        : ErrorCode.BUSY))) {
      ClientConfig config = new ClientConfig(List.of(node.getAddress()), "token", null);
      FailoverTransport transport = new FailoverTransport(config, Duration.ofMinutes(1), "user");
      // Like an upload, a call with a streamed body ends at its first BUSY.
      HttpCall.Body body = new HttpCall.Body("text/plain", 1, true, output -> output.write(0));
      HttpCall<String> call =
          new HttpCall<>("POST", path, body, null, HttpCall.CONTROL_TIMEOUT, _ -> "");
      assertFailure(expectedCode, () -> transport.send(call));
    }
  }

  @ParameterizedTest
  @CsvSource({"POST, /v1/jobs/mst, key", "POST, /v1/jobs/job-1/cancel,", "DELETE, /v1/jobs/job-1,"})
  void reportsUnknownOutcomeIfBusyFollowsClosedConnection(String method, String path, String key)
      throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    try (StubNode node =
        new StubNode(
            exchange -> {
              if (requestCount.getAndIncrement() == 0) {
                throw new IOException("the response is lost");
              }
              StubNode.sendError(exchange, ErrorCode.BUSY);
            })) {
      ClientConfig config = new ClientConfig(List.of(node.getAddress()), "token", null);
      FailoverTransport transport = new FailoverTransport(config, Duration.ofMinutes(1), "user");
      HttpCall.Body body = key == null ? null : HttpCall.Body.encodeJson(new MstRequest("graph"));
      // Without a read timeout, the call ends at its first BUSY.
      HttpCall<String> call = new HttpCall<>(method, path, body, key, Duration.ZERO, _ -> "");
      assertFailure(ErrorCode.UNAVAILABLE, () -> transport.send(call));
    }
  }

  @Test
  void reportsMessageOfUnauthorizedChange() throws IOException {
    try (StubNode node =
        new StubNode(exchange -> StubNode.sendError(exchange, ErrorCode.UNAUTHORIZED))) {
      DeltaspanClient client = StubNode.createClient(node.getAddress());
      assertFailure(ErrorCode.UNAUTHORIZED, () -> client.submitMst(new MstRequest("graph")));
      assertThatThrownBy(() -> client.deleteJob("job-1")).hasMessage("stub error");
    }
  }

  @Test
  void doesNotRetryBusySubmission() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    try (StubNode node =
        new StubNode(
            exchange -> {
              requestCount.incrementAndGet();
              StubNode.sendError(exchange, ErrorCode.BUSY);
            })) {
      assertFailure(
          ErrorCode.BUSY,
          () -> StubNode.createClient(node.getAddress()).submitMst(new MstRequest("graph")));
      assertThat(requestCount).hasValue(1);
    }
  }

  @Test
  void givesUpAfterRetryTimeout() throws IOException {
    try (StubNode node =
        new StubNode(exchange -> StubNode.sendError(exchange, ErrorCode.UNAVAILABLE))) {
      ClientConfig config = new ClientConfig(List.of(node.getAddress()), "token", null);
      assertFailure(
          ErrorCode.UNAVAILABLE, new DeltaspanClient(config, Duration.ofMillis(200))::listJobs);
    }
  }

  @Test
  @Timeout(120)
  void failsWithoutRetryWhenNothingListens() throws IOException {
    StubNode node = new StubNode(exchange -> {});
    node.close();
    ClientConfig config = new ClientConfig(List.of(node.getAddress()), "token", null);
    assertFailure(ErrorCode.UNAVAILABLE, new DeltaspanClient(config, Duration.ofDays(1))::listJobs);
  }

  @Test
  @Timeout(120)
  void abandonsBlockedUploadToPausedNode() throws IOException {
    byte[] body = new byte[32 << 20];
    HttpCall<Integer> call =
        new HttpCall<>(
            "POST",
            "/v1/uploads",
            new HttpCall.Body(
                "application/octet-stream", body.length, true, output -> output.write(body)),
            null,
            HttpCall.DATA_TIMEOUT,
            HttpCall.ResponseReader.decodeJson(Integer.class));
    // Like a paused process, a socket that is never accepted completes connections and reads
    // nothing.
    try (ServerSocket paused = new ServerSocket(0, 16, InetAddress.ofLiteral("127.0.0.1"));
        StubNode live =
            new StubNode(
                exchange ->
                    StubNode.sendJson(
                        exchange, 200, exchange.getRequestBody().readAllBytes().length))) {
      FailoverTransport transport =
          new FailoverTransport(
              new ClientConfig(List.of(live.getAddress()), "token", null),
              Duration.ofMinutes(1),
              "user");
      assertThat(transport.send(call, List.of("127.0.0.1:" + paused.getLocalPort()), 0))
          .isEqualTo(body.length);
    }
  }

  @ParameterizedTest
  @CsvSource({"2, 2000 ms", "3, 400 ms"})
  void leavesASilentAddressSoonerAtTheFirstContactIfThereAreOthers(
      int addressCount, String expectedTimeout) throws IOException {
    try (ServerSocket paused = new ServerSocket(0, 16, InetAddress.ofLiteral("127.0.0.1"));
        ServerSocket second = new ServerSocket(0, 16, paused.getInetAddress());
        ServerSocket third = new ServerSocket(0, 16, paused.getInetAddress())) {
      List<String> addresses =
          Stream.of(paused, second, third)
              .limit(addressCount)
              .map(socket -> "127.0.0.1:" + socket.getLocalPort())
              .toList();
      DeltaspanClient client =
          new DeltaspanClient(new ClientConfig(addresses, "token", null), Duration.ZERO);
      assertThatThrownBy(client::listJobs)
          .hasMessageContaining("no response in " + expectedTimeout);
    }
  }

  @Test
  void reportsNotFoundAfterNodeDiedDuringDeletion() throws IOException {
    AtomicBoolean isDeleted = new AtomicBoolean();
    try (ServerSocket dying = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
        StubNode survivor =
            new StubNode(exchange -> StubNode.sendError(exchange, ErrorCode.NOT_FOUND))) {
      Thread.startVirtualThread(
          new FutureTask<>(
              () -> {
                try (Socket health = dying.accept()) {
                  var _ = health.getInputStream().read(new byte[4096]);
                  health
                      .getOutputStream()
                      .write(
                          "HTTP/1.0 200 OK\r\nDeltaspan-Api-Revision: 3\r\n\r\n{}"
                              .getBytes(StandardCharsets.US_ASCII));
                }
                try (Socket socket = dying.accept()) {
                  isDeleted.set(socket.getInputStream().read() == 'D');
                  dying.close();
                }
                return null;
              }));
      FailoverTransport transport =
          new FailoverTransport(
              new ClientConfig(List.of(survivor.getAddress()), "token", null),
              Duration.ofMinutes(1),
              "user");
      HttpCall<byte[]> call =
          new HttpCall<>(
              "DELETE",
              "/v1/jobs/job-1",
              null,
              null,
              HttpCall.CONTROL_TIMEOUT,
              InputStream::readAllBytes);
      assertFailure(
          ErrorCode.NOT_FOUND,
          () -> transport.send(call, List.of("127.0.0.1:" + dying.getLocalPort()), 0));
      assertThat(isDeleted).isTrue();
    }
  }

  /** A hedged download interrupts the attempt that has lost. */
  @Test
  void stopsReadingTheResponseOfAnAbandonedAttempt() throws Exception {
    CompletableFuture<Thread> caller = new CompletableFuture<>();
    CompletableFuture<Boolean> isWhole = new CompletableFuture<>();
    StubNode.Handler handler =
        exchange -> {
          exchange.sendResponseHeaders(200, 256L << 20);
          caller.get().interrupt();
          caller.get().join();
          try {
            for (int index = 0; index < 256; index++) {
              exchange.getResponseBody().write(new byte[1 << 20]);
            }
            isWhole.complete(true);
          } finally {
            isWhole.complete(false);
          }
        };
    try (StubNode node = new StubNode(handler)) {
      FailoverTransport transport =
          new FailoverTransport(
              new ClientConfig(List.of(node.getAddress()), "token", null), Duration.ZERO, "user");
      HttpCall<Long> call =
          new HttpCall<>(
              "GET",
              "/v1/piece",
              null,
              null,
              HttpCall.DATA_TIMEOUT,
              input -> input.transferTo(OutputStream.nullOutputStream()));
      caller.complete(Thread.ofPlatform().start(new FutureTask<>(() -> transport.send(call))));
      assertThat(isWhole.get()).isFalse();
    }
  }

  @Test
  void closesTheSocketOfAProbeWhoseTlsHandshakeTimesOut() throws Exception {
    try (ServerSocket paused = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      String address = "127.0.0.1:" + paused.getLocalPort();
      NodeConnector connector =
          new NodeConnector(new ClientConfig(List.of(address), "token", CERTIFICATE), "user");
      assertThatThrownBy(() -> connector.fetchLeaderMillis(address, Duration.ofMillis(500)))
          .isInstanceOf(IOException.class);
      try (Socket socket = paused.accept()) {
        socket.setSoTimeout(5000);
        assertThat(socket.getInputStream().readAllBytes()).isNotEmpty();
      }
    }
  }

  @Test
  void reportsNotFoundAfterRetryWithOneRequestId() throws IOException {
    List<String> requestIds = new CopyOnWriteArrayList<>();
    try (StubNode node =
        new StubNode(
            exchange -> {
              requestIds.add(exchange.getRequestHeaders().getFirst("Deltaspan-Request-Id"));
              StubNode.sendError(
                  exchange, requestIds.size() == 1 ? ErrorCode.UNAVAILABLE : ErrorCode.NOT_FOUND);
            })) {
      DeltaspanClient client = StubNode.createClient(node.getAddress());
      assertFailure(ErrorCode.NOT_FOUND, () -> client.deleteJob("job-1"));
      assertFailure(ErrorCode.NOT_FOUND, () -> client.deleteJob("job-1"));
      assertThat(requestIds).hasSize(3).doesNotContainNull();
      assertThat(requestIds.get(1)).isEqualTo(requestIds.get(0)).isNotEqualTo(requestIds.get(2));
    }
  }

  @Test
  void reportsLongOutageOnce() throws IOException {
    List<String> messages = new CopyOnWriteArrayList<>();
    AtomicInteger requestsAfterReport = new AtomicInteger();
    try (StubNode node =
        new StubNode(
            exchange -> {
              if (messages.isEmpty() || requestsAfterReport.incrementAndGet() < 2) {
                StubNode.sendError(exchange, ErrorCode.UNAVAILABLE);
              } else {
                StubNode.sendJson(exchange, 200, List.of());
              }
            })) {
      StubNode.createClient(node.getAddress()).setRetryListener(messages::add).listJobs();
      assertThat(messages)
          .containsExactly("the cluster is unavailable: stub error; retrying for up to 60 s");
    }
  }
}
