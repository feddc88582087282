package io.deltaspan.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.server.metrics.NodeMetrics;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.ClosedChannelException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The protocol on a raw socket, with routes that echo their input. */
@Timeout(60)
class ApiServerTest {
  private static final Duration WRITE_TIMEOUT = Duration.ofMillis(200);

  private final CompletableFuture<IOException> writeFailure = new CompletableFuture<>();
  private ApiServer server;

  @BeforeEach
  void startServer() throws IOException {
    Route.StreamedBody endlessBody =
        response -> {
          OutputStream output = response.openResponse("text/csv", 0);
          try {
            while (true) {
              output.write(new byte[1 << 16]);
            }
          } catch (IOException failure) {
            writeFailure.complete(failure);
            throw failure;
          }
        };
    Route.StreamedBody failingBody =
        response -> {
          response.openResponse("text/csv", 0).write(new byte[1 << 16]);
          throw new DeltaspanException(ErrorCode.UNAVAILABLE, "no replica");
        };
    List<Route> routes =
        Stream.of(
                Route.create("GET", "/query", request -> request.getQueryParameter("id")),
                Route.create("POST", "/export", request -> request.readJson(ExportRequest.class)),
                Route.create("POST", "/load", request -> request.readJson(LoadRequest.class)),
                Route.create("POST", "/endless", _ -> endlessBody),
                Route.create("POST", "/failing", _ -> failingBody))
            .map(route -> route.withAccess(Route.Access.PUBLIC))
            .toList();
    server =
        new ApiServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            null,
            null,
            new NodeMetrics(null),
            routes,
            WRITE_TIMEOUT);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  private Socket sendRequest(String requestLine, String body) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
    String request =
        "%s\r\nHost: test\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(requestLine, body.length(), body);
    socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
    return socket;
  }

  private String fetchResponse(String requestLine, String body) throws IOException {
    try (Socket socket = sendRequest(requestLine, body)) {
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "/export | {} {\"targets\": [\"1\"]} | after the JSON object",
        "/export | {\"targets\": [\"1\"], \"targets\": null} | Duplicate field 'targets'",
        "/export | {\"target\": [\"1\"]} | unknown field 'target'; the fields are format, max_distance,",
        "/export | {\"targets\": \"1\"} | field 'targets' must be an array",
        "/export | {\"targets\": [\"1\", [2]]} | field 'targets[1]' must be a string",
        "/export | {\"targets\": | malformed JSON at line 1, column 12",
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
    assertThat(fetchResponse("POST /failing HTTP/1.0", ""))
        .startsWith("HTTP/1.1 400")
        .contains("needs HTTP/1.1");
  }

  @Test
  void abortsTheResponseToAClientThatStopsReading() throws Exception {
    try (Socket _ = sendRequest("POST /endless HTTP/1.1", "")) {
      assertThat(writeFailure.get(20, TimeUnit.SECONDS)).isInstanceOf(ClosedChannelException.class);
    }
  }
}
