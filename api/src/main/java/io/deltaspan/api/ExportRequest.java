package io.deltaspan.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects rows of a result.
 *
 * @param cell restricts the export to one cell. An export is the concatenation of its cells'
 *     exports in cell order, with the header in cell 0 only, so that clients can fetch cells in
 *     parallel and repeat one after a failure
 */
public record ExportRequest(
    @Nullable List<String> sources,
    @Nullable List<String> targets,
    @Nullable String maxDistance,
    @Nullable Integer cell) {}
