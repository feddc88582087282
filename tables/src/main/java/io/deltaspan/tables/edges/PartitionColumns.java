package io.deltaspan.tables.edges;

import static io.deltaspan.tables.edges.ColumnRole.DIRECTION;
import static io.deltaspan.tables.edges.ColumnRole.IGNORED;
import static io.deltaspan.tables.edges.ColumnRole.REVERSE_WEIGHT;

import io.deltaspan.tables.PartFiles;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The columns of a partitioned table that only its {@code key=value} directories hold. */
public final class PartitionColumns {
  private static final Pattern PARTITION = Pattern.compile("([^/=]+)=([^/]*)/");

  /** Keys whose values 0 and 1 number the parts. */
  private static final Pattern BUCKET =
      Pattern.compile(
          ".|.*(bucket|shard|chunk|split|fold|batch|file|hash|tile|block|cell|bin|worker|task|thread|district|area).*");

  /** A longer word without a meaning, as in dir=exports, is no code of a direction. */
  private static final int MAX_CODE_LENGTH = 3;

  /** Under this name, only its values can make a column a direction. */
  private static final String UNNAMED_KEY = "orientation";

  private static final String NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__";

  private final Map<String, Set<String>> valuesByKey = new TreeMap<>();

  /** The names of the directories at each distance from the files. */
  private final Map<Integer, Set<String>> namesByLevel = new TreeMap<>();

  public PartitionColumns(List<String> fileNames) {
    for (String fileName : fileNames) {
      PARTITION
          .matcher(fileName)
          .results()
          .forEach(
              match ->
                  valuesByKey
                      .computeIfAbsent(decodeEscapes(match.group(1)), _ -> new TreeSet<>())
                      .add(decodeValue(match.group(2))));
      for (String path : fileName.split("(?<=/)" + PartFiles.LINK_SEPARATOR, -1)) {
        List<String> names = List.of(path.split("/", -1)).reversed();
        for (int level = 1; level < names.size(); level++) {
          namesByLevel
              .computeIfAbsent(level, _ -> new TreeSet<>())
              .addAll(expandBraces(names.get(level)));
        }
      }
    }
  }

  /** A client that joins several files into one names their directories as in {no,yes}. */
  private static List<String> expandBraces(String name) {
    return name.startsWith("{") && name.endsWith("}")
        ? List.of(name.substring(1, name.length() - 1).split(","))
        : List.of(name);
  }

  /** Returns whether {@code key} only numbers the parts. */
  static boolean isBucketKey(String key) {
    return ColumnNames.matchesName(BUCKET, key);
  }

  /** A null is the empty value. */
  Map<String, Set<String>> getValuesByKey() {
    return valuesByKey;
  }

  /** Throws if {@code columns} would use or refuse a key, were it a column of {@code layout}. */
  public void refuseLostArcs(FileLayout layout, ColumnResolver columns, boolean directed) {
    valuesByKey.forEach(
        (name, values) -> {
          Key key = new Key(name, List.copyOf(values), layout, columns);
          if (key.mayBeLostColumn(directed) && (key.isUsedOrRefused() || key.splitsChange())) {
            ColumnRole role = columns.findRole(name);
            throw createError(
                "the partition key " + InvalidRowException.quoteText(name),
                role == IGNORED ? DIRECTION : role);
          }
        });
    // By default, Arrow names a directory by its value alone. Numbers and codes may be anything.
    DirectionReader reader = new DirectionReader("");
    for (Set<String> names : namesByLevel.values()) {
      List<String> words =
          names.stream().filter(name -> name.matches("(?i)no|[a-z_-]{3,}")).toList();
      if (words.stream().flatMap(word -> reader.findMeaning(word).stream()).distinct().count()
          > 1) {
        List<String> values =
            words.stream().filter(word -> reader.findMeaning(word).isPresent()).toList();
        if (new Key(UNNAMED_KEY, values, layout, columns).isUsedOrRefused()) {
          throw createError("the partition key of the directories " + values, DIRECTION);
        }
      }
    }
  }

  private static InvalidRowException createError(String subject, ColumnRole role) {
    return new InvalidRowException(
        "%s may give the %s of the rows, but is in no file; write the table without partitioning it by that column, or pass --all-partitions to ignore the values"
            .formatted(subject, role.getName()));
  }

  /** A partition key with its distinct values, beside the columns of a file. */
  private record Key(String name, List<String> values, FileLayout layout, ColumnResolver columns) {

    /** Excludes the directories that are no column, and those whose loss changes no edge. */
    boolean mayBeLostColumn(boolean directed) {
      if (!ColumnNames.findColumns(layout.header(), name).isEmpty()) {
        return false;
      }
      // A key with one value may be a parameter above the table, as in runs/weight=2/edges.csv.
      boolean varies = values.size() > 1;
      boolean hasNumber = values.stream().anyMatch(NumberParser::isNumeric);
      return switch (columns.findRole(name)) {
        // Beside named endpoints, source=osm is the origin of the data.
        case SOURCE, TARGET ->
            varies && !layout.isGraphFormat() && (hasNumber || layout.header().isEmpty());
        case WEIGHT, EDGE_ID -> varies && !layout.isGraphFormat() && hasNumber;
        case REVERSE_WEIGHT -> hasNumber && !layout.hasColumn(REVERSE_WEIGHT);
        case DIRECTION -> !layout.hasColumn(DIRECTION) && mayContradictLoad(directed);
        case IGNORED ->
            ColumnNames.matchesName(ColumnNames.POSSIBLE_DIRECTION, name)
                || DirectionReader.areMixedDirections(values)
                || (varies && !isBucketKey(name));
      };
    }

