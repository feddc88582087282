package io.deltaspan.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.BodyLimit;
import io.deltaspan.api.ResponseEvent;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.control.ClusterAffiliation;
import io.deltaspan.server.auth.Authenticator;
import io.deltaspan.server.metrics.NodeMetrics;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Heartbeats, late errors and the end of abandoned work, on a raw socket. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LongReadTest {
  private static final ClusterCredentials CREDENTIALS = ClusterCredentials.generate();
  private static final String LAST_CHUNK = "\r\n0\r\n\r\n";

  private final CountDownLatch started = new CountDownLatch(1);
  private final CompletableFuture<Object> response = new CompletableFuture<>();
  private final CompletableFuture<Boolean> wasInterrupted = new CompletableFuture<>();
  private final AtomicLong exhaustionCount = new AtomicLong(7);
  private final AtomicBoolean isReclaiming = new AtomicBoolean();
  private final Socket socket = new Socket();
  private HttpListener server;

  @BeforeEach
  void startServer() throws IOException {
    Route route =
        Route.declarePublic("GET /read", "", "").withSupervision().serve(this::awaitResponse);
    server =
        new HttpListener(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            null,
            new HttpListener.Limits(1, 8, Duration.ofMinutes(5), Duration.ofMinutes(5)),
            new ApiServer(
                List.of(
                    route,
                    Route.declarePublic("POST /count", "", "")
                        .serveBytes(BodyLimit.FILES, LongReadTest::countBodyBytes),
                    Route.declarePublic("GET /change", "", "")
                        .withHeartbeats()
                        .serve(this::awaitResponse)),
                new Authenticator(null, CREDENTIALS),
                new NodeMetrics(null),
                () -> ClusterAffiliation.NONE,
                (_, _, _) -> {},
                64 << 20,
                exhaustionCount::get));
  }

  private Object awaitResponse(ApiRequest request) {
    request.getLongRead().setProgress(0.25);
    request.getLongRead().setReclaimCheck(isReclaiming::get);
    started.countDown();
    try {
      return Futures.awaitResult(response);
    } finally {
      wasInterrupted.complete(Thread.currentThread().isInterrupted());
    }
  }

  /** Starts to read once the connection's queue is full and the client has closed its output. */
  private static Object countBodyBytes(ApiRequest request) throws IOException {
    LockSupport.parkNanos(Duration.ofMillis(300).toNanos());
    return "read " + request.getBody().readAllBytes().length + " ".repeat(16 << 20);
  }

  @AfterEach
  void stopServer() throws IOException {
    socket.close();
    server.close();
  }

  private void sendRequest(boolean acceptsEvents) throws IOException, InterruptedException {
    sendRequest("/read", acceptsEvents);
  }

  private void sendRequest(String path, boolean acceptsEvents)
      throws IOException, InterruptedException {
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), server.getPort()));
    String head =
        "GET %s HTTP/1.1\r\nConnection: close\r\nAccept: %s*/*\r\n\r\n"
            .formatted(path, acceptsEvents ? ResponseEvent.CONTENT_TYPE + ", " : "");
    socket.getOutputStream().write(head.getBytes(StandardCharsets.US_ASCII));
    started.await();
  }

  private String readUntil(String suffix) throws IOException {
    StringBuilder text = new StringBuilder();
    while (!text.toString().endsWith(suffix)) {
      int value = socket.getInputStream().read();
      assertThat(value).as("the byte after %s", text).isNotNegative();
      text.append((char) value);
    }
    return text.toString();
  }

  private String readAll() throws IOException {
    return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }

  @Test
  void sendsHeartbeatsAndThenTheContent() throws Exception {
    sendRequest(true);
    assertThat(readUntil("{\"progress\":0.25}\n"))
        .startsWith("HTTP/1.1 200")
        .contains("Content-Type: " + ResponseEvent.CONTENT_TYPE);
    readUntil("{\"progress\":0.25}\n");
    response.complete(new Route.Content("text/csv", "rows".getBytes(StandardCharsets.UTF_8)));
    assertThat(readAll())
        .endsWith("{\"content_bytes\":4,\"total_bytes\":4,\"last\":true}\nrows" + LAST_CHUNK);
  }

  @Test
  void keepsTheCodeOfAnErrorAfterContent() throws Exception {
    response.complete(
        new Route.StreamedContent(
            "text/csv",
            output -> {
              output.write(new byte[1 << 20]);
              throw new DeltaspanException(ErrorCode.DATA_LOST, "no copy");
            }));
    sendRequest(true);
    assertThat(readAll())
        .contains("{\"content_bytes\":131072}\n")
        .endsWith("{\"error\":{\"code\":\"DATA_LOST\",\"message\":\"no copy\"}}\n" + LAST_CHUNK);
  }

  @Test
  void refusesAReadWhoseMemoryAJobReclaims() throws Exception {
    sendRequest(false);
    isReclaiming.set(true);
    assertThat(readAll()).startsWith("HTTP/1.1 429").contains("a job needs this node's memory");
  }

  @Test
  void endsASlowDownloadWhoseMemoryAJobReclaims() throws Exception {
    CountDownLatch ended = new CountDownLatch(1);
    response.complete(
        new Route.StreamedContent(
            "text/csv",
            output -> {
              try {
                while (true) {
                  output.write(new byte[1 << 20]);
                }
              } finally {
                ended.countDown();
              }
            }));
    sendRequest(true);
    readUntil("content_bytes");
    isReclaiming.set(true);
    assertThat(ended.await(30, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void letsAChangeRunToItsOutcome() throws Exception {
    sendRequest("/change", true);
    exhaustionCount.incrementAndGet();
    readUntil("{\"progress\":0.25}\n");
    readUntil("{\"progress\":0.25}\n");
    response.complete("done");
    assertThat(readAll()).endsWith("\"done\"" + LAST_CHUNK);
    assertThat(wasInterrupted.get()).isFalse();
  }

  @Test
  void answersAPlainClientThatHasOnlyClosedItsOutput() throws Exception {
    sendRequest(false);
    socket.shutdownOutput();
    for (int count = 0; count < 3; count++) {
      assertThat(readUntil("\r\n\r\n")).isEqualTo("HTTP/1.1 100 Continue\r\n\r\n");
    }
    response.completeExceptionally(new DeltaspanException(ErrorCode.DATA_LOST, "no copy"));
    assertThat(readAll())
        .contains("HTTP/1.1 500")
        .endsWith("\r\n\r\n{\"code\":\"DATA_LOST\",\"message\":\"no copy\"}");
  }

  @ParameterizedTest
  @ValueSource(ints = {6_000, 300_000, 600_000})
  void readsTheWholeBodyOfAClientThatHasClosedItsOutput(int sizeBytes) throws Exception {
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), server.getPort()));
    String head = "POST /count HTTP/1.1\r\nContent-Length: %d\r\n\r\n".formatted(sizeBytes);
    socket.getOutputStream().write(head.getBytes(StandardCharsets.US_ASCII));
    socket.getOutputStream().write(new byte[sizeBytes]);
    socket.shutdownOutput();
    String text = readAll();
    assertThat(text.substring(0, Math.min(text.length(), 1000))).contains("read " + sizeBytes);
    assertThat(text.endsWith(LAST_CHUNK)).as("the response is complete").isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void interruptsTheRequestOfAClientThatHasGone(boolean acceptsEvents) throws Exception {
    sendRequest(acceptsEvents);
    socket.close();
    assertThat(wasInterrupted.get()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsTheRequestWhenTheHeapIsExhausted(boolean acceptsEvents) throws Exception {
    sendRequest(acceptsEvents);
    exhaustionCount.incrementAndGet();
    assertThat(readAll())
        .contains("\"code\":\"BUSY\"", acceptsEvents ? "\"heap_exhausted\":true" : "HTTP/1.1 429");
    assertThat(wasInterrupted.get()).isTrue();
  }
}
