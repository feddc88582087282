package io.deltaspan.tables.schema;

import static io.deltaspan.tables.schema.ColumnRole.DIRECTION;
import static io.deltaspan.tables.schema.ColumnRole.REVERSE_WEIGHT;

import io.deltaspan.tables.values.Direction;
import io.deltaspan.tables.values.InvalidRowException;
import io.deltaspan.tables.values.NumberParser;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;

/**
 * The columns of a partitioned table that only the {@code key=value} directories in its file names
 * hold. The name of a key decides whether the table loses a role with it.
 */
public final class PartitionColumns {
  private static final Pattern PARTITION = Pattern.compile("([^/=]+)=([^/]*)/");
  private static final String NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__";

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
                    .add(decodeEscapes(match.group(2)).replace(NULL_PARTITION, "")));
  }

  /** Throws if a key is named like a role that no column of {@code layout} certainly has. */
  public void refuseLostRoles(FileLayout layout, ColumnResolver columns, boolean directed) {
    valuesByKey.forEach(
        (key, values) -> {
          boolean mayBeDirection =
              columns.findRole(key) == ColumnRole.IGNORED
                  && ColumnNames.matchesName(ColumnNames.POSSIBLE_DIRECTION, key)
                  && !layout.hasColumn(REVERSE_WEIGHT);
          ColumnRole role = mayBeDirection ? DIRECTION : columns.findRole(key);
          boolean hasColumn =
              layout.hasColumn(role)
                  && (!layout.header().isEmpty()
                      || layout.isGraphFormat()
                      || columns.getOption().isOrdered());
          // A key with one value may be a parameter above the table, as in runs/weight=2/edges.csv.
          boolean varies = values.size() > 1;
          boolean isUsed = columns.getKind().hasRole(role);
          boolean isLost =
              switch (role) {
                case IGNORED -> false;
                case DIRECTION ->
                    (varies || isUsed)
                        && (mayBeDirection || mayContradictLoad(key, values, columns, directed));
                case REVERSE_WEIGHT -> isUsed && values.stream().anyMatch(NumberParser::isNumeric);
                default -> isUsed && varies;
              };
          if (isLost
              && !hasColumn
              && !columns.getOption().isAssigned(role)
              && ColumnNames.findColumns(layout.header(), key).isEmpty()) {
            throw new InvalidRowException(
                "the partition key %s may give the %s of the rows, but is in no file; write the table without partitioning it by that column, or pass --all-partitions to ignore the values"
                    .formatted(InvalidRowException.quoteText(key), role.getName()));
          }
        });
  }

  private static boolean mayContradictLoad(
      String key, Set<String> values, ColumnResolver columns, boolean directed) {
    DirectionReader reader = new DirectionReader(key);
    boolean mayBeBearing = ColumnNames.matchesName(ColumnNames.BEARING, key);
    Optional<Direction> loaded = Optional.of(directed ? Direction.FORWARD : Direction.BOTH);
    return values.stream()
        .filter(value -> !reader.findMeaning(value).equals(loaded))
        .anyMatch(
            value ->
                !mayBeBearing
                    || reader.findMeaning(value).isPresent()
                    || (value.length() <= MAX_CODE_LENGTH
                        && !DeclinedColumn.declinesRole(DIRECTION, value, columns.getValues())));
  }

  /**
   * Throws if a key of a list's part is named like vertex ids, unless the column {@code idName} is
   * certain. A key of the path that the user typed may be a parameter, such as depots=500.
   *
   * @param relativeName the part of {@code fileName} below that path
   */
  static void refuseLostIds(
      String fileName, String relativeName, String idName, ListColumnResolver columns) {
    if (columns.isNamedByOption(idName)
        || ColumnNames.matchesName(ColumnNames.QUALIFIED_VERTEX, idName)) {
      return;
    }
    boolean hasOtherName = !idName.isEmpty() && !columns.isIdName(idName);
    for (String key :
        new PartitionColumns(List.of(hasOtherName ? fileName : relativeName))
            .valuesByKey.keySet()) {
      if (columns.isIdName(key) && ColumnNames.findColumns(List.of(idName), key).isEmpty()) {
        throw new InvalidRowException(
            "the partition key %s may hold the vertex ids, but is in no file; write the list without partitioning it by that column, or name the column of the ids in a header and with --id-column"
                .formatted(InvalidRowException.quoteText(key)));
      }
    }
  }

  private static String decodeEscapes(String text) {
    try {
      return URLDecoder.decode(text, StandardCharsets.UTF_8);
    } catch (IllegalArgumentException _) {
      return text;
    }
  }
}
