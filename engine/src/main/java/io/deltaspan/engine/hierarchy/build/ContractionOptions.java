package io.deltaspan.engine.hierarchy.build;

/**
 * Limits of a cell's contraction. They affect its time and the size of the core, never a distance.
 *
 * @param maxDegree a vertex with more in-arcs or more out-arcs is not contracted
 * @param maxEdgeGrowth a vertex is not contracted if that adds more edges than this, net
 * @param sweepCount the Bellman-Ford sweeps over each region; more of them find more witnesses
 */
public record ContractionOptions(int maxDegree, int maxEdgeGrowth, int sweepCount) {
  public static final ContractionOptions DEFAULT = new ContractionOptions(48, 10, 3);
}
