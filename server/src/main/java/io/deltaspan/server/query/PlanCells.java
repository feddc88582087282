package io.deltaspan.server.query;

import io.deltaspan.api.ExportPiece;
import io.deltaspan.api.ExportPlan;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.tables.TableFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The numbers by which a client's plan names cells. Release 0.1.0 cut cells into other pieces, so a
 * download that spans the upgrade would get other rows. For that release's jobs, the numbers
 * therefore have an offset that its plans lack; its clients send no other field back unchanged. So
 * do those of an export for which {@link WeightLength#changesCuts}.
 */
record PlanCells(int offset) {
  private static final int CHANGED_CUTS_OFFSET = 1_000_000_000;

  static PlanCells forResult(ResultCatalog.Result result, @Nullable ExportRequest export) {
    return result.job().status().requestDigest() == 0
        ? new PlanCells(CHANGED_CUTS_OFFSET)
        : forWeights(result.weightLength(), export);
  }

  static PlanCells forWeights(WeightLength length, @Nullable ExportRequest export) {
    boolean changesCuts = export != null && length.changesCuts(TableFormat.parse(export.format()));
    return new PlanCells(changesCuts ? CHANGED_CUTS_OFFSET : 0);
  }

  ExportPlan encodePlan(ExportPlan plan) {
    List<ExportPlan.CellPieces> cells =
        plan.cells().stream()
            .map(
                cell ->
                    new ExportPlan.CellPieces(
                        cell.cell() + offset,
                        cell.pieceCount(),
                        cell.vertexIndexes(),
                        cell.httpAddresses(),
                        cell.batch()))
            .toList();
    return new ExportPlan(plan.export(), cells, plan.pieceSizeBytes(), plan.notes());
  }

  ExportPiece decodePiece(ExportPiece piece) {
    if (offset == 0) {
      return piece;
    }
    List<ExportPiece.CellTargets> batch = piece.batch();
    return batch == null || batch.isEmpty()
        ? new ExportPiece(
            piece.export(), decodeCell(piece.cell()), piece.index(), piece.vertexIndexes(), batch)
        : ExportPiece.forBatch(
            piece.export(),
            batch.stream()
                .map(
                    cell ->
                        new ExportPiece.CellTargets(decodeCell(cell.cell()), cell.vertexIndexes()))
                .toList());
  }

  private int decodeCell(int number) {
    if (number < offset) {
      throw new DeltaspanException(
          ErrorCode.CONFLICT,
          "the export was planned before the cluster's upgrade; run the export again");
    }
    return number - offset;
  }
}
