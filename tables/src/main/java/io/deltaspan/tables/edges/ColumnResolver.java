package io.deltaspan.tables.edges;

import static io.deltaspan.tables.edges.ColumnOption.NAME_HINT;
import static io.deltaspan.tables.edges.ColumnRole.DIRECTION;
import static io.deltaspan.tables.edges.ColumnRole.EDGE_ID;
import static io.deltaspan.tables.edges.ColumnRole.IGNORED;
import static io.deltaspan.tables.edges.ColumnRole.REVERSE_WEIGHT;
import static io.deltaspan.tables.edges.ColumnRole.SOURCE;
import static io.deltaspan.tables.edges.ColumnRole.TARGET;
import static io.deltaspan.tables.edges.ColumnRole.WEIGHT;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns a role to each column, from a file's header and the {@code --columns} option. A role that
 * the option leaves open goes to the one column whose name means it; two such columns are an error.
 */
public sealed class ColumnResolver permits DerivationColumnResolver {
  static final List<ColumnRole> DEFAULT_ROLES = List.of(SOURCE, TARGET, WEIGHT);
  static final List<ColumnRole> ENDPOINT_ROLES = List.of(SOURCE, TARGET);
  static final String UNIT_WEIGHT_HINT = "pass --default-weight 1 to give every edge the weight 1";

  /** A column named direction with more distinct values holds something else, such as bearings. */
  private static final int MAX_DIRECTION_VALUE_COUNT = 12;

  private final ColumnOption option;
  private final boolean weightOptional;
  private final boolean inspectsUnknownColumns;

  public ColumnResolver(@Nullable List<String> columns) {
    this(columns, false);
  }

  /** Checks the syntax of {@code columns}, the entries of the option, if it was given. */
  public ColumnResolver(@Nullable List<String> columns, boolean weightOptional) {
    this(
        new ColumnOption(
            Objects.requireNonNullElse(columns, List.of()),
            weightOptional ? ENDPOINT_ROLES : DEFAULT_ROLES),
        weightOptional);
  }

  ColumnResolver(ColumnOption option, boolean weightOptional) {
    this(option, weightOptional, false);
  }

  private ColumnResolver(
      ColumnOption option, boolean weightOptional, boolean inspectsUnknownColumns) {
    this.option = option;
    this.weightOptional = weightOptional;
    this.inspectsUnknownColumns = inspectsUnknownColumns;
  }

  /** Returns the resolver of a load. Unless it is undirected, any column may make rows one-way. */
  public static ColumnResolver createForLoad(
      @Nullable List<String> columns, boolean weightOptional, boolean isUndirected) {
    return new ColumnResolver(
        new ColumnResolver(columns, weightOptional).option, weightOptional, !isUndirected);
  }

  ColumnOption getOption() {
    return option;
  }

  boolean isWeightOptional() {
    return weightOptional;
  }

  /** Returns the optional roles that all files of a table must have, or none. */
  public List<ColumnRole> listUniformRoles() {
    return List.of(EDGE_ID, REVERSE_WEIGHT, DIRECTION);
  }

  /** Returns whether two names are one weight: equal, both generic, or listed as in km|dist_km. */
  public boolean isSameWeight(String name, String otherName) {
    List<String> names = List.of(name, otherName);
    if (ColumnNames.differInCurrency(name, otherName)) {
      return option.listNames().stream()
          .anyMatch(
              entry -> names.stream().map(ColumnNames::findCurrency).allMatch(entry::contains));
    }
    return ColumnRole.normalizeName(name).equals(ColumnRole.normalizeName(otherName))
        || names.stream()
            .allMatch(each -> ColumnNames.matchesName(ColumnNames.GENERIC_WEIGHT, each))
        || option.listNames().stream()
            .anyMatch(entry -> ColumnNames.findColumns(names, entry).size() == names.size());
  }

