package io.deltaspan.format;

/**
 * Describes the <em>suspended</em> arcs of a row on its way to a cell: those that only a negative
 * or missing weight closes, so that a later update can open them. Code 0 has none.
 */
public final class ClosureCodes {
  public static final long FORWARD_SUSPENDED = 1;
  public static final long REVERSE_SUSPENDED = 2;

  /** The row has no open arc. Its weight and its {@link ArcCodes arc code} are 0. */
  public static final long ROW_CLOSED = 4;

  private ClosureCodes() {}
}
