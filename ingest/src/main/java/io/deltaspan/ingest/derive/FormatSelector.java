package io.deltaspan.ingest.derive;

import static io.deltaspan.format.EdgeBatch.NO_ARC;

import io.deltaspan.api.Change;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.WeightSpan;
import io.deltaspan.format.snapshot.CellRows;
import io.deltaspan.format.snapshot.CellWeights;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.ingest.input.BaseSnapshot;
import io.deltaspan.ingest.input.ChangeTable;
import io.deltaspan.runtime.Collectives;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.tables.rows.WeightRange;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the weight format of a derived snapshot: the base's or, if that cannot hold the new
 * weights exactly, the one that a load of all weights would choose.
 *
 * @param isRounded whether the user chose the decimals, so that weights need no headroom
 */
record FormatSelector(SnapshotLayout layout, List<ChangeTable> tables, boolean isRounded) {
  static FormatSelector create(BaseSnapshot base, LoadRequest request, List<ChangeTable> tables) {
    return new FormatSelector(
        base.layout(), tables, request.weightDecimals() != null || base.schema().roundsWeights());
  }

  /** Returns whether the tables alone show that the base's format holds their weights. */
  boolean keepsFormat() {
    WeightFormat old = layout.weightFormat();
    // The reader of a table has checked its integers, but the headroom of decimals depends on all
    // edges.
    if (old.float64()
        || ((old.decimalCount() == 0 || isRounded) && streamFormats().allMatch(old::equals))) {
      return true;
    }
    // The base's weights either have headroom too, or none is needed.
    BigDecimal limit = findLimit(old.decimalCount() > 0 && !isRounded, old.decimalCount());
    return streamWeightTables()
        .allMatch(
            table ->
                !table.format.float64()
                    && table.format.decimalCount() <= old.decimalCount()
                    && table.getMaxWeight().compareTo(limit) <= 0);
  }

  /**
   * Collective: reads every cell unless {@link #keepsFormat}. Throws if the format would round a
   * weight that stays. The scale of new exact sums is preliminary.
   */
  WeightFormat selectFormat(
      Exchange exchange, BaseSnapshot base, WeightEditor editor, RowViolations violations) {
    WeightFormat old = layout.weightFormat();
    if (keepsFormat()) {
      return old;
    }
    long powerOfFive = Math.powExact(5L, old.decimalCount());
    long[] ownMaxima = new long[2];
    List<Collectives.Proposal<String>> inexact = new ArrayList<>();
    for (int cell : base.listCells(exchange.getRank())) {
      exchange.checkAborted();
      CellRows rows = SnapshotReader.open(base.parts()).readRows(cell);
      ownMaxima[0] = Math.max(ownMaxima[0], findMaxWeight(rows.weights()));
      CellWeights kept = editor.listKeptWeights(rows);
      ownMaxima[1] = Math.max(ownMaxima[1], findMaxWeight(kept));
      IntStream.range(0, 2 * kept.weights().length)
          .filter(
              arc ->
                  kept.getArcWeight(arc) != NO_ARC
                      && !isDouble(kept.getArcWeight(arc), powerOfFive))
          .findFirst()
          .ifPresent(
              arc ->
                  inexact.add(
                      new Collectives.Proposal<>(
                          cell,
                          "the weight %s of edge_id %d"
                              .formatted(
                                  old.format(kept.getArcWeight(arc)),
                                  rows.topology().edgeIds()[arc / 2]))));
    }
    violations.refuseFirstViolation(tables);
    long[] maxima = exchange.allReduce(ownMaxima, Exchange.Reducer.MAX);
    int decimalCount = streamFormats().mapToInt(WeightFormat::decimalCount).max().orElseThrow();
    // A base that was loaded with --weight-decimals may lack the headroom already.
    boolean needsHeadroom =
        decimalCount > 0
            && !isRounded
            && (decimalCount > old.decimalCount()
                || maxima[0] <= WeightRange.findMaxMantissa(true, countEdges()));
    BigDecimal maxWeight =
        streamWeightTables()
            .map(ChangeTable::getMaxWeight)
            .reduce(old.toExactDecimal(maxima[1]), BigDecimal::max);
    if (streamFormats().noneMatch(WeightFormat::float64)
        && maxWeight.compareTo(findLimit(needsHeadroom, decimalCount)) <= 0) {
      return new WeightFormat(false, decimalCount);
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
    return WeightFormat.ofExactSums(new WeightSpan());
  }

  private Stream<ChangeTable> streamWeightTables() {
    return tables.stream().filter(table -> table.change != Change.REMOVE_EDGES);
  }

  private Stream<WeightFormat> streamFormats() {
    return Stream.concat(
        Stream.of(layout.weightFormat()), streamWeightTables().map(table -> table.format));
  }

  private BigDecimal findLimit(boolean needsHeadroom, int decimalCount) {
    return BigDecimal.valueOf(
        WeightRange.findMaxMantissa(needsHeadroom, countEdges()), decimalCount);
  }

  /**
   * Includes the closed edges, as a load does, since an update may open them. A cut edge that is
   * closed or removed counts once too often.
   */
  private long countEdges() {
    long edgeCount =
        IntStream.of(layout.cellEdgeCounts()).asLongStream().sum()
            - layout.cutEdgeCount()
            - Objects.requireNonNull(layout.layers()).closedEdgeCount();
    for (ChangeTable table : tables) {
      edgeCount += table.change == Change.ADD_EDGES ? table.rowCount : 0;
      edgeCount -= table.change == Change.REMOVE_EDGES ? table.rowCount : 0;
    }
    return edgeCount;
  }

  private static long findMaxWeight(CellWeights weights) {
    long max = 0;
    for (int arc = 0; arc < 2 * weights.weights().length; arc++) {
      max = Math.max(max, weights.getArcWeight(arc));
    }
    return max;
  }

  /** Returns whether {@code mantissa / 10^d} is a double, where {@code powerOfFive} is 5^d. */
  private static boolean isDouble(long mantissa, long powerOfFive) {
    long quotient = powerOfFive == 1 ? mantissa : mantissa / powerOfFive;
    return quotient * powerOfFive == mantissa && (long) (double) quotient == quotient;
  }
}
