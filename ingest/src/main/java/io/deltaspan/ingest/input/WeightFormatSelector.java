package io.deltaspan.ingest.input;

import static io.deltaspan.tables.values.InvalidRowException.createError;

import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.WeightSpan;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.tables.rows.ParsedChunk;
import io.deltaspan.tables.rows.WeightColumn;
import io.deltaspan.tables.rows.WeightRange;
import io.deltaspan.tables.rows.WeightReader;
import io.deltaspan.tables.schema.ExportHeader;
import io.deltaspan.tables.values.WeightOptions;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Chooses the one weight format of a snapshot from the weights of all workers. */
record WeightFormatSelector(Exchange exchange, ParsedInput input, WeightOptions options) {
  static final String EXACT_SUM_NOTE =
      " A distance is then the exact sum of its doubles, rounded once.";

  /**
   * Like {@link #selectFormat}, but exports of doubles alone stay doubles. A change follows its
   * base.
   */
  WeightFormat selectLoadFormat(List<String> notes) {
    if (options.float64()
        || options.roundedDecimalCount() != null
        || input.getColumns().hasLayout(layout -> !ExportHeader.marksDoubles(layout))
        // The mark outlives weights that replace the exported ones.
        || Reductions.matchAny(
            exchange,
            input.getOwnChunks().values().stream()
                .flatMap(parsed -> parsed.getWeightReaders().stream())
                .anyMatch(reader -> reader.getColumn().hasWeightThatDoublesRound()))) {
      return selectFormat(notes);
    }
    notes.add(
        "the input is marked as an export of doubles, so weights are stored as float64."
            + EXACT_SUM_NOTE
            + " To read them as decimals, remove the column float64, or deltaspan.weight_format from the table's metadata or attrs.");
    return WeightFormat.FLOAT64;
  }

  /**
   * Returns how weights are stored, adding to {@code notes} where that is not exact. {@link
   * #selectExactSums} completes a format of doubles. A collective call.
   */
  WeightFormat selectFormat(List<String> notes) {
    if (options.float64()) {
      return WeightFormat.FLOAT64;
    }
    long[] maxMantissas = new long[WeightColumn.INEXACT + 1];
    Arrays.fill(maxMantissas, WeightColumn.ABSENT);
    long roundedCount = 0;
    for (ParsedChunk parsed : input.getOwnChunks().values()) {
      maxMantissas =
          Exchange.Reducer.MAX.merge(maxMantissas, parsed.getWeightRange().maxMantissas());
      roundedCount +=
          parsed.getWeightReaders().stream()
              .mapToLong(reader -> reader.getColumn().getRoundedCount())
              .sum();
    }
    int length = maxMantissas.length;
    long[] operand = Arrays.copyOf(maxMantissas, length + 1);
    operand[length] = roundedCount;
    long[] totals = exchange.allReduce(operand, Exchange.Reducer.createMaxAndSum(length));
    WeightRange range = new WeightRange(Arrays.copyOf(totals, length));
    roundedCount = totals[length];
    if (roundedCount > 0) {
      notes.add(
          "rounded %d weight(s) to %d decimal(s)"
              .formatted(roundedCount, options.roundedDecimalCount()));
    }
    boolean isMarked = input.getColumns().hasLayout(ExportHeader::marksFixedPoint);
    if (range.fitsFixedPoint(
        isMarked ? new WeightOptions(false, WeightColumn.MAX_DECIMAL_COUNT) : options,
        input.getRowCount())) {
      return new WeightFormat(false, range.getMaxDecimalCount());
    }
    String cause = describeExtremes(range);
    if (options.roundedDecimalCount() != null) {
      throw createError(
          cause
              + " does not fit 64-bit fixed point; lower --weight-decimals, or use --weight-type float64");
    }
    notes.add(
        cause
            + " leaves no headroom for distances in 64-bit fixed point, so weights are stored as float64."
            + EXACT_SUM_NOTE
            + " To keep fixed point, round the weights with --weight-decimals N.");
    return WeightFormat.FLOAT64;
  }

  /** Returns the format that adds all workers' doubles exactly. A collective call. */
  static WeightFormat selectExactSums(Exchange exchange, WeightSpan ownSpan, List<String> notes) {
    WeightSpan span = new WeightSpan(exchange.allReduce(ownSpan.counts(), Exchange.Reducer.SUM));
    if (span.countBits() > WeightSpan.PAIR_BITS) {
      notes.add(
          String.format(
              Locale.ROOT,
              "the positive weights range from about %.0e to %.0e, so their exact sums need %d bits."
                  + " Distances stay exact, but beyond %d bits jobs are slower and need more memory."
                  + " To avoid that, correct the extreme weights, or round with --weight-decimals N.",
              span.estimateMinWeight(),
              span.estimateMaxWeight(),
              span.countBits(),
              WeightSpan.PAIR_BITS));
    }
    return WeightFormat.ofExactSums(span);
  }

  /** Names the weight with the most decimals and, if it is another one, the largest. */
  private String describeExtremes(WeightRange range) {
    int mostPrecise = range.getMaxDecimalCount();
    int largest = range.getDecimalCountOfLargestWeight();
    String description =
        locateMaxWeight(range, mostPrecise) + ": weight " + printMaxWeight(range, mostPrecise);
    if (mostPrecise == largest || mostPrecise == WeightColumn.INEXACT) {
      return description;
    }
    return description
        + ", together with weight "
        + printMaxWeight(range, largest)
        + " ("
        + locateMaxWeight(range, largest)
        + "),";
  }

  private static String printMaxWeight(WeightRange range, int decimalCount) {
    BigDecimal weight = range.getMaxWeight(decimalCount);
    return decimalCount == WeightColumn.INEXACT ? "near " + weight : weight.toPlainString();
  }

  private String locateMaxWeight(WeightRange range, int decimalCount) {
    return input
        .locateFirstRow(
            (_, parsed) ->
                parsed.getWeightReaders().stream()
                    .map(WeightReader::getColumn)
                    .filter(
                        weights ->
                            weights.getMaxMantissas()[decimalCount]
                                == range.maxMantissas()[decimalCount])
                    .mapToInt(weights -> weights.getMaxMantissaRow(decimalCount))
                    .min())
        .orElseThrow();
  }
}
