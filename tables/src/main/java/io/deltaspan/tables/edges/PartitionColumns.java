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
      Pattern.compile(
          ".|.*(bucket|shard|chunk|split|fold|batch|file|hash|tile|block|cell|bin|worker|task|thread|district|area).*");

  /** A longer word without a meaning, as in dir=exports, is no code of a direction. */
  private static final int MAX_CODE_LENGTH = 3;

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

  Map<String, Set<String>> getValuesByKey() {
    return valuesByKey;
  }

  /** Throws if a key would change the arcs of a file with {@code layout}, were it a column. */
  public void refuseLostArcs(FileLayout layout, ColumnResolver columns, boolean directed) {
    valuesByKey.forEach(
        (key, values) -> {
          ColumnRole role = findRole(key, List.copyOf(values), layout, columns, directed);
          // A change by edge id has no direction, but must not join the rows of several.
          if ((columns.listUniformRoles().contains(role)
                  || (role == DIRECTION && values.size() > 1))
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
    // Under a name such as symmetric, the meaning of true is unknown.
    boolean agreesWithLoad =
        role == DIRECTION
            && meanings.stream()
                .allMatch(Optional.of(directed ? Direction.FORWARD : Direction.BOTH)::equals);
    boolean isUnrelated =
        ColumnNames.matchesName(ColumnNames.BEARING, key)
            && (values.stream()
                    .allMatch(
                        value -> ColumnNames.matchesName(ColumnNames.COMPASS_DIRECTION, value))
                || (values.size() == 1
                    && meanings.getFirst().isEmpty()
                    && values.getFirst().length() > MAX_CODE_LENGTH));
    boolean hasDirectionValues =
        DirectionReader.areMixedDirections(values)
            ? meanings.stream().allMatch(Optional::isPresent)
            : directed
                && values.size() > 1
                && !ColumnNames.matchesName(BUCKET, key)
                && UnknownColumns.mayBeDirections(key, values);
    boolean mayBeDirection =
        role == DIRECTION
            || (!layout.hasColumn(REVERSE_WEIGHT)
                && (hasDirectionValues
                    || ColumnNames.matchesName(ColumnNames.POSSIBLE_DIRECTION, key)));
    return mayBeDirection && !agreesWithLoad && !isUnrelated ? DIRECTION : ColumnRole.IGNORED;
  }

  private static String decodeEscapes(String text) {
    try {
      return URLDecoder.decode(text, StandardCharsets.UTF_8);
    } catch (IllegalArgumentException _) {
      return text;
    }
  }
}
