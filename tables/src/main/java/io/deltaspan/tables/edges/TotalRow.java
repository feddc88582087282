package io.deltaspan.tables.edges;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.PrimitiveIterator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Recognizes the row in which a spreadsheet has summed a table, by the values of a file's chunks.
 *
 * @param row the index in {@code chunk} of the row that may be the total
 */
public record TotalRow(ParsedChunk chunk, FileLayout layout, int row) {
  public static final String MESSAGE =
      "the row is a total, whose id is the sum or the count of the others; remove the row";

  /** The sums of the sources, of the targets and of the edge ids, and the row count. */
  public static final int SUM_COUNT = 4;

  private static final int EDGE_ID_INDEX = 2;
  private static final int ROW_COUNT_INDEX = 3;

  /** In a shorter file, an edge can equal the sum of the others by chance. */
  public static final int MIN_UNLABELLED_ROW_COUNT = 6;

  /** The most rows, such as Average, Min, Max and Count, between a table and its total. */
  public static final int MAX_SUMMARY_ROW_COUNT = 4;

  /** From here on the ids suffice, since options and missing arcs change the weights' sum. */
  private static final int MIN_UNWEIGHTED_ROW_COUNT = 9;

  /** A spreadsheet may print a sum with fewer digits. */
  private static final double WEIGHT_TOLERANCE = 0.01;

  private static final Pattern LABEL = Pattern.compile("(?i)((grand )?totals?|sum|summe|gesamt):?");

  /** Returns the index of the first field of {@code line} that is a word such as Total. */
  static OptionalInt findLabel(Separator separator, String line) {
    List<String> fields = separator.splitLeniently(line);
    return IntStream.range(0, fields.size())
        .filter(index -> isLabel(fields.get(index)))
        .findFirst();
  }

  static boolean isLabel(String field) {
    return LABEL.matcher(field).matches();
  }

  /** Adds the chunk's integer ids and its row count to {@code sums}. */
  public void addIds(long[] sums) {
    addIds(sums, chunk.getRowCount());
  }

  /** Adds only the first {@code rowCount} rows. */
  public void addIds(long[] sums, int rowCount) {
    EndpointColumns endpoints = chunk.getEndpoints().readUnpacked();
    List<LongArrayList> columns = listIdColumns(endpoints);
    for (int index = 0; index < columns.size(); index++) {
      sums[index] +=
          columns
              .get(index)
              .longStream()
              .limit(rowCount)
              .map(id -> findInteger(endpoints, id).orElse(0))
              .sum();
    }
    sums[EDGE_ID_INDEX] += chunk.getEdgeIds().longStream().limit(rowCount).sum();
    sums[ROW_COUNT_INDEX] += rowCount;
  }

  public double sumWeights() {
    return getWeightColumn().streamDoubles().sum();
  }

  /** The integer endpoints and the weight of a row. */
  public record Terms(long source, long target, double weight) {
    /** Removes this row from the {@code sums} of {@link #addIds}. */
    public void subtractIds(long[] sums) {
      sums[0] -= source;
      sums[1] -= target;
      sums[ROW_COUNT_INDEX]--;
    }
  }

  /** Returns up to {@link #MAX_SUMMARY_ROW_COUNT} rows before this one, the nearest first. */
  public List<Terms> listPrecedingRows() {
    EndpointColumns endpoints = chunk.getEndpoints().readUnpacked();
    List<LongArrayList> columns = listIdColumns(endpoints);
    double[] weights = getWeightColumn().streamDoubles().limit(row).toArray();
    return IntStream.range(Math.max(0, row - MAX_SUMMARY_ROW_COUNT), row)
        .mapToObj(
            index ->
                new Terms(
                    findInteger(endpoints, columns.getFirst().getLong(index)).orElse(0),
                    findInteger(endpoints, columns.getLast().getLong(index)).orElse(0),
                    weights[index]))
        .toList()
        .reversed();
  }

  /** Returns the sum of the chunk's weights up to this row, which is included. */
  public double sumWeightsThroughRow() {
    return getWeightColumn().streamDoubles().limit(row + 1).sum();
  }

