package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.BackupSummary;
import io.deltaspan.api.ClusterStatus;
import io.deltaspan.api.Job;
import io.deltaspan.api.PrunePlan;
import io.deltaspan.api.Snapshot;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.cli.launcher.TemporaryCluster;
import io.deltaspan.common.Hashing;
import io.deltaspan.testing.TestDevice;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;

/** Backs up chains of derivations, destroys their cluster, and restores them into a larger one. */
@Timeout(400)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class BackupTest {
  private static final int GRID_WIDTH = 400;
  private static final Path SHARED = Path.of("target/clusters/backup-files").toAbsolutePath();
  private static final Path LOCATION = SHARED.resolve("nightly");

  private ProcessCluster cluster;
  private final Map<String, Job> resultsBySnapshot = new LinkedHashMap<>();
  private Map<String, String> expectedReads;
  private BackupSummary firstBackup;
  private BackupSummary secondBackup;

  @BeforeAll
  void createData() {
    TemporaryCluster.deleteRecursively(SHARED);
    cluster = startCluster("backup-source", 3, 1);
    StringBuilder edges = new StringBuilder("edge_id,source,target,weight\n");
    for (int vertex = 0; vertex < GRID_WIDTH * (GRID_WIDTH - 1); vertex++) {
      edges.append("%d,%d,%d,%d\n".formatted(2 * vertex, vertex, vertex + 1, 10 + vertex % 7));
      edges.append(
          "%d,%d,%d,%d\n".formatted(2 * vertex + 1, vertex, vertex + GRID_WIDTH, 10 + vertex % 11));
    }
    cluster
        .run(
            "load",
            cluster.writeFile(edges.toString()),
            "--name=base",
            "--undirected",
            "--wait-for-index")
        .requireSuccess();
    deriveSnapshot("base", "deleted", "--update-weights", "edge_id,weight\n5,1\n300001,2\n");
    cluster
        .run(
            "load",
            cluster.writeFile("source,target,weight\na,b,0.5\nb,c,0.25\n"),
            "--name=other",
            "--directed")
        .requireSuccess();
    deriveSnapshot("deleted", "closed", "--remove-edges", "7\n");
    deriveSnapshot("deleted", "extended", "--add-edges", "source,target,weight\n3,777777,1\n");
    cluster.run("snapshot", "delete", "deleted").requireSuccess();
    Stream.of("base", "closed", "extended").forEach(this::runSearch);
    resultsBySnapshot.put("other", cluster.runJob("sssp", "other", "--source=a"));
    resultsBySnapshot.put("tree", cluster.runJob("mst", "closed"));
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  private static ProcessCluster startCluster(String name, int nodeCount, int faultTolerance) {
    return new ProcessCluster(
        name,
        "--nodes=" + nodeCount,
        "--fault-tolerance=" + faultTolerance,
        "--threads-per-node=1",
        "--memory-per-node=400m",
        "--export-dir",
        SHARED);
  }

  private void deriveSnapshot(String base, String name, String option, String rows) {
    cluster
        .run(
            "snapshot",
            "derive",
            base,
            "--name",
            name,
            option,
            cluster.writeFile(rows),
            "--wait-for-index",
            "--if-absent")
        .requireSuccess();
  }

  private void runSearch(String snapshot) {
    resultsBySnapshot.put(
        snapshot,
        cluster.runJob(
            "sssp", snapshot, "--source=0", "--source=80000", "--idempotency-key=night"));
  }

  /** Returns a digest of every export, by its command. */
  private Map<String, String> digestExports() {
    Map<String, String> digests = new TreeMap<>();
    for (Job job : resultsBySnapshot.values()) {
      for (List<String> command :
          List.of(List.of("export", job.jobId()), List.of("snapshot", "export", job.snapshot()))) {
        String rows =
            cluster
                .run(Stream.concat(command.stream(), Stream.of("--output=-")).toArray())
                .requireSuccess()
                .output();
        digests.put(
            command.toString(),
            HexFormat.of().formatHex(Hashing.computeSha256(rows.getBytes(StandardCharsets.UTF_8))));
      }
    }
    return digests;
  }

  private BackupSummary runBackupJob(Object... arguments) {
    return cluster
        .runJob(Stream.concat(Stream.of("backup"), Stream.of(arguments)).toArray())
        .summary()
        .backup();
  }

  private static List<Path> listPartFiles(Path location) {
    return ProcessCluster.listFiles(location.resolve("parts"));
  }

  private Stream<Path> streamBlobFiles() {
    return cluster.getLauncher().getNodes().stream()
        .flatMap(
            node -> ProcessCluster.listFiles(node.getDataDirectory().resolve("blobs")).stream());
  }

  /** Holds the job at {@code hungFiles}, kills a node, and returns the job's summary. */
  private BackupSummary runWithKilledNode(
      boolean killsLeader, List<Path> hungFiles, Runnable duringJob, String command, Path location)
      throws Exception {
    List<AutoCloseable> hangs = new ArrayList<>();
    String jobId;
    try {
      for (Path file : hungFiles) {
        hangs.add(TestDevice.hangFile(file));
      }
      jobId = cluster.runJob("backup", command, location, "--no-wait").jobId();
      waitUntil(
          "the job has transferred parts",
          () -> {
            Job.Progress progress = cluster.runJob("job", "show", jobId).progress();
            return progress != null && progress.fraction() > 0;
          });
      duringJob.run();
      String leader =
          cluster.getStatus().nodes().stream()
              .filter(ClusterStatus.Node::leader)
              .findFirst()
              .orElseThrow()
              .address();
      assertThat(cluster.runJob("job", "show", jobId).state()).isEqualTo("running");
      cluster.getLauncher().getNodes().stream()
          .filter(node -> node.isRunning() && node.getAddress().equals(leader) == killsLeader)
          .findFirst()
          .orElseThrow()
          .kill();
    } finally {
      for (AutoCloseable hang : hangs) {
        hang.close();
      }
    }
    return cluster.runJob("job", "wait", jobId).summary().backup();
  }

  @Test
  @Order(1)
  void copiesEachPartOnceAndThenOnlyNewParts() {
    firstBackup = runBackupJob("create", LOCATION);
    assertThat(firstBackup.snapshotCount()).isEqualTo(4);
    assertThat(listPartFiles(LOCATION))
        .hasSize((int) firstBackup.partCount())
        .hasSize((int) firstBackup.transferredPartCount());

    deriveSnapshot("extended", "latest", "--update-weights", "edge_id,weight\n9,3\n");
    runSearch("latest");
    secondBackup = runBackupJob("create", "nightly");
    assertThat(secondBackup.transferredBytes()).isBetween(1L, firstBackup.transferredBytes() / 2);
    assertThat(listPartFiles(LOCATION))
        .hasSize((int) (firstBackup.partCount() + secondBackup.transferredPartCount()));
    expectedReads = digestExports();
  }

  @Test
  @Order(2)
  void holdsNoSecretOrAddress() throws IOException {
    String manifest;
    try (InputStream input =
        new GZIPInputStream(
            Files.newInputStream(
                LOCATION.resolve("manifests/" + secondBackup.backupId() + ".json.gz")))) {
      manifest = new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
    assertThat(manifest)
        .contains("extended")
        .doesNotContain("127.0.0.1", "machine-", "holder_ids", cluster.getClientConfig().token());
  }

  @Test
  @Order(3)
  void givesConcurrentBackupsDistinctNumbers() {
    Path location = SHARED.resolve("concurrent");
    List<String> backupIds =
        Stream.generate(() -> location)
            .limit(6)
            .gather(
                Gatherers.mapConcurrent(
                    6, each -> runBackupJob("create", each, "--snapshot=other")))
            .map(BackupSummary::backupId)
            .sorted()
            .toList();
    assertThat(backupIds)
        .map(id -> Integer.parseInt(id, 0, 6, 10))
        .containsExactly(1, 2, 3, 4, 5, 6);
    assertThat(runBackupJob("verify", location).backupId()).isEqualTo(backupIds.getLast());
    assertThat(location.resolve("running")).isEmptyDirectory();
  }

  @Test
  @Order(3)
  void namesDamagedFilesAndCopiesThemAgain() throws IOException {
    Path location = SHARED.resolve("damaged");
    runBackupJob("create", location, "--snapshot=closed");
    List<Path> files = listPartFiles(location).stream().sorted().toList();
    byte[] content = Files.readAllBytes(files.getFirst());
    content[content.length - 1] ^= 1;
    Files.write(files.getFirst(), content);
    Files.delete(files.getLast());
    cluster
        .run("backup", "verify", location)
        .requireFailure(
            2, "lacks 2 intact", files.getFirst() + " is damaged", files.getLast() + " is missing");

    Files.delete(files.getFirst());
    runBackupJob("create", location, "--snapshot=closed");
    assertThat(runBackupJob("verify", location).snapshotCount()).isEqualTo(1);
  }

  @Test
  @Order(3)
  void refusesOtherLocationsNamesAndRoles() throws IOException {
    cluster
        .run("backup", "create", SHARED + "-other")
        .requireFailure(2, "is not under the nodes' --export-dir");
    cluster.run("backup", "create", SHARED + "/../other").requireFailure(2, "has the segment '..'");
    cluster.run("backup", "create", cluster.getImportDirectory()).requireFailure(2, "--export-dir");
    cluster.run("backup", "create", "unused", "--snapshot=absent").requireFailure(2, "absent");
    cluster.run("backup", "restore", "unused").requireFailure(2, "has no complete backup");
    cluster
        .run("backup", "restore", LOCATION, "--backup-id=7")
        .requireFailure(2, secondBackup.backupId());
    cluster
        .run("backup", "restore", LOCATION, "--snapshot=absent")
        .requireFailure(2, "has no snapshot absent");
    cluster.run("backup", "restore", LOCATION).requireFailure(2, "snapshot base already exists");
    Path analyst = SHARED.resolve("analyst.json");
    cluster.run("token", "create", "analyst", "--output", analyst).requireSuccess();
    CommandResult.runCommand("backup", "create", LOCATION, "--config", analyst)
        .requireFailure(2, "admin");
  }

  @Test
  @Order(4)
  void restoresADeletedSnapshotIntoItsOwnCluster() {
    cluster.run("job", "delete", resultsBySnapshot.get("extended").jobId()).requireSuccess();
    cluster.run("snapshot", "delete", "extended").requireSuccess();
    deriveSnapshot("base", "newest", "--remove-edges", "7\n");
    runBackupJob("restore", LOCATION, "--snapshot=extended", "--backup-id", firstBackup.backupId());
    assertThat(digestExports()).isEqualTo(expectedReads);
    assertThat(
            cluster
                .run("prune", "--keep-latest=1", "--snapshots", "--dry-run", "--json")
                .decodeJson(PrunePlan.class)
                .snapshots())
        .contains("base")
        .doesNotContain("newest");
  }

  @Test
  @Order(5)
  void restoresIntoALargerClusterThatLosesItsLeader() throws Exception {
    List<Path> dataDirectories =
        cluster.getLauncher().getNodes().stream().map(LocalNode::getDataDirectory).toList();
    cluster.close();
    dataDirectories.forEach(TemporaryCluster::deleteRecursively);
    cluster = startCluster("backup-target", 6, 2);
    cluster.run("backup", "create", LOCATION).requireFailure(2, "no snapshot to back up");

    List<Path> lastFile =
        List.of(listPartFiles(LOCATION).stream().max(Comparator.naturalOrder()).orElseThrow());
    BackupSummary restored =
        runWithKilledNode(
            true,
            lastFile,
            () ->
                assertThat(cluster.run("snapshot", "list", "--json").decodeJson(Snapshot[].class))
                    .isEmpty(),
            "restore",
            LOCATION);
    assertThat(restored.transferredPartCount()).isEqualTo(secondBackup.partCount());
    assertThat(digestExports()).isEqualTo(expectedReads);
    assertThat(
            runWithKilledNode(false, lastFile, () -> {}, "verify", LOCATION).transferredPartCount())
        .isEqualTo(secondBackup.partCount());
    assertThat(digestExports()).isEqualTo(expectedReads);
    cluster.startNodes();
  }

  @Test
  @Order(6)
  void continuesTheNightlyWorkAfterARestore() {
    Job search = resultsBySnapshot.get("latest");
    deriveSnapshot("extended", "latest", "--update-weights", "edge_id,weight\n9,3\n");
    runSearch("latest");
    assertThat(resultsBySnapshot.get("latest").jobId()).isEqualTo(search.jobId());
    assertThat(
            Stream.of(cluster.run("snapshot", "list", "--json").decodeJson(Snapshot[].class))
                .sorted(Comparator.comparingLong(Snapshot::snapshotId)))
        .extracting(Snapshot::snapshot)
        .containsExactly("base", "other", "closed", "extended", "latest");

    deriveSnapshot(
        "closed", "reopened", "--add-edges", "edge_id,source,target,weight\n7,3,403,13\n");
    Job job = cluster.runJob("sssp", "reopened", "--source=0");
    assertThat(job.indexed()).isTrue();
    assertThat(cluster.runJob("verify", job.jobId()).summary().valid()).isTrue();
  }

  @Test
  @Order(7)
  void backsUpOneStateBesideDeletionsAndTheLossOfTheLeader() throws Exception {
    cluster.run("cluster", "wait", "--timeout=2m").requireSuccess();
    long baseId =
        cluster.run("snapshot", "show", "base", "--json").decodeJson(Snapshot.class).snapshotId();
    List<Path> copies =
        streamBlobFiles().filter(file -> file.endsWith(baseId + "-0.blob")).toList();
    Path location = SHARED.resolve("faults");
    Runnable deleteAll =
        () -> cluster.run("prune", "--older-than=0s", "--snapshots").requireSuccess();
    assertThat(runWithKilledNode(true, copies, deleteAll, "create", location).snapshotCount())
        .isEqualTo(6);
    cluster.startNodes();

    cluster.run("prune", "--older-than=0s").requireSuccess();
    waitUntil("no job keeps a part", () -> streamBlobFiles().findAny().isEmpty());
    runBackupJob("restore", location);
    assertThat(digestExports()).isEqualTo(expectedReads);
    deleteAll.run();
    waitUntil("the restored parts are deleted", () -> streamBlobFiles().findAny().isEmpty());
  }
}
