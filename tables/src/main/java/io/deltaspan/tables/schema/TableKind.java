package io.deltaspan.tables.schema;

import static io.deltaspan.tables.schema.ColumnRole.DIRECTION;
import static io.deltaspan.tables.schema.ColumnRole.EDGE_ID;
import static io.deltaspan.tables.schema.ColumnRole.REVERSE_WEIGHT;
import static io.deltaspan.tables.schema.ColumnRole.SOURCE;
import static io.deltaspan.tables.schema.ColumnRole.TARGET;
import static io.deltaspan.tables.schema.ColumnRole.VERTEX;
import static io.deltaspan.tables.schema.ColumnRole.WEIGHT;

import java.util.List;

/**
 * The roles that the columns of one kind of input can have.
 *
 * @param defaultRoles the columns of a file without a header, which any header must have too
 * @param optionalRoles the roles that either all files of the input have, or none
 */
public record TableKind(List<ColumnRole> defaultRoles, List<ColumnRole> optionalRoles) {
  public static final TableKind EDGES =
      new TableKind(List.of(SOURCE, TARGET, WEIGHT), List.of(EDGE_ID, REVERSE_WEIGHT, DIRECTION));

  /** A table with only a reverse weight keeps the forward weights. */
  public static final TableKind WEIGHT_UPDATES =
      new TableKind(List.of(EDGE_ID, WEIGHT), List.of(WEIGHT, REVERSE_WEIGHT));

  public static final TableKind EDGE_IDS = new TableKind(List.of(EDGE_ID), List.of());
  public static final TableKind VERTEX_IDS = new TableKind(List.of(VERTEX), List.of());

  /** Returns the roles of the ids that every row has. */
  public List<ColumnRole> listKeyRoles() {
    return defaultRoles.stream().filter(role -> role != WEIGHT).toList();
  }

  boolean hasRole(ColumnRole role) {
    return defaultRoles.contains(role) || optionalRoles.contains(role);
  }

  /** Returns whether a row is a single id. */
  boolean isList() {
    return defaultRoles.size() == 1;
  }
}
