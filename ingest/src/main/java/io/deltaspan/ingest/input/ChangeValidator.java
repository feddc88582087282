package io.deltaspan.ingest.input;

import static io.deltaspan.tables.values.InvalidRowException.createError;

import io.deltaspan.api.Change;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.tables.rows.WeightReader.Notation;
import io.deltaspan.tables.schema.AttributeColumns;
import io.deltaspan.tables.schema.ColumnResolver;
import io.deltaspan.tables.schema.ColumnRole;
import io.deltaspan.tables.schema.FileLayout;
import io.deltaspan.tables.schema.ValueOptions;
import io.deltaspan.tables.validation.NotationValidator;
import io.deltaspan.tables.values.InvalidRowException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Refuses a change table whose values may have another meaning than those of the base's input.
 *
 * @param request the user's own, without the options of the base
 * @param values the options with which {@code input} was parsed
 */
record ChangeValidator(
    BaseSnapshot base,
    LoadRequest request,
    ColumnResolver resolver,
    ParsedInput input,
    ValueOptions values) {

  /** A collective call. */
  void validateTable(Change change) {
    Map<ColumnRole, String> names = input.getColumns().listNames();
    requireConfirmedNames(names);
    if (change != Change.REMOVE_EDGES) {
      NotationValidator notations = new NotationValidator(input, values, resolver.getKind());
      validateUnit(
          notations,
          names.getOrDefault(ColumnRole.WEIGHT, names.getOrDefault(ColumnRole.REVERSE_WEIGHT, "")));
      validateDecimalPoints(notations);
    }
    validateAttributes();
    if (names.containsKey(ColumnRole.DIRECTION)) {
      validateDirectionValues(names.get(ColumnRole.DIRECTION));
    }
    InputSchema schema = base.schema();
    if (change == Change.ADD_EDGES
        && !names.containsKey(ColumnRole.EDGE_ID)
        && schema.maxEdgeId() == null) {
      throw createError(
          "the base snapshot does not record the ids of the rows that its load skipped, so give the added edges an edge_id column");
    }
    // A derived snapshot without a schema may have either column from a change table only.
    if (change == Change.UPDATE_WEIGHTS
        && !names.containsKey(ColumnRole.REVERSE_WEIGHT)
        && schema.options() == null
        && schema.hasWeightPerArc(base.layout().directed())
        && schema.columns().hasColumn(ColumnRole.DIRECTION)) {
      throw createError(
          "the base snapshot does not record whether a weight applies to one direction or to both; give the table a weight and a reverse_weight column");
    }
  }

  /**
   * Throws if a file with rows gives their directions in another way than the base's input.
   *
   * @param ignoresReverseWeight whether the reverse_weight column is empty and decides nothing
   */
  void validateDirections(Change change, boolean ignoresReverseWeight) {
    input
        .getColumns()
        .validateLayouts(
            layout -> {
              if (change == Change.ADD_EDGES) {
                validateAddedDirections(layout, ignoresReverseWeight);
              } else if (hasUnconfirmedReverseWeight(layout) && !ignoresReverseWeight) {
                throw new InvalidRowException(
                    "the base snapshot has no reverse weights; set them with %s reverse_weight=NAME, or ignore the column %s with reverse_weight=-"
                        .formatted(
                            resolver.getOption().getName(),
                            InvalidRowException.quoteText(
                                layout.getColumnName(ColumnRole.REVERSE_WEIGHT))));
              }
            });
  }

  /** Returns whether the file has a reverse weight that neither the base nor the option has. */
  boolean hasUnconfirmedReverseWeight(FileLayout layout) {
    return base.layout().directed()
        && layout.hasColumn(ColumnRole.REVERSE_WEIGHT)
        && !base.schema().columns().hasColumn(ColumnRole.REVERSE_WEIGHT)
        && !resolver.getOption().isOrdered()
        && !resolver.getOption().isAssigned(ColumnRole.REVERSE_WEIGHT);
  }

  /** The base's load has fixed what an update means, and that must hold for the added rows too. */
  private void validateAddedDirections(FileLayout layout, boolean ignoresReverseWeight) {
    if (!base.layout().directed() || (layout.isGraphFormat() && layout.header().isEmpty())) {
      return;
    }
    boolean hasReverse = layout.hasColumn(ColumnRole.REVERSE_WEIGHT);
    boolean hasDirection = layout.hasColumn(ColumnRole.DIRECTION);
    boolean baseHasReverse = base.schema().columns().hasColumn(ColumnRole.REVERSE_WEIGHT);
    boolean baseHasDirection = base.schema().columns().hasColumn(ColumnRole.DIRECTION);
    if (hasReverse && !ignoresReverseWeight && !baseHasReverse) {
      throw new InvalidRowException(
          "the base snapshot has no reverse weights; add a row for each direction, or ignore the column with --columns reverse_weight=-");
    }
    if (hasDirection && !baseHasDirection && baseHasReverse) {
      throw new InvalidRowException(
          "the base snapshot has reverse weights and no direction column; give a closed direction the weight -1, and ignore the column with --columns direction=-");
    }
    if (baseHasDirection
        && !hasDirection
        && !hasReverse
        && !resolver.getOption().isAssigned(ColumnRole.DIRECTION)) {
      throw new InvalidRowException(
          "the input of the base snapshot had a direction column, but this file has none; add it, or make every row one-way with --columns direction=-");
    }
    if (baseHasReverse
        && !baseHasDirection
        && !hasReverse
        && !resolver.getOption().isOrdered()
        && !resolver.getOption().isAssigned(ColumnRole.REVERSE_WEIGHT)) {
      throw new InvalidRowException(
          "the base snapshot has reverse weights, but this file has no reverse_weight column; add it, or make every row one-way with --columns reverse_weight=-");
    }
  }

  /** If a base was derived without a schema, any name may be that of a column its load ignored. */
  private void requireConfirmedNames(Map<ColumnRole, String> names) {
    InputSchema schema = base.schema();
    if (!schema.columns().recorded()
        && schema.maxEdgeId() == null
        && !resolver.getOption().isOrdered()
        && names.entrySet().stream()
            .anyMatch(
                entry ->
                    !entry.getValue().isEmpty()
                        && !resolver.getOption().isAssigned(entry.getKey()))) {
      throw createError(
          "the base snapshot does not record the columns of its input; confirm the roles with "
              + resolver.getOption().getName()
              + " "
              + names.entrySet().stream()
                  .map(entry -> entry.getKey().getName() + "=" + entry.getValue())
                  .collect(Collectors.joining(",")));
    }
  }

  private void validateUnit(NotationValidator notations, String weightName) {
    Optional<String> duration = notations.locateNotation(Notation.DURATION);
    if (duration.isPresent() && !base.schema().durations()) {
      throw createError(
          duration.get()
              + ": the weight is a duration, but the unit of the base snapshot's weights is unknown; convert the column to numbers in that unit");
    }
    if (duration.isEmpty()
        && base.schema().durations()
        && !weightName.matches("(?i)((reverse_)?weight)?")) {
      throw createError(
          "the weights of the base snapshot were durations, but the column %s has no unit; write durations, or seconds in a column named weight"
              .formatted(InvalidRowException.quoteText(weightName)));
    }
  }

  /** Throws if an attribute may have another unit or decimal mark than in the base. Collective. */
  void validateAttributes() {
    AttributeColumns attributes = values.attributes();
    List<NotationValidator> validators = NotationValidator.listForAttributes(input, values);
    for (int attribute = 0; attribute < validators.size(); attribute++) {
      NotationValidator notations = validators.get(attribute);
      String name = attributes.names().get(attribute);
      input
          .getColumns()
          .validateCurrency(
              attributes, attribute, base.schema().columns().listAttributeHeaders(name));
      boolean wereDurations =
          Objects.requireNonNullElse(base.schema().durationAttributes(), List.of()).contains(name);
      Optional<String> row =
          wereDurations
              ? notations.locatePlainNumber()
              : notations.locateNotation(Notation.DURATION);
      if (row.isPresent()) {
        throw createError(
            (wereDurations
                    ? "%s: the %s has no unit, but its values in the base snapshot were durations; write the column as durations"
                    : "%s: the %s is a duration, but its unit in the base snapshot is unknown; convert the column to numbers in that unit")
                .formatted(row.get(), notations.label()));
      }
      validateDecimalPoints(notations);
    }
  }

  private void validateDecimalPoints(NotationValidator notations) {
    InputSchema.Options options = base.schema().options();
    boolean mayHaveCommas =
        base.schema().ambiguousPoints()
            || (options != null && ",".equals(options.decimalSeparator()));
    if (!mayHaveCommas || notations.options().decimalComma() != null) {
      return;
    }
    Optional<String> row = notations.locateUnprovenPoint();
    if (row.isPresent()) {
      throw createError(
          row.get()
              + ": the %s is ambiguous, because the input of the base snapshot may have had decimal commas; "
                  .formatted(notations.label())
              + NotationValidator.DECIMAL_SEPARATOR_REMEDY);
    }
  }

  private void validateDirectionValues(String columnName) {
    InputSchema.Options options = base.schema().options();
    boolean isKnown =
        options != null
            && (options.directionValues().isEmpty()
                || columnName.isEmpty()
                || base.schema().columns().hasName(ColumnRole.DIRECTION, columnName));
    if (!isKnown && InputSchema.Options.fromRequest(request).directionValues().isEmpty()) {
      throw createError(
          "the values of the direction column %s may have another meaning than in the input of the base snapshot; state it with --direction-values VALUE=MEANING,... or ignore the column with --columns direction=-"
              .formatted(InvalidRowException.quoteText(columnName)));
    }
  }
}
