package io.deltaspan.tables.schema;

import static io.deltaspan.tables.values.Direction.BACKWARD;
import static io.deltaspan.tables.values.Direction.BOTH;
import static io.deltaspan.tables.values.Direction.FORWARD;
import static io.deltaspan.tables.values.InvalidRowException.quoteText;

import io.deltaspan.tables.values.Direction;
import io.deltaspan.tables.values.InvalidRowException;
import io.deltaspan.tables.values.NullMarkers;
import io.deltaspan.tables.values.Separator;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** Reads the values of a direction column, whose name selects their convention. */
public final class DirectionReader {
  /**
   * The meaning of some values in the columns whose normalized name contains {@code columnName}.
   *
   * @param needsReverseWeights whether the values have this meaning only beside a reverse weight
   */
  private record Spelling(
      Pattern columnName, Pattern values, Direction direction, boolean needsReverseWeights) {
    Spelling(String columnName, String values, Direction direction) {
      this(
          Pattern.compile(columnName),
          Pattern.compile(values, Pattern.CASE_INSENSITIVE),
          direction,
          false);
    }
  }

  private static final String TWO_WAY_NAME = "twoway|2way|bidir|undirected|both";

  /** GMNS's dir_flag describes the geometry, but DTALite's the direction of travel. */
  private static final String OTHER_NAME = "^(?!.*(" + TWO_WAY_NAME + "|dirflag))";

  private static final String TRUE = "1|true|yes|y";
  private static final String FALSE = "0|false|no";

  /** A null is the empty value. A value that is not listed is an error. */
  private static final List<Spelling> SPELLINGS =
      List.of(
          new Spelling("", "forwards?|ft|ab|one[-_ ]?way|directed", FORWARD),
          new Spelling("", "backwards?|reversed?|tf|ba", BACKWARD),
          new Spelling("", "both|two[-_ ]?way|bidirectional|undirected", BOTH),
          // GMNS, OpenStreetMap and AequilibraE agree on these.
          new Spelling(OTHER_NAME, TRUE, FORWARD),
          new Spelling(OTHER_NAME, FALSE, BOTH),
          new Spelling(OTHER_NAME, "-1", BACKWARD),
          new Spelling("^(is)?directed$", "t", FORWARD),
          new Spelling("^(is)?directed$", "f|n", BOTH),
          // PostgreSQL's booleans. T and F mean "to" and "from" in Geofabrik's shapefiles, and N
          // means closed in ArcGIS.
          new Spelling("oneway", "(?-i:t)", FORWARD),
          new Spelling("oneway", "(?-i:f)|b||unknown|alternating", BOTH),
          new Spelling(TWO_WAY_NAME, TRUE + "|t", BOTH),
          new Spelling(TWO_WAY_NAME, FALSE + "|f|n", FORWARD),
          new Spelling("dirflag", "1", FORWARD),
          // osm2pgrouting numbers "no" as 2 and "reversible" as 3; others number "backward" as 2.
          new Spelling(
              Pattern.compile("oneway"), Pattern.compile("(?i)2|3|reversible"), BOTH, true));

  private static final int MAX_CACHED_COUNT = 32;

  private record CachedValue(byte[] bytes, Direction direction) {}

  private final String columnName;
  private final boolean hasReverseWeights;
  private final Map<String, Direction> userValues;
  private final List<CachedValue> cache = new ArrayList<>();

  public DirectionReader(FileLayout layout, ValueOptions options) {
    columnName = ColumnRole.normalizeName(layout.getColumnName(ColumnRole.DIRECTION));
    // osm2pgrouting's values keep their meaning if the weight is its length_m.
    hasReverseWeights =
        layout.hasColumn(ColumnRole.REVERSE_WEIGHT) || layout.header().contains("reverse_cost");
    userValues = options.directionValues();
  }

  public DirectionReader(String name) {
    columnName = ColumnRole.normalizeName(name);
    hasReverseWeights = false;
    userValues = Map.of();
  }

  Optional<Direction> findMeaning(String field) {
    try {
      return Optional.of(parseValue(field));
    } catch (InvalidRowException _) {
      return Optional.empty();
    }
  }

  /** Drops the differences between a value in a file and the same in {@code --direction-values}. */
  static String normalizeValue(String field) {
    String value = Separator.trimField(field);
    return NullMarkers.isNull(value) ? "" : value.replaceFirst("^\\+?(-?[0-9]+)(\\.0+)?$", "$1");
  }

  public Direction parseValue(String field) {
    byte[] bytes = field.getBytes(StandardCharsets.UTF_8);
    return parseValue(bytes, 0, bytes.length);
  }

  public Direction parseValue(byte[] bytes, int start, int end) {
    for (int index = 0; index < cache.size(); index++) {
      CachedValue cached = cache.get(index);
      if (Arrays.equals(bytes, start, end, cached.bytes(), 0, cached.bytes().length)) {
        return cached.direction();
      }
    }
    Direction direction =
        findDirection(
            normalizeValue(new String(bytes, start, end - start, StandardCharsets.UTF_8)));
    if (cache.size() < MAX_CACHED_COUNT) {
      cache.add(new CachedValue(Arrays.copyOfRange(bytes, start, end), direction));
    }
    return direction;
  }

  private Direction findDirection(String value) {
    Direction chosen = userValues.get(value.toLowerCase(Locale.ROOT));
    if (chosen != null) {
      return chosen;
    }
    for (Spelling spelling : SPELLINGS) {
      if ((hasReverseWeights || !spelling.needsReverseWeights())
          && spelling.columnName().matcher(columnName).find()
          && spelling.values().matcher(value).matches()) {
        return spelling.direction();
      }
    }
    throw new InvalidRowException(
        "direction "
            + (value.isEmpty() ? "is empty, which" : quoteText(value))
            + " has no certain meaning; map each such value to forward, backward, both or none with"
            + " --direction-values VALUE=MEANING,... or ignore the column with --columns direction=-");
  }
}
