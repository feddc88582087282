package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;

import io.deltaspan.api.ClusterStatus;
import io.deltaspan.cli.launcher.LocalNode;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A drain cannot be undone, so it starts only if the other disks have room. */
@Timeout(300)
class DrainSpaceTest {
  @Test
  void refusesADrainUntilTheOtherDiskHasRoom() throws Exception {
    TmpfsDisks.requireNamespaces();
    ProcessCluster cluster =
        new ProcessCluster(
            "drain-space",
            "--nodes=2",
            "--fault-tolerance=0",
            "--threads-per-node=1",
            "--memory-per-node=256m");
    try (TmpfsDisks disks =
            new TmpfsDisks(
                cluster.getLauncher(), cluster.getLauncher().getNodes().subList(0, 1), "size=99m");
        cluster) {
      disks.startNodes();
      cluster
          .run("generate", "transport", "--scale=16", "--name=g", "--wait-for-index")
          .requireSuccess();
      ClusterStatus.Node leader =
          cluster.getStatus().nodes().stream()
              .filter(ClusterStatus.Node::leader)
              .findAny()
              .orElseThrow();
      LocalNode other =
          cluster.getLauncher().getNodes().stream()
              .filter(node -> !node.getAddress().equals(leader.address()))
              .findAny()
              .orElseThrow();
      disks.fillDisk(other);
      waitUntil(
          "the leader knows the full disk",
          () ->
              cluster.getStatus().nodes().stream()
                  .anyMatch(node -> "full_disk".equals(node.fault())));

      cluster.run("cluster", "drain", leader.id()).requireFailure(2, "have room for 0 MiB");

      Files.delete(disks.resolveFile(other, "filler"));
      waitUntil(
          "the drain is accepted",
          () -> cluster.run("cluster", "drain", leader.id()).exitCode() == 0);
    }
  }
}
