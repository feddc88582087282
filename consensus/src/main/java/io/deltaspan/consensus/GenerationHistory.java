package io.deltaspan.consensus;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The identity and ancestry of a generation, which is one Raft group. Each recovery starts a new
 * generation from a position in an earlier one.
 */
record GenerationHistory(String clusterId, List<Fork> forks) {
  /**
   * {@code generation} starts with the state that results from the log up to {@code base}.
   *
   * @param rebuilt whether an operator started it, possibly from too few logs
   * @param knownVotersByWitness the nodes that a lossless rebuild sealed, each with the voters that
   *     it remembered then; otherwise null
   * @param firstTerm present if a lost history may have used the terms after that of {@code base}
   */
  record Fork(
      long generation,
      LogPosition base,
      boolean rebuilt,
      @Nullable Map<String, List<String>> knownVotersByWitness,
      @Nullable Long firstTerm) {}

  /**
   * A rebuild skips at least this many generations and terms, which the lost voters may have used.
   */
  static final long REBUILD_GAP = 1000;

  private static final int MAX_FORK_COUNT = 64;

  static GenerationHistory createCluster(String clusterId) {
    return new GenerationHistory(
        clusterId, List.of(new Fork(1, LogPosition.ORIGIN, false, null, null)));
  }

  GenerationHistory addFork(long generation, LogPosition base) {
    return addFork(new Fork(generation, base, false, null, null));
  }

  GenerationHistory addFork(Fork fork) {
    Stream<Fork> retained = forks.stream().skip(Math.max(0, forks.size() + 1 - MAX_FORK_COUNT));
    return new GenerationHistory(clusterId, Stream.concat(retained, Stream.of(fork)).toList());
  }

  /** Returns whether a rebuild has superseded {@code generation}. */
  boolean hasRebuildAfter(long generation) {
    return forks.stream().anyMatch(fork -> fork.rebuilt() && fork.generation() > generation);
  }

  /** Returns whether a recovery from restored logs has superseded {@code generation}. */
  boolean hasRestoreAfter(long generation) {
    return forks.stream()
        .anyMatch(
            fork -> !fork.rebuilt() && fork.firstTerm() != null && fork.generation() > generation);
  }

  /** Returns an empty map unless a lossless rebuild started this generation. */
  Map<String, List<String>> findKnownVotersByWitness() {
    return Objects.requireNonNullElse(forks.getLast().knownVotersByWitness(), Map.of());
  }

  long computeGeneration() {
    return forks.getLast().generation();
  }

  /** Returns the position of the generation's first snapshot. Terms and indexes never restart. */
  LogPosition computeStart() {
    Fork fork = forks.getLast();
    LogPosition base = fork.base();
    long term =
        Objects.requireNonNullElse(
            fork.firstTerm(), base.term() + (fork.rebuilt() ? REBUILD_GAP : 1));
    return new LogPosition(computeGeneration(), term, base.index() + 1);
  }

  /** Returns whether a recovery started from a position before the entry at {@code committed}. */
  boolean omitsEntry(LogPosition committed) {
    return forks.stream()
        .anyMatch(
            fork -> fork.generation() > committed.generation() && committed.isAfter(fork.base()));
  }
}
