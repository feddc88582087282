package io.deltaspan.control.term;

import io.deltaspan.control.protocol.NodeProtocol.LeaderTimes;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A leader's two clocks. The cluster time is the median of the machines' wall clocks, so a minority
 * cannot move it. The deadline time follows it forwards, but never advances slower than the
 * monotonic clock. While machines are silent, the median of the others can be a minority's, so
 * {@link #readBounds} also bounds the true time. An offset is a time minus the monotonic time.
 * Thread-safe.
 */
final class ClusterClock {
  /**
   * The cluster time, and the range of the true time if most running machines have it.
   *
   * @param isConfirmed false if so few machines answer that all of their clocks can be wrong
   */
  record TimeBounds(
      long earliestMillis, long clusterMillis, long latestMillis, boolean isConfirmed) {
    /** Returns by how much the cluster time may be too early, or null if it is certain. */
    @Nullable Long findErrorMillis() {
      return latestMillis > clusterMillis ? latestMillis - clusterMillis : null;
    }
  }

  /**
   * The bounds of a machine's offset, which differ by the round trip of the call that read it.
   *
   * @param baseOffsetMillis the machine's offset at its last change
   */
  private record Sample(
      long minOffsetMillis,
      long maxOffsetMillis,
      long sentAtMillis,
      long receivedAtMillis,
      long baseOffsetMillis) {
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

  private int machineCount = 1;
  private long silenceTimeoutMillis = SAMPLE_LIFETIME_MILLIS;
  private long ownBaseOffsetMillis;

  /** The monotonic time at which a clock was last seen to appear, or to leave its base offset. */
  private long changedAtMillis = Long.MIN_VALUE;

  /** The last bounds of the true offset that enough machines confirmed, or the inherited offset. */
  private long[] confirmedOffsets = {};

  /** The offset of {@link #setLoggedTime}, until enough machines have confirmed a time. */
  private long loggedOffsetMillis = Long.MIN_VALUE;

  private LongSummaryStatistics possibleOffsets = new LongSummaryStatistics();
  private boolean isConfirmed;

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
    long minOffsetMillis = wallMillis - nowMillis - TOLERANCE_MILLIS;
    long maxOffsetMillis = wallMillis - Math.min(sentAtMillis, nowMillis) + TOLERANCE_MILLIS;
    Sample previous = samplesByMachine.get(machine);
    long baseOffsetMillis = wallMillis - nowMillis;
    if (previous != null
        && previous.baseOffsetMillis() >= minOffsetMillis - MAX_JITTER_MILLIS
        && previous.baseOffsetMillis() <= maxOffsetMillis + MAX_JITTER_MILLIS) {
      baseOffsetMillis = previous.baseOffsetMillis();
    } else {
      changedAtMillis = nowMillis;
    }
    samplesByMachine.put(
        machine,
        new Sample(minOffsetMillis, maxOffsetMillis, sentAtMillis, nowMillis, baseOffsetMillis));
  }

  /** Sets the number of machines that may be running, including the silent ones. */
  synchronized void setMachineCount(int count) {
    machineCount = count;
  }

  /** Sets the age beyond which a sample no longer confirms the time or supports a jump. */
  synchronized void setSilenceTimeout(long timeoutMillis) {
    silenceTimeoutMillis = timeoutMillis;
  }

  /** Makes an even number of clocks yield the median that is closer to {@code timeMillis}. */
  synchronized void setPreviousTime(long timeMillis) {
    previousOffsetMillis = timeMillis - getMonotonicMillis();
  }

  /** Sets a time that may have passed already according to the log, whatever the clocks show. */
  synchronized void setLoggedTime(long timeMillis) {
    loggedOffsetMillis = timeMillis - getMonotonicMillis();
  }

  /** Continues from a node's estimate of an earlier leader's clocks. */
  synchronized void inheritTimes(LeaderTimes times) {
    setPreviousTime(times.clusterMillis());
    confirmedOffsets = new long[] {previousOffsetMillis};
    deadlineOffsetMillis =
        Math.max(deadlineOffsetMillis, times.deadlineClockMillis() - getMonotonicMillis());
  }

  /** Counts the machines whose clocks agree with the leader's, including its own. */
  synchronized long countAgreeingMachines() {
    long ownOffsetMillis = wallClock.getAsLong() - getMonotonicMillis();
    return streamOffsets(ownOffsetMillis, ownOffsetMillis, _ -> true)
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
    updateOffsetBounds(wallMillis - nowMillis, nowMillis);
    deadlineOffsetMillis = Math.max(deadlineOffsetMillis, offsetMillis);
    long clusterMillis = nowMillis + offsetMillis;
    if (clusterMillis > previousMillis || clusterMillis < previousMillis - MAX_JITTER_MILLIS) {
      previousMillis = clusterMillis;
    }
    return new LeaderTimes(previousMillis, nowMillis + deadlineOffsetMillis);
  }

  /** A bound that is within the jitter of the cluster time equals it. */
  synchronized TimeBounds readBounds() {
    long clusterMillis = readTimes().clusterMillis();
    long minOffsetMillis = possibleOffsets.getMin();
    long maxOffsetMillis = Math.max(possibleOffsets.getMax(), loggedOffsetMillis);
    return new TimeBounds(
        clusterMillis - ignoreJitter(previousOffsetMillis - minOffsetMillis),
        clusterMillis,
        clusterMillis + ignoreJitter(maxOffsetMillis - previousOffsetMillis),
        isConfirmed);
  }

  private static long ignoreJitter(long errorMillis) {
    return errorMillis > MAX_JITTER_MILLIS ? errorMillis : 0;
  }

  /**
   * The machines that have answered recently and since the last change of any clock ran at the same
   * time, so fewer than half of {@code machineCount} of them are wrong. If that can be all of them,
   * every sample and the last confirmed offsets are possible.
   */
  private void updateOffsetBounds(long ownOffsetMillis, long nowMillis) {
    if (Math.abs(ownOffsetMillis - ownBaseOffsetMillis) > MAX_JITTER_MILLIS) {
      ownBaseOffsetMillis = ownOffsetMillis;
      changedAtMillis = nowMillis;
    }
    long[] offsets =
        streamOffsets(
                ownOffsetMillis,
                previousOffsetMillis,
                sample -> sample.sentAtMillis() > changedAtMillis && !isSilent(sample, nowMillis))
            .sorted()
            .toArray();
    int maxWrongCount = (Math.max(machineCount, samplesByMachine.size() + 1) - 1) / 2;
    int minCorrectCount = offsets.length - maxWrongCount;
    LongStream unconfirmedOffsets = LongStream.empty();
    isConfirmed = minCorrectCount > 0;
    if (isConfirmed) {
      loggedOffsetMillis = Long.MIN_VALUE;
      confirmedOffsets = new long[] {offsets[minCorrectCount - 1], offsets[maxWrongCount]};
    } else {
      unconfirmedOffsets = streamOffsets(ownOffsetMillis, previousOffsetMillis, _ -> true);
    }
    possibleOffsets =
        LongStream.concat(LongStream.of(confirmedOffsets), unconfirmedOffsets).summaryStatistics();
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
                  (jumpDetectedAtMillis - sample.receivedAtMillis() <= MAX_SUPPORTING_AGE_MILLIS
                          && !isSilent(sample, nowMillis))
                      || !isJump(sample.clampOffset(previousOffsetMillis)));
      if (!isJump(medianMillis)) {
        return medianMillis;
      }
    }
    jumpDetectedAtMillis = Long.MAX_VALUE;
    return medianMillis;
  }

  private boolean isSilent(Sample sample, long nowMillis) {
    return nowMillis - sample.receivedAtMillis() > silenceTimeoutMillis;
  }

  private boolean isJump(long offsetMillis) {
    return Math.abs(offsetMillis - previousOffsetMillis) > MAX_JITTER_MILLIS;
  }

  private long computeMedian(long ownOffsetMillis, Predicate<Sample> filter) {
    long[] offsets = streamOffsets(ownOffsetMillis, ownOffsetMillis, filter).sorted().toArray();
    long lower = offsets[(offsets.length - 1) / 2];
    long upper = offsets[offsets.length / 2];
    return previousOffsetMillis - lower < upper - previousOffsetMillis ? lower : upper;
  }

  /** Returns, for each machine, its possible offset that is closest to {@code targetMillis}. */
  private LongStream streamOffsets(
      long ownOffsetMillis, long targetMillis, Predicate<Sample> filter) {
    return LongStream.concat(
        LongStream.of(ownOffsetMillis),
        samplesByMachine.values().stream()
            .filter(filter)
            .mapToLong(sample -> sample.clampOffset(targetMillis)));
  }
}
