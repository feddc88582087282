package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.cli.Main;
import io.deltaspan.testing.HostRequirements;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A private mount namespace for a cluster. Its mounts go when its last process ends. */
final class MountNamespace implements AutoCloseable {
  private final Path clusterDirectory;
  private final boolean isUnprivileged;

  /** Keeps the namespace until its input is closed, also if this JVM is killed. */
  private final Process holder;

  /** With {@code isUnprivileged}, the mounts belong to a user namespace, and need no root. */
  MountNamespace(Path clusterDirectory, boolean isUnprivileged) throws IOException {
    this.clusterDirectory = clusterDirectory;
    this.isUnprivileged = isUnprivileged;
    String options = isUnprivileged ? "-Urm" : "-m";
    holder = startProcess(List.of("unshare", options, "sh", "-c", "echo ready && exec cat"));
    assertThat(holder.inputReader().readLine()).isEqualTo("ready");
  }

  /** Skips or fails the test unless {@code script} succeeds outside any namespace. */
  static void requireScript(String script, String requirement)
      throws IOException, InterruptedException {
    Process process = startProcess(List.of("sh", "-c", script));
    String output = readOutput(process);
    HostRequirements.requireFeature(process.waitFor() == 0, requirement + ": " + output);
  }

  /** Runs {@code script} once per node, with the node's data directory in {@code $node}. */
  void runForEachNode(String script) throws IOException, InterruptedException {
    String loop = "for node in \"$0\"/node-*; do\n" + script + "\ndone";
    requireSuccess(startInside("sh", "-ec", loop, clusterDirectory.toString()));
  }

  /** Runs {@code cluster start} in the namespace, without waiting for it. */
  Process startLauncher() throws IOException {
    return startInside(
        System.getProperty("java.home") + "/bin/java",
        "-cp",
        System.getProperty("java.class.path"),
        Main.class.getName(),
        "cluster",
        "start",
        "--data-dir=" + clusterDirectory);
  }

  void startNodes() throws IOException, InterruptedException {
    requireSuccess(startLauncher());
  }

  /** Returns the path under which this JVM reaches the namespace's absolute {@code path}. */
  Path resolvePath(Path path) {
    return Path.of("/proc/" + holder.pid() + "/root" + path);
  }

  private Process startInside(String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(List.of("nsenter", "--target=" + holder.pid(), "--mount"));
    if (isUnprivileged) {
      command.addAll(List.of("--user", "--preserve-credentials"));
    }
    command.addAll(List.of(arguments));
    return startProcess(command);
  }

  private static Process startProcess(List<String> command) throws IOException {
    return new ProcessBuilder(command).redirectErrorStream(true).start();
  }

  private static void requireSuccess(Process process) throws IOException, InterruptedException {
    String output = readOutput(process);
    assertThat(process.waitFor()).as(output).isZero();
  }

  private static String readOutput(Process process) throws IOException {
    return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }

  @Override
  public void close() {
    holder.destroy();
  }
}
