package io.deltaspan.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.api.Job;
import io.deltaspan.api.ServerExport;
import io.deltaspan.api.ServerExportRequest;
import io.deltaspan.api.UnfinishedExport;
import io.deltaspan.client.ClientConfig;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.common.Json;
import io.deltaspan.testing.TestDevice;
import java.io.RandomAccessFile;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The name, the owner, the failure and the cancellation of a server-side export. */
class ServerExportTest {
  private final ProcessCluster cluster = ProcessCluster.getShared();
  private final DeltaspanClient client = new DeltaspanClient(cluster.getClientConfig());
  private final String name = ProcessCluster.createName() + "-export";
  private final ServerExportRequest request = new ServerExportRequest(name, null);
  private String snapshot;
  private String jobId;

  @BeforeEach
  void computeResult() {
    snapshot = cluster.loadText("0,1,2\n", "--undirected");
    jobId = cluster.runJob("mst", snapshot).jobId();
  }

  @Test
  void writesNestedNamesButNoneInsideAnotherExport() throws Exception {
    String nested = name + "/date=2027-01-09";
    ServerExport export =
        cluster
            .run("export", jobId, "--server-output", nested, "--json")
            .decodeJson(ServerExport.class);
    assertThat(export.directory()).endsWith("/exports/" + nested);
    assertThat(Path.of(export.directory()).toFile().list())
        .containsExactlyInAnyOrder("part-0000000.csv", "_manifest.json", "_SUCCESS");
    // A cancellation that comes too late finds the export's job by its nested name.
    String jobs =
        cluster
            .sendAsRoot(
                cluster.createRequest("GET", "/v1/jobs?kind=export&snapshot=" + snapshot, ""),
                HttpResponse.BodyHandlers.ofString())
            .body();
    Job job = Json.decode(jobs.getBytes(UTF_8), Job[].class)[0];
    String path =
        "/v1/server-exports/%s?started_at=%s"
            .formatted(URLEncoder.encode(nested, UTF_8), job.submittedAt());
    assertThat(
            cluster
                .sendAsRoot(
                    cluster.createRequest("DELETE", path, ""), HttpResponse.BodyHandlers.ofString())
                .body())
        .contains("no unfinished export has the name '" + nested);
    assertThat(Path.of(export.directory(), "_SUCCESS")).exists();
    cluster.run("export", jobId, "--server-output", name + "/date=2027-01-10").requireSuccess();
    for (String used : List.of(name, nested + "/a", nested + "/_SUCCESS/a", name + "/../a")) {
      cluster.run("export", jobId, "--server-output", used).requireFailure(2, "name");
    }
  }

  @Test
  void runningExportPinsItsJobAndHasNoVisibleFile() throws Exception {
    Path draft = ExportDrafts.createDraft(client, jobId, request);
    try (var _ = TestDevice.hangFile(draft.resolve("part-0000000.csv"))) {
      ServerExport export = client.advanceServerExport(jobId, request, Duration.ofMillis(300));
      assertThat(export.state()).isEqualTo("running");
      assertThat(Path.of(export.directory())).doesNotExist();
      assertThat(findExport().state()).isEqualTo("running");
      cluster.run("job", "delete", jobId).requireFailure(2, "pinned");
      cluster
          .run("export", jobId, "--server-output", name, "--format=parquet")
          .requireFailure(2, "unfinished export");
    }
    assertThat(client.exportOnServer(jobId, request, ProgressListener.NONE).partCount()).isOne();
    cluster.run("job", "delete", jobId).requireSuccess();
    cluster.run("snapshot", "delete", snapshot).requireSuccess();
  }

