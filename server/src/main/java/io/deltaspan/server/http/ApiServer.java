package io.deltaspan.server.http;

import com.fasterxml.jackson.databind.JsonMappingException;
import io.deltaspan.api.BodyLimit;
import io.deltaspan.api.ClusterHeaders;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.common.MemoryPool;
import io.deltaspan.common.Role;
import io.deltaspan.control.ClusterAffiliation;
import io.deltaspan.server.auth.Authenticator;
import io.deltaspan.server.metrics.NodeMetrics;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves routes. It checks a request's token, role and length before it reads the body. */
public final class ApiServer {
  interface RequestObserver {
    /**
     * Called before {@code response} is sent, which may be a {@link DeltaspanException}. Does not
     * block.
     */
    void observeRequest(Route route, ApiRequest request, Object response);
  }

  private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);
  private static final Duration ROUTE_QUEUE_TIMEOUT = Duration.ofSeconds(10);

  /** Room for a submission appears when a job ends, which takes longer than a read. */
  private static final int SUBMISSION_RETRY_SECONDS = 5;

  private final List<Route> routes;
  private final Authenticator authenticator;
  private final NodeMetrics metrics;
  private final Supplier<ClusterAffiliation> affiliationSupplier;
  private final RequestObserver observer;
  private final RequestMemory memory;
  private final LongSupplier exhaustionCounter;
  private final OpenExchanges openExchanges = new OpenExchanges();

  /** {@code memoryBytes} is the node's budget, of which requests get a part. */
  public ApiServer(
      List<Route> routes,
      Authenticator authenticator,
      NodeMetrics metrics,
      Supplier<ClusterAffiliation> affiliationSupplier,
      RequestObserver observer,
      long memoryBytes) {
    this(
        routes,
        authenticator,
        metrics,
        affiliationSupplier,
        observer,
        memoryBytes,
        new HeapMonitor()::countExhaustions);
  }

  ApiServer(
      List<Route> routes,
      Authenticator authenticator,
      NodeMetrics metrics,
      Supplier<ClusterAffiliation> affiliationSupplier,
      RequestObserver observer,
      long memoryBytes,
      LongSupplier exhaustionCounter) {
    this.exhaustionCounter = exhaustionCounter;
    this.observer = observer;
    this.routes = routes;
    this.authenticator = authenticator;
    this.metrics = metrics;
    this.affiliationSupplier = affiliationSupplier;
    memory = new RequestMemory(memoryBytes);
  }

  void serveExchange(HttpExchange exchange) {
    try {
      openExchanges.addExchange(exchange);
      dispatchRequest(exchange, parseTarget(exchange.getHead()));
    } catch (DeltaspanException refusal) {
      exchange.sendError(refusal, 1);
    } finally {
      openExchanges.removeExchange(exchange);
    }
  }

  private static QueryStringDecoder parseTarget(HttpRequest head) {
    if (head.decoderResult().isFailure()) {
      throw describeMalformedRequest(head.decoderResult().cause());
    }
    // The request line is read as ISO 8859-1, and curl does not escape UTF-8 in a query.
    String target =
        new String(head.uri().getBytes(StandardCharsets.ISO_8859_1), StandardCharsets.UTF_8);
    QueryStringDecoder decoder =
        QueryStringDecoder.builder()
            .semicolonIsNormalChar(true)
            .build(target.replaceFirst("^https?://[^/]*", ""));
    try {
      var _ = decoder.path();
      var _ = decoder.parameters();
    } catch (IllegalArgumentException failure) {
      throw describeMalformedRequest(failure);
    }
    return decoder;
  }

  private static DeltaspanException describeMalformedRequest(Throwable cause) {
    return new DeltaspanException(
        ErrorCode.INVALID_INPUT, "malformed HTTP request: " + cause.getMessage());
  }

  private void dispatchRequest(HttpExchange exchange, QueryStringDecoder target) {
    String method = exchange.getHead().method().name().replaceFirst("^HEAD$", "GET");
    List<String> otherMethods = new ArrayList<>();
    for (Route route : routes) {
      Matcher match = route.path().matcher(target.path());
      if (match.matches() && route.method().equals(method)) {
        serveRequest(
            route,
            new ApiRequest(
                exchange,
                new LongRead(exchange, exhaustionCounter),
                match,
                target.parameters(),
                authenticator,
                openExchanges));
        return;
      } else if (match.matches()) {
        otherMethods.add(route.method());
      }
    }
    String hint =
        otherMethods.isEmpty() ? "" : "; the path takes " + String.join(" or ", otherMethods);
    throw new DeltaspanException(
        ErrorCode.NOT_FOUND, "no route for " + method + " " + target.path() + hint);
  }

  private void serveRequest(Route route, ApiRequest request) {
    HttpExchange exchange = request.getExchange();
    LongRead longRead = request.getLongRead();
    long startNanos = System.nanoTime();
    ErrorCode errorCode = null;
    Object response = null;
    try (request) {
      checkCluster(route, exchange);
      request.checkRole(route.role());
      // Browsers and health checkers add parameters of their own to the public routes.
      if (route.role() != null) {
        request.checkQuery(route.listQueryNames());
      }
      longRead.startSupervision(route.description().supervision());
      response = runHandler(route, request);
      observer.observeRequest(route, request, response);
      sendResponse(exchange, longRead, response);
    } catch (IOException failure) {
      LOG.debug("the connection of {} failed", route.getName(), failure);
      if (response == null) {
        observer.observeRequest(
            route, request, new DeltaspanException(ErrorCode.UNAVAILABLE, failure.toString()));
      }
    } catch (RuntimeException | OutOfMemoryError failure) {
      DeltaspanException error = longRead.describeFailure(failure);
      errorCode = error.getCode();
      if (errorCode == ErrorCode.INTERNAL && !(failure instanceof UncheckedIOException)) {
        LOG.error("{} failed", exchange.getHead().uri(), failure);
      }
      observer.observeRequest(route, request, error);
      longRead.sendError(
          error, route.description().hasIdempotencyKey() ? SUBMISSION_RETRY_SECONDS : 1);
    } finally {
      int status = errorCode == null ? exchange.getStatus() : errorCode.getHttpStatus();
      metrics.recordRequest(route.getName(), status, System.nanoTime() - startNanos);
    }
  }

  /** Precedes the check of the token, which another catalog may lack. */
  private void checkCluster(Route route, HttpExchange exchange) {
    ClusterAffiliation affiliation = affiliationSupplier.get();
    exchange.setAffiliation(affiliation);
    String clusterId = affiliation.clusterId();
    String expectedId = exchange.getHead().headers().get(ClusterHeaders.CLUSTER_ID);
    if (expectedId != null && clusterId != null && !expectedId.equals(clusterId)) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE,
          "the node belongs to cluster %s, and this client has used cluster %s; after a rebuild, restart the client"
              .formatted(clusterId, expectedId));
    }
    boolean isForOperators =
        route.role() == null
            || route.role() == Role.MONITOR
            || route.template().startsWith("/v1/cluster");
    if (affiliation.requestRefusal() != null && !isForOperators) {
      throw new DeltaspanException(ErrorCode.UNAVAILABLE, affiliation.requestRefusal());
    }
  }

  private Object runHandler(Route route, ApiRequest request) throws IOException {
    Route.Body body = route.body();
    request.getBody().applyLimit(body == null ? BodyLimit.SMALL : body.limit());
    if (body == null) {
      request.getBody().transferTo(OutputStream.nullOutputStream());
    }
    route.admission().run();
    MemoryPool.acquirePermits(
        route.permits(),
        1,
        ROUTE_QUEUE_TIMEOUT,
        "this node is serving too many requests for " + route.template());
    try {
      return body == null || body.type() == byte[].class
          ? route.handler().handleRequest(request, request.getBody())
          : memory.handleJson(route, body.type(), request);
    } finally {
      route.permits().release();
    }
  }

  private static void sendResponse(HttpExchange exchange, LongRead longRead, Object response)
      throws IOException {
    if (response instanceof Route.StreamedContent content) {
      if (exchange.getHead().protocolVersion().equals(HttpVersion.HTTP_1_0)) {
        throw new DeltaspanException(
            ErrorCode.INVALID_INPUT,
            "this request needs HTTP/1.1, since HTTP/1.0 cannot tell a truncated response from a whole one; in nginx, set proxy_http_version 1.1");
      }
      longRead.sendContent(
          content.contentType(), HttpExchange.UNKNOWN_SIZE, true, content.writer());
    } else if (response instanceof Route.Content(String contentType, byte[] body)) {
      longRead.sendContent(contentType, body.length, false, output -> output.write(body));
    } else if (response.equals(Route.NO_CONTENT)) {
      exchange.sendNoContent();
    } else {
      longRead.sendContent(
          "application/json",
          HttpExchange.UNKNOWN_SIZE,
          false,
          output -> writeJson(output, response));
    }
  }

  private static void writeJson(OutputStream output, Object value) throws IOException {
    try {
      Json.MAPPER.writeValue(output, value);
    } catch (JsonMappingException failure) {
      // A lazily produced list has failed, not the connection.
      throw DeltaspanException.from(Objects.requireNonNullElse(failure.getCause(), failure));
    }
  }
}
