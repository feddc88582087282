package io.deltaspan.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.deltaspan.api.ErrorResponse;
import io.deltaspan.api.Job;
import io.deltaspan.api.ResponseEvent;
import io.deltaspan.common.Json;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Builds the OpenAPI 3.0 description from the server's routes. */
final class OpenApiDocument {
  private static final String JSON_TYPE = "application/json";
  private static final Pattern PATH_PARAMETER = Pattern.compile("\\{(\\w+)}");
  private static final Pattern QUERY_PARAMETER = Pattern.compile("(\\[?)(\\w+)");

  private final ObjectNode document = Json.MAPPER.createObjectNode();
  private final JsonSchemas schemas;

  private OpenApiDocument() {
    document.put("openapi", "3.0.3");
    document
        .putObject("info")
        .put("title", "deltaspan")
        .put("version", "1")
        .put(
            "description",
            "Exact shortest paths and minimum spanning trees. Every node serves this API. Ids and distances are strings, since they can exceed 2^53.");
    document.putArray("security").addObject().putArray("token");
    document.putObject("paths");
    document
        .withObject("/components/securitySchemes/token")
        .put("type", "http")
        .put("scheme", "bearer");
    schemas = new JsonSchemas(document.withObject("/components/schemas"));
    ObjectNode error = document.withObject("/components/responses/Error");
    error.put("description", "A failure with a stable code. Status 429 means busy.");
    error
        .withObject("/headers/Retry-After")
        .put("description", "With status 429: the seconds after which to retry.")
        .set("schema", schemas.describeType(int.class));
    addContent(error, JSON_TYPE, ErrorResponse.class);
  }

  /** Describes the routes under {@code /v1}. */
  static JsonNode describeRoutes(List<Route> routes) {
    OpenApiDocument description = new OpenApiDocument();
    routes.stream()
        .filter(route -> route.template().startsWith("/v1/"))
        .forEach(description::addOperation);
    return description.document;
  }

  private void addOperation(Route route) {
    Route.Description operation = route.description();
    ObjectNode target =
        document
            .withObjectProperty("paths")
            .withObjectProperty(route.template())
            .putObject(route.method().toLowerCase(Locale.ROOT));
    target.put("operationId", operation.operationId()).put("summary", operation.summary());
    if (route.role() == null) {
      target.putArray("security");
    } else {
      target.put("description", "Needs at least the role " + route.role() + ".");
    }
    addParameters(target, route);
    Route.Body body = route.body();
    if (body != null) {
      ObjectNode requestBody = target.putObject("requestBody").put("required", true);
      requestBody.put("description", "At most " + body.limit().formatLimit() + ".");
      addContent(
          requestBody,
          body.type() == byte[].class ? "application/octet-stream" : JSON_TYPE,
          body.type());
    }
    Class<?> responseType = operation.responseType();
    boolean isEmpty = responseType == null && operation.contentTypes().isEmpty();
    ObjectNode responses = target.putObject("responses");
    ObjectNode success =
        responses.putObject(isEmpty ? "204" : "200").put("description", "Success.");
    if (responseType != null) {
      addContent(success, JSON_TYPE, responseType);
    }
    operation.contentTypes().forEach(success.withObjectProperty("content")::putObject);
    if (operation.supervision() != LongRead.Supervision.NONE) {
      success.withObjectProperty("content").putObject(ResponseEvent.CONTENT_TYPE);
    }
    responses.putObject("default").put("$ref", "#/components/responses/Error");
  }

  private void addParameters(ObjectNode target, Route route) {
    PATH_PARAMETER
        .matcher(route.template())
        .results()
        .forEach(match -> addParameter(target, "path", match.group(1), true));
    QUERY_PARAMETER
        .matcher(route.description().query())
        .results()
        .forEach(match -> addParameter(target, "query", match.group(2), match.group(1).isEmpty()));
    if (route.description().hasIdempotencyKey()) {
      addParameter(target, "header", "Idempotency-Key", false)
          .put("description", "A repeated request with the same key returns the first result.");
      if (route.description().responseType() == Job.class) {
        addParameter(target, "header", ApiRequest.CLIENT_TIME_HEADER, false)
            .put(
                "description",
                "The client's clock, in milliseconds since 1970. A prune measures the job's age from no earlier date.");
      }
    }
  }

  private ObjectNode addParameter(
      ObjectNode target, String location, String name, boolean required) {
    ObjectNode parameter = target.withArrayProperty("parameters").addObject();
    parameter.put("name", name).put("in", location).put("required", required);
    return parameter.set("schema", schemas.describeType(String.class));
  }

  private void addContent(ObjectNode target, String contentType, Class<?> type) {
    target
        .withObjectProperty("content")
        .putObject(contentType)
        .set("schema", schemas.describeType(type));
  }
}
