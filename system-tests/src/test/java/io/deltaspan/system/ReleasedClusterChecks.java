package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.deltaspan.api.AuditEvent;
import io.deltaspan.api.ClusterStatus;
import io.deltaspan.api.Job;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.cli.launcher.TemporaryCluster;
import io.deltaspan.client.ClientConfig;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.faults.GraphOracle;
import io.deltaspan.testing.TestGraph;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;

/**
 * Upgrades the data directories that a release wrote, and compares every reply with the one that
 * this release gave. docs/testing.md describes the archives; they must never be written again.
 */
@Timeout(400)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
abstract class ReleasedClusterChecks {
  /** The content of {@code expected.json}. */
  record Expected(
      long writtenAtMillis,
      List<JsonNode> snapshots,
      List<JsonNode> jobs,
      JsonNode tokens,
      List<Submission> results,
      List<Submission> deletedJobs,
      List<String> nightlyCommand,
      String nightlyJobId,
      List<List<String>> repeatableCommands,
      List<Read> snapshotReads,
      List<Read> routeReads,
      List<AuditEvent> auditEvents,
      List<Submission> unfinishedJobs) {}

  /** A request of the user ada. The first of {@code reads} is the whole export. */
  record Submission(String jobId, String kind, JsonNode request, String key, List<Read> reads) {}

  /** A command line, and what it wrote to standard output. */
  record Read(List<String> arguments, long lineCount, String sha256) {}

  private final String commit;
  private final int releasedVersion;
  private final int basePort;
  private final int resultCount;
  private FileChannel portLock;
  final Path directory;
  ProcessCluster cluster;
  Expected expected;
  DeltaspanClient ada;

  /** {@code releasedVersion} is that of the release's data directories. */
  ReleasedClusterChecks(String commit, int releasedVersion, int basePort, int resultCount) {
    this.releasedVersion = releasedVersion;
    this.commit = commit;
    directory = Path.of("target/clusters/released-" + commit).toAbsolutePath();
    this.basePort = basePort;
    this.resultCount = resultCount;
  }

  @BeforeAll
  void startCluster() throws IOException, InterruptedException {
    // The voters' logs contain their ports, so the checkouts of one host take turns.
    Path lockFile =
        Path.of(System.getProperty("java.io.tmpdir"), "deltaspan-port-" + basePort + ".lock");
    portLock = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    portLock.lock();
    expected = extractArchive(commit, directory);
    cluster = new ProcessCluster(directory);
    cluster.startNodes();
    ada = createClient("ada");
  }

  static Expected extractArchive(String commit, Path directory)
      throws IOException, InterruptedException {
    String archive = "src/test/resources/released-cluster-" + commit + ".tar.xz";
    TemporaryCluster.deleteRecursively(directory);
    Files.createDirectories(directory);
    // With -m the files are as old as after a short stop, so that no upload has expired.
    Process tar =
        new ProcessBuilder("tar", "-xJpomf", archive, "-C", directory.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(tar.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(tar.waitFor()).as(output).isZero();
    return Json.decode(Files.readAllBytes(directory.resolve("expected.json")), Expected.class);
  }

  static Map<Path, Object> readAttributes(Path directory, String names) throws IOException {
    Map<Path, Object> attributes = new TreeMap<>();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.toList()) {
        attributes.put(file, Files.readAttributes(file, names));
      }
    }
    return attributes;
  }

  @AfterAll
  void stopCluster() throws IOException {
    if (cluster != null) {
      cluster.close();
    }
    portLock.close();
  }

  DeltaspanClient createClient(String user) {
    return new DeltaspanClient(ClientConfig.read(directory.resolve(user + ".json")));
  }

  /** Reads a snapshot's input, which has integer ids and weights, and row indexes as edge ids. */
  TestGraph readGraph(String name) throws IOException {
    return TestGraph.fromTriples(
        ada.getSnapshot(name).directed(),
        Files.readAllLines(directory.resolve("inputs/" + name + ".csv")).stream()
            .skip(1)
            .flatMap(line -> Stream.of(line.split(",")).skip(1))
            .mapToLong(Long::parseLong)
            .toArray());
  }

  /** The bases of derivations, whose conversion has built their index again. */
  final Set<String> convertedSnapshots = new HashSet<>();

  Job awaitCompletion(String jobId) {
    return ada.awaitCompletion(ada.getJob(jobId), ProgressListener.NONE);
  }

  /** Fields may have been added since the release. */
  private static void assertFields(JsonNode actual, JsonNode released, String path) {
    if (released.isObject()) {
      released.forEachEntry(
          (name, value) -> assertFields(actual.path(name), value, path + "." + name));
    } else if (released.isArray()) {
      assertThat(actual.size()).as(path).isEqualTo(released.size());
      for (int index = 0; index < released.size(); index++) {
        assertFields(actual.path(index), released.get(index), path + "[" + index + "]");
      }
    } else {
      assertThat(actual).as(path).isEqualTo(released);
    }
  }

