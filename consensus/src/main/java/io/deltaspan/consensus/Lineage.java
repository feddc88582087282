package io.deltaspan.consensus;

import java.util.List;
import java.util.stream.Stream;

/**
 * The identity and ancestry of a generation, which is one Raft group. Each recovery starts a new
 * generation from a position in an earlier one.
 */
record Lineage(String clusterId, List<Fork> forks) {
  /** {@code generation} starts with the state that results from the log up to {@code base}. */
  record Fork(long generation, LogPosition base) {}

  private static final int MAX_FORK_COUNT = 64;

  static Lineage createCluster(String clusterId) {
    return new Lineage(clusterId, List.of(new Fork(1, LogPosition.ORIGIN)));
  }

  Lineage addFork(long generation, LogPosition base) {
    Stream<Fork> retained = forks.stream().skip(Math.max(0, forks.size() + 1 - MAX_FORK_COUNT));
    return new Lineage(
        clusterId, Stream.concat(retained, Stream.of(new Fork(generation, base))).toList());
  }

  long computeGeneration() {
    return forks.getLast().generation();
  }

  /** Returns the position of the generation's first snapshot. Terms and indexes never restart. */
  LogPosition computeStart() {
    LogPosition base = forks.getLast().base();
    return new LogPosition(computeGeneration(), base.term() + 1, base.index() + 1);
  }

  /** Returns whether a recovery started from a position before the entry at {@code committed}. */
  boolean omitsEntry(LogPosition committed) {
    return forks.stream()
        .anyMatch(
            fork -> fork.generation() > committed.generation() && committed.isAfter(fork.base()));
  }
}
