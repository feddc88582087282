package io.deltaspan.engine.route;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.format.DistanceLayout;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * The routes from one source to some targets. A <em>node</em> is the index of a vertex in this
 * tree, which grows backwards from the targets as cells return their candidates.
 */
public final class RouteTree {
  /** The node of the source. */
  public static final int ROOT = 0;

  /** An empty tree takes the memory of this many arcs. */
  static final int OVERHEAD_ARC_COUNT = 12;

  private static final int NONE = -1;
  private static final int NOT_EXPANDED = Integer.MAX_VALUE;

  /** The words of the distance of each hub in the tree, by address. */
  final Long2ObjectMap<long[]> hubDistances = new Long2ObjectOpenHashMap<>(1);

  private final int sourceIndex;
  private final boolean followsRoutes;
  private final List<DistanceLayout> sumLayouts;

  // By node.
  private final Long2IntOpenHashMap nodeOfAddress;
  private final LongArrayList addresses = new LongArrayList();
  private final IntArrayList parentArcs = new IntArrayList();
  private final IntArrayList lastLevelArcs = new IntArrayList();
  private final IntArrayList expansionRounds = new IntArrayList();
  private final BitSet neededNodes = new BitSet();

  // By arc.
  private final IntArrayList tails = new IntArrayList();
  private final IntArrayList previousLevelArcs = new IntArrayList();
  private final LongArrayList edgeIds = new LongArrayList();
  private final LongArrayList weights = new LongArrayList();
  private final LongArrayList[] sums;

  /** The needed nodes whose tails are not yet marked as needed. */
  private IntArrayList frontier = new IntArrayList();

  private final int[] targetNodes;
  private int[] order = new int[0];
  private int lastNode;
  private int levelArcCount;

  RouteTree(int sourceIndex, long sourceAddress, long[] targets, RouteOptions options) {
    this.sourceIndex = sourceIndex;
    followsRoutes = options.detail() != RouteOptions.Detail.LAST_ARC;
    sumLayouts = options.listSumLayouts();
    sums =
        Stream.generate(LongArrayList::new).limit(sumLayouts.size()).toArray(LongArrayList[]::new);
    nodeOfAddress = new Long2IntOpenHashMap(2 * targets.length);
    nodeOfAddress.defaultReturnValue(NONE);
    neededNodes.set(addNode(sourceAddress));
    expansionRounds.set(ROOT, NONE);
    targetNodes = new int[targets.length];
    for (int index = 0; index < targets.length; index++) {
      targetNodes[index] = addNode(targets[index]);
      requireNode(targetNodes[index]);
    }
  }

  private int addNode(long address) {
    // Along a route, the head of an arc is the tail of the one before it.
    if (lastNode < addresses.size() && addresses.getLong(lastNode) == address) {
      return lastNode;
    }
    lastNode = nodeOfAddress.putIfAbsent(address, addresses.size());
    if (lastNode == NONE) {
      lastNode = addresses.size();
      addresses.add(address);
      parentArcs.add(NONE);
      lastLevelArcs.add(NONE);
      expansionRounds.add(NOT_EXPANDED);
    }
    return lastNode;
  }

  private void requireNode(int node) {
    if (!neededNodes.get(node)) {
      neededNodes.set(node);
      frontier.push(node);
    }
  }

  /** Follows the needed nodes back as far as is known, and returns those that lack their arcs. */
  IntArrayList advanceFrontier() {
    IntArrayList unexpanded = new IntArrayList();
    while (!frontier.isEmpty()) {
      int node = frontier.popInt();
      if (expansionRounds.getInt(node) == NOT_EXPANDED) {
        unexpanded.add(node);
      } else if (parentArcs.getInt(node) == NONE) {
        for (int arc = lastLevelArcs.getInt(node); arc != NONE; ) {
          requireNode(tails.getInt(arc));
          arc = previousLevelArcs.getInt(arc);
        }
      } else if (followsRoutes) {
        requireNode(getParent(node));
      }
    }
    frontier = unexpanded;
    return unexpanded;
  }

  /** States that all candidates of {@code node} arrive in {@code round}. */
  void markExpanded(int node, int round) {
    expansionRounds.set(node, round);
  }

  /** Adds a tight arc, or returns false if its head has a better one or an earlier round's. */
  boolean addArc(ArcList arcs, int index, ArcKind kind, int round) {
    int head = addNode(arcs.heads.getLong(index));
    int parentArc = parentArcs.getInt(head);
    long edgeId = arcs.edgeIds.getLong(index);
    if (expansionRounds.getInt(head) < round
        || (parentArc != NONE && (kind == ArcKind.LEVEL || edgeIds.getLong(parentArc) < edgeId))) {
      return false;
    }
    levelArcCount += kind == ArcKind.LEVEL ? 1 : 0;
    markExpanded(head, round);
    previousLevelArcs.add(lastLevelArcs.getInt(head));
    (kind == ArcKind.LEVEL ? lastLevelArcs : parentArcs).set(head, tails.size());
    tails.add(addNode(arcs.tails.getLong(index)));
    edgeIds.add(edgeId);
    weights.add(arcs.weights.getLong(index));
    for (int sum = 0; sum < sums.length; sum++) {
      int wordCount = sumLayouts.get(sum).getWordCount();
      sums[sum].addElements(
          sums[sum].size(), arcs.sums[sum].elements(), index * wordCount, wordCount);
    }
    return true;
  }

