package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.CatalogRebuild;
import io.deltaspan.api.ClusterStatus;
import io.deltaspan.api.Job;
import io.deltaspan.cli.Redundancy;
import io.deltaspan.cli.launcher.LocalCluster;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.cli.launcher.TemporaryCluster;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** Damage to the catalog's files on all machines, and the last resort after their loss. */
@Timeout(400)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CatalogLossTest {
  private ProcessCluster cluster;
  private String snapshot;
  private Job job;
  private List<String> expectedLines;

  @BeforeAll
  void startCluster() {
    cluster = new ProcessCluster("catalog-loss");
    snapshot = cluster.loadText("1,2,3\n2,3,4\n", "--undirected", "--wait-for-index");
    job = cluster.runJob("sssp", snapshot, "--source", 1);
    expectedLines = cluster.exportLines(job);
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void restartsAfterTheFilesOfAllRunningVotersWereDamaged() throws IOException {
    LocalCluster launcher = cluster.getLauncher();
    List<Integer> expectedIds = listNodeIds(awaitFullRedundancy());
    List<Path> smallFiles = new ArrayList<>(List.of(launcher.getCredentialsFile()));
    for (LocalNode node : launcher.getNodes()) {
      smallFiles.add(node.getDataDirectory().resolve("node.json"));
      ProcessCluster.listFiles(node.getDataDirectory().resolve("raft"))
          .forEach(file -> file.toFile().delete());
    }
    byte[] garbage = {1, 2, 3};
    for (Path file : smallFiles) {
      Files.write(file, garbage);
    }

    awaitFullRedundancy();
    waitUntil(
        "the small files are repaired",
        () -> smallFiles.stream().allMatch(file -> file.toFile().length() > garbage.length));
    launcher.kill();
    cluster.startNodes();
    assertThat(listNodeIds(cluster.getStatus())).isEqualTo(expectedIds);
    assertThat(cluster.exportLines(job)).isEqualTo(expectedLines);
  }

  @Test
  void rebuildsFromOneOutdatedVoterAtNewAddresses() throws Exception {
    awaitFullRedundancy();
    cluster.run("cluster", "rebuild").requireFailure(2, "needs no rebuild");
    Job deletedJob = cluster.runJob("mst", snapshot);
    List<Path> filesBefore = listBlobs();
    awaitFullRedundancy();
    List<LocalNode> oldNodes = cluster.getLauncher().getNodes();
    oldNodes.getLast().kill();
    Job lostJob = cluster.runJob("sssp", snapshot, "--source", 2);
    cluster.close();
    for (LocalNode node : oldNodes.subList(0, 4)) {
      TemporaryCluster.deleteRecursively(node.getDataDirectory().resolve("raft"));
    }
    LocalNode survivor = cluster.startAtNewAddresses().getLast();

    waitUntil(
        "the log is found", () -> cluster.run("cluster", "rebuild", "--dry-run").exitCode() == 0);
    long generation =
        cluster
            .run("cluster", "rebuild", "--dry-run", "--json")
            .decodeJson(CatalogRebuild.class)
            .generation();
    HttpRequest.Builder otherPlan =
        ProcessCluster.createRequest(
            survivor.getHttpAddress(),
            "POST",
            "/v1/cluster/rebuild?generation=" + (generation + 1),
            "");
    assertThat(cluster.sendAsRoot(otherPlan, HttpResponse.BodyHandlers.ofString()).body())
        .contains("CONFLICT", "no longer of generation");
    HttpRequest.Builder expired =
        ProcessCluster.createRequest(survivor.getHttpAddress(), "POST", "/v1/cluster/rebuild", "")
            .header("Deltaspan-Deadline", "1");
    assertThat(cluster.sendAsRoot(expired, HttpResponse.BodyHandlers.ofString()).body())
        .contains("UNAVAILABLE", "Deltaspan-Deadline has passed");
    assertThat(cluster.run("cluster", "rebuild", "--json").decodeJson(CatalogRebuild.class))
        .isEqualTo(
            new CatalogRebuild(
                survivor.getAddress(), List.of(survivor.getAddress()), true, generation));
    cluster.run("job", "delete", deletedJob.jobId()).requireSuccess();
    waitUntil(
        "five nodes are voters",
        () ->
            cluster.getStatus().nodes().stream()
                    .filter(node -> node.voter() && node.state().equals("up"))
                    .count()
                == 5);
    assertThat(cluster.run("cluster", "status").output()).contains("cluster resume");
    assertThat(cluster.exportLines(job)).isEqualTo(expectedLines);
    cluster.run("job", "show", lostJob.jobId()).requireFailure(2, "does not exist");
    cluster.run("mst", snapshot).requireFailure(2, "suspended");
    assertThat(listBlobs()).containsAll(filesBefore);
    assertThat(ProcessCluster.listFiles(survivor.getDataDirectory()))
        .anyMatch(file -> file.toString().contains("retained-"));

    cluster.run("cluster", "resume").requireSuccess();
    Job newJob = cluster.runJob("sssp", snapshot, "--source", 1);
    assertThat(newJob.jobId()).isNotEqualTo(lostJob.jobId());
    assertThat(cluster.exportLines(newJob)).isEqualTo(expectedLines);
    waitUntil("garbage is collected", () -> !filesBefore.stream().allMatch(Files::exists));
    awaitFullRedundancy();
  }

  private ClusterStatus awaitFullRedundancy() {
    waitUntil("redundancy is full", () -> Redundancy.findDeficit(cluster.getStatus()).isEmpty());
    return cluster.getStatus();
  }

  private static List<Integer> listNodeIds(ClusterStatus status) {
    return status.nodes().stream().map(ClusterStatus.Node::id).toList();
  }

  private List<Path> listBlobs() {
    List<Path> blobs = new ArrayList<>();
    for (LocalNode node : cluster.getLauncher().getNodes()) {
      blobs.addAll(ProcessCluster.listFiles(node.getDataDirectory().resolve("blobs")));
    }
    return blobs;
  }
}
