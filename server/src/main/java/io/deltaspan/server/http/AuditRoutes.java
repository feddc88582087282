package io.deltaspan.server.http;

import static io.deltaspan.common.Role.ADMIN;
import static io.deltaspan.common.Role.READER;
import static io.deltaspan.server.http.Route.declare;

import io.deltaspan.api.AuditEvent;
import io.deltaspan.api.Job;
import io.deltaspan.api.ServerExport;
import io.deltaspan.api.Token;
import io.deltaspan.api.Usage;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.server.audit.AuditLog;
import io.deltaspan.server.auth.Authenticator;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Decides which requests the audit log records, and serves it and the users' storage. */
public record AuditRoutes(ControlPlane control, Authenticator authenticator, AuditLog log)
    implements ApiServer.RequestObserver {
  /** The requests other than {@code GET} that change and export nothing, or only prepare a load. */
  private static final Pattern UNRECORDED_PATH =
      Pattern.compile("/v1/uploads.*|.*/(load-preview|prune-plan|compare)");

  private static final Pattern PATH_PARAMETER = Pattern.compile("\\{\\w+}");

  /** Exceeds the longest name of an export. */
  private static final int MAX_TEXT_LENGTH = 1200;

  private static final int MAX_QUERY_VALUE_LENGTH = 100;
  private static final int DEFAULT_LIMIT = 1000;
  private static final int MAX_LIMIT = 10_000;

  public List<Route> listRoutes() {
    return List.of(
        declare(READER, "GET /v1/usage", "listUsage", "What each user stores, and the quotas.")
            .withResponse(Usage[].class)
            .withConcurrencyLimit(ApiRoutes.MAX_LISTING_COUNT)
            .serve(
                _ ->
                    control.listUsage().stream()
                        .map(
                            each ->
                                new Usage(
                                    each.user(),
                                    each.snapshotCount(),
                                    each.resultCount(),
                                    each.storedBytes(),
                                    each.reservedBytes(),
                                    each.maxStorageBytes()))
                        .toList()),
        declare(
                ADMIN,
                "GET /v1/audit-events?[since_seconds]&[user]&[limit]",
                "listAuditEvents",
                "The latest changes, exports and refusals, the oldest first: 1000, or a limit of up to 10000.")
            .withResponse(AuditEvent[].class)
            .withConcurrencyLimit(1)
            .serve(this::listEvents));
  }

  private List<AuditEvent> listEvents(ApiRequest request) {
    int limit = request.getCount("limit", DEFAULT_LIMIT);
    if (limit < 1 || limit > MAX_LIMIT) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "limit must be from 1 to %d, not %d".formatted(MAX_LIMIT, limit));
    }
    Long sinceSeconds = request.findId("since_seconds");
    long nowMillis = System.currentTimeMillis();
    long sinceMillis =
        sinceSeconds == null ? 0 : nowMillis - 1000 * Math.min(sinceSeconds, nowMillis / 1000);
    return log.listEvents(
        control.listNodes(),
        new AuditLog.Query(sinceMillis, request.findQueryParameter("user").orElse(null), limit));
  }

  @Override
  public void observeRequest(Route route, ApiRequest request, Object response) {
    ErrorCode code = response instanceof DeltaspanException failure ? failure.getCode() : null;
    boolean isRefusal = code == ErrorCode.UNAUTHORIZED || code == ErrorCode.FORBIDDEN;
    String user = request.findAuthenticatedUser();
    if (!isRefusal
        && (user == null
            || code == ErrorCode.BUSY
            || route.method().equals("GET")
            || UNRECORDED_PATH.matcher(route.template()).matches())) {
      return;
    }
    long nowMillis = System.currentTimeMillis();
    String action = route.description().operationId();
    String outcome = code == null ? "OK" : code.name();
    String detail =
        switch (response) {
          case DeltaspanException failure -> failure.getMessage();
          case Job job -> (job.jobId() + " " + job.snapshot()).strip();
          case Token token ->
              "%s, role %s, token_id %s".formatted(token.name(), token.role(), token.tokenId());
          case ServerExport export -> export.directory();
          default -> "";
        };
    String description = describeRequest(route, request);
    Boolean isRoot = authenticator.isRootToken(request.getToken()) ? true : null;
    long minute = nowMillis / Duration.ofMinutes(1).toMillis();
    Object repetition =
        isRefusal || route.template().endsWith("/export-piece")
            ? minute
            : identifyCall(request, response, minute);
    // Without a token, a sender must not be able to add events by varying the path.
    String target = user == null ? "" : description;
    String eventId =
        UUID.nameUUIDFromBytes(
                Json.encode(
                    Arrays.asList(user, isRoot, action, target, outcome, repetition, detail)))
            .toString();
    log.recordEvent(
        new AuditEvent(
            eventId,
            Instant.ofEpochMilli(nowMillis).toString(),
            user == null ? null : cleanText(user, MAX_TEXT_LENGTH),
            isRoot,
            action,
            description,
            outcome,
            cleanText(detail, MAX_TEXT_LENGTH)));
  }

  /**
   * Returns what is equal for the attempts of one call. The client's request id counts only where
   * the rest of the event identifies the effect: a change names its object by a unique id, and a
   * failure has none. Every response with data is an event of its own.
   */
  private static Object identifyCall(ApiRequest request, Object response, long minute) {
    String uniqueId = UUID.randomUUID().toString();
    String requestId =
        request.getExchange().getHead().headers().get(ApiRequest.REQUEST_ID_HEADER, uniqueId);
    return switch (response) {
      case Job _, Token _, DeltaspanException _ -> requestId;
      case ServerExport export when !export.state().equals("complete") ->
          List.of(requestId, minute);
      default -> response.equals(Route.NO_CONTENT) ? requestId : uniqueId;
    };
  }

  /** Uses the values that the route has parsed, so that no padding or encoding hides them. */
  private static String describeRequest(Route route, ApiRequest request) {
    String path =
        PATH_PARAMETER
            .matcher(route.template())
            .replaceFirst(
                _ ->
                    Matcher.quoteReplacement(
                        cleanText(request.getPathParameter(), MAX_TEXT_LENGTH)));
    StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
    for (String name : route.listQueryNames()) {
      request
          .findQueryParameter(name)
          .ifPresent(value -> query.add(name + "=" + cleanText(value, MAX_QUERY_VALUE_LENGTH)));
    }
    return route.method() + " " + path + query;
  }

  /** Users' text must not reach a terminal as control characters. */
  private static String cleanText(String text, int maxLength) {
    int length = Math.min(text.codePointCount(0, text.length()), maxLength);
    return text.substring(0, text.offsetByCodePoints(0, length))
        .replaceAll("[\\p{Cc}\\p{Cf}]", "?");
  }
}
