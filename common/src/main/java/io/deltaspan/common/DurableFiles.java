package io.deltaspan.common;

import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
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

  /**
   * Makes everything durable that any program has written to the file system of {@code path}. One
   * {@code syncfs} replaces an {@code fsync} of each file; without it, all file systems are synced.
   */
  public static void syncFileSystem(Path path) throws IOException {
    int status;
    try (Arena arena = Arena.ofConfined()) {
      if (Linker.nativeLinker().defaultLookup().find("syncfs").isEmpty()) {
        linkFunction("sync", FunctionDescriptor.ofVoid()).invokeExact();
        return;
      }
      FunctionDescriptor ofDescriptor =
          FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT);
      int readOnlyFlags = 0;
      int descriptor =
          (int)
              linkFunction("open", ofDescriptor.insertArgumentLayouts(0, ValueLayout.ADDRESS))
                  .invokeExact(arena.allocateFrom(path.toString()), readOnlyFlags);
      status = (int) linkFunction("syncfs", ofDescriptor).invokeExact(descriptor);
      status |= (int) linkFunction("close", ofDescriptor).invokeExact(descriptor);
    } catch (Throwable failure) {
      throw DeltaspanException.from(failure);
    }
    if (status != 0) {
      throw new IOException("syncfs failed for " + path);
    }
  }

  @SuppressWarnings("restricted")
  static MethodHandle linkFunction(String name, FunctionDescriptor signature) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
  }

  private static void forcePath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