  private JsonNode runJson(Object... arguments) {
    return cluster
        .run(Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray())
        .decodeJson(JsonNode.class);
  }

  Object[] resolveInputs(List<String> arguments) {
    return arguments.stream()
        .map(argument -> argument.startsWith("inputs/") ? directory.resolve(argument) : argument)
        .toArray();
  }

  /** Runs {@code read} on the job {@code jobId}, and expects the release's output. */
  private void assertRead(Read read, String jobId) throws Exception {
    Object[] arguments = resolveInputs(read.arguments());
    arguments[1] = jobId;
    assertOutput(cluster, read, arguments);
  }

  static void assertOutput(ProcessCluster cluster, Read read, Object[] arguments) throws Exception {
    String output = cluster.run(arguments).requireSuccess().output();
    byte[] digest =
        MessageDigest.getInstance("SHA-256").digest(output.getBytes(StandardCharsets.UTF_8));
    assertThat(new Read(read.arguments(), output.lines().count(), HexFormat.of().formatHex(digest)))
        .as("%s wrote %.300s", Arrays.toString(arguments), output)
        .isEqualTo(read);
  }

  private void assertStoredData() throws Exception {
    for (JsonNode job : expected.jobs()) {
      String jobId = job.get("job_id").asText();
      assertFields(runJson("job", "show", jobId), job, jobId);
    }
    for (JsonNode snapshot : expected.snapshots()) {
      String name = snapshot.get("snapshot").asText();
      JsonNode released = snapshot.deepCopy();
      if (name.equals("no-index")) {
        // Its cancelled index may be built again.
        released.withObject("").remove(List.of("index_state", "index_job_id", "index_size_bytes"));
        // The method of a future job is a prediction of this release, and is not stored.
        if (released.get("search") instanceof ObjectNode search) {
          search.put("method", "source_lanes");
        }
      } else if (convertedSnapshots.contains(name)) {
        released.withObject("").remove(List.of("index_job_id", "index_size_bytes"));
      }
      // The lanes have a new cost model, and their predicted time is not stored either.
      if (released.get("search") instanceof ObjectNode search
          && search.path("method").asText().equals("source_lanes")) {
        search.remove("expected_seconds");
      }
      assertFields(runJson("snapshot", "show", name), released, name);
    }
    assertThat(ada.hasSnapshot("deleted")).isFalse();
    for (Submission result : expected.results()) {
      for (Read read : result.reads()) {
        assertRead(read, result.jobId());
      }
    }
  }

  private void assertTokensAndKeys() {
    assertFields(runJson("token", "list"), expected.tokens(), "tokens");
    assertThat(createClient("operator").listTokens()).hasSize(expected.tokens().size());
    assertErrorCode(ErrorCode.FORBIDDEN, ada::listTokens);
    assertErrorCode(ErrorCode.UNAUTHORIZED, createClient("former")::getIdentity);
    for (Submission result : expected.results()) {
      assertThat(ada.submitJob(result.kind(), result.request(), result.key()).jobId())
          .isEqualTo(result.jobId());
    }
    Object[] nightlyCommand =
        Stream.concat(
                expected.nightlyCommand().stream(),
                Stream.of("--json", "--config=" + directory.resolve("ada.json")))
            .toArray();
    assertThat(CommandResult.runCommand(nightlyCommand).decodeJson(Job.class).jobId())
        .isEqualTo(expected.nightlyJobId());
  }

  static void assertErrorCode(ErrorCode code, Runnable request) {
    assertThatThrownBy(request::run)
        .isInstanceOfSatisfying(
            DeltaspanException.class, failure -> assertThat(failure.getCode()).isEqualTo(code));
  }

  @Test
  @Order(1)
  void readsWhatTheReleaseStored() throws Exception {
    assertThat(expected.results()).hasSize(resultCount);
    assertStoredData();
  }

  @Test
  @Order(2)
  void keepsTokensAndIdempotencyKeys() {
    assertTokensAndKeys();
    // The key of a deleted job is refused for seven days, and is free after them.
    Duration age = Duration.ofMillis(System.currentTimeMillis() - expected.writtenAtMillis());
    for (Submission deleted : expected.deletedJobs()) {
      assertErrorCode(ErrorCode.NOT_FOUND, () -> ada.getJob(deleted.jobId()));
      if (age.toHours() < 7 * 24 - 1) {
        assertErrorCode(
            ErrorCode.CONFLICT,
            () -> ada.submitJob(deleted.kind(), deleted.request(), deleted.key()));
      } else if (age.toHours() > 7 * 24) {
        assertThat(ada.submitJob(deleted.kind(), deleted.request(), deleted.key()).jobId())
            .isNotEqualTo(deleted.jobId());
      }
    }
  }

