package io.deltaspan.consensus;

import java.util.List;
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
   * @param rebuilt whether a rebuild started it; before 0.3.0, a rebuild kept the cluster id
   * @param firstTerm present if a lost history may have used the terms after that of {@code base}
   */
  record Fork(long generation, LogPosition base, boolean rebuilt, @Nullable Long firstTerm) {}

  private static final int MAX_FORK_COUNT = 64;

  static GenerationHistory createCluster(String clusterId) {
    return new GenerationHistory(clusterId, List.of(new Fork(1, LogPosition.ORIGIN, false, null)));
  }

  GenerationHistory addFork(long generation, LogPosition base, @Nullable Long firstTerm) {
    Stream<Fork> retained = forks.stream().skip(Math.max(0, forks.size() + 1 - MAX_FORK_COUNT));
    Fork fork = new Fork(generation, base, false, firstTerm);
    return new GenerationHistory(clusterId, Stream.concat(retained, Stream.of(fork)).toList());
  }

  /** Returns whether a generation after {@code generation} may have started without a commit. */
  boolean mayLackCommitsOf(long generation) {
    return streamForksAfter(generation).anyMatch(fork -> fork.rebuilt || fork.firstTerm != null);
  }

  /**
   * Returns whether a recovery of this cluster started before an entry that {@code log} records as
   * committed. An operator who rebuilds a log has accepted that.
   */
  boolean lacksCommit(LogSummary log) {
    LogPosition committed = log.committed();
    return clusterId.equals(log.history().clusterId())
        && streamForksAfter(committed.generation()).anyMatch(fork -> committed.isAfter(fork.base))
        && streamForksAfter(committed.generation()).noneMatch(Fork::rebuilt);
  }

  /** Returns whether {@code log} has a commit of a lower generation that is no ancestor. */
  boolean divergesFrom(LogSummary log) {
    return lacksCommit(log)
        && forks.stream().noneMatch(fork -> fork.generation == log.committed().generation());
  }

  long computeGeneration() {
    return forks.getLast().generation();
  }

  /** Returns the position of the generation's first snapshot. Terms and indexes never restart. */
  LogPosition computeStart() {
    Fork fork = forks.getLast();
    long termStep = fork.rebuilt ? ReplicatedLog.LOST_HISTORY_GAP : 1;
    long term = Objects.requireNonNullElse(fork.firstTerm, fork.base.term() + termStep);
    return new LogPosition(fork.generation, term, fork.base.index() + 1);
  }

  private Stream<Fork> streamForksAfter(long generation) {
    return forks.stream().filter(fork -> fork.generation > generation);
  }
}
