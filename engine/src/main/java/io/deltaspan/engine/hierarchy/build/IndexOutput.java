package io.deltaspan.engine.hierarchy.build;

import io.deltaspan.runtime.WorkCounters;

/**
 * The outcome of an index build.
 *
 * @param coreVertexCount vertices that were not contracted
 * @param coreArcCount arcs of the core graph, shortcuts included
 * @param useful false if no index was built, or if release 0.1.0 built one that it did not use
 */
public record IndexOutput(
    long coreVertexCount, long coreArcCount, WorkCounters counters, boolean useful) {}
