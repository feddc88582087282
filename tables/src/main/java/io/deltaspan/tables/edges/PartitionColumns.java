package io.deltaspan.tables.edges;

import static io.deltaspan.tables.edges.ColumnRole.DIRECTION;
import static io.deltaspan.tables.edges.ColumnRole.REVERSE_WEIGHT;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** The columns of a partitioned table that only its {@code key=value} directories hold. */
public final class PartitionColumns {
  private static final Pattern PARTITION = Pattern.compile("([^/=]+)=([^/]*)/");

  private final Map<String, Set<String>> valuesByKey = new TreeMap<>();

  public PartitionColumns(List<String> fileNames) {
    fileNames.stream()
        .flatMap(name -> PARTITION.matcher(name).results())
        .forEach(
            match ->
                valuesByKey
                    .computeIfAbsent(decodeEscapes(match.group(1)), _ -> new TreeSet<>())
                    .add(decodeEscapes(match.group(2))));
  }

  /** Throws if a key would change the arcs of a file with {@code layout}, were it a column. */
  public void refuseLostArcs(FileLayout layout, ColumnResolver columns, boolean directed) {
    valuesByKey.forEach(
        (key, values) -> {
          ColumnRole role = findRole(key, List.copyOf(values), layout, columns, directed);
          if (role != ColumnRole.IGNORED
              && !layout.hasColumn(role)
              && !columns.getOption().isAssigned(role)
              && ColumnNames.findColumns(layout.header(), key).isEmpty()) {
            throw new InvalidRowException(
                "the partition key %s may give the %s of the rows, but is in no file; write the table without partitioning it by that column, or pass --all-partitions to ignore the values"
                    .formatted(InvalidRowException.quoteText(key), role.getName()));
          }
        });
  }

  private static ColumnRole findRole(
      String key,
      List<String> values,
      FileLayout layout,
      ColumnResolver columns,
      boolean directed) {
    ColumnRole role = columns.findRole(key);
    if (role == REVERSE_WEIGHT) {
      return role;
    }
    if (role == DIRECTION) {
      DirectionReader reader = new DirectionReader(key);
      Direction assumed = directed ? Direction.FORWARD : Direction.BOTH;
      boolean isRedundant =
          values.stream()
              .allMatch(
                  value ->
                      reader.hasMeaning(value, assumed)
                          || (ColumnNames.matchesName(ColumnNames.BEARING, key)
                              && ColumnNames.matchesName(ColumnNames.COMPASS_DIRECTION, value)));
      return isRedundant ? ColumnRole.IGNORED : role;
    }
    // Two buckets are numbered 0 and 1, so only words count as flags.
    boolean mayBeDirection =
        !layout.hasColumn(REVERSE_WEIGHT)
            && values.size() > 1
            && (ColumnNames.matchesName(ColumnNames.POSSIBLE_DIRECTION, key)
                || (directed
                    && values.stream().noneMatch(NumberParser::isNumeric)
                    && UnknownColumns.mayBeDirections(key, values)));
    return mayBeDirection ? DIRECTION : ColumnRole.IGNORED;
  }

  private static String decodeEscapes(String text) {
    try {
      return URLDecoder.decode(text, StandardCharsets.UTF_8);
    } catch (IllegalArgumentException _) {
      return text;
    }
  }
}
