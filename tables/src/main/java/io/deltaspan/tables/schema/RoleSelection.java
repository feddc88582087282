package io.deltaspan.tables.schema;

import static io.deltaspan.tables.schema.ColumnRole.DIRECTION;
import static io.deltaspan.tables.schema.ColumnRole.EDGE_ID;
import static io.deltaspan.tables.schema.ColumnRole.IGNORED;
import static io.deltaspan.tables.schema.ColumnRole.REVERSE_WEIGHT;
import static io.deltaspan.tables.schema.ColumnRole.SOURCE;
import static io.deltaspan.tables.schema.ColumnRole.TARGET;
import static io.deltaspan.tables.schema.ColumnRole.WEIGHT;
import static io.deltaspan.tables.values.InvalidRowException.quoteText;

import io.deltaspan.tables.values.InvalidRowException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Fills the roles that {@code --columns} leaves open in one table. A role goes to the column with
 * the name that it had in the base's input, or else to the only one whose name means it, but never
 * to a column that the base's load ignored or gave another role.
 */
final class RoleSelection {
  private final ColumnResolver resolver;
  private final TableKind kind;
  private final ColumnOption option;
  private final BaseColumns base;
  private final Table table;
  private final List<String> header;
  private final List<ColumnRole> listedRoles;
  private final List<ColumnRole> roles;
  private final Map<Integer, ColumnRole> declinedRoles = new TreeMap<>();

  /** {@code roles} has those that the option or the positions give, and is completed in place. */
  RoleSelection(ColumnResolver resolver, Table table, List<ColumnRole> roles) {
    this.resolver = resolver;
    this.table = table;
    this.roles = roles;
    kind = resolver.getKind();
    option = resolver.getOption();
    base = resolver.getBase();
    header = table.getHeader();
    listedRoles = List.copyOf(roles);
  }

  TableRoles completeRoles() {
    if (!option.isOrdered()) {
      refuseCompetingColumns();
      List.of(SOURCE, TARGET, WEIGHT, EDGE_ID).forEach(this::selectBaseColumn);
      kind.defaultRoles().forEach(role -> selectSynonym(role, findSynonyms(role)));
    }
    kind.listKeyRoles().forEach(this::requireColumn);
    refuseOwnKey();
    if (kind.equals(TableKind.EDGES)) {
      if (!resolver.isWeightOptional() && !header.isEmpty()) {
        requireColumn(WEIGHT);
      }
      selectSynonym(EDGE_ID, testFirstValues(EDGE_ID, _ -> true));
      selectDirection();
      selectReverseWeight();
      refusePossibleDirections();
      refuseRolesThatTheBaseDisabled();
    } else if (kind.hasRole(WEIGHT)) {
      if (!option.isOrdered()) {
        selectReverseWeight();
      }
      if (!(resolver.isDirected() && roles.contains(REVERSE_WEIGHT))) {
        requireColumn(WEIGHT);
      }
    }

    return new TableRoles(roles, declinedRoles);
  }

  /** Takes the column that has the base's name for {@code role}, if there is one. */
  private void selectBaseColumn(ColumnRole role) {
    List<Integer> similar = findUsableColumns(role, name -> base.hasName(role, name));
    selectColumn(role, ColumnNames.preferColumns(header, similar, base.listNames(role)::contains));
    String name = findName(role);
    // The rows of an exported snapshot have these names, and each in its own role.
    if (!similar.isEmpty()
        && !isOwnName(role, name)
        && ExportHeader.listNames(true, null).contains(name)) {
      throw new InvalidRowException(
          "the column %s was the %s in the input of the base snapshot, but is the %s in its export; state each role with %s ROLE=NAME"
              .formatted(quoteText(name), role.getName(), name, option.getName()));
    }
  }

