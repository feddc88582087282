package io.deltaspan.tables.schema;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The columns from which a snapshot was loaded, by which the tables of its derivations are read.
 *
 * @param namesByRole the header names of each role that had a column, and of the ignored columns
 * @param order the role of each column of the first file, or null if that was not recorded
 * @param option the entries of the load's {@code --columns}
 * @param recorded false if the ignored columns are unknown, so that no synonym is trusted
 */
@JsonIgnoreProperties("text_names")
public record BaseColumns(
    Map<ColumnRole, List<String>> namesByRole,
    @Nullable List<ColumnRole> order,
    List<String> option,
    boolean recorded) {

  /** The columns source, target and weight without a header. */
  public static final BaseColumns DEFAULT =
      new BaseColumns(
          new EnumMap<>(
              Map.of(
                  ColumnRole.SOURCE,
                  List.of(),
                  ColumnRole.TARGET,
                  List.of(),
                  ColumnRole.WEIGHT,
                  List.of())),
          TableKind.EDGES.defaultRoles(),
          List.of(),
          true);

  /** The base of a load, which has none. */
  static final BaseColumns NONE = new BaseColumns(Map.of(), List.of(), List.of(), true);

  public boolean hasColumn(ColumnRole role) {
    return namesByRole.containsKey(role);
  }

  public List<String> listNames(ColumnRole role) {
    return namesByRole.getOrDefault(role, List.of());
  }

  /**
   * Returns whether the column of {@code role} had this name, or could have had it by the option.
   */
  public boolean hasName(ColumnRole role, String name) {
    return Stream.concat(
            listNames(role).stream(), Stream.ofNullable(parseOption().getNamesByRole().get(role)))
        .anyMatch(each -> !ColumnNames.findColumns(List.of(name), each).isEmpty());
  }

  /** Returns whether a column with this name was ignored, or had another role than {@code role}. */
  boolean hasOtherUse(ColumnRole role, String name) {
    return !listNames(role).contains(name)
        && namesByRole.keySet().stream().anyMatch(other -> other != role && hasName(other, name));
  }

  /** Returns the header names of the columns that held {@code attribute}. */
  public List<String> listAttributeHeaders(String attribute) {
    return namesByRole.values().stream()
        .flatMap(List::stream)
        .filter(name -> !ColumnNames.findColumns(List.of(name), attribute).isEmpty())
        .toList();
  }

  boolean hasHeader() {
    return !listNames(ColumnRole.SOURCE).isEmpty();
  }

  ColumnOption parseOption() {
    return new ColumnOption(ColumnOption.DEFAULT_NAME, TableKind.EDGES, option, List.of());
  }

  public BaseColumns removeRole(ColumnRole role) {
    Map<ColumnRole, List<String>> names = new EnumMap<>(namesByRole);
    names.remove(role);
    return new BaseColumns(
        names,
        order == null ? null : order.stream().filter(each -> each != role).toList(),
        option,
        recorded);
  }

  /** Adds the reverse_weight role if only {@code columnNames}, those of a change table, have it. */
  public BaseColumns adoptReverseWeight(Map<ColumnRole, String> columnNames) {
    String name = columnNames.get(ColumnRole.REVERSE_WEIGHT);
    if (name == null || hasColumn(ColumnRole.REVERSE_WEIGHT)) {
      return this;
    }
    Map<ColumnRole, List<String>> names = new EnumMap<>(namesByRole);
    names.put(ColumnRole.REVERSE_WEIGHT, name.isEmpty() ? List.of() : List.of(name));
    return new BaseColumns(names, order, option, recorded);
  }

  /** Gives a weight column without a name that of a change table, which then states the unit. */
  public BaseColumns adoptWeightName(String name) {
    if (!recorded
        || !List.of().equals(namesByRole.get(ColumnRole.WEIGHT))
        || name.isEmpty()
        || (ColumnNames.matchesName(ColumnNames.GENERIC_WEIGHT, name)
            && ColumnNames.findCurrency(name).isEmpty())) {
      return this;
    }
    Map<ColumnRole, List<String>> names = new EnumMap<>(namesByRole);
    names.put(ColumnRole.WEIGHT, List.of(name));
    return new BaseColumns(names, order, option, true);
  }
}