  @Test
  void cancelsRunningExport() throws Exception {
    Path draft = ExportDrafts.createDraft(client, jobId, request);
    Path part = draft.resolve("part-0000000.csv");
    var _ = TestDevice.hangFile(part);
    // The cancellation deletes the pipe, so its readers are released through a second name.
    Path pipe = Files.createLink(draft.getParent().resolveSibling(name + "-pipe"), part);
    try {
      assertThat(client.advanceServerExport(jobId, request, Duration.ZERO).state())
          .isEqualTo("running");
      cluster.run("server-export", "cancel", name).requireSuccess();
    } finally {
      new RandomAccessFile(pipe.toFile(), "rw").close();
    }
    requireCancelledUntilStart();
  }

  @Test
  void refusesOtherExportWithTheNameOfAnInterruptedOne() throws Exception {
    createInterruptedExport();
    cluster
        .run("export", jobId, "--server-output", name, "--format=parquet")
        .requireFailure(2, "unfinished export");
    cluster.run("server-export", "cancel", name).requireSuccess();
    cluster.run("export", jobId, "--server-output", name, "--format=parquet").requireSuccess();
  }

  @Test
  void staysCancelledOnEveryNode() throws Exception {
    Path draft = createInterruptedExport();
    cluster.run("server-export", "cancel", name).requireSuccess();
    assertThat(draft.getParent()).doesNotExist();
    requireCancelledUntilStart();
  }

  private void requireCancelledUntilStart() throws Exception {
    for (String address : cluster.getClientConfig().addresses()) {
      assertThat(pollExport(address, Map.of("name", name), 0)).contains("CANCELLED");
    }
    assertThat(listExportNames()).doesNotContain(name);
    assertThat(client.exportOnServer(jobId, request, ProgressListener.NONE).partCount()).isOne();
  }

  @Test
  void everyPollReportsAFailureUntilTheExportResumesWithItsParts() throws Exception {
    Path draft = createInterruptedExport();
    assertThat(findExport())
        .extracting(
            UnfinishedExport::state, UnfinishedExport::jobId, UnfinishedExport::finishedPartCount)
        .containsExactly("interrupted", jobId, 1);
    for (String address : cluster.getClientConfig().addresses()) {
      for (boolean start : List.of(false, true)) {
        assertThat(pollExport(address, Map.of("name", name, "start", start), 0))
            .contains("cannot write");
      }
    }
    Object fileKey = Files.getAttribute(draft.resolve("part-0000000.csv"), "fileKey");
    Files.delete(draft.resolve("_manifest.json"));
    Path directory =
        Path.of(client.exportOnServer(jobId, request, ProgressListener.NONE).directory());
    assertThat(Files.getAttribute(directory.resolve("part-0000000.csv"), "fileKey"))
        .isEqualTo(fileKey);
    assertThat(listExportNames()).doesNotContain(name);
  }

  @Test
  void reportsDiskWithoutInodes(@TempDir Path directory) throws Exception {
    TmpfsDisks.requireNamespaces();
    Path draft = ExportDrafts.createDraft(client, jobId, request).getParent();
    Path mountPoint = Files.createDirectory(directory.resolve("node-0"));
    try (MountNamespace namespace = new MountNamespace(directory, true)) {
      // The root directory and _origin.json take both inodes.
      namespace.runForEachNode("mount -t tmpfs -o nr_inodes=2 tmpfs \"$node\"");
      Files.move(draft, draft.resolveSibling(name + "-original"));
      Files.createSymbolicLink(draft, namespace.resolvePath(mountPoint));
      try {
        String address = cluster.getClientConfig().addresses().getLast();
        Map<String, Object> poll = Map.of("name", name, "start", true);
        for (int waitMillis : List.of(60_000, 0)) {
          assertThat(pollExport(address, poll, waitMillis))
              .contains("INSUFFICIENT_CAPACITY", "No space left");
        }
      } finally {
        Files.delete(draft);
      }
    }
  }

