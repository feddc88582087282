package io.deltaspan.api;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import org.jspecify.annotations.Nullable;

/**
 * Names one piece of an {@link ExportPlan}, with the plan's values.
 *
 * @param index from 0 to the cell's piece count, exclusive
 */
public record ExportPiece(
    ExportRequest export,
    int cell,
    int index,
    @JsonSetter(contentNulls = Nulls.FAIL) int @Nullable [] vertexIndexes) {}
