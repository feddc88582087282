package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.api.MstRequest;
import io.deltaspan.api.Snapshot;
import io.deltaspan.api.UploadedChunk;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.client.ClientConfig;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.common.Json;
import io.deltaspan.testing.RandomGraphs;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The API as curl sees it. */
@Timeout(300)
class HttpApiTest {

  private final ProcessCluster cluster = ProcessCluster.getShared();
  private final ClientConfig config = cluster.getClientConfig();

  private HttpResponse<String> getWithoutToken(String path) throws Exception {
    return ProcessCluster.HTTP.send(
        cluster.createRequest("GET", path, "").build(), HttpResponse.BodyHandlers.ofString());
  }

  private HttpResponse<String> postRequest(String path, String body) throws Exception {
    return cluster.sendAsRoot(
        cluster.createRequest("POST", path, body), HttpResponse.BodyHandlers.ofString());
  }

  private static void assertError(
      HttpResponse<String> response, int expectedStatus, String expectedCode) throws IOException {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
    assertThat(Json.MAPPER.readTree(response.body()).get("code").asText()).isEqualTo(expectedCode);
  }

  @Test
  void requiresTokenExceptForHealth() throws Exception {
    assertThat(getWithoutToken("/v1/health").statusCode()).isEqualTo(200);
    HttpResponse<String> refusal = getWithoutToken("/v1/jobs");
    assertError(refusal, 401, "UNAUTHORIZED");
    assertThat(refusal.headers().firstValue("WWW-Authenticate")).hasValue("Bearer");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sssp", "mst", "load", "generate", "verify"})
  void refusesMalformedSubmissions(String kind) throws Exception {
    for (String body :
        List.of("", "{", "null", "[]", "{}", "{\"unknown\": 1}", "[".repeat(100_000))) {
      assertError(postRequest("/v1/jobs/" + kind, body), 400, "INVALID_INPUT");
    }
  }

  @Test
  void refusesNullElements() throws Exception {
    String name = cluster.loadText("0,1,2\n", "--directed");
    assertError(
        postRequest("/v1/jobs/sssp", "{\"snapshot\": \"" + name + "\", \"sources\": [null]}"),
        400,
        "INVALID_INPUT");
    for (String files :
        List.of(
            "[null]",
            "[{}]",
            "[{\"name\": \"a\", \"chunks\": [null]}]",
            "[{\"name\": \"a\", \"chunks\": [{}]}]")) {
      assertError(
          postRequest(
              "/v1/jobs/load",
              "{\"name\": \"nulls\", \"directed\": true, \"files\": " + files + "}"),
          400,
          "INVALID_INPUT");
    }
  }

  @Test
  void listsALoadWithTheIdOfItsSnapshot() {
    String name = cluster.loadText("0,1,2\n", "--directed");
    DeltaspanClient client = new DeltaspanClient(cluster.getClientConfig());
    assertThat(client.listJobs())
        .filteredOn(job -> job.kind().equals("load") && job.snapshot().equals(name))
        .extracting(Job::snapshotId)
        .containsExactly(client.getSnapshot(name).snapshotId());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          jobs/mst                    | {"snapshot": "NAME"}
          jobs/sssp                   | {"snapshot": "NAME", "sources": ["0"]}
          snapshots/NAME/export       | {}
          snapshots/NAME/export-plan  | {}
          snapshots/NAME/export-piece | {"export": {}, "cell": 0, "index": 0}
          snapshots/NAME/compare      | {"load": {"name": "NAME", "files": []}}
          """)
  void checksSnapshotIdOfQuery(String pathTemplate, String bodyTemplate) throws Exception {
    String name = cluster.loadText("0,1,2\n", "--directed");
    long id =
        cluster.run("snapshot", "show", name, "--json").decodeJson(Snapshot.class).snapshotId();
    String path = "/v1/" + pathTemplate.replace("NAME", name);
    String body = bodyTemplate.replace("NAME", name);
    assertError(postRequest(path + "?snapshot_id=" + (id + 1), body), 404, "NOT_FOUND");
    assertThat(postRequest(path + "?snapshot_id=" + id, body).statusCode())
        .isEqualTo(postRequest(path, body).statusCode());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          jobs/derive?snapshot_id=1            | {}                 | unknown query parameter 'snapshot_id'
          jobs/job-1/export?nearest=true       | {}                 | unknown query parameter 'nearest'
          jobs/mst?snapshot_id=1&snapshot_id=2 | {}                 | is repeated
          jobs/mst?snapshot_id=1               | {"snapshot_id": 2} | 1 in the query, but 2 in the body
          """)
  void refusesQueryParameterWithoutEffect(String path, String body, String expectedMessage)
      throws Exception {
    HttpResponse<String> response = postRequest("/v1/" + path, body);
    assertError(response, 400, "INVALID_INPUT");
    assertThat(response.body()).contains(expectedMessage);
  }

  @Test
  void refusesOversizedBodies() throws Exception {
    assertError(postRequest("/v1/jobs/mst", " ".repeat(17 << 20)), 413, "TOO_LARGE");
    assertError(
        postRequest("/v1/uploads", "0".repeat(UploadedChunk.MAX_SIZE_BYTES + 1)), 413, "TOO_LARGE");
    assertError(postRequest("/v1/unknown", ""), 404, "NOT_FOUND");
  }

  @Test
  void survivesRandomBytesOnBothPorts() throws Exception {
    LocalNode node = cluster.getLauncher().getNodes().getFirst();
    long pid = node.findPid().orElseThrow();
    byte[] bytes = new byte[4096];
    new SplittableRandom(1).nextBytes(bytes);
    for (String address : List.of(node.getAddress(), node.getHttpAddress())) {
      URI uri = URI.create("//" + address);
      try (Socket socket = new Socket(uri.getHost(), uri.getPort())) {
        socket.getOutputStream().write(bytes);
      }
    }
    assertThat(cluster.runJob("mst", cluster.loadText("0,1,2\n", "--directed")).state())
        .isEqualTo("complete");
    assertThat(cluster.getStatus().nodes())
        .anyMatch(status -> status.pid() == pid && status.state().equals("up"));
  }

  @Test
  void returnsOneJobPerIdempotencyKeyOnEveryNode() {
    MstRequest request = new MstRequest(cluster.loadText("0,1,2\n", "--directed"));
    Set<String> jobIds =
        config.addresses().parallelStream()
            .map(
                address ->
                    new DeltaspanClient(new ClientConfig(List.of(address), config.token(), null)))
            .map(client -> client.submitJob("mst", request, "nightly-tree").jobId())
            .collect(Collectors.toSet());
    assertThat(jobIds).hasSize(1);
    assertThat(new DeltaspanClient(config).listJobs())
        .filteredOn(job -> job.kind().equals("mst") && job.snapshot().equals(request.snapshot()))
        .hasSize(1);
  }

  @Test
  void exportsTheSameBytesAsTheCommand() throws Exception {
    Job job = cluster.runJob("mst", cluster.loadGraph(RandomGraphs.createGraph(3, 40_000)));
    HttpResponse<String> response = postRequest("/v1/jobs/" + job.jobId() + "/export", "");
    assertThat(response.body().lines().toList()).isEqualTo(cluster.exportLines(job));
  }
}
