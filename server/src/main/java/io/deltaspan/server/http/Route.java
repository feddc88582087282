package io.deltaspan.server.http;

import io.deltaspan.api.BodyLimit;
import io.deltaspan.common.Role;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The one declaration of a request, from which its dispatch, access check, limits, metric and
 * OpenAPI operation derive.
 *
 * @param template the path, with its parameters' names in braces
 * @param role the least role that may send the request; null if it needs no token
 * @param admission blocks until a request may ask for a permit
 * @param permits bounds the requests that run at once
 */
public record Route(
    String method,
    String template,
    Pattern path,
    @Nullable Role role,
    Description description,
    @Nullable Body body,
    Runnable admission,
    Semaphore permits,
    BodyHandler<Object> handler) {
  /** The response of a request that returns nothing. */
  static final Object NO_CONTENT = new Object();

  private static final Pattern QUERY_NAME = Pattern.compile("\\w+");

  /**
   * What the OpenAPI document states.
   *
   * @param query such as {@code required&[optional]}
   * @param responseType a record or an array of records, or null if the response is not JSON
   * @param contentTypes the response's other content types; with neither, the status is 204
   */
  record Description(
      String operationId,
      String summary,
      String query,
      @Nullable Class<?> responseType,
      List<String> contentTypes,
      boolean hasIdempotencyKey,
      LongRead.Supervision supervision) {}

  /** The body of a request: a record as JSON, or raw bytes if {@code type} is {@code byte[]}. */
  record Body(Class<?> type, BodyLimit limit) {}

  /** A response that is not JSON and is already in memory. */
  record Content(String contentType, byte[] body) {}

  /** A response of unknown length, which is sent while {@code writer} produces it. */
  record StreamedContent(String contentType, ContentWriter writer) {}

  Route withHandler(BodyHandler<Object> newHandler) {
    return new Route(
        method, template, path, role, description, body, admission, permits, newHandler);
  }

  /** Writes the body of a response. */
  interface ContentWriter {
    void writeTo(OutputStream output) throws IOException;
  }

  /** Returns {@link Content}, {@link StreamedContent}, {@link #NO_CONTENT} or a value for JSON. */
  interface Handler {
    Object handleRequest(ApiRequest request) throws IOException;
  }

  /** A {@link Handler} that also gets the request's body. */
  interface BodyHandler<T> {
    Object handleRequest(ApiRequest request, T body) throws IOException;
  }

  /**
   * {@code request} is a method and a path, such as {@code GET /v1/jobs/{job_id}?[wait_millis]}.
   */
  static Builder declare(Role role, String request, String operationId, String summary) {
    return new Builder(role, request, operationId, summary);
  }

  /** Declares a route that needs no token. */
  static Builder declarePublic(String request, String operationId, String summary) {
    return new Builder(null, request, operationId, summary);
  }

  List<String> listQueryNames() {
    return QUERY_NAME.matcher(description.query()).results().map(MatchResult::group).toList();
  }

  /** Returns the route's label in metrics. */
  String getName() {
    return method + " " + template.replaceAll("\\{\\w+}", "{}");
  }

  /** Collects the optional properties of a route; a {@code serve} method completes it. */
  static final class Builder {
    private final @Nullable Role role;
    private final String request;
    private final String operationId;
    private final String summary;
    private @Nullable Class<?> responseType;
    private List<String> contentTypes = List.of();
    private boolean hasIdempotencyKey;
    private LongRead.Supervision supervision = LongRead.Supervision.NONE;
    private Runnable admission = () -> {};
    private int concurrencyLimit = Integer.MAX_VALUE;

    private Builder(@Nullable Role role, String request, String operationId, String summary) {
      this.role = role;
      this.request = request;
      this.operationId = operationId;
      this.summary = summary;
    }

    Builder withResponse(Class<?> type) {
      responseType = type;
      return this;
    }

    Builder withContent(String... types) {
      contentTypes = List.of(types);
      return this;
    }

    Builder withIdempotencyKey() {
      hasIdempotencyKey = true;
      return this;
    }

    /** For a request whose duration depends on the graph, and which may be interrupted. */
    Builder withSupervision() {
      supervision = LongRead.Supervision.INTERRUPTIBLE;
      return this;
    }

    /** Like {@link #withSupervision}, for a change, which must run to its outcome. */
    Builder withHeartbeats() {
      supervision = LongRead.Supervision.HEARTBEATS;
      return this;
    }

    Builder withAdmission(Runnable waiter) {
      admission = waiter;
      return this;
    }

    /** For a read that takes much of this node's memory or of the leader's time. */
    Builder withConcurrencyLimit(int limit) {
      concurrencyLimit = limit;
      return this;
    }

    Route serve(Handler handler) {
      return createRoute(null, (apiRequest, _) -> handler.handleRequest(apiRequest));
    }

    /** Responds with no content. */
    Route serveAction(Consumer<ApiRequest> action) {
      return serve(
          apiRequest -> {
            action.accept(apiRequest);
            return NO_CONTENT;
          });
    }

    /** Parses the body as JSON; an empty one counts as an empty object. */
    <T> Route serveJson(Class<T> type, BodyLimit limit, BodyHandler<T> handler) {
      return createRoute(
          new Body(type, limit),
          (apiRequest, body) -> handler.handleRequest(apiRequest, type.cast(body)));
    }

    /** The handler reads the body from {@link ApiRequest#getBody}, while it arrives. */
    Route serveBytes(BodyLimit limit, Handler handler) {
      return createRoute(
          new Body(byte[].class, limit), (apiRequest, _) -> handler.handleRequest(apiRequest));
    }

    private Route createRoute(@Nullable Body body, BodyHandler<Object> handler) {
      String[] parts = (request + "?").split("[ ?]", -1);
      return new Route(
          parts[0],
          parts[1].replace("+}", "}"),
          // A parameter such as {name+} may contain slashes.
          Pattern.compile(
              parts[1]
                  .replace(".", "\\.")
                  .replaceAll("\\{\\w+\\+}", "(.+)")
                  .replaceAll("\\{\\w+}", "([^/]+)")),
          role,
          new Description(
              operationId,
              summary,
              parts[2],
              responseType,
              contentTypes,
              hasIdempotencyKey,
              supervision),
          body,
          admission,
          new Semaphore(concurrencyLimit, true),
          handler);
    }
  }
}
