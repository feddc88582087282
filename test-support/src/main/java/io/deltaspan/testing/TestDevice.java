package io.deltaspan.testing;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;

/** Observes reads from the device, and makes files hang, without privileges or a mount. */
public final class TestDevice {
  private TestDevice() {}

  /** Returns the bytes that the live threads named {@code threadName} have read from a device. */
  public static long countReadBytes(String threadName) {
    long byteCount = 0;
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      for (Path thread : threads.toList()) {
        try {
          if (Files.readString(thread.resolve("comm")).strip().equals(threadName)) {
            byteCount += readCounter(thread);
          }
        } catch (IOException _) {
          // The thread has ended.
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return byteCount;
  }

  /**
   * Returns the bytes that a read of {@code file} past the page cache adds to that count: its size
   * in whole blocks, or 0 on a file system without a device.
   */
  public static long measureDirectRead(Path file) throws IOException, InterruptedException {
    String script = "dd if=\"$0\" of=/dev/null iflag=direct bs=1M 2>&1; cat /proc/$$/io";
    // The first run may have to read the programs.
    long byteCount = Long.MAX_VALUE;
    for (int run = 0; run < 2; run++) {
      Process shell = new ProcessBuilder("sh", "-c", script, file.toString()).start();
      byteCount = Math.min(byteCount, parseCounter(shell.inputReader().lines()));
      shell.waitFor();
    }
    return byteCount;
  }

  /**
   * Replaces {@code file} by a named pipe, so that opening it blocks. Closing the result ends that,
   * and restores the file.
   */
  public static AutoCloseable hangFile(Path file) throws IOException, InterruptedException {
    Path original = Files.copy(file, file.resolveSibling("original"));
    Path pipe = file.resolveSibling("pipe");
    if (new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor() != 0) {
      throw new IOException("mkfifo failed for " + pipe);
    }
    Files.move(pipe, file, StandardCopyOption.ATOMIC_MOVE);
    return () -> {
      try (var _ = new RandomAccessFile(file.toFile(), "rw")) {
        Files.move(original, file, StandardCopyOption.ATOMIC_MOVE);
      }
    };
  }

  private static long readCounter(Path thread) throws IOException {
    try {
      return parseCounter(Files.readAllLines(thread.resolve("io")).stream());
    } catch (NoSuchFileException _) {
      return 0;
    }
  }

  private static long parseCounter(Stream<String> lines) {
    String prefix = "read_bytes: ";
    return lines
        .filter(line -> line.startsWith(prefix))
        .mapToLong(line -> Long.parseLong(line.substring(prefix.length())))
        .sum();
  }
}
