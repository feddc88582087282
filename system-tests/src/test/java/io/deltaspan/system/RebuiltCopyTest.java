package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.CatalogRebuild;
import io.deltaspan.api.ClusterStatus;
import io.deltaspan.api.Job;
import io.deltaspan.cli.Redundancy;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.cli.launcher.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cold copy of all data directories opens at new addresses, as a cluster of its own. */
@Timeout(400)
class RebuiltCopyTest {
  @Test
  void opensBesideTheRunningOriginal() throws IOException {
    Path directory = Path.of("target", "clusters", "rebuilt-copy").toAbsolutePath();
    TemporaryCluster.deleteRecursively(directory);
    try (ProcessCluster original = new ProcessCluster("rebuilt-original");
        ProcessCluster copy = new ProcessCluster(directory)) {
      String snapshot = original.loadText("1,2,3\n2,3,4\n", "--undirected", "--wait-for-index");
      Job job = original.runJob("sssp", snapshot, "--source", 1);
      List<String> expectedLines = original.exportLines(job);
      original.getLauncher().kill();
      ProcessCluster.copyDirectory(original.getLauncher().getDirectory(), directory);
      original.startNodes();
      Job laterJob = original.runJob("mst", snapshot);
      List<ClusterStatus.Node> expectedNodes = awaitFullRedundancy(original);
      detachNodes(original).requireFailure(2, "another node is using the data directory");

      detachNodes(copy).requireSuccess();
      assertThat(rebuildAtNewAddresses(copy).logAddresses()).hasSize(5);
      assertThat(copy.exportLines(job)).isEqualTo(expectedLines);
      copy.run("job", "show", laterJob.jobId()).requireFailure(2, "does not exist");
      copy.run("job", "delete", job.jobId()).requireSuccess();
      assertThat(copy.exportLines(copy.runJob("sssp", snapshot, "--source", 1)))
          .isEqualTo(expectedLines);

      assertThat(original.exportLines(job)).isEqualTo(expectedLines);
      assertThat(awaitFullRedundancy(original))
          .usingRecursiveFieldByFieldElementComparatorOnFields("id", "address", "pid", "state")
          .isEqualTo(expectedNodes);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"68553c8", "fe5e171", "13cda3d7"})
  void opensTheDirectoriesOfAnEarlierRelease(String commit) throws Exception {
    Path directory = Path.of("target", "clusters", "rebuilt-" + commit).toAbsolutePath();
    ReleasedClusterChecks.Expected expected =
        ReleasedClusterChecks.extractArchive(commit, directory);
    try (ProcessCluster copy = new ProcessCluster(directory)) {
      detachNodes(copy).requireSuccess();
      rebuildAtNewAddresses(copy);
      assertThat(expected.results()).isNotEmpty();
      for (ReleasedClusterChecks.Submission result : expected.results()) {
        for (ReleasedClusterChecks.Read export : result.reads().stream().limit(1).toList()) {
          ReleasedClusterChecks.assertOutput(copy, export, export.arguments().toArray());
        }
      }
    }
  }

  private static CommandResult detachNodes(ProcessCluster cluster) {
    Stream<Path> directories =
        cluster.getLauncher().getNodes().stream().map(LocalNode::getDataDirectory);
    return cluster.run(Stream.concat(Stream.of("cluster", "detach"), directories).toArray());
  }

  /** Starts the stopped nodes on other ports, and waits until they are one resumed cluster. */
  private static CatalogRebuild rebuildAtNewAddresses(ProcessCluster cluster) throws IOException {
    cluster.startAtNewAddresses();
    waitUntil(
        "all logs are found",
        () -> {
          CommandResult plan = cluster.run("cluster", "rebuild", "--dry-run", "--json");
          return plan.exitCode() == 0
              && plan.decodeJson(CatalogRebuild.class).logAddresses().size() >= 5;
        });
    CatalogRebuild rebuild =
        cluster.run("cluster", "rebuild", "--json").decodeJson(CatalogRebuild.class);
    cluster.run("cluster", "resume").requireSuccess();
    awaitFullRedundancy(cluster);
    return rebuild;
  }

  private static List<ClusterStatus.Node> awaitFullRedundancy(ProcessCluster cluster) {
    waitUntil("redundancy is full", () -> Redundancy.findDeficit(cluster.getStatus()).isEmpty());
    return cluster.getStatus().nodes();
  }
}
