package io.deltaspan.control.tasks;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Assigns items, which are cells or tasks, to nodes, balanced by size. An item goes to a node that
 * stores it where the balance allows, and otherwise to one that must fetch it. All participants
 * compute the same assignment, and the same in every stage, which keeps the caches warm.
 */
public final class NodeAssigner {
  /** How far above its share a node may be loaded before an item goes elsewhere. */
  private static final double TOLERANCE = 1.06;

  private NodeAssigner() {}

  /** Returns the indexes of {@code sizes}, the largest first. */
  public static int[] sortBySize(long[] sizes) {
    int[] order = IntStream.range(0, sizes.length).toArray();
    IntArrays.mergeSort(order, (left, right) -> Long.compare(sizes[right], sizes[left]));
    return order;
  }

  /**
   * Returns the node of each item, as an index into {@code capacities}.
   *
   * @param order the order in which the items choose
   * @param replicaNodesOfItem the nodes that store an item
   * @param capacities the threads of each node, or fewer for a slow one
   * @param prefersFirstReplicaNode whether an item goes to its first replica node while that has
   *     room
   */
  public static int[] assignNodes(
      int[] order,
      long[] sizes,
      IntFunction<int[]> replicaNodesOfItem,
      double[] capacities,
      boolean prefersFirstReplicaNode) {
    double share = (double) Arrays.stream(sizes).sum() / Arrays.stream(capacities).sum();
    double limit = TOLERANCE * Math.max(share, (double) Arrays.stream(sizes).max().orElse(0));
    int[] allNodes = IntStream.range(0, capacities.length).toArray();
    double[] loadsPerThread = new double[capacities.length];
    int[] nodeOfItem = new int[sizes.length];
    Arrays.fill(nodeOfItem, -1);
    // The passes try the first replica node, the least loaded replica node, and the least loaded
    // node.
    for (int pass = prefersFirstReplicaNode ? 0 : 1; pass < 3; pass++) {
      for (int item : order) {
        if (nodeOfItem[item] >= 0) {
          continue;
        }
        int[] candidates = pass == 2 ? allNodes : replicaNodesOfItem.apply(item);
        int bestNode = -1;
        double bestLoad = Double.POSITIVE_INFINITY;
        for (int index = 0; index < candidates.length && (pass > 0 || index == 0); index++) {
          int node = candidates[index];
          double load = loadsPerThread[node] + (double) sizes[item] / capacities[node];
          if (load < bestLoad) {
            bestNode = node;
            bestLoad = load;
          }
        }
        if (pass == 2 || bestLoad <= limit) {
          nodeOfItem[item] = bestNode;
          loadsPerThread[bestNode] = bestLoad;
        }
      }
    }
    return nodeOfItem;
  }
}
