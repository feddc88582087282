package io.deltaspan.control.protocol;

import io.deltaspan.common.DeltaspanException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** A change counter that threads can wait on without missing a change. */
public final class Signal {
  private long version;

  public synchronized long getVersion() {
    return version;
  }

  public synchronized void notifyChange() {
    version++;
    notifyAll();
  }

  /** Waits until the version differs from {@code seenVersion}, or for {@code timeout}. */
  public synchronized void awaitChange(long seenVersion, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try {
      while (version == seenVersion && deadlineNanos - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw DeltaspanException.from(interruption);
    }
  }

  /** Tests {@code condition} after each change; returns whether it held within {@code timeout}. */
  public boolean waitUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      long seenVersion = getVersion();
      if (condition.getAsBoolean()) {
        return true;
      }
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        return false;
      }
      awaitChange(seenVersion, Duration.ofNanos(remainingNanos));
    }
  }
}
