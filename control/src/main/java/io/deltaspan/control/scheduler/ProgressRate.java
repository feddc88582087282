package io.deltaspan.control.scheduler;

/**
 * The rate of an attempt since it first showed progress. That leaves out its start, in which nodes
 * wait for each other and load their input, and the work of an earlier leader's attempt.
 */
final class ProgressRate {
  private double firstFraction;
  private long firstMillis;

  /** Returns the time that {@code fraction} takes at this rate, or 0 while there is no rate. */
  synchronized long estimateMillis(double fraction, long elapsedMillis) {
    if (firstFraction == 0 || fraction < firstFraction) {
      firstFraction = fraction;
      firstMillis = elapsedMillis;
    }
    return fraction > firstFraction
        ? Math.round(fraction * (double) (elapsedMillis - firstMillis) / (fraction - firstFraction))
        : 0;
  }
}
