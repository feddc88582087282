package io.deltaspan.server;

import java.io.ByteArrayOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * A log stream that a hung disk cannot block. The log often shares the data directory's disk, and a
 * leader that blocked in a log statement could not hand over. A write normally returns once it is
 * written, so a crash loses nothing; while the disk is stalled, lines are queued and then dropped.
 */
public final class NonBlockingLog extends OutputStream {
  private static final int MAX_QUEUED_BYTES = 1 << 20;
  private static final long WRITE_TIMEOUT_NANOS = Duration.ofMillis(50).toNanos();

  private final OutputStream output;
  private final ByteArrayOutputStream queued = new ByteArrayOutputStream();
  private long acceptedBytes;
  private long writtenBytes;
  private boolean stalled;

  NonBlockingLog(OutputStream output) {
    this.output = output;
    Thread.ofPlatform().name("log").daemon().start(this::writeQueued);
  }

  /** Replaces {@code System.err}, so only a node's main method calls it. */
  public static void install() {
    System.setErr(
        new PrintStream(
            new NonBlockingLog(new FileOutputStream(FileDescriptor.err)),
            false,
            StandardCharsets.UTF_8));
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    if (queued.size() >= MAX_QUEUED_BYTES) {
      return;
    }
    queued.write(bytes, offset, length);
    acceptedBytes += length;
    notifyAll();
    long deadlineNanos = System.nanoTime() + WRITE_TIMEOUT_NANOS;
    try {
      while (!stalled && writtenBytes < acceptedBytes) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
        stalled = writtenBytes < acceptedBytes && System.nanoTime() - deadlineNanos >= 0;
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void writeQueued() {
    while (true) {
      try {
        output.write(takeQueued());
      } catch (IOException | OutOfMemoryError _) {
        // The disk or the heap is full; later lines may fit again.
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  private synchronized byte[] takeQueued() throws InterruptedException {
    writtenBytes = acceptedBytes - queued.size();
    stalled &= queued.size() > 0;
    notifyAll();
    while (queued.size() == 0) {
      wait();
    }
    byte[] bytes = queued.toByteArray();
    queued.reset();
    return bytes;
  }
}
