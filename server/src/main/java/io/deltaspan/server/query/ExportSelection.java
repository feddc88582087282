package io.deltaspan.server.query;

import io.deltaspan.api.ExportRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.tables.TableFormat;
import java.util.Arrays;
import java.util.List;

/**
 * A validated export, and how it is cut into pieces. The cuts depend only on the result and the
 * request, since they are the row groups of a Parquet file.
 *
 * @param sourceIndexes ascending; empty for a forest
 * @param maxDistance {@link #NO_LIMIT} if the request has none
 * @param rowBytes an estimate of a row's size as CSV
 */
record ExportSelection(
    ResultCatalog.Result result,
    TableFormat format,
    boolean verbatimIds,
    int[] sourceIndexes,
    long maxDistance,
    boolean nearest,
    int rowBytes) {

  static final long NO_LIMIT = WeightFormat.OVERFLOW;

  /** A piece is about this large as CSV, unless one source's rows in the cell are larger. */
  private static final int PIECE_BYTES = 24 << 20;

  private static final int MAX_PIECE_SOURCE_COUNT = 512;
  private static final int BYTES_PER_ROW_WITHOUT_IDS = 10;
  private static final int DEFAULT_ID_LENGTH = 16;

  static ExportSelection parse(ResultCatalog.Result result, ExportRequest request) {
    TableFormat format = TableFormat.parse(request.format());
    boolean verbatimIds = Boolean.TRUE.equals(request.verbatimIds());
    boolean nearest = Boolean.TRUE.equals(request.nearest());
    if (request.sources() != null && request.sources().isEmpty()) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT, "sources is empty; omit it to export all sources of the job");
    }
    boolean filtered =
        request.sources() != null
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
    return new ExportSelection(
        result, format, verbatimIds, sourceIndexes, maxDistance, nearest, estimateRowBytes(result));
  }

  /** The job's sources are the sample of the snapshot's ids. */
  private static int estimateRowBytes(ResultCatalog.Result result) {
    DistanceResult distances = result.distances();
    List<String> sample = distances == null ? List.of() : distances.getSpec().sourceNames();
    double idLength = sample.stream().mapToInt(String::length).average().orElse(DEFAULT_ID_LENGTH);
    return BYTES_PER_ROW_WITHOUT_IDS + (int) (2 * idLength);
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

    return 1024
        + (long) sourceCount * vertexCount * rowBytes / (format == TableFormat.PARQUET ? 2 : 1);
  }

  private int getPieceSourceCount(int vertexCount) {
    return nearest
        ? Integer.MAX_VALUE
        : Math.clamp(PIECE_BYTES / rowBytes / Math.max(1, vertexCount), 1, MAX_PIECE_SOURCE_COUNT);
  }
}
