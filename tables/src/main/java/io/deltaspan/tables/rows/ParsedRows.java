package io.deltaspan.tables.rows;

import org.jspecify.annotations.Nullable;

/**
 * The rows of one chunk, with encoded weights. The weight of an arc that does not exist is {@link
 * EdgeBatch#NO_ARC}; a row may lack both arcs.
 *
 * @param reverseWeights null if the file has neither a reverse_weight nor a direction column
 * @param directionMasks the mask of each row's direction; empty without a direction column
 */
public record ParsedRows(
    long[] sources,
    long[] targets,
    long[] weights,
    long @Nullable [] reverseWeights,
    long[] edgeIds,
    long[] directionMasks) {}