  /** Returns whether the names in {@code fields} identify a source, a target and a weight. */
  boolean recognizesHeader(List<String> fields) {
    List<String> names = option.listNames();
    return fields.size() > 1
        && (ColumnNames.findRoles(fields).containsAll(DEFAULT_ROLES)
            || (!names.isEmpty()
                && names.stream()
                    .noneMatch(name -> ColumnNames.findColumns(fields, name).isEmpty())));
  }

  /** Returns whether {@code text} above a table of one column may be its name, and not a title. */
  boolean mayNameSingleColumn(String text) {
    return false;
  }

  /**
   * Returns whether a comment is the header, and not prose.
   *
   * @param names one for each field of the rows, as {@code separator} splits the comment
   */
  boolean recognizesComment(List<String> names, Separator separator, Separator rowSeparator) {
    return recognizesHeader(names)
        || (recognizesEndpoints(names) && !ColumnNames.findRoles(names).contains(IGNORED));
  }

  /** Returns the role that {@code name} means by itself or, in a derivation, by the base. */
  ColumnRole findRole(String name) {
    return ColumnNames.findRole(name);
  }

  /** Returns whether {@code name} says that its column does not hold {@code role}. */
  boolean contradictsRole(String name, ColumnRole role) {
    Set<ColumnRole> meanings = NameList.findPossibleRoles(name);
    return role != IGNORED && !meanings.isEmpty() && !meanings.contains(role);
  }

  static boolean recognizesEndpoints(List<String> fields) {
    return ColumnNames.findRoles(fields).containsAll(ENDPOINT_ROLES);
  }

  /** Returns the role of each column of {@code table}. */
  List<ColumnRole> resolveRoles(Table table) {
    List<ColumnRole> roles = assignListedRoles(table);
    if (!table.getHeader().isEmpty()) {
      new Recognition(table, roles).completeRoles();
    }
    return roles;
  }

  /** Returns the roles that the option gives, or the default ones of a table without a header. */
  final List<ColumnRole> assignListedRoles(Table table) {
    List<String> header = table.getHeader();
    if (header.isEmpty() && !option.getNamesByRole().isEmpty()) {
      throw new InvalidRowException(
          "--columns names columns, but the file has no header; list them in order, as in --columns edge_id,source,target,weight");
    }
    List<ColumnRole> roles =
        new ArrayList<>(
            option.isOrdered()
                ? option.resolveOrder(header, table.getColumnCount())
                : header.isEmpty()
                    ? getDefaultRoles(table.getUsedColumnCount())
                    : Collections.nCopies(header.size(), IGNORED));
    roles.replaceAll(role -> option.isAssigned(role) ? IGNORED : role);
    option
        .getNamesByRole()
        .forEach((role, name) -> ColumnOption.assignRole(roles, header, name, role));

    return roles;
  }

  /** Returns the roles of a format that defines its own columns. */
  List<ColumnRole> resolveFixedRoles(String formatName, int columnCount) {
    List<ColumnRole> roles = getDefaultRoles(columnCount);
    List<ColumnRole> listed =
        option.getOrderedRoles().stream().filter(role -> role != IGNORED).toList();
    if ((option.isOrdered() && !listed.equals(roles))
        || roles.stream().anyMatch(option.getDisabledRoles()::contains)) {
      throw new InvalidRowException(
          "a " + formatName + " file defines its own columns; load it without --columns");
    }
    return roles;
  }

  List<ColumnRole> getDefaultRoles(int columnCount) {
    if (columnCount > DEFAULT_ROLES.size()) {
      throw new InvalidRowException(
          "the file has "
              + columnCount
              + " columns and no header; list them in order, as in --columns edge_id,source,target,weight");
    }
    if (columnCount < ENDPOINT_ROLES.size()) {
      throw new InvalidRowException("the file has one column, but an edge needs two vertices");
    }
    if (columnCount < DEFAULT_ROLES.size() && !weightOptional) {
      throw new InvalidRowException("the weight column is missing; " + UNIT_WEIGHT_HINT);
    }
    return DEFAULT_ROLES.subList(0, columnCount);
  }

