package io.deltaspan.server.http;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.deltaspan.api.ErrorResponse;
import io.deltaspan.api.UploadedChunk;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.transport.ClusterCredentials;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves routes over HTTP or HTTPS: authentication, dispatch and error responses. */
public final class ApiServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);
  private static final int BACKLOG = 1024;
  private static final String RETRY_AFTER_SECONDS = "5";

  static {
    // The JDK's server reads its limits from system properties, once.
    Map.of(
            "sun.net.httpserver.nodelay", "true",
            "sun.net.httpserver.maxReqTime", "600",
            "sun.net.httpserver.drainAmount", Integer.toString(UploadedChunk.MAX_SIZE_BYTES),
            "jdk.httpserver.maxConnections", "2000")
        .forEach(System.getProperties()::putIfAbsent);
  }

  private final HttpServer server;
  private final List<Route> routes;
  private final byte[] authorization;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("http-", 0).daemon().factory());

  public ApiServer(
      InetSocketAddress address, ClusterCredentials credentials, boolean tls, List<Route> routes)
      throws IOException {
    this.routes = routes;
    authorization = ("Bearer " + credentials.clientToken()).getBytes(StandardCharsets.UTF_8);
    server = tls ? HttpsServer.create(address, BACKLOG) : HttpServer.create(address, BACKLOG);
    if (server instanceof HttpsServer secure) {
      secure.setHttpsConfigurator(new HttpsConfigurator(credentials.createServerSslContext()));
    }
    server.setExecutor(threads);
    server.createContext("/", this::handleExchange);
    server.start();
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try {
      Object response = dispatchRequest(exchange);
      if (response instanceof Route.CsvBody body) {
        body.writeTo(openCsvStream(exchange));
        startCsvResponse(exchange);
      } else if (response.equals(Route.NO_CONTENT)) {
        exchange.sendResponseHeaders(204, -1);
      } else {
        sendJson(exchange, 200, response);
      }
    } catch (RuntimeException | OutOfMemoryError failure) {
      sendError(exchange, failure);
    }
    exchange.close();
  }

  private Object dispatchRequest(HttpExchange exchange) throws IOException {
    String path = String.valueOf(exchange.getRequestURI().getPath());
    String header = String.valueOf(exchange.getRequestHeaders().getFirst("Authorization"));
    if (!path.equals(ApiRoutes.HEALTH_PATH)
        && !MessageDigest.isEqual(authorization, header.getBytes(StandardCharsets.UTF_8))) {
      throw new DeltaspanException(
          ErrorCode.UNAUTHORIZED, "the request lacks this cluster's token");
    }
    for (Route route : routes) {
      Matcher match = route.path().matcher(path);
      if (route.method().equals(exchange.getRequestMethod()) && match.matches()) {
        return route.handler().handleRequest(new ApiRequest(exchange, match));
      }
    }
    throw new DeltaspanException(
        ErrorCode.NOT_FOUND, "no route for " + exchange.getRequestMethod() + " " + path);
  }

  private static void sendError(HttpExchange exchange, Throwable failure) throws IOException {
    DeltaspanException error =
        failure instanceof OutOfMemoryError
            ? new DeltaspanException(ErrorCode.BUSY, "this node is short of memory; retry later")
            : DeltaspanException.from(failure);
    if (error.getCode() == ErrorCode.INTERNAL && !(failure instanceof UncheckedIOException)) {
      LOG.error("{} failed", exchange.getRequestURI(), failure);
    }
    if (exchange.getResponseCode() >= 0) {
      // The server then closes the connection without the final chunk.
      throw new IOException("the response failed after its headers", failure);
    }
    if (error.getCode() == ErrorCode.BUSY) {
      exchange.getResponseHeaders().set("Retry-After", RETRY_AFTER_SECONDS);
    }
    sendJson(
        exchange,
        error.getCode().getHttpStatus(),
        new ErrorResponse(error.getCode(), error.getMessage()));
  }

  private static void sendJson(HttpExchange exchange, int status, Object value) throws IOException {
    byte[] body = Json.encode(value);
    exchange.getResponseHeaders().set("Content-Type", "application/json");
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
  }

  /** Delays the headers until the first write, so that an early failure gets its own status. */
  private static OutputStream openCsvStream(HttpExchange exchange) {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        startCsvResponse(exchange);
        exchange.getResponseBody().write(bytes, offset, length);
      }
    };
  }

  private static void startCsvResponse(HttpExchange exchange) throws IOException {
    if (exchange.getResponseCode() < 0) {
      exchange.getResponseHeaders().set("Content-Type", "text/csv; charset=utf-8");
      exchange.sendResponseHeaders(200, 0);
    }
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }
}
