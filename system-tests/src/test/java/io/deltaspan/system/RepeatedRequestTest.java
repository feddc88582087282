package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.common.Json;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code --if-absent} and idempotency keys compare all that decides a snapshot's content. */
class RepeatedRequestTest {
  private static final String REQUEST_ID = "Deltaspan-Request-Id";
  private static final String EDGES = "edge_id,source,target,weight\n1,1,2,5\n2,2,3,5\n3,1,3,20\n";

  private final ProcessCluster cluster = ProcessCluster.getShared();
  private final String name = ProcessCluster.createName();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ifAbsentComparesKindOfEachChange(boolean isServerSide) throws Exception {
    String base = cluster.loadText(EDGES, "--directed");
    Path first = writeImport("first", "edge_id,weight\n1,2\n");
    Path second = writeImport("second", "edge_id,weight\n2,3\n");
    String updateFirst = "--update-weights=" + first;
    String updateSecond = "--update-weights=" + second;
    derive(base, isServerSide, updateFirst, updateSecond).requireSuccess();
    derive(base, !isServerSide, updateFirst, updateSecond).requireSuccess();
    derive(base, isServerSide, updateFirst, "--remove-edges=" + second)
        .requireFailure(2, "update_weights (2 files)", "remove_edges (1 file)");
    derive(base, isServerSide, "--add-edges=" + first, "--add-edges=" + second)
        .requireFailure(2, "add_edges (2 files)");
  }

  @Test
  void ifAbsentRefusesReplacedBase() {
    String base = cluster.loadText(EDGES, "--directed");
    String update = "--update-weights=" + cluster.writeFile("edge_id,weight\n1,2\n");
    derive(base, false, update).requireSuccess();
    cluster.run("snapshot", "delete", base).requireSuccess();
    derive(base, false, update).requireSuccess();
    loadReplacement(base);
    derive(base, false, update).requireFailure(2, "another base", base);
  }

  @Test
  void comparisonWithoutKindsOfChangeAsksForUpgrade() throws Exception {
    String base = cluster.loadText(EDGES, "--directed");
    // Files without a block have the digest 0.
    derive(base, false, "--remove-edges=" + cluster.writeFile("")).requireSuccess();
    Map<String, Object> load = Map.of("name", name, "base", base, "files", List.of());
    JsonNode response =
        post(
            "/v1/snapshots/" + name + "/compare",
            Map.of("load", load, "content_digest", "0".repeat(64)),
            name);
    assertThat(response.path("message").asText()).contains("upgrade the command line");
  }

  @Test
  void keyOfDerivationRefusesReplacedBase() throws Exception {
    String base = cluster.loadText(EDGES, "--directed");
    String file = writeImport("update", "edge_id,weight\n1,2\n").toString();
    Map<String, Object> request =
        Map.of(
            "name", name,
            "base", base,
            "files", List.of(Map.of("name", file, "change", "update_weights")));
    String jobId = awaitJob(post("/v1/jobs/derive", request, name));
    cluster.run("snapshot", "delete", base).requireSuccess();
    assertThat(post("/v1/jobs/derive", request, name).path("job_id").asText()).isEqualTo(jobId);
    loadReplacement(base);
    assertConflict(post("/v1/jobs/derive", request, name), "another snapshot");
  }

  @Test
  void keyOfImportRefusesChangedFile() throws Exception {
    Path file = writeImport("edges", EDGES);
    Map<String, Object> request =
        Map.of("name", name, "directed", true, "files", List.of(Map.of("name", file.toString())));
    String jobId = awaitJob(post("/v1/jobs/load", request, name));
    FileTime modifiedAt = Files.getLastModifiedTime(file);
    Files.setLastModifiedTime(writeImport("edges", EDGES.replace("2,3,5", "2,3,6")), modifiedAt);
    assertConflict(post("/v1/jobs/load", request, name), "other content");
    writeImport("edges", EDGES);
    assertThat(post("/v1/jobs/load", request, name).path("job_id").asText()).isEqualTo(jobId);
    Files.delete(file);
    assertThat(post("/v1/jobs/load", request, name).path("job_id").asText()).isEqualTo(jobId);
  }

  @Test
  void keyOfImportRefusesChangedFilesThatALoadWouldRefuse() throws Exception {
    Path directory = Files.createDirectory(cluster.getImportDirectory().resolve(name));
    Path part = directory.resolve("part-00000-aaaaaaaa-aaaa-aaaa-aaaa-aaaaaaaaaaaa-c000.csv");
    Files.writeString(part, EDGES);
    Path marker = Files.createFile(directory.resolve("_SUCCESS"));
    Path other = writeImport("other", "edge_id,source,target,weight\n4,3,4,1\n");
    List<Map<String, String>> files =
        List.of(Map.of("name", directory.toString()), Map.of("name", other.toString()));
    Map<String, Object> request = Map.of("name", name, "directed", true, "files", files);
    String jobId = awaitJob(post("/v1/jobs/load", request, name));
    Files.delete(marker);
    Files.delete(other);
    assertThat(post("/v1/jobs/load", request, name).path("job_id").asText()).isEqualTo(jobId);
    Files.writeString(part, EDGES.replace("2,3,5", "2,3,60"));
    assertConflict(post("/v1/jobs/load", request, name), "_SUCCESS");
    Files.createFile(marker);
    assertConflict(post("/v1/jobs/load", request, name), "does not exist");
    Files.delete(part);
    assertThat(post("/v1/jobs/load", request, name).path("job_id").asText()).isEqualTo(jobId);
  }

