package io.deltaspan.client;

import com.sun.net.httpserver.Filter;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.deltaspan.api.ApiRevision;
import io.deltaspan.api.ErrorResponse;
import io.deltaspan.api.Job;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.common.Priority;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** An HTTP server on loopback that stands in for one node. */
final class StubNode implements AutoCloseable {
  interface Handler {
    void handleRequest(HttpExchange exchange) throws Exception;
  }

  private final HttpServer server;
  private final AtomicInteger nextHealthStatus = new AtomicInteger(200);
  private final ExecutorService executor = Executors.newCachedThreadPool();

  StubNode(Handler handler) throws IOException {
    this(handler, Map::of);
  }

  StubNode(Handler handler, Supplier<Map<String, Long>> health) throws IOException {
    this(handler, health, _ -> true);
  }

  /** Only the responses for paths that match {@code sendsRevision} have the revision header. */
  StubNode(Handler handler, Supplier<Map<String, Long>> health, Predicate<String> sendsRevision)
      throws IOException {
    Filter revision =
        Filter.beforeHandler(
            "adds the revision",
            exchange -> {
              if (sendsRevision.test(exchange.getRequestURI().getPath())) {
                exchange
                    .getResponseHeaders()
                    .set(ApiRevision.HEADER, String.valueOf(ApiRevision.CURRENT));
              }
            });
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.setExecutor(executor);
    server
        .createContext(
            "/v1/health",
            exchange -> sendJson(exchange, nextHealthStatus.getAndSet(200), health.get()))
        .getFilters()
        .add(revision);
    server
        .createContext(
            "/",
            exchange -> {
              try {
                handler.handleRequest(exchange);
              } catch (Exception failure) {
                throw new IOException("closes the connection", failure);
              }
            })
        .getFilters()
        .add(revision);
    server.start();
  }

  void setNextHealthStatus(int status) {
    nextHealthStatus.set(status);
  }

  String getAddress() {
    return "127.0.0.1:" + server.getAddress().getPort();
  }

  static void sendJson(HttpExchange exchange, int status, Object value) throws IOException {
    byte[] body = Json.encode(value);
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }

  static void sendError(HttpExchange exchange, ErrorCode code) throws IOException {
    sendJson(exchange, code.getHttpStatus(), new ErrorResponse(code, "stub error"));
  }

  static Job createJob(String state, ErrorCode errorCode) {
    ErrorResponse error = errorCode == null ? null : new ErrorResponse(errorCode, "stub error");
    return new Job(
        "job-1",
        "load",
        state,
        "graph",
        null,
        "user",
        Priority.NORMAL,
        "",
        null,
        null,
        null,
        error,
        null,
        null,
        List.of());
  }

  static DeltaspanClient createClient(String... addresses) {
    return new DeltaspanClient(new ClientConfig(List.of(addresses), "token", null));
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
  }
}
