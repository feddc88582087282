package io.deltaspan.server.http;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Fails a write that blocks for longer than a timeout, so that a client that stops reading releases
 * its export's buffers. The JDK's server can only limit the time of a whole response. It writes to
 * a blocking channel, which an interrupt closes.
 */
final class TimeoutOutputStream extends FilterOutputStream {
  private static final ScheduledThreadPoolExecutor TIMER =
      new ScheduledThreadPoolExecutor(1, Thread.ofVirtual().name("http-timeout").factory());

  static {
    TIMER.setRemoveOnCancelPolicy(true);
  }

  private interface Write {
    void run() throws IOException;
  }

  private final Duration timeout;

  TimeoutOutputStream(OutputStream output, Duration timeout) {
    super(output);
    this.timeout = timeout;
  }

  @Override
  public void write(int value) throws IOException {
    runWithTimeout(() -> out.write(value));
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    runWithTimeout(() -> out.write(bytes, offset, length));
  }

  @Override
  public void flush() throws IOException {
    runWithTimeout(out::flush);
  }

  private void runWithTimeout(Write write) throws IOException {
    Future<?> interruption =
        TIMER.schedule(Thread.currentThread()::interrupt, timeout.toNanos(), TimeUnit.NANOSECONDS);
    try {
      write.run();
    } finally {
      interruption.cancel(false);
    }
  }
}
