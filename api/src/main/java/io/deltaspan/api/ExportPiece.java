package io.deltaspan.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Names one piece of an {@link ExportPlan}, with the plan's values.
 *
 * @param index from 0 to the cell's piece count, exclusive
 */
public record ExportPiece(
    ExportRequest export, int cell, int index, @Nullable List<Integer> vertexIndexes) {}
