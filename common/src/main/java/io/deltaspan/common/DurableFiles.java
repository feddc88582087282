package io.deltaspan.common;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;

/** File operations that survive a power loss. */
public final class DurableFiles {
  /** The suffix of a file whose write has not finished. */
  public static final String TEMPORARY_SUFFIX = ".tmp";

  private DurableFiles() {}

  /** Atomically replaces {@code file}, readable by its owner only, with the given byte arrays. */
  public static void writeFile(Path file, byte[]... pieces) throws IOException {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    Path temporary = Files.createTempFile(directory, null, TEMPORARY_SUFFIX);
    try {
      try (FileOutputStream output = new FileOutputStream(temporary.toFile())) {
        for (byte[] piece : pieces) {
          output.write(piece);
        }
        output.getFD().sync();
      }
      Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporary);
    }
    syncDirectory(directory);
  }

  /** Creates {@code directory} and its missing ancestors, and syncs the entry of each. */
  public static void createDirectories(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null) {
      if (!Files.isDirectory(parent)) {
        createDirectories(parent);
      }
      Files.createDirectories(directory);
      syncDirectory(parent);
    }
  }

  /** Makes a file durable that another program wrote, with its directory entry. */
  public static void syncFile(Path file) throws IOException {
    forcePath(file);
    forcePath(Objects.requireNonNull(file.toAbsolutePath().getParent()));
  }

  public static void syncDirectory(Path directory) throws IOException {
    forcePath(directory);
  }

  private static void forcePath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
