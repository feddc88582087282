package io.deltaspan.ingest.derive;

import static io.deltaspan.format.EdgeBatch.NO_ARC;

import io.deltaspan.api.Change;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.RadixSort;
import io.deltaspan.format.ArcCodes;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.WeightSpan;
import io.deltaspan.format.snapshot.Cell;
import io.deltaspan.ingest.input.BaseSnapshot;
import io.deltaspan.ingest.input.ChangeTable;
import io.deltaspan.runtime.Collectives;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.tables.rows.WeightColumn;
import io.deltaspan.tables.rows.WeightRange;
import io.deltaspan.tables.schema.ColumnRole;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Applies the updates and removals to the rows of cells, and chooses the derived snapshot's weight
 * format.
 *
 * @param updateFormat the format of the weights in {@code join}
 * @param vertexRowWeight see {@link ChangeTable#vertexRowWeight}
 * @param weightIsForward whether an update's weight is that of the forward arc, and not of all arcs
 */
record WeightEditor(
    BaseSnapshot base,
    EdgeJoin join,
    WeightFormat updateFormat,
    long vertexRowWeight,
    boolean weightIsForward) {

  /** Tests the new weights of the edge at {@code row} of a lazily decoded cell. */
  private interface UpdatePredicate {
    boolean testUpdate(Supplier<Cell> cell, int row, long weight, long reverseWeight);
  }

  /**
   * Collective: returns the base's format or, if that cannot hold the new weights exactly, the one
   * that a load of all weights would choose. Throws if that would round a weight that stays.
   *
   * @param isRounded whether the user chose the decimals, so that weights need no headroom
   */
  WeightFormat selectFormat(Exchange exchange, List<ChangeTable> tables, boolean isRounded) {
    WeightFormat old = base.layout().weightFormat();
    List<WeightFormat> formats =
        Stream.concat(
                Stream.of(old),
                tables.stream()
                    .filter(table -> table.change != Change.REMOVE_EDGES)
                    .map(table -> table.format))
            .toList();
    // Removals alone change no format, and a table's reader has checked the weights in its own.
    if ((old.float64() && old.exactSums() == null) || formats.stream().allMatch(old::equals)) {
      return old;
    }
    WeightSpan span = new WeightSpan();
    long maxBits = 0;
    long oldMaxWeight = 0;
    for (int cell : base.listCells(exchange.getRank())) {
      exchange.checkAborted();
      Cell rows = Cell.decodeRows(base.parts().readPart(cell));
      oldMaxWeight = Arrays.stream(rows.weights()).reduce(oldMaxWeight, Math::max);
      int firstGhost = rows.layout().getFirstGhost();
      EdgeBatch edges = editRows(rows, WeightFormat.FLOAT64);
      int[] primaryRows =
          IntStream.range(0, edges.getEdgeCount())
              .filter(row -> edges.sources()[row] < firstGhost)
              .toArray();
      maxBits =
          Math.max(
              maxBits,
              measureEdges(
                  edges.mapColumns(column -> RadixSort.permute(column, primaryRows)), span));
    }
    long edgeCount = base.layout().edgeCount();
    for (ChangeTable table : tables) {
      edgeCount +=
          table.change == Change.ADD_EDGES
              ? table.rowCount
              : table.change == Change.REMOVE_EDGES ? -table.rowCount : 0;
      for (EdgeBatch edges : table.addedEdges) {
        maxBits =
            Math.max(
                maxBits,
                measureEdges(convertEdges(edges, table.format, WeightFormat.FLOAT64), span));
      }
    }
    long[] maxima = exchange.allReduce(new long[] {maxBits, oldMaxWeight}, Exchange.Reducer.MAX);
    BigDecimal maxWeight = WeightFormat.FLOAT64.toExactDecimal(maxima[0]);
    int decimalCount = formats.stream().mapToInt(WeightFormat::decimalCount).max().orElseThrow();
    boolean isFixedPoint = formats.stream().noneMatch(WeightFormat::float64);
    // A base that was loaded with --weight-decimals may lack the headroom already.
    boolean needsHeadroom =
        decimalCount > 0
            && !isRounded
            && (decimalCount > old.decimalCount()
                || maxima[1] <= WeightRange.findMaxMantissa(true, edgeCount));
    // The largest weight was rounded to a double, so the limit without headroom needs a margin.
    long limit =
        Math.min(
            WeightRange.findMaxMantissa(needsHeadroom, edgeCount), WeightFormat.OVERFLOW - 4096);
    if (isFixedPoint && maxWeight.compareTo(BigDecimal.valueOf(limit, decimalCount)) <= 0) {
      return new WeightFormat(false, decimalCount);
    }
    if (!old.float64()) {
      refuseRounding(exchange);
    }
    return WeightFormat.ofExactSums(
        new WeightSpan(exchange.allReduce(span.counts(), Exchange.Reducer.SUM)));
  }

  /**
   * Collective: throws if a fixed-point weight that the derivation keeps is not exactly a double.
   */
  private void refuseRounding(Exchange exchange) {
    WeightFormat old = base.layout().weightFormat();
    long powerOfFive = Math.powExact(5L, old.decimalCount());
    List<Collectives.Proposal<String>> inexact = new ArrayList<>();
    for (int cell : base.listCells(exchange.getRank())) {
      exchange.checkAborted();
      EdgeBatch kept = editRows(Cell.decodeRows(base.parts().readPart(cell)), old, _ -> NO_ARC);
      for (long[] weights : List.of(kept.listWeights(false), kept.listWeights(true))) {
        IntStream.range(0, weights.length)
            .filter(row -> weights[row] != NO_ARC && !isDouble(weights[row], powerOfFive))
            .findFirst()
            .ifPresent(
                row ->
                    inexact.add(
                        new Collectives.Proposal<>(
                            cell,
                            "the weight %s of edge_id %d"
                                .formatted(old.format(weights[row]), kept.edgeIds()[row]))));
      }
    }
    Optional<Collectives.Proposal<String>> first =
        Collectives.selectFirst(exchange, inexact, String.class);
    if (first.isPresent()) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "the new weights do not fit the fixed point of the base snapshot, and doubles would round "
              + first.get().value()
              + "; round the new weights with --weight-decimals N, or load the changed edge list");
    }
  }

  /** Returns whether {@code mantissa / 10^d} is a double, where {@code powerOfFive} is 5^d. */
  private static boolean isDouble(long mantissa, long powerOfFive) {
    long quotient = mantissa / powerOfFive;
    return mantissa % powerOfFive == 0 && (long) (double) quotient == quotient;
  }

  /** Adds the doubles of {@code edges} to {@code span}, and returns the bits of the largest. */
  private static long measureEdges(EdgeBatch edges, WeightSpan span) {
    span.addEdges(edges);
    return Math.max(
        Arrays.stream(edges.listWeights(false)).max().orElse(0),
        Arrays.stream(edges.listWeights(true)).max().orElse(0));
  }

  /**
   * Returns the remaining rows of {@code cell} in their old order, with local indexes as endpoints.
   */
  EdgeBatch editRows(Cell cell, WeightFormat format) {
    return editRows(cell, format, weight -> convertWeight(weight, updateFormat, format));
  }

  /** {@code converter} turns an update's weight into that of the result. */
  private EdgeBatch editRows(Cell cell, WeightFormat format, LongUnaryOperator converter) {
    EdgeBatch old =
        new EdgeBatch(
            widenIndexes(cell.edgeSources()),
            widenIndexes(cell.edgeTargets()),
            cell.weights(),
            cell.edgeIds(),
            cell.arcCodes());
    long[] forward = convertWeights(old.listWeights(false), base.layout().weightFormat(), format);
    long[] reverse = convertWeights(old.listWeights(true), base.layout().weightFormat(), format);
    boolean opensArcs = weightIsForward && !base.schema().columns().hasColumn(ColumnRole.DIRECTION);
    visitChanges(
        cell.layout().cellIndex(),
        () -> cell,
        (row, weight, reverseWeight) -> {
          if (weight == ChangeMap.REMOVED) {
            forward[row] = NO_ARC;
            reverse[row] = NO_ARC;
          } else if (weightIsForward || weight != NO_ARC) {
            forward[row] = updateArc(forward[row], weight, opensArcs, converter);
            reverse[row] =
                updateArc(
                    reverse[row], weightIsForward ? reverseWeight : weight, opensArcs, converter);
          }
        });
    return joinArcs(old, forward, reverse);
  }

  /** Skips the rows of isolated vertices, whose ids an edge added after the export may have. */
  private void visitChanges(int cellIndex, Supplier<Cell> cell, EdgeJoin.MatchConsumer consumer) {
    join.visitMatches(
        cellIndex,
        (row, value, reverseWeight) -> {
          if (value != ChangeTable.VERTEX_ROW) {
            consumer.acceptMatch(row, value, reverseWeight);
          } else if (cell.get().edgeSources()[row] == cell.get().edgeTargets()[row]) {
            consumer.acceptMatch(row, vertexRowWeight, reverseWeight);
          }
        });
  }

  /**
   * Collective: throws if an update's empty reverse_weight column makes a difference, because an
   * updated edge has a reverse arc or gets no weight.
   */
  void refuseClosedArcs(Exchange exchange) {
    join.refuseId(
        findUpdates(
            exchange,
            (cell, row, weight, reverseWeight) ->
                reverseWeight == NO_ARC && (weight < 0 || hasReverseArc(cell.get(), row))),
        "%2$s: the base snapshot has no reverse weights, and an empty value would close an arc of edge_id %1$d; confirm that with --columns reverse_weight=reverse_weight, or ignore the column with reverse_weight=-");
  }

  private static boolean hasReverseArc(Cell cell, int row) {
    long code = cell.arcCodes() == null ? 0 : cell.arcCodes()[row];
    return ArcCodes.decodeWeight(cell.weights()[row], code, true) != NO_ARC;
  }

  /** Collective: throws if an updated edge gets no weight. */
  void refuseMissingWeights(Exchange exchange) {
    join.refuseId(
        findUpdates(exchange, (_, _, weight, _) -> weight == NO_ARC),
        "%2$s: weight is empty; pass --skip-missing-weights to keep the old weight of edge_id %1$d, or remove the edge with --remove-edges");
  }

  /** Returns the smallest edge id in each own cell whose change satisfies {@code predicate}. */
  private LongStream findUpdates(Exchange exchange, UpdatePredicate predicate) {
    LongStream.Builder edgeIds = LongStream.builder();
    for (int cellIndex : base.listCells(exchange.getRank())) {
      exchange.checkAborted();
      Map<Integer, Cell> cache = new HashMap<>();
      Supplier<Cell> cell =
          () ->
              cache.computeIfAbsent(
                  cellIndex, part -> Cell.decodeRows(base.parts().readPart(part)));
      LongStream.Builder cellEdgeIds = LongStream.builder();
      visitChanges(
          cellIndex,
          cell,
          (row, weight, reverseWeight) -> {
            if (predicate.testUpdate(cell, row, weight, reverseWeight)) {
              cellEdgeIds.add(cell.get().edgeIds()[row]);
            }
          });
      cellEdgeIds.build().min().ifPresent(edgeIds);
    }
    return edgeIds.build();
  }

  private static long updateArc(
      long oldWeight, long newWeight, boolean opensArcs, LongUnaryOperator converter) {
    return newWeight == ChangeMap.UNCHANGED || (oldWeight == NO_ARC && !opensArcs)
        ? oldWeight
        : converter.applyAsLong(newWeight);
  }

  static EdgeBatch convertEdges(EdgeBatch edges, WeightFormat from, WeightFormat to) {
    return joinArcs(
        edges,
        convertWeights(edges.listWeights(false), from, to),
        convertWeights(edges.listWeights(true), from, to));
  }

  /** Returns the rows of {@code edges} that have an arc, with arc codes only if any needs one. */
  private static EdgeBatch joinArcs(EdgeBatch edges, long[] forward, long[] reverse) {
    int[] kept = new int[forward.length];
    int keptCount = 0;
    boolean hasReverseArcs = false;
    for (int row = 0; row < forward.length; row++) {
      kept[keptCount] = row;
      keptCount += forward[row] != NO_ARC || reverse[row] != NO_ARC ? 1 : 0;
      hasReverseArcs |= reverse[row] != NO_ARC;
    }
    int[] rows = Arrays.copyOf(kept, keptCount);
    UnaryOperator<long[]> select =
        column -> rows.length == column.length ? column : RadixSort.permute(column, rows);
    long[] sources = select.apply(edges.sources());
    long[] targets = select.apply(edges.targets());
    long[] edgeIds = select.apply(edges.edgeIds());
    return hasReverseArcs
        ? EdgeBatch.fromTwoWayRows(
            sources, targets, select.apply(forward), select.apply(reverse), edgeIds)
        : new EdgeBatch(sources, targets, select.apply(forward), edgeIds);
  }

  private static long[] widenIndexes(int[] indexes) {
    long[] values = new long[indexes.length];
    Arrays.setAll(values, row -> indexes[row]);
    return values;
  }

  private static long[] convertWeights(long[] weights, WeightFormat from, WeightFormat to) {
    if (!hasSameEncoding(from, to)) {
      Arrays.setAll(weights, row -> convertWeight(weights[row], from, to));
    }
    return weights;
  }

  static boolean hasSameEncoding(WeightFormat first, WeightFormat second) {
    return first.float64() == second.float64() && first.decimalCount() == second.decimalCount();
  }

  /**
   * A weight that is too large for {@code to} saturates. That happens only to weights that an
   * update or a removal then replaces.
   */
  private static long convertWeight(long weight, WeightFormat from, WeightFormat to) {
    if (weight == NO_ARC || hasSameEncoding(from, to)) {
      return weight;
    }
    if (to.float64()) {
      return Double.doubleToRawLongBits(WeightColumn.convertToDouble(weight, from.decimalCount()));
    }
    long factor = Math.powExact(10L, to.decimalCount() - from.decimalCount());
    return weight > WeightFormat.OVERFLOW / factor ? WeightFormat.OVERFLOW : weight * factor;
  }
}
