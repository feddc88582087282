package io.deltaspan.tables.schema;

import static io.deltaspan.tables.schema.ColumnRole.DIRECTION;
import static io.deltaspan.tables.schema.ColumnRole.EDGE_ID;
import static io.deltaspan.tables.schema.ColumnRole.IGNORED;
import static io.deltaspan.tables.schema.ColumnRole.REVERSE_WEIGHT;
import static io.deltaspan.tables.schema.ColumnRole.SOURCE;
import static io.deltaspan.tables.schema.ColumnRole.TARGET;
import static io.deltaspan.tables.schema.ColumnRole.WEIGHT;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * A kind of input table. All kinds share the detection of their layout, the parsers and the {@code
 * TableValidator}. The kind supplies what differs: the roles, their labels and the remedies.
 */
public enum TableKind {
  EDGES(List.of(SOURCE, TARGET, WEIGHT), List.of(EDGE_ID, REVERSE_WEIGHT, DIRECTION), Map.of()),

  /** A table with only a reverse weight keeps the forward weights. */
  WEIGHT_UPDATES(List.of(EDGE_ID, WEIGHT), List.of(WEIGHT, REVERSE_WEIGHT), Map.of()),

  ATTRIBUTE_UPDATES(List.of(EDGE_ID), List.of(), Map.of()),
  EDGE_IDS(List.of(EDGE_ID), List.of(), Map.of()),

  /** A list of sources, targets or terminals. */
  VERTEX_IDS(List.of(SOURCE), List.of(), Map.of(SOURCE, "vertex")),

  /** The coordinates of vertices. */
  VERTICES(List.of(SOURCE), List.of(), Map.of(SOURCE, "vertex")),

  /** The coordinates that {@code snap} reads. */
  POINTS(List.of(), List.of(), Map.of()),

  PAIRS(List.of(SOURCE, TARGET), List.of(), Map.of(TARGET, "vertex")),
  DEMANDS(List.of(SOURCE, TARGET, WEIGHT), List.of(), Map.of(TARGET, "vertex", WEIGHT, "demand"));

  @SuppressWarnings("ImmutableEnumChecker")
  private final List<ColumnRole> defaultRoles;

  @SuppressWarnings("ImmutableEnumChecker")
  private final List<ColumnRole> optionalRoles;

  @SuppressWarnings("ImmutableEnumChecker")
  private final Map<ColumnRole, String> labels;

  TableKind(
      List<ColumnRole> defaultRoles,
      List<ColumnRole> optionalRoles,
      Map<ColumnRole, String> labels) {
    this.defaultRoles = defaultRoles;
    this.optionalRoles = optionalRoles;
    this.labels = labels;
  }

  /** Returns the columns of a file without a header, which any header must have too. */
  public List<ColumnRole> defaultRoles() {
    return defaultRoles;
  }

  /** Returns the roles that either all files of the input have, or none. */
  public List<ColumnRole> optionalRoles() {
    return optionalRoles;
  }

  /** Returns the roles of the ids that every row has. */
  public List<ColumnRole> listKeyRoles() {
    return defaultRoles.stream().filter(role -> role != WEIGHT).toList();
  }

  public boolean hasRole(ColumnRole role) {
    return defaultRoles.contains(role) || optionalRoles.contains(role);
  }

  /** Returns the name of {@code role} in options, notes and errors. */
  public String getLabel(ColumnRole role) {
    return labels.getOrDefault(role, role.getName());
  }

  /** Returns the labels of {@code roles} as the ordered entries of {@code --columns}. */
  String formatOrder(List<ColumnRole> roles) {
    return roles.stream()
        .map(role -> role == IGNORED ? ColumnOption.SKIP : getLabel(role))
        .collect(Collectors.joining(","));
  }

  /** Returns whether a row is a single id. */
  boolean isList() {
    return this == EDGE_IDS || this == VERTEX_IDS;
  }

  public boolean hasCoordinates() {
    return this == VERTICES || this == POINTS;
  }

  /** Returns whether the values of a row are found only by the names of their columns. */
  public boolean needsHeader() {
    return hasCoordinates() || this == ATTRIBUTE_UPDATES;
  }

  /** Returns whether an option can list the roles in the order of the columns. */
  public boolean acceptsOrderedRoles() {
    return !needsHeader() && this != VERTEX_IDS;
  }

  /** Returns the end of the error for an invalid id in the column of {@code role}. */
  public String describeIdRemedy(ColumnRole role) {
    return this == EDGES && role == EDGE_ID
        ? "; to number the edges by row, ignore the column with --columns edge_id=-"
        : "";
  }

  /** Returns the end of the error for a row without a value in the column of the weight. */
  public String describeMissingWeightRemedy() {
    return this == DEMANDS
        ? "; write 0 if the pair has none"
        : "; pass --skip-missing-weights to skip the rows without a weight, or --default-weight W to give them one";
  }

  /** Returns the end of the error for a negative value in the column of the weight. */
  public String describeNegativeWeightRemedy() {
    return switch (this) {
      case EDGES ->
          "; if that means that the arc does not exist, as in pgRouting, name the cost of the other direction with --columns weight=NAME,reverse_weight=NAME";
      case WEIGHT_UPDATES -> "; to close an edge, list its id in a file of --remove-edges";
      default -> "";
    };
  }

  /** Returns the end of the error for a row with more or fewer fields than there are columns. */
  public String describeFieldCountRemedy() {
    return this == VERTEX_IDS
        ? "; write one id per line, or add a header that names the id column 'vertex'"
        : "";
  }
}
