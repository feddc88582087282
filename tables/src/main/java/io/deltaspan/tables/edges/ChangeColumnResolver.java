package io.deltaspan.tables.edges;

import static io.deltaspan.tables.edges.ColumnRole.EDGE_ID;
import static io.deltaspan.tables.edges.ColumnRole.IGNORED;
import static io.deltaspan.tables.edges.ColumnRole.REVERSE_WEIGHT;
import static io.deltaspan.tables.edges.ColumnRole.WEIGHT;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the roles in a table that names edges by id: a list of ids, or a table of new weights.
 */
public final class ChangeColumnResolver extends DerivationColumnResolver {
  private final List<ColumnRole> usedRoles;

  public ChangeColumnResolver(
      @Nullable List<String> columns, boolean hasWeights, BaseColumns base, boolean directed) {
    super(
        new ColumnResolver(
            new ColumnOption(Objects.requireNonNullElse(columns, List.of()), List.of()), false),
        base,
        directed);
    usedRoles = hasWeights ? List.of(EDGE_ID, WEIGHT, REVERSE_WEIGHT) : List.of(EDGE_ID);
  }

  @Override
  public List<ColumnRole> listUniformRoles() {
    return usedRoles;
  }

  @Override
  boolean recognizesHeader(List<String> fields) {
    String listedName = getOption().getNamesByRole().getOrDefault(EDGE_ID, EDGE_ID.getName());
    return (!ColumnNames.findColumns(fields, listedName).isEmpty()
            || fields.stream()
                .anyMatch(
                    name -> ColumnNames.findRole(name) == EDGE_ID || base.hasName(EDGE_ID, name)))
        && fields.stream().noneMatch(NumberParser::isNumeric)
        && !fields.getFirst().matches("[0-9]+\\s+#.*")
        && (fields.size() > 1
            || (!usedRoles.contains(WEIGHT) && fields.getFirst().matches("[^,;|]*")));
  }

  /** R calls every vector x. */
  @Override
  boolean mayNameSingleColumn(String text) {
    return text.matches("(?!x$)\\S+") || base.hasOtherUse(EDGE_ID, text);
  }

  /**
   * A comment also counts if it may name another key than the edge id: a column that the base
   * ignored, or any after the weight. Words between spaces may be prose, so they need the ignored
   * name: first and not merely capitalized as in a sentence, beside the weight's, or above rows
   * with spaces. Or they are a word such as link and a weight, which leads or has another unit.
   * Prose may name a column that had no number.
   */
  @Override
  boolean recognizesComment(List<String> names, Separator separator, Separator rowSeparator) {
    if (super.recognizesComment(names, separator, rowSeparator)) {
      return true;
    }
    if (names.size() > 1 && names.getFirst().endsWith(":")) {
      return false;
    }
    boolean mayBeProse = separator == Separator.WHITESPACE || names.size() == 1;
    Predicate<String> isIgnored =
        name -> mayBeProse ? base.mayBeIgnoredKey(name) : base.hasName(IGNORED, name);
    boolean hasIgnoredName = names.stream().anyMatch(isIgnored);
    if (separator != Separator.WHITESPACE) {
      return hasIgnoredName || (names.size() > 1 && isWeightName(names.getFirst()));
    }
    String first = names.getFirst();
    return (isIgnored.test(first) && base.listNames(IGNORED).contains(first))
        || (isWeightName(first) && ColumnNames.matchesName(ColumnNames.EDGE_KEY, names.getLast()))
        || (ColumnNames.matchesName(ColumnNames.EDGE_KEY, first) && namesOtherUnit(names.getLast()))
        || (isIgnored.test(first) && !first.matches("\\p{Lu}\\p{Ll}+"))
        || (hasIgnoredName
            && (separator == rowSeparator || names.stream().anyMatch(this::isWeightName)));
  }

  private boolean isWeightName(String name) {
    return ColumnNames.findRole(name) == WEIGHT || base.hasName(WEIGHT, name);
  }

  /** Returns whether the file has a reverse weight that neither the base nor the option has. */
  public boolean hasUnconfirmedReverseWeight(FileLayout layout) {
    return directed
        && layout.hasColumn(REVERSE_WEIGHT)
        && !base.hasColumn(REVERSE_WEIGHT)
        && !getOption().isOrdered()
        && !getOption().isAssigned(REVERSE_WEIGHT);
  }

  @Override
  public void validateDirections(FileLayout layout, boolean ignoresReverseWeight) {
    if (hasUnconfirmedReverseWeight(layout) && !ignoresReverseWeight) {
      throw new InvalidRowException(
          "the base snapshot has no reverse weights; set them with --columns reverse_weight=NAME, or ignore the column %s with reverse_weight=-"
              .formatted(InvalidRowException.quoteText(layout.getColumnName(REVERSE_WEIGHT))));
    }
  }

  @Override
  List<ColumnRole> resolveRoles(Table table) {
    List<ColumnRole> roles = assignListedRoles(table);
    roles.replaceAll(role -> usedRoles.contains(role) ? role : IGNORED);
    ChangeRoles selection = new ChangeRoles(this, base, table.getHeader(), roles);
    if (!getOption().isOrdered()) {
      for (ColumnRole role : listDefaultRoles()) {
        selection.selectBaseColumn(role);
        selection.selectSynonym(role);
      }
      if (usedRoles.contains(REVERSE_WEIGHT) && !roles.contains(REVERSE_WEIGHT)) {
        selection.selectReverseWeight();
      }
    }
    selection.requireColumn(
        EDGE_ID, ". 'deltaspan snapshot export' lists the ids of a snapshot's edges");
    if (usedRoles.contains(WEIGHT) && !(directed && roles.contains(REVERSE_WEIGHT))) {
      selection.requireColumn(WEIGHT, "");
    }
    return roles;
  }

  @Override
  List<ColumnRole> resolveFixedRoles(String formatName, int columnCount) {
    throw new InvalidRowException("a " + formatName + " file has no edge_id column");
  }

  @Override
  List<ColumnRole> getDefaultRoles(int columnCount) {
    List<ColumnRole> roles = listDefaultRoles();
    if (columnCount != roles.size()) {
      throw new InvalidRowException(
          "the file has %d column(s) and no header; add a header, or list the columns in order, as in --columns %s"
              .formatted(
                  columnCount,
                  usedRoles.stream().map(ColumnRole::getName).collect(Collectors.joining(","))));
    }
    return roles;
  }

  private List<ColumnRole> listDefaultRoles() {
    return usedRoles.stream().limit(2).toList();
  }
}
