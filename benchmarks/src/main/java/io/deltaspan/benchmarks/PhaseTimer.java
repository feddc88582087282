package io.deltaspan.benchmarks;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.DoubleSupplier;

/** Divides the seconds of a clock among consecutive phases. */
final class PhaseTimer {
  private final DoubleSupplier clock;
  private final Map<String, Double> secondsByPhase = new LinkedHashMap<>();
  private double phaseStart;

  PhaseTimer(DoubleSupplier clock) {
    this.clock = clock;
    phaseStart = clock.getAsDouble();
  }

  /** Times the wall clock. The first phase starts at {@code startNanos}, which may be past. */
  PhaseTimer(long startNanos) {
    clock = () -> Measurements.getSecondsSince(startNanos);
  }

  synchronized void endPhase(String phase) {
    double now = clock.getAsDouble();
    secondsByPhase.merge(phase, now - phaseStart, Double::sum);
    phaseStart = now;
  }

  synchronized double getSeconds(String phase) {
    return secondsByPhase.getOrDefault(phase, 0.0);
  }

  synchronized double getTotalSeconds() {
    return secondsByPhase.values().stream().mapToDouble(Double::doubleValue).sum();
  }
}
