package io.deltaspan.consensus;

import java.util.Collection;

/**
 * A generation, and the last commit of it that a node has seen. A node takes part only in a history
 * that contains all its versions, so a recovery that lacks a commit splits the nodes in two.
 *
 * @param committed {@link LogPosition#ORIGIN} if the generation has had no leader yet
 */
public record CatalogVersion(GenerationHistory history, LogPosition committed) {
  /** Returns whether neither can ever continue the other. A deposed leader is merely behind. */
  public boolean conflictsWith(CatalogVersion other) {
    int order = Long.compare(history.computeGeneration(), other.history.computeGeneration());
    return (order >= 0 && !history.contains(other))
        || (order <= 0 && !other.history.contains(this));
  }

  public boolean conflictsWithAny(Collection<CatalogVersion> others) {
    return others.stream().anyMatch(this::conflictsWith);
  }

  /** Returns whether this left the common history of two conflicting versions first. */
  public boolean isOverruledBy(CatalogVersion other) {
    int order = findDeparture(other).compareTo(other.findDeparture(this));
    return order < 0 || (order == 0 && committed.isAfter(other.committed));
  }

  private LogPosition findDeparture(CatalogVersion other) {
    long firstKnown = other.history.forks().getFirst().generation();
    return history.forks().stream()
        .filter(fork -> fork.generation() >= firstKnown && !other.history.forks().contains(fork))
        .map(GenerationHistory.Fork::base)
        .findFirst()
        .orElse(committed);
  }
}
