package io.deltaspan.engine.deltastepping;

import io.deltaspan.runtime.Optimization;
import java.util.Set;

/**
 * Settings of a {@link DeltaStepping} search. They change its cost, never its result, even if they
 * differ among the workers: records depend only on the reduced minima.
 *
 * @param delta the initial bucket width as an encoded weight, or 0 to derive it from the graph
 * @param minArcBudget the smallest {@link WorkBudget} of a superstep, in arcs per worker, with one
 *     search
 */
public record SearchOptions(long delta, Set<Optimization> optimizations, long minArcBudget) {
  /** About 8 ms of scanning, a few times the cost of a barrier between machines. */
  private static final long DEFAULT_MIN_ARC_BUDGET = 400_000;

  public static SearchOptions withInitialDelta(long delta) {
    return new SearchOptions(delta, Optimization.listEnabled(), DEFAULT_MIN_ARC_BUDGET);
  }
}