  /** Fills the open roles of one table by its column names. */
  private final class Recognition {
    private final Table table;
    private final List<String> header;
    private final List<ColumnRole> roles;

    Recognition(Table table, List<ColumnRole> roles) {
      this.table = table;
      this.roles = roles;
      header = table.getHeader();
    }

    void completeRoles() {
      if (!option.isOrdered()) {
        DEFAULT_ROLES.forEach(this::recognizeRequiredRole);
      }
      selectColumn(EDGE_ID, filterColumns(findCandidates(EDGE_ID), this::mayHoldEdgeIds));
      List<Integer> directions = filterColumns(findCandidates(DIRECTION), this::mayRestrictTravel);
      List<Integer> primary =
          filterColumns(
              directions,
              index -> !ColumnNames.SECONDARY_DIRECTION.matcher(header.get(index)).matches());
      selectColumn(DIRECTION, primary.isEmpty() ? directions : primary);
      recognizeReverseWeight();
      refusePossibleDirections();
      refusePossibleReverseWeights();
    }

    private void refusePossibleReverseWeights() {
      int weightIndex = roles.indexOf(WEIGHT);
      List<Integer> undecided =
          !inspectsUnknownColumns || weightIndex < 0 || roles.contains(DIRECTION)
              ? List.of()
              : filterColumns(
                  findOpenColumns(REVERSE_WEIGHT, _ -> true),
                  index -> new UnknownColumns(table).mayHoldReverseWeights(index, weightIndex));
      if (!undecided.isEmpty()) {
        throw new InvalidRowException(
            "the column(s) %s may hold the weight from target to source; use one with --columns reverse_weight=NAME, or ignore them with reverse_weight=-"
                .formatted(ColumnNames.quoteNames(header, undecided)));
      }
    }

    /** Unless a column already says which rows are one-way, the user decides on those that may. */
    private void refusePossibleDirections() {
      List<Integer> undecided =
          roles.contains(REVERSE_WEIGHT)
              ? List.of()
              : filterColumns(findOpenColumns(DIRECTION, _ -> true), this::mayHoldDirections);
      if (!undecided.isEmpty()) {
        throw new InvalidRowException(
            "the column(s) %s may say which rows are one-way; use one with --columns direction=NAME, or ignore them with direction=-"
                .formatted(ColumnNames.quoteNames(header, undecided)));
      }
    }

    private boolean mayHoldDirections(int index) {
      String name = header.get(index);
      return ColumnNames.matchesName(ColumnNames.POSSIBLE_DIRECTION, name)
          || (ColumnNames.matchesName(ColumnNames.CATEGORY, name)
              && DirectionReader.areMixedDirections(table.sampleColumn(index)))
          || (inspectsUnknownColumns && new UnknownColumns(table).mayHoldDirections(index));
    }

    private void recognizeRequiredRole(ColumnRole role) {
      selectColumn(role, findCandidates(role));
      if (!roles.contains(role) && !(role == WEIGHT && weightOptional)) {
        throw new InvalidRowException(
            "%s has no %s column%s"
                .formatted(
                    ColumnOption.describeHeader(header),
                    role.getName(),
                    role == WEIGHT
                        ? "; name it with --columns weight=NAME, or " + UNIT_WEIGHT_HINT
                        : NAME_HINT));
      }
    }

