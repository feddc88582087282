package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.api.Job;
import io.deltaspan.api.MstRequest;
import io.deltaspan.api.Snapshot;
import io.deltaspan.api.Token;
import io.deltaspan.client.DeltaspanClient;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A command acts on the object that had the name when it began, and only until it returns. */
class DelayedRequestTest {
  private final ProcessCluster cluster = ProcessCluster.getShared();
  private final String name = ProcessCluster.createName() + "-delayed";
  private InterceptingProxy proxy;

  /** An analyst's requests also pass the checks of ownership. */
  @BeforeEach
  void startProxy() throws IOException {
    proxy = new InterceptingProxy(cluster, createToken(name + "-owner"));
  }

  @AfterEach
  void stopProxy() {
    proxy.close();
  }

  @Test
  void delayedDeletionKeepsLaterSnapshot() throws Exception {
    loadSnapshot(5);
    proxy.delayRequest("DELETE");
    proxy.run("snapshot", "delete", name).requireSuccess();
    loadSnapshot(7);
    proxy.sendDelayedRequest();
    assertThat(exportEdges(name)).endsWith("0,1,2,7");
  }

  @Test
  void delayedDeletionRepeatsItsRefusal() throws Exception {
    loadSnapshot(5);
    String jobId = proxy.run("mst", name, "--json").decodeJson(Job.class).jobId();
    proxy.delayRequest("DELETE");
    proxy.run("snapshot", "delete", name).requireFailure(2, "pinned");
    proxy.run("job", "delete", jobId).requireSuccess();
    proxy.sendDelayedRequest();
    assertThat(exportEdges(name)).endsWith("0,1,2,5");
  }

  @Test
  void deletionHasNoEffectAfterItsCallHasEndedAsUnavailable() throws Exception {
    loadSnapshot(5);
    proxy.delayRequest("DELETE");
    DeltaspanClient client = proxy.createClient(Duration.ofNanos(-1));
    assertThatThrownBy(() -> client.deleteSnapshot(name)).hasMessageContaining("unavailable");
    assertThat(exportEdges(name)).endsWith("0,1,2,5");
    proxy.sendDelayedRequest();
    assertThat(cluster.run("snapshot", "show", name).exitCode())
        .as("the status of the snapshot")
        .isZero();
  }

  @Test
  void submissionHasNoEffectAfterItsCallHasEndedAsUnavailable() throws Exception {
    loadSnapshot(5);
    proxy.delayRequest("POST /v1/jobs/mst");
    DeltaspanClient client = proxy.createClient(Duration.ofNanos(-1));
    assertThatThrownBy(() -> client.submitMst(new MstRequest(name)))
        .hasMessageContaining("unavailable");
    proxy.sendDelayedRequest();
    assertThat(listJobKinds()).containsExactly("load", "index");
  }

