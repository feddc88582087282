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
import io.deltaspan.server.auth.Authenticator;
import io.deltaspan.server.metrics.NodeMetrics;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves routes over HTTP or HTTPS: authentication, dispatch and error responses. */
public final class ApiServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);
  private static final int BACKLOG = 1024;
  private static final String MAX_CONNECTION_COUNT = "2000";
  private static final int NO_BODY = -1;
  private static final String RETRY_AFTER_SECONDS = "5";

  /** A browser runs only the dashboard's own files, and stores no response. */
  private static final Map<String, String> SECURITY_HEADERS =
      Map.of(
          "Content-Security-Policy",
              "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
          "X-Content-Type-Options", "nosniff",
          "Cache-Control", "no-store");

  static {
    // The JDK's server reads its limits from system properties, once.
    Map.of(
            "sun.net.httpserver.nodelay",
            "true",
            "sun.net.httpserver.maxReqTime",
            "600",
            "sun.net.httpserver.drainAmount",
            Integer.toString(UploadedChunk.MAX_SIZE_BYTES),
            "jdk.httpserver.maxConnections",
            MAX_CONNECTION_COUNT,
            // Above this count, the server closes a kept-alive connection without announcing it.
            "sun.net.httpserver.maxIdleConnections",
            MAX_CONNECTION_COUNT)
        .forEach(System.getProperties()::putIfAbsent);
  }

  private final HttpServer server;
  private final List<Route> routes;
  private final Authenticator authenticator;
  private final NodeMetrics metrics;
  private final Duration writeTimeout;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("http-", 0).daemon().factory());

  /**
   * Serves HTTPS if there is a {@code tlsContext}.
   *
   * @param writeTimeout how long a client may block one write of a streamed response
   */
  public ApiServer(
      InetSocketAddress address,
      @Nullable SSLContext tlsContext,
      Authenticator authenticator,
      NodeMetrics metrics,
      List<Route> routes,
      Duration writeTimeout)
      throws IOException {
    this.writeTimeout = writeTimeout;
    this.routes = routes;
    this.authenticator = authenticator;
    this.metrics = metrics;
    if (tlsContext == null) {
      server = HttpServer.create(address, BACKLOG);
    } else {
      HttpsServer secure = HttpsServer.create(address, BACKLOG);
      secure.setHttpsConfigurator(new HttpsConfigurator(tlsContext));
      server = secure;
    }
    server.setExecutor(threads);
    server.createContext("/", this::handleExchange);
    server.start();
  }

  int getPort() {
    return server.getAddress().getPort();
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    SECURITY_HEADERS.forEach(exchange.getResponseHeaders()::set);
    String path = String.valueOf(exchange.getRequestURI().getPath());
    String method = isHeadRequest(exchange) ? "GET" : exchange.getRequestMethod();
    List<String> otherMethods = new ArrayList<>();
    for (Route route : routes) {
      Matcher match = route.path().matcher(path);
      if (!match.matches()) {
        continue;
      }
      if (route.method().equals(method)) {
        long startNanos = System.nanoTime();
        try {
          serveRequest(route, new ApiRequest(exchange, match, authenticator));
        } finally {
          metrics.recordRequest(
              route.getName(), exchange.getResponseCode(), System.nanoTime() - startNanos);
        }
        return;
      }
      otherMethods.add(route.method());
    }
    String hint =
        otherMethods.isEmpty() ? "" : "; the path takes " + String.join(" or ", otherMethods);
    sendError(
        exchange,
        new DeltaspanException(ErrorCode.NOT_FOUND, "no route for " + method + " " + path + hint));
    exchange.close();
  }

  private static boolean isHeadRequest(HttpExchange exchange) {
    return exchange.getRequestMethod().equals("HEAD");
  }

  private void serveRequest(Route route, ApiRequest request) throws IOException {
    HttpExchange exchange = request.exchange();
    try {
      request.checkAccess(route.access());
      Object response = route.handler().handleRequest(request);
      if (response instanceof Route.StreamedBody body) {
        body.writeTo((contentType, sizeBytes) -> openStream(exchange, contentType, sizeBytes));
      } else if (response instanceof Route.Content content) {
        sendContent(exchange, 200, content);
      } else if (response.equals(Route.NO_CONTENT)) {
        exchange.sendResponseHeaders(204, NO_BODY);
      } else {
        sendJson(exchange, 200, response);
      }
    } catch (RuntimeException | OutOfMemoryError failure) {
      sendError(exchange, failure);
    }
    exchange.close();
  }

  private OutputStream openStream(HttpExchange exchange, String contentType, long sizeBytes)
      throws IOException {
    if (sizeBytes == 0 && exchange.getProtocol().equalsIgnoreCase("HTTP/1.0")) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "this request needs HTTP/1.1, since HTTP/1.0 cannot tell a truncated response from a whole one; in nginx, set proxy_http_version 1.1");
    }
    exchange.getResponseHeaders().set("Content-Type", contentType);
    exchange.sendResponseHeaders(200, sizeBytes);
    return new TimeoutOutputStream(exchange.getResponseBody(), writeTimeout);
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
    } else if (error.getCode() == ErrorCode.UNAUTHORIZED) {
      exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
    }
    sendJson(
        exchange,
        error.getCode().getHttpStatus(),
        new ErrorResponse(error.getCode(), error.getMessage()));
  }

  private static void sendJson(HttpExchange exchange, int status, Object value) throws IOException {
    sendContent(exchange, status, new Route.Content("application/json", Json.encode(value)));
  }

  private static void sendContent(HttpExchange exchange, int status, Route.Content content)
      throws IOException {
    exchange.getResponseHeaders().set("Content-Type", content.contentType());
    if (isHeadRequest(exchange)) {
      exchange.sendResponseHeaders(status, NO_BODY);
    } else {
      exchange.sendResponseHeaders(status, content.body().length);
      exchange.getResponseBody().write(content.body());
    }
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }
}
