package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.cli.launcher.LocalNode;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each node gets a small tmpfs in a private mount namespace, which needs no privileges. */
@Timeout(400)
class FullDiskTest {
  @Test
  void readsAndDeletesAfterRestartsWithoutAFreeByte() throws Exception {
    TmpfsDisks.requireNamespaces();
    ProcessCluster cluster = new ProcessCluster("full-disk", "--memory-per-node=256m");
    String snapshot = cluster.loadText("0 1 5\n1 2 7\n", "--undirected", "--wait-for-index");
    List<Job> jobs =
        Stream.generate(() -> cluster.runJob("sssp", snapshot, "--source=0")).limit(3).toList();
    List<String> lines = cluster.exportLines(jobs.getFirst());
    List<LocalNode> nodes = cluster.getLauncher().getNodes();
    try (TmpfsDisks disks = new TmpfsDisks(cluster.getLauncher(), "size=100m");
        cluster) {
      for (Job job : jobs) {
        cluster.getLauncher().kill();
        nodes.forEach(disks::fillDisk);
        disks.startNodes();
        assertThat(cluster.exportLines(job)).isEqualTo(lines);
        nodes.forEach(disks::fillDisk);
        cluster.run("job", "delete", job.jobId()).requireSuccess();
        cluster.run("job", "show", job.jobId()).requireFailure(2, job.jobId());
      }
      cluster.run("mst", snapshot).requireFailure(3, "disk");
      cluster.run("backup", "create", "nightly", "--no-wait").requireFailure(3, "have free disk");
      for (LocalNode node : nodes) {
        assertThat(node.getLogFile()).content().contains(node.getDataDirectory() + " is full");
        Files.delete(disks.resolveFile(node, "filler"));
      }
      cluster.run("cluster", "wait", "--timeout=3m").requireSuccess();
      assertThat(cluster.runJob("mst", snapshot).summary().totalWeight()).isEqualTo("12");
    }
  }
}
