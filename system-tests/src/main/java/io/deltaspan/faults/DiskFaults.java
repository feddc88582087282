package io.deltaspan.faults;

import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.cli.launcher.TemporaryCluster;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Damages, copies and restores the data directories of nodes. Thread-safe for distinct nodes. */
final class DiskFaults {
  private static final int COPY_COUNT = 3;

  /** A blob file that was deleted, or overwritten with {@code content}. */
  private record DamagedBlob(Path file, ByteBuffer content) {}

  private final Set<DamagedBlob> damagedBlobs = ConcurrentHashMap.newKeySet();

  static boolean hasBackup(LocalNode node) {
    return Files.exists(getBackupDirectory(node));
  }

  /** Copies the data directory of a running node, which is paused meanwhile. */
  static void createBackup(LocalNode node) {
    deleteBackup(node);
    FaultyCluster.pauseNodes(
        List.of(node), () -> copyDirectory(node.getDataDirectory(), getBackupDirectory(node)));
  }

  static void deleteBackup(LocalNode node) {
    TemporaryCluster.deleteRecursively(getBackupDirectory(node));
  }

  static void restoreBackup(LocalNode node) {
    wipeDisk(node);
    copyDirectory(getBackupDirectory(node), node.getDataDirectory());
  }

  static void wipeDisk(LocalNode node) {
    TemporaryCluster.deleteRecursively(node.getDataDirectory());
  }

  /** Deletes the Raft directory of a running node, if it has one. */
  static void deleteLog(LocalNode node) {
    FaultyCluster.pauseNodes(
        List.of(node),
        () -> TemporaryCluster.deleteRecursively(node.getDataDirectory().resolve("raft")));
  }

  static boolean hasBlobs(LocalNode node) {
    return listFiles(getBlobDirectory(node)).stream().anyMatch(DiskFaults::isBlob);
  }

  /** Damages about a third of all files of a stopped node: logs, identity and blobs. */
  void corruptDisk(LocalNode node, SplittableRandom random) {
    for (Path file : listFiles(node.getDataDirectory())) {
      if (random.nextInt(3) == 0) {
        damageFile(file, random.nextInt(5) == 0, random);
      }
    }
  }

  /** Damages or deletes about a third of the blob files of a running node. */
  void damageBlobs(LocalNode node, boolean delete, SplittableRandom random) {
    for (Path file : listFiles(getBlobDirectory(node))) {
      if (isBlob(file) && random.nextInt(3) == 0) {
        damageFile(file, delete, random);
      }
    }
  }

  private void damageFile(Path file, boolean delete, SplittableRandom random) {
    try {
      byte[] content = delete ? new byte[0] : Files.readAllBytes(file);
      if (delete) {
        Files.delete(file);
      } else if (content.length > 0) {
        // Raft preallocates its log, so a uniform offset would seldom hit an entry.
        int usedLength = content.length;
        while (usedLength > 1 && content[usedLength - 1] == 0) {
          usedLength--;
        }
        int offset = random.nextInt(usedLength);
        content[offset] = (byte) (content[offset] ^ (1 << random.nextInt(8)));
        content = random.nextInt(4) == 0 ? Arrays.copyOf(content, offset) : content;
        Files.write(file, content, StandardOpenOption.TRUNCATE_EXISTING);
      }
      if (isBlob(file)) {
        damagedBlobs.add(new DamagedBlob(file, ByteBuffer.wrap(content)));
      }
    } catch (NoSuchFileException _) {
      // The node deleted the file meanwhile.
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Fails every file write of the process, the Raft log's included, while {@code action} runs. */
  static void runWithFullDisk(LocalNode node, Runnable action) {
    node.runProcessCommand("prlimit --fsize=0: --pid");
    action.run();
    node.runProcessCommand("prlimit --fsize=unlimited: --pid");
  }

  /** Replaces the blob directory by a regular file while {@code action} runs. */
  static void runWithUnwritableBlobs(LocalNode node, Runnable action) {
    Path directory = getBlobDirectory(node);
    Path hiddenDirectory = directory.resolveSibling("blobs.hidden");
    try {
      // The node is paused, since it would recreate a missing directory.
      node.setPaused(true);
      Files.move(Files.createDirectories(directory), hiddenDirectory);
      Files.createFile(directory);
      node.setPaused(false);
      action.run();
      node.setPaused(true);
      Files.delete(directory);
      Files.move(hiddenDirectory, directory);
      node.setPaused(false);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /**
   * Returns a damaged blob that has neither three intact copies again nor been deleted. The cluster
   * cannot report damage that it has not found yet, so this reads the disks.
   */
  Optional<String> findUnrepairedBlob(List<LocalNode> nodes) {
    Set<DamagedBlob> allDamage = Set.copyOf(damagedBlobs);
    Optional<String> unrepaired =
        allDamage.stream()
            .map(blob -> String.valueOf(blob.file().getFileName()))
            .distinct()
            .filter(
                name -> {
                  long machineCount =
                      nodes.stream()
                          .filter(node -> isIntact(getBlobDirectory(node).resolve(name), allDamage))
                          .map(LocalNode::getMachine)
                          .distinct()
                          .count();
                  return machineCount > 0 && machineCount < COPY_COUNT;
                })
            .findAny()
            .map(name -> name + " has fewer than three intact copies");
    if (unrepaired.isEmpty()) {
      damagedBlobs.clear();
    }
    return unrepaired;
  }

  private static boolean isIntact(Path file, Set<DamagedBlob> allDamage) {
    try {
      return !allDamage.contains(new DamagedBlob(file, ByteBuffer.wrap(Files.readAllBytes(file))));
    } catch (IOException missing) {
      return false;
    }
  }

  private static void copyDirectory(Path source, Path target) {
    try {
      for (Path file : listFiles(source)) {
        Path copy = target.resolve(source.relativize(file));
        Files.createDirectories(Objects.requireNonNull(copy.getParent()));
        try {
          Files.copy(file, copy);
        } catch (NoSuchFileException _) {
          // A system call that was in progress at the pause renamed or deleted the file.
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Unlike {@code Files.walk}, tolerates files that disappear during the listing. */
  private static List<Path> listFiles(Path path) {
    File[] children = path.toFile().listFiles();
    if (children == null) {
      return Files.isRegularFile(path) ? List.of(path) : List.of();
    }
    return Stream.of(children)
        .sorted()
        .flatMap(child -> listFiles(child.toPath()).stream())
        .toList();
  }

  private static boolean isBlob(Path file) {
    return file.toString().endsWith(".blob");
  }

  private static Path getBlobDirectory(LocalNode node) {
    return node.getDataDirectory().resolve("blobs");
  }

  private static Path getBackupDirectory(LocalNode node) {
    return node.getDataDirectory().resolveSibling("backup-" + node.getIndex());
  }
}
