package io.deltaspan.query.rows;

import static io.deltaspan.query.rows.ExportSelection.requireValid;

import io.deltaspan.api.ExportPiece;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.PairBlock;
import io.deltaspan.engine.route.RouteOptions;
import io.deltaspan.engine.route.RouteOptions.Detail;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.EdgeAttribute;
import io.deltaspan.format.snapshot.SnapshotColumns;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.query.result.DistanceResult;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.tables.TableFormat;
import io.deltaspan.tables.parquet.ParquetColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A validated export whose pieces have a {@link PairBlock}.
 *
 * @param base the same filters on the job that the rows are compared with
 * @param nearestCount 0 unless each vertex gets only its nearest sources
 * @param listsVertices whether the request has targets or pairs
 */
record PairSelection(
    ExportSelection filters,
    @Nullable ExportSelection base,
    int nearestCount,
    boolean hasRanks,
    boolean hasRoutes,
    boolean hasPredecessors,
    List<EdgeAttribute> attributes,
    boolean listsVertices) {
  private static final int MAX_PIECE_ROW_COUNT = 1 << 18;

  /** The text ids on a route are not known before it is traced. */
  private static final int MIN_NAME_BYTES = 32;

  /** The length of an integer id or a weight as text, on average. */
  private static final int NUMBER_BYTES = 12;

  static PairSelection parse(
      ResultCatalog results,
      ResultCatalog.Result result,
      ExportRequest request,
      boolean listsVertices) {
    ExportSelection filters = ExportSelection.parse(result, request);
    int sourceCount = result.requireDistances().findSourceIndexes(request.sources()).length;
    Integer count = request.nearestCount();
    boolean hasRoutes = Boolean.TRUE.equals(request.routes());
    boolean hasPredecessors = Boolean.TRUE.equals(request.predecessors());
    requireValid(count == null || count > 0, "--nearest-count must be positive, but is " + count);
    requireValid(
        count == null || (!filters.nearest() && request.base() == null),
        "--nearest-count excludes --nearest and --base");
    requireValid(!hasRoutes || !hasPredecessors, "pass only one of --routes and --predecessors");
    List<String> sumNames = Objects.requireNonNullElse(request.sum(), List.of());
    SnapshotColumns columns =
        sumNames.isEmpty() ? SnapshotColumns.NONE : LoadDetail.decode(result.snapshot()).columns();
    return new PairSelection(
        filters,
        request.base() == null
            ? null
            : ExportSelection.parse(results.loadResult(request.base()), request),
        count != null ? Math.min(count, sourceCount) : filters.nearest() ? 1 : 0,
        count != null,
        hasRoutes,
        hasPredecessors,
        sumNames.stream().map(columns::getAttribute).distinct().toList(),
        listsVertices);
  }

  /** Also checks the block of {@code split}, which a client has sent. */
  static PairSelection parseSplit(
      ResultCatalog results, ResultCatalog.Result result, ExportPiece split) {
    requireValid(split.export() != null, "a piece needs the plan's export");
    PairBlock block = split.block();
    requireValid(block != null, "the piece needs the block of the plan's cell");
    long[] addresses = Objects.requireNonNull(block).addresses();
    PairSelection selection = parse(results, result, split.export(), addresses != null);
    int[] vertexCounts = result.layout().cellVertexCounts();
    int sourceCount = result.requireDistances().getSpec().sourceAddresses().length;
    int[] sources = selection.listSources(block);
    boolean isValid =
        split.cell() >= 0
            && split.cell() < vertexCounts.length
            && Arrays.stream(sources).allMatch(source -> source >= 0 && source < sourceCount)
            && (selection.nearestCount == 0 || block.sourceIndexes() == null)
            && (!block.zipped() || (addresses != null && addresses.length == sources.length))
            && (addresses == null
                || Arrays.stream(addresses).allMatch(address -> hasVertex(vertexCounts, address)))
            && block.piecePairCount() > 0
            && split.index() >= 0
            && split.index() < selection.countPieces(split.cell(), block);
    requireValid(isValid, "the piece is not one of the plan");
    long start = selection.findCut(split.cell(), block, split.index());
    long end = selection.findCut(split.cell(), block, split.index() + 1);
    requireValid(
        start >= 0
            && start <= end
            && end <= selection.countPairs(split.cell(), block)
            && end - start <= selection.getMaxPairCount(),
        "the piece is not one of the plan");
    return selection;
  }

  /** Returns whether a snapshot with {@code vertexCounts} in its cells has {@code address}. */
  static boolean hasVertex(int[] vertexCounts, long address) {
    int cell = VertexAddress.getCellIndex(address);
    return cell >= 0
        && cell < vertexCounts.length
        && Integer.compareUnsigned(VertexAddress.getLocalIndex(address), vertexCounts[cell]) < 0;
  }

  ResultCatalog.Result getResult() {
    return filters.result();
  }

  /** Returns for each source of the job its index among those of the base, or -1. */
  int[] mapSourcesToBase() {
    DistanceResult baseDistances = Objects.requireNonNull(base).result().requireDistances();
    return PairTable.listSourceNames(filters).stream()
        .mapToInt(baseDistances::findSourceIndex)
        .toArray();
  }

  int[] listSources(PairBlock block) {
    return Objects.requireNonNullElse(block.sourceIndexes(), filters.sourceIndexes());
  }

  int countVertices(int cell, PairBlock block) {
    long[] addresses = block.addresses();
    return addresses == null ? getResult().layout().cellVertexCounts()[cell] : addresses.length;
  }

  long countPairs(int cell, PairBlock block) {
    boolean isProduct = nearestCount == 0 && !block.zipped();
    return (long) countVertices(cell, block) * (isProduct ? listSources(block).length : 1);
  }

  /** A block without pairs has an empty piece. */
  int countPieces(int cell, PairBlock block) {
    long[] cuts = block.cuts();
    return cuts != null
        ? cuts.length - 1
        : Math.max(
            1, Math.toIntExact(Math.ceilDiv(countPairs(cell, block), block.piecePairCount())));
  }

  /** Returns the first pair of the piece with {@code index}. */
  long findCut(int cell, PairBlock block, int index) {
    long[] cuts = block.cuts();
    return cuts != null
        ? cuts[index]
        : Math.min(countPairs(cell, block), (long) index * block.piecePairCount());
  }

  /** Returns whether a pair without a distance gets a row. */
  boolean keepsUnreached() {
    return !filters.omitsUnreached() && (listsVertices || base != null);
  }

  /** Returns null if the rows need no routes. */
  @Nullable RouteOptions findRouteOptions() {
    boolean hasSums = !attributes.isEmpty();
    Detail detail =
        hasRoutes || (hasPredecessors && hasSums)
            ? Detail.ALL_ARCS
            : hasPredecessors ? Detail.LAST_ARC : hasSums ? Detail.SUMS : null;
    return detail == null ? null : new RouteOptions(detail, attributes, false);
  }

  List<ParquetColumn> listColumns() {
    boolean text = getResult().names() != null;
    boolean isOptional = keepsUnreached();
    List<ParquetColumn> columns = new ArrayList<>();
    boolean hasOptionalSource = isOptional && nearestCount > 0;
    boolean isSwapped = hasRoutes && getResult().isInbound();
    columns.add(
        ParquetColumn.forIds(
            hasRoutes ? "route_source" : "source", text, hasOptionalSource && !isSwapped));
    columns.add(
        ParquetColumn.forIds(
            hasRoutes ? "route_target" : "vertex", text, hasOptionalSource && isSwapped));
    if (hasRoutes) {
      columns.add(ParquetColumn.forIds("sequence", false, isOptional));
      columns.add(ParquetColumn.forIds("edge_id", false, isOptional));
      columns.add(ParquetColumn.forIds("source", text, isOptional));
      columns.add(ParquetColumn.forIds("target", text, isOptional));
      columns.add(describeDistances("weight", getResult(), isOptional));
    } else if (base != null) {
      columns.add(describeDistances("base_distance", base.result(), true));
    }
    columns.add(describeDistances("distance", getResult(), isOptional));
    if (hasRanks) {
      columns.add(ParquetColumn.forIds("rank", false, isOptional));
    }
    if (hasBaseSources()) {
      columns.add(ParquetColumn.forIds("base_source", text, true));
    }
    if (hasPredecessors) {
      columns.add(ParquetColumn.forIds("predecessor", text, true));
      columns.add(ParquetColumn.forIds("edge_id", false, true));
    }
    for (EdgeAttribute attribute : attributes) {
      String name = attribute.name();
      while (hasColumn(columns, name) || name.equalsIgnoreCase("geometry")) {
        name += "_sum";
      }
      long edgeCount = getResult().layout().vertexCount();
      long maxSum = Math.min(attribute.maxValue(), WeightFormat.OVERFLOW / edgeCount) * edgeCount;
      columns.add(ParquetColumn.forWeights(name, attribute.format(), maxSum, isOptional));
    }
    if (filters.hasGeometry()) {
      columns.add(ParquetColumn.forGeometry(hasRoutes || hasPredecessors));
    }
    return columns;
  }

  boolean hasBaseSources() {
    return base != null && nearestCount > 0 && !hasRoutes;
  }

  private static boolean hasColumn(List<ParquetColumn> columns, String name) {
    return columns.stream().anyMatch(column -> column.name().equalsIgnoreCase(name));
  }

  private static ParquetColumn describeDistances(
      String name, ResultCatalog.Result result, boolean nullable) {
    return ParquetColumn.forWeights(
        name, result.layout().weightFormat(), result.requireDistances().getMaxDistance(), nullable);
  }

  /** Estimates the length of a row as text, from the request and the result alone. */
  int estimateRowBytes() {
    int nameBytes = Math.max(MIN_NAME_BYTES, filters.findMaxSourceBytes());
    return listColumns().stream()
        .mapToInt(
            column ->
                (filters.format() == TableFormat.GEOJSON ? column.name().length() + 4 : 0)
                    + switch (column.type()) {
                      case INTEGER, DECIMAL -> NUMBER_BYTES;
                      case WIDE_DECIMAL, DOUBLE -> filters.weightBytes();
                      case TEXT -> nameBytes;
                      case POINT, LINE -> ExportSelection.GEOMETRY_BYTES;
                    })
        .sum();
  }

  int getMaxRowCount() {
    return Math.clamp(SplitPlanner.MAX_SPLIT_BYTES / estimateRowBytes(), 1, MAX_PIECE_ROW_COUNT);
  }

  int getMaxPairCount() {
    return Math.max(1, getMaxRowCount() / Math.max(1, nearestCount));
  }

  /** Estimates the encoded size of a piece of {@code pairCount} pairs. */
  long estimatePieceBytes(long pairCount) {
    long rowCount = hasRoutes ? getMaxRowCount() : pairCount * Math.max(1, nearestCount);
    return filters.estimateSplitBytes(rowCount * estimateRowBytes());
  }
}
