package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.ClusterStatus;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.Job;
import io.deltaspan.api.ServerExport;
import io.deltaspan.api.ServerExportRequest;
import io.deltaspan.api.ShortestPath;
import io.deltaspan.cli.launcher.LocalCluster;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.cli.launcher.TemporaryCluster;
import io.deltaspan.client.ClientConfig;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.LoadOptions;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.tables.TableFormat;
import io.deltaspan.testing.HostRequirements;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts, losses and membership changes, on a cluster that uses TLS. */
@Timeout(400)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ClusterLifecycleTest {
  private static final Path IO_COUNTERS = Path.of("/proc/thread-self/io");

  private ProcessCluster cluster;
  private DeltaspanClient client;
  private Path edgesFile;
  private Path depotsFile;
  private TestGraph graph;
  private String snapshot;

  @BeforeAll
  void startCluster() throws IOException {
    cluster = new ProcessCluster("lifecycle", "--tls");
    client = new DeltaspanClient(cluster.getClientConfig());
    edgesFile = cluster.writeFile("");
    depotsFile = cluster.writeFile("");
    cluster
        .run(
            "generate",
            "transport",
            "--scale=16",
            "--output",
            edgesFile,
            "--sources-output",
            depotsFile)
        .requireSuccess();
    graph = OracleAssertions.readGeneratedGraph(edgesFile);
    snapshot = cluster.loadFile(edgesFile, "--undirected", "--wait-for-index");
  }

  @BeforeEach
  void restoreCluster() {
    cluster.startNodes();
    waitUntil("replicas are repaired", () -> client.getClusterStatus().underReplicatedCount() == 0);
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  private ClusterStatus.Node findServingNode(boolean leader) {
    return client.getClusterStatus().nodes().stream()
        .filter(node -> node.state().equals("up") && node.leader() == leader)
        .findFirst()
        .orElseThrow();
  }

  private Job submitDepotRun() {
    return cluster.runJob(
        "sssp", snapshot, "--sources-file", depotsFile, "--no-index", "--no-wait");
  }

  @Test
  void refusesOtherCertificate() {
    ClientConfig config = cluster.getClientConfig();
    assertThat(config.certificate()).startsWith("-----BEGIN CERTIFICATE");
    Path file = cluster.writeFile("");
    new ClientConfig(
            config.addresses(), config.token(), ClusterCredentials.generate().certificatePem())
        .write(file);
    CommandResult.runCommand("job", "list", "--config", file).requireFailure(4, "no node");
  }

  @Test
  void rereadsResultsAfterRestartWithOneEmptyDirectory() {
    Job job = cluster.runJob("mst", snapshot);
    List<String> lines = cluster.exportLines(job);
    LocalCluster launcher = cluster.getLauncher();
    CommandResult.runCommand("cluster", "stop", "--data-dir", launcher.getDirectory())
        .requireSuccess();
    assertThat(launcher.getNodes()).noneMatch(LocalNode::isRunning);
    cluster.run("job", "list").requireFailure(4, "no node");

    TemporaryCluster.deleteRecursively(launcher.getNodes().getFirst().getDataDirectory());
    cluster.startNodes();
    assertThat(cluster.runJob("job", "show", job.jobId())).isEqualTo(job);
    assertThat(cluster.exportLines(job).equals(lines)).as("identical exports").isTrue();
  }

  /** A power loss would truncate such files, although the status counts them as copies. */
  @Test
  void syncsFilesThatWereCopiedIntoTheDataDirectory() throws IOException {
    LocalNode node = cluster.getLauncher().findNode(findServingNode(false));
    node.kill();
    Path file = node.getDataDirectory().resolve("blobs/restored");
    byte[] content = new byte[1 << 20];
    HostRequirements.requireFeature(Files.isReadable(IO_COUNTERS), "the kernel has I/O accounting");
    HostRequirements.requireFeature(
        deleteAndCountUnsyncedBytes(Files.write(file, content)) > 0,
        "the file system reports unsynced bytes");

    Files.write(file, content);
    cluster.startNodes();
    assertThat(deleteAndCountUnsyncedBytes(file)).isZero();
  }

  /** Linux counts the dirty pages that a deletion discards as the thread's cancelled writes. */
  private static long deleteAndCountUnsyncedBytes(Path file) throws IOException {
    long bytesBefore = readCancelledWriteBytes();
    Files.delete(file);
    return readCancelledWriteBytes() - bytesBefore;
  }

  private static long readCancelledWriteBytes() throws IOException {
    return Long.parseLong(
        Files.readString(IO_COUNTERS).replaceAll("(?s).*cancelled_write_bytes: (\\d+).*", "$1"));
  }

  @Test
  void completesLoadThatLosesANodeAfterItsUpload() {
    Iterator<LocalNode> nodesToKill =
        client.getClusterStatus().nodes().stream()
            .filter(node -> node.state().equals("up") && !node.leader())
            .map(cluster.getLauncher()::findNode)
            .iterator();
    AtomicInteger uploadCount = new AtomicInteger();
    String name = ProcessCluster.createName();
    client.loadFiles(
        List.of(edgesFile),
        new LoadOptions(name, false),
        (phase, fraction) -> {
          if (phase.equals("upload") && fraction == 1) {
            assertThat(uploadCount.incrementAndGet()).as("the first upload is replicated").isOne();
            nodesToKill.next().kill();
          }
        });
    assertThat(uploadCount).hasValue(1);
    OracleAssertions.assertForest(cluster, cluster.runJob("mst", name), graph);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completesJobThatLosesNode(boolean leader) throws IOException {
    LocalNode nodeToKill = cluster.getLauncher().findNode(findServingNode(leader));
    String jobId = submitDepotRun().jobId();
    waitUntil("the job starts", () -> !client.getJob(jobId).state().equals("queued"));
    nodeToKill.kill();
    Job job = cluster.runJob("job", "wait", jobId);
    SequentialDijkstra dijkstra = new SequentialDijkstra(graph);
    assertThat(job.summary().sources())
        .extracting(Job.SourceSummary::source)
        .isEqualTo(Files.readAllLines(depotsFile));
    for (int index = 0; index < job.summary().sources().size(); index += 7) {
      Job.SourceSummary summary = job.summary().sources().get(index);
      long sum =
          LongStream.of(dijkstra.computeDistances(Long.parseLong(summary.source())))
              .filter(distance -> distance != WeightFormat.UNREACHABLE)
              .sum();
      assertThat(summary.distanceSum()).isEqualTo(Long.toString(sum));
    }
    assertThat(
            cluster
                .runJob("verify", jobId, "--source", job.summary().sources().getLast().source())
                .summary()
                .valid())
        .isTrue();
  }

  @Test
  void completesExportsAndPathThatLoseTwoNodes() throws Exception {
    Job job = cluster.runJob("sssp", snapshot, "--sources-file", depotsFile);
    ExportRequest request = new ExportRequest(null, null, null, "parquet");
    ByteArrayOutputStream expected = new ByteArrayOutputStream();
    client.exportResult(job.jobId(), request, expected, ProgressListener.NONE);
    List<String> depots = Files.readAllLines(depotsFile);
    ShortestPath path = client.getPath(job.jobId(), depots.getFirst(), depots.getLast());

    // The first of them coordinates the server-side export, and both encode pieces.
    List<LocalNode> nodesToKill = cluster.getLauncher().getNodes().subList(0, 2);
    ClientConfig config = cluster.getClientConfig();
    ServerExportRequest serverRequest = new ServerExportRequest("interrupted", request);
    ServerExport started =
        new DeltaspanClient(
                new ClientConfig(
                    List.of(nodesToKill.getFirst().getHttpAddress()),
                    config.token(),
                    config.certificate()))
            .advanceServerExport(job.jobId(), serverRequest, Duration.ZERO);
    assertThat(started.state()).isEqualTo("running");
    ByteArrayOutputStream actual = new ByteArrayOutputStream();
    client.exportResult(
        job.jobId(),
        request,
        actual,
        (_, _) -> nodesToKill.stream().filter(LocalNode::isRunning).forEach(LocalNode::kill));
    assertThat(Arrays.mismatch(actual.toByteArray(), expected.toByteArray())).isEqualTo(-1);

    ServerExport resumed =
        client.exportOnServer(job.jobId(), serverRequest.name(), request, ProgressListener.NONE);
    assertThat(
            Arrays.mismatch(
                ProcessCluster.joinParts(resumed, TableFormat.PARQUET), expected.toByteArray()))
        .isEqualTo(-1);
    assertThat(client.getPath(job.jobId(), depots.getFirst(), depots.getLast())).isEqualTo(path);
    TemporaryCluster.deleteRecursively(Path.of(resumed.directory()));
  }

  @Test
  void drainsNodeAfterAddingOne() {
    Job job = cluster.runJob("mst", snapshot);
    cluster.startNodes("--nodes=6");
    ClusterStatus.Node drained = findServingNode(true);
    cluster.run("cluster", "drain", drained.id()).requireSuccess();
    waitUntil(
        "the node is drained",
        () ->
            client.getClusterStatus().nodes().stream()
                .anyMatch(node -> node.id() == drained.id() && node.state().equals("drained")));
    cluster.getLauncher().findNode(drained).kill();
    ClusterStatus status = cluster.getStatus();
    assertThat(status.underReplicatedCount()).isZero();
    assertThat(status.nodes())
        .filteredOn(ClusterStatus.Node::voter)
        .hasSize(5)
        .noneMatch(node -> node.id() == drained.id());
    OracleAssertions.assertForest(cluster, job, graph);
    OracleAssertions.assertForest(cluster, cluster.runJob("mst", snapshot), graph);
  }

  @Test
  void reclaimsSpaceOfCancelledAndDeletedObjects() {
    // An earlier job could still write the blob with its details.
    deleteAllJobs();
    Set<Path> filesBefore = listBlobFiles();
    String name = cluster.loadFile(edgesFile, "--undirected", "--wait-for-index");
    Job complete = cluster.runJob("mst", name);
    String cancelledId =
        cluster
            .runJob("sssp", name, "--sources-file", depotsFile, "--no-index", "--no-wait")
            .jobId();
    assertThat(cluster.runJob("job", "cancel", cancelledId).state()).isEqualTo("cancelled");
    cluster.run("job", "wait", cancelledId).requireFailure(1, "cancelled");
    cluster.run("export", cancelledId, "--output", "-").requireFailure(2, cancelledId);
    assertThat(filesBefore.containsAll(listBlobFiles())).isFalse();

    cluster.run("job", "delete", cancelledId).requireSuccess();
    cluster.run("job", "delete", complete.jobId()).requireSuccess();
    cluster.run("snapshot", "delete", name).requireSuccess();
    // The load and the index build outlive their snapshot, each with the blob of its details.
    waitUntil(
        "only the details of the load and the index build remain",
        () -> listBlobFiles().stream().filter(file -> !filesBefore.contains(file)).count() <= 2);
    deleteAllJobs();
    waitUntil("the new blobs are deleted", () -> filesBefore.containsAll(listBlobFiles()));
  }

  private void deleteAllJobs() {
    for (Job job : client.listJobs()) {
      client.cancelJob(job.jobId());
      client.deleteJob(job.jobId());
    }
  }

  /** Returns the names of the blobs on all nodes, relative to the blob directory. */
  private Set<Path> listBlobFiles() {
    Set<Path> files = new HashSet<>();
    for (LocalNode node : cluster.getLauncher().getNodes()) {
      collectFiles(node.getDataDirectory().resolve("blobs"), Path.of(""), files);
    }
    return files;
  }

  /** Unlike {@code Files.walk}, tolerates concurrent deletions. */
  private static void collectFiles(Path root, Path relativePath, Set<Path> files) {
    String[] names = root.resolve(relativePath).toFile().list();
    if (names == null) {
      files.add(relativePath);
    } else {
      Stream.of(names).forEach(name -> collectFiles(root, relativePath.resolve(name), files));
    }
  }
}
