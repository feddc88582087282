package io.deltaspan.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.deltaspan.api.ErrorResponse;
import io.deltaspan.common.Json;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Builds the OpenAPI 3.0 description from the server's routes and {@link ApiOperations}. */
final class OpenApiDocument {
  private static final String JSON_TYPE = "application/json";
  private static final Pattern PATH_PARAMETER = Pattern.compile("\\{(\\w+)}");
  private static final Pattern QUERY_PARAMETER = Pattern.compile("[?&](\\[?)(\\w+)");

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

  /** Fails unless the routes under {@code /v1} and the operations correspond one to one. */
  static JsonNode describeRoutes(List<Route> routes) {
    Map<String, Route> undescribed = new TreeMap<>();
    routes.stream()
        .filter(route -> route.template().startsWith("/v1/"))
        .forEach(route -> undescribed.put(route.getName(), route));
    OpenApiDocument description = new OpenApiDocument();
    for (ApiOperation operation : ApiOperations.ALL) {
      Route route = undescribed.remove(operation.getRouteName());
      if (route == null) {
        throw new IllegalStateException("no route serves " + operation.request());
      }
      description.addOperation(operation, route);
    }
    if (!undescribed.isEmpty()) {
      throw new IllegalStateException("ApiOperations lacks " + undescribed.keySet());
    }
    return description.document;
  }

  private void addOperation(ApiOperation operation, Route route) {
    ObjectNode target =
        document
            .withObjectProperty("paths")
            .withObjectProperty(operation.getPath())
            .putObject(route.method().toLowerCase(Locale.ROOT));
    target.put("operationId", operation.id()).put("summary", operation.summary());
    if (route.access() == Route.Access.PUBLIC) {
      target.putArray("security");
    } else if (route.access() == Route.Access.ADMIN) {
      target.put("description", "Needs an administrator's token.");
    }
    addParameters(target, operation);
    Class<?> bodyType = operation.bodyType();
    if (bodyType != null) {
      String contentType = bodyType == byte[].class ? "application/octet-stream" : JSON_TYPE;
      addContent(target.putObject("requestBody").put("required", true), contentType, bodyType);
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
    responses.putObject("default").put("$ref", "#/components/responses/Error");
  }

  private void addParameters(ObjectNode target, ApiOperation operation) {
    PATH_PARAMETER
        .matcher(operation.request())
        .results()
        .forEach(match -> addParameter(target, "path", match.group(1), true));
    QUERY_PARAMETER
        .matcher(operation.request())
        .results()
        .forEach(match -> addParameter(target, "query", match.group(2), match.group(1).isEmpty()));
    if (operation.hasIdempotencyKey()) {
      addParameter(target, "header", "Idempotency-Key", false)
          .put("description", "A repeated request with the same key returns the first result.");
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
