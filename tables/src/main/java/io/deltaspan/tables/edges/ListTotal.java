package io.deltaspan.tables.edges;

import io.deltaspan.common.DeltaspanException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Recognizes the row that sums a list of depots or targets. */
final class ListTotal {
  private static final Pattern NUMBER = Pattern.compile("-?[0-9]+([.,][0-9]+)?");

  private final List<String> ids;
  private final double[] numbers;
  private final double sum;
  private final List<Candidate> candidates = new ArrayList<>();

  /** The id in {@code row} is the sum of the other ids before {@code endRow}. */
  private record Candidate(int row, int endRow) {
    int getTermCount() {
      return row < endRow ? endRow - 1 : endRow;
    }

    boolean matchesSum(double[] values) {
      double valueSum = Arrays.stream(values, 0, endRow).sum() + (row < endRow ? 0 : values[row]);
      return TotalRow.isHalfOfSum(values[row], valueSum);
    }
  }

  ListTotal(List<String> ids) {
    this.ids = ids;
    numbers = parseNumbers(ids);
    sum = Arrays.stream(numbers).sum();
    double[] prefixSums = new double[numbers.length + 1];
    for (int row = 0; row < numbers.length; row++) {
      prefixSums[row + 1] = prefixSums[row] + numbers[row];
      if (numbers.length > 2 && sum != 0 && 2 * numbers[row] == sum) {
        candidates.add(new Candidate(row, numbers.length));
      }
      for (int endRow = Math.max(2, row - TotalRow.MAX_SUMMARY_ROW_COUNT);
          endRow <= row;
          endRow++) {
        if (numbers[row] != 0 && numbers[row] == prefixSums[endRow]) {
          candidates.add(new Candidate(row, endRow));
        }
      }
    }
  }

  /** Returns whether {@link #refuseTotalRow} may throw. */
  boolean hasCandidates() {
    return !candidates.isEmpty();
  }

  /** Throws if an id is a total, judging by the list's {@code otherColumns}. */
  void refuseTotalRow(List<List<String>> otherColumns) {
    List<List<String>> columns =
        otherColumns.stream()
            .filter(values -> !Arrays.equals(parseNumbers(values), numbers))
            .toList();
    for (Candidate candidate : candidates) {
      if (isTotal(candidate, columns)) {
        throw new InvalidRowException(
            "vertex id %s: %s"
                .formatted(
                    InvalidRowException.quoteText(ids.get(candidate.row())), TotalRow.MESSAGE));
      }
    }
  }

  /**
   * An id may be the sum of all others by chance. So its row must be the last and have a label, or
   * show two of three signs: a label, a sum in another column, and five or more other rows. The
   * exact sum of more than a sample of positive ids needs no sign. A sum that omits rows, such as
   * an average, needs the label and another sign.
   */
  private boolean isTotal(Candidate candidate, List<List<String>> columns) {
    int row = candidate.row();
    boolean hasLabel = columns.stream().anyMatch(values -> TotalRow.isLabel(values.get(row)));
    boolean sumsAllRows = candidate.endRow() == ids.size();
    if (!hasLabel && !sumsAllRows) {
      return false;
    }
    boolean hasOtherSum =
        columns.stream().map(ListTotal::parseNumbers).anyMatch(candidate::matchesSum);
    boolean isLong = candidate.getTermCount() + 1 >= TotalRow.MIN_UNLABELLED_ROW_COUNT;
    return (sumsAllRows && hasManyTerms())
        || (hasLabel
            ? (sumsAllRows && row == ids.size() - 1) || hasOtherSum || isLong
            : hasOtherSum && isLong);
  }

  private boolean hasManyTerms() {
    return sum + 1 > sum
        && Arrays.stream(numbers).allMatch(number -> number >= 0)
        && Arrays.stream(numbers).filter(number -> number > 0).count() >= Table.SAMPLE_ROW_COUNT;
  }

  /** Returns the columns beside {@code idIndex}. The values of an unreadable one are empty. */
  static List<List<String>> readOtherColumns(Table table, int idIndex, int rowCount) {
    return IntStream.range(0, table.getHeader().size())
        .filter(index -> index != idIndex)
        .mapToObj(index -> readColumn(table, index, rowCount))
        .map(values -> values.size() == rowCount ? values : Collections.nCopies(rowCount, ""))
        .toList();
  }

  /** Beyond the sample, only a column whose values could be ids can be read. */
  private static List<String> readColumn(Table table, int index, int rowCount) {
    List<String> sample = table.sampleRows(index);
    try {
      return sample.size() == rowCount ? sample : table.readIds(index);
    } catch (DeltaspanException | InvalidRowException _) {
      return List.of();
    }
  }

  private static double[] parseNumbers(List<String> values) {
    return values.stream()
        .mapToDouble(
            value ->
                NUMBER.matcher(value).matches() ? Double.parseDouble(value.replace(',', '.')) : 0)
        .toArray();
  }
}
