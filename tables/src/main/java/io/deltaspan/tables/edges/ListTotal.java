package io.deltaspan.tables.edges;

import io.deltaspan.common.DeltaspanException;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Recognizes the row that sums a list of depots or targets, whose ids are at {@code idIndex}. */
record ListTotal(Table table, int idIndex) {
  private static final Pattern NUMBER = Pattern.compile("-?[0-9]+([.,][0-9]+)?");

  /**
   * An id may be the sum of the others by chance. So its row must be the last and have a label, or
   * show two of three signs: a label, a sum in another column, and five or more other rows. The
   * exact sum of more than a sample of positive ids needs no sign.
   */
  void refuseTotalRow(List<String> ids) {
    double[] numbers = parseNumbers(ids);
    double sum = Arrays.stream(numbers).sum();
    boolean hasManyTerms =
        sum + 1 > sum
            && Arrays.stream(numbers).allMatch(number -> number >= 0)
            && Arrays.stream(numbers).filter(number -> number > 0).count()
                >= Table.SAMPLE_ROW_COUNT;
    for (int row = 0; row < numbers.length; row++) {
      if (numbers.length > 2
          && sum != 0
          && 2 * numbers[row] == sum
          && (hasManyTerms || isTotal(row, ids))) {
        throw new InvalidRowException(
            "vertex id %s: %s"
                .formatted(InvalidRowException.quoteText(ids.get(row)), TotalRow.MESSAGE));
      }
    }
  }

  private boolean isTotal(int row, List<String> ids) {
    List<List<String>> columns =
        IntStream.range(0, table.getHeader().size())
            .filter(index -> index != idIndex)
            .mapToObj(index -> readColumn(index, ids.size()))
            .filter(values -> values.size() == ids.size())
            .filter(values -> !Arrays.equals(parseNumbers(values), parseNumbers(ids)))
            .toList();
    boolean hasLabel = columns.stream().anyMatch(values -> TotalRow.isLabel(values.get(row)));
    boolean hasOtherSum =
        columns.stream()
            .map(ListTotal::parseNumbers)
            .anyMatch(numbers -> TotalRow.isHalfOfSum(numbers[row], Arrays.stream(numbers).sum()));
    boolean isLong = ids.size() >= TotalRow.MIN_UNLABELLED_ROW_COUNT;
    return hasLabel ? row == ids.size() - 1 || hasOtherSum || isLong : hasOtherSum && isLong;
  }

  /** Beyond the sample, only a column whose values could be ids can be read. */
  private List<String> readColumn(int index, int rowCount) {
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
