package io.deltaspan.engine.mst;

import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.Optimization;
import java.util.Set;

/**
 * Settings that change the cost of a forest computation, never its result. They must be equal on
 * all workers.
 *
 * @param baseCaseComponentCount the replicated base case starts at this many components or fewer
 * @param minMeasuredRoundBytes the receive imbalance ignores rounds with fewer bytes per worker
 * @param maxContractedCutShare a graph with a larger share of cut edges takes {@link FilterBoruvka}
 */
public record ForestOptions(
    int baseCaseComponentCount,
    Set<Optimization> optimizations,
    long minMeasuredRoundBytes,
    double maxContractedCutShare) {

  static ForestOptions createDefault(Set<Optimization> optimizations) {
    return new ForestOptions(16_384, optimizations, 1 << 20, 0.25);
  }

  ForestOptions withMaxContractedCutShare(double share) {
    return new ForestOptions(baseCaseComponentCount, optimizations, minMeasuredRoundBytes, share);
  }

  /** Returns whether contracting the cells would leave most edges undecided. */
  boolean prefersFilter(SnapshotLayout layout) {
    return layout.cutEdgeCount() > maxContractedCutShare * layout.edgeCount();
  }

  boolean isEnabled(Optimization optimization) {
    return optimizations.contains(optimization);
  }
}
