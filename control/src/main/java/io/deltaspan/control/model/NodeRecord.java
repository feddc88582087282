package io.deltaspan.control.model;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.deltaspan.storage.StorageNode;
import java.util.Comparator;

/**
 * A registered node.
 *
 * @param speedPercent the processor time that a slow node gets, relative to the median node; for
 *     all others {@link #FULL_SPEED_PERCENT}
 */
public record NodeRecord(
    StorageNode node,
    State state,
    String httpAddress,
    int threadCount,
    long memoryBytes,
    long pid,
    String dataDirectory,
    int speedPercent) {
  public static final int FULL_SPEED_PERCENT = 100;

  /** Puts the slowest node last. A stable sort keeps the order of the nodes that are not slow. */
  public static final Comparator<NodeRecord> SLOW_LAST =
      Comparator.comparingInt(record -> -record.speedPercent);

  /** A leader of an earlier release sends no speed. */
  public NodeRecord {
    speedPercent = speedPercent == 0 ? FULL_SPEED_PERCENT : speedPercent;
  }

  @JsonIgnore
  public boolean isSlow() {
    return speedPercent < FULL_SPEED_PERCENT;
  }

  @JsonIgnore
  public double getSpeed() {
    return (double) speedPercent / FULL_SPEED_PERCENT;
  }

  public NodeRecord withThreadCount(int count) {
    return new NodeRecord(
        node, state, httpAddress, count, memoryBytes, pid, dataDirectory, speedPercent);
  }

  /** Whether a node serves. A draining node serves reads and gets no new work or blobs. */
  public enum State {
    UP,
    DOWN,
    DRAINING,
    DRAINED
  }
}
