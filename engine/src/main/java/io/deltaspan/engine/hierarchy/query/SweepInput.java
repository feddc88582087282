package io.deltaspan.engine.hierarchy.query;

/**
 * What determines all distances of one source in one cell.
 *
 * @param coreDistances final distances by core index, mirrors included; may be longer
 * @param upwardSearch empty unless the source starts in this cell
 */
record SweepInput(long[] coreDistances, UpwardSearch upwardSearch) {}