  /** Completes the tree once {@link #advanceFrontier} returns no node. */
  void finishRoutes() {
    chooseLevelArcs();
    if (followsRoutes) {
      sortNodes();
    }
  }

  /** Searches forwards, breadth-first, from the source and the nodes with a descending arc. */
  private void chooseLevelArcs() {
    int[] levelNodes =
        neededNodes.stream()
            .filter(node -> node != ROOT && parentArcs.getInt(node) == NONE)
            .toArray();
    if (levelNodes.length == 0) {
      return;
    }
    int[] heads = new int[tails.size()];
    int[] nextOutgoingArcs = new int[tails.size()];
    int[] firstOutgoingArcs = new int[addresses.size()];
    Arrays.fill(firstOutgoingArcs, NONE);
    IntArrayList queue = new IntArrayList();
    for (int head : levelNodes) {
      for (int arc = lastLevelArcs.getInt(head); arc != NONE; arc = previousLevelArcs.getInt(arc)) {
        int tail = tails.getInt(arc);
        if (firstOutgoingArcs[tail] == NONE && (tail == ROOT || parentArcs.getInt(tail) != NONE)) {
          queue.add(tail);
        }
        heads[arc] = head;
        nextOutgoingArcs[arc] = firstOutgoingArcs[tail];
        firstOutgoingArcs[tail] = arc;
      }
    }
    int startCount = queue.size();
    int[] depths = new int[addresses.size()];
    for (int index = 0; index < queue.size(); index++) {
      int tail = queue.getInt(index);
      for (int arc = firstOutgoingArcs[tail]; arc != NONE; arc = nextOutgoingArcs[arc]) {
        int head = heads[arc];
        if (depths[head] == 0) {
          depths[head] = depths[tail] + 1;
          parentArcs.set(head, arc);
          queue.add(head);
        } else if (depths[head] == depths[tail] + 1 && edgeIds.getLong(arc) < getEdgeId(head)) {
          parentArcs.set(head, arc);
        }
      }
    }
    if (queue.size() - startCount < levelNodes.length) {
      throw new DeltaspanException(ErrorCode.DATA_LOST, "no edge yields a stored distance");
    }
  }

  private void sortNodes() {
    IntArrayList sorted = new IntArrayList();
    IntArrayList route = new IntArrayList();
    boolean[] isSorted = new boolean[addresses.size()];
    isSorted[ROOT] = true;
    for (int target : targetNodes) {
      for (int node = target; !isSorted[node]; node = getParent(node)) {
        isSorted[node] = true;
        route.push(node);
      }
      while (!route.isEmpty()) {
        sorted.add(route.popInt());
      }
    }
    order = sorted.toIntArray();
  }

  /** Returns for each node the rounded sum with index {@code sum} along its route. */
  public long[] computeSums(int sum) {
    DistanceLayout arithmetic = sumLayouts.get(sum);
    long[] totals = new long[addresses.size() * arithmetic.getWordCount()];
    for (int node : order) {
      arithmetic.addDistances(
          totals, getParent(node), sums[sum].elements(), parentArcs.getInt(node), totals, node);
    }
    return arithmetic.roundDistances(totals, addresses.size());
  }

  public int getSourceIndex() {
    return sourceIndex;
  }

  public int getNodeCount() {
    return addresses.size();
  }

  /** Returns the tree's memory in the unit of an arc with its head. */
  long countChargedArcs() {
    return (long) OVERHEAD_ARC_COUNT
        + Math.max(tails.size(), addresses.size())
        + hubDistances.size() / 2;
  }

  boolean hasMostlyLevelArcs() {
    return levelArcCount > tails.size() / 2;
  }

  /** Returns the node of the target with {@code index}. */
  public int getTargetNode(int index) {
    return targetNodes[index];
  }

  /** Returns the nodes on the routes, each after its parent, without the root. */
  public int[] getOrder() {
    return order;
  }

  public long getAddress(int node) {
    return addresses.getLong(node);
  }

  public int getParent(int node) {
    return tails.getInt(parentArcs.getInt(node));
  }

  /** Returns the edge by which the routes enter {@code node}. */
  public long getEdgeId(int node) {
    return edgeIds.getLong(parentArcs.getInt(node));
  }

  public long getWeight(int node) {
    return weights.getLong(parentArcs.getInt(node));
  }

  /** Returns what the edge into {@code node} adds to the sum with index {@code sum}. */
  public long getSummand(int sum, int node) {
    return sumLayouts.get(sum).roundDistance(sums[sum].elements(), parentArcs.getInt(node));
  }
}
