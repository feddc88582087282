package io.deltaspan.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import io.deltaspan.api.ErrorResponse;
import io.deltaspan.api.FlowRequest;
import io.deltaspan.api.ResponseEvent;
import io.deltaspan.common.ErrorCode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;

/** Responses whose status precedes their outcome. */
class ResponseEventsTest {
  private final AtomicInteger requestCount = new AtomicInteger();
  private final List<String> reports = new CopyOnWriteArrayList<>();

  private String contentType = ResponseEvent.CONTENT_TYPE;

  private OutputStream startEvents(HttpExchange exchange) throws IOException {
    requestCount.incrementAndGet();
    assertThat(exchange.getRequestHeaders().getFirst("Accept"))
        .contains(ResponseEvent.CONTENT_TYPE);
    exchange.getRequestBody().readAllBytes();
    exchange.getResponseHeaders().set("Content-Type", contentType);
    exchange.sendResponseHeaders(200, 0);
    OutputStream output = exchange.getResponseBody();
    output.write(ResponseEvent.ofProgress(0.5).encodeLine());
    output.write(ResponseEvent.ofNote("skipped").encodeLine());
    output.write(ResponseEvent.ofContent(2, 4L, false).encodeLine());
    output.write(new byte[] {'a', '\n'});
    return output;
  }

  private static void writeLastPart(OutputStream output) throws IOException {
    output.write(ResponseEvent.ofContent(2, 4L, true).encodeLine());
    output.write(new byte[] {'b', '\n'});
  }

  private static void writeError(OutputStream output, ErrorCode code, boolean isHeapExhausted)
      throws IOException {
    output.write(
        ResponseEvent.ofError(new ErrorResponse(code, "late"), isHeapExhausted).encodeLine());
  }

  private String exportFlows(StubNode node) throws IOException {
    ByteArrayOutputStream table = new ByteArrayOutputStream();
    ProgressListener listener =
        new ProgressListener() {
          @Override
          public void reportProgress(String phase, double fraction) {
            reports.add(phase + " " + fraction);
          }

          @Override
          public void reportNote(String note) {
            reports.add(note);
          }
        };
    StubNode.createClient(node.getAddress())
        .exportFlows("job-1", new FlowRequest("demands", "csv"), new byte[1], table, listener);
    return table.toString(StandardCharsets.UTF_8);
  }

  private static FailoverTransport createTransport(StubNode node) {
    return new FailoverTransport(
        new ClientConfig(List.of(node.getAddress()), "token", null), Duration.ZERO, "user");
  }

  /** Without a code, the first response ends before its last event. */
  @ParameterizedTest
  @NullSource
  @EnumSource(names = {"BUSY", "UNAVAILABLE"})
  void repeatsARequestAfterATransientError(ErrorCode code) throws IOException {
    StubNode.Handler handler =
        exchange -> {
          try (OutputStream output = startEvents(exchange)) {
            if (requestCount.get() > 1) {
              writeLastPart(output);
            } else if (code != null) {
              writeError(output, code, false);
            }
          }
        };
    try (StubNode node = new StubNode(handler)) {
      assertThat(exportFlows(node)).isEqualTo("a\nb\n");
      assertThat(reports).contains("flows 0.5").containsOnlyOnce("skipped");
    }
  }

  @ParameterizedTest
  @CsvSource({"DATA_LOST, false, DATA_LOST, 1", "BUSY, true, INSUFFICIENT_CAPACITY, 2"})
  void endsAtAFinalErrorOrTheSecondExhaustedHeap(
      ErrorCode code, boolean isHeapExhausted, ErrorCode expectedCode, int expectedRequestCount)
      throws IOException {
    StubNode.Handler handler =
        exchange -> {
          try (OutputStream output = startEvents(exchange)) {
            writeError(output, code, isHeapExhausted);
          }
        };
    try (StubNode node = new StubNode(handler)) {
      assertThatThrownBy(() -> exportFlows(node)).hasFieldOrPropertyWithValue("code", expectedCode);
      assertThat(requestCount).hasValue(expectedRequestCount);
    }
  }

