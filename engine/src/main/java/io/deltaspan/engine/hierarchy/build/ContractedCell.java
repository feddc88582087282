package io.deltaspan.engine.hierarchy.build;

/**
 * A cell after contraction, in local indexes. The core edges are the remaining edges and shortcuts,
 * cut edges and hub edges included: once each if undirected, without loops or parallel edges, and
 * sorted by weight. A weight may be {@code WeightFormat.OVERFLOW}.
 *
 * @param order the contracted interior vertices, first contracted first
 * @param outArcs the same object as {@code inArcs} if the graph is undirected
 */
public record ContractedCell(
    int[] order,
    Arcs inArcs,
    Arcs outArcs,
    int[] coreSources,
    int[] coreTargets,
    long[] coreWeights) {}
