package io.deltaspan.consensus;

import java.util.Comparator;

/** The position of a log entry. A later generation outranks every entry of an earlier one. */
public record LogPosition(long generation, long term, long index)
    implements Comparable<LogPosition> {
  /** Precedes every entry. */
  static final LogPosition ORIGIN = new LogPosition(0, 0, 0);

  private static final Comparator<LogPosition> ORDER =
      Comparator.comparingLong(LogPosition::generation)
          .thenComparingLong(LogPosition::term)
          .thenComparingLong(LogPosition::index);

  @Override
  public int compareTo(LogPosition other) {
    return ORDER.compare(this, other);
  }

  public boolean isAfter(LogPosition other) {
    return compareTo(other) > 0;
  }
}
