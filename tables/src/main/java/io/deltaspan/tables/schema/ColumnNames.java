package io.deltaspan.tables.schema;

import static io.deltaspan.tables.schema.ColumnRole.normalizeName;

import io.deltaspan.tables.values.InvalidRowException;
import io.deltaspan.tables.values.NumberParser;
import io.deltaspan.tables.values.Separator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Every column name that has a meaning. Patterns match normalized names unless stated. */
public final class ColumnNames {
  private static final String FORWARD = "(forward|fwd?|ab|ft|fromto)?";
  private static final String UNIT = "km|miles|(kilo)?met(er|re)s|seconds|minutes|hours";
  private static final Pattern WEIGHT =
      Pattern.compile(
          FORWARD
              + "((edge|link|arc|route|travel|drive|driving|transit|freeflow)?"
              + "((weight|cost|length|distance|dist|time|duration)"
              + ("(" + UNIT + "|m|mi|nm|feet|ms|s|secs?|mins?|h|hrs?)?|" + UNIT + ")")
              + "|(total|road|trip|sea|air|nautical)(distance|km|miles)"
              + "|weights|w|wt|len|value|mileage)"
              + FORWARD);

  /** The names of a weight that say neither what it measures nor in which unit. */
  static final Pattern GENERIC_WEIGHT = Pattern.compile("(edge)?(weights?|cost)|w|wt|value");

  /** No name matches two of these. */
  private static final Map<ColumnRole, Pattern> NAMES_BY_ROLE =
      Map.of(
          ColumnRole.SOURCE,
          Pattern.compile(
              "(source|src|from|origin|orig|start|tail)(node|vertex)?(id)?"
                  + "|(node|vertex|id)(1|a|from)|u|(init|a)node(id)?|edgefrom"),
          ColumnRole.TARGET,
          Pattern.compile(
              "(target|tgt|dst|dest|destination|to|end|head)(node|vertex)?(id)?"
                  + "|(node|vertex|id)(2|b|to)|v|(term|b)node(id)?|edgeto"),
          ColumnRole.WEIGHT,
          WEIGHT,
          ColumnRole.EDGE_ID,
          Pattern.compile("(edge|link|arc|e|g)?id"),
          // A shapefile truncates reverse_cost to reverse_co, and reverse_cost_s to reverse__1.
          ColumnRole.REVERSE_WEIGHT,
          Pattern.compile(
              "reverse(co.?|[0-9]*)|(reverse|backward).*(cost|weight|impedance).*"
                  + ("|(return|counter)" + WEIGHT.pattern())
                  + ("|" + WEIGHT.pattern() + "return|costr")),
          ColumnRole.DIRECTION,
          Pattern.compile(
              "(is)?((un|bi)?directed|(one|two|both)ways?|(uni|bi)directional)|dirflag"
                  + "|oneway(flag|ind|code|dir|status|street|road)"
                  + "|(travel|traffic|traf|flow|link|edge)?dir(ection(ality)?)?((of)?travel)?"));

  /** The parts of a name that mark a reverse weight, and what its forward weight has instead. */
  private record ReverseMarkers(List<Pattern> markers, List<String> forwardMarkers) {
    ReverseMarkers(String markers, List<String> forwardMarkers) {
      this(Stream.of(markers.split(" ")).map(Pattern::compile).toList(), forwardMarkers);
    }
  }

  /** Every marker is tried, since reverse_distance also starts with reversed. */
  private static final List<ReverseMarkers> REVERSE_MARKERS =
      List.of(
          new ReverseMarkers(
              "reverse reversed rev backward backwards back bkwd bwd bw inverse inv opposite ^r(?=cost)",
              List.of("", "forward", "forwards", "fwd", "fw")),
          new ReverseMarkers("ba", List.of("", "ab")),
          new ReverseMarkers("tf", List.of("ft")),
          new ReverseMarkers("tofrom", List.of("", "fromto")));

  /**
   * Names, as written, that yield to any other direction column: GMNS has dir_flag beside directed,
   * and osm2pgrouting has one_way beside oneway.
   */
  static final Pattern SECONDARY_DIRECTION = Pattern.compile("(?i)dir_flag|one_way");

  /** Names that may say which rows are one-way, but not certainly: oneway:bicycle, dir_code. */
  static final Pattern POSSIBLE_DIRECTION =
      Pattern.compile(
          "(?!.*(fare|price|cost|time|dist|length|km|miles|minutes))"
              + ".*((one|two|both)way|bidir|bothdir).*|dir(ection|ected)?(code|flag|type)"
              + "|(road|street|drive|driving|car|vehicle)dir(ection)?"
              + "|(is)?(symmetric|reversible|directional)");

