package io.deltaspan.engine.mst;

import io.deltaspan.runtime.Remedy;
import java.util.Set;

/**
 * Settings that change the cost of a forest computation, never its result. They must be equal on
 * all workers.
 *
 * @param baseCaseComponentCount the replicated base case starts at this many components or fewer
 * @param minMeasuredRoundBytes the receive imbalance ignores rounds with fewer bytes per worker
 */
public record ForestOptions(
    int baseCaseComponentCount, Set<Remedy> remedies, long minMeasuredRoundBytes) {

  static ForestOptions createDefault(Set<Remedy> remedies) {
    return new ForestOptions(16_384, remedies, 1 << 20);
  }

  boolean isEnabled(Remedy remedy) {
    return remedies.contains(remedy);
  }
}
