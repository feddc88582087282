package io.deltaspan.common;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Which work goes first when jobs compete. The names are a stored format. */
public enum Priority {
  LOW(1),
  NORMAL(8),
  HIGH(256);

  private final int weight;

  Priority(int weight) {
    this.weight = weight;
  }

  /** Returns {@code priority}, or the default if it is absent. */
  public static Priority resolve(@Nullable Priority priority) {
    return priority == null ? NORMAL : priority;
  }

  /** Returns the relative share of a node's task threads. */
  public int getWeight() {
    return weight;
  }

  public boolean exceeds(Priority other) {
    return compareTo(other) > 0;
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
