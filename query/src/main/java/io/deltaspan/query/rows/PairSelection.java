package io.deltaspan.query.rows;

import static io.deltaspan.query.rows.ExportSelection.requireValid;

import io.deltaspan.api.ExportPiece;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.PairBlock;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.engine.route.RouteOptions;
import io.deltaspan.engine.route.RouteOptions.Detail;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.EdgeAttribute;
import io.deltaspan.format.snapshot.SnapshotColumns;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.query.result.DistanceResult;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.query.result.VertexResolver;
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
 * @param maxNameBytes the length of the longest text id that a row may have
 */
record PairSelection(
    ExportSelection filters,
    @Nullable ExportSelection base,
    int nearestCount,
    boolean hasRanks,
    boolean hasRoutes,
    boolean hasPredecessors,
    List<EdgeAttribute> attributes,
    boolean listsVertices,
    int maxNameBytes) {
  private static final int MAX_PIECE_ROW_COUNT = 1 << 18;

  /** Shorter text ids give the same pieces. */
  private static final int MIN_NAME_BYTES = 32;

  /** The length of an integer id or a weight as text, on average. */
  private static final int NUMBER_BYTES = 12;

  /** A slot of a {@link PairTable} or a step of a route, with its labels and its calls. */
  private static final int BYTES_PER_SLOT = 96;

  static PairSelection parse(
      ResultCatalog results,
      VertexResolver resolver,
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
    ExportSelection base =
        request.base() == null
            ? null
            : filters.applyToBase(results.loadResult(request.base()), request);
    return new PairSelection(
        filters,
        base,
        count != null ? Math.min(count, sourceCount) : filters.nearest() ? 1 : 0,
        count != null,
        hasRoutes,
        hasPredecessors,
        sumNames.stream().map(columns::getAttribute).distinct().toList(),
        listsVertices,
        Math.max(
            resolver.findMaxNameBytes(result.snapshot()),
            base == null ? 0 : base.findMaxSourceBytes()));
  }

  /** Also checks the block of {@code split}, which a client has sent. */
  static PairSelection parseSplit(
      ResultCatalog results,
      VertexResolver resolver,
      ResultCatalog.Result result,
      ExportPiece split) {
    requireValid(split.export() != null, "a piece needs the plan's export");
    PairBlock block = split.block();
    requireValid(block != null, "the piece needs the block of the plan's cell");
    long[] addresses = Objects.requireNonNull(block).addresses();
    PairSelection selection = parse(results, resolver, result, split.export(), addresses != null);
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
            && end - start <= selection.getNominalPairCount(),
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

  long countPiecePairs(int cell, PairBlock block, int index) {
    return findCut(cell, block, index + 1) - findCut(cell, block, index);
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

  /** Estimates the length of a row as text, if no id is longer than those of the sources. */
  private int estimateNominalRowBytes() {
    return estimateRowBytes(filters.findMaxSourceBytes());
  }

  /** Estimates the length of a row as text, with the longest ids and sums that it may have. */
  int estimateRowBytes() {
    return estimateRowBytes(Math.max(filters.findMaxSourceBytes(), maxNameBytes))
        + attributes.stream().mapToInt(PairSelection::countExtraDigits).sum();
  }

  /** A very large or very small double is printed without an exponent. */
  private static int countExtraDigits(EdgeAttribute attribute) {
    WeightFormat format = attribute.format();
    if (!format.float64()) {
      return 0;
    }
    long minValue = Double.doubleToLongBits(format.toDistanceLayout().getUnit());
    int length =
        Math.max(
            format.boundDoubleLength(minValue), format.boundDoubleLength(attribute.maxValue()));
    return Math.max(0, length - 3 * ExportSelection.MAX_NUMBER_BYTES);
  }

  boolean hasLongRows() {
    return estimateRowBytes() > estimateNominalRowBytes();
  }

  private int estimateRowBytes(int idBytes) {
    int nameBytes = Math.max(MIN_NAME_BYTES, idBytes);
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

  private static int countPieceRows(int rowBytes) {
    return Math.clamp(SplitPlanner.MAX_SPLIT_BYTES / rowBytes, 1, MAX_PIECE_ROW_COUNT);
  }

  int getMaxRowCount() {
    return countPieceRows(estimateRowBytes());
  }

  int getMaxPairCount() {
    return Math.max(1, getMaxRowCount() / Math.max(1, nearestCount));
  }

  /** At least {@link #getMaxRowCount}; a stored plan may have pieces of so many rows. */
  int getNominalRowCount() {
    return countPieceRows(estimateNominalRowBytes());
  }

  /** Sizes the blocks of targets, on which the order of a table's rows depends. */
  int getNominalPairCount() {
    return Math.max(1, getNominalRowCount() / Math.max(1, nearestCount));
  }

  long countSlots(long pairCount) {
    return pairCount * Math.max(1, nearestCount);
  }

  /** Estimates the heap of a {@link PairTable}. */
  long estimateTableBytes(long pairCount) {
    return BYTES_PER_SLOT * countSlots(pairCount);
  }

  /** Estimates the heap of a {@link PairEncoder}, without its tracer and its response. */
  long estimateEncoderBytes(long rowCount) {
    return rowCount * (BYTES_PER_SLOT + 12L * attributes.size() + estimateRowBytes() * 3L / 2);
  }

  /**
   * Refuses a piece above the usual size unless it fits {@code capacityBytes}. A plan has such a
   * piece only for one pair, whose routes cannot be cut.
   */
  void checkPieceRows(long rowCount, long capacityBytes) {
    long sizeBytes = estimateEncoderBytes(rowCount);
    if (rowCount > getMaxRowCount() && sizeBytes > capacityBytes) {
      throw new DeltaspanException(
          ErrorCode.INSUFFICIENT_CAPACITY,
          "the %d rows of a route or piece need %d MiB, but this node has %d MiB for routes; export sums or predecessors, or select fewer columns"
              .formatted(rowCount, Math.ceilDiv(sizeBytes, 1 << 20), capacityBytes >> 20));
    }
  }

  /** Bounds the rows of a piece of {@code pairCount} pairs, unless it is one long route. */
  long countRows(long pairCount) {
    return Math.max(hasRoutes ? getMaxRowCount() : 0, countSlots(pairCount));
  }

  /** Estimates the encoded size of a piece of {@code pairCount} pairs. */
  long estimatePieceBytes(long pairCount) {
    return filters.estimateSplitBytes(countRows(pairCount) * estimateRowBytes());
  }
}
