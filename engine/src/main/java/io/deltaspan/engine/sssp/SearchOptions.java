package io.deltaspan.engine.sssp;

import io.deltaspan.engine.Remedy;
import java.util.Set;

/**
 * Settings of a {@link DeltaStepping} search. They change its cost, never its result.
 *
 * @param delta the initial bucket width as an encoded weight, or 0 to derive it from the graph
 * @param barrierArcCount the arcs that a worker scans in the time of one barrier; no {@link
 *     WorkBudget} is smaller
 */
public record SearchOptions(long delta, Set<Remedy> remedies, long barrierArcCount) {
  /** About 2 ms, one round trip between machines. */
  private static final long DEFAULT_BARRIER_ARC_COUNT = 100_000;

  public static SearchOptions withInitialDelta(long delta) {
    return new SearchOptions(delta, Remedy.listEnabled(), DEFAULT_BARRIER_ARC_COUNT);
  }
}
