package io.deltaspan.runtime;

/**
 * When one node of a task stage did one kind of step, in microseconds since the epoch. The ends of
 * a stage's phases show its critical path.
 *
 * @param busyMicros the sum of the steps' durations
 */
public record PhaseTime(
    String name, long count, long busyMicros, long firstStartMicros, long lastEndMicros) {
  public PhaseTime merge(PhaseTime other) {
    return new PhaseTime(
        name,
        count + other.count,
        busyMicros + other.busyMicros,
        Math.min(firstStartMicros, other.firstStartMicros),
        Math.max(lastEndMicros, other.lastEndMicros));
  }
}
