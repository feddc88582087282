package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.deltaspan.api.ServerExport;
import io.deltaspan.api.ServerExportRequest;
import io.deltaspan.api.UnfinishedExport;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.common.Json;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The name, the owner, the failure and the cancellation of an unfinished server-side export. */
class ServerExportCancellationTest {
  private final ProcessCluster cluster = ProcessCluster.getShared();
  private final String name = ProcessCluster.createName() + "-export";
  private String jobId;

  @BeforeEach
  void computeResult() {
    jobId = cluster.runJob("mst", cluster.loadText("0,1,2\n", "--undirected")).jobId();
  }

  @Test
  void refusesOtherExportWithItsName() throws Exception {
    createInterruptedExport(1, "");
    cluster
        .run("export", jobId, "--server-output", name, "--format=parquet")
        .requireFailure(2, "unfinished export");
    cluster.run("server-export", "cancel", name).requireSuccess();
  }

  @Test
  void staysCancelledOnEveryNode() throws Exception {
    createInterruptedExport(1, "");
    cluster.run("server-export", "cancel", name).requireSuccess();
    for (String address : cluster.getClientConfig().addresses()) {
      assertThat(pollExport(address, Map.of("name", name)).path("code").asText())
          .isEqualTo("CANCELLED");
    }
    String address = cluster.getClientConfig().addresses().getFirst();
    assertThat(pollExport(address, Map.of("name", name, "start", true)).path("state").asText())
        .isEqualTo("complete");
  }

  @Test
  void pollOfRestartedExportIgnoresFailureOfCancelledRun() throws Exception {
    createExportWithBlockedCommit();
    String address = cluster.getClientConfig().addresses().getLast();
    Map<String, Object> poll = Map.of("name", name, "start", false);
    pollExport(address, poll, 0);
    waitUntilInterrupted();
    cluster.run("server-export", "cancel", name).requireSuccess();
    createInterruptedExport(2, "");
    assertThat(pollExport(address, poll).toString()).contains("\"state\":\"complete\"");
  }

  /** Returns the directory that has the manifest's name, and makes the commit fail. */
  private Path createExportWithBlockedCommit() throws Exception {
    Path manifest = createInterruptedExport(1, "").resolve("_manifest.json");
    Files.delete(manifest);
    return Files.createDirectory(manifest);
  }

  private void createExportWithLargePart() throws Exception {
    Path staging = createInterruptedExport(1, "");
    // An intact part that exceeds both the estimate and max_size_bytes stops the run.
    byte[] part = new byte[2 << 20];
    CRC32C checksum = new CRC32C();
    checksum.update(part);
    Files.write(staging.resolve("part-0000000.csv"), part);
    Files.createFile(
        staging.resolve(".part-0000000.csv.%08x.checksum".formatted(checksum.getValue())));
  }

  @Test
  void newRequestIgnoresFailureOfReplacementRun() throws Exception {
    createExportWithLargePart();
    String address = cluster.getClientConfig().addresses().getLast();
    Map<String, Object> limited = Map.of("name", name, "max_size_bytes", 1 << 20, "start", true);
    createUnreportedFailure(address, limited);
    pollExport(address, limited, 0);
    waitUntilInterrupted();
    assertThat(pollExport(address, Map.of("name", name, "start", true)).toString())
        .contains("\"state\":\"complete\"");
  }

  @Test
  void newRequestIgnoresFailedSizeCheckOfEarlierRun() throws Exception {
    createExportWithLargePart();
    String address = cluster.getClientConfig().addresses().getLast();
    createUnreportedFailure(address, Map.of("name", name, "max_size_bytes", 1 << 20));
    assertThat(pollExport(address, Map.of("name", name, "start", true)).toString())
        .contains("\"state\":\"complete\"");
  }

