package io.deltaspan.common;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Lets a thread that does no I/O notice file operations that hang. It adds up poll intervals rather
 * than time, so that a pause of this process is not a stall. Thread-safe.
 */
public final class StallDetector {
  /** An operation in progress. */
  public final class Operation implements AutoCloseable {
    private Operation() {}

    /** Restarts the age of an operation that has many steps. */
    public void recordProgress() {
      synchronized (StallDetector.this) {
        startTimes.putLast(this, polledTime);
      }
    }

    @Override
    public void close() {
      synchronized (StallDetector.this) {
        startTimes.remove(this);
      }
    }
  }

  private final SequencedMap<Operation, Duration> startTimes = new LinkedHashMap<>();
  private Duration polledTime = Duration.ZERO;

  public synchronized Operation startOperation() {
    Operation operation = new Operation();
    startTimes.put(operation, polledTime);
    return operation;
  }

  /** Called once per {@code pollInterval}; returns the age of the oldest pending operation. */
  public synchronized Duration measureStall(Duration pollInterval) {
    polledTime = polledTime.plus(pollInterval);
    return startTimes.isEmpty()
        ? Duration.ZERO
        : polledTime.minus(startTimes.firstEntry().getValue());
  }
}
