package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.deltaspan.api.ExportPlan;
import io.deltaspan.api.Job;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.cli.launcher.LoopbackPorts;
import io.deltaspan.common.Json;
import io.deltaspan.testing.ExpectedFailure;
import java.io.File;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the classes of release 0.1.0 before and after the upgrade of its cluster. */
@Timeout(400)
class ReleasedProgramTest {
  private static final String ARCHIVE = "src/test/resources/released-classes-68553c8.tar.xz";

  @TempDir static Path directory;

  private static ProcessCluster cluster;
  private static HttpResponse<byte[]> releasedExport;
  private static HttpResponse<byte[]> upgradedExport;
  private static List<CommandResult> commandsBeforeUpgrade;
  private static List<CsvSize> smallDoubleExports;

  private record CsvSize(String path, long plannedBytes, long actualBytes) {}

  @BeforeAll
  @Timeout(600)
  static void upgradeCluster() throws Exception {
    requireSuccess(startProcess(new ProcessBuilder("tar", "-xJf", ARCHIVE, "-C" + directory)));
    Path data = directory.resolve("cluster");
    cluster = new ProcessCluster(data);
    requireSuccess(
        startRelease(
            "cluster start --nodes=1 --fault-tolerance=0 --memory-per-node=512m --threads-per-node=1",
            "--data-dir=" + data));
    String config = "--config=" + data.resolve("client.json");
    requireSuccess(startRelease("generate transport --scale=12 --name=g", config));
    requireSuccess(startRelease("sssp g --source=1 --json", config));
    Job job = Json.decode(Files.readAllBytes(directory.resolve("output.txt")), Job.class);
    releasedExport = requestParquet(job);
    assertThat(releasedExport.statusCode()).isEqualTo(200);
    commandsBeforeUpgrade =
        List.of(
            CommandResult.runCommand("snapshot", "list", config),
            CommandResult.runCommand("job", "delete", job.jobId(), config));
    Path edges =
        Files.write(
            directory.resolve("small.csv"),
            IntStream.rangeClosed(0, 400)
                .mapToObj(
                    tail -> "%d,%d,%s".formatted(tail, tail + 1, tail < 400 ? "1.5e-300" : "1"))
                .toList());
    requireSuccess(
        startRelease("load --undirected --name=small --wait-for-index", config, edges.toString()));
    requireSuccess(startRelease("cluster stop", "--data-dir=" + data));

    cluster.startNodes();
    assertThat(cluster.exportLines(job)).hasSizeGreaterThan(100);
    upgradedExport = requestParquet(job);
    smallDoubleExports =
        List.of(
            measureCsv("/v1/snapshots/small"),
            measureCsv("/v1/jobs/" + cluster.runJob("sssp", "small", "--source=0").jobId()),
            measureCsv("/v1/jobs/" + cluster.runJob("mst", "small").jobId()));
    cluster.close();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static HttpResponse<byte[]> requestParquet(Job job) throws Exception {
    return cluster.sendAsRoot(
        cluster.createRequest(
            "POST", "/v1/jobs/" + job.jobId() + "/export", "{\"format\": \"parquet\"}"),
        HttpResponse.BodyHandlers.ofByteArray());
  }

  /** Returns the sizes of the only piece of the export at {@code path}. */
  private static CsvSize measureCsv(String path) throws Exception {
    ExportPlan plan = Json.decode(postJson(path + "/export-plan", Map.of()), ExportPlan.class);
    byte[] piece = postJson(path + "/export-piece", plan.streamPieces().findFirst().orElseThrow());
    assertThat(piece).isEqualTo(postJson(path + "/export", Map.of()));
    return new CsvSize(path, plan.pieceSizeBytes(), piece.length);
  }

  private static byte[] postJson(String path, Object body) throws Exception {
    return cluster
        .sendAsRoot(
            cluster.createRequest("POST", path, Json.toTree(body).toString()),
            HttpResponse.BodyHandlers.ofByteArray())
        .body();
  }

  /** The release's classes precede the current ones, whose libraries they use. */
  private static Process startRelease(String command, String... pathOptions) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
            System.getProperty("java.home") + "/bin/java",
            "-Xmx512m",
            "-XX:TieredStopAtLevel=1",
            "--add-modules=jdk.incubator.vector",
            "io.deltaspan.cli.Main");
    builder.command().addAll(List.of(command.split(" ")));
    builder.command().addAll(List.of(pathOptions));
    builder
        .environment()
        .put("CLASSPATH", directory + File.pathSeparator + System.getProperty("java.class.path"));
    return startProcess(builder);
  }

  private static Process startProcess(ProcessBuilder builder) throws IOException {
    return builder
        .redirectOutput(directory.resolve("output.txt").toFile())
        .redirectError(directory.resolve("error.txt").toFile())
        .start();
  }

  private static String readOutput() {
    return contentOf(directory.resolve("output.txt").toFile())
        + contentOf(directory.resolve("error.txt").toFile());
  }

  private static void requireSuccess(Process process) throws InterruptedException {
    assertThat(process.waitFor()).as(readOutput()).isZero();
  }

  /** The export after the upgrade shows that the job was not deleted. */
  @Test
  void currentCommandsRefuseTheReleasedNode() {
    assertThat(commandsBeforeUpgrade)
        .allSatisfy(
            result -> {
              assertThat(result.exitCode()).isEqualTo(4);
              assertThat(result.error()).contains("runs an earlier release than this client");
            });
  }

  /** The release has not recorded that the arcs of this path take 12 bytes instead of 8. */
  @Test
  void refusesASearchWhoseLargeIntegerWeightsExceedTheMemory() throws Exception {
    Path data = directory.resolve("large-weights");
    Path file = directory.resolve("large-weights.txt");
    Files.write(
        file,
        IntStream.range(0, 80_000)
            .mapToObj(vertex -> (vertex + " " + (vertex + 1) + " 5000000000\n").repeat(32).strip())
            .toList());
    try (ProcessCluster upgraded = new ProcessCluster(data)) {
      requireSuccess(
          startRelease(
              "cluster start --nodes=1 --fault-tolerance=0 --memory-per-node=512m --threads-per-node=8",
              "--data-dir=" + data));
      requireSuccess(
          startRelease(
              "load --name=g --undirected --wait-for-index",
              file.toString(),
              "--config=" + data.resolve("client.json")));
      requireSuccess(startRelease("cluster stop", "--data-dir=" + data));

      assertThat(runSearch(upgraded, "72m").error())
          .as("refusal of the submission")
          .containsPattern("needs about \\d+ MiB of memory");
      // The arrays fit this heap's budget, but not beside the node's own objects.
      CommandResult search = runSearch(upgraded, "86m");
      assertThat(search.exitCode()).as("the accepted search: " + search.error()).isIn(0, 5);
      runSearch(upgraded, "104m").requireSuccess();
    }
  }

  private static CommandResult runSearch(ProcessCluster upgraded, String heap) {
    upgraded.getLauncher().kill();
    upgraded.startNodes("--memory-per-node=" + heap, "--threads-per-node=2");
    return upgraded.run("sssp", "g", "--source=0", "--no-index");
  }

  @Test
  void keepsVerySmallDoublesOfTheReleaseWithinThePlannedPieceSize() {
    assertThat(smallDoubleExports)
        .allSatisfy(
            size ->
                assertThat(size.actualBytes())
                    .as(size.path())
                    .isGreaterThan(400L * 300)
                    .isLessThanOrEqualTo(size.plannedBytes()));
  }

  /** The released Python client repeats the request, and skips as many bytes as it has written. */
  @Test
  @ExpectedFailure("first offset at which the streams differ")
  void refusesOrContinuesAParquetDownloadAcrossTheUpgrade() {
    assertThat(upgradedExport.statusCode()).isIn(200, 409);
    if (upgradedExport.statusCode() == 200) {
      assertThat(Arrays.mismatch(releasedExport.body(), upgradedExport.body()))
          .as("first offset at which the streams differ")
          .isEqualTo(-1);
    }
  }

  @Test
  @ExpectedFailure("the release serves with a damaged node.json")
  void releaseRefusesAConvertedDirectoryWithADamagedIdentity() throws Exception {
    LocalNode node = cluster.getLauncher().getNodes().getFirst();
    assertThat(tryReleasedNode(node)).isFalse();
    assertThat(readOutput()).contains("node.json has format version");

    Files.writeString(node.getDataDirectory().resolve("node.json"), "damaged");
    assertThat(tryReleasedNode(node)).as("the release serves with a damaged node.json").isFalse();
  }

  /** Returns whether the release starts to serve from the directory of {@code node}. */
  private static boolean tryReleasedNode(LocalNode node) throws Exception {
    Process process =
        startRelease(
            "node --memory=512m --threads=1 --machine=a --listen=127.0.0.1:"
                + LoopbackPorts.findFreeRange(2),
            "--data-dir=" + node.getDataDirectory(),
            "--credentials=" + directory.resolve("cluster/credentials.json"));
    try {
      waitUntil(
          "the node serves or exits",
          () -> !process.isAlive() || readOutput().contains("serving at"));
      return readOutput().contains("serving at");
    } finally {
      process.destroyForcibly().waitFor();
    }
  }
}