  /** The node does not know whether another one has received a request with {@code start}. */
  @Test
  void pollWithHigherLimitIgnoresFailedSizeCheckOfEarlierRun() throws Exception {
    createExportWithLargePart();
    String address = cluster.getClientConfig().addresses().getLast();
    createUnreportedFailure(address, Map.of("name", name, "max_size_bytes", 1 << 20));
    assertThat(pollExport(address, Map.of("name", name, "start", false)).toString())
        .contains("\"state\":\"complete\"");
  }

  @Test
  void pollReportsFailureOfEarlierRunOnlyIfItPersists() throws Exception {
    Path manifest = createExportWithBlockedCommit();
    String address = cluster.getClientConfig().addresses().getLast();
    Map<String, Object> poll = Map.of("name", name, "start", false);
    createUnreportedFailure(address, poll);
    assertThat(pollExport(address, poll, 0).toString()).contains("cannot write");
    createUnreportedFailure(address, poll);
    Files.delete(manifest);
    assertThat(pollExport(address, poll).toString()).contains("\"state\":\"complete\"");
  }

  @Test
  void pollAfterAMinuteReportsPersistentFailure() throws Exception {
    createExportWithBlockedCommit();
    String address = cluster.getClientConfig().addresses().getLast();
    Map<String, Object> poll = Map.of("name", name, "start", false);
    createUnreportedFailure(address, poll);
    Thread.sleep(Duration.ofSeconds(62));
    assertThat(pollExport(address, poll, 0).toString()).contains("cannot write");
    cluster.run("server-export", "cancel", name).requireSuccess();
  }

  @Test
  void pollsWithStartReportDiskWithoutInodes(@TempDir Path directory) throws Exception {
    TmpfsDisks.requireNamespaces();
    Path staging = createInterruptedExport(1, "");
    Path mountPoint = Files.createDirectory(directory.resolve("node-0"));
    try (MountNamespace namespace = new MountNamespace(directory, true)) {
      // The root directory and _origin.json take both inodes.
      namespace.runForEachNode("mount -t tmpfs -o nr_inodes=2 tmpfs \"$node\"");
      Path disk = namespace.resolvePath(mountPoint);
      Files.copy(staging.resolve("_origin.json"), disk.resolve("_origin.json"));
      Files.move(staging, staging.resolveSibling(name + "-original"));
      Files.createSymbolicLink(staging, disk);
      try {
        String address = cluster.getClientConfig().addresses().getLast();
        Map<String, Object> poll = Map.of("name", name, "start", true);
        createUnreportedFailure(address, poll);
        JsonNode response = pollExport(address, poll, 0);
        if (response.has("state")) {
          waitUntilInterrupted();
          response = pollExport(address, poll, 0);
        }
        assertThat(response.toString()).contains("INSUFFICIENT_CAPACITY", "No space left");
      } finally {
        Files.delete(staging);
      }
    }
  }

  /** Repeats {@code request} if its run fails before the response, which reports the failure. */
  private void createUnreportedFailure(String address, Map<String, Object> request)
      throws Exception {
    JsonNode response = pollExport(address, request, 0);
    for (int attempt = 0; attempt < 100 && !response.has("state"); attempt++) {
      response = pollExport(address, request, 0);
    }
    assertThat(response.toString()).contains("\"state\":\"running\"");
    waitUntilInterrupted();
  }

  private void waitUntilInterrupted() {
    waitUntil(
        "the run has failed",
        () ->
            listExports()
                .anyMatch(
                    export -> export.name().equals(name) && export.state().equals("interrupted")));
  }

  @Test
  void delayedCancellationKeepsLaterExport() throws Exception {
    try (InterceptingProxy proxy =
        new InterceptingProxy(cluster, cluster.getClientConfig().token())) {
      createInterruptedExport(1, "");
      proxy.delayRequest("DELETE");
      proxy.run("server-export", "cancel", name).requireSuccess();
      createInterruptedExport(2, "");
      proxy.sendDelayedRequest();
      assertThat(listExportNames()).contains(name);
      proxy.dropResponse("DELETE");
      proxy.run("server-export", "cancel", name).requireSuccess();
      assertThat(listExportNames()).doesNotContain(name);
    }
  }

