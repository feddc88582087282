package io.deltaspan.engine.hierarchy.prune;

import java.util.List;

/**
 * The parameters of one round. Large clusters give cheap but loose bounds, which beat the longest
 * edges; that makes the searches of the next round short (journal/exact-pruning.md).
 *
 * @param clusterSize the mean number of vertices per seed
 * @param maxScanCount the arcs that one search may scan
 */
record PruningRound(int clusterSize, int maxScanCount, boolean onlyCutEdges) {
  static final List<PruningRound> SCHEDULE =
      List.of(
          new PruningRound(64, 16_384, false),
          new PruningRound(8, 1024, false),
          new PruningRound(1, 2048, true));
}