    /**
     * Takes the reverse of the weight column. The reverse of another column may still mark one-way
     * rows, so it is ignored only if a direction column does that.
     */
    private void recognizeReverseWeight() {
      String weightName = roles.contains(WEIGHT) ? header.get(roles.indexOf(WEIGHT)) : "";
      selectColumn(
          REVERSE_WEIGHT,
          findOpenColumns(REVERSE_WEIGHT, name -> ColumnNames.isReverseOf(name, weightName)));
      List<Integer> undecided =
          filterColumns(
              findOpenColumns(REVERSE_WEIGHT, name -> ColumnNames.mayBeReverse(name, weightName)),
              index ->
                  !roles.contains(DIRECTION)
                      || !(option.isAssigned(DIRECTION) || hasForwardColumn(index)));
      if (!undecided.isEmpty()) {
        throw new InvalidRowException(
            "the column(s) %s may hold the weight from target to source, but not by name that of %s; select the matching weight with --columns weight=NAME, pair one with reverse_weight=NAME, or ignore them with reverse_weight=-"
                .formatted(
                    ColumnNames.quoteNames(header, undecided),
                    weightName.isEmpty()
                        ? "a weight column"
                        : "the weight " + InvalidRowException.quoteText(weightName)));
      }
    }

    private boolean hasForwardColumn(int reverseIndex) {
      return header.stream()
          .anyMatch(name -> ColumnNames.isReverseOf(header.get(reverseIndex), name));
    }

    /**
     * A column of mostly text holds names. Among numbers, text is a bad id that the parser reports.
     */
    private boolean mayHoldEdgeIds(int index) {
      List<String> values = table.sampleColumn(index);
      return 2
              * values.stream()
                  .filter(value -> NumberParser.isNumeric(value) || NullMarkers.mayBeMissing(value))
                  .count()
          >= values.size();
    }

    private boolean mayRestrictTravel(int index) {
      if (!ColumnNames.matchesName(ColumnNames.BEARING, header.get(index))) {
        return true;
      }
      List<String> text = table.sampleColumn(index);
      List<String> values =
          text.isEmpty()
              ? table.sampleRows(index).stream().filter(value -> !value.isEmpty()).toList()
              : text;
      return values.isEmpty()
          || (values.stream().distinct().count() <= MAX_DIRECTION_VALUE_COUNT
              && !values.stream()
                  .allMatch(
                      value -> ColumnNames.matchesName(ColumnNames.COMPASS_DIRECTION, value)));
    }

    private List<Integer> findCandidates(ColumnRole role) {
      return findOpenColumns(role, name -> ColumnNames.findRole(name) == role);
    }

    /** Returns the columns without a role whose name matches; none if {@code role} is decided. */
    private List<Integer> findOpenColumns(ColumnRole role, Predicate<String> namePredicate) {
      return roles.contains(role) || option.isAssigned(role)
          ? List.of()
          : IntStream.range(0, header.size())
              .filter(index -> roles.get(index) == IGNORED && !option.skipsColumn(index))
              .filter(index -> namePredicate.test(header.get(index)))
              .boxed()
              .toList();
    }

    private static List<Integer> filterColumns(List<Integer> indexes, Predicate<Integer> test) {
      return indexes.stream().filter(test).toList();
    }

    private void selectColumn(ColumnRole role, List<Integer> candidates) {
      assignCandidate(header, roles, role, candidates);
    }
  }

  /** Gives {@code role} to the one candidate, if there is one. */
  static void assignCandidate(
      List<String> header, List<ColumnRole> roles, ColumnRole role, List<Integer> candidates) {
    requireSingleCandidate(header, role, candidates);
    candidates.forEach(index -> roles.set(index, role));
  }

  /** Throws if {@code role} has several candidates. */
  static void requireSingleCandidate(
      List<String> header, ColumnRole role, List<Integer> candidates) {
    if (candidates.size() > 1) {
      throw new InvalidRowException(
          "each of the columns %s could be the %s; choose one with --columns %2$s=NAME%s"
              .formatted(
                  ColumnNames.quoteNames(header, candidates),
                  role.getName(),
                  DEFAULT_ROLES.contains(role) ? "" : ", or none with " + role.getName() + "=-"));
    }
  }
}
