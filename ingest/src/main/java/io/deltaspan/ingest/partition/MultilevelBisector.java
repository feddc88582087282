package io.deltaspan.ingest.partition;

import java.util.Arrays;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Sequential multilevel bisection: contracts the graph level by level, bisects the smallest graph,
 * and refines the bisection on each level on the way back.
 */
final class MultilevelBisector {
  private static final int COARSEST_VERTEX_COUNT = 64;
  private static final int INITIAL_TRIAL_COUNT = 6;
  private static final double MIN_SHRINK_RATIO = 0.95;

  private final Bisection.LoadRange range;
  private final SplittableRandom random;

  MultilevelBisector(Bisection.LoadRange range, long seed) {
    this.range = range;
    random = new SplittableRandom(seed);
  }

  /** Returns the best of {@code trialCount} new bisections. */
  Bisection createBisection(LocalGraph graph, int trialCount) {
    Bisection best = null;
    for (int trial = 0; trial < trialCount; trial++) {
      best = selectBetter(best, runCycle(graph, null, range));
    }
    return Objects.requireNonNull(best);
  }

  /** Returns a bisection that is no worse than {@code sides}; contraction keeps the sides apart. */
  Bisection improveBisection(LocalGraph graph, byte[] sides) {
    return selectBetter(new Bisection(graph, range, sides), runCycle(graph, sides, range));
  }

  private static Bisection selectBetter(@Nullable Bisection best, Bisection candidate) {
    return best == null || !best.isBetterThan(candidate) ? candidate : best;
  }

  private Bisection runCycle(
      LocalGraph graph, byte @Nullable [] sides, Bisection.LoadRange levelRange) {
    int vertexCount = graph.getVertexCount();
    int[] clusters = new int[vertexCount];
    int clusterCount =
        vertexCount <= COARSEST_VERTEX_COUNT ? vertexCount : findClusters(graph, sides, clusters);
    if (clusterCount >= MIN_SHRINK_RATIO * vertexCount) {
      return sides == null
          ? growBisection(graph, levelRange)
          : new Bisection(graph, levelRange, sides.clone()).refine(random);
    }
    LocalGraph coarse = graph.contractClusters(clusters, clusterCount);
    byte[] coarseSides = null;
    if (sides != null) {
      coarseSides = new byte[clusterCount];
      for (int vertex = 0; vertex < vertexCount; vertex++) {
        coarseSides[clusters[vertex]] = sides[vertex];
      }
    }
    // A range narrower than a coarse vertex would trade the cut for a balance that finer levels
    // fix.
    long tolerance =
        Math.max(0, coarse.sumLoads() / clusterCount - (range.max() - range.min()) / 2);
    Bisection.LoadRange coarseRange =
        new Bisection.LoadRange(range.min() - tolerance, range.max() + tolerance);
    coarseSides = runCycle(coarse, coarseSides, coarseRange).getSides();
    byte[] projected = new byte[vertexCount];
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      projected[vertex] = coarseSides[clusters[vertex]];
    }
    return new Bisection(graph, levelRange, projected).refine(random);
  }

  /** Starts side 0 from one vertex; restoring the balance then grows it greedily. */
  private Bisection growBisection(LocalGraph graph, Bisection.LoadRange levelRange) {
    Bisection best = null;
    for (int trial = 0; trial < INITIAL_TRIAL_COUNT; trial++) {
      byte[] sides = new byte[graph.getVertexCount()];
      Arrays.fill(sides, (byte) 1);
      sides[random.nextInt(sides.length)] = 0;
      best = selectBetter(best, new Bisection(graph, levelRange, sides).refine(random));
    }
    return Objects.requireNonNull(best);
  }

  /**
   * Joins each vertex that is still alone to the cluster of its best-rated neighbor, and vertices
   * without arcs to each other. Returns the number of clusters.
   */
  private int findClusters(LocalGraph graph, byte @Nullable [] sides, int[] clusters) {
    long[] loads = graph.loads();
    long loadLimit = 2 * graph.sumLoads() / COARSEST_VERTEX_COUNT;
    long[] clusterLoads = loads.clone();
    int[] leaders = new int[clusters.length];
    Arrays.fill(leaders, -1);
    int[] isolatedOfSide = {-1, -1};
    int start = random.nextInt(clusters.length);
    for (int step = 0; step < clusters.length; step++) {
      int vertex = start + step - (start + step < clusters.length ? 0 : clusters.length);
      if (leaders[vertex] >= 0) {
        continue;
      }
      int best = selectLeader(graph, sides, vertex, leaders, clusterLoads, loadLimit);
      if (graph.offsets()[vertex] == graph.offsets()[vertex + 1]) {
        int side = sides == null ? 0 : sides[vertex];
        int previous = isolatedOfSide[side];
        best = previous >= 0 && loads[previous] + loads[vertex] <= loadLimit ? previous : vertex;
        isolatedOfSide[side] = best == vertex ? vertex : -1;
      }
      leaders[vertex] = best;
      leaders[best] = best;
      clusterLoads[best] += best == vertex ? 0 : loads[vertex];
    }
    int clusterCount = 0;
    for (int vertex = 0; vertex < clusters.length; vertex++) {
      clusters[vertex] = leaders[vertex] == vertex ? clusterCount++ : 0;
    }
    for (int vertex = 0; vertex < clusters.length; vertex++) {
      clusters[vertex] = clusters[leaders[vertex]];
    }
    return clusterCount;
  }

  /** Returns the leader of the adjacent cluster with the best weight² / load, or {@code vertex}. */
  private int selectLeader(
      LocalGraph graph,
      byte @Nullable [] sides,
      int vertex,
      int[] leaders,
      long[] clusterLoads,
      long loadLimit) {
    int best = vertex;
    float bestRating = 0;
    int noise = random.nextInt();
    for (int arc = graph.offsets()[vertex]; arc < graph.offsets()[vertex + 1]; arc++) {
      int neighbor = graph.targets()[arc];
      int leader = leaders[neighbor] < 0 ? neighbor : leaders[neighbor];
      float weight = graph.weights()[arc];
      noise = noise * 1_664_525 + 1_013_904_223;
      float rating = weight * weight * (1024 + (noise >>> 24)) / (clusterLoads[leader] + 1);
      if (rating > bestRating
          && clusterLoads[leader] + clusterLoads[vertex] <= loadLimit
          && (sides == null || sides[neighbor] == sides[vertex])) {
        best = leader;
        bestRating = rating;
      }
    }
    return best;
  }
}