  @Test
  void repeatsAnExpiredAttemptWithoutARetryTimeout() {
    loadSnapshot(5);
    proxy.runBeforeRequest(
        "DELETE",
        () ->
            new CompletableFuture<>().completeOnTimeout(true, 2100, TimeUnit.MILLISECONDS).join());
    proxy.createClient(Duration.ofNanos(-1)).deleteSnapshot(name);
    cluster.run("snapshot", "show", name).requireFailure(2, "does not exist");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedPlainDeletionKeepsLaterSnapshot(boolean hasId) throws Exception {
    loadSnapshot(5);
    Snapshot first = proxy.run("snapshot", "show", name, "--json").decodeJson(Snapshot.class);
    String query = hasId ? "?snapshot_id=" + first.snapshotId() : "";
    proxy.delayRequest("DELETE");
    assertThat(proxy.sendPlainRequest("DELETE", "/v1/snapshots/" + name + query)).isEqualTo(503);
    replaceSnapshot(7);
    proxy.sendDelayedRequest();
    assertThat(exportEdges(name)).endsWith("0,1,2,7");
  }

  @Test
  void delayedPlainRevocationKeepsLaterToken() throws Exception {
    try (InterceptingProxy root =
        new InterceptingProxy(cluster, cluster.getClientConfig().token())) {
      createToken(name);
      root.delayRequest("DELETE");
      assertThat(root.sendPlainRequest("DELETE", "/v1/tokens/" + name)).isEqualTo(503);
      cluster.run("token", "revoke", name).requireSuccess();
      createToken(name);
      root.sendDelayedRequest();
      assertThat(listTokenNames()).contains(name);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "DELETE, /v1/snapshots/roads, snapshot_id, GET /v1/snapshots/roads",
    "POST, /v1/snapshots/roads/reindex, snapshot_id, GET /v1/snapshots/roads",
    "DELETE, /v1/tokens/ada, token_id, GET /v1/tokens",
    "DELETE, /v1/server-exports/table, started_at, GET /v1/server-exports",
    "POST, /v1/cluster/rebuild, generation, GET /v1/cluster/rebuild"
  })
  void refusesDestructiveRequestWithoutId(String method, String path, String idName, String source)
      throws Exception {
    HttpResponse<String> response =
        cluster.sendAsRoot(
            cluster.createRequest(method, path, ""), HttpResponse.BodyHandlers.ofString());
    assertThat(response.body()).contains("INVALID_INPUT", idName, source);
  }

  /** Only the connection stalls, so the node answers the client's probes. */
  @Test
  void exportOvertakesStalledRequestForItsPlan() {
    loadSnapshot(5);
    CompletableFuture<Boolean> hasOvertaken = new CompletableFuture<>();
    proxy.runBeforeRequest(
        "POST .*/export-plan",
        () -> hasOvertaken.completeOnTimeout(false, 5, TimeUnit.SECONDS).join());
    assertThat(proxy.run("snapshot", "export", name, "--output=-").listLines()).endsWith("0,1,2,5");
    hasOvertaken.complete(true);
    assertThat(hasOvertaken.join()).as("the export beside its stalled request").isTrue();
  }

  @Test
  void retriedDeletionSucceedsOnlyIfItDeleted() {
    loadSnapshot(5);
    String jobId = proxy.run("mst", name, "--json").decodeJson(Job.class).jobId();
    proxy.dropResponse("DELETE");
    proxy.run("job", "delete", jobId).requireSuccess();
    proxy.dropResponse("DELETE");
    proxy.run("snapshot", "delete", name).requireSuccess();
    proxy.dropResponse("DELETE");
    proxy.run("job", "delete", jobId).requireFailure(2, "does not exist");
    proxy.dropResponse("DELETE");
    proxy.run("snapshot", "delete", name).requireFailure(2, "does not exist");
  }

  @Test
  void delayedSubmissionRepeatsItsRefusal() throws Exception {
    proxy.delayRequest("POST /v1/jobs/mst");
    proxy.run("mst", name).requireFailure(2, "does not exist");
    loadSnapshot(5);
    proxy.sendDelayedRequest();
    assertThat(listJobKinds()).containsExactly("load", "index");
  }

  @Test
  void delayedTokenRequestsKeepLaterState() throws Exception {
    try (InterceptingProxy root =
        new InterceptingProxy(cluster, cluster.getClientConfig().token())) {
      createToken(name);
      root.delayRequest("DELETE");
      root.run("token", "revoke", name).requireSuccess();
      createToken(name);
      root.sendDelayedRequest();
      assertThat(listTokenNames()).contains(name);

      root.delayRequest("POST /v1/tokens");
      root.run("token", "create", name).requireFailure(2, "already exists");
      cluster.run("token", "revoke", name).requireSuccess();
      root.sendDelayedRequest();
      assertThat(listTokenNames()).doesNotContain(name);
    }
  }

  @Test
  void pruneKeepsSnapshotThatTookPlannedName() {
    loadSnapshot(5);
    proxy.runBeforeRequest("DELETE /v1/jobs", () -> replaceSnapshot(7));
    CommandResult prune = proxy.run("prune", "--older-than=0s", "--snapshots").requireSuccess();
    assertThat(prune.output()).contains("deleted snapshots: none");
    assertThat(exportEdges(name)).endsWith("0,1,2,7");
  }

  @Test
  void reindexFailsIfItsSnapshotIsReplaced() {
    loadSnapshot(5);
    proxy.runBeforeRequest("POST .*/reindex", () -> replaceSnapshot(7));
    proxy.run("snapshot", "reindex", name).requireFailure(2, "another snapshot");
    assertThat(listJobKinds()).containsExactly("load", "index", "load", "index");
  }

  @Test
  void derivationFailsIfItsBaseIsReplacedDuringUpload() {
    loadSnapshot(5);
    proxy.runBeforeRequest("POST /v1/jobs/load", () -> replaceSnapshot(7));
    Path additions = cluster.writeFile("source,target,weight\n2,3,1\n");
    proxy
        .run("snapshot", "derive", name, "--name", name + "-derived", "--add-edges", additions)
        .requireFailure(2, "another snapshot");
  }

  @Test
  void loadNeverReportsLaterSnapshot() {
    proxy.runBeforeRequest("GET /v1/snapshots/", () -> replaceSnapshot(7));
    proxy
        .run("load", cluster.writeFile("1,2,5\n"), "--name", name, "--directed")
        .requireFailure(2, "another snapshot");
  }

  private void loadSnapshot(int weight) {
    Path file = cluster.writeFile("edge_id,source,target,weight\n0,1,2," + weight + "\n");
    proxy
        .run("load", file, "--name", name, "--directed", "--wait-for-index", "--json")
        .decodeJson(Snapshot.class);
  }

  private void replaceSnapshot(int weight) {
    proxy.run("snapshot", "delete", name).requireSuccess();
    loadSnapshot(weight);
  }

  private List<String> exportEdges(String snapshotName) {
    return cluster.run("snapshot", "export", snapshotName, "--output=-").listLines();
  }

  private List<String> listJobKinds() {
    Job[] jobs = cluster.run("job", "list", "--snapshot", name, "--json").decodeJson(Job[].class);
    return Stream.of(jobs).map(Job::kind).toList();
  }

  private String createToken(String user) {
    return cluster.run("token", "create", user, "--json").decodeJson(Token.class).token();
  }

  private List<String> listTokenNames() {
    Token[] tokens = cluster.run("token", "list", "--json").decodeJson(Token[].class);
    return Stream.of(tokens).map(Token::name).toList();
  }
}
