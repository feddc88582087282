package io.deltaspan.server.http;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The description of one route.
 *
 * @param request the method, the path with named parameters, and optionally a query such as {@code
 *     ?required&[optional]}
 * @param bodyType a record, {@code byte[]} for raw bytes, or null
 * @param responseType a record or an array of records, or null if the response is not JSON
 * @param contentTypes the response's other content types; with neither, the status is 204
 */
record ApiOperation(
    String request,
    String id,
    String summary,
    @Nullable Class<?> bodyType,
    @Nullable Class<?> responseType,
    List<String> contentTypes,
    boolean hasIdempotencyKey) {

  static ApiOperation describeOperation(String request, String id, String summary) {
    return new ApiOperation(request, id, summary, null, null, List.of(), false);
  }

  ApiOperation withBody(Class<?> type) {
    return new ApiOperation(
        request, id, summary, type, responseType, contentTypes, hasIdempotencyKey);
  }

  ApiOperation withResponse(Class<?> type) {
    return new ApiOperation(request, id, summary, bodyType, type, contentTypes, hasIdempotencyKey);
  }

  ApiOperation withContent(String... types) {
    return new ApiOperation(
        request, id, summary, bodyType, responseType, List.of(types), hasIdempotencyKey);
  }

  ApiOperation withIdempotencyKey() {
    return new ApiOperation(request, id, summary, bodyType, responseType, contentTypes, true);
  }

  String getPath() {
    return request.replaceAll("^\\S+ |\\?.*", "");
  }

  /** Returns the {@link Route#getName} of the route that this describes. */
  String getRouteName() {
    return request.replaceAll("\\?.*", "").replaceAll("\\{\\w+}", "{}");
  }
}
