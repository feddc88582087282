package io.deltaspan.engine.sssp;

/**
 * Settings of a {@link DeltaStepping} search. They change its cost, never its result.
 *
 * @param delta the initial bucket width as an encoded weight, or 0 to derive it from the graph
 * @param adaptiveDelta whether Δ follows the measured re-relaxation; false only to measure what
 *     that gains (journal/adaptive-delta.md)
 */
public record SearchOptions(long delta, boolean adaptiveDelta) {
  public static SearchOptions withInitialDelta(long delta) {
    return new SearchOptions(delta, true);
  }
}
