package io.deltaspan.server.query;

import io.deltaspan.api.ExportPiece;
import io.deltaspan.api.ExportPlan;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.JobRecord;
import java.util.List;

/**
 * The numbers by which a client's plan names cells. Release 0.1.0 cut cells into other pieces, so a
 * download that spans the upgrade would get other rows. For that release's jobs, the numbers
 * therefore have an offset that its plans lack; its clients send no other field back unchanged.
 */
record PlanCells(int offset) {
  private static final int RELEASED_JOB_OFFSET = 1_000_000_000;

  static PlanCells forJob(JobRecord job) {
    return new PlanCells(job.status().requestDigest() == 0 ? RELEASED_JOB_OFFSET : 0);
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