  /** Names that prove no role in a comment: v is also a value, id a vertex, directed the graph. */
  static final Pattern VAGUE = Pattern.compile(".|id|(un)?directed");

  /** The names of a direction column that may also hold compass points. */
  static final Pattern BEARING = Pattern.compile("dir(ection)?");

  /** The values of a column named direction that describes a row without restricting travel. */
  static final Pattern COMPASS_DIRECTION =
      Pattern.compile(
          "([nsew]|[ns][ew])b?|(north|south|east|west){1,2}(bound)?|(in|out)bound|up|down");

  /** In a list, the column that holds vertex ids whatever the other columns are. */
  static final Pattern VERTEX = Pattern.compile("(vertex|vertice|node)s?(ids?)?");

  /** In a list, a column that holds vertex ids, or else the list's own keys. */
  static final Pattern LIST_KEY =
      Pattern.compile("(source|src|origin|depot|target|dst|dest|destination|customer|id)s?(ids?)?");

  static final Pattern PLURAL = Pattern.compile(".*(?<!id)s");

  private static final Pattern LOCATION =
      Pattern.compile("[xy](coord)?|.*(lng|latitude|longitude)|(the)?geom(etry)?|wkt");

  /** A name, as written, whose last word is a short coordinate: store_lat, but not flat. */
  private static final Pattern COORDINATE_WORD =
      Pattern.compile("(?i:(.*\\P{L})?(lat|lon|long))\\P{L}*|.*\\p{Ll}L(?i:at|on|ong)");

  /** A column that may hold the vertex instead of a {@link #LIST_KEY}, and no property of it. */
  static final Pattern POSSIBLE_VERTEX =
      Pattern.compile(
          "(?!(is|has)(node|vertex|junction|osm))"
              + "(?!.*(type|class|kind|category|count|degree|elevation|dist|distance|version)$)"
              + ".*(node|vertex|junction|osm|nearest).*");

  /** In a list, a column of vertices by another name, such as osmid or nearest_node. */
  static final Pattern QUALIFIED_VERTEX = Pattern.compile(".*((node|vertex|junction)(id)?|osmid)");

  /** A name of an edge id that a table of changes may also give to its own key. */
  static final Pattern OWN_KEY = Pattern.compile("g?id");

  /** In a table of changes, a column that may hold the edge id instead of an {@link #OWN_KEY}. */
  static final Pattern POSSIBLE_EDGE_ID =
      Pattern.compile(
          "(?!(high|rail|water|cycle|foot)way$)"
              + ".*(edge|link|arc|road|street|segment|section|way|lane|osm)(id|no|nr|number)?");

  /** A name, as written, whose last word is id: road_id and RoadId, but not paid. */
  static final Pattern ID_SUFFIX = Pattern.compile(".*(\\P{L}[iI]|\\p{Ll}I)[dD]");

  /** The index of pandas and the row names of R, which have no name of their own. */
  static final Pattern ROW_INDEX = Pattern.compile("((indexlevel|unnamed)[0-9]+|rownames)?");

  private static final Pattern NON_CURRENCY = Pattern.compile("\\P{Sc}+");

  private ColumnNames() {}

  /** Returns the role for which {@code name} is the name or a synonym. */
  static ColumnRole findRole(String name) {
    String normalized = normalizeName(name);
    return NAMES_BY_ROLE.entrySet().stream()
        .filter(entry -> entry.getValue().matcher(normalized).matches())
        .map(Map.Entry::getKey)
        .findAny()
        .orElseGet(
            () ->
                listForwardNames(name).anyMatch(WEIGHT.asMatchPredicate())
                    ? ColumnRole.REVERSE_WEIGHT
                    : ColumnRole.IGNORED);
  }

  static List<ColumnRole> findRoles(List<String> names) {
    return names.stream().map(ColumnNames::findRole).toList();
  }

  /**
   * Returns whether the column {@code name} has a location, which in a list or pairs suggests that
   * a {@link #LIST_KEY} is not the vertex. A name such as custlat needs its custlon in the header.
   */
  static boolean namesLocation(String name, List<String> header) {
    String normalized = normalizeName(name);
    return matchesName(LOCATION, name)
        || COORDINATE_WORD.matcher(name).matches()
        || (normalized.endsWith("lat")
            && !findColumns(
                    header, "%1$slon|%1$slong".formatted(normalized.replaceFirst("lat$", "")))
                .isEmpty());
  }

