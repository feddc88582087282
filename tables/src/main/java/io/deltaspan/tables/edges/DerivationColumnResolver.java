package io.deltaspan.tables.edges;

import java.util.Comparator;
import java.util.List;

/** Assigns the roles in a table of a derivation, whose base had the columns {@link #base}. */
public abstract sealed class DerivationColumnResolver extends ColumnResolver
    permits AdditionColumnResolver, ChangeColumnResolver {
  final BaseColumns base;
  final boolean directed;

  DerivationColumnResolver(ColumnResolver options, BaseColumns base, boolean directed) {
    super(options.getOption(), options.isWeightOptional());
    this.base = base;
    this.directed = directed;
  }

  /**
   * Throws if a file with rows gives their directions in another way than the base's input.
   *
   * @param ignoresReverseWeight whether the reverse_weight column is empty and decides nothing
   */
  public abstract void validateDirections(FileLayout layout, boolean ignoresReverseWeight);

  @Override
  ColumnRole findRole(String name) {
    return base.namesByRole().keySet().stream()
        .filter(role -> base.hasName(role, name))
        .min(Comparator.naturalOrder())
        .orElseGet(() -> super.findRole(name));
  }

  @Override
  boolean contradictsRole(String name, ColumnRole role) {
    return !base.hasName(role, name)
        && (super.contradictsRole(name, role)
            || (role != ColumnRole.IGNORED && base.hasOtherUse(role, name))
            || (role == ColumnRole.WEIGHT && namesOtherUnit(name)));
  }

  /** Returns whether {@code columnName} is a specific weight, and another than the base's. */
  final boolean namesOtherUnit(String columnName) {
    String name = columnName.replaceFirst("(?i)^(new|updated)|(new|updated)$", "");
    List<String> baseNames = base.listNames(ColumnRole.WEIGHT);
    return ColumnNames.findRole(name) == ColumnRole.WEIGHT
        && !ColumnNames.matchesName(ColumnNames.GENERIC_WEIGHT, name)
        && !baseNames.isEmpty()
        && baseNames.stream().noneMatch(each -> isSameWeight(each, name));
  }

  @Override
  public boolean isSameWeight(String name, String otherName) {
    return super.isSameWeight(name, otherName)
        || (ColumnNames.differInCurrency(name, otherName)
            ? base.listNames(ColumnRole.WEIGHT).containsAll(List.of(name, otherName))
            : base.hasName(ColumnRole.WEIGHT, name) && base.hasName(ColumnRole.WEIGHT, otherName));
  }
}
