package io.deltaspan.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.BodyLimit;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Role;
import io.deltaspan.control.ClusterAffiliation;
import io.deltaspan.server.auth.Authenticator;
import io.deltaspan.server.metrics.NodeMetrics;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.channels.ClosedChannelException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The protocol and its limits on a raw socket, with routes that echo their input. */
@Timeout(60)
class ApiServerTest {
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(2);
  private static final int REQUEST_LIMIT = 8;
  private static final ClusterCredentials CREDENTIALS = ClusterCredentials.generate();

  private final CompletableFuture<IOException> writeFailure = new CompletableFuture<>();
  private final Semaphore heldRequests = new Semaphore(0);
  private final CompletableFuture<String> heldResponse = new CompletableFuture<>();
  private final List<Socket> sockets = new ArrayList<>();
  private HttpListener server;

  @BeforeEach
  void startServer() throws IOException {
    startServer(Duration.ofMinutes(5));
  }

  private void startServer(Duration readTimeout) throws IOException {
    Route.ContentWriter endlessBody =
        output -> {
          try {
            while (true) {
              output.write(new byte[1 << 16]);
            }
          } catch (IOException failure) {
            writeFailure.complete(failure);
            throw failure;
          }
        };
    Route.ContentWriter failingBody =
        output -> {
          output.write(new byte[1 << 20]);
          throw new DeltaspanException(ErrorCode.UNAVAILABLE, "no replica");
        };
    List<Route> routes =
        List.of(
            declareRoute("GET /query").serve(request -> request.getQueryParameter("id")),
            declareRoute("GET /active")
                .serve(
                    request ->
                        request
                            .getOpenExchanges()
                            .isRequestActive(request.getQueryParameter("id"), false)),
            declareRoute("POST /export")
                .serveJson(ExportRequest.class, BodyLimit.TARGETS, (_, body) -> body),
            declareRoute("POST /load")
                .serveJson(LoadRequest.class, BodyLimit.FILES, (_, body) -> body),
            Route.declare(Role.READER, "POST /private", "", "")
                .serveJson(ExportRequest.class, BodyLimit.TARGETS, (_, body) -> body),
            declareRoute("POST /held")
                .serveJson(ExportRequest.class, BodyLimit.TARGETS, (_, _) -> holdRequest()),
            declareRoute("POST /count")
                .serveBytes(BodyLimit.SMALL, request -> request.getBody().readAllBytes().length),
            declareRoute("GET /list")
                .serve(request -> streamNumbers(request.getCount("count", 0)).iterator()),
            declareRoute("POST /endless")
                .serve(_ -> new Route.StreamedContent("text/csv", endlessBody)),
            declareRoute("POST /failing")
                .serve(_ -> new Route.StreamedContent("text/csv", failingBody)));
    server =
        new HttpListener(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            null,
            new HttpListener.Limits(1, REQUEST_LIMIT, readTimeout, WRITE_TIMEOUT),
            new ApiServer(
                routes,
                new Authenticator(null, CREDENTIALS),
                new NodeMetrics(null),
                () -> ClusterAffiliation.NONE,
                (_, _, _) -> {},
                64 << 20));
  }

  private static Route.Builder declareRoute(String request) {
    return Route.declarePublic(request, "", "");
  }

  /** Fails after {@code count} numbers. */
  private static Stream<Integer> streamNumbers(int count) {
    return Stream.iterate(
        0,
        number -> {
          if (number == count) {
            throw new DeltaspanException(ErrorCode.UNAVAILABLE, "no leader");
          }
          return number + 1;
        });
  }

  private String holdRequest() {
    heldRequests.release();
    return heldResponse.join();
  }

  @AfterEach
  void stopServer() throws IOException {
    heldResponse.complete("");
    for (Socket socket : sockets) {
      socket.close();
    }
    server.close();
  }

  private Socket sendText(String text) throws IOException {
    sockets.add(new Socket(InetAddress.getLoopbackAddress(), server.getPort()));
    sockets.getLast().getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
    return sockets.getLast();
  }

  private static String formatHead(String requestLine, int bodyBytes) {
    return "%s\r\nHost: test\r\nConnection: close\r\nContent-Length: %d\r\n\r\n"
        .formatted(requestLine, bodyBytes);
  }

  private Socket sendRequest(String requestLine, String body) throws IOException {
    return sendText(formatHead(requestLine, body.length()) + body);
  }

  private static String readAll(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }

  private String fetchResponse(String requestLine, String body) throws IOException {
    try (Socket socket = sendRequest(requestLine, body)) {
      return readAll(socket);
    }
  }

  private static boolean isClosed(Socket socket) throws IOException {
    socket.setSoTimeout(10);
    try {
      return socket.getInputStream().read() < 0;
    } catch (SocketTimeoutException _) {
      return false;
    } catch (SocketException reset) {
      return true;
    }
  }