  static boolean namesEndpoints(List<String> names) {
    return names.size() > 1 && findRoles(names).containsAll(TableKind.EDGES.listKeyRoles());
  }

  /** SUMO's edge ids are strings, of which some have only digits: 18 beside 17#1. */
  static boolean isSumoHeader(List<String> header) {
    return header.containsAll(List.of("edge_id", "edge_from", "edge_to", "edge_priority"));
  }

  /** A header of numbers, such as 0,1,2, cannot be told from a row, so it is not repeated. */
  public static boolean repeatsHeader(List<String> fields, List<String> header) {
    return fields.size() >= header.size()
        && IntStream.range(0, fields.size())
            .allMatch(
                index ->
                    Separator.trimField(fields.get(index))
                        .equalsIgnoreCase(index < header.size() ? header.get(index) : ""))
        && !fields.stream().allMatch(NumberParser::isNumeric);
  }

  /** Returns {@code name} without a word that marks its values as those of an update. */
  static String stripUpdateMarker(String name) {
    return name.replaceFirst("(?i)^(new|updated)|(new|updated)$", "");
  }

  static boolean matchesName(Pattern pattern, String name) {
    return pattern.matcher(normalizeName(name)).matches();
  }

  /** Returns the currency symbols in {@code name}, which its normalized form lacks. */
  static String findCurrency(String name) {
    return NON_CURRENCY.matcher(name).replaceAll("");
  }

  /** A name without a currency symbol agrees with any other. */
  public static boolean differInCurrency(String name, String otherName) {
    String currency = findCurrency(name);
    String otherCurrency = findCurrency(otherName);
    return !currency.isEmpty() && !otherCurrency.isEmpty() && !currency.equals(otherCurrency);
  }

  /** Returns whether {@code name} is the reverse of {@code weightName}, as time_ba of time_ab. */
  static boolean isReverseOf(String name, String weightName) {
    return !weightName.isEmpty()
        && !differInCurrency(name, weightName)
        && listForwardNames(name).anyMatch(normalizeName(weightName)::equals);
  }

  /** Returns whether {@code name} is the reverse of a known weight, or of this in any currency. */
  static boolean mayBeReverse(String name, String weightName) {
    return findRole(name) == ColumnRole.REVERSE_WEIGHT
        || isReverseOf(normalizeName(name), weightName);
  }

  private static Stream<String> listForwardNames(String name) {
    String normalized = normalizeName(name);
    List<String> names = new ArrayList<>();
    for (ReverseMarkers entry : REVERSE_MARKERS) {
      for (Pattern marker : entry.markers()) {
        for (Matcher match = marker.matcher(normalized); match.find(); ) {
          for (String forward : entry.forwardMarkers()) {
            names.add(
                normalized.substring(0, match.start())
                    + forward
                    + normalized.substring(match.end()));
          }
        }
      }
    }
    return names.stream();
  }

  /**
   * Returns the indexes of the columns called {@code name}, which may list alternatives as in
   * {@code km|length_km}. The spelling decides among names that normalize alike.
   */
  static List<Integer> findColumns(List<String> header, String name) {
    List<String> alternatives =
        header.contains(name) ? List.of(name) : List.of(name.split("\\|", -1));
    List<Integer> similar =
        filterColumns(
            header, other -> alternatives.stream().anyMatch(each -> isSameName(each, other)));
    return preferColumns(header, similar, name::equals);
  }

  static List<Integer> filterColumns(List<String> header, Predicate<String> condition) {
    return IntStream.range(0, header.size())
        .filter(index -> condition.test(header.get(index)))
        .boxed()
        .toList();
  }

  /** Returns those of {@code indexes} whose name meets {@code condition}, or all if none does. */
  static List<Integer> preferColumns(
      List<String> header, List<Integer> indexes, Predicate<String> condition) {
    List<Integer> preferred =
        indexes.stream().filter(index -> condition.test(header.get(index))).toList();
    return preferred.isEmpty() ? indexes : preferred;
  }

  private static boolean isSameName(String name, String otherName) {
    String normalized = normalizeName(name);
    return !normalized.isEmpty()
        && normalized.equals(normalizeName(otherName))
        && !differInCurrency(name, otherName);
  }

  /** Quotes the names at {@code indexes} for a message. */
  static String quoteNames(List<String> header, List<Integer> indexes) {
    return indexes.stream()
        .map(index -> InvalidRowException.quoteText(header.get(index)))
        .collect(Collectors.joining(", "));
  }
}
