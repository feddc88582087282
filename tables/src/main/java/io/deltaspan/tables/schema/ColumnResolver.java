package io.deltaspan.tables.schema;

import static io.deltaspan.tables.schema.ColumnRole.EDGE_ID;
import static io.deltaspan.tables.schema.ColumnRole.IGNORED;
import static io.deltaspan.tables.schema.ColumnRole.SOURCE;
import static io.deltaspan.tables.schema.ColumnRole.TARGET;
import static io.deltaspan.tables.schema.ColumnRole.WEIGHT;

import io.deltaspan.tables.values.InvalidRowException;
import io.deltaspan.tables.values.Lines;
import io.deltaspan.tables.values.NullMarkers;
import io.deltaspan.tables.values.NumberParser;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the columns of one {@link TableKind} their roles: by {@code --columns}, then by the names
 * in the input of a derivation's base, then by {@link ColumnNames}, or without a header by
 * position.
 */
public sealed class ColumnResolver permits ListColumnResolver, NamedColumnResolver {
  static final String UNIT_WEIGHT_HINT = "pass --default-weight 1 to give every edge the weight 1";

  private final TableKind kind;
  private final ColumnOption option;
  private final ValueOptions values;
  private final boolean weightOptional;
  private final BaseColumns base;
  private final boolean directed;
  private BooleanSupplier idTypeQuery = () -> false;
  private @Nullable Boolean hasTextIds;

  /** Creates the resolver of a load. Checks the syntax of {@code columns}, the option's entries. */
  public ColumnResolver(@Nullable List<String> columns, ValueOptions values) {
    this(columns, values, true);
  }

  /** {@code directed} is false if the load has the option --undirected. */
  public ColumnResolver(@Nullable List<String> columns, ValueOptions values, boolean directed) {
    this(
        TableKind.EDGES,
        ColumnOption.DEFAULT_NAME,
        columns,
        values,
        values.defaultWeight() != null,
        BaseColumns.NONE,
        directed);
  }

  /**
   * Creates the resolver of a table that refers to the vertices of a snapshot.
   *
   * @param idTypeQuery whether the snapshot has text ids; called at most once, if that matters
   */
  ColumnResolver(
      TableKind kind,
      String optionName,
      List<String> columns,
      ValueOptions values,
      BooleanSupplier idTypeQuery) {
    this(kind, optionName, columns, values, false, BaseColumns.NONE, true);
    this.idTypeQuery = idTypeQuery;
  }

  /**
   * @param optionName the option whose entries are {@code columns}
   * @param weightOptional whether an edge list may lack its weight column
   * @param directed whether the snapshot of {@code base} is
   */
  public ColumnResolver(
      TableKind kind,
      String optionName,
      @Nullable List<String> columns,
      ValueOptions values,
      boolean weightOptional,
      BaseColumns base,
      boolean directed) {
    this.kind = kind;
    this.values = values;
    this.weightOptional = weightOptional && kind.equals(TableKind.EDGES);
    this.base = base;
    this.directed = directed;
    option =
        new ColumnOption(
            optionName,
            kind,
            Objects.requireNonNullElse(columns, List.of()),
            kind.equals(TableKind.EDGES) ? listRequiredRoles(kind, weightOptional) : List.of());
  }

  private static List<ColumnRole> listRequiredRoles(TableKind kind, boolean weightOptional) {
    return weightOptional ? kind.listKeyRoles() : kind.defaultRoles();
  }

  public TableKind getKind() {
    return kind;
  }

  public ColumnOption getOption() {
    return option;
  }

  public ValueOptions getValues() {
    return values;
  }

  BaseColumns getBase() {
    return base;
  }

  public boolean isDirected() {
    return directed;
  }

  boolean isWeightOptional() {
    return weightOptional;
  }

  boolean allowsMissingWeights() {
    return values.defaultWeight() != null || values.skipsMissingWeights();
  }

