package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.assertj.core.api.Assertions.tuple;

import io.deltaspan.api.ClusterStatus;
import io.deltaspan.api.Job;
import io.deltaspan.api.Snapshot;
import io.deltaspan.cli.launcher.ClusterOptions;
import io.deltaspan.cli.launcher.LocalCluster;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.cli.launcher.TemporaryCluster;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Copies of all data directories, which are started beside their originals or in their place. */
@Timeout(600)
class CopiedDisksTest {
  private static final String EDGES = "source,target,weight\n1,2,5\n2,3,7\n";

  private ProcessCluster cluster;
  private LocalCluster originals;
  private LocalCluster copies;

  @BeforeEach
  void copyCluster() throws IOException {
    cluster = new ProcessCluster("copied-disks", "--memory-per-node=256m", "--threads-per-node=1");
    originals = cluster.getLauncher();
    Path directory = originals.getDirectory().resolve("copies");
    copies =
        LocalCluster.configure(
            directory, new ClusterOptions().setHeapBytes(256 << 20).setThreadCount(1));
    Files.copy(
        originals.getCredentialsFile(),
        copies.getCredentialsFile(),
        StandardCopyOption.REPLACE_EXISTING);
    // A copy that knows only the node that a test stops would wait for a leader instead of exiting.
    waitUntil(
        "every node has stored the voters",
        () -> originals.getNodes().stream().allMatch(this::hasStoredAllVoters));
    originals.stop();
    copyDisks(originals, copies);
    originals.start();
  }

  @AfterEach
  void stopNodes() {
    copies.kill();
    cluster.close();
  }

  @Test
  void copyExitsWithoutServingUnlessTheOperatorHasMovedTheNode() throws Exception {
    List<ClusterStatus.Node> registeredNodes = cluster.getStatus().nodes();
    LocalNode stopped = originals.getNodes().get(1);
    stopped.kill();

    copies.getNodes().forEach(copies::startNode);
    for (LocalNode copy : copies.getNodes()) {
      assertExitsAsCopy(copy);
    }
    LocalNode running = originals.getNodes().get(2);
    for (String option : List.of("--advertise=", "--moved-from=")) {
      LocalNode copy = copies.getNodes().get(running.getIndex());
      Files.delete(copy.getLogFile());
      copies.startNode(copy, List.of(option + running.getAddress()));
      assertExitsAsCopy(copy);
    }
    assertThat(cluster.getStatus().nodes())
        .extracting(ClusterStatus.Node::pid)
        .isEqualTo(registeredNodes.stream().map(ClusterStatus.Node::pid).toList());

    LocalNode moved = copies.getNodes().get(stopped.getIndex());
    copies.startNode(moved, List.of("--moved-from=" + stopped.getAddress()));
    cluster.run("cluster", "wait", "--machine", moved.getMachine()).requireSuccess();
    originals.startNode(stopped);
    assertExitsAsCopy(stopped);
    int movedId =
        registeredNodes.stream()
            .filter(node -> node.address().equals(stopped.getAddress()))
            .findAny()
            .orElseThrow()
            .id();
    assertThat(cluster.getStatus().nodes())
        .extracting(ClusterStatus.Node::id, ClusterStatus.Node::address, ClusterStatus.Node::voter)
        .hasSize(5)
        .contains(tuple(movedId, moved.getAddress(), true));
  }

  @Test
  void copyExitsIfItAdvertisesTheAddressOfTheLeader() throws IOException {
    LocalNode leader =
        originals.findNode(
            cluster.getStatus().nodes().stream()
                .filter(ClusterStatus.Node::leader)
                .findAny()
                .orElseThrow());
    LocalNode copy = copies.getNodes().get(leader.getIndex());
    copies.startNode(copy, List.of("--advertise=" + leader.getAddress()));
    assertExitsAsCopy(copy);
  }

  @Test
  void restoredClusterRepeatsNoForgottenId() throws IOException {
    String name = cluster.loadText(EDGES, "--undirected", "--wait-for-index");
    long forgottenSnapshotId = getSnapshotId(name);
    Job forgottenJob = cluster.runJob("sssp", name, "--source=1");
    originals.kill();
    copyDisks(copies, originals);
    originals.start();

    name = cluster.loadText(EDGES, "--undirected", "--wait-for-index");
    Job job = cluster.runJob("sssp", name, "--source=3");

    assertThat(job.jobId()).isNotEqualTo(forgottenJob.jobId());
    assertThat(getSnapshotId(name)).isNotEqualTo(forgottenSnapshotId);
    cluster.run("job", "show", forgottenJob.jobId()).requireFailure(2, "does not exist");
    assertThat(cluster.run("job", "list", "--json").requireSuccess().output())
        .containsSubsequence("\"load\"", "\"index\"", job.jobId());
  }

  private boolean hasStoredAllVoters(LocalNode node) {
    String identity = contentOf(node.getDataDirectory().resolve("node.json").toFile());
    return originals.getNodes().stream().map(LocalNode::getAddress).allMatch(identity::contains);
  }

  private long getSnapshotId(String name) {
    return cluster.run("snapshot", "show", name, "--json").decodeJson(Snapshot.class).snapshotId();
  }

  /** Requests the catalog from {@code node} for as long as it runs. */
  private void assertExitsAsCopy(LocalNode node) throws IOException {
    waitUntil(
        "the copy exits",
        () -> {
          assertThat(servesCatalog(node)).as("the copy serves the catalog").isFalse();
          return !node.isRunning();
        });
    assertThat(Files.readString(node.getLogFile()))
        .contains("error: a copy of a data directory cannot join", "cluster rebuild");
  }

  private boolean servesCatalog(LocalNode node) {
    try {
      return cluster
              .sendAsRoot(
                  ProcessCluster.createRequest(node.getHttpAddress(), "GET", "/v1/tokens", ""),
                  HttpResponse.BodyHandlers.discarding())
              .statusCode()
          == 200;
    } catch (IOException _) {
      return false;
    } catch (InterruptedException interruption) {
      return Assertions.fail(interruption);
    }
  }

  private static void copyDisks(LocalCluster source, LocalCluster target) throws IOException {
    for (LocalNode node : source.getNodes()) {
      Path targetDirectory = target.getNodes().get(node.getIndex()).getDataDirectory();
      TemporaryCluster.deleteRecursively(targetDirectory);
      try (Stream<Path> files = Files.walk(node.getDataDirectory())) {
        for (Path file : files.toList()) {
          if (!file.endsWith("reserve")) {
            Files.copy(file, targetDirectory.resolve(node.getDataDirectory().relativize(file)));
          }
        }
      }
    }
  }
}