  @Test
  void keyOfReindexKeepsItsBuild() throws Exception {
    String snapshot = cluster.loadText(EDGES, "--directed", "--wait-for-index");
    String path = createReindexPath(snapshot);
    String jobId = awaitJob(post(path, Map.of(), name));
    assertConflict(post(path + "&priority=low", Map.of(), name), "another request");
    // Like those of version 2, the stored digest lacks the job's priority.
    assertThat(awaitJob(post(path + "&priority=normal", Map.of(), name))).isEqualTo(jobId);
    cluster.run("snapshot", "delete", snapshot).requireSuccess();
    assertThat(post(path, Map.of(), name).path("job_id").asText()).isEqualTo(jobId);
    loadReplacement(snapshot);
    assertConflict(post(createReindexPath(snapshot), Map.of(), name), "another snapshot");
  }

  @Test
  void keyGetsItsJobOrConflictDuringTheDeletion() throws Exception {
    Map<String, String> tree = Map.of("snapshot", cluster.loadText(EDGES, "--directed"));
    DeltaspanClient client = new DeltaspanClient(cluster.getClientConfig());
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (int round = 0; round < 10; round++) {
        String key = name + "-" + round;
        String jobId = awaitJob(post("/v1/jobs/mst", tree, key));
        List<Future<JsonNode>> refusals =
            Stream.generate(() -> executor.submit(() -> repeatUntilRefused(tree, key, jobId)))
                .limit(8)
                .toList();
        client.deleteJob(jobId);
        for (Future<JsonNode> refusal : refusals) {
          assertConflict(refusal.get(), jobId + ", which has been deleted");
        }
      }
    }
  }

  /** Returns the first response that is not the job {@code jobId}. */
  private JsonNode repeatUntilRefused(Object tree, String key, String jobId) throws Exception {
    while (true) {
      JsonNode response = post("/v1/jobs/mst", tree, key);
      if (!response.path("job_id").asText().equals(jobId)) {
        return response;
      }
    }
  }

  private String createReindexPath(String snapshot) {
    return "/v1/snapshots/%s/reindex?snapshot_id=%d"
        .formatted(
            snapshot,
            new DeltaspanClient(cluster.getClientConfig()).getSnapshot(snapshot).snapshotId());
  }

  @Test
  void requestIdWithoutKeyKeepsItsOutcome() throws Exception {
    Map<String, String> tree = Map.of("snapshot", cluster.loadText(EDGES, "--directed"));
    String jobId = awaitJob(post("/v1/jobs/mst", tree, REQUEST_ID, name));
    assertThat(awaitJob(post("/v1/jobs/mst", tree, REQUEST_ID, name))).isEqualTo(jobId);

    Map<String, String> token = Map.of("name", name);
    String secret = post("/v1/tokens", token, REQUEST_ID, name).required("token").asText();
    assertThat(post("/v1/tokens", token, REQUEST_ID, name).path("token").asText())
        .isEqualTo(secret);
    cluster.run("token", "revoke", name).requireSuccess();
    post("/v1/tokens", token, REQUEST_ID, name);
    assertThat(cluster.run("token", "list").output()).doesNotContain(name + " ");
  }

  private CommandResult derive(String base, boolean isServerSide, String... changes) {
    Stream<String> command =
        Stream.of(
            "snapshot",
            "derive",
            base,
            "--name",
            name,
            "--if-absent",
            "--server-side=" + isServerSide);
    return cluster.run(Stream.concat(command, Stream.of(changes)).toArray());
  }

  private void loadReplacement(String snapshot) {
    Path file = cluster.writeFile(EDGES.replace("2,3,5", "2,3,50"));
    cluster.run("load", file, "--name", snapshot, "--directed").requireSuccess();
  }

  private Path writeImport(String suffix, String text) throws Exception {
    return Files.writeString(cluster.getImportDirectory().resolve(name + suffix + ".csv"), text);
  }

  private JsonNode post(String path, Object body, String idempotencyKey) throws Exception {
    return post(path, body, "Idempotency-Key", idempotencyKey);
  }

  private JsonNode post(String path, Object body, String header, String value) throws Exception {
    HttpResponse<byte[]> response =
        cluster.sendAsRoot(
            cluster.createRequest("POST", path, Json.toTree(body).toString()).header(header, value),
            HttpResponse.BodyHandlers.ofByteArray());
    return Json.decode(response.body(), JsonNode.class);
  }

  private String awaitJob(JsonNode job) {
    assertThat(job.has("job_id")).as("%s", job).isTrue();
    return cluster.runJob("job", "wait", job.get("job_id").asText()).jobId();
  }

  private static void assertConflict(JsonNode response, String expectedFragment) {
    assertThat(response.path("code").asText()).as("%s", response).isEqualTo("CONFLICT");
    assertThat(response.path("message").asText()).contains(expectedFragment);
  }
}
