package io.deltaspan.control.leader;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Tells a slow node from a cluster that is busy or far apart, by comparing it with the median.
 *
 * <p>If the leader is the slow one, all its probes are slow alike. It then asks the nodes to time a
 * call to each other, and compares itself with that.
 *
 * @param minimumNanos the round trip below which no node is slow
 * @param probeNanos the median lower quartile of the leader's probes
 * @param peakProbeNanos the median upper quartile, which rises first when all nodes slow down
 * @param peerNanos the median round trip between other nodes, or 0 if it is not measured
 */
record SlownessRule(long minimumNanos, long probeNanos, long peakProbeNanos, long peerNanos) {
  private static final long MINIMUM_NANOS = Duration.ofMillis(150).toNanos();
  private static final int FACTOR = 10;

  static SlownessRule fromSamples(int timeoutScale, List<RoundTrips> probes, LongStream peerNanos) {
    return new SlownessRule(
        MINIMUM_NANOS * timeoutScale,
        computeMedian(probes.stream().mapToLong(RoundTrips::getLowerQuartile)),
        computeMedian(probes.stream().mapToLong(RoundTrips::getUpperQuartile)),
        computeMedian(peerNanos));
  }

  boolean isNodeSlow(RoundTrips probes) {
    return probes.getLowerQuartile() > Math.max(minimumNanos, FACTOR * peakProbeNanos);
  }

  boolean needsPeerSamples() {
    return peakProbeNanos > minimumNanos;
  }

  boolean isLeaderSlow() {
    return peerNanos > 0 && probeNanos > Math.max(minimumNanos, FACTOR * peerNanos);
  }

  private static long computeMedian(LongStream values) {
    long[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
  }
}
