package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.deltaspan.api.ClusterStatus;
import io.deltaspan.api.PrunePlan;
import io.deltaspan.cli.Main;
import io.deltaspan.common.Json;
import io.deltaspan.testing.HostRequirements;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Nodes and commands whose wall clocks libfaketime moves by 400 days. */
class WrongClockTest {
  private static final Path LIBRARY =
      Path.of(
          "/usr/lib/%s-linux-gnu/faketime/libfaketimeMT.so.1"
              .formatted(System.getProperty("os.arch").replace("amd64", "x86_64")));
  private static final String AHEAD = "+400d";
  private static final String BEHIND = "-400d";
  private static final String EDGES = "1,2,5\n";
  private static final List<String> PRUNE =
      List.of("prune", "--older-than=30d", "--snapshots", "--json");
  private static final PrunePlan NOTHING = new PrunePlan(List.of(), List.of(), List.of());

  @BeforeAll
  static void requireLibrary() {
    HostRequirements.requireFeature(Files.exists(LIBRARY), "libfaketime at " + LIBRARY);
  }

  @Test
  void prunesOnlyIfBothTheLeaderAndTheClientAreAhead() throws Exception {
    try (ProcessCluster cluster = startSingleNode("clock-ahead")) {
      String name = cluster.loadText(EDGES, "--directed", "--wait-for-index");
      assertThat(pruneWithClock(cluster, AHEAD)).isEqualTo(NOTHING);
      restartWithClock(cluster, AHEAD);
      assertThat(prune(cluster)).isEqualTo(NOTHING);
      assertThat(pruneWithClock(cluster, AHEAD).snapshots()).containsExactly(name);
    }
  }

  @Test
  void keepsWhatAClientSubmittedWhileEveryNodeWasBehind() throws Exception {
    try (ProcessCluster cluster = startSingleNode("clock-behind")) {
      restartWithClock(cluster, BEHIND);
      cluster.runJob("mst", cluster.loadText(EDGES, "--directed", "--wait-for-index"));
      cluster.getLauncher().kill();
      cluster.startNodes();
      assertThat(prune(cluster)).isEqualTo(NOTHING);
    }
  }

  @Test
  void keepsWhatCurlSubmittedWhileOnlyAFollowerHadTheTime() throws Exception {
    try (ProcessCluster cluster =
        new ProcessCluster("clock-majority", "--nodes=3", "--fault-tolerance=1")) {
      restartWithClock(cluster, BEHIND);
      ClusterStatus status = cluster.getStatus();
      ClusterStatus.Node follower =
          status.nodes().stream().filter(node -> !node.leader()).findAny().orElseThrow();
      cluster.getLauncher().findNode(follower).kill();
      cluster.startNodes();
      String body = "{\"name\": \"new\", \"model\": \"transport\", \"scale\": 12}";
      JsonNode job = send(cluster, cluster.createRequest("POST", "/v1/jobs/generate", body));
      cluster.runJob("job", "wait", job.required("job_id").asText());
      cluster.getLauncher().kill();
      cluster.startNodes();
      assertThat(
              cluster
                  .run("prune", "--older-than=30d", "--snapshots", "--user=root", "--json")
                  .decodeJson(PrunePlan.class))
          .isEqualTo(NOTHING);
    }
  }

  @Test
  void keepsKeysAndDeadlinesAcrossClockJumps() throws Exception {
    try (ProcessCluster cluster = startSingleNode("clock-jumps")) {
      String tree = "{\"snapshot\": \"" + cluster.loadText(EDGES, "--directed") + "\"}";
      HttpRequest.Builder keyed =
          cluster.createRequest("POST", "/v1/jobs/mst", tree).header("Idempotency-Key", "night");
      String jobId = send(cluster, keyed).required("job_id").asText();
      cluster.runJob("job", "wait", jobId);
      cluster.run("job", "delete", jobId).requireSuccess();

      restartWithClock(cluster, AHEAD);
      String repetition = send(cluster, keyed).toString();

      long deadlineMillis = readLeaderMillis(cluster) + 100;
      waitUntil("the deadline has passed", () -> readLeaderMillis(cluster) > deadlineMillis);
      restartWithClock(cluster, BEHIND);
      HttpRequest.Builder late = cluster.createRequest("POST", "/v1/jobs/mst", tree);
      late.header("Deltaspan-Deadline", Long.toString(deadlineMillis));
      assertThat(repetition + send(cluster, late))
          .contains("which has been deleted", "Deltaspan-Deadline has passed");
    }
  }

  private static ProcessCluster startSingleNode(String name) {
    return new ProcessCluster(name, "--nodes=1", "--fault-tolerance=0");
  }

  private static PrunePlan prune(ProcessCluster cluster) {
    return cluster.run(PRUNE.toArray()).decodeJson(PrunePlan.class);
  }

  private static PrunePlan pruneWithClock(ProcessCluster cluster, String offset) throws Exception {
    List<String> arguments = new ArrayList<>(PRUNE);
    arguments.add("--config=" + cluster.getLauncher().getClientConfigFile());
    return Json.decode(runWithClock(offset, arguments), PrunePlan.class);
  }

  private static void restartWithClock(ProcessCluster cluster, String offset) throws Exception {
    cluster.getLauncher().kill();
    runWithClock(
        offset, List.of("cluster", "start", "--data-dir=" + cluster.getLauncher().getDirectory()));
  }

  /** Returns the standard output of a command, whose nodes inherit its clock. */
  private static byte[] runWithClock(String offset, List<String> arguments) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName())
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.command().addAll(arguments);
    builder
        .environment()
        .putAll(
            Map.of(
                "LD_PRELOAD", LIBRARY.toString(),
                "FAKETIME", offset,
                "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                "FAKETIME_FORCE_MONOTONIC_FIX", "0",
                "NO_FAKE_STAT", "1"));
    Process process = builder.start();
    byte[] output = process.getInputStream().readAllBytes();
    assertThat(process.waitFor()).as("the exit code of %s", arguments).isZero();
    return output;
  }

  private static long readLeaderMillis(ProcessCluster cluster) {
    return send(cluster, cluster.createRequest("GET", "/v1/health", ""))
        .required("leader_time_millis")
        .asLong();
  }

  private static JsonNode send(ProcessCluster cluster, HttpRequest.Builder request) {
    try {
      return Json.decode(
          cluster.sendAsRoot(request.copy(), HttpResponse.BodyHandlers.ofByteArray()).body(),
          JsonNode.class);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } catch (InterruptedException interruption) {
      throw new IllegalStateException(interruption);
    }
  }
}
