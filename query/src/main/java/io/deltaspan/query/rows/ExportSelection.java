package io.deltaspan.query.rows;

import io.deltaspan.api.ExportPiece;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.query.UserValues;
import io.deltaspan.query.result.DistanceResult;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.query.routes.VertexLabels;
import io.deltaspan.tables.CsvIdNote;
import io.deltaspan.tables.TableFormat;
import io.deltaspan.tables.rows.EndpointColumns;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A validated export.
 *
 * @param sourceIndexes ascending; empty for a forest
 * @param maxDistance {@link #NO_LIMIT} if the request has none
 * @param weightBytes bounds the length of a weight as text
 */
public record ExportSelection(
    ResultCatalog.Result result,
    TableFormat format,
    boolean verbatimIds,
    int[] sourceIndexes,
    long maxDistance,
    boolean nearest,
    boolean omitsUnreached,
    boolean hasGeometry,
    int weightBytes) {

  static final long NO_LIMIT = WeightFormat.OVERFLOW;

  /** The longest 64-bit integer, and the longest double of ordinary magnitude, as text. */
  public static final int MAX_NUMBER_BYTES = 20;

  /** A line between two points, with the rest of its feature in GeoJSON. */
  static final int GEOMETRY_BYTES = 128;

  private static final int SWEEP_BYTES = 16 << 20;

  static ExportSelection parse(ResultCatalog.Result result, ExportRequest request) {
    boolean hasGeometry = Boolean.TRUE.equals(request.geometry());
    TableFormat format = VertexLabels.parseFormat(result, request.format(), hasGeometry);
    boolean verbatimIds = Boolean.TRUE.equals(request.verbatimIds());
    boolean nearest = Boolean.TRUE.equals(request.nearest());
    if (request.sources() != null && request.sources().isEmpty()) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT, "sources is empty; omit it to export all sources of the job");
    }
    requireValid(
        request.snapshotId() == null
            && request.edgesOnly() == null
            && request.firstVertexRowId() == null
            && request.fixedPoint() == null,
        "snapshot_id and edges_only belong to the export of a snapshot, not to that of a job");
    int[] sourceIndexes =
        result.distances() != null || request.needsDistances()
            ? result.requireDistances().findSourceIndexes(request.sources())
            : new int[0];

    return new ExportSelection(
        result,
        format,
        verbatimIds,
        sourceIndexes,
        parseLimit(result, request),
        nearest,
        Boolean.TRUE.equals(request.omitUnreached()),
        hasGeometry,
        result.weightLength().boundBytes(format));
  }

  private static long parseLimit(ResultCatalog.Result result, ExportRequest request) {
    return request.maxDistance() == null
        ? NO_LIMIT
        : UserValues.parseDistance(
            "max_distance", request.maxDistance(), result.layout().weightFormat());
  }

  /** Returns this selection for {@code base}, with those of the selected sources that it has. */
  ExportSelection applyToBase(ResultCatalog.Result base, ExportRequest request) {
    DistanceResult distances = base.requireDistances();
    List<String> sources = request.sources();
    return new ExportSelection(
        base,
        format,
        verbatimIds,
        sources == null
            ? distances.findSourceIndexes(null)
            : sources.stream()
                .mapToInt(distances::findSourceIndex)
                .filter(index -> index >= 0)
                .sorted()
                .distinct()
                .toArray(),
        parseLimit(base, request),
        nearest,
        omitsUnreached,
        false,
        base.weightLength().boundBytes(format));
  }

  /** Also checks the cells and vertices of {@code split}, which a client has sent. */
  static ExportSelection parseSplit(ResultCatalog.Result result, ExportPiece split) {
    requireValid(split.export() != null, "a piece needs the plan's export");
    requireValid(split.export().targets() == null, "a piece takes vertex_indexes, not targets");
    requireValid(
        !needsPairBlocks(result, split.export()), "the piece needs the block of the plan's cell");
    if (split.batch() == null) {
      checkCell(result, split.cell(), split.vertexIndexes());
    } else {
      requireValid(
          !split.batch().isEmpty() && split.batch().size() <= result.layout().countCells(),
          "a batch has from one to all of the snapshot's cells");
      for (ExportPiece.CellTargets cell : split.batch()) {
        requireValid(cell.vertexIndexes() != null, "each cell of a batch needs vertex_indexes");
        checkCell(result, cell.cell(), cell.vertexIndexes());
      }
    }
    return parse(result, split.export());
  }

  /** Returns whether {@link PairExporter} serves the request. */
  static boolean needsPairBlocks(ResultCatalog.Result result, ExportRequest request) {
    return request.needsPairBlocks()
        || (Boolean.TRUE.equals(request.geometry()) && result.distances() != null);
  }

  private static void checkCell(ResultCatalog.Result result, int cell, int @Nullable [] targets) {
    requireValid(
        cell >= 0 && cell < result.layout().countCells(), "the snapshot has no cell " + cell);
    if (targets != null) {
      int ownedCount = result.layout().cellVertexCounts()[cell];
      requireValid(result.distances() != null, "a forest has no targets");
      requireValid(
          targets.length <= ownedCount
              && Arrays.stream(targets).allMatch(index -> index >= 0 && index < ownedCount),
          "vertex_indexes must be those of the plan's cell " + cell);
    }
  }

  public static void requireValid(boolean condition, String message) {
    if (!condition) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, message);
    }
  }

  /** Returns an example of each kind of id, among the selected sources, that CSV changes. */
  Map<CsvIdNote, String> findSourceNotes() {
    Map<CsvIdNote, String> examples = new EnumMap<>(CsvIdNote.class);
    List<String> names = result.requireDistances().getSpec().sourceNames();
    for (int source : sourceIndexes) {
      CsvIdNote.recordExample(examples, names.get(source), verbatimIds);
    }
    return examples;
  }

  int findMaxSourceBytes() {
    return Arrays.stream(sourceIndexes).map(this::getSourceBytes).max().orElse(0);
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
        + (weights.float64() ? Math.max(length, weightBytes) : length + weights.decimalCount() + 1);
  }

  /** Bounds the rows of distances in all splits of the cell or batch that {@code split} names. */
  long countRows(ExportPiece split) {
    long vertexCount;
    if (split.batch() != null) {
      vertexCount = split.batch().stream().mapToLong(cell -> cell.vertexIndexes().length).sum();
    } else if (split.vertexIndexes() != null) {
      vertexCount = split.vertexIndexes().length;
    } else {
      vertexCount = result.layout().cellVertexCounts()[split.cell()];
    }
    return vertexCount * (nearest ? 1 : sourceIndexes.length);
  }

  /** Bounds an encoded split or batch without reading its ids. */
  long estimateSplitBytes(ExportPiece split) {
    if (result.distances() == null) {
      return estimateSplitBytes(SplitPlanner.MAX_SPLIT_BYTES);
    }
    int idBytes = result.names() == null ? MAX_NUMBER_BYTES : EndpointColumns.MAX_NAME_BYTES;
    return estimateSplitBytes(countRows(split) * (2 * idBytes + getDistanceBytes()));
  }

  /** An encoder holds its split in a growing buffer and then copies it; the sweeps need rows. */
  long estimateTaskBytes(ExportPiece split) {
    return estimateSplitBytes(split) * 5 / 2 + SWEEP_BYTES;
  }

  /** Returns the memory of an encoded split whose rows take at most {@code csvBytes} as CSV. */
  long estimateSplitBytes(long csvBytes) {
    boolean isBinary = format == TableFormat.PARQUET && result.names() == null;
    return 1024 + Math.min(csvBytes, SplitPlanner.MAX_SPLIT_BYTES) / (isBinary ? 2 : 1);
  }
}
