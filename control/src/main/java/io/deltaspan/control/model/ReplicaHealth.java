package io.deltaspan.control.model;

/**
 * The stored parts that are not where they belong.
 *
 * @param underReplicatedCount parts with too few verified copies on live, distinct machines
 * @param lostCount those of them that have no copy on any live node
 * @param misplacedCount parts with two copies in one zone, although there are enough zones
 * @param uncountedNodeCount the nodes whose copies a new leader has yet to count, and assumes to be
 *     intact meanwhile
 */
public record ReplicaHealth(
    long underReplicatedCount, long lostCount, long misplacedCount, int uncountedNodeCount) {
  public ReplicaHealth(long underReplicatedCount, long lostCount, long misplacedCount) {
    this(underReplicatedCount, lostCount, misplacedCount, 0);
  }
}
