package io.deltaspan.engine.hierarchy.build;

/**
 * A cell after contraction, in local indexes. The core edges are the remaining edges and shortcuts,
 * cut edges and hub edges included: once each if undirected, without loops or parallel edges. A
 * weight may be {@code WeightFormat.OVERFLOW}.
 *
 * @param order the contracted interior vertices, first contracted first
 * @param outArcs the same object as {@code inArcs} if the graph is undirected
 * @param wordCount the words of each weight, in the arcs and in the core
 */
public record ContractedCell(
    int[] order,
    Arcs inArcs,
    Arcs outArcs,
    int[] coreSources,
    int[] coreTargets,
    long[] coreWeights,
    int wordCount) {}