  /**
   * Returns the rows of an edge list's chunk whose weight may be the sum of those before them,
   * without the last {@link #MAX_SUMMARY_ROW_COUNT} or fewer.
   *
   * @param initialSum the sum of the weights before the chunk
   * @param initialRowCount the number of these weights
   */
  public static List<TotalRow> listRunningTotals(
      ParsedChunk chunk, FileLayout layout, double initialSum, long initialRowCount) {
    WeightRange range = new WeightRange(chunk.getWeights().getMaxMantissas());
    double limit =
        (1 + WEIGHT_TOLERANCE)
            * range.getMaxWeight(range.getDecimalCountOfLargestWeight()).doubleValue();
    // The summary rows of an earlier chunk are unknown, but taken to be no heavier than the total.
    double maxRatio = (1 + WEIGHT_TOLERANCE) * (1 + MAX_SUMMARY_ROW_COUNT);
    List<TotalRow> rows = new ArrayList<>();
    if (initialSum < maxRatio * limit) {
      PrimitiveIterator.OfDouble weights = chunk.getWeights().streamDoubles().iterator();
      // The element at an index is the sum before that many preceding rows.
      double[] sums = new double[1 + MAX_SUMMARY_ROW_COUNT];
      Arrays.fill(sums, initialSum);
      for (int row = 0;
          weights.hasNext() && (row < MAX_SUMMARY_ROW_COUNT || sums[MAX_SUMMARY_ROW_COUNT] < limit);
          row++) {
        double weight = weights.nextDouble();
        TotalRow total = new TotalRow(chunk, layout, row);
        int minTermCount = total.findLabel().isPresent() ? 2 : MIN_UNLABELLED_ROW_COUNT - 1;
        long maxSummaryCount =
            Math.min(MAX_SUMMARY_ROW_COUNT, initialRowCount + row - minTermCount);
        boolean mayBeSum =
            row < maxSummaryCount && weight < initialSum && initialSum < maxRatio * weight;
        for (int index = 0; index <= maxSummaryCount; index++) {
          mayBeSum |= isHalfOfSum(weight, sums[index] + weight);
        }
        if (mayBeSum) {
          rows.add(total);
        }
        System.arraycopy(sums, 0, sums, 1, MAX_SUMMARY_ROW_COUNT);
        sums[0] += weight;
      }
    }
    return rows;
  }

  /** Returns the heaviest row of an edge list's chunk, if its ids may be sums. */
  public static Optional<TotalRow> findHeaviestRow(
      ParsedChunk chunk, FileLayout layout, long fileRowCount) {
    if (chunk.getRowCount() == 0
        || fileRowCount <= 2
        || !layout.hasColumn(ColumnRole.SOURCE)
        || layout.isGraphFormat()) {
      return Optional.empty();
    }
    WeightColumn weights = chunk.getWeights();
    WeightRange range = new WeightRange(weights.getMaxMantissas());
    int decimalCount = range.getDecimalCountOfLargestWeight();
    TotalRow heaviest = new TotalRow(chunk, layout, weights.getMaxMantissaRow(decimalCount));
    double limit = (2 + WEIGHT_TOLERANCE) * range.getMaxWeight(decimalCount).doubleValue();
    return weights.hasSumBelow(limit)
            && (fileRowCount >= MIN_UNLABELLED_ROW_COUNT || heaviest.findLabel().isPresent())
            && heaviest.mayHaveSums(chunk.getEndpoints().readUnpacked())
        ? Optional.of(heaviest)
        : Optional.empty();
  }

  /** Returns whether the last row has a label, or an endpoint as large as the chunk's sum. */
  public boolean mayBeTotal(long fileRowCount) {
    if (chunk.getRowCount() == 0
        || !layout.hasColumn(ColumnRole.SOURCE)
        || layout.isGraphFormat()) {
      return findLabel().isPresent();
    }
    EndpointColumns endpoints = chunk.getEndpoints().readUnpacked();
    return hasLabel(endpoints)
        || isMargin(endpoints)
        || (fileRowCount >= MIN_UNLABELLED_ROW_COUNT && mayHaveSums(endpoints));
  }