  @Test
  void streamsALargeFileOfDemandsAgainAfterBusy(@TempDir Path directory) throws IOException {
    Path demands = Files.write(directory.resolve("demands"), new byte[9 << 20]);
    StubNode.Handler handler =
        exchange -> {
          reports.add("bytes: " + exchange.getRequestBody().readAllBytes().length);
          if (reports.size() == 1) {
            StubNode.sendError(exchange, ErrorCode.BUSY);
          } else {
            StubNode.sendJson(exchange, 200, 7);
          }
        };
    try (StubNode node = new StubNode(handler)) {
      ByteArrayOutputStream table = new ByteArrayOutputStream();
      StubNode.createClient(node.getAddress())
          .exportFlows("job-1", new FlowRequest("", "csv"), demands, table, ProgressListener.NONE);
      assertThat(table.toString(StandardCharsets.UTF_8)).isEqualTo("7");
      assertThat(reports).containsExactly("bytes: 9437184", "bytes: 9437184");
    }
  }

  /** The second attempt outlasts both the retry timeout and the probe of a silent node. */
  @Test
  void doesNotCountALongAttemptAsAnOutage() throws IOException {
    StubNode.Handler handler =
        exchange -> {
          try (OutputStream output = startEvents(exchange)) {
            for (int count = 0; requestCount.get() == 2 && count < 24; count++) {
              output.write(ResponseEvent.ofProgress(0).encodeLine());
              output.flush();
              Thread.sleep(500);
            }
            if (requestCount.get() > 2) {
              writeLastPart(output);
            }
          }
        };
    try (StubNode node = new StubNode(handler)) {
      ClientConfig config = new ClientConfig(List.of(node.getAddress()), "token", null);
      HttpCall<byte[]> call = HttpCall.createEmpty("GET", "/v1/plan");
      assertThat(new FailoverTransport(config, Duration.ofSeconds(10), "user").send(call))
          .hasSize(4);
    }
  }

  @Test
  void restartsTheRetryTimeoutOnlyAtTheFirstSlowRefusal() throws InterruptedException {
    FailedAttempts attempts = new FailedAttempts();
    Duration timeout = Duration.ofMillis(1);
    attempts.recordLongAttempt(true);
    assertThat(attempts.hasLasted(Duration.ofMinutes(1))).isFalse();
    Thread.sleep(timeout.multipliedBy(2));
    attempts.recordLongAttempt(true);
    assertThat(attempts.hasLasted(timeout)).isTrue();
  }

  @Test
  void readsEventsWhoseContentTypeHasAParameter() throws IOException {
    contentType += "; charset=utf-8";
    StubNode.Handler handler =
        exchange -> {
          try (OutputStream output = startEvents(exchange)) {
            writeLastPart(output);
          }
        };
    try (StubNode node = new StubNode(handler)) {
      assertThat(exportFlows(node)).isEqualTo("a\nb\n");
    }
  }

  @Test
  void doesNotBlameANodeForTheClientsHeap() throws IOException {
    try (StubNode node = new StubNode(exchange -> StubNode.sendJson(exchange, 200, 7))) {
      HttpCall.ResponseReader<String> reader =
          _ -> {
            throw new OutOfMemoryError();
          };
      HttpCall<String> call =
          new HttpCall<>("GET", "/v1/piece", null, null, HttpCall.DATA_TIMEOUT, reader);
      assertThatThrownBy(() -> createTransport(node).send(call))
          .hasMessage("this client ran out of memory");
    }
  }

  @Test
  void readsASlowPiece() throws IOException {
    StubNode.Handler handler =
        exchange -> {
          try (OutputStream output = startEvents(exchange)) {
            writeLastPart(output);
          }
        };
    try (StubNode node = new StubNode(handler)) {
      PieceReader.Piece piece =
          createTransport(node)
              .send(
                  new HttpCall<>(
                      "GET", "/v1/piece", null, null, HttpCall.DATA_TIMEOUT, new PieceReader()));
      assertThat(new String(piece.buffer(), 0, piece.sizeBytes(), StandardCharsets.UTF_8))
          .isEqualTo("a\nb\n");
    }
  }

  @Test
  void doesNotCallANodeUnreachableThatAnswersProbes() throws IOException {
    try (StubNode node = new StubNode(_ -> new CountDownLatch(1).await())) {
      HttpCall<String> call =
          new HttpCall<>("GET", "/v1/jobs", null, null, Duration.ofSeconds(5), _ -> "");
      assertThatThrownBy(() -> createTransport(node).send(call))
          .hasMessageContaining("is running, but did not answer this request in time");
    }
  }
}
