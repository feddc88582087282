package io.deltaspan.server.http;

import com.sun.net.httpserver.HttpExchange;
import io.deltaspan.api.Identity;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.server.auth.Authenticator;
import io.deltaspan.server.job.Caller;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.stream.Stream;

/** One HTTP request, with the groups that its route captured from the path. */
record ApiRequest(HttpExchange exchange, MatchResult path, Authenticator authenticator) {
  private static final String BEARER_PREFIX = "Bearer ";
  private static final int MAX_JSON_BYTES = 16 << 20;
  private static final int MAX_HEADER_LENGTH = 200;
  private static final byte[] EMPTY_OBJECT = {'{', '}'};

  String getPathParameter() {
    return path.group(1);
  }

  Optional<String> findQueryParameter(String name) {
    return Stream.ofNullable(exchange.getRequestURI().getRawQuery())
        .flatMap(query -> Arrays.stream(query.split("&")))
        .filter(pair -> pair.startsWith(name + "="))
        .map(pair -> decodeQueryValue(pair.substring(name.length() + 1)))
        .findFirst();
  }

  /** The server reads a request line as ISO 8859-1, and curl does not escape UTF-8 in a query. */
  private static String decodeQueryValue(String value) {
    byte[] bytes = value.getBytes(StandardCharsets.ISO_8859_1);
    return URLDecoder.decode(new String(bytes, StandardCharsets.UTF_8), StandardCharsets.UTF_8);
  }

  String getQueryParameter(String name) {
    return findQueryParameter(name)
        .orElseThrow(
            () ->
                new DeltaspanException(ErrorCode.INVALID_INPUT, "the query has no '" + name + "'"));
  }

  /** Parses the body; an empty one counts as an empty object. */
  <T> T readJson(Class<T> type) throws IOException {
    byte[] body = exchange.getRequestBody().readNBytes(MAX_JSON_BYTES + 1);
    if (body.length > MAX_JSON_BYTES) {
      throw new DeltaspanException(
          ErrorCode.TOO_LARGE, "a JSON body has at most " + MAX_JSON_BYTES + " bytes");
    }
    return JsonBodies.parseObject(body.length == 0 ? EMPTY_OBJECT : body, type);
  }

  /** Fails with {@code UNAUTHORIZED} unless the request has a valid token. */
  Identity getIdentity() {
    String header = String.valueOf(exchange.getRequestHeaders().getFirst("Authorization"));
    boolean isBearer = header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length());
    return authenticator.authenticateToken(
        isBearer ? header.substring(BEARER_PREFIX.length()) : "",
        () -> getHeader("Deltaspan-User", "root"));
  }

  void checkAccess(Route.Access access) {
    if (access == Route.Access.PUBLIC) {
      return;
    }
    Identity identity = getIdentity();
    if (access == Route.Access.ADMIN && !identity.admin()) {
      throw new DeltaspanException(
          ErrorCode.FORBIDDEN,
          "the request needs an administrator's token, and " + identity.user() + " is not one");
    }
  }

  Caller getCaller() {
    return new Caller(
        getIdentity().user(), getHeader("Idempotency-Key", UUID.randomUUID().toString()));
  }

  private String getHeader(String name, String defaultValue) {
    String value =
        Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst(name), defaultValue);
    if (value.isEmpty() || value.length() > MAX_HEADER_LENGTH) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT, name + " must have 1 to " + MAX_HEADER_LENGTH + " characters");
    }
    return value;
  }
}
