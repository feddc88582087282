package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.runtime.StageNode;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The nodes that load and search the top graph (journal/top-broadcast.md). A batch fills all
 * workers of a node before it uses the next one. Every batch takes the nodes in the same order, so
 * their caches have the cores that its top graph shares with earlier ones.
 *
 * @param nodeIds all nodes of the stage; slow ones are last
 * @param nodeWorkerCount the mean workers of a node
 */
record TopSearchers(int[] nodeIds, int nodeWorkerCount) {
  /** A value's later owners are other searchers, which have loaded the graph already. */
  private static final int OWNER_COUNT = 3;

  static TopSearchers create(StageNode node) {
    // The first nodes of a cluster are usually its voters, and one of those is the busy leader.
    int[] nodeIds = node.sortSlowLast(IntArrays.reverse(node.listNodeIds().clone()));
    return new TopSearchers(nodeIds, Math.max(1, node.countWorkers() / nodeIds.length));
  }

  /** Returns the nodes of {@code searchCount} searches. */
  int[] listNodeIds(int searchCount) {
    return Arrays.copyOf(nodeIds, countNodes(searchCount));
  }

  /** Consecutive blocks have the same node, since the same nodes need their rows. */
  int[] listBlockOwnerIds(int block, int blockCount) {
    int nodeCount = countNodes(blockCount);
    return listOwnerIds(block * nodeCount / blockCount, nodeCount);
  }

  /**
   * Returns the owners of a search in one of {@code listCount} lists, whose lengths are unknown.
   * The first searches of list i are on node i, and later ones on every {@code listCount}-th node.
   */
  int[] listRankOwnerIds(int list, int listCount, int rank) {
    return listOwnerIds(list + rank / nodeWorkerCount * listCount, nodeIds.length);
  }

  /**
   * Returns the owners of the check of {@code list}. The first follows the nodes of rank 0, which
   * load the graph meanwhile. The others are distant, so their hedges delay no search of a low
   * rank.
   */
  int[] listCheckOwnerIds(int list, int listCount) {
    int stride = Math.max(1, nodeIds.length / OWNER_COUNT);
    return IntStream.range(0, Math.min(OWNER_COUNT, nodeIds.length))
        .map(copy -> nodeIds[(listCount + list + copy * stride) % nodeIds.length])
        .toArray();
  }

  /** Returns whether {@code searchCount} searches can all run at once. */
  boolean hasWorkersFor(int searchCount) {
    return searchCount <= nodeIds.length * nodeWorkerCount;
  }

  private int countNodes(int searchCount) {
    return Math.min(nodeIds.length, Math.ceilDiv(searchCount, nodeWorkerCount));
  }

  private int[] listOwnerIds(int firstIndex, int nodeCount) {
    int modulus = Math.min(nodeIds.length, Math.max(OWNER_COUNT, nodeCount));
    return IntStream.range(firstIndex, firstIndex + Math.min(OWNER_COUNT, modulus))
        .map(index -> nodeIds[index % modulus])
        .toArray();
  }
}
