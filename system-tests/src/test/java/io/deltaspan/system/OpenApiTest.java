package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.atlassian.oai.validator.OpenApiInteractionValidator;
import com.atlassian.oai.validator.model.Request;
import com.atlassian.oai.validator.model.SimpleRequest;
import com.atlassian.oai.validator.model.SimpleResponse;
import com.atlassian.oai.validator.report.ValidationReport;
import com.fasterxml.jackson.databind.JsonNode;
import io.deltaspan.api.Token;
import io.deltaspan.client.ClientConfig;
import io.deltaspan.common.Json;
import java.net.URI;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Calls every operation, and validates the requests and responses against the served document. */
@Timeout(300)
class OpenApiTest {

  private final ClientConfig config = ProcessCluster.getShared().getClientConfig();
  private final Set<String> calledOperations = new HashSet<>();
  private JsonNode document;
  private OpenApiInteractionValidator validator;

  @BeforeEach
  void readDocument() throws Exception {
    HttpResponse<String> response = sendRequest("GET", "/v1/openapi.json", "", "", "key");
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    document = Json.MAPPER.readTree(response.body());
    validator =
        OpenApiInteractionValidator.createForInlineApiSpecification(response.body()).build();
  }

  private HttpResponse<String> sendRequest(
      String method, String path, String body, String token, String idempotencyKey)
      throws Exception {
    return ProcessCluster.HTTP.send(
        ProcessCluster.getShared()
            .createRequest(method, path, body)
            .header("Authorization", "Bearer " + token)
            .header("Idempotency-Key", idempotencyKey)
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private ValidationReport validateResponse(
      String method, String path, int status, String type, String body) {
    SimpleResponse.Builder response = SimpleResponse.Builder.status(status);
    if (!body.isEmpty()) {
      response.withContentType(type).withBody(body);
    }
    return validator.validateResponse(path, Request.Method.valueOf(method), response.build());
  }

  /**
   * Sends {@code request}, a method and a path; {@code body} is JSON with ' for ", or an upload.
   */
  private String callOperation(int expectedStatus, String request, String body) throws Exception {
    String method = request.substring(0, request.indexOf(' '));
    URI uri = URI.create(request.substring(method.length() + 1));
    String content = body.replace('\'', '"');
    SimpleRequest.Builder model =
        new SimpleRequest.Builder(method, uri.getPath()).withAuthorization("Bearer token");
    Stream.ofNullable(uri.getQuery())
        .flatMap(query -> Stream.of(query.split("&")))
        .map(pair -> pair.split("=", 2))
        .forEach(pair -> model.withQueryParam(pair[0], pair[1]));
    if (!body.isEmpty()) {
      model.withContentType(body.startsWith("{") ? "application/json" : "application/octet-stream");
      model.withBody(content);
    }
    assertThat(validator.validateRequest(model.build()).getMessages()).as(request).isEmpty();

    HttpResponse<String> response =
        sendRequest(method, uri.toString(), content, config.token(), UUID.randomUUID().toString());
    assertThat(response.statusCode())
        .as(request + ": " + response.body())
        .isEqualTo(expectedStatus);
    String type = response.headers().firstValue("Content-Type").orElse("");
    assertThat(
            validateResponse(method, uri.getPath(), expectedStatus, type, response.body())
                .getMessages())
        .as(request)
        .isEmpty();
    calledOperations.add(method + " " + uri.getPath());
    return response.body();
  }

  private String createIdQuery(String snapshotName) throws Exception {
    String snapshot = callOperation(200, "GET /v1/snapshots/" + snapshotName, "");
    return "?snapshot_id=" + Json.MAPPER.readTree(snapshot).required("snapshot_id");
  }

  private void revokeToken(String tokenJson) throws Exception {
    Token token = Json.MAPPER.readValue(tokenJson, Token.class);
    callOperation(204, "DELETE /v1/tokens/" + token.name() + "?token_id=" + token.tokenId(), "");
  }

  private String getBody(String path) throws Exception {
    return callOperation(200, "GET " + path, "");
  }

  /** Returns the id of the complete job. */
  private String runJob(String kind, String body) throws Exception {
    String jobId =
        Json.MAPPER
            .readTree(callOperation(200, "POST /v1/jobs/" + kind, body))
            .get("job_id")
            .asText();
    assertThat(getBody("/v1/jobs/" + jobId + "?wait_millis=60000"))
        .contains("\"state\":\"complete\"");
    return jobId;
  }

  private Map<String, JsonNode> listOperations() {
    Map<String, JsonNode> operations = new TreeMap<>();
    document
        .get("paths")
        .forEachEntry(
            (path, methods) ->
                methods.forEachEntry(
                    (method, operation) ->
                        operations.put(method.toUpperCase(Locale.ROOT) + " " + path, operation)));
    return operations;
  }

  @Test
  void describesEveryRequestAndResponse() throws Exception {
    String chunk = callOperation(200, "POST /v1/uploads", "0,1,2\n1,2,3\n7,8,1\n");
    runJob(
        "load",
        "{'name': 'described', 'directed': false, 'columns': ['source', 'target', 'weight'], 'files': [{'name': 'a', 'chunks': [%s]}]}"
            .formatted(chunk));
    runJob(
        "derive",
        "{'name': 'described-derived', 'base': 'described', 'files': [{'name': 'b', 'change': 'remove_edges', 'chunks': [%s]}]}"
            .formatted(callOperation(200, "POST /v1/uploads", "2\n")));
    callOperation(
        204, "DELETE /v1/uploads/" + Json.MAPPER.readTree(chunk).get("chunk_id").asText(), "");
    runJob("generate", "{'name': 'described-generated', 'model': 'transport', 'scale': 12}");
    String searchId = runJob("sssp", "{'snapshot': 'described', 'sources': ['0', '7']}");
    String search = "/v1/jobs/" + searchId;
    String forest = "/v1/jobs/" + runJob("mst", "{'snapshot': 'described'}");
    runJob("verify", "{'job_id': '" + searchId + "'}");
    runJob("backup", "{'location': 'described-backup', 'snapshots': ['described']}");
    runJob("verify_backup", "{'location': 'described-backup'}");
    callOperation(
        404, "POST /v1/jobs/restore", "{'location': 'described-backup', 'backup_id': 'absent'}");
    for (String path :
        "health ready openapi.json identity cluster jobs snapshots snapshots/described metrics metrics/cluster metrics/targets"
            .split(" ", -1)) {
      getBody("/v1/" + path);
    }
    String comparison =
        "{'load': {'name': 'described', 'directed': false, 'columns': ['source', 'target', 'weight'], 'files': []}, 'content_digest': '%s'}";
    callOperation(409, "POST /v1/snapshots/described/compare", comparison.formatted("0"));
    // The SHA-256 of 16 zero bytes and the upload, which is one block. Snapshots store it.
    callOperation(
        200,
        "POST /v1/snapshots/described/compare",
        comparison.formatted("b907e3d934aafe121c100e0090407a7b1a016f0d548114b356a8676c59c10dce"));
    String preview =
        "{'load': {'name': '', 'files': []}, 'excerpts': [{'name': 'a', 'size_bytes': 8, 'ranges': [%s]}]}";
    callOperation(200, "POST /v1/load-preview", preview.formatted(""));
    // The content is a comment and the row 1,2,3.
    callOperation(
        200,
        "POST /v1/load-preview",
        preview.formatted("{'offset': 0, 'content': 'IwoxLDIsMwo='}"));
    callOperation(400, "POST /v1/load-preview", preview.formatted("{'offset': 0, 'content': '?'}"));
    callOperation(200, "POST /v1/prune-plan", "{'keep_latest': 1}");
    callOperation(200, "POST /v1/prune-plan", "{'created_before': '2026-01-31T00:00:00Z'}");
    callOperation(200, "POST /v1/snapshots/described/reindex" + createIdQuery("described"), "");
    callOperation(200, "POST /v1/snapshots/described/export", "{}");
    callOperation(200, "POST /v1/snapshots/described/export-plan", "{}");
    callOperation(
        200, "POST /v1/snapshots/described/export-piece", "{'export': {}, 'cell': 0, 'index': 0}");
    String vertices = callOperation(200, "POST /v1/uploads", "id,x,y\n7,2.35,48.85\n");
    runJob(
        "derive",
        "{'name': 'described-located', 'base': 'described', 'files': [{'name': 'v', 'change': 'set_vertices', 'chunks': [%s]}]}"
            .formatted(vertices));
    assertThat(
            callOperation(
                200,
                "POST /v1/snapshots/described-located/snap",
                "{'longitudes': [2.35, 0], 'latitudes': [48.85, 0], 'max_snap_distance': 10}"))
        .isEqualToIgnoringWhitespace(
            "{'points': [{'vertex': '7', 'snap_distance': 0.0}, {}]}".replace('\'', '"'));
    callOperation(
        400,
        "POST /v1/snapshots/described-located/snap",
        "{'longitudes': [200], 'latitudes': [0]}");
    callOperation(200, "POST /v1/snap-columns", "{'header': ['lat', 'lon']}");
    callOperation(400, "POST /v1/snap-columns", "{'header': []}");
    getBody("/v1/jobs?state=complete&limit=2");
    getBody(search + "/trace");
    getBody(search + "/distance?source=0&vertex=2");
    getBody(search + "/distance?source=0&vertex=8");
    callOperation(200, "POST " + search + "/export", "{'sources': ['0']}");
    callOperation(200, "POST " + search + "/export-plan", "{}");
    callOperation(200, "POST " + search + "/export-plan", "{'targets': ['2']}");
    callOperation(200, "POST " + search + "/export-piece", "{'export': {}, 'cell': 0, 'index': 0}");
    callOperation(
        200, "POST " + search + "/server-export?wait_millis=60000", "{'name': 'described'}");
    callOperation(
        200,
        "POST " + search + "/export-plan",
        "{'pairs': {'sources': ['0'], 'vertices': ['2']}, 'routes': true}");
    callOperation(200, "POST " + search + "/flows?format=csv", "source,vertex,demand\n0,2,5\n");
    getBody("/v1/server-exports");
    callOperation(404, "DELETE /v1/server-exports/described?started_at=2026-01-31T00:00:00Z", "");
    getBody(search + "/path?source=0&vertex=2");
    getBody(search + "/path?source=0&vertex=8");
    callOperation(200, "POST " + forest + "/cancel", "");
    callOperation(204, "DELETE " + forest, "");
    callOperation(404, "GET " + forest, "");
    callOperation(409, "DELETE /v1/snapshots/described" + createIdQuery("described"), "");
    callOperation(
        204, "DELETE /v1/snapshots/described-generated" + createIdQuery("described-generated"), "");
    callOperation(404, "POST /v1/nodes/999/drain", "");
    callOperation(409, "GET /v1/cluster/recover", "");
    callOperation(409, "POST /v1/cluster/recover?recovery_id=outdated", "");
    callOperation(409, "GET /v1/cluster/rebuild", "");
    callOperation(409, "POST /v1/cluster/rebuild?generation=0", "");
    callOperation(204, "POST /v1/cluster/resume?suspension_id=ended", "");
    String token = callOperation(200, "POST /v1/tokens", "{'name': 'described'}");
    callOperation(200, "POST /v1/dashboard-tokens", "{}");
    getBody("/v1/tokens");
    getBody("/v1/usage");
    getBody("/v1/audit-events?since_seconds=60&limit=5");
    revokeToken(token);

    assertThat(listOperations().keySet())
        .allMatch(
            name ->
                calledOperations.stream()
                    .anyMatch(called -> called.matches(name.replaceAll("\\{\\w+}", "[^/]+"))),
            "was called");
  }

  @Test
  void rejectsResponsesThatDepartFromTheDocument() {
    for (String body : List.of("{}", "{\"status\": 1}", "{\"status\": \"ok\", \"extra\": 1}")) {
      assertThat(validateResponse("GET", "/v1/health", 200, "application/json", body).hasErrors())
          .as(body)
          .isTrue();
    }
  }

  @Test
  void requiresTokenExceptWhereTheDocumentSaysSo() throws Exception {
    List<String> publicOperations = new ArrayList<>();
    for (Map.Entry<String, JsonNode> operation : listOperations().entrySet()) {
      String[] words = operation.getKey().replaceAll("\\{\\w+}", "999").split(" ", 2);
      boolean isPublic = operation.getValue().has("security");
      assertThat(sendRequest(words[0], words[1], "", "wrong", "key").statusCode())
          .as(operation.getKey())
          .isEqualTo(isPublic ? 200 : 401);
      if (isPublic) {
        publicOperations.add(words[1]);
      }
    }
    assertThat(publicOperations).containsExactly("/v1/health", "/v1/openapi.json", "/v1/ready");
  }

  @Test
  void returnsTheSameTokenToARetryUntilItIsRevoked() throws Exception {
    String body = "{\"name\": \"retried\"}";
    String first = sendRequest("POST", "/v1/tokens", body, config.token(), "one").body();
    assertThat(first).contains("dsp_");
    assertThat(sendRequest("POST", "/v1/tokens", body, config.token(), "one").body())
        .isEqualTo(first);
    revokeToken(first);
    assertThat(sendRequest("POST", "/v1/tokens", body, config.token(), "one").statusCode())
        .isEqualTo(409);
  }

  @Test
  void countsRequestsAndJobsInMetrics() throws Exception {
    getBody("/v1/metrics");
    callOperation(404, "GET /v1/snapshots/missing", "");
    runJob("generate", "{'name': 'measured', 'model': 'transport', 'scale': 12}");
    assertThat(getBody("/v1/metrics"))
        .containsPattern(
            "request_duration_seconds_count\\{route=\"GET /v1/snapshots/\\{}\",status=\"404\"} [1-9]")
        .containsPattern("\ndeltaspan_exchange_sent_bytes_total [1-9]")
        .containsPattern("\ndeltaspan_disk_free_bytes [1-9]")
        .contains("\njvm_memory_used_bytes");
    assertThat(getBody("/v1/metrics/cluster"))
        .contains("\ndeltaspan_nodes{state=\"drained\"} 0", "\ndeltaspan_accepting_jobs 1")
        .containsPattern("\ndeltaspan_jobs\\{state=\"complete\"} [1-9]")
        .contains("\ndeltaspan_last_job_elapsed_seconds{kind=\"load\"}");
    assertThat(getBody("/v1/metrics/targets")).contains(config.addresses());
  }
}
