package io.deltaspan.server.query;

import io.deltaspan.api.ExportRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.formats.TableFormat;
import io.deltaspan.graph.WeightFormat;
import java.util.Arrays;

/**
 * A validated export, and how it is cut into pieces. The cuts depend only on the result and the
 * request, since they are the row groups of a Parquet file.
 *
 * @param sourceIndexes ascending; empty for a forest
 * @param maxDistance {@link #NO_LIMIT} if the request has none
 */
record ExportSelection(
    ResultCatalog.Result result,
    TableFormat format,
    boolean verbatimIds,
    int[] sourceIndexes,
    long maxDistance,
    boolean nearest) {

  static final long NO_LIMIT = WeightFormat.OVERFLOW;

  /** A piece has at most this many rows, unless one source has more in the cell. */
  private static final int PIECE_ROW_COUNT = 1 << 20;

  private static final int MAX_PIECE_SOURCE_COUNT = 512;
  private static final int CSV_BYTES_PER_ROW = 32;
  private static final int PARQUET_BYTES_PER_ROW = 10;

  static ExportSelection parse(ResultCatalog.Result result, ExportRequest request) {
    TableFormat format = TableFormat.parse(request.format());
    boolean verbatimIds = Boolean.TRUE.equals(request.verbatimIds());
    boolean nearest = Boolean.TRUE.equals(request.nearest());
    boolean filtered =
        (request.sources() != null && !request.sources().isEmpty())
            || request.targets() != null
            || request.maxDistance() != null
            || nearest;
    int[] sourceIndexes =
        result.distances() != null || filtered
            ? result.requireDistances().findSourceIndexes(request.sources())
            : new int[0];
    long maxDistance =
        request.maxDistance() == null
            ? NO_LIMIT
            : UserValues.parseDistance(
                "max_distance", request.maxDistance(), result.layout().weightFormat());
    return new ExportSelection(result, format, verbatimIds, sourceIndexes, maxDistance, nearest);
  }

  /** Returns the sources that have a vertex within the limit in the cell, without decoding it. */
  int[] selectSourcesInRange(int cellIndex) {
    return maxDistance == NO_LIMIT
        ? sourceIndexes
        : Arrays.stream(sourceIndexes)
            .filter(
                source -> result.requireDistances().readMinimum(cellIndex, source) <= maxDistance)
            .toArray();
  }

  /** Returns the pieces of a cell that has rows for so many sources and vertices. */
  int countPieces(int sourceCount, int vertexCount) {
    return result.distances() == null
        ? 1
        : Math.ceilDiv(sourceCount, getPieceSourceCount(vertexCount));
  }

  /** Returns the sources of one piece among the cell's {@code sources}. */
  int[] selectPieceSources(int[] sources, int vertexCount, int pieceIndex) {
    if (pieceIndex < 0 || pieceIndex >= Math.max(1, countPieces(sources.length, vertexCount))) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT, "the cell has no piece with index " + pieceIndex);
    }
    int start = pieceIndex * getPieceSourceCount(vertexCount);
    return Arrays.copyOfRange(
        sources, start, start + Math.min(sources.length - start, getPieceSourceCount(vertexCount)));
  }

  long estimatePieceBytes(int vertexCount) {
    int sourceCount =
        nearest ? 1 : Math.clamp(sourceIndexes.length, 1, getPieceSourceCount(vertexCount));
    int bytesPerRow = format == TableFormat.CSV ? CSV_BYTES_PER_ROW : PARQUET_BYTES_PER_ROW;
    return 1024 + (long) sourceCount * vertexCount * bytesPerRow * (result.names() == null ? 1 : 2);
  }

  private int getPieceSourceCount(int vertexCount) {
    return nearest
        ? Integer.MAX_VALUE
        : Math.clamp(PIECE_ROW_COUNT / Math.max(1, vertexCount), 1, MAX_PIECE_SOURCE_COUNT);
  }
}
