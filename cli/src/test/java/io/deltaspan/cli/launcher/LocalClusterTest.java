package io.deltaspan.cli.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.cli.Main;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalClusterTest {
  @TempDir Path directory;

  @Test
  void requiresExplicitFaultToleranceBelowFiveMachines() {
    ClusterOptions options = new ClusterOptions().setNodeCount(8).setMachineCount(4);
    assertThatThrownBy(() -> LocalCluster.configure(directory, options))
        .hasMessageContaining("--fault-tolerance 1");
    assertThat(LocalCluster.configure(directory, options.setFaultTolerance(1)).getNodes())
        .hasSize(8);
  }

  @Test
  void formatsOnlyOnce() throws IOException {
    LocalCluster first = LocalCluster.configure(directory, new ClusterOptions());
    String clientConfig = Files.readString(first.getClientConfigFile());
    Path firstVoter = first.getNodes().getFirst().getDataDirectory();
    TemporaryCluster.deleteRecursively(firstVoter);
    LocalCluster.configure(directory, new ClusterOptions());
    assertThat(firstVoter).doesNotExist();
    assertThat(first.getClientConfigFile()).hasContent(clientConfig);
  }

  @Test
  void failedLookupDoesNotReplaceTheCredentials() throws IOException {
    Path file = directory.resolve("credentials.json");
    Files.createSymbolicLink(file, file); // Java reports ELOOP like EIO.
    assertThatThrownBy(() -> ClusterBootstrap.formatCluster(file, directory.resolve("node")))
        .hasMessageContaining("cannot initialize");
    assertThat(file).isSymbolicLink();
    assertThat(directory.resolve("node")).doesNotExist();
  }

  @Test
  void refusesNodeDirectoriesWithoutSettings() throws IOException {
    LocalCluster.configure(directory, new ClusterOptions());
    Files.delete(directory.resolve("cluster.json"));
    assertThatThrownBy(() -> LocalCluster.configure(directory, new ClusterOptions()))
        .hasMessageContaining("cluster.json");
  }

  @Test
  void keepsMachinesWhenNodesAreAdded() {
    LocalCluster.configure(directory, new ClusterOptions().setNodeCount(6).setMachineCount(5));
    assertThat(
            LocalCluster.configure(
                    directory, new ClusterOptions().setNodeCount(8).setMachineCount(6))
                .getNodes())
        .extracting(node -> node.getMachine().replace("machine-", ""))
        .containsExactly("0", "1", "2", "3", "4", "0", "5", "1");
    assertThatThrownBy(
            () -> LocalCluster.configure(directory, new ClusterOptions().setNodeCount(7)))
        .hasMessageContaining("drain");
  }

  @Test
  void reservesItsPortsBeforeTheyAreBound() {
    int basePort = LoopbackPorts.findFreeRange(10);
    assertThat(PortReservations.reserveRange(basePort + 9, 1)).isFalse();
  }

  @Test
  void neverSignalsReusedPid() throws Exception {
    LocalCluster cluster = LocalCluster.configure(directory, new ClusterOptions());
    Process unrelated = new ProcessBuilder("sleep", "600").start();
    try {
      Files.writeString(
          Files.createDirectory(directory.resolve("run")).resolve("node-0.pid"),
          unrelated.pid() + "\n");
      assertThat(cluster.getNodes().getFirst().isRunning()).isFalse();
      cluster.stop();
      assertThat(unrelated.waitFor(Duration.ofMillis(200))).isFalse();
    } finally {
      unrelated.destroyForcibly();
    }
  }

  @Test
  void stopsNodeWithALongCommandLine() throws Exception {
    LocalCluster cluster = LocalCluster.configure(directory, new ClusterOptions());
    String dataDirectory = cluster.getNodes().getFirst().getDataDirectory().toString();
    String longOption = "--import-dir=" + "x".repeat(70_000);
    Process node =
        new ProcessBuilder(
                "sh",
                "-c",
                "read line",
                Main.class.getName(),
                "node",
                "--data-dir",
                dataDirectory,
                longOption)
            .start();
    try {
      Files.writeString(
          Files.createDirectory(directory.resolve("run")).resolve("node-0.pid"), node.pid() + "\n");
      cluster.stop();
      assertThat(node.waitFor(Duration.ofSeconds(10))).isTrue();
    } finally {
      node.destroyForcibly();
    }
  }

  @ParameterizedTest
  @CsvSource({"2g, 2147483648", "1.5GiB, 1610612736", "512MB, 536870912", "4096, 4096"})
  void parsesSizes(String text, long expectedBytes) {
    assertThat(new ByteSizeConverter().convert(text)).isEqualTo(expectedBytes);
  }
}
