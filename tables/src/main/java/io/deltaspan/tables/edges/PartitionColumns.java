package io.deltaspan.tables.edges;

import static io.deltaspan.tables.edges.ColumnRole.DIRECTION;
import static io.deltaspan.tables.edges.ColumnRole.REVERSE_WEIGHT;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** The columns of a partitioned table that only its {@code key=value} directories hold. */
public final class PartitionColumns {
  private static final Pattern PARTITION = Pattern.compile("([^/=]+)=([^/]*)/");

  /** Keys whose values 0 and 1 number the parts. */
  private static final Pattern BUCKET =
      Pattern.compile(".|.*(bucket|shard|chunk|split|fold|batch|file|hash|tile|block|cell|bin).*");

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

  Set<String> getKeys() {
    return valuesByKey.keySet();
  }

  /** Throws if a key would change the arcs of a file with {@code layout}, were it a column. */
  public void refuseLostArcs(FileLayout layout, ColumnResolver columns, boolean directed) {
    valuesByKey.forEach(
        (key, values) -> {
          ColumnRole role = findRole(key, List.copyOf(values), layout, columns, directed);
          if (columns.listUniformRoles().contains(role)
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
      return values.stream().anyMatch(NumberParser::isNumeric) ? role : ColumnRole.IGNORED;
    }
    DirectionReader reader = new DirectionReader(key);
    List<Optional<Direction>> meanings = values.stream().map(reader::findMeaning).toList();
    boolean isRedundant =
        meanings.stream()
                .allMatch(Optional.of(directed ? Direction.FORWARD : Direction.BOTH)::equals)
            || (ColumnNames.matchesName(ColumnNames.BEARING, key)
                && meanings.stream().allMatch(Optional::isEmpty)
                && (values.size() == 1
                    || values.stream()
                        .allMatch(
                            value ->
                                ColumnNames.matchesName(ColumnNames.COMPASS_DIRECTION, value))));
    boolean mayBeFlag =
        directed
            && values.size() > 1
            && !ColumnNames.matchesName(BUCKET, key)
            && UnknownColumns.mayBeDirections(key, values);
    boolean mayBeDirection =
        role == DIRECTION
            || (!layout.hasColumn(REVERSE_WEIGHT)
                && (mayBeFlag
                    || DirectionReader.areMixedDirections(values)
                    || ColumnNames.matchesName(ColumnNames.POSSIBLE_DIRECTION, key)));
    return mayBeDirection && !isRedundant ? DIRECTION : ColumnRole.IGNORED;
  }

  private static String decodeEscapes(String text) {
    try {
      return URLDecoder.decode(text, StandardCharsets.UTF_8);
    } catch (IllegalArgumentException _) {
      return text;
    }
  }
}
