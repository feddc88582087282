package io.deltaspan.engine.index.contraction;

/**
 * Limits of a cell's contraction. They affect its time and the size of the core, never a distance.
 *
 * @param maxDegree a vertex with more in-arcs or more out-arcs is not contracted
 * @param maxEdgeGrowth a vertex is not contracted if that adds more edges than this, net
 * @param settleLimit the most vertices that one witness search settles
 */
public record ContractionOptions(int maxDegree, int maxEdgeGrowth, int settleLimit) {
  public static final ContractionOptions DEFAULT = new ContractionOptions(48, 2, 64);
}
