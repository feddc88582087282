package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.deltaspan.cli.launcher.LocalCluster;
import io.deltaspan.cli.launcher.LocalNode;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** Gives each node a small tmpfs in a private mount namespace, which needs no privileges. */
final class TmpfsDisks implements AutoCloseable {
  private final MountNamespace namespace;

  /** Stops the nodes, once each has its reserve, and mounts their disks with {@code options}. */
  TmpfsDisks(LocalCluster launcher, String options) throws IOException, InterruptedException {
    this(launcher, launcher.getNodes(), options);
  }

  /** Only {@code voters} have a reserve. */
  TmpfsDisks(LocalCluster launcher, List<LocalNode> voters, String options)
      throws IOException, InterruptedException {
    for (LocalNode node : voters) {
      Path reserve = node.getDataDirectory().resolve("reserve");
      waitUntil(reserve + " is written", () -> reserve.toFile().length() > 16 << 20);
    }
    launcher.kill();
    namespace = new MountNamespace(launcher.getDirectory(), true);
    namespace.runForEachNode(
        "cd \"$node\"; mount -t tmpfs -o %s disk \"$node\"; cp -a . \"$node\"".formatted(options));
  }

  static void requireNamespaces() throws IOException, InterruptedException {
    MountNamespace.requireScript(
        "unshare -Urm mount -t tmpfs disk target", "the host allows user namespaces");
  }

  /** Runs {@code cluster start} in the namespace, without waiting for it. */
  Process startLauncher() throws IOException {
    return namespace.startLauncher();
  }

  void startNodes() throws IOException, InterruptedException {
    namespace.startNodes();
  }

  Path resolveFile(LocalNode node, String name) {
    return namespace.resolvePath(node.getDataDirectory().resolve(name));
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

  @Override
  public void close() {
    namespace.close();
  }
}
