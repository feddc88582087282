package io.deltaspan.engine.verify;

import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/**
 * Checks the forest claims that no single cell can decide: the claimed edges are acyclic, and they
 * connect the ends of every other edge by lighter edges.
 *
 * <p>Only claimed edges drive the contraction. In each round every group of vertices merges along
 * the lightest claimed edge that leaves it. The forest path of an unclaimed edge that leaves a
 * group has an edge at least as heavy as that one, so the unclaimed edge must be heavier still. See
 * King, "A simpler minimum spanning tree verification algorithm" (1997). This package shares no
 * contraction code with the kernel, so that their errors do not coincide.
 */
final class CrossCellCheck {
  /** Edges between groups, by their indexes in {@link #groups}. */
  private static final class Edges {
    final IntArrayList sources = new IntArrayList();
    final IntArrayList targets = new IntArrayList();
    final LongArrayList weights = new LongArrayList();
    final LongArrayList edgeIds = new LongArrayList();

    /** Keeps the edges that {@code filter} accepts, and renumbers their groups. */
    void retainEdges(IntPredicate filter, IntUnaryOperator newIndexOfGroup) {
      int keptCount = 0;
      for (int edge = 0; edge < sources.size(); edge++) {
        if (filter.test(edge)) {
          sources.set(keptCount, newIndexOfGroup.applyAsInt(sources.getInt(edge)));
          targets.set(keptCount, newIndexOfGroup.applyAsInt(targets.getInt(edge)));
          weights.set(keptCount, weights.getLong(edge));
          edgeIds.set(keptCount++, edgeIds.getLong(edge));
        }
      }
      sources.size(keptCount);
      targets.size(keptCount);
      weights.size(keptCount);
      edgeIds.size(keptCount);
    }
  }

  private final Exchange exchange;
  private final ViolationLog claimedViolations;
  private final ViolationLog unclaimedViolations;
  private final Edges claimed = new Edges();
  private final Edges unclaimed = new Edges();
  private GroupTable groups = new GroupTable(0);

  CrossCellCheck(
      Exchange exchange, ViolationLog claimedViolations, ViolationLog unclaimedViolations) {
    this.exchange = exchange;
    this.claimedViolations = claimedViolations;
    this.unclaimedViolations = unclaimedViolations;
  }

  void addEdge(long sourceGroup, long targetGroup, long weight, long edgeId, boolean isClaimed) {
    Edges edges = isClaimed ? claimed : unclaimed;
    edges.sources.add(groups.addGroup(sourceGroup));
    edges.targets.add(groups.addGroup(targetGroup));
    edges.weights.add(weight);
    edges.edgeIds.add(edgeId);
  }

  /** Collective: contracts until every edge is certified or reported. */
  void checkEdges() {
    while (Reductions.sumValue(exchange, groups.getSize()) > 0) {
      contractGroups(findLightestEdges());
    }
  }

  private LightestEdges findLightestEdges() {
    LightestEdges lightest = new LightestEdges(groups.getSize());
    for (int edge = 0; edge < claimed.sources.size(); edge++) {
      int source = claimed.sources.getInt(edge);
      int target = claimed.targets.getInt(edge);
      long weight = claimed.weights.getLong(edge);
      long edgeId = claimed.edgeIds.getLong(edge);
      lightest.offerEdge(source, groups.getName(target), weight, edgeId);
      lightest.offerEdge(target, groups.getName(source), weight, edgeId);
    }
    lightest.reduceAcrossWorkers(exchange, groups);
    return lightest;
  }

  /** Merges the groups, and keeps those that still have an edge. */
  private void contractGroups(LightestEdges lightest) {
    long[] mergedNames = new long[groups.getSize()];
    for (int group = 0; group < mergedNames.length; group++) {
      mergedNames[group] =
          lightest.hasEdge(group) ? lightest.getNeighbor(group) : groups.getName(group);
    }
    groups = new GroupTable(mergedNames.length);
    int[] newIndexes = new int[mergedNames.length];
    Arrays.fill(newIndexes, -1);
    IntUnaryOperator newIndexOfGroup =
        group -> {
          if (newIndexes[group] < 0) {
            newIndexes[group] = groups.addGroup(mergedNames[group]);
          }
          return newIndexes[group];
        };
    claimed.retainEdges(edge -> checkClaimedEdge(edge, lightest, mergedNames), newIndexOfGroup);
    unclaimed.retainEdges(edge -> checkUnclaimedEdge(edge, lightest, mergedNames), newIndexOfGroup);
  }

  /** Returns whether the edge remains. It may become a loop only if an end merged along it. */
  private boolean checkClaimedEdge(int edge, LightestEdges lightest, long[] mergedNames) {
    int source = claimed.sources.getInt(edge);
    int target = claimed.targets.getInt(edge);
    long edgeId = claimed.edgeIds.getLong(edge);
    boolean isLoop = mergedNames[source] == mergedNames[target];
    if (isLoop && lightest.getEdgeId(source) != edgeId && lightest.getEdgeId(target) != edgeId) {
      claimedViolations.addViolation(() -> "forest edge " + edgeId + " closes a cycle");
    }
    return !isLoop;
  }

  /** Returns whether the edge remains, neither certified nor reported. */
  private boolean checkUnclaimedEdge(int edge, LightestEdges lightest, long[] mergedNames) {
    int source = unclaimed.sources.getInt(edge);
    int target = unclaimed.targets.getInt(edge);
    long weight = unclaimed.weights.getLong(edge);
    long edgeId = unclaimed.edgeIds.getLong(edge);
    if (!lightest.isLighterThan(source, weight, edgeId)
        || !lightest.isLighterThan(target, weight, edgeId)) {
      unclaimedViolations.addViolation(() -> ForestVerifier.describeMissingEdge(edgeId));
      return false;
    }
    return mergedNames[source] != mergedNames[target];
  }
}