  /** Returns whether the ids are known to be text before any row is read. */
  public boolean hasTextIds() {
    if (hasTextIds == null) {
      hasTextIds = idTypeQuery.getAsBoolean();
    }
    return hasTextIds;
  }

  /**
   * Returns whether the first values of a column leave it open that it holds ids or numbers. A word
   * such as unknown may stand for a missing value, but then few distinct words occur.
   */
  boolean mayFitRole(Table table, int index, ColumnRole role) {
    List<String> distinctValues =
        table.listFirstValues(index).stream()
            .filter(value -> !NullMarkers.mayBeMissing(value))
            .distinct()
            .toList();
    return 2 * distinctValues.stream().filter(NumberParser::isNumeric).count()
            >= distinctValues.size()
        || (role != WEIGHT && hasTextIds());
  }

  /** Returns whether {@code record}, the first and without a number, may be a row of text ids. */
  boolean mayBeTextRow(HeadRecord record) {
    return option.listsRoles();
  }

  /** Returns whether the separator of {@code record} can be that of this kind of table. */
  boolean splitsRecord(HeadRecord record) {
    return true;
  }

  /** Returns whether two names are one weight: equal, both generic, or listed as in km|dist_km. */
  public boolean isSameWeight(String name, String otherName) {
    List<String> names = List.of(name, otherName);
    if (ColumnNames.differInCurrency(name, otherName)) {
      return base.listNames(WEIGHT).containsAll(names)
          || option.listNames().stream()
              .anyMatch(
                  entry -> names.stream().map(ColumnNames::findCurrency).allMatch(entry::contains));
    }
    return ColumnRole.normalizeName(name).equals(ColumnRole.normalizeName(otherName))
        || names.stream()
            .allMatch(each -> ColumnNames.matchesName(ColumnNames.GENERIC_WEIGHT, each))
        || names.stream().allMatch(each -> base.hasName(WEIGHT, each))
        || option.listNames().stream()
            .anyMatch(entry -> ColumnNames.findColumns(names, entry).size() == names.size());
  }

  /**
   * Returns whether {@code record} has the names of the required columns.
   *
   * @param isFirst whether only comments and blank lines precede it
   */
  boolean recognizesHeader(HeadRecord record, boolean isFirst) {
    List<String> names = record.fields();
    // A name may be a year, but a line that starts with an id, or has any number under listed
    // roles, is a row.
    boolean mayBeRow =
        kind.equals(TableKind.EDGES)
            ? record.countNumbers() > 0 && option.listsRoles()
            : record.countNumbers() > 0 || Lines.startsWithId(record.line().text());
    return (kind.isList() || names.size() > 1)
        && (hasListedNames(names) || (!mayBeRow && recognizesNames(names)));
  }

  public boolean recognizesNames(List<String> names) {
    if (hasListedNames(names)) {
      return true;
    }
    List<String> words = names.stream().filter(name -> !NumberParser.isNumeric(name)).toList();
    // A table of changes may have only a reverse weight, and a base may have had no weight column.
    boolean needsWeight =
        kind.equals(TableKind.EDGES)
            && (base.equals(BaseColumns.NONE)
                || !base.listNames(WEIGHT).isEmpty()
                || !weightOptional);
    List<ColumnRole> roles = ColumnNames.findRoles(words);
    return listRequiredRoles(kind, !needsWeight).stream()
        .allMatch(
            role ->
                roles.contains(role) || names.stream().anyMatch(name -> base.hasName(role, name)));
  }

  private boolean hasListedNames(List<String> names) {
    List<String> listed = option.listNames();
    return !listed.isEmpty()
        && listed.stream().noneMatch(name -> ColumnNames.findColumns(names, name).isEmpty());
  }

  /** Returns whether {@code text} above a single column is its name. R calls every vector x. */
  boolean mayNameSingleColumn(String text) {
    return text.matches("(?!x$)\\S+") || base.hasOtherUse(EDGE_ID, text);
  }

