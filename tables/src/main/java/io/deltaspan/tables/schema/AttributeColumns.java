package io.deltaspan.tables.schema;

import io.deltaspan.tables.values.InvalidRowException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The numbers that a table has beside the roles of its columns. A column may be both an attribute
 * and the weight.
 *
 * @param names each may list alternatives, as in lon|x
 * @param areCoordinates whether the numbers are a longitude and a latitude, and so have a sign
 * @param copiedRoles if not empty, the weight column that each copies, whatever its name in a file
 */
public record AttributeColumns(
    List<String> names, boolean areCoordinates, List<ColumnRole> copiedRoles) {
  public static final AttributeColumns NONE = new AttributeColumns(List.of(), false);

  /** The index of an attribute that a header lacks. */
  public static final int NO_COLUMN = -1;

  public static final List<String> AXES = List.of("longitude", "latitude");

  private static final int MAX_ATTRIBUTE_COUNT = 32;
  private static final Pattern NAME = Pattern.compile("[\\p{L}_][\\p{L}\\p{N} _:.-]{0,39}");

  /** Exports have columns with these names beside the sums of attributes. */
  private static final Pattern RESERVED_NAME =
      Pattern.compile(
          "(?i)(route_)?(source|target)|vertex|edge_id|predecessor|sequence|rank|geometry");

  public AttributeColumns(List<String> names, boolean areCoordinates) {
    this(names, areCoordinates, List.of());
  }

  public boolean copiesWeights() {
    return !copiedRoles.isEmpty();
  }

  /** Validates the value of {@code --attributes}. */
  public static AttributeColumns parse(@Nullable List<String> names) {
    if (names == null) {
      return NONE;
    }
    Set<String> normalizedNames = new HashSet<>();
    for (String name : names) {
      if (name == null
          || !NAME.matcher(name).matches()
          || RESERVED_NAME.matcher(name).matches()
          || !normalizedNames.add(ColumnRole.normalizeName(name))
          || normalizedNames.size() > MAX_ATTRIBUTE_COUNT) {
        throw InvalidRowException.createError(
            "--attributes needs up to %d distinct column names, each a letter and up to 39 letters, digits, spaces or _:.- and not that of an id column, but has %s"
                .formatted(
                    MAX_ATTRIBUTE_COUNT, InvalidRowException.quoteText(String.valueOf(name))));
      }
    }
    return new AttributeColumns(names, false);
  }

  /** Returns the column index of each attribute, or {@link #NO_COLUMN}. */
  public int[] findColumns(List<String> header) {
    return names.stream()
        .mapToInt(
            name -> ColumnNames.findColumns(header, name).stream().findFirst().orElse(NO_COLUMN))
        .toArray();
  }

  /** Like {@link #findColumns(List)}, and considers {@link #copiedRoles}. */
  public int[] findColumns(FileLayout layout) {
    return copiesWeights()
        ? copiedRoles.stream().mapToInt(layout.roles()::indexOf).toArray()
        : findColumns(layout.header());
  }

  /** Returns whether the column of {@code role} is among the best matches of a name. */
  public boolean namesRole(FileLayout layout, ColumnRole role) {
    int column = layout.roles().indexOf(role);
    return names.stream()
        .anyMatch(name -> ColumnNames.findColumns(layout.header(), name).contains(column));
  }

  /** Returns the name by which messages refer to an attribute. */
  public String getLabel(int attribute) {
    return areCoordinates ? AXES.get(attribute) : "attribute " + names.get(attribute);
  }

  /**
   * Throws unless {@code header} has all attributes, or else at least one, and none twice. A copy
   * of a weight needs no name.
   */
  public void validateHeader(List<String> header, boolean needsAll) {
    boolean hasAny = Arrays.stream(findColumns(header)).anyMatch(column -> column != NO_COLUMN);
    for (int attribute = 0; !copiesWeights() && attribute < names.size(); attribute++) {
      int matchCount = ColumnNames.findColumns(header, names.get(attribute)).size();
      if (matchCount > 1 || (matchCount == 0 && (needsAll || !hasAny))) {
        throw new InvalidRowException(
            "%s has %s for the %s"
                .formatted(
                    header.isEmpty()
                        ? "the file has no header, and so"
                        : ColumnOption.describeHeader(header),
                    matchCount == 0 ? "no column" : "several columns",
                    needsAll || hasAny
                        ? getLabel(attribute)
                        : "attributes " + String.join(", ", names)));
      }
    }
  }

  /** Throws if an update has a column such as new_km, which may hold the new values of km. */
  public void refuseMarkedColumns(List<String> header) {
    for (String name : header) {
      String bareName = ColumnNames.stripUpdateMarker(name);
      if (!hasName(name) && hasName(bareName)) {
        throw new InvalidRowException(
            "the column %s may hold the new values of an attribute; give the attribute's own name to the column with the new values, and remove any other"
                .formatted(InvalidRowException.quoteText(name)));
      }
    }
  }

  public boolean hasName(String columnName) {
    return names.stream()
        .anyMatch(name -> !ColumnNames.findColumns(List.of(columnName), name).isEmpty());
  }
}