  /** Takes the one of {@code candidates}. Throws if that could change the base's unit. */
  private void selectSynonym(ColumnRole role, List<Integer> candidates) {
    selectColumn(role, candidates);
    String name = findName(role);
    if (candidates.isEmpty() || isOwnName(role, name)) {
      return;
    }
    if (!base.recorded()) {
      throw new InvalidRowException(
          "the base snapshot does not record all columns of its input; if %s is its %s, pass %3$s %2$s=NAME"
              .formatted(quoteText(name), role.getName(), option.getName()));
    }
    List<String> baseNames = base.listNames(WEIGHT);
    if (role == WEIGHT
        && !baseNames.isEmpty()
        && baseNames.stream().noneMatch(each -> resolver.isSameWeight(each, name))) {
      throw createUnitError(role, baseNames.getFirst());
    }
  }

  /**
   * Returns the synonyms of {@code role}, without those that have an {@code isAmbiguous} name and
   * whose first value is of another kind. The parser holds their other values to that kind.
   */
  private List<Integer> testFirstValues(ColumnRole role, Predicate<String> isAmbiguous) {
    List<Integer> synonyms = findSynonyms(role);
    for (int index : synonyms) {
      if (isAmbiguous.test(header.get(index))
          && table
              .readFirstValue(index)
              .filter(value -> DeclinedColumn.declinesRole(role, value, resolver.getValues()))
              .isPresent()) {
        declinedRoles.put(index, role);
      }
    }
    return synonyms.stream().filter(index -> !declinedRoles.containsKey(index)).toList();
  }

  private void selectDirection() {
    selectBaseColumn(DIRECTION);
    selectColumn(
        DIRECTION,
        ColumnNames.preferColumns(
            header,
            testFirstValues(DIRECTION, name -> ColumnNames.matchesName(ColumnNames.BEARING, name)),
            ColumnNames.SECONDARY_DIRECTION.asMatchPredicate().negate()));
  }

  /**
   * Takes the reverse of the selected weight. The reverse of another column may still mark one-way
   * rows, so it is ignored only in a load whose direction column does that.
   */
  private void selectReverseWeight() {
    String weightName = findName(WEIGHT);
    boolean isLoad = base.equals(BaseColumns.NONE);
    Predicate<String> isPaired = name -> ColumnNames.isReverseOf(name, weightName);
    if (isLoad
        || (option.getNamesByRole().containsKey(WEIGHT) && !base.hasName(WEIGHT, weightName))) {
      // The reverse of a weight that the base ignored was ignored with it.
      selectColumn(REVERSE_WEIGHT, findOpenColumns(REVERSE_WEIGHT, isPaired));
    } else {
      selectBaseColumn(REVERSE_WEIGHT);
      selectColumn(REVERSE_WEIGHT, findUsableColumns(REVERSE_WEIGHT, isPaired));
      selectColumn(
          REVERSE_WEIGHT,
          findUsableColumns(REVERSE_WEIGHT, name -> isOwnName(REVERSE_WEIGHT, name)));
    }
    Predicate<String> isSettled =
        name ->
            isLoad
                && roles.contains(DIRECTION)
                && (option.isAssigned(DIRECTION)
                    || header.stream().anyMatch(other -> ColumnNames.isReverseOf(name, other)));
    List<Integer> undecided =
        findUsableColumns(
            REVERSE_WEIGHT,
            name ->
                (ColumnNames.mayBeReverse(name, weightName) || base.hasName(REVERSE_WEIGHT, name))
                    && !isSettled.test(name));
    if (!undecided.isEmpty()) {
      throw new InvalidRowException(
          "the column(s) %s may hold the weight from target to source, but not by name that of %s; select the matching weight with %s weight=NAME, pair one with reverse_weight=NAME, or ignore them with reverse_weight=-"
              .formatted(
                  ColumnNames.quoteNames(header, undecided),
                  weightName.isEmpty() ? "a weight column" : "the weight " + quoteText(weightName),
                  option.getName()));
    }
  }

