package io.deltaspan.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An export cut into pieces, which clients fetch in parallel and again after a failure. Each piece
 * is a whole CSV or Parquet file, and the export has their rows in order. There is at least one.
 *
 * @param export the request for every piece; {@code vertexIndexes} replace its targets
 * @param cells the cells that the export needs, in order
 * @param pieceSizeBytes an estimate of the largest piece or batch
 * @param notes warnings about text ids that CSV or its readers change
 */
public record ExportPlan(
    ExportRequest export, List<CellPieces> cells, long pieceSizeBytes, List<String> notes) {
  /**
   * The pieces of one cell. Any node serves them; those at {@code httpAddresses} do so soonest.
   *
   * @param batch consecutive cells with the same number can be fetched in one request, which is far
   *     faster. Only a table has batches
   * @param block the pairs of the pieces, if rows depend on other cells; a cell may have several
   */
  public record CellPieces(
      int cell,
      int pieceCount,
      int @Nullable [] vertexIndexes,
      List<String> httpAddresses,
      @Nullable Integer batch,
      @Nullable PairBlock block) {
    public CellPieces(
        int cell,
        int pieceCount,
        int @Nullable [] vertexIndexes,
        List<String> httpAddresses,
        @Nullable Integer batch) {
      this(cell, pieceCount, vertexIndexes, httpAddresses, batch, null);
    }
  }

  /** Counts the elements of {@link #streamPieces}. */
  public long countPieces() {
    return groupCells().stream()
        .mapToLong(group -> group.getFirst().batch == null ? group.getFirst().pieceCount : 1)
        .sum();
  }

  /** Returns the requests for the whole export, with one for each batch. */
  public Stream<ExportPiece> streamPieces() {
    return groupCells().stream().flatMap(this::streamPieces);
  }

  private Stream<ExportPiece> streamPieces(List<CellPieces> group) {
    CellPieces first = group.getFirst();
    if (first.batch == null) {
      return IntStream.range(0, first.pieceCount)
          .mapToObj(
              index ->
                  new ExportPiece(
                      export, first.cell, index, first.vertexIndexes, null, first.block));
    }
    List<ExportPiece.CellTargets> batch =
        group.stream()
            .map(
                cell ->
                    new ExportPiece.CellTargets(
                        cell.cell, Objects.requireNonNull(cell.vertexIndexes)))
            .toList();
    return Stream.of(ExportPiece.forBatch(export, batch));
  }

  private List<List<CellPieces>> groupCells() {
    List<List<CellPieces>> groups = new ArrayList<>();
    Integer previousBatch = null;
    for (CellPieces cell : cells) {
      if (cell.batch == null || !cell.batch.equals(previousBatch)) {
        groups.add(new ArrayList<>());
      }
      groups.getLast().add(cell);
      previousBatch = cell.batch;
    }
    return groups;
  }
}
