package io.deltaspan.server.http;

import io.deltaspan.api.Identity;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.ExpiredDeadline;
import io.deltaspan.common.Hashing;
import io.deltaspan.common.Json;
import io.deltaspan.common.MemoryPool;
import io.deltaspan.common.Priority;
import io.deltaspan.common.Role;
import io.deltaspan.jobs.Caller;
import io.deltaspan.query.result.DecodedJobCache;
import io.deltaspan.server.auth.Authenticator;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.regex.MatchResult;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a handler sees of one HTTP request. */
final class ApiRequest implements AutoCloseable {
  static final String REQUEST_ID_HEADER = "Deltaspan-Request-Id";

  static final String DEADLINE_HEADER = "Deltaspan-Deadline";
  static final String CLIENT_TIME_HEADER = "Deltaspan-Client-Time";
  private static final int REQUEST_ID_BYTES = 16;
  private static final String BEARER_PREFIX = "Bearer ";
  private static final int MAX_HEADER_LENGTH = 200;
  private static final int MAX_WAIT_MILLIS = 60_000;

  private final HttpExchange exchange;
  private final LongRead longRead;
  private final MatchResult path;
  private final Map<String, List<String>> query;
  private final Authenticator authenticator;
  private final OpenExchanges openExchanges;
  private final List<Runnable> releases = new ArrayList<>();
  private @Nullable String authenticatedUser;

  ApiRequest(
      HttpExchange exchange,
      LongRead longRead,
      MatchResult path,
      Map<String, List<String>> query,
      Authenticator authenticator,
      OpenExchanges openExchanges) {
    this.exchange = exchange;
    this.longRead = longRead;
    this.path = path;
    this.query = query;
    this.authenticator = authenticator;
    this.openExchanges = openExchanges;
  }

  OpenExchanges getOpenExchanges() {
    return openExchanges;
  }

  HttpExchange getExchange() {
    return exchange;
  }

  LongRead getLongRead() {
    return longRead;
  }

  RequestBody getBody() {
    return exchange.getBody();
  }

  String getPathParameter() {
    return path.group(1);
  }

  /** Refuses a parameter that the handler would ignore, since it may be a filter or an id. */
  void checkQuery(List<String> allowedNames) {
    query.forEach(
        (name, values) -> {
          if (!allowedNames.contains(name)) {
            throw new DeltaspanException(
                ErrorCode.INVALID_INPUT,
                "unknown query parameter '%s'; this request takes %s"
                    .formatted(
                        name, allowedNames.isEmpty() ? "none" : String.join(", ", allowedNames)));
          }
          if (values.size() > 1) {
            throw new DeltaspanException(
                ErrorCode.INVALID_INPUT, "the query parameter '" + name + "' is repeated");
          }
        });
  }

  Optional<String> findQueryParameter(String name) {
    return query.getOrDefault(name, List.of()).stream().findFirst();
  }

  String getQueryParameter(String name) {
    return findQueryParameter(name)
        .orElseThrow(
            () ->
                new DeltaspanException(ErrorCode.INVALID_INPUT, "the query has no '" + name + "'"));
  }

  /**
   * Returns the entries of the query parameter {@code name}, if it is present. They are separated
   * by commas, or a JSON array, whose entries may contain commas.
   */
  List<String> getList(String name) {
    return findQueryParameter(name).map(text -> parseList(name, text)).orElse(List.of());
  }

