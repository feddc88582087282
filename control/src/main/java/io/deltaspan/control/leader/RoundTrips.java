package io.deltaspan.control.leader;

import java.util.Arrays;

/** The round-trip times of the latest probes of one node. Not thread-safe. */
final class RoundTrips {
  private static final int SAMPLE_COUNT = 15;

  private final long[] samples = new long[SAMPLE_COUNT];
  private long[] sorted = samples;
  private int nextIndex;

  void addSample(long nanos) {
    samples[nextIndex] = nanos;
    nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
    sorted = samples.clone();
    Arrays.sort(sorted);
  }

  /** Returns a time that three quarters of the samples reach; occasional delays do not raise it. */
  long getLowerQuartile() {
    return sorted[SAMPLE_COUNT / 4];
  }

  long getUpperQuartile() {
    return sorted[SAMPLE_COUNT - 1 - SAMPLE_COUNT / 4];
  }
}
