package io.deltaspan.tables.edges;

import static io.deltaspan.tables.edges.ColumnRole.DIRECTION;
import static io.deltaspan.tables.edges.ColumnRole.EDGE_ID;
import static io.deltaspan.tables.edges.ColumnRole.IGNORED;
import static io.deltaspan.tables.edges.ColumnRole.REVERSE_WEIGHT;
import static io.deltaspan.tables.edges.ColumnRole.SOURCE;
import static io.deltaspan.tables.edges.ColumnRole.TARGET;
import static io.deltaspan.tables.edges.ColumnRole.WEIGHT;
import static io.deltaspan.tables.edges.InvalidRowException.quoteText;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Fills the open roles of one change table. A role goes to the column with the name that it had in
 * the base's input, or else to the only one whose name means it, but never to a column that the
 * base's load ignored or gave another role.
 *
 * @param roles the role of each column, which starts with those that the option gives
 */
record ChangeRoles(
    ColumnResolver resolver, BaseColumns base, List<String> header, List<ColumnRole> roles) {

  /** Hides a column that the base ignored from the rules of a load. */
  private static final String IGNORED_NAME = "(ignored)";

  /** Takes the column that has the base's name for {@code role}, if there is one. */
  void selectBaseColumn(ColumnRole role) {
    List<Integer> similar = findUsableColumns(role, name -> base.hasName(role, name));
    selectColumn(role, preferColumns(similar, base.listNames(role)::contains));
    String name = findName(role);
    // The rows of an exported snapshot have these names, and each in its own role.
    if (!similar.isEmpty()
        && !isOwnName(role, name)
        && ExportHeader.listNames(true, null).contains(name)) {
      throw new InvalidRowException(
          "the column %s was the %s in the input of the base snapshot, but is the %s in its export; state each role with --columns ROLE=NAME"
              .formatted(quoteText(name), role.getName(), name));
    }
  }

  /** Takes the column whose name means {@code role}. Throws if that could change the unit. */
  void selectSynonym(ColumnRole role) {
    selectSynonym(role, _ -> true);
  }

  /** Considers only the columns whose index satisfies {@code condition}. */
  void selectSynonym(ColumnRole role, Predicate<Integer> condition) {
    List<Integer> candidates =
        findUsableColumns(role, name -> ColumnNames.findRole(name) == role).stream()
            .filter(condition)
            .toList();
    selectColumn(role, candidates);
    String name = findName(role);
    if (candidates.isEmpty() || isOwnName(role, name)) {
      return;
    }
    if (!base.recorded()) {
      throw new InvalidRowException(
          "the base snapshot does not record all columns of its input; if %s is its %s, pass --columns %2$s=NAME"
              .formatted(quoteText(name), role.getName()));
    }
    List<String> baseNames = base.listNames(WEIGHT);
    if (role == WEIGHT
        && !baseNames.isEmpty()
        && baseNames.stream().noneMatch(each -> resolver.isSameWeight(each, name))) {
      throw createUnitError(role, baseNames.getFirst());
    }
  }

  private InvalidRowException createUnitError(ColumnRole role, String baseName) {
    return new InvalidRowException(
        "the %s column is %s, but that of the base snapshot was %s; convert it to that unit and name or, if the unit is the same, pass --columns %1$s=NAME"
            .formatted(role.getName(), quoteText(findName(role)), quoteText(baseName)));
  }

  /** Throws if the base's weights have a currency symbol, and {@code role} has another. */
  private void refuseOtherCurrency(ColumnRole role) {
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

  /** Throws if the columns source and target, as a graph has them, compete with the base's. */
  void refuseCompetingEndpoints() {
    if (header.containsAll(List.of(SOURCE.getName(), TARGET.getName()))) {
      for (ColumnRole role : ColumnResolver.ENDPOINT_ROLES) {
        ColumnResolver.requireSingleCandidate(
            header,
            role,
            findUsableColumns(
                role, name -> name.equals(role.getName()) || base.hasName(role, name)));
      }
    }
  }

  /** Takes the reverse of the selected weight. Throws for the reverse of any other column. */
  void selectReverseWeight() {
    String weightName = findName(WEIGHT);
    Predicate<String> isPaired = name -> ColumnNames.isReverseOf(name, weightName);
    if (resolver.getOption().getNamesByRole().containsKey(WEIGHT)
        && !base.hasName(WEIGHT, weightName)) {
      // The reverse of a weight that the base ignored was ignored with it.
      selectColumn(REVERSE_WEIGHT, findOpenColumns(REVERSE_WEIGHT, isPaired));
    } else {
      selectBaseColumn(REVERSE_WEIGHT);
      selectColumn(REVERSE_WEIGHT, findUsableColumns(REVERSE_WEIGHT, isPaired));
      selectColumn(
          REVERSE_WEIGHT,
          findUsableColumns(REVERSE_WEIGHT, name -> isOwnName(REVERSE_WEIGHT, name)));
    }
    List<Integer> undecided =
        findUsableColumns(
            REVERSE_WEIGHT,
            name ->
                ColumnNames.mayBeReverse(name, weightName) || base.hasName(REVERSE_WEIGHT, name));
    if (!undecided.isEmpty()) {
      throw new InvalidRowException(
          "the column(s) %s may hold the weight from target to source, but not by name that of the selected weight; pair one with --columns reverse_weight=NAME, or ignore them with reverse_weight=-"
              .formatted(ColumnNames.quoteNames(header, undecided)));
    }
  }

  /** Throws unless {@code role} has a column; {@code hint} ends the message. */
  void requireColumn(ColumnRole role, String hint) {
    if (roles.contains(role)) {
      return;
    }
    List<Integer> refused = findOpenColumns(role, name -> ColumnNames.findRole(name) == role);
    List<String> baseNames = base.listNames(role);
    String cause =
        refused.isEmpty()
            ? ""
            : ", because the load of the base snapshot did not use "
                + ColumnNames.quoteNames(header, refused)
                + " as one";
    String baseColumn =
        !baseNames.isEmpty()
            ? " (the base's was " + quoteText(baseNames.getFirst()) + ")"
            : role == EDGE_ID && base.recorded() && !base.hasColumn(role)
                ? " (the base's ids are row indexes)"
                : "";
    throw new InvalidRowException(
        "the table has no %s column%s%s; name it with --columns %1$s=NAME%s"
            .formatted(role.getName(), cause, baseColumn, hint));
  }

  /** Leaves the remaining optional roles of an edge list to the rules of a load. */
  List<ColumnRole> completeEdgeList(Table table, List<String> entries, boolean directed) {
    List<String> completed = new ArrayList<>(entries);
    List<ColumnRole> listed = resolver.assignListedRoles(table);
    List<String> visibleNames = new ArrayList<>(header);
    for (int index = 0; index < header.size(); index++) {
      ColumnRole role = roles.get(index);
      String name = header.get(index);
      if (role != listed.get(index)) {
        completed.add(role.getName() + "=" + name);
      } else if (role == IGNORED
          && (base.hasOtherUse(EDGE_ID, name) && base.hasOtherUse(DIRECTION, name))) {
        visibleNames.set(index, IGNORED_NAME);
      }
    }
    if (isOpen(WEIGHT)) {
      completed.add("weight=-");
    }
    return ColumnResolver.createForLoad(completed, resolver.isWeightOptional(), !directed)
        .resolveRoles(new RenamedTable(table, visibleNames));
  }

  private record RenamedTable(Table table, List<String> names) implements Table {
    @Override
    public List<String> getHeader() {
      return names;
    }

    @Override
    public int getColumnCount() {
      return table.getColumnCount();
    }

    @Override
    public List<String> sampleColumn(int index) {
      return table.sampleColumn(index);
    }

    @Override
    public List<String> sampleRows(int index) {
      return names.get(index).equals(IGNORED_NAME) ? List.of() : table.sampleRows(index);
    }

    @Override
    public List<String> readIds(int index) {
      return table.readIds(index);
    }
  }

  static boolean isOwnName(ColumnRole role, String name) {
    return ColumnRole.normalizeName(name).equals(ColumnRole.normalizeName(role.getName()));
  }

  private String findName(ColumnRole role) {
    return roles.contains(role) && !header.isEmpty() ? header.get(roles.indexOf(role)) : "";
  }

  private boolean isOpen(ColumnRole role) {
    return !roles.contains(role) && !resolver.getOption().isAssigned(role);
  }

  private List<Integer> findUsableColumns(ColumnRole role, Predicate<String> condition) {
    return findOpenColumns(role, condition.and(name -> !base.hasOtherUse(role, name)));
  }

  private List<Integer> findOpenColumns(ColumnRole role, Predicate<String> condition) {
    return IntStream.range(0, isOpen(role) ? header.size() : 0)
        .filter(index -> roles.get(index) == IGNORED && !resolver.getOption().skipsColumn(index))
        .filter(index -> condition.test(header.get(index)))
        .boxed()
        .toList();
  }

  private List<Integer> preferColumns(List<Integer> indexes, Predicate<String> condition) {
    List<Integer> preferred =
        indexes.stream().filter(index -> condition.test(header.get(index))).toList();
    return preferred.isEmpty() ? indexes : preferred;
  }

  private void selectColumn(ColumnRole role, List<Integer> candidates) {
    ColumnResolver.assignCandidate(header, roles, role, candidates);
    if (!candidates.isEmpty() && (role == WEIGHT || role == REVERSE_WEIGHT)) {
      refuseOtherCurrency(role);
    }
  }
}
