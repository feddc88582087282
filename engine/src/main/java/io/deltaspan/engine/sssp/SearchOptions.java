package io.deltaspan.engine.sssp;

import io.deltaspan.engine.Remedy;
import java.util.Set;

/**
 * Settings of a {@link DeltaStepping} search. They change its cost, never its result.
 *
 * @param delta the initial bucket width as an encoded weight, or 0 to derive it from the graph
 */
public record SearchOptions(long delta, Set<Remedy> remedies) {
  public static SearchOptions withInitialDelta(long delta) {
    return new SearchOptions(delta, Remedy.listEnabled());
  }
}
