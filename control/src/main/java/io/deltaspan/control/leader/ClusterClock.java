package io.deltaspan.control.leader;

import io.deltaspan.control.protocol.NodeProtocol.LeaderTimes;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * A leader's two clocks. The cluster time is the median of the machines' wall clocks, so a minority
 * cannot move it. The deadline time follows it forwards, but never advances slower than the
 * monotonic clock. An offset is a time minus the monotonic time. Thread-safe.
 */
final class ClusterClock {
  /** The bounds of a machine's offset, which differ by the round trip of the call that read it. */
  private record Sample(long minOffsetMillis, long maxOffsetMillis, long receivedAtMillis) {
    long clampOffset(long offsetMillis) {
      return Math.clamp(offsetMillis, minOffsetMillis, maxOffsetMillis);
    }
  }

  /** A clock that differs from the leader's by at most this much agrees with it. */
  static final long TOLERANCE_MILLIS = 100;

  static final long SAMPLE_LIFETIME_MILLIS = 600_000;

  /** The cluster time stops instead of decreasing by up to this much, as samples vary. */
  private static final long MAX_JITTER_MILLIS = 2000;

  /** A sample supports a jump of the median only if it precedes that jump by at most this much. */
  private static final long MAX_SUPPORTING_AGE_MILLIS = 1000;

  private final LongSupplier wallClock;
  private final LongSupplier monotonicClock;
  private final Map<String, Sample> samplesByMachine = new HashMap<>();

  /** Selects one of two medians. Initially the later one, which makes no new object look old. */
  private long previousOffsetMillis = Long.MAX_VALUE / 2;

  private long previousMillis;
  private long deadlineOffsetMillis = Long.MIN_VALUE;

  /** The monotonic time of a jump that the cluster time has not followed, or the maximum. */
  private long jumpDetectedAtMillis = Long.MAX_VALUE;

  /** Both clocks return milliseconds. */
  ClusterClock(LongSupplier wallClock, LongSupplier monotonicClock) {
    this.wallClock = wallClock;
    this.monotonicClock = monotonicClock;
  }

  long getMonotonicMillis() {
    return monotonicClock.getAsLong();
  }

  /** Records another machine's answer to a call sent at the monotonic time {@code sentAtMillis}. */
  synchronized void recordSample(String machine, long wallMillis, long sentAtMillis) {
    long nowMillis = getMonotonicMillis();
    samplesByMachine.put(
        machine,
        new Sample(
            wallMillis - nowMillis - TOLERANCE_MILLIS,
            wallMillis - Math.min(sentAtMillis, nowMillis) + TOLERANCE_MILLIS,
            nowMillis));
  }

  /** Makes an even number of clocks yield the median that is closer to {@code timeMillis}. */
  synchronized void setPreviousTime(long timeMillis) {
    previousOffsetMillis = timeMillis - getMonotonicMillis();
  }

  /** Continues from a node's estimate of an earlier leader's clocks. */
  synchronized void inheritTimes(LeaderTimes times) {
    setPreviousTime(times.clusterMillis());
    deadlineOffsetMillis =
        Math.max(deadlineOffsetMillis, times.deadlineClockMillis() - getMonotonicMillis());
  }

  /** Counts the machines whose clocks agree with the leader's, including its own. */
  synchronized long countAgreeingMachines() {
    long ownOffsetMillis = wallClock.getAsLong() - getMonotonicMillis();
    return streamOffsets(ownOffsetMillis, _ -> true)
        .filter(offset -> offset == ownOffsetMillis)
        .count();
  }

  synchronized LeaderTimes readTimes() {
    long wallMillis = wallClock.getAsLong();
    long nowMillis = getMonotonicMillis();
    samplesByMachine
        .values()
        .removeIf(sample -> nowMillis - sample.receivedAtMillis() > SAMPLE_LIFETIME_MILLIS);
    long offsetMillis = selectOffset(wallMillis - nowMillis, nowMillis);
    previousOffsetMillis = offsetMillis;
    deadlineOffsetMillis = Math.max(deadlineOffsetMillis, offsetMillis);
    long clusterMillis = nowMillis + offsetMillis;
    if (clusterMillis > previousMillis || clusterMillis < previousMillis - MAX_JITTER_MILLIS) {
      previousMillis = clusterMillis;
    }
    return new LeaderTimes(previousMillis, nowMillis + deadlineOffsetMillis);
  }

  /** The last sample of a silent machine can prevent a jump of the time, but cannot cause one. */
  private long selectOffset(long ownOffsetMillis, long nowMillis) {
    long medianMillis = computeMedian(ownOffsetMillis, _ -> true);
    boolean isFirstReading = previousMillis == 0;
    if (!isFirstReading && isJump(medianMillis)) {
      jumpDetectedAtMillis = Math.min(jumpDetectedAtMillis, nowMillis);
      medianMillis =
          computeMedian(
              ownOffsetMillis,
              sample ->
                  jumpDetectedAtMillis - sample.receivedAtMillis() <= MAX_SUPPORTING_AGE_MILLIS
                      || !isJump(sample.clampOffset(previousOffsetMillis)));
      if (!isJump(medianMillis)) {
        return medianMillis;
      }
    }
    jumpDetectedAtMillis = Long.MAX_VALUE;
    return medianMillis;
  }

  private boolean isJump(long offsetMillis) {
    return Math.abs(offsetMillis - previousOffsetMillis) > MAX_JITTER_MILLIS;
  }

  private long computeMedian(long ownOffsetMillis, Predicate<Sample> filter) {
    long[] offsets = streamOffsets(ownOffsetMillis, filter).sorted().toArray();
    long lower = offsets[(offsets.length - 1) / 2];
    long upper = offsets[offsets.length / 2];
    return previousOffsetMillis - lower < upper - previousOffsetMillis ? lower : upper;
  }

  /** Returns, for each machine, its possible offset that is closest to the leader's own. */
  private LongStream streamOffsets(long ownOffsetMillis, Predicate<Sample> filter) {
    return LongStream.concat(
        LongStream.of(ownOffsetMillis),
        samplesByMachine.values().stream()
            .filter(filter)
            .mapToLong(sample -> sample.clampOffset(ownOffsetMillis)));
  }
}
