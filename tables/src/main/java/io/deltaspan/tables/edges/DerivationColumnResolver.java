package io.deltaspan.tables.edges;

/** Assigns the roles in a table of a derivation, whose base had the columns {@link #base}. */
abstract sealed class DerivationColumnResolver extends ColumnResolver
    permits AdditionColumnResolver, ChangeColumnResolver {
  final BaseColumns base;
  final boolean directed;

  DerivationColumnResolver(ColumnResolver options, BaseColumns base, boolean directed) {
    super(options.getOption(), options.isWeightOptional());
    this.base = base;
    this.directed = directed;
  }

  @Override
  public boolean isSameWeight(String name, String otherName) {
    return super.isSameWeight(name, otherName)
        || (base.hasName(ColumnRole.WEIGHT, name) && base.hasName(ColumnRole.WEIGHT, otherName));
  }
}