    private boolean mayContradictLoad(boolean directed) {
      List<Optional<Direction>> meanings =
          values.stream().map(new DirectionReader(name)::findMeaning).toList();
      boolean isUnrelated =
          ColumnNames.matchesName(ColumnNames.BEARING, name)
              && (listNonNullValues().stream()
                      .allMatch(
                          value -> ColumnNames.matchesName(ColumnNames.COMPASS_DIRECTION, value))
                  || (values.size() == 1
                      && meanings.getFirst().isEmpty()
                      && values.getFirst().length() > MAX_CODE_LENGTH));
      return !isUnrelated
          && !meanings.stream()
              .allMatch(Optional.of(directed ? Direction.FORWARD : Direction.BOTH)::equals);
    }

    /** A change by edge id has no direction, but must not join the rows of several. */
    boolean splitsChange() {
      DirectionReader reader = new DirectionReader(name);
      return columns instanceof ChangeColumnResolver
          && !columns.getOption().isAssigned(DIRECTION)
          && values.size() > 1
          && (columns.findRole(name) == DIRECTION
              || (!layout.hasColumn(REVERSE_WEIGHT)
                  && (ColumnNames.matchesName(ColumnNames.POSSIBLE_DIRECTION, name)
                      || (DirectionReader.areMixedDirections(values)
                          && listNonNullValues().stream()
                              .allMatch(value -> reader.findMeaning(value).isPresent())))));
    }

    boolean isUsedOrRefused() {
      if (layout.header().isEmpty()
          && !columns.getOption().isOrdered()
          && columns.findRole(name) != IGNORED
          && layout.hasColumn(columns.findRole(name))) {
        // The key has the name of a role that a column has only by default.
        return true;
      }
      List<String> header = listColumnNames();
      if (resolveRoles(header).isEmpty()) {
        // The rules refuse the names of these roles, so the key's name alone decides.
        return columns.findRole(name) != IGNORED;
      }
      // With this suffix, the name means the same, but is not that of a column in --columns.
      return resolveRoles(Stream.concat(header.stream(), Stream.of(name + "=")).toList())
          .map(roles -> roles.getLast() != IGNORED)
          .orElse(true);
    }

    /** A column that has its role by its position is named after that role. */
    private List<String> listColumnNames() {
      List<String> header = layout.header();
      List<ColumnRole> roles = layout.roles();
      ColumnOption option = columns.getOption();
      if (!header.isEmpty()
          && option.listNames().stream()
              .noneMatch(entry -> ColumnNames.findColumns(header, entry).isEmpty())) {
        return header;
      }
      return roles.stream()
          .map(role -> option.isAssigned(role) ? layout.getColumnName(role) : getDefaultName(role))
          .toList();
    }

    private String getDefaultName(ColumnRole role) {
      List<String> names =
          role != IGNORED
                  && !columns.getOption().isOrdered()
                  && columns instanceof DerivationColumnResolver derivation
              ? derivation.base.listNames(role)
              : List.of();
      return names.isEmpty() ? role.getName() : names.getFirst();
    }

    /** Returns nothing if {@code columns} refuses {@code header}. */
    private Optional<List<ColumnRole>> resolveRoles(List<String> header) {
      try {
        return Optional.of(columns.resolveRoles(new KeyTable(header, this)));
      } catch (InvalidRowException _) {
        return Optional.empty();
      }
    }

    List<String> listNonNullValues() {
      return values.stream().filter(value -> !value.isEmpty()).toList();
    }
  }

  /** The columns of a file, whose rows are not at hand, and then the column of {@code key}. */
  private record KeyTable(List<String> getHeader, Key key) implements Table {
    /** With this value, a column named id or direction stays ignored. */
    private static final String IGNORED_VALUE = "north";

    @Override
    public int getColumnCount() {
      return getHeader.size();
    }

    @Override
    public List<String> sampleColumn(int index) {
      if (isKey(index)) {
        return key.listNonNullValues();
      }
      return key.layout().roles().get(index) == IGNORED ? List.of(IGNORED_VALUE) : List.of();
    }

    @Override
    public List<String> sampleRows(int index) {
      return isKey(index) ? key.values() : List.of();
    }

    @Override
    public List<String> readIds(int index) {
      return sampleRows(index);
    }

    private boolean isKey(int index) {
      FileLayout layout = key.layout();
      return index >= (layout.header().isEmpty() ? layout.roles() : layout.header()).size();
    }
  }

  private static String decodeValue(String text) {
    String value = decodeEscapes(text);
    return value.equals(NULL_PARTITION) || NullMarkers.isNull(value) ? "" : value;
  }

  private static String decodeEscapes(String text) {
    try {
      return URLDecoder.decode(text, StandardCharsets.UTF_8);
    } catch (IllegalArgumentException _) {
      return text;
    }
  }
}
