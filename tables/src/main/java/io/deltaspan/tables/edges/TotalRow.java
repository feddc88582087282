package io.deltaspan.tables.edges;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Recognizes the row in which a spreadsheet has summed a table, by the ids of a file's chunks. */
public record TotalRow(ParsedChunk chunk) {
  public static final String MESSAGE =
      "the row is a total, whose id is the sum of those above it; remove the row";

  /** The sums of the sources and of the targets, and the row count. */
  public static final int SUM_COUNT = 3;

  private static final int ROW_COUNT_INDEX = SUM_COUNT - 1;
  private static final Pattern LABEL = Pattern.compile("(?i)((grand )?totals?|sum|summe|gesamt):?");

  static boolean hasLabel(Separator separator, String line) {
    return separator.splitLeniently(line).stream().anyMatch(LABEL.asMatchPredicate());
  }

  /** Adds the chunk's integer ids and its row count to {@code sums}. */
  public void addIds(long[] sums) {
    EndpointColumns endpoints = chunk.getEndpoints().readUnpacked();
    List<LongArrayList> columns = listIdColumns(endpoints);
    for (int index = 0; index < columns.size(); index++) {
      sums[index] +=
          columns.get(index).longStream().map(id -> findInteger(endpoints, id).orElse(0)).sum();
    }
    sums[ROW_COUNT_INDEX] += chunk.getRowCount();
  }

  /** Returns whether each id of the last row is the label, or half the sum over the whole file. */
  public boolean matchesSums(long[] sums) {
    EndpointColumns endpoints = chunk.getEndpoints().readUnpacked();
    List<LongArrayList> columns = listIdColumns(endpoints);
    return sums[ROW_COUNT_INDEX] > 2
        && IntStream.range(0, columns.size())
            .allMatch(
                index -> {
                  long id = columns.get(index).topLong();
                  return findInteger(endpoints, id).stream()
                          .anyMatch(last -> sums[index] == 2 * last)
                      || LABEL.matcher(endpoints.formatId(id)).matches();
                });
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
