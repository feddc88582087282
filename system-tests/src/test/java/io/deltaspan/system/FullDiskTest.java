package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.deltaspan.api.Job;
import io.deltaspan.cli.Main;
import io.deltaspan.cli.launcher.LocalNode;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each node gets a small tmpfs in a private mount namespace, which needs no privileges. */
@Timeout(400)
class FullDiskTest {
  /** Moves each node's files to a tmpfs, and keeps the namespace until its input is closed. */
  private static final String MOUNT_SCRIPT =
      """
      for node in "$0"/node-*; do
        cd "$node" && mount -t tmpfs -o size=100m disk "$node" && cp -a . "$node" || exit
      done
      echo mounted && exec cat""";

  private TestCluster cluster;
  private Process namespace;

  @Test
  void readsAndDeletesAfterRestartsWithoutAFreeByte() throws Exception {
    assumeTrue(
        startProcess("sh", "-c", "unshare -Urm mount -t tmpfs disk target").waitFor() == 0,
        "this host allows no user namespaces");
    cluster = new TestCluster("full-disk", "--memory-per-node=256m");
    String snapshot = cluster.loadText("0 1 5\n1 2 7\n", "--undirected", "--wait-for-index");
    List<Job> jobs =
        Stream.generate(() -> cluster.runJob("sssp", snapshot, "--source=0")).limit(3).toList();
    List<String> lines = cluster.exportLines(jobs.getFirst());
    List<LocalNode> nodes = cluster.getLauncher().getNodes();
    for (LocalNode node : nodes) {
      Path reserve = node.getDataDirectory().resolve("reserve");
      TestCluster.waitUntil(reserve + " is written", () -> reserve.toFile().length() > 16 << 20);
    }
    cluster.getLauncher().kill();
    String directory = cluster.getLauncher().getDirectory().toString();
    namespace = startProcess("unshare", "-Urm", "sh", "-c", MOUNT_SCRIPT, directory);
    try {
      assertThat(namespace.inputReader().readLine()).isEqualTo("mounted");
      for (Job job : jobs) {
        cluster.getLauncher().kill();
        nodes.forEach(this::fillDisk);
        startNodes(directory);
        assertThat(cluster.exportLines(job)).isEqualTo(lines);
        nodes.forEach(this::fillDisk);
        cluster.run("job", "delete", job.jobId()).requireSuccess();
        cluster.run("job", "show", job.jobId()).requireFailure(2, job.jobId());
      }
      cluster.run("mst", snapshot).requireFailure(3, "disk");
      for (LocalNode node : nodes) {
        assertThat(node.getLogFile()).content().contains(node.getDataDirectory() + " is full");
        Files.delete(getFillerFile(node));
      }
      cluster.run("cluster", "wait", "--timeout=3m").requireSuccess();
      assertThat(cluster.runJob("mst", snapshot).summary().totalWeight()).isEqualTo("12");
    } finally {
      cluster.close();
      namespace.destroy();
    }
  }

  private static Process startProcess(String... command) throws IOException {
    return new ProcessBuilder(command).redirectErrorStream(true).start();
  }

  private void startNodes(String directory) throws IOException, InterruptedException {
    Process launcher =
        startProcess(
            "nsenter",
            "--target=" + namespace.pid(),
            "--user",
            "--mount",
            "--preserve-credentials",
            System.getProperty("java.home") + "/bin/java",
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "cluster",
            "start",
            "--data-dir=" + directory);
    String output = new String(launcher.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(launcher.waitFor()).as(output).isZero();
  }

  private Path getFillerFile(LocalNode node) {
    return Path.of("/proc/" + namespace.pid() + "/root" + node.getDataDirectory(), "filler");
  }

  private void fillDisk(LocalNode node) {
    assertThatIOException()
        .isThrownBy(
            () -> {
              try (OutputStream output =
                  Files.newOutputStream(
                      getFillerFile(node), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
                output.write(new byte[100 << 20]);
              }
            })
        .withMessageContaining("No space left");
  }
}
