package io.deltaspan.api;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An export cut into pieces, which clients fetch in parallel and again after a failure. Each piece
 * is a whole CSV or Parquet file, and the export has their rows in order. There is at least one.
 *
 * @param export the request for every piece; {@code vertexIndexes} replace its targets
 * @param cells the cells that the export needs, in order
 * @param pieceSizeBytes an estimate of the largest piece
 * @param notes warnings about text ids that CSV or its readers change
 */
public record ExportPlan(
    ExportRequest export, List<CellPieces> cells, long pieceSizeBytes, List<String> notes) {
  /**
   * The pieces of one cell. Any node serves them; those at {@code httpAddresses} do so from local
   * disk.
   */
  public record CellPieces(
      int cell, int pieceCount, int @Nullable [] vertexIndexes, List<String> httpAddresses) {}

  public long countPieces() {
    return cells.stream().mapToLong(CellPieces::pieceCount).sum();
  }

  public Stream<ExportPiece> streamPieces() {
    return cells.stream()
        .flatMap(
            cell ->
                IntStream.range(0, cell.pieceCount)
                    .mapToObj(
                        index -> new ExportPiece(export, cell.cell, index, cell.vertexIndexes)));
  }
}
