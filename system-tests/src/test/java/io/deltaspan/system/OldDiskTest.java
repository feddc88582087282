package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.ClusterRecovery;
import io.deltaspan.api.Job;
import io.deltaspan.cli.Redundancy;
import io.deltaspan.cli.launcher.LocalCluster;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.cli.launcher.TemporaryCluster;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Nodes 0 to 2 commit a load and a search while nodes 3 and 4 are down. Node 2 then gets its old
 * volume back, and starts with those two, so that only the absent nodes 0 and 1 have the commits.
 */
@Timeout(400)
class OldDiskTest {
  private ProcessCluster cluster;
  private LocalCluster launcher;
  private List<LocalNode> absentNodes;
  private String earlySnapshot;
  private Job earlyJob;
  private Job lateJob;
  private List<String> expectedLines;

  @BeforeEach
  void startOldDiskBesideTwoAbsentVoters() throws IOException {
    cluster = new ProcessCluster("old-disk");
    launcher = cluster.getLauncher();
    List<LocalNode> nodes = launcher.getNodes();
    earlySnapshot = cluster.loadText("1,2,9\n", "--undirected", "--wait-for-index");
    earlyJob = cluster.runJob("mst", earlySnapshot);
    waitUntil("redundancy is full", () -> Redundancy.findDeficit(cluster.getStatus()).isEmpty());
    LocalNode rolledBack = nodes.get(2);
    Path volume = launcher.getDirectory().resolve("old-volume");
    rolledBack.setPaused(true);
    ProcessCluster.copyDirectory(rolledBack.getDataDirectory(), volume);
    rolledBack.setPaused(false);

    nodes.subList(3, 5).forEach(LocalNode::kill);
    String snapshot = cluster.loadText("1,2,3\n2,3,4\n", "--undirected");
    lateJob = cluster.runJob("sssp", snapshot, "--source", 1);
    expectedLines = cluster.exportLines(lateJob);
    launcher.kill();
    TemporaryCluster.deleteRecursively(rolledBack.getDataDirectory());
    Files.move(volume, rolledBack.getDataDirectory());

    absentNodes = nodes.subList(0, 2);
    nodes.subList(2, 5).forEach(launcher::startNode);
    waitUntil("the nodes listen", () -> !runStatus().error().contains("no node of the cluster"));
    runStatus().requireFailure(4, describeAbsentNodes(), "cluster recover --accept-absent-voters");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void waitsForTheAbsentVotersAndLosesNothing() throws Exception {
    assertThat(launcher.getNodes().get(3).getLogFile()).content().contains(describeAbsentNodes());
    assertThat(postRequest("/v1/cluster/recover")).contains("INVALID_INPUT", "recovery_id");

    cluster.startNodes();
    assertThat(cluster.exportLines(lateJob)).isEqualTo(expectedLines);
    assertThat(cluster.getStatus().collectionSuspension()).isNull();
    cluster.run("cluster", "recover", "--accept-absent-voters").requireFailure(2, "has a leader");
  }

  @Test
  void losesNothingIfTheAbsentVotersSwapTheirAddresses() throws IOException {
    Path first = absentNodes.getFirst().getDataDirectory();
    Path second = absentNodes.getLast().getDataDirectory();
    Path temporary = Files.move(first, launcher.getDirectory().resolve("swapped-volume"));
    Files.move(second, first);
    Files.move(temporary, second);
    for (int index = 0; index < 2; index++) {
      launcher.startNode(
          absentNodes.get(index), List.of("--moved-from", absentNodes.get(1 - index).getAddress()));
    }
    waitUntil(
        "both moved logs are found",
        () -> {
          CommandResult plan = cluster.run("cluster", "rebuild", "--dry-run");
          return absentNodes.stream().allMatch(node -> plan.output().contains(node.getAddress()));
        });

    cluster.run("cluster", "rebuild").requireSuccess();
    waitUntil("a leader is elected", () -> runStatus().error().isEmpty());
    cluster.run("cluster", "resume").requireSuccess();
    cluster.startNodes();
    assertThat(cluster.exportLines(lateJob)).isEqualTo(expectedLines);
  }

  @Test
  void reportsTheCommitsOfVotersThatReturnAfterAConfirmation() throws Exception {
    ClusterRecovery recovery =
        cluster
            .run("cluster", "recover", "--accept-absent-voters", "--json")
            .decodeJson(ClusterRecovery.class);
    assertThat(String.join(", ", recovery.absentVoters())).isEqualTo(describeAbsentNodes());
    Job newJob = cluster.runJob("sssp", earlySnapshot, "--source", 1);
    assertThat(newJob.jobId()).isNotEqualTo(lateJob.jobId());
    cluster.run("job", "show", lateJob.jobId()).requireFailure(2, "does not exist");
    cluster.run("job", "delete", earlyJob.jobId()).requireSuccess();

    List<Path> expectedBlobs = listAbsentBlobs();
    absentNodes.forEach(launcher::startNode);
    waitUntil(
        "both nodes are reported",
        () -> String.valueOf(cluster.getStatus().forkNotice()).contains(describeAbsentNodes()));
    waitUntil("the collection is suspended", () -> cluster.getStatus().suspensionId() != null);
    assertThat(runStatus().output()).contains("a commit that the cluster lacks", "cluster resume");
    cluster.runJob("mst", earlySnapshot);
    assertThat(listAbsentBlobs()).containsAll(expectedBlobs);
    assertThat(postRequest("/v1/cluster/resume")).contains("INVALID_INPUT", "suspension_id");
    assertThat(postRequest("/v1/cluster/resume?suspension_id=earlier")).contains("CONFLICT");
    assertThat(cluster.getStatus().collectionSuspension()).isNotNull();

    cluster.run("cluster", "resume").requireSuccess();
    assertThat(cluster.getStatus().collectionSuspension()).isNull();
    waitUntil("garbage is collected", () -> !expectedBlobs.stream().allMatch(Files::exists));
    waitUntil(
        "both logs are retained", () -> absentNodes.stream().allMatch(OldDiskTest::hasRetainedLog));
    waitUntil("redundancy is full", () -> Redundancy.findDeficit(cluster.getStatus()).isEmpty());
  }

  private String postRequest(String path) throws Exception {
    String address = launcher.getNodes().get(3).getHttpAddress();
    return cluster
        .sendAsRoot(
            ProcessCluster.createRequest(address, "POST", path, ""),
            HttpResponse.BodyHandlers.ofString())
        .body();
  }

  private CommandResult runStatus() {
    return cluster.run("cluster", "status");
  }

  private String describeAbsentNodes() {
    return String.join(
        ", ",
        absentNodes.stream()
            .map(node -> node.getMachine() + " (" + node.getAddress() + ")")
            .toList());
  }

  private static boolean hasRetainedLog(LocalNode node) {
    return Stream.of(node.getDataDirectory().resolve("raft").toFile().list())
        .anyMatch(name -> name.startsWith("retained-"));
  }

  private List<Path> listAbsentBlobs() {
    return absentNodes.stream()
        .flatMap(
            node -> ProcessCluster.listFiles(node.getDataDirectory().resolve("blobs")).stream())
        .toList();
  }
}