  private static String formatTargets(int count) {
    return "{\"targets\": [" + "1,".repeat(count - 1) + "1]}";
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "/export | {} {\"targets\": [\"1\"]} | after the JSON object",
        "/export | {\"targets\": [\"1\"], \"targets\": null} | Duplicate field 'targets'",
        "/export | {\"target\": [\"1\"]} | unknown field 'target'; the fields are base, edges_only,",
        "/export | {\"targets\": \"1\"} | field 'targets' must be an array",
        "/export | {\"targets\": [\"1\", [2]]} | field 'targets[1]' must be a string",
        "/export | {\"targets\": | malformed JSON at line 1, column 12",
        "/export | {\"targets\": [null]} | field 'targets[0]' must be a string",
        "/export | null | must be a JSON object",
        "/load | {\"weight_decimals\": 2.9} | field 'weight_decimals' must be an integer",
        "/load | {\"files\": [{\"name\": {}}]} | field 'files[0].name' must be a string",
      })
  void refusesAmbiguousJson(String path, String body, String expectedMessage) throws IOException {
    assertThat(fetchResponse("POST " + path + " HTTP/1.1", body))
        .startsWith("HTTP/1.1 400")
        .contains(expectedMessage)
        .doesNotContain("java.", "io.deltaspan");
  }

  @Test
  void readsANumericIdAsWritten() throws IOException {
    assertThat(fetchResponse("POST /export HTTP/1.1", "{\"targets\": [1.10, 9007199254740993]}"))
        .endsWith("{\"targets\":[\"1.10\",\"9007199254740993\"]}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"K%C3%B6ln+1", "K\u00f6ln%201"})
  void decodesTheQueryAsUtf8(String id) throws IOException {
    assertThat(fetchResponse("GET /query?id=" + id + " HTTP/1.1", "")).endsWith("\"K\u00f6ln 1\"");
  }

  @Test
  void answersHeadLikeGetWithoutABody() throws IOException {
    assertThat(fetchResponse("HEAD /query?id=1 HTTP/1.1", ""))
        .startsWith("HTTP/1.1 200")
        .endsWith("\r\n\r\n");
  }

  @Test
  void namesTheMethodOfAKnownPath() throws IOException {
    assertThat(fetchResponse("GET /export HTTP/1.1", "")).contains("the path takes POST");
  }

  @Test
  void neverEndsAFailedStreamLikeAWholeOne() throws IOException {
    assertThat(fetchResponse("POST /failing HTTP/1.1", ""))
        .containsIgnoringCase("Transfer-Encoding: chunked")
        .doesNotEndWith("\r\n0\r\n\r\n");
    assertThat(fetchResponse("GET /list?count=9 HTTP/1.1", "")).startsWith("HTTP/1.1 503");
    assertThat(fetchResponse("GET /list?count=99999 HTTP/1.1", ""))
        .startsWith("HTTP/1.1 200")
        .doesNotContain("]", "\r\n0\r\n\r\n");
    assertThat(fetchResponse("POST /failing HTTP/1.0", ""))
        .startsWith("HTTP/1.1 400")
        .contains("needs HTTP/1.1");
  }

  @ParameterizedTest
  @CsvSource({"/private, 1000000, 401", "/export, 19000000, 413", "/unknown, 1000000, 404"})
  void refusesBeforeTheBodyArrivesAndStillAcceptsIt(String path, int bodyBytes, int expectedStatus)
      throws IOException {
    String requestLine = "POST " + path + " HTTP/1.1";
    String response =
        readAll(sendText(formatHead(requestLine + "\r\nExpect: 100-continue", bodyBytes)));
    assertThat(response).startsWith("HTTP/1.1 " + expectedStatus);
    assertThat(fetchResponse(requestLine, " ".repeat(bodyBytes))).isEqualTo(response);
  }

  @Test
  void asksForAnAcceptableBody() throws IOException {
    Socket socket = sendText(formatHead("POST /count HTTP/1.1\r\nExpect: 100-continue", 3));
    assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 100");
    socket.getOutputStream().write(new byte[3]);
    assertThat(readAll(socket)).contains("HTTP/1.1 200").endsWith("\r\n3");
  }

  @Test
  void limitsAChunkedBodyAndNeverTakesACutOffOneAsWhole() throws IOException {
    String head = "POST /count HTTP/1.1\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n";
    String chunk = "20000\r\n" + "x".repeat(1 << 17) + "\r\n";
    assertThat(readAll(sendText(head + chunk.repeat(8) + "0\r\n\r\n"))).endsWith("1048576");
    assertThat(readAll(sendText(head + chunk.repeat(9) + "0\r\n\r\n"))).startsWith("HTTP/1.1 413");
    for (String cutOff :
        List.of(
            head + chunk, head + chunk + "zz\r\n", formatHead("POST /count HTTP/1.1", 9) + "x")) {
      Socket socket = sendText(cutOff);
      socket.shutdownOutput();
      assertThat(readAll(socket)).isEmpty();
    }
  }

  @Test
  void answersPipelinedRequestsInOrderAfterAHalfClose() throws IOException {
    Socket socket = sendText("GET /query?id=a HTTP/1.1\r\n\r\nGET /query?id=b;c HTTP/1.1\r\n\r\n");
    socket.shutdownOutput();
    assertThat(readAll(socket)).containsSubsequence("200", "\"a\"", "200", "\"b;c\"");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"nonsense", "GET /query?id=%zz HTTP/1.1", "GET /query HTTP/1.1\r\nno header"})
  void refusesMalformedHttp(String requestLine) throws IOException {
    assertThat(fetchResponse(requestLine, ""))
        .startsWith("HTTP/1.1 400")
        .contains("malformed HTTP");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "POST /cou", "POST /count HTTP/1.1\r\nContent-Length: 9\r\n\r\nx"})
  void closesStalledConnectionsAtTheLimitOrTheTimeout(String prefix) throws IOException {
    Socket first = sendText(prefix);
    while (!isClosed(first)) {
      sendText(prefix);
    }
    String response;
    do {
      // A stalled request counts as running until its thread has begun to wait for the body.
      response = fetchResponse("GET /query?id=1 HTTP/1.1", "");
    } while (response.startsWith("HTTP/1.1 429"));
    assertThat(response).startsWith("HTTP/1.1 200");

    server.close();
    startServer(Duration.ofSeconds(1));
    assertThat(readAll(sendText(prefix))).isEmpty();
  }

  @Test
  void reportsRequestAsActiveUnlessItWaitsForTheClient() throws Exception {
    sendText("POST /held HTTP/1.1\r\nDeltaspan-Request-Id: held\r\n\r\n");
    heldRequests.acquire();
    Socket stalled =
        sendText(
            "POST /count HTTP/1.1\r\nDeltaspan-Request-Id: stalled\r\nExpect: 100-continue\r\nContent-Length: 9\r\n\r\n");
    assertThat(stalled.getInputStream().read()).isEqualTo('H');
    while (!fetchResponse("GET /active?id=stalled HTTP/1.1", "").endsWith("false")) {
      Thread.sleep(100);
    }
    assertThat(fetchResponse("GET /active?id=held HTTP/1.1", "")).endsWith("true");
    assertThat(fetchResponse("GET /active?id=unknown HTTP/1.1", "")).endsWith("false");
  }

  @Test
  void refusesAsBusyBeyondTheRequestLimit() throws Exception {
    for (int count = 0; count < REQUEST_LIMIT; count++) {
      sendRequest("POST /held HTTP/1.1", "");
      heldRequests.acquire();
    }
    assertThat(fetchResponse("GET /query?id=1 HTTP/1.1", ""))
        .startsWith("HTTP/1.1 429")
        .contains("Retry-After: 1", "serving 8 requests");
    heldResponse.complete("done");
    assertThat(readAll(sockets.getFirst())).endsWith("\"done\"");
  }

  /** The node's budget of 64 MiB gives parsed bodies 16 MiB together, and one at most 32 MiB. */
  @Test
  void admitsBodiesByTheirParsedSize() throws Exception {
    assertThat(fetchResponse("POST /export HTTP/1.1", formatTargets(1_000_000)))
        .startsWith("HTTP/1.1 413")
        .contains("this node's limit is 32 MiB");
    assertThat(
            fetchResponse("POST /load HTTP/1.1", "{\"files\": [" + "{},".repeat(300_000) + "{}]}"))
        .startsWith("HTTP/1.1 413");
    Socket held = sendRequest("POST /held HTTP/1.1", formatTargets(300_000));
    heldRequests.acquire();
    assertThat(fetchResponse("POST /held HTTP/1.1", formatTargets(300_000)))
        .startsWith("HTTP/1.1 429");
    assertThat(fetchResponse("POST /export HTTP/1.1", formatTargets(10)))
        .startsWith("HTTP/1.1 200");
    heldResponse.complete("done");
    assertThat(readAll(held)).endsWith("\"done\"");
    assertThat(fetchResponse("POST /held HTTP/1.1", formatTargets(300_000))).endsWith("\"done\"");
  }

  @Test
  void abortsTheResponseToAClientThatStopsReading() throws Exception {
    try (Socket _ = sendRequest("POST /endless HTTP/1.1", "")) {
      assertThat(writeFailure.get(20, TimeUnit.SECONDS)).isInstanceOf(ClosedChannelException.class);
    }
  }
}
