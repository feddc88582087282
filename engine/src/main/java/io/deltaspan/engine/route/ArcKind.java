package io.deltaspan.engine.route;

import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;

/**
 * What an arc is to the routes of one source. An arc is <em>tight</em> if its tail's distance plus
 * its weight is its head's distance, before any final rounding.
 *
 * <p>A route enters a vertex by its {@link #DESCENDING} arc of lowest edge id. Without one, it
 * takes the {@link #LEVEL} arc that leads back in the fewest such arcs to the source or to a vertex
 * that has one, and of those the lowest edge id. The rule refers only to distances and edge ids, so
 * a route does not depend on cells, hubs, Δ or the index.
 */
public enum ArcKind {
  /** Tight, and from a smaller distance. */
  DESCENDING,

  /** Tight, and from an equal distance: its weight is zero, or a rounded sum absorbs it. */
  LEVEL,

  /** Not tight. */
  SLACK,

  /** The cell that stores the arc lacks the distance of its tail. */
  UNKNOWN;

  /**
   * Returns false if no arc of at least {@code minWeight}, which may be {@code UNREACHABLE}, is
   * tight from a key of at least {@code minTailKey} to {@code headKey}.
   */
  public static boolean canBeTight(
      DistanceLayout arithmetic, long minTailKey, long minWeight, long headKey) {
    return minTailKey <= headKey
        && minWeight != WeightFormat.UNREACHABLE
        && arithmetic.add(minTailKey, arithmetic.toKey(minWeight)) <= headKey;
  }

  /** Classifies the arc from the distance {@code tails[tailIndex]} to {@code heads[headIndex]}. */
  public static ArcKind classifyArc(
      DistanceLayout arithmetic,
      long[] tails,
      int tailIndex,
      long weight,
      long[] heads,
      int headIndex) {
    int order = arithmetic.compareDistances(tails, tailIndex, heads, headIndex);
    if (order > 0 || tails[tailIndex * arithmetic.getWordCount()] == WeightFormat.UNREACHABLE) {
      return SLACK;
    }
    long[] sum = new long[arithmetic.getWordCount()];
    arithmetic.convertWeight(weight, sum, 0);
    arithmetic.addDistances(tails, tailIndex, sum, 0, sum, 0);
    if (arithmetic.compareDistances(sum, 0, heads, headIndex) != 0) {
      return SLACK;
    }
    return order < 0 ? DESCENDING : LEVEL;
  }
}