  private boolean mayHaveSums(EndpointColumns endpoints) {
    return isTextLoop(endpoints)
        || listIdColumns(endpoints).stream().anyMatch(ids -> mayBeSum(endpoints, ids));
  }

  /** A pivot table repeats its label, such as All, in both id columns. */
  private boolean isTextLoop(EndpointColumns endpoints) {
    List<Long> ids = listIdColumns(endpoints).stream().map(column -> column.getLong(row)).toList();
    return !ExportHeader.isExport(layout)
        && findInteger(endpoints, ids.getFirst()).isEmpty()
        && endpoints.formatId(ids.getFirst()).equals(endpoints.formatId(ids.getLast()));
  }

  /** The margins of a pivot table may be means, and include subtotals, so no sum matches. */
  private boolean isMargin(EndpointColumns endpoints) {
    return isTextLoop(endpoints)
        && endpoints
            .formatId(endpoints.getColumn(ColumnRole.SOURCE).getLong(row))
            .equalsIgnoreCase("all")
        && readWeights()[row] > 0;
  }

  /** Returns the index of the field with the row's label, if the parser has looked for one. */
  private OptionalInt findLabel() {
    return chunk.findTotalLabel(row);
  }

  /** Of Parquet, only the columns with a role are read. */
  private boolean hasLabel(EndpointColumns endpoints) {
    return findLabel().isPresent()
        || listIdColumns(endpoints).stream()
            .anyMatch(ids -> LABEL.matcher(endpoints.formatId(ids.getLong(row))).matches());
  }

  private boolean mayBeSum(EndpointColumns endpoints, LongArrayList ids) {
    OptionalLong value = findInteger(endpoints, ids.getLong(row));
    if (value.isEmpty()) {
      return isConcatenation(endpoints, ids);
    }
    double limit = Math.abs((double) value.getAsLong());
    double sum = 0;
    // With ids of both signs, a partial sum may exceed the total.
    for (int index = ids.size() - 1; index >= 0 && Math.abs(sum) <= 2 * limit; index--) {
      OptionalLong id =
          index == row ? OptionalLong.of(0) : findInteger(endpoints, ids.getLong(index));
      sum += id.isPresent() ? (double) id.getAsLong() : Double.POSITIVE_INFINITY;
    }
    return Math.abs(sum) <= limit + ids.size() * Math.ulp(limit);
  }

  /** pandas sums text by joining it. Earlier chunks have the start. */
  private boolean isConcatenation(EndpointColumns endpoints, LongArrayList ids) {
    String value = endpoints.formatId(ids.getLong(row));
    StringBuilder joined = new StringBuilder();
    for (int index = 0; index < row && joined.length() <= value.length(); index++) {
      joined.append(endpoints.formatId(ids.getLong(index)));
    }
    return row > 1 && value.endsWith(joined.toString());
  }

  /** Returns whether the last row has half of the sums over the whole file. */
  public boolean matchesSums(long[] sums, double weightSum) {
    if (sums[ROW_COUNT_INDEX] <= 2) {
      return false;
    }
    if (!layout.hasColumn(ColumnRole.SOURCE)) {
      return matchesChange(sums, weightSum);
    }
    EndpointColumns endpoints = chunk.getEndpoints().readUnpacked();
    return (hasLabel(endpoints) && matchesEndpoints(endpoints, sums))
        || isMargin(endpoints)
        || matchesWithoutLabel(endpoints, sums, matchesWeights(weightSum));
  }

  /** Like {@link #matchesSums} for a row that a sort has moved. */
  public boolean matchesAllSums(long[] sums, double weightSum) {
    return matchesWeights(weightSum) && matchesIdSums(sums);
  }

  private boolean matchesIdSums(long[] sums) {
    EndpointColumns endpoints = chunk.getEndpoints().readUnpacked();
    return matchesWithoutLabel(endpoints, sums, true)
        || (findLabel().isPresent()
            && sums[ROW_COUNT_INDEX] > 2
            && matchesEndpoints(endpoints, sums));
  }