  /** Unless a column already says which rows are one-way, the user decides on those that may. */
  private void refusePossibleDirections() {
    List<Integer> undecided =
        findUsableColumns(
            DIRECTION, name -> ColumnNames.matchesName(ColumnNames.POSSIBLE_DIRECTION, name));
    if (!undecided.isEmpty() && !roles.contains(REVERSE_WEIGHT)) {
      throw new InvalidRowException(
          "the column(s) %s may say which rows are one-way; use one with --columns direction=NAME, or ignore them with direction=-"
              .formatted(ColumnNames.quoteNames(header, undecided)));
    }
  }

  /**
   * Throws if a column with the base's name competes with the columns source and target, as an
   * export has them, or with a weight column that may hold the new values.
   */
  private void refuseCompetingColumns() {
    if (header.containsAll(List.of(SOURCE.getName(), TARGET.getName()))) {
      for (ColumnRole role : List.of(SOURCE, TARGET)) {
        requireSingleCandidate(
            role,
            findUsableColumns(
                role, name -> name.equals(role.getName()) || base.hasName(role, name)));
      }
    }
    for (ColumnRole role : List.of(WEIGHT, REVERSE_WEIGHT)) {
      List<Integer> known =
          findUsableColumns(role, name -> base.hasName(role, name) || isOwnName(role, name));
      List<Integer> others =
          findUsableColumns(
              role,
              name -> {
                String bareName = ColumnNames.stripUpdateMarker(name);
                return !base.hasName(role, name)
                    && (isOwnName(role, bareName) || base.hasName(role, bareName));
              });
      // The names of an export have their own error.
      if (!others.isEmpty()
          && !known.isEmpty()
          && known.stream()
              .map(header::get)
              .allMatch(
                  name ->
                      isOwnName(role, name)
                          || !ExportHeader.listNames(true, null).contains(name))) {
        requireSingleCandidate(
            role, Stream.concat(known.stream(), others.stream()).distinct().sorted().toList());
      }
    }
  }

  /** In a table of changes, a column id may number the changes, while another names their edges. */
  private void refuseOwnKey() {
    if (kind == TableKind.EDGES
        || listedRoles.contains(EDGE_ID)
        || !ColumnNames.matchesName(ColumnNames.OWN_KEY, findName(EDGE_ID))) {
      return;
    }
    requireSingleCandidate(
        EDGE_ID,
        IntStream.range(0, header.size())
            .filter(
                index ->
                    roles.get(index) == EDGE_ID
                        || (roles.get(index) == IGNORED && mayHoldEdgeIds(index)))
            .boxed()
            .toList());
  }

  private boolean mayHoldEdgeIds(int index) {
    String name = header.get(index);
    return (ColumnNames.matchesName(ColumnNames.POSSIBLE_EDGE_ID, name)
            || ColumnNames.ID_SUFFIX.matcher(name).matches())
        && List.of(EDGE_ID, IGNORED).contains(ColumnNames.findRole(name))
        && !base.hasOtherUse(EDGE_ID, name)
        && resolver.mayFitRole(table, index, EDGE_ID);
  }

  private void refuseRolesThatTheBaseDisabled() {
    for (ColumnRole role : base.parseOption().getDisabledRoles()) {
      if (role != EDGE_ID && roles.contains(role) && !listedRoles.contains(role)) {
        throw new InvalidRowException(
            "the base snapshot was loaded with %s=-; use the column %s with --columns %1$s=NAME, or ignore it with %1$s=-"
                .formatted(role.getName(), quoteText(findName(role))));
      }
    }
  }

