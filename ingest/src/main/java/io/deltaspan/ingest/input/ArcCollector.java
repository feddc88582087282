package io.deltaspan.ingest.input;

import static io.deltaspan.format.EdgeBatch.NO_ARC;
import static io.deltaspan.tables.values.InvalidRowException.createError;

import io.deltaspan.api.LoadRequest;
import io.deltaspan.common.Hashing;
import io.deltaspan.common.SpillStore;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.WeightSpan;
import io.deltaspan.ingest.input.InputPlan.Chunk;
import io.deltaspan.ingest.partition.EdgeChunk;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.tables.rows.ParsedRows;
import io.deltaspan.tables.schema.BaseColumns;
import io.deltaspan.tables.schema.ColumnRole;
import io.deltaspan.tables.schema.ExportHeader;
import io.deltaspan.tables.schema.FileLayout;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the parsed rows into the edges of the snapshot. It keeps only the endpoints of the rows
 * that {@link RowSelector} skips, and refuses directions that contradict the request or that have
 * two readings.
 */
final class ArcCollector {
  /**
   * One worker's share of the rows.
   *
   * @param skippedRows the endpoints of the rows that are not stored
   * @param maxEdgeId the largest id of any worker's rows, with or without an arc
   */
  record Result(List<EdgeChunk> chunks, List<EdgeChunk> skippedRows, long maxEdgeId) {}

  /** The columns that only osmnx writes beside its column oneway. */
  private static final Set<String> OSMNX_COLUMNS = Set.of("osmid", "key");

  /** osm2po's reverse_cost of a one-way row. It is suspect beside any far smaller weight. */
  private static final long OSM2PO_MARKER = 1_000_000;

  private final Exchange exchange;
  private final ParsedInput input;
  private final LoadRequest request;
  private final boolean directed;

  /** Null in a load. */
  private final @Nullable BaseColumns base;

  /** In an undirected load, the first row of a chunk whose arcs differ. */
  private final Map<Chunk, Integer> firstAsymmetricRows = new HashMap<>();

  /** The first row of a chunk whose reverse weight may be {@link #OSM2PO_MARKER}. */
  private final Map<Chunk, Integer> firstMarkedRows = new HashMap<>();

  /** The first row of a chunk that only its direction column makes two-way. */
  private final Map<Chunk, Integer> firstTwoWayRows = new HashMap<>();

  /**
   * Sums over such rows that are zero if each has a mirror row; the second compares weights too.
   */
  private final long[] mirrorSums = new long[2];

  private boolean hasOsmnxRows;

  ArcCollector(
      Exchange exchange,
      ParsedInput input,
      LoadRequest request,
      boolean directed,
      @Nullable BaseColumns base) {
    this.base = base;
    this.exchange = exchange;
    this.input = input;
    this.request = request;
    this.directed = directed;
  }

  /** Moves the rows into {@code store}, and adds any doubles to {@code span}. A collective call. */
  Result collectEdges(WeightFormat format, SpillStore store, WeightSpan span, List<String> notes) {
    List<EdgeChunk> chunks = new ArrayList<>();
    List<EdgeChunk> skippedRows = new ArrayList<>();
    long[] maxEdgeId = {-1};
    long[] openRowCount = {0};
    boolean hasDirections =
        base == null
            ? input.getColumns().listNames().containsKey(ColumnRole.DIRECTION)
            : base.hasColumn(ColumnRole.DIRECTION);
    input
        .getOwnChunks()
        .forEach(
            (chunk, parsed) -> {
              exchange.checkAborted();
              ParsedRows rows = parsed.takeBatch(format, input.getFirstRowIndex(chunk));
              inspectRows(chunk, rows, format);
              RowSelector selector =
                  new RowSelector(input.getLayout(chunk), parsed, rows, directed, hasDirections);
              EdgeBatch edges = selector.selectEdges();
              openRowCount[0] += selector.countOpenRows();
              for (long edgeId : rows.edgeIds()) {
                maxEdgeId[0] = Math.max(maxEdgeId[0], edgeId);
              }
              if (edges.getEdgeCount() < rows.edgeIds().length) {
                skippedRows.add(EdgeChunk.storeColumns(store, selector.listSkippedEndpoints()));
              }
              if (format.float64()) {
                span.addEdges(edges);
              }
              if (edges.getEdgeCount() > 0) {
                chunks.add(EdgeChunk.storeBatch(store, edges));
              }
            });
    validateRows();
    input.getOwnChunks().clear();
    long edgeCount = Reductions.sumValue(exchange, openRowCount[0]);
    if (edgeCount == 0 && base == null) {
      throw createError("the input contains no edges, because no row has an arc with a weight");
    }
    if (edgeCount < input.getRowCount()) {
      notes.add(
          "skipped %d row(s) that have no arc with a weight"
              .formatted(input.getRowCount() - edgeCount));
    }
    return new Result(chunks, skippedRows, Reductions.maxValue(exchange, maxEdgeId[0]));
  }

  /** Throws for the first row that {@link #inspectRows} found at fault. A collective call. */
  void validateRows() {
    // Only these columns give a row a reverse weight, without which nothing is inspected.
    Set<ColumnRole> roles = input.getColumns().listNames().keySet();
    if ((roles.contains(ColumnRole.REVERSE_WEIGHT) || roles.contains(ColumnRole.DIRECTION))
        && input.mayHaveFinding(this::refuseFaultyRows)) {
      refuseFaultyRows();
    }
  }