  /** Each id is a sum, or one is a sum and the other is text, which may be a label. */
  private boolean matchesWithoutLabel(
      EndpointColumns endpoints, long[] sums, boolean hasWeightSum) {
    List<LongArrayList> columns = listIdColumns(endpoints);
    int sumCount = 0;
    for (int index = 0; index < columns.size(); index++) {
      OptionalLong value = findInteger(endpoints, columns.get(index).getLong(row));
      if (value.isPresent() && (value.getAsLong() == 0 || sums[index] != 2 * value.getAsLong())) {
        return false;
      }
      sumCount += value.isPresent() || isConcatenation(endpoints, columns.get(index)) ? 1 : 0;
    }
    long rowCount = sums[ROW_COUNT_INDEX];
    return (sumCount == columns.size() && rowCount >= MIN_UNWEIGHTED_ROW_COUNT)
        || (rowCount >= MIN_UNLABELLED_ROW_COUNT
            && hasWeightSum
            && (sumCount > 0 || (isTextLoop(endpoints) && !isSourceOnAnEdge(endpoints))));
  }

  /** Unlike a label, a vertex is also an endpoint of a row that is no self-loop. */
  private boolean isSourceOnAnEdge(EndpointColumns endpoints) {
    List<LongArrayList> columns = listIdColumns(endpoints);
    String source = endpoints.formatId(columns.getFirst().getLong(row));
    return IntStream.range(0, chunk.getRowCount())
        .anyMatch(
            other ->
                columns.stream()
                        .filter(ids -> endpoints.formatId(ids.getLong(other)).equals(source))
                        .count()
                    == 1);
  }

  /** Each id is the label or the sum. In an export, two labels are vertices. */
  private boolean matchesEndpoints(EndpointColumns endpoints, long[] sums) {
    List<LongArrayList> columns = listIdColumns(endpoints);
    boolean hasSum = false;
    for (int index = 0; index < columns.size(); index++) {
      long id = columns.get(index).getLong(row);
      OptionalLong value = findInteger(endpoints, id);
      if (value.isPresent() && isTotal(value.getAsLong(), sums, index)) {
        hasSum |= value.getAsLong() != 0;
      } else if (!LABEL.matcher(endpoints.formatId(id)).matches()) {
        return false;
      }
    }
    return hasSum || !ExportHeader.isExport(layout);
  }

  /** The ids 1, 2, 3 end with their sum too, so a label after the id needs the weights' sum. */
  private boolean matchesChange(long[] sums, double weightSum) {
    return isTotal(chunk.getEdgeIds().getLong(row), sums, EDGE_ID_INDEX)
        && (findLabel().orElseThrow() < layout.roles().indexOf(ColumnRole.EDGE_ID)
            || matchesWeights(weightSum));
  }

  public boolean matchesWeights(double weightSum) {
    return isHalfOfSum(readWeights()[row], weightSum);
  }

  static boolean isHalfOfSum(double value, double sum) {
    return Math.abs(sum - 2 * value) < WEIGHT_TOLERANCE * value;
  }

  /** Returns whether the last id of a column is the sum or the count of the others. */
  private static boolean isTotal(long lastId, long[] sums, int index) {
    return sums[index] == 2 * lastId || sums[ROW_COUNT_INDEX] == lastId + 1;
  }

  private double[] readWeights() {
    return getWeightColumn().readDoubles();
  }

  private WeightColumn getWeightColumn() {
    List<WeightReader> readers = chunk.getWeightReaders();
    return (layout.hasColumn(ColumnRole.WEIGHT) ? readers.getFirst() : readers.getLast())
        .getColumn();
  }

  private static List<LongArrayList> listIdColumns(EndpointColumns endpoints) {
    return ColumnResolver.ENDPOINT_ROLES.stream().map(endpoints::getColumn).toList();
  }

  private static OptionalLong findInteger(EndpointColumns endpoints, long id) {
    return id >= 0
        ? OptionalLong.of(id)
        : EndpointColumns.parseIntegerName(endpoints.formatId(id), true);
  }
}
