package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.cli.launcher.LocalCluster;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.cli.launcher.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Gives each node an ext4 file system on a loop device, which can lose power. It needs root. */
final class LoopDisks implements AutoCloseable {
  /** Defines {@code $image}, a sparse file. */
  private static final String IMAGE = "image=\"${node%/*}/disk-${node##*-}.img\"; ";

  /** These options keep ext4 from syncing what a program has not. */
  private static final String MOUNT =
      "mount -o loop,data=writeback,noauto_da_alloc,commit=600 \"$image\" \"$node\"";

  /** A killed process loses its command line, and counts as ended, before its files are closed. */
  private static final String UNMOUNT =
      "timeout 120 sh -c 'until umount \"$0\"; do sleep 0.2; done' \"$node\"; ";

  private final LocalCluster launcher;
  private final MountNamespace namespace;

  /** Stops the nodes, and moves their files to the disks. */
  LoopDisks(LocalCluster launcher) throws IOException, InterruptedException {
    this.launcher = launcher;
    launcher.kill();
    namespace = new MountNamespace(launcher.getDirectory(), false);
    namespace.runForEachNode(IMAGE + "mkfs.ext4 -q -d \"$node\" \"$image\" 2G; " + MOUNT);
  }

  static void requireLoopDevices() throws IOException, InterruptedException {
    MountNamespace.requireScript(
        "unshare -m true && losetup --find && mkfs.ext4 -V && xfs_io -V",
        "it runs as root, with loop devices, mkfs.ext4 and xfs_io");
  }

  void startNodes() throws IOException, InterruptedException {
    namespace.startNodes();
  }

  /** Kills all nodes, discards every write that has not reached a device, and mounts again. */
  void cutPower() throws IOException, InterruptedException {
    launcher.kill();
    byte[] content = new byte[1 << 16];
    Arrays.fill(content, (byte) 1);
    List<Path> unsyncedFiles = new ArrayList<>();
    for (LocalNode node : launcher.getNodes()) {
      Path file = namespace.resolvePath(node.getDataDirectory().resolve("unsynced"));
      unsyncedFiles.add(Files.write(file, content));
    }
    // Without -f, the shutdown flushes neither data nor journal. It must never reach the host's
    // disk.
    namespace.runForEachNode("mountpoint \"$node\"; xfs_io -x -c shutdown \"$node\"");
    namespace.runForEachNode(IMAGE + UNMOUNT + MOUNT);
    assertThat(unsyncedFiles)
        .as("the power loss discards unsynced files")
        .anyMatch(file -> file.toFile().length() < content.length);
  }

  /** Deletes the files of a stopped node. */
  void wipeDisk(LocalNode node) throws IOException {
    try (var entries = Files.list(namespace.resolvePath(node.getDataDirectory()))) {
      entries.forEach(TemporaryCluster::deleteRecursively);
    }
  }

  @Override
  public void close() throws IOException {
    launcher.kill();
    namespace.close();
    for (LocalNode node : launcher.getNodes()) {
      Files.deleteIfExists(launcher.getDirectory().resolve("disk-" + node.getIndex() + ".img"));
    }
  }
}
