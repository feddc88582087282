package io.deltaspan.api;

import org.jspecify.annotations.Nullable;

/**
 * A change, an export or a refusal.
 *
 * @param eventId equal for the repetitions that count as one event
 * @param time by the clock of the node that served the request
 * @param user absent if the token was not valid
 * @param rootToken true if the request had the root token, whose sender chooses {@code user}
 * @param action the operation's id in the OpenAPI document
 * @param request the method, the path and the query
 * @param outcome {@code OK} or an error code
 * @param detail the error's message, or the job or token of the response
 */
public record AuditEvent(
    String eventId,
    String time,
    @Nullable String user,
    @Nullable Boolean rootToken,
    String action,
    String request,
    String outcome,
    String detail) {}
