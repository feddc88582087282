package io.deltaspan.engine.hierarchy.prune;

import io.deltaspan.format.snapshot.SnapshotLayout;

/** How an index was pruned. The order of the constants is a stored format. */
public enum Pruning {
  NONE,
  HUBS,
  /** Also by hubs, if the snapshot has enough of them. */
  CLUSTERS;

  /** The contraction itself finds the detours among the edges of fewer hubs. */
  private static final int MIN_HUB_COUNT = 32;

  /** Returns the pruning of a full build. */
  public static Pruning selectPruning(SnapshotLayout layout) {
    if (EdgePruner.hasWideBorders(layout, layout.boundaryVertexCount())) {
      return CLUSTERS;
    }
    return hasManyHubs(layout) ? HUBS : NONE;
  }

  static boolean hasManyHubs(SnapshotLayout layout) {
    return layout.hubCount() >= MIN_HUB_COUNT;
  }
}
