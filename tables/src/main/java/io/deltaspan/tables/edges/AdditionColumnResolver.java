package io.deltaspan.tables.edges;

import static io.deltaspan.tables.edges.ColumnRole.DIRECTION;
import static io.deltaspan.tables.edges.ColumnRole.EDGE_ID;
import static io.deltaspan.tables.edges.ColumnRole.REVERSE_WEIGHT;
import static io.deltaspan.tables.edges.ColumnRole.SOURCE;
import static io.deltaspan.tables.edges.ColumnRole.TARGET;
import static io.deltaspan.tables.edges.ColumnRole.WEIGHT;

import io.deltaspan.tables.edges.FileLayout.Dialect;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Assigns the roles in a list of edges that a derivation adds, as the load of its base did. */
public final class AdditionColumnResolver extends DerivationColumnResolver {
  private static final Set<Dialect> FIXED_ROLE_DIALECTS =
      Set.of(Dialect.DIMACS, Dialect.GENERAL_MATRIX, Dialect.SYMMETRIC_MATRIX);

  private final List<String> entries;

  public AdditionColumnResolver(
      @Nullable List<String> columns, boolean weightOptional, BaseColumns base, boolean directed) {
    super(new ColumnResolver(columns, weightOptional), base, directed);
    entries = Objects.requireNonNullElse(columns, List.of());
  }

  @Override
  boolean recognizesHeader(List<String> fields) {
    return super.recognizesHeader(fields)
        || DEFAULT_ROLES.stream()
            .filter(role -> role != WEIGHT || !base.listNames(role).isEmpty())
            .allMatch(role -> fields.stream().anyMatch(name -> base.hasName(role, name)));
  }

  @Override
  List<ColumnRole> resolveRoles(Table table) {
    return table.getHeader().isEmpty() ? assignListedRoles(table) : selectByNames(table);
  }

  @Override
  public void validateDirections(FileLayout layout, boolean ignoresReverseWeight) {
    if (FIXED_ROLE_DIALECTS.contains(layout.dialect())) {
      return;
    }
    List<ColumnRole> roles = layout.roles();
    // The base's load has fixed what an update means, and that must hold for the added rows too.
    if (directed
        && roles.contains(REVERSE_WEIGHT)
        && !ignoresReverseWeight
        && !base.hasColumn(REVERSE_WEIGHT)) {
      throw new InvalidRowException(
          "the base snapshot has no reverse weights; add a row for each direction, or ignore the column with --columns reverse_weight=-");
    }
    if (directed
        && roles.contains(DIRECTION)
        && !base.hasColumn(DIRECTION)
        && base.hasColumn(REVERSE_WEIGHT)) {
      throw new InvalidRowException(
          "the base snapshot has reverse weights and no direction column; give a closed direction the weight -1, and ignore the column with --columns direction=-");
    }
    if (directed
        && base.hasColumn(DIRECTION)
        && !roles.contains(DIRECTION)
        && !roles.contains(REVERSE_WEIGHT)
        && !getOption().isAssigned(DIRECTION)) {
      throw new InvalidRowException(
          "the input of the base snapshot had a direction column, but this file has none; add it, or make every row one-way with --columns direction=-");
    }
  }

  private List<ColumnRole> selectByNames(Table table) {
    List<ColumnRole> listed = assignListedRoles(table);
    ChangeRoles selection = new ChangeRoles(this, base, table.getHeader(), new ArrayList<>(listed));
    if (!getOption().isOrdered()) {
      selection.refuseCompetingEndpoints();
      List.of(SOURCE, TARGET, WEIGHT, EDGE_ID).forEach(selection::selectBaseColumn);
      DEFAULT_ROLES.forEach(selection::selectSynonym);
      selection.selectSynonym(
          EDGE_ID, index -> table.sampleColumn(index).stream().allMatch(NumberParser::isNumeric));
    }
    ENDPOINT_ROLES.forEach(role -> selection.requireColumn(role, ""));
    if (!isWeightOptional()) {
      selection.requireColumn(WEIGHT, ", or " + UNIT_WEIGHT_HINT);
    }
    selection.selectBaseColumn(DIRECTION);
    selection.selectReverseWeight();
    List<ColumnRole> roles = selection.completeEdgeList(table, entries, directed);
    for (ColumnRole role : base.parseOption().getDisabledRoles()) {
      if (role != EDGE_ID && roles.contains(role) && !listed.contains(role)) {
        throw new InvalidRowException(
            "the base snapshot was loaded with %s=-; use the column %s with --columns %1$s=NAME, or ignore it with %1$s=-"
                .formatted(
                    role.getName(),
                    InvalidRowException.quoteText(table.getHeader().get(roles.indexOf(role)))));
      }
    }
    return roles;
  }

  @Override
  List<ColumnRole> resolveFixedRoles(String formatName, int columnCount) {
    return new ColumnResolver(entries, isWeightOptional())
        .resolveFixedRoles(formatName, columnCount);
  }

  /** A file without a header continues a base without one, and must not contradict any other. */
  @Override
  List<ColumnRole> getDefaultRoles(int columnCount) {
    List<ColumnRole> order = base.order();
    if (order != null && order.size() == columnCount && !base.hasHeader()) {
      return order;
    }
    List<ColumnRole> roles = super.getDefaultRoles(columnCount);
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
}
