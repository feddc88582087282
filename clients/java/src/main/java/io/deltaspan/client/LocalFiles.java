package io.deltaspan.client;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.DurableFiles;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** File operations on the client's machine. */
public final class LocalFiles {
  private static final long SYNC_INTERVAL_MILLIS = 100;

  private LocalFiles() {}

  /** Writes content to the given file. */
  public interface FileWriter {
    void writeFile(Path file) throws IOException;
  }

  /** Converts a failure on a file that the user named into an {@code INVALID_INPUT} error. */
  public static DeltaspanException describeFailure(String action, IOException failure) {
    String cause =
        switch (failure) {
          case NoSuchFileException _ -> "no such file or directory";
          case AccessDeniedException _ -> "permission denied";
          case FileSystemException other when other.getReason() != null -> other.getReason();
          default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
        };
    return new DeltaspanException(ErrorCode.INVALID_INPUT, action + ": " + cause, failure);
  }

  /** Replaces {@code file} atomically with {@code value} as JSON, with mode 0600. */
  public static void writePrivateJson(Path file, Object value) {
    try {
      DurableFiles.writeFile(
          file, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(value));
    } catch (IOException failure) {
      throw describeFailure("cannot write " + file, failure);
    }
  }

  /**
   * Writes {@code file} under a temporary name and renames it once it is whole and synced. A device
   * or a named pipe is written directly.
   */
  public static void writeAtomically(Path file, FileWriter writer) {
    try {
      if (isDevice(file)) {
        writer.writeFile(file);
        return;
      }
      Path target = Files.exists(file) ? file.toRealPath() : file;
      String suffix = Long.toHexString(ThreadLocalRandom.current().nextLong());
      Path partialFile = getDirectory(target).resolve(".deltaspan-" + suffix + ".partial");
      partialFile.toFile().deleteOnExit();
      try (FileChannel channel =
          FileChannel.open(partialFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
        writeAndSync(partialFile, channel, writer);
        Files.move(partialFile, target, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(partialFile);
      }
    } catch (IOException failure) {
      throw describeFailure("cannot write " + file, failure);
    }
  }

  /** Also syncs while {@code writer} runs, so that the disk works in parallel with it. */
  private static void writeAndSync(Path file, FileChannel channel, FileWriter writer)
      throws IOException {
    CountDownLatch written = new CountDownLatch(1);
    FutureTask<Boolean> syncing =
        new FutureTask<>(
            () -> {
              while (!written.await(SYNC_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
                channel.force(false);
              }
              return true;
            });
    Thread.ofPlatform().daemon().start(syncing);
    try {
      writer.writeFile(file);
    } finally {
      written.countDown();
    }
    try {
      syncing.get();
    } catch (ExecutionException | InterruptedException failure) {
      // The kernel reports a failed write-back only to the first sync.
      throw new IOException("the file was not synced: " + failure.getMessage(), failure);
    }
    channel.force(false);
  }

  private static boolean isDevice(Path file) {
    return Files.exists(file) && !Files.isRegularFile(file);
  }

  /** Opens a file in {@code directory} that is removed on close or on process exit. */
  static FileChannel openTemporaryFile(Path directory) throws IOException {
    return FileChannel.open(
        Files.createTempFile(directory, ".deltaspan-", ".tmp"),
        StandardOpenOption.READ,
        StandardOpenOption.WRITE,
        StandardOpenOption.DELETE_ON_CLOSE);
  }

  public static Path getTemporaryDirectory() {
    return Path.of(System.getProperty("java.io.tmpdir"));
  }

  private static Path getDirectory(Path file) {
    return Objects.requireNonNull(file.toAbsolutePath().getParent());
  }

  /** Copies a range of {@code channel}; a read failure is unchecked, a write failure checked. */
  static void copyRange(FileChannel channel, long start, long end, OutputStream output)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(256 << 10, end - start));
    for (long position = start; position < end; position += buffer.position()) {
      buffer.clear().limit((int) Math.min(buffer.capacity(), end - position));
      try {
        if (channel.read(buffer, position) < 0) {
          throw new IOException("the file was truncated at byte " + position);
        }
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
      output.write(buffer.array(), 0, buffer.position());
    }
  }
}
