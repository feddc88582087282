package io.deltaspan.tables.values;

/** The arcs that a row stands for, relative to its source and target. */
public enum Direction {
  NONE(0),
  FORWARD(1),
  BACKWARD(2),
  BOTH(3);

  /** One bit for each arc. */
  public final int mask;

  Direction(int mask) {
    this.mask = mask;
  }
}
