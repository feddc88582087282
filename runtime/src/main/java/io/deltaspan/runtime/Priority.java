package io.deltaspan.runtime;

/** The share of a node's {@link TaskExecutor} that a job or a read gets while others compete. */
public enum Priority {
  LOW(1),
  NORMAL(8),
  HIGH(256);

  private final int weight;

  Priority(int weight) {
    this.weight = weight;
  }

  int getWeight() {
    return weight;
  }
}
