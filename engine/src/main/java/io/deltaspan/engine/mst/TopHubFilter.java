package io.deltaspan.engine.mst;

import java.util.BitSet;

/**
 * The vertices of one cell that are known to be connected to hub 0. In a power-law graph, most
 * edges join two of them. A flag rejects such an edge with one load per end from a table that fits
 * the L2 cache, where the union-find needs three dependent loads from one that does not.
 */
final class TopHubFilter {
  private static final byte CONNECTED = 1;

  /** Includes {@link #CONNECTED}: a cut edge with a connected end needs no label from this cell. */
  private static final byte GHOST = 3;

  private final byte[] flags;

  /** The ends of the edges that the last {@link #filterEdges} kept. */
  private final int[] keptEnds = new int[2 * EdgeBlock.MAX_LENGTH];

  private final int[] deferredEdges = new int[EdgeBlock.MAX_LENGTH];
  private final int ghost;
  private int keptCount;

  /** All local indexes from {@code ghost} on are ghosts. */
  TopHubFilter(int ghost) {
    this.ghost = ghost;
    flags = new byte[ghost + 1];
    flags[ghost] = GHOST;
  }

  void addVertex(int vertex) {
    flags[vertex] = CONNECTED;
  }

  /**
   * Removes the edges whose owned ends are all connected, without a branch. Those of them that are
   * primary cut edges are set in {@code deferred}.
   */
  void filterEdges(EdgeBlock block, BitSet deferred) {
    int kept = 0;
    int deferredCount = 0;
    for (int index = 0; index < block.length; index++) {
      int source = DisjointSets.clampElement(block.sources[index], ghost);
      int target = DisjointSets.clampElement(block.targets[index], ghost);
      int edge = block.edges[index];
      int sourceFlags = flags[source];
      int targetFlags = flags[target];
      deferredEdges[deferredCount] = edge;
      deferredCount += sourceFlags & (targetFlags >> 1);
      block.sources[kept] = source;
      block.targets[kept] = target;
      block.edges[kept] = edge;
      kept += ~(sourceFlags & targetFlags) & CONNECTED;
    }
    block.length = kept;
    keptCount = kept;
    System.arraycopy(block.sources, 0, keptEnds, 0, kept);
    System.arraycopy(block.targets, 0, keptEnds, kept, kept);
    for (int index = 0; index < deferredCount; index++) {
      deferred.set(deferredEdges[index]);
    }
  }

  /** Adds the ends of the last kept edges that are now close below {@code topHub} in its set. */
  void addConnectedEnds(DisjointSets sets, int topHub) {
    for (int index = 0; index < 2 * keptCount; index++) {
      int vertex = keptEnds[index];
      flags[vertex] |= (byte) (((sets.findAncestor(vertex) ^ topHub) - 1) >>> 31);
    }
  }
}