  private static List<String> parseList(String name, String text) {
    if (!text.startsWith("[\"")) {
      return List.of(text.split(",", -1));
    }
    List<String> entries =
        Arrays.asList(Json.decode(text.getBytes(StandardCharsets.UTF_8), String[].class));
    if (entries.contains(null)) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, name + " must not contain null");
    }
    return List.copyOf(entries);
  }

  /** Returns the query parameter {@code name}, which is false by default. */
  boolean getFlag(String name) {
    String text = findQueryParameter(name).orElse("false");
    if (!text.equals("true") && !text.equals("false")) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT, name + " must be true or false, not '" + text + "'");
    }
    return text.equals("true");
  }

  /** Returns the query parameter {@code name}, a non-negative integer. */
  int getCount(String name, int defaultValue) {
    return findQueryParameter(name).map(text -> parseCount(name, text)).orElse(defaultValue);
  }

  @Nullable Priority findPriority() {
    String name = findQueryParameter("priority").orElse(null);
    return name == null
        ? null
        : Stream.of(Priority.values())
            .filter(priority -> priority.toString().equals(name))
            .findFirst()
            .orElseThrow(
                () ->
                    new DeltaspanException(
                        ErrorCode.INVALID_INPUT,
                        "priority must be low, normal or high, not '" + name + "'"));
  }

  Duration getWaitTimeout() {
    return Duration.ofMillis(Math.min(getCount("wait_millis", 0), MAX_WAIT_MILLIS));
  }

  static int parseCount(String name, String text) {
    if (!text.matches("\\d{1,9}")) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          name + " must be an integer from 0 to 999999999, not '" + text + "'");
    }
    return Integer.parseInt(text);
  }

  /** Returns the bearer token, or an empty string. */
  String getToken() {
    String header = exchange.getHead().headers().get("Authorization", "");
    boolean isBearer = header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length());
    return isBearer ? header.substring(BEARER_PREFIX.length()) : "";
  }

  /** Fails with {@code UNAUTHORIZED} unless the request has a valid token. */
  Identity getIdentity() {
    Identity identity =
        authenticator.authenticateToken(getToken(), () -> getHeader("Deltaspan-User", "root"));
    authenticatedUser = identity.user();
    return identity;
  }

  /** Returns the user that {@link #getIdentity} has found, if any. */
  @Nullable String findAuthenticatedUser() {
    return authenticatedUser;
  }

  void checkRole(@Nullable Role requiredRole) {
    if (requiredRole != null) {
      Authenticator.checkRole(getIdentity(), requiredRole);
    }
  }

  Caller getCaller() {
    Identity identity = getIdentity();
    String requestId = findRequestId();
    return new Caller(
        identity.user(),
        // All attempts of a request must have one key.
        getHeader("Idempotency-Key", requestId == null ? UUID.randomUUID().toString() : requestId),
        requestId,
        identity.maxPriority());
  }

  /** Returns the id of the client's call, scoped by its user, its route and its target. */
  @Nullable String findRequestId() {
    if (exchange.getHead().headers().get(REQUEST_ID_HEADER) == null) {
      return null;
    }
    List<Object> scope =
        List.of(
            getIdentity().user(),
            exchange.getHead().method().name(),
            path.group(),
            new TreeMap<>(query),
            getHeader(REQUEST_ID_HEADER, ""));
    return HexFormat.of().formatHex(Hashing.computeSha256(Json.encode(scope)), 0, REQUEST_ID_BYTES);
  }

  /**
   * Returns the query parameter {@code name}, without which a delayed destructive request could act
   * on a later object. {@code source} is the request whose response has the value.
   */
  String getTargetId(String name, String source) {
    return findQueryParameter(name)
        .orElseThrow(
            () ->
                new DeltaspanException(
                    ErrorCode.INVALID_INPUT,
                    "this request needs the query parameter '%s', so that it cannot act on a later object if it is delayed; read the value from %s"
                        .formatted(name, source)));
  }

  /** Like {@link #getTargetId}, for an integer. */
  long getNumericTargetId(String name, String source) {
    return Objects.requireNonNull(parseLong(name, getTargetId(name, source)));
  }

  /** Returns the query parameter {@code name}, the id that the request's target must have. */
  @Nullable Long findId(String name) {
    return parseLong(name, findQueryParameter(name).orElse(null));
  }

  /** Returns the time on the leader's clock from which this attempt must change nothing. */
  @Nullable Long findDeadlineMillis() {
    return parseLong(DEADLINE_HEADER, exchange.getHead().headers().get(DEADLINE_HEADER));
  }

  /** Returns the client's wall clock, in milliseconds since the Unix epoch. */
  @Nullable Long findClientTimeMillis() {
    return parseLong(CLIENT_TIME_HEADER, exchange.getHead().headers().get(CLIENT_TIME_HEADER));
  }

  /** For a change that is no log entry, whose deadline the leader therefore does not check. */
  void checkDeadline(LongSupplier leaderClock) {
    Long deadlineMillis = findDeadlineMillis();
    if (deadlineMillis != null) {
      ExpiredDeadline.checkDeadline(deadlineMillis, leaderClock.getAsLong());
    }
  }

  private static @Nullable Long parseLong(String name, @Nullable String text) {
    if (text != null && !text.matches("\\d{1,18}")) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          name + " must be an integer of 1 to 18 digits, not '" + text + "'");
    }
    return text == null ? null : Long.valueOf(text);
  }

  /** Returns the {@code snapshot_id} of the query or of the body, which must not differ. */
  @Nullable Long resolveSnapshotId(@Nullable Long bodyId) {
    Long queryId = findId("snapshot_id");
    if (queryId != null && bodyId != null && !queryId.equals(bodyId)) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "snapshot_id is %d in the query, but %d in the body".formatted(queryId, bodyId));
    }
    return queryId == null ? bodyId : queryId;
  }

  private String getHeader(String name, String defaultValue) {
    String value = exchange.getHead().headers().get(name, defaultValue);
    if (value.isEmpty() || value.length() > MAX_HEADER_LENGTH) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT, name + " must have 1 to " + MAX_HEADER_LENGTH + " characters");
    }
    return value;
  }

  /** Keeps {@code reservation} until the response is sent. */
  MemoryPool.Reservation holdReservation(MemoryPool.Reservation reservation) {
    releases.add(reservation::close);
    return reservation;
  }

  /** Keeps {@code pin} until the response is sent. */
  void holdPin(DecodedJobCache.Pin pin) {
    releases.add(pin::close);
  }

  @Override
  public void close() {
    longRead.stopSupervision();
    releases.forEach(Runnable::run);
  }
}
