package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.deltaspan.cli.Main;
import io.deltaspan.cli.launcher.LocalCluster;
import io.deltaspan.cli.launcher.LocalNode;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Gives each node a small tmpfs in a private mount namespace, which needs no privileges. */
final class TmpfsDisks implements AutoCloseable {
  /** Moves each node's files to a tmpfs, and keeps the namespace until its input is closed. */
  private static final String MOUNT_SCRIPT =
      """
      for node in "$0"/node-*; do
        cd "$node" && mount -t tmpfs -o "$1" disk "$node" && cp -a . "$node" || exit
      done
      echo mounted && exec cat""";

  private final String directory;
  private final Process namespace;

  /** Stops the nodes, once each has its reserve, and mounts their disks with {@code options}. */
  TmpfsDisks(LocalCluster launcher, String options) throws IOException {
    for (LocalNode node : launcher.getNodes()) {
      Path reserve = node.getDataDirectory().resolve("reserve");
      TestCluster.waitUntil(reserve + " is written", () -> reserve.toFile().length() > 16 << 20);
    }
    launcher.kill();
    directory = launcher.getDirectory().toString();
    namespace = startProcess("unshare", "-Urm", "sh", "-c", MOUNT_SCRIPT, directory, options);
    assertThat(namespace.inputReader().readLine()).isEqualTo("mounted");
  }

  static void assumeNamespaces() throws IOException, InterruptedException {
    assumeTrue(
        startProcess("sh", "-c", "unshare -Urm mount -t tmpfs disk target").waitFor() == 0,
        "this host allows no user namespaces");
  }

  /** Runs {@code cluster start} in the namespace, without waiting for it. */
  Process startLauncher() throws IOException {
    return startProcess(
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
  }

  void startNodes() throws IOException, InterruptedException {
    Process launcher = startLauncher();
    String output = new String(launcher.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(launcher.waitFor()).as(output).isZero();
  }

  Path resolveFile(LocalNode node, String name) {
    return Path.of("/proc/" + namespace.pid() + "/root" + node.getDataDirectory(), name);
  }

  /** Takes every free byte, in the file {@code filler}. */
  void fillDisk(LocalNode node) {
    assertThatIOException()
        .isThrownBy(
            () -> {
              try (OutputStream output =
                  Files.newOutputStream(
                      resolveFile(node, "filler"),
                      StandardOpenOption.CREATE,
                      StandardOpenOption.APPEND)) {
                output.write(new byte[100 << 20]);
              }
            })
        .withMessageContaining("No space left");
  }

  private static Process startProcess(String... command) throws IOException {
    return new ProcessBuilder(command).redirectErrorStream(true).start();
  }

  @Override
  public void close() {
    namespace.destroy();
  }
}