  @Test
  void cancellationAndStartHaveNoEffectAfterTheirCallsHaveEnded() throws Exception {
    try (InterceptingProxy proxy =
        new InterceptingProxy(cluster, cluster.getClientConfig().token())) {
      DeltaspanClient client = proxy.createClient(Duration.ofNanos(-1));
      Path staging = createInterruptedExport(1, "");
      proxy.delayRequest("DELETE");
      assertThatThrownBy(() -> client.cancelServerExport(name)).hasMessageContaining("unavailable");
      proxy.sendDelayedRequest();
      assertThat(listExportNames()).contains(name);

      proxy.delayRequest("POST");
      ServerExportRequest start = new ServerExportRequest(name, null).withStart(true);
      assertThatThrownBy(() -> client.advanceServerExport(jobId, start, Duration.ofSeconds(20)))
          .hasMessageContaining("unavailable");
      proxy.sendDelayedRequest();
      assertThat(staging).exists();
      cluster.run("server-export", "cancel", name).requireSuccess();
    }
  }

  @Test
  void laterTokenOwnsExportOnlyIfItInherits() throws Exception {
    JsonNode first = cluster.run("token", "create", name, "--json").decodeJson(JsonNode.class);
    createInterruptedExport(1, first.path("token_id").asText());
    cancelWithNewToken(false).requireFailure(2, name + "~revoked");
    cancelWithNewToken(true).requireSuccess();
  }

  private CommandResult cancelWithNewToken(boolean inherit) {
    Path config =
        cluster.getImportDirectory().resolveSibling(ProcessCluster.createName() + ".json");
    cluster.run("token", "revoke", name).requireSuccess();
    cluster
        .run("token", "create", name, "--inherit=" + inherit, "--output", config)
        .requireSuccess();
    return CommandResult.runCommand("server-export", "cancel", name, "--config", config);
  }

  /** Turns a finished export into one of the user {@code name} that stopped before its commit. */
  private Path createInterruptedExport(long startedAtMillis, String tokenId) throws Exception {
    String address = cluster.getClientConfig().addresses().getFirst();
    JsonNode response = pollExport(address, Map.of("name", name, "start", true));
    Path directory = Path.of(Json.fromTree(response, ServerExport.class).directory());
    JsonNode manifest = Json.MAPPER.readTree(directory.resolve("_manifest.json").toFile());
    Files.write(
        directory.resolve("_origin.json"),
        Json.encode(
            Map.of(
                "job_id", jobId,
                "user", name,
                "started_at_millis", startedAtMillis,
                "token_id", tokenId)));
    String stagingName = ".%s.%s.v3.partial".formatted(name, manifest.get("fingerprint").asText());
    return Files.move(directory, directory.resolveSibling(stagingName));
  }

  private JsonNode pollExport(String address, Map<String, Object> request) throws Exception {
    return pollExport(address, request, 60_000);
  }

  private JsonNode pollExport(String address, Map<String, Object> request, int waitMillis)
      throws Exception {
    String path = "/v1/jobs/" + jobId + "/server-export?wait_millis=" + waitMillis;
    HttpResponse<byte[]> response =
        cluster.sendAsRoot(
            ProcessCluster.createRequest(address, "POST", path, Json.toTree(request).toString()),
            HttpResponse.BodyHandlers.ofByteArray());
    return Json.decode(response.body(), JsonNode.class);
  }

  private List<String> listExportNames() {
    return listExports().map(UnfinishedExport::name).toList();
  }

  private Stream<UnfinishedExport> listExports() {
    return Stream.of(
        cluster.run("server-export", "list", "--json").decodeJson(UnfinishedExport[].class));
  }
}