  private void requireColumn(ColumnRole role) {
    if (roles.contains(role)) {
      return;
    }
    List<Integer> refused = findOpenColumns(role, name -> ColumnNames.findRole(name) == role);
    List<String> baseNames = base.listNames(role);
    StringBuilder message =
        new StringBuilder(
            ColumnOption.describeHeader(header) + " has no " + role.getName() + " column");
    if (!refused.isEmpty()) {
      boolean areAttributes =
          refused.stream().map(header::get).allMatch(resolver.getValues().attributes()::hasName);
      message.append(
          (areAttributes
                  ? ", because %s is an attribute"
                  : ", because the load of the base snapshot did not use %s as one")
              .formatted(ColumnNames.quoteNames(header, refused)));
    }
    if (!baseNames.isEmpty()) {
      message.append(" (the base's was ").append(quoteText(baseNames.getFirst())).append(')');
    } else if (role == EDGE_ID && base.recorded() && !base.hasColumn(role)) {
      message.append(" (the base's ids are row indexes)");
    }
    message.append(
        switch (role) {
          case WEIGHT ->
              "; name it with %s weight=NAME".formatted(option.getName())
                  + (kind.hasRole(SOURCE) ? ", or " + ColumnResolver.UNIT_WEIGHT_HINT : "");
          case EDGE_ID ->
              "; name it with %s edge_id=NAME. 'deltaspan snapshot export' lists the ids of a snapshot's edges"
                  .formatted(option.getName());
          default -> "; " + option.describeNaming();
        });
    throw new InvalidRowException(message.toString());
  }

  private void selectColumn(ColumnRole role, List<Integer> candidates) {
    requireSingleCandidate(role, candidates);
    candidates.forEach(index -> roles.set(index, role));
    if (!candidates.isEmpty() && (role == WEIGHT || role == REVERSE_WEIGHT)) {
      List<String> baseNames =
          base.listNames(WEIGHT).stream()
              .filter(name -> !ColumnNames.findCurrency(name).isEmpty())
              .toList();
      if (!baseNames.isEmpty()
          && baseNames.stream()
              .allMatch(name -> ColumnNames.differInCurrency(name, findName(role)))) {
        throw createUnitError(role, baseNames.getFirst());
      }
    }
  }

  private void requireSingleCandidate(ColumnRole role, List<Integer> candidates) {
    if (candidates.size() > 1) {
      throw new InvalidRowException(
          option.describeCandidates(header, candidates, role.getName(), role.getName() + "=NAME")
              + (kind.defaultRoles().contains(role)
                  ? ""
                  : ", or none with " + role.getName() + "=-"));
    }
  }

  private InvalidRowException createUnitError(ColumnRole role, String baseName) {
    return new InvalidRowException(
        "the %s column is %s, but that of the base snapshot was %s; convert it to that unit and name or, if the unit is the same, pass %4$s %1$s=NAME"
            .formatted(
                role.getName(), quoteText(findName(role)), quoteText(baseName), option.getName()));
  }

  private static boolean isOwnName(ColumnRole role, String name) {
    return ColumnRole.normalizeName(name).equals(ColumnRole.normalizeName(role.getName()));
  }

  private String findName(ColumnRole role) {
    return roles.contains(role) && !header.isEmpty() ? header.get(roles.indexOf(role)) : "";
  }

  private List<Integer> findSynonyms(ColumnRole role) {
    boolean hasTextIds = role == EDGE_ID && ColumnNames.isSumoHeader(header);
    return findUsableColumns(
        role,
        name ->
            ColumnNames.findRole(name) == role
                && !hasTextIds
                && !(role == WEIGHT && resolver.getValues().attributes().hasName(name)));
  }

  private List<Integer> findUsableColumns(ColumnRole role, Predicate<String> condition) {
    return findOpenColumns(role, condition.and(name -> !base.hasOtherUse(role, name)));
  }

  /** Returns the columns without a role whose name matches; none if {@code role} is decided. */
  private List<Integer> findOpenColumns(ColumnRole role, Predicate<String> condition) {
    boolean isOpen = kind.hasRole(role) && !roles.contains(role) && !option.isAssigned(role);
    return IntStream.range(0, isOpen ? header.size() : 0)
        .filter(index -> roles.get(index) == IGNORED && !option.skipsColumn(index))
        .filter(index -> condition.test(header.get(index)))
        .boxed()
        .toList();
  }
}
