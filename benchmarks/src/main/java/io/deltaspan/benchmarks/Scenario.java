package io.deltaspan.benchmarks;

import java.util.Locale;

/** What a benchmark can time, in the order in which a repeat runs them. */
enum Scenario {
  DEPOTS,
  READS,
  SKEWED_READS,
  TABLES,
  EXPORT,
  ONE_SOURCE,
  NO_INDEX,
  MST,
  ANALYSTS,
  PRIORITY,
  CONCURRENT,
  PAUSE_WORKER,
  PAUSE_LEADER,
  KILL_WORKER,
  KILL_LEADER;

  static Scenario parse(String label) {
    return valueOf(label.toUpperCase(Locale.ROOT).replace('-', '_'));
  }

  String getLabel() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Whether the scenario reads the result, or needs the time, of the depot run. */
  boolean requiresDepotRun() {
    return this == READS
        || this == SKEWED_READS
        || this == ANALYSTS
        || this == PRIORITY
        || this == CONCURRENT
        || this == TABLES
        || this == EXPORT
        || pausesMachine()
        || this == KILL_WORKER
        || this == KILL_LEADER;
  }

  boolean pausesMachine() {
    return this == PAUSE_WORKER || this == PAUSE_LEADER;
  }

  boolean affectsLeader() {
    return this == PAUSE_LEADER || this == KILL_LEADER;
  }
}
