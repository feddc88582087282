package io.deltaspan.testing;

import io.deltaspan.common.Clock;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** A clock that a test moves forward. Thread-safe. */
public final class FakeClock implements Clock {
  private final LongSupplier baseNanos;
  private final AtomicLong skippedNanos;
  private final long wallOffsetMillis;

  private FakeClock(LongSupplier baseNanos, AtomicLong skippedNanos, long wallOffsetMillis) {
    this.baseNanos = baseNanos;
    this.skippedNanos = skippedNanos;
    this.wallOffsetMillis = wallOffsetMillis;
  }

  /** Returns a clock that shows 0 until it is advanced. */
  public static FakeClock createStopped() {
    return new FakeClock(() -> 0, new AtomicLong(), 0);
  }

  /** Returns a clock that also follows the real time, for code whose threads wait in real time. */
  public static FakeClock createRunning() {
    long wallOffsetMillis = System.currentTimeMillis() - System.nanoTime() / 1_000_000;
    return new FakeClock(System::nanoTime, new AtomicLong(), wallOffsetMillis);
  }

  /** Returns a clock that advances with this one, and whose wall time is {@code error} ahead. */
  public FakeClock withWallError(Duration error) {
    return new FakeClock(baseNanos, skippedNanos, wallOffsetMillis + error.toMillis());
  }

  public void advanceBy(Duration duration) {
    skippedNanos.addAndGet(duration.toNanos());
  }

  @Override
  public long getNanos() {
    return baseNanos.getAsLong() + skippedNanos.get();
  }

  @Override
  public long getWallMillis() {
    return wallOffsetMillis + getNanos() / 1_000_000;
  }
}
