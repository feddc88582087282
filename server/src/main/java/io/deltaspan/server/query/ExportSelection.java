package io.deltaspan.server.query;

import io.deltaspan.api.ExportPiece;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.tables.TableFormat;
import io.deltaspan.tables.edges.EndpointColumns;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A validated export.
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

  /** The longest 64-bit integer, and the longest double of ordinary magnitude, as text. */
  static final int MAX_NUMBER_BYTES = 20;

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

  int getSourceBytes(int source) {
    String name = result.requireDistances().getSpec().sourceNames().get(source);
    return name.getBytes(StandardCharsets.UTF_8).length;
  }

  /** Returns the length of a row's distance and separators as CSV. */
  int getDistanceBytes() {
    WeightFormat weights = result.layout().weightFormat();
    int length = weights.format(result.requireDistances().getMaxDistance()).length();
    return 3
        + (weights.float64()
            ? Math.max(length, MAX_NUMBER_BYTES)
            : length + weights.decimalCount() + 1);
  }

  /** Bounds the CSV of a cell's selected vertices without reading their ids. */
  long computeCellBound(ExportPiece piece) {
    if (result.distances() == null) {
      return Integer.MAX_VALUE;
    }
    int[] targets = piece.vertexIndexes();
    int vertexCount =
        targets == null ? result.layout().cellVertexCounts()[piece.cell()] : targets.length;
    int idBytes = result.names() == null ? MAX_NUMBER_BYTES : EndpointColumns.MAX_NAME_BYTES;
    return (long) vertexCount
        * (nearest ? 1 : sourceIndexes.length)
        * (2 * idBytes + getDistanceBytes());
  }

  /** Returns the memory of an encoded piece whose rows take at most {@code csvBytes} as CSV. */
  long estimatePieceBytes(long csvBytes) {
    boolean isBinary = format == TableFormat.PARQUET && result.names() == null;
    return 1024 + Math.min(csvBytes, PieceCuts.MAX_PIECE_BYTES) / (isBinary ? 2 : 1);
  }
}