  @Test
  void delayedCancellationKeepsLaterExport() throws Exception {
    try (InterceptingProxy proxy =
        new InterceptingProxy(cluster, cluster.getClientConfig().token())) {
      createInterruptedExport();
      proxy.delayRequest("DELETE");
      proxy.run("server-export", "cancel", name).requireSuccess();
      Path draft = createInterruptedExport();
      proxy.sendDelayedRequest();
      assertThat(draft).exists();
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
      DeltaspanClient expired = proxy.createClient(Duration.ofNanos(-1));
      Files.delete(createInterruptedExport().resolve("_manifest.json"));
      UnfinishedExport interrupted = findExport();
      proxy.delayRequest("DELETE");
      assertThatThrownBy(() -> expired.cancelServerExport(name))
          .hasMessageContaining("unavailable");
      proxy.sendDelayedRequest();
      proxy.delayRequest("POST");
      assertThatThrownBy(
              () ->
                  expired.advanceServerExport(
                      jobId, request.withStart(true), Duration.ofSeconds(20)))
          .hasMessageContaining("unavailable");
      proxy.sendDelayedRequest();
      assertThat(findExport()).isEqualTo(interrupted);
      cluster.run("server-export", "cancel", name).requireSuccess();
    }
  }

  @Test
  void laterTokenOwnsExportOnlyIfItInherits() throws Exception {
    createInterruptedExport(new DeltaspanClient(ClientConfig.read(createToken(name))));
    cancelWithNewToken(false).requireFailure(2, name + "~revoked");
    cancelWithNewToken(true).requireSuccess();
  }

  @Test
  void resumesAnExportOnlyForItsOwnerOrAnAdministrator() throws Exception {
    DeltaspanClient owner = new DeltaspanClient(ClientConfig.read(createToken(name + "-ada")));
    DeltaspanClient other = new DeltaspanClient(ClientConfig.read(createToken(name + "-bob")));
    Path draft = createInterruptedExport(owner);
    assertThatThrownBy(() -> other.exportOnServer(jobId, request, ProgressListener.NONE))
        .hasMessageContaining("belongs to " + name + "-ada");
    assertThatThrownBy(() -> owner.exportOnServer(jobId, request, ProgressListener.NONE))
        .hasMessageContaining("cannot write");
    assertThat(findExport().user()).isEqualTo(name + "-ada");
    Files.delete(draft.resolve("_manifest.json"));
    assertThat(client.exportOnServer(jobId, request, ProgressListener.NONE).partCount()).isOne();
  }

  private Path createToken(String user) {
    Path config = cluster.getImportDirectory().resolveSibling(user + ".json");
    cluster.run("token", "create", user, "--output", config).requireSuccess();
    return config;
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

  /** Returns the directory of the draft's parts. A directory in it has the manifest's name. */
  private Path createInterruptedExport() throws Exception {
    return createInterruptedExport(client);
  }

  private Path createInterruptedExport(DeltaspanClient owner) throws Exception {
    Path draft = ExportDrafts.createDraft(client, jobId, request);
    Files.createDirectory(draft.resolve("_manifest.json"));
    assertThatThrownBy(() -> owner.exportOnServer(jobId, request, ProgressListener.NONE))
        .hasMessageContaining("cannot write");
    return draft;
  }

  private String pollExport(String address, Map<String, Object> body, int waitMillis)
      throws Exception {
    String path = "/v1/jobs/" + jobId + "/server-export?wait_millis=" + waitMillis;
    return cluster
        .sendAsRoot(
            ProcessCluster.createRequest(address, "POST", path, Json.toTree(body).toString()),
            HttpResponse.BodyHandlers.ofString())
        .body();
  }

  private UnfinishedExport findExport() {
    return listExports().filter(export -> export.name().equals(name)).findFirst().orElseThrow();
  }

  private List<String> listExportNames() {
    return listExports().map(UnfinishedExport::name).toList();
  }

  private Stream<UnfinishedExport> listExports() {
    return Stream.of(
        cluster.run("server-export", "list", "--json").decodeJson(UnfinishedExport[].class));
  }
}
