package io.deltaspan.system;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.deltaspan.api.ApiRevision;
import io.deltaspan.api.ErrorResponse;
import io.deltaspan.client.ClientConfig;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Forwards a client's requests to one node, and intercepts the first that matches a pattern. */
final class InterceptingProxy implements AutoCloseable {
  /** Returns whether the request is forwarded; if not, the client gets {@code UNAVAILABLE}. */
  private interface Interceptor {
    boolean interceptRequest(HttpRequest request) throws IOException, InterruptedException;
  }

  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final AtomicReference<Interceptor> interceptor = new AtomicReference<>();
  private final HttpServer server;
  private final String nodeAddress;
  private final Path configFile;
  private volatile Pattern requestLine = Pattern.compile("");
  private volatile HttpRequest delayedRequest;

  InterceptingProxy(ProcessCluster cluster, String token) throws IOException {
    nodeAddress = cluster.getClientConfig().addresses().getFirst();
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.setExecutor(executor);
    server.createContext("/", this::handleExchange);
    server.start();
    configFile = cluster.writeFile("");
    new ClientConfig(List.of("127.0.0.1:" + server.getAddress().getPort()), token, null)
        .write(configFile);
  }

  Path getConfigFile() {
    return configFile;
  }

  /** Runs a command whose only address is this proxy. */
  CommandResult run(Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--config", configFile)).toArray());
  }

  /** Returns a client whose only address is this proxy. */
  DeltaspanClient createClient(Duration retryTimeout) {
    return new DeltaspanClient(ClientConfig.read(configFile), retryTimeout);
  }

  /** Sends a request whose only header is the token, and returns the status of its response. */
  int sendPlainRequest(String method, String path) throws IOException, InterruptedException {
    ClientConfig config = ClientConfig.read(configFile);
    return sendRequest(
            HttpRequest.newBuilder(URI.create("http://" + config.addresses().getFirst() + path))
                .method(method, HttpRequest.BodyPublishers.noBody())
                .header("Authorization", "Bearer " + config.token())
                .build())
        .statusCode();
  }

  /** Holds the next matching request back, as a paused node would. */
  void delayRequest(String pattern) {
    delayedRequest = null;
    setInterceptor(
        pattern,
        request -> {
          delayedRequest = request;
          return false;
        });
  }

  /** Lets the node execute the request that {@link #delayRequest} has held back. */
  void sendDelayedRequest() throws IOException, InterruptedException {
    sendRequest(delayedRequest);
  }

  /** Lets the node execute the next matching request, and discards the response. */
  void dropResponse(String pattern) {
    dropResponse(pattern, _ -> {});
  }

  /** {@code action} gets the discarded body before the client can retry. */
  void dropResponse(String pattern, Consumer<byte[]> action) {
    setInterceptor(
        pattern,
        request -> {
          action.accept(sendRequest(request).body());
          return false;
        });
  }

  void runBeforeRequest(String pattern, Runnable action) {
    setInterceptor(
        pattern,
        _ -> {
          action.run();
          return true;
        });
  }

  private void setInterceptor(String pattern, Interceptor next) {
    requestLine = Pattern.compile(pattern);
    interceptor.set(next);
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(URI.create("http://" + nodeAddress + exchange.getRequestURI()))
            .method(
                exchange.getRequestMethod(),
                HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()));
    exchange.getRequestHeaders().entrySet().stream()
        .filter(header -> header.getKey().matches("Authorization|Idempotency.*|Deltaspan.*"))
        .forEach(header -> builder.header(header.getKey(), header.getValue().getFirst()));
    HttpRequest request = builder.build();
    boolean isMatch =
        requestLine.matcher(request.method() + " " + exchange.getRequestURI()).lookingAt();
    Interceptor current = isMatch ? interceptor.getAndSet(null) : null;
    try (exchange) {
      if (current == null || current.interceptRequest(request)) {
        HttpResponse<byte[]> response = sendRequest(request);
        sendResponse(exchange, response.statusCode(), response.body());
      } else {
        sendResponse(exchange, 503, Json.encode(new ErrorResponse(ErrorCode.UNAVAILABLE, "proxy")));
      }
    } catch (InterruptedException interruption) {
      throw new IOException(interruption);
    }
  }

  private static HttpResponse<byte[]> sendRequest(HttpRequest request)
      throws IOException, InterruptedException {
    return ProcessCluster.HTTP.send(request, HttpResponse.BodyHandlers.ofByteArray());
  }

  private static void sendResponse(HttpExchange exchange, int status, byte[] body)
      throws IOException {
    exchange.getResponseHeaders().set(ApiRevision.HEADER, String.valueOf(ApiRevision.CURRENT));
    exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
    exchange.getResponseBody().write(body);
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
  }
}
