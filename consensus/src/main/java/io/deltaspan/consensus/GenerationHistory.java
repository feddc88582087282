package io.deltaspan.consensus;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The identity and ancestry of a generation, which is one Raft group. Each recovery starts a new
 * generation from a position in an earlier one.
 */
public record GenerationHistory(String clusterId, List<Fork> forks) {
  /**
   * {@code generation} starts with the state that results from the log up to {@code base}.
   *
   * @param rebuilt whether a rebuild started it; before 0.3.0, a rebuild kept the cluster id
   * @param firstTerm present if a lost history may have used the terms after that of {@code base}
   * @param sealId tells apart the generations that start from two restores of one backup
   */
  record Fork(
      long generation,
      LogPosition base,
      boolean rebuilt,
      @Nullable Long firstTerm,
      @Nullable String sealId) {}

  /** A history that may replace a lost one skips at least this many terms and generations. */
  static final long LOST_HISTORY_GAP = 1000;

  private static final int MAX_FORK_COUNT = 64;

  static GenerationHistory createCluster(String clusterId) {
    return new GenerationHistory(
        clusterId, List.of(new Fork(1, LogPosition.ORIGIN, false, null, null)));
  }

  GenerationHistory addFork(
      long generation, LogPosition base, @Nullable Long firstTerm, String sealId) {
    Stream<Fork> retained = forks.stream().skip(Math.max(0, forks.size() + 1 - MAX_FORK_COUNT));
    Fork fork = new Fork(generation, base, false, firstTerm, sealId);
    return new GenerationHistory(clusterId, Stream.concat(retained, Stream.of(fork)).toList());
  }

  /** Returns whether a generation after {@code generation} may have started without a commit. */
  boolean mayLackCommitsOf(long generation) {
    return streamForksAfter(generation).anyMatch(fork -> fork.rebuilt || fork.firstTerm != null);
  }

  /**
   * Returns whether this history has, or will have, the commit of {@code version}. That of another
   * cluster does not count, nor one whose loss an operator has accepted by a rebuild.
   */
  public boolean contains(CatalogVersion version) {
    LogPosition committed = version.committed();
    long generation = committed.generation();
    if (committed.equals(LogPosition.ORIGIN)
        || !clusterId.equals(version.history().clusterId)
        || streamForksAfter(generation).anyMatch(Fork::rebuilt)) {
      return true;
    }
    return (forks.contains(version.history().forks.getLast())
            || generation < forks.getFirst().generation)
        && streamForksAfter(generation).noneMatch(fork -> committed.isAfter(fork.base));
  }

  /** Returns an id that no other generation of any cluster has. */
  public String computeGenerationId() {
    return Objects.requireNonNullElse(
        forks.getLast().sealId, clusterId + "/" + computeGeneration());
  }

  long computeGeneration() {
    return forks.getLast().generation();
  }

  /** Returns the position of the generation's first snapshot. Terms and indexes never restart. */
  LogPosition computeStart() {
    Fork fork = forks.getLast();
    long termStep = fork.rebuilt ? LOST_HISTORY_GAP : 1;
    long term = Objects.requireNonNullElse(fork.firstTerm, fork.base.term() + termStep);
    return new LogPosition(fork.generation, term, fork.base.index() + 1);
  }

  private Stream<Fork> streamForksAfter(long generation) {
    return forks.stream().filter(fork -> fork.generation > generation);
  }
}