  /** Returns the role that {@code name} had in the base's input, or else means by itself. */
  ColumnRole findRole(String name) {
    return base.namesByRole().keySet().stream()
        .filter(role -> base.hasName(role, name))
        .min(Comparator.naturalOrder())
        .orElseGet(() -> findMeaning(name));
  }

  /** Returns the role that {@code name} means by itself in this kind of table. */
  ColumnRole findMeaning(String name) {
    return ColumnNames.findRole(name);
  }

  /** Returns whether {@code name}, in a comment, says that its column lacks {@code role}. */
  boolean contradictsRole(String name, ColumnRole role) {
    if (role == IGNORED || kind == TableKind.VERTEX_IDS || base.hasName(role, name)) {
      return false;
    }
    // A capital letter may start a sentence.
    boolean hadOtherUse =
        base.hasOtherUse(role, name)
            && (!name.matches("\\p{Lu}\\p{Ll}+") || base.listNames(IGNORED).contains(name));
    ColumnRole meaning = findMeaning(name);
    return hadOtherUse
        || (role == WEIGHT && namesOtherUnit(name))
        || (meaning != IGNORED
            && meaning != role
            && !ColumnNames.matchesName(ColumnNames.VAGUE, name));
  }

  /** Returns whether {@code columnName} is a specific weight, and another than the base's. */
  private boolean namesOtherUnit(String columnName) {
    String name = ColumnNames.stripUpdateMarker(columnName);
    List<String> baseNames = base.listNames(WEIGHT);
    return ColumnNames.findRole(name) == WEIGHT
        && !ColumnNames.matchesName(ColumnNames.GENERIC_WEIGHT, name)
        && !baseNames.isEmpty()
        && baseNames.stream().noneMatch(each -> isSameWeight(each, name));
  }

  /** Returns the roles that the fields of {@code row} would have in a file without a header. */
  List<ColumnRole> guessRoles(HeadRecord row) {
    if (option.isOrdered() && option.getOrderedRoles().containsAll(kind.listKeyRoles())) {
      return option.getOrderedRoles();
    }
    if (kind.isList()) {
      return listIndentedRoles((int) row.fields().stream().takeWhile(String::isEmpty).count());
    }
    List<ColumnRole> order = base.order();
    if (kind.equals(TableKind.EDGES)
        && order != null
        && !base.hasHeader()
        && order.size() == row.countColumns()) {
      return order;
    }
    return listRequiredRoles(kind, row.fields().size() < kind.defaultRoles().size());
  }

  /** The ids of a list may follow empty columns. */
  private List<ColumnRole> listIndentedRoles(int emptyColumnCount) {
    List<ColumnRole> roles = new ArrayList<>(Collections.nCopies(emptyColumnCount, IGNORED));
    roles.addAll(kind.defaultRoles());
    return roles;
  }

  public TableRoles resolveRoles(Table table) {
    return new RoleSelection(this, table, assignListedRoles(table)).completeRoles();
  }

  /** Returns the roles that the option gives, or the default ones of a table without a header. */
  private List<ColumnRole> assignListedRoles(Table table) {
    List<String> header = table.getHeader();
    if (header.isEmpty() && kind.needsHeader()) {
      throw new InvalidRowException(
          "the file has no header; add one with the names edge_id and those of its attributes");
    }
    if (header.isEmpty() && !option.getNamesByRole().isEmpty()) {
      throw new InvalidRowException(
          option.getName()
              + " names columns, but the file has no header; list them in order, as in "
              + describeOrder());
    }
    List<ColumnRole> roles =
        new ArrayList<>(
            option.isOrdered()
                ? option.resolveOrder(header, table.getColumnCount())
                : header.isEmpty()
                    ? selectDefaultRoles(table)
                    : Collections.nCopies(header.size(), IGNORED));
    roles.replaceAll(role -> option.isAssigned(role) ? IGNORED : role);
    option
        .getNamesByRole()
        .forEach((role, name) -> ColumnOption.assignRole(roles, header, name, role));
    roles.replaceAll(role -> kind.hasRole(role) ? role : IGNORED);
    return roles;
  }

