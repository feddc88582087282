package io.deltaspan.tables.edges;

import static io.deltaspan.tables.edges.ColumnRole.EDGE_ID;
import static io.deltaspan.tables.edges.ColumnRole.IGNORED;
import static io.deltaspan.tables.edges.ColumnRole.REVERSE_WEIGHT;
import static io.deltaspan.tables.edges.ColumnRole.WEIGHT;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the roles in a table that names edges by id: a list of ids, or a table of new weights. A
 * role goes to the column that the option names, or else to the one with the role's own name, with
 * the name that it had in the base snapshot's input, or with a synonym, in this order.
 */
public final class ChangeColumnResolver extends ColumnResolver {
  private final List<ColumnRole> usedRoles;
  private final Map<ColumnRole, String> baseNames;

  public ChangeColumnResolver(
      @Nullable List<String> columns, boolean hasWeights, Map<ColumnRole, String> baseNames) {
    super(new ColumnOption(Objects.requireNonNullElse(columns, List.of()), List.of()), false);
    usedRoles = hasWeights ? List.of(EDGE_ID, WEIGHT, REVERSE_WEIGHT) : List.of(EDGE_ID);
    this.baseNames = baseNames;
  }

  @Override
  public List<ColumnRole> listUniformRoles() {
    return usedRoles;
  }

  @Override
  boolean recognizesHeader(List<String> fields) {
    return !findCandidates(fields, EDGE_ID).isEmpty()
        && fields.stream().noneMatch(NumberParser::isNumeric)
        && (fields.size() > 1
            || (!usedRoles.contains(WEIGHT) && fields.getFirst().matches("[^,;|]*")));
  }

  @Override
  List<ColumnRole> resolveRoles(Table table) {
    List<String> header = table.getHeader();
    List<ColumnRole> roles = assignListedRoles(table);
    roles.replaceAll(role -> usedRoles.contains(role) ? role : IGNORED);
    for (ColumnRole role : usedRoles) {
      if (!getOption().isOrdered() && !getOption().isAssigned(role)) {
        selectColumn(header, roles, role);
      }
    }
    if (!roles.contains(EDGE_ID)) {
      throw new InvalidRowException(
          "the table has no edge_id column; name it with --columns edge_id=NAME. 'deltaspan snapshot export' lists the ids of a snapshot's edges");
    }
    if (usedRoles.contains(WEIGHT) && !roles.contains(WEIGHT) && !roles.contains(REVERSE_WEIGHT)) {
      throw new InvalidRowException(
          "the table has no weight column; name it with --columns weight=NAME");
    }
    return roles;
  }

  @Override
  List<ColumnRole> resolveFixedRoles(String formatName, int columnCount) {
    throw new InvalidRowException("a " + formatName + " file has no edge_id column");
  }

  @Override
  List<ColumnRole> getDefaultRoles(int columnCount) {
    List<ColumnRole> roles = usedRoles.stream().limit(2).toList();
    if (columnCount != roles.size()) {
      throw new InvalidRowException(
          "the file has %d column(s) and no header; add a header, or list the columns in order, as in --columns %s"
              .formatted(
                  columnCount,
                  usedRoles.stream().map(ColumnRole::getName).collect(Collectors.joining(","))));
    }
    return roles;
  }

  private void selectColumn(List<String> header, List<ColumnRole> roles, ColumnRole role) {
    List<Integer> candidates =
        findCandidates(header, role).stream().filter(index -> roles.get(index) == IGNORED).toList();
    if (role == REVERSE_WEIGHT && !candidates.isEmpty() && !baseNames.containsKey(role)) {
      throw new InvalidRowException(
          "the base snapshot has no reverse weights; set them with --columns reverse_weight=NAME, or ignore the column(s) %s with reverse_weight=-"
              .formatted(ColumnNames.quoteNames(header, candidates)));
    }
    assignCandidate(header, roles, role, candidates);
  }

  private List<Integer> findCandidates(List<String> header, ColumnRole role) {
    String listedName = getOption().getNamesByRole().getOrDefault(role, role.getName());
    return Stream.of(listedName, baseNames.getOrDefault(role, listedName))
        .filter(name -> !name.isEmpty())
        .map(name -> ColumnNames.findColumns(header, name))
        .filter(indexes -> !indexes.isEmpty())
        .findFirst()
        .orElseGet(
            () ->
                IntStream.range(0, header.size())
                    .filter(index -> ColumnNames.findRole(header.get(index)) == role)
                    .boxed()
                    .toList());
  }
}