  private void refuseFaultyRows() {
    // Whether a direction column counts is a question about the whole list, which the base settled.
    boolean isDirectionSettled =
        (request.directionValues() != null && !request.directionValues().isEmpty())
            || (base != null && base.hasColumn(ColumnRole.DIRECTION));
    if (!directed) {
      input.refuseFirstRow(
          createFinder(firstAsymmetricRows),
          "the row's direction or reverse_weight makes it one-way, or gives it two weights, which contradicts %s with --columns direction=-,reverse_weight=-"
              .formatted(
                  base == null
                      ? "--undirected; pass --directed to use these columns, or ignore them"
                      : "the undirected base snapshot; ignore these columns"));
    } else if (!isDirectionSettled) {
      refuseMirroredRows();
    }
    if (!namesRole(ColumnRole.REVERSE_WEIGHT)) {
      input.refuseFirstRow(
          createFinder(firstMarkedRows),
          "the reverse weight 1000000 may mean that the arc does not exist, as in osm2po; replace it with -1, or name its column with --columns reverse_weight=NAME to read it as a weight");
    }
  }

  void inspectRows(Chunk chunk, ParsedRows rows, WeightFormat format) {
    long[] forward = rows.weights();
    long[] reverse = rows.reverseWeights();
    if (reverse == null) {
      return;
    }
    FileLayout layout = input.getLayout(chunk);
    if (!directed) {
      int row = Arrays.mismatch(forward, reverse);
      if (row >= 0) {
        firstAsymmetricRows.put(chunk, row);
      }
    } else if (layout.hasColumn(ColumnRole.REVERSE_WEIGHT)) {
      if (!layout.hasColumn(ColumnRole.WEIGHT) || ExportHeader.isExport(layout)) {
        return;
      }
      long marker = encodeWeight(OSM2PO_MARKER, format);
      long limit = encodeWeight(OSM2PO_MARKER / 2, format);
      IntStream.range(0, forward.length)
          .filter(row -> reverse[row] == marker && forward[row] != NO_ARC && forward[row] < limit)
          .findFirst()
          .ifPresent(row -> firstMarkedRows.put(chunk, row));
    } else {
      for (int row = forward.length - 1; row >= 0; row--) {
        long source = rows.sources()[row];
        long target = rows.targets()[row];
        if (forward[row] != NO_ARC && reverse[row] != NO_ARC && source != target) {
          firstTwoWayRows.put(chunk, row);
          long difference = hashArc(source, target) - hashArc(target, source);
          mirrorSums[0] += difference;
          mirrorSums[1] += difference * (Hashing.mixBits(forward[row]) | 1);
        }
      }
      hasOsmnxRows |=
          firstTwoWayRows.containsKey(chunk)
              && layout.header().stream().anyMatch(OSMNX_COLUMNS::contains)
              && layout.getColumnName(ColumnRole.DIRECTION).equals("oneway");
    }
  }

  /** Saturates at {@link WeightFormat#OVERFLOW}, which no weight has. */
  private static long encodeWeight(long value, WeightFormat format) {
    return format.float64()
        ? Double.doubleToLongBits((double) value)
        : BigDecimal.valueOf(value, -format.decimalCount())
            .min(BigDecimal.valueOf(WeightFormat.OVERFLOW))
            .longValue();
  }

  private boolean namesRole(ColumnRole role) {
    return Stream.of(request.columns(), base == null ? null : base.option())
        .filter(Objects::nonNull)
        .flatMap(List::stream)
        .anyMatch(entry -> entry.strip().startsWith(role.getName()));
  }

  private static long hashArc(long tail, long head) {
    return Hashing.mixBits(Hashing.mixBits(tail) + head);
  }

  private void refuseMirroredRows() {
    Optional<String> row = input.locateFirstRow(createFinder(firstTwoWayRows));
    if (row.isEmpty()) {
      return;
    }
    long[] sums = exchange.allReduce(mirrorSums, Exchange.Reducer.SUM);
    boolean isMirrored = sums[0] == 0;
    boolean isOsmnx = Reductions.sumValue(exchange, hasOsmnxRows ? 1 : 0) > 0;
    // With equal weights both readings give the same distances, so naming the column is enough.
    boolean isConfirmed = sums[1] == 0 && namesRole(ColumnRole.DIRECTION);
    if ((isMirrored || isOsmnx) && !isConfirmed) {
      throw createError(
          row.get()
              + ": the direction column says two-way, but "
              + (isMirrored
                  ? "every such row also has an opposite row, as osmnx writes them"
                  : "the columns are those of osmnx, which writes a row for each arc")
              + "; pass --directed --columns direction=- if each row is one arc, or confirm the column's"
              + " two-way value, as in --direction-values false=both");
    }
  }

  private static ParsedInput.Finder createFinder(Map<Chunk, Integer> rows) {
    return (chunk, _) ->
        rows.containsKey(chunk) ? OptionalInt.of(rows.get(chunk)) : OptionalInt.empty();
  }
}