  /** Returns an option that lists the roles of this kind of table in order. */
  private String describeOrder() {
    return option.getName()
        + (kind == TableKind.EDGES ? " edge_id," : " ")
        + kind.formatOrder(kind.defaultRoles());
  }

  /** Returns the roles of a format that defines its own columns. */
  List<ColumnRole> resolveFixedRoles(String formatName, int columnCount) {
    if (!kind.hasRole(TARGET)) {
      throw new InvalidRowException(
          "a %s file has no %s column"
              .formatted(
                  formatName,
                  kind.hasCoordinates()
                      ? "longitude"
                      : kind.getLabel(kind.defaultRoles().getFirst())));
    }
    if (kind == TableKind.DEMANDS && columnCount < kind.defaultRoles().size()) {
      throw new InvalidRowException("this " + formatName + " file has no values for the demands");
    }
    List<ColumnRole> roles =
        kind == TableKind.PAIRS
            ? List.of(SOURCE, TARGET, IGNORED).subList(0, columnCount)
            : selectLeadingRoles(columnCount);
    List<ColumnRole> listed =
        option.getOrderedRoles().stream().filter(role -> role != IGNORED).toList();
    if ((option.isOrdered()
            && !listed.equals(roles.stream().filter(role -> role != IGNORED).toList()))
        || roles.stream().anyMatch(option.getDisabledRoles()::contains)) {
      throw new InvalidRowException(
          "a " + formatName + " file defines its own columns; load it without --columns");
    }
    return roles;
  }

  /** Added edges without a header continue a base without one, and must not contradict another. */
  private List<ColumnRole> selectDefaultRoles(Table table) {
    List<Integer> filled =
        IntStream.range(0, table.getColumnCount())
            .filter(index -> table.readFirstValue(index).filter(String::isEmpty).isEmpty())
            .boxed()
            .toList();
    if (kind.isList()
        && !filled.isEmpty()
        && (filled.size() == 1 || kind.equals(TableKind.VERTEX_IDS))) {
      return listIndentedRoles(filled.getFirst());
    }
    // Empty fields after the default columns come from a separator at the end of the row.
    int columnCount =
        Math.max(
            filled.isEmpty() ? 0 : filled.getLast() + 1,
            Math.min(table.getColumnCount(), kind.defaultRoles().size()));
    List<ColumnRole> order = base.order();
    if (!kind.equals(TableKind.EDGES) || base.equals(BaseColumns.NONE)) {
      return selectLeadingRoles(columnCount);
    }
    if (order != null && order.size() == columnCount && !base.hasHeader()) {
      return order;
    }
    List<ColumnRole> roles = selectLeadingRoles(columnCount);
    if (order == null
        || (order.size() == columnCount && !order.equals(roles))
        || !order.stream()
            .filter(roles::contains)
            .toList()
            .equals(roles.stream().filter(order::contains).toList())) {
      throw new InvalidRowException(
          "the file has no header, and the input of the base snapshot may have had another column order; add a header, or list the columns in order, as in --columns source,target,weight");
    }
    return roles;
  }

  private List<ColumnRole> selectLeadingRoles(int columnCount) {
    List<ColumnRole> roles = kind.defaultRoles();
    if (columnCount == roles.size() || (weightOptional && columnCount == roles.size() - 1)) {
      return roles.subList(0, columnCount);
    }
    if (kind.equals(TableKind.EDGES) && columnCount < roles.size()) {
      throw new InvalidRowException(
          columnCount == 1
              ? "the file has one column, but an edge needs two vertices"
              : "the weight column is missing; " + UNIT_WEIGHT_HINT);
    }
    throw new InvalidRowException(
        "the file has %d column%s and no header; add a header, or list the columns in order, as in %s"
            .formatted(columnCount, columnCount == 1 ? "" : "s", describeOrder()));
  }
}