  @Test
  @Order(3)
  void finishesUnfinishedJobs() throws IOException {
    Submission search = expected.unfinishedJobs().get(0);
    List<String> sources = List.of(Json.fromTree(search.request().get("sources"), String[].class));
    GraphOracle oracle = new GraphOracle(readGraph("roads"));
    Job job = awaitCompletion(search.jobId());
    assertThat(job.summary()).isEqualTo(oracle.computeSummary(sources));
    // The release wrote the first wave, and this build the last.
    List<String> lines = oracle.listExportLines(List.of(sources.getFirst(), sources.getLast()));
    OracleAssertions.assertRows(
        cluster.exportLines(job, "--source", sources.getFirst(), "--source", sources.getLast()),
        lines.getFirst(),
        lines.subList(1, lines.size()));

    OracleAssertions.assertForest(
        cluster, awaitCompletion(expected.unfinishedJobs().get(1).jobId()), readGraph("one-way"));
    awaitCompletion(expected.unfinishedJobs().get(2).jobId());
    // Both snapshots were generated with the same seed.
    assertThat(cluster.runJob("mst", "unfinished").summary())
        .isEqualTo(cluster.runJob("mst", "no-index").summary());
  }

  @Test
  @Order(4)
  void runsNewJobsOnOldSnapshots() throws Exception {
    for (Submission result : expected.results()) {
      Job job = ada.submitJob(result.kind(), result.request(), "again-" + result.key());
      assertRead(result.reads().getFirst(), awaitCompletion(job.jobId()).jobId());
    }
    assertThat(cluster.runJob("verify", expected.nightlyJobId()).summary().valid()).isTrue();
    runDepots("one-way", 70);
    runDepots("social", 70);
    OracleAssertions.assertForest(cluster, cluster.runJob("mst", "roads"), readGraph("roads"));
  }

  @Test
  @Order(8)
  void derivesFromAnOldSnapshot() throws IOException {
    DerivedSnapshotTest.ChangedGraph changed =
        new DerivedSnapshotTest.ChangedGraph(readGraph("roads"), 1);
    convertedSnapshots.add("roads");
    changed.assertResults(cluster, changed.deriveSnapshot(cluster, "roads", 2));
  }

  @Test
  @Order(20)
  void restoresABackupOfWhatTheReleaseStored() throws Exception {
    String location = cluster.runJob("backup", "create", "all").summary().backup().location();
    try (ProcessCluster target =
        new ProcessCluster(
            "restored-" + commit, "--nodes=1", "--fault-tolerance=0", "--import-dir", location)) {
      target.runJob("backup", "restore", location);
      for (Submission result : expected.results()) {
        for (Read read : result.reads()) {
          assertOutput(target, read, resolveInputs(read.arguments()));
        }
      }
      for (Read read : Objects.requireNonNullElse(expected.snapshotReads(), List.<Read>of())) {
        assertOutput(target, read, read.arguments().toArray());
      }
      DerivedSnapshotTest.ChangedGraph changed =
          new DerivedSnapshotTest.ChangedGraph(readGraph("roads"), 2);
      changed.assertResults(target, changed.deriveSnapshot(target, "roads", 2));
    }
  }

  void runDepots(String name, int depotCount) throws IOException {
    TestGraph graph = readGraph(name);
    List<String> depots =
        Arrays.stream(graph.drawVertexIds(depotCount, new SplittableRandom(depotCount)))
            .distinct()
            .mapToObj(Long::toString)
            .toList();
    Path depotsFile = cluster.writeFile(String.join("\n", depots));
    OracleAssertions.assertDistances(
        cluster, cluster.runJob("sssp", name, "--sources-file", depotsFile), graph, depots);
  }

  /**
   * After the repair, every part must survive the loss of two more of its released replica nodes.
   */
  @Test
  @Order(5)
  void repairsLostMachineAndRestarts() throws Exception {
    List<LocalNode> nodes = cluster.getLauncher().getNodes();
    nodes.getFirst().kill();
    TemporaryCluster.deleteRecursively(nodes.getFirst().getDataDirectory());
    cluster.run("cluster", "wait", "--timeout=3m", "--machine=machine-1").requireSuccess();
    cluster
        .run("cluster", "wait", "--timeout=1s", "--machine=machine-0")
        .requireFailure(1, "'machine-0' is down");
    assertThat(cluster.getStatus().nodes())
        .filteredOn(node -> node.state().equals("up"))
        .extracting(ClusterStatus.Node::machine)
        .hasSize(5);

    cluster.getLauncher().stop();
    for (LocalNode node : nodes.subList(1, nodes.size())) {
      assertThat(readAttributes(node.getDataDirectory(), "posix:permissions"))
          .allSatisfy(
              (file, mode) ->
                  assertThat(mode).as("%s", file).asString().doesNotContain("GROUP", "OTHERS"));
      assertThat(node.getDataDirectory().resolve("node.json"))
          .content()
          .as("the release stops at a later version")
          .doesNotContain("\"version\":" + releasedVersion + ",");
    }
    nodes
        .subList(1, 3)
        .forEach(node -> TemporaryCluster.deleteRecursively(node.getDataDirectory()));
    cluster.startNodes();
    assertStoredData();
    assertTokensAndKeys();
    runDepots("roads", 20);
  }
}
