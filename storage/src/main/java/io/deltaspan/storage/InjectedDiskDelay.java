package io.deltaspan.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Delays a write by the milliseconds that {@code file} holds, or until that file is deleted. */
record InjectedDiskDelay(Path file) implements Runnable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  static Runnable fromFile(@Nullable String fileName) {
    return fileName == null ? () -> {} : new InjectedDiskDelay(Path.of(fileName));
  }

  @Override
  public void run() {
    long startMillis = System.currentTimeMillis();
    while (System.currentTimeMillis() - startMillis < readDelayMillis()) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  private long readDelayMillis() {
    try {
      return Long.parseLong(Files.readString(file).strip());
    } catch (IOException | NumberFormatException _) {
      return Long.MIN_VALUE;
    }
  }
}
