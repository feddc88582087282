package io.deltaspan.api;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Names one piece of an {@link ExportPlan}, or all pieces of a batch of its cells, with the plan's
 * values.
 *
 * @param index from 0 to the cell's piece count, exclusive
 * @param batch replaces {@code cell}, {@code index} and {@code vertexIndexes}
 * @param block that of the plan's cell, if it has one
 */
public record ExportPiece(
    ExportRequest export,
    int cell,
    int index,
    @JsonSetter(contentNulls = Nulls.FAIL) int @Nullable [] vertexIndexes,
    @Nullable List<CellTargets> batch,
    @Nullable PairBlock block) {
  /** The targets of a table in one cell. */
  public record CellTargets(int cell, @JsonSetter(contentNulls = Nulls.FAIL) int[] vertexIndexes) {}

  public ExportPiece(ExportRequest export, int cell, int index, int @Nullable [] vertexIndexes) {
    this(export, cell, index, vertexIndexes, null, null);
  }

  public ExportPiece withExport(ExportRequest newExport) {
    return new ExportPiece(newExport, cell, index, vertexIndexes, batch, block);
  }

  /** {@code batch} is not empty. */
  public static ExportPiece forBatch(ExportRequest export, List<CellTargets> batch) {
    return new ExportPiece(export, batch.getFirst().cell(), 0, null, batch, null);
  }
}
