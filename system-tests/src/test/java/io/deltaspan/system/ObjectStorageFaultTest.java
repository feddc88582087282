package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.BackupSummary;
import io.deltaspan.cli.launcher.TemporaryCluster;
import io.deltaspan.filestore.FileStore;
import io.deltaspan.filestore.S3FileStore;
import io.deltaspan.testing.S3Fault;
import io.deltaspan.testing.S3Request;
import io.deltaspan.testing.S3Server;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Gives each request of a load, an export, a backup and a restore a seeded fault in turn. The
 * property {@code deltaspan.s3Seed} selects other faults.
 */
@Timeout(600)
class ObjectStorageFaultTest {
  private static final long SEED = Long.getLong("deltaspan.s3Seed", 1);
  private static final List<S3Fault> FAULTS = List.of(S3Fault.values());
  private static final String HEADER = "edge_id,source,target,weight\n";
  private static final List<String> ROWS = List.of("0,1,2,5\n", "1,2,3,7\n", "2,3,1,4\n");
  private static final String EDGES = HEADER + String.join("", ROWS);

  private static S3Server server;
  private static ProcessCluster cluster;
  private static String snapshot;
  private final S3FileStore store = S3FileStore.open(ObjectStorageTest.SHARED_URL);

  /** Checks the outcome of the command that had the argument {@code name}. */
  private interface OutcomeCheck {
    void checkOutcome(String name, boolean hasSucceeded) throws IOException;
  }

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    server = new S3Server(directory);
    Path dataDirectory = Path.of("target/clusters/object-storage-faults").toAbsolutePath();
    TemporaryCluster.deleteRecursively(dataDirectory);
    cluster = new ProcessCluster(dataDirectory);
    ObjectStorageTest.startNodes(server, dataDirectory, 1, 0);
    snapshot = cluster.loadText(EDGES, "--undirected", "--wait-for-index");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    try (S3Server _ = server;
        ProcessCluster _ = cluster) {}
  }

  @AfterEach
  void endFaults() throws IOException {
    server.interceptRequests(S3Request::forwardToServer);
  }

  /** Only a refused request may fail {@code command}, with a message that names the refusal. */
  private void injectFaultsInTurn(Function<String, CommandResult> command, OutcomeCheck check)
      throws IOException {
    Random random = new Random(SEED);
    for (int targetIndex = 0; ; targetIndex++) {
      S3Fault fault = FAULTS.get(random.nextInt(FAULTS.size()));
      Random faultRandom = new Random(random.nextLong());
      AtomicInteger precedingCount = new AtomicInteger(targetIndex);
      AtomicReference<S3Request> target = new AtomicReference<>();
      server.interceptRequests(
          request -> {
            if (precedingCount.getAndDecrement() != 0) {
              return request.forwardToServer();
            }
            target.set(request);
            return fault.answerRequest(request, faultRandom);
          });
      String name = ProcessCluster.createName();
      CommandResult result = command.apply(name);
      endFaults();
      try {
        if (fault == S3Fault.ACCESS_DENIED && result.exitCode() != 0) {
          result.requireFailure(result.exitCode(), S3Server.BUCKET_URL, "403");
        } else {
          result.requireSuccess();
        }
        check.checkOutcome(name, result.exitCode() == 0);
      } catch (AssertionError failure) {
        throw new AssertionError("seed %d: %s of %s".formatted(SEED, fault, target.get()), failure);
      }
      if (target.get() == null) {
        assertThat(targetIndex).as("the number of requests").isGreaterThan(5);
        return;
      }
    }
  }

  private static void checkSnapshot(String name, boolean isExpected) {
    CommandResult export = cluster.run("snapshot", "export", name, "--output=-");
    if (isExpected) {
      assertThat(export.listLines()).containsExactlyInAnyOrderElementsOf(EDGES.lines().toList());
    } else {
      export.requireFailure(2, name);
    }
  }

  private static CommandResult createBackup(String location) {
    return cluster.run("backup", "create", location, "--snapshot", snapshot);
  }

  private static BackupSummary verifyBackup(String location) {
    return cluster.runJob("backup", "verify", location).summary().backup();
  }

  @Test
  void loadsAllPartsOrNone() throws IOException {
    for (int index = 0; index < ROWS.size(); index++) {
      byte[] content = (HEADER + ROWS.get(index)).getBytes(UTF_8);
      store.writeFile("edges/" + index + ".csv", output -> output.write(content));
    }
    injectFaultsInTurn(
        name ->
            cluster.run(
                "load",
                "edges",
                "--server-side",
                "--undirected",
                "--wait-for-index",
                "--name",
                name),
        ObjectStorageFaultTest::checkSnapshot);
  }

  @Test
  void namesTheRefusalOfAListingOrACancellation() throws IOException {
    String name = ProcessCluster.createName();
    String jobId = cluster.runJob("mst", snapshot).jobId();
    refuseRequests(S3Request::isCopy);
    cluster.run("export", jobId, "--server-output", name).requireFailure(1, "403");
    refuseRequests(request -> request.matchesTarget("^DELETE"));
    cluster.run("server-export", "cancel", name).requireFailure(1, S3Server.BUCKET_URL, "403");
    refuseRequests(request -> request.matchesTarget("^GET"));
    cluster.run("server-export", "list").requireFailure(1, S3Server.BUCKET_URL, "403");
    endFaults();
    cluster.run("server-export", "cancel", name).requireSuccess();
  }

  private static void refuseRequests(Predicate<S3Request> isRefused) throws IOException {
    server.interceptRequests(
        request ->
            isRefused.test(request)
                ? request.createError(403, "AccessDenied")
                : request.forwardToServer());
  }

  @Test
  void exportsWholeTablesAndResumes() throws IOException {
    String jobId = cluster.runJob("mst", snapshot).jobId();
    String expected = cluster.run("export", jobId, "--output=-").requireSuccess().output();
    Function<String, CommandResult> export =
        name -> cluster.run("export", jobId, "--server-output", name);
    injectFaultsInTurn(
        export,
        (name, hasSucceeded) -> {
          if (!hasSucceeded) {
            export.apply(name).requireSuccess();
          }
          assertThat(store.listNames(name))
              .containsExactlyInAnyOrder("_SUCCESS", "_manifest.json", "part-0000000.csv");
          assertThat(store.findContent(name + "/part-0000000.csv").orElseThrow())
              .asString(UTF_8)
              .isEqualTo(expected);
        });
  }

  @Test
  void makesEachBackupTheLatestAndWhole() throws IOException {
    String location = ProcessCluster.createName();
    createBackup(location).requireSuccess();
    AtomicReference<String> latestId = new AtomicReference<>(verifyBackup(location).backupId());
    injectFaultsInTurn(
        _ -> createBackup(location),
        (_, hasSucceeded) -> {
          if (hasSucceeded) {
            String backupId = verifyBackup(location).backupId();
            assertThat(backupId).isGreaterThan(latestId.getAndSet(backupId));
          }
          // The next backup copies them again.
          for (FileStore.FileInfo part : store.listFiles(location + "/parts")) {
            store.deleteFile(part.key());
          }
        });
  }

  @Test
  void restoresEverythingOrNothing() throws IOException {
    String restored = cluster.loadText(EDGES, "--undirected", "--wait-for-index");
    cluster.runJob("backup", "create", restored, "--snapshot", restored);
    cluster.run("snapshot", "delete", restored).requireSuccess();
    injectFaultsInTurn(
        _ -> cluster.run("backup", "restore", restored),
        (_, hasSucceeded) -> {
          checkSnapshot(restored, hasSucceeded);
          if (hasSucceeded) {
            cluster.run("snapshot", "delete", restored).requireSuccess();
          }
        });
  }

  /**
   * Deletes the files below {@code prefixes} when the server has stored a file of {@code trigger}.
   */
  @ParameterizedTest
  @CsvSource({"parts, parts", "parts, running", "manifests, parts running"})
  void failsABackupWhoseLocationIsEmptied(String trigger, String prefixes) throws IOException {
    String location = ProcessCluster.createName();
    server.interceptRequests(
        request -> {
          byte[] reply = request.forwardToServer();
          if (request.matchesTarget("^PUT .*/" + location + "/" + trigger + "/")) {
            for (String prefix : prefixes.split(" ", -1)) {
              for (FileStore.FileInfo file : store.listFiles(location + "/" + prefix)) {
                store.deleteFile(file.key());
              }
            }
          }
          return reply;
        });
    CommandResult result = createBackup(location);
    assertThat(result.exitCode()).isPositive();
    result.requireFailure(result.exitCode(), "emptied");
    assertThat(store.listFiles(location + "/manifests")).isEmpty();
  }

  @Test
  void numbersBackupsInTheOrderOfTheirSubmissionsAfterAnOutage() throws IOException {
    String location = ProcessCluster.createName();
    AtomicInteger refusedCount = new AtomicInteger();
    server.interceptRequests(
        request -> {
          refusedCount.incrementAndGet();
          return request.createError(400, "OperationAborted");
        });
    String firstId =
        cluster.runJob("backup", "create", location, "--snapshot", snapshot, "--no-wait").jobId();
    // By then it waits for seconds between its attempts, so the second job reaches the server
    // first.
    waitUntil("the first backup has failed repeatedly", () -> refusedCount.get() > 8);
    endFaults();
    String later = cluster.loadText(EDGES, "--undirected", "--wait-for-index");
    BackupSummary second =
        cluster.runJob("backup", "create", location, "--snapshot", later).summary().backup();
    assertThat(cluster.runJob("job", "wait", firstId).summary().backup().backupId())
        .isLessThan(second.backupId());
    assertThat(verifyBackup(location).backupId()).isEqualTo(second.backupId());
  }

  @Test
  void backsUpToABucketThatRefusesDeletions() throws IOException {
    server.interceptRequests(
        request ->
            request.matchesTarget("^DELETE")
                ? request.createError(403, "AccessDenied")
                : request.forwardToServer());
    String location = ProcessCluster.createName();
    createBackup(location).requireSuccess();
    createBackup(location).requireSuccess();
    assertThat(verifyBackup(location).backupId()).startsWith("000002-");
  }

  @Test
  void namesAPartThatCannotBeRead() throws IOException {
    String location = ProcessCluster.createName();
    createBackup(location).requireSuccess();
    String key = store.listFiles(location + "/parts").getFirst().key();
    server.interceptRequests(
        request ->
            request.matchesTarget("^GET .*/" + key + "$")
                ? request.createError(403, "AccessDenied")
                : request.forwardToServer());
    cluster
        .run("backup", "verify", location)
        .requireFailure(2, "lacks 1 intact", key + " cannot be read");
  }

  @Test
  void cancelsAnExportWhoseNameAnotherClusterHasTaken() throws Exception {
    String jobId = cluster.runJob("mst", snapshot).jobId();
    String name = ProcessCluster.createName();
    CountDownLatch started = new CountDownLatch(1);
    CountDownLatch cancelled = new CountDownLatch(1);
    server.interceptRequests(
        request -> {
          if (request.matchesTarget("^PUT .*/part-0")) {
            started.countDown();
            cancelled.await();
          }
          return request.forwardToServer();
        });
    CompletableFuture<CommandResult> export =
        CompletableFuture.supplyAsync(() -> cluster.run("export", jobId, "--server-output", name));
    try {
      assertThat(started.await(1, TimeUnit.MINUTES)).isTrue();
      byte[] manifest = "{\"fingerprint\":\"other\",\"parts\":[]}".getBytes(UTF_8);
      store.writeFile(name + "/_manifest.json", output -> output.write(manifest));
      cluster.run("server-export", "cancel", name).requireSuccess();
    } finally {
      cancelled.countDown();
    }
    assertThat(export.get().exitCode()).isNotZero();
    assertThat(store.listNames(name)).containsExactly("_manifest.json");
  }

  @Test
  void deletesThePublishedPartsOfACancelledExport() throws IOException {
    String jobId = cluster.runJob("mst", snapshot).jobId();
    String name = ProcessCluster.createName();
    server.interceptRequests(
        request ->
            request.isCopy() && request.matchesTarget("_SUCCESS")
                ? request.createError(403, "AccessDenied")
                : request.forwardToServer());
    cluster.run("export", jobId, "--server-output", name).requireFailure(1, "403");
    endFaults();
    assertThat(store.listNames(name)).containsExactly("part-0000000.csv");
    cluster.run("server-export", "cancel", name).requireSuccess();
    assertThat(store.listNames(name)).isEmpty();
    cluster.run("export", jobId, "--server-output", name).requireSuccess();
  }
}
