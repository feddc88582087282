package io.deltaspan.ingest.input;

import io.deltaspan.api.Change;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.tables.schema.BaseColumns;
import io.deltaspan.tables.schema.ColumnRole;
import io.deltaspan.tables.values.IdType;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How the files of a load were read. Every snapshot that is derived from it keeps this, and reads
 * its changes in the same way.
 *
 * @param options null if they were not recorded
 * @param durations whether the weights were durations, and so are seconds
 * @param ambiguousPoints whether a weight such as 1.250 needs {@code --decimal-separator}, because
 *     the input had, or may have had, decimal commas
 * @param maxEdgeId at least the id of each skipped row and each removed edge, or null if unknown
 * @param durationAttributes the attributes that were durations; null without attributes, or if that
 *     was not recorded
 */
public record InputSchema(
    BaseColumns columns,
    @Nullable Options options,
    boolean durations,
    boolean ambiguousPoints,
    @Nullable Long maxEdgeId,
    @Nullable List<String> durationAttributes) {
  /** Creates the schema of a snapshot without attributes. */
  public InputSchema(
      BaseColumns columns,
      @Nullable Options options,
      boolean durations,
      boolean ambiguousPoints,
      @Nullable Long maxEdgeId) {
    this(columns, options, durations, ambiguousPoints, maxEdgeId, null);
  }

  /** The options of a {@link LoadRequest} that decide what a value means. */
  public record Options(
      IdType idType,
      boolean normalizeIds,
      @Nullable Integer weightDecimals,
      @Nullable String decimalSeparator,
      @Nullable String defaultWeight,
      boolean skipMissingWeights,
      List<String> directionValues) {

    static Options fromRequest(LoadRequest request) {
      return new Options(
          IdType.parse(request.idType()),
          Boolean.TRUE.equals(request.normalizeIds()),
          request.weightDecimals(),
          request.decimalSeparator(),
          request.defaultWeight(),
          Boolean.TRUE.equals(request.skipMissingWeights()),
          Objects.requireNonNullElse(request.directionValues(), List.of()));
    }
  }

  /** The schema of a generated graph. */
  public static final InputSchema GENERATED =
      new InputSchema(
          BaseColumns.DEFAULT, Options.fromRequest(LoadRequest.create("")), false, false, -1L);

  /** Returns the {@code request} for one change with the load's options in place of absent ones. */
  LoadRequest completeRequest(LoadRequest request, Change change) {
    if (options == null) {
      return request;
    }
    Options own = Options.fromRequest(request);
    Map<String, @Nullable Object> inherited = new HashMap<>();
    if (own.idType == IdType.AUTO) {
      inherited.put("id_type", options.idType.name().toLowerCase(Locale.ROOT));
    }
    if (!own.normalizeIds) {
      inherited.put("normalize_ids", options.normalizeIds);
    }
    if (own.weightDecimals == null) {
      inherited.put("weight_decimals", options.weightDecimals);
    }
    if (own.decimalSeparator == null) {
      inherited.put("decimal_separator", options.decimalSeparator);
    }
    if (own.directionValues.isEmpty()) {
      inherited.put("direction_values", options.directionValues);
    }
    // In an update, a missing weight may also mean that the old one stays, so the user decides.
    if (change == Change.ADD_EDGES && own.defaultWeight == null && !own.skipMissingWeights) {
      inherited.put("default_weight", options.defaultWeight);
      inherited.put("skip_missing_weights", options.skipMissingWeights);
    }
    LoadRequest completed = request;
    for (Map.Entry<String, @Nullable Object> field : inherited.entrySet()) {
      completed = completed.withField(field.getKey(), field.getValue());
    }
    return completed;
  }

  /** Returns whether the load rounded the weights, as every derivation then does. */
  public boolean roundsWeights() {
    return options != null && options.weightDecimals != null;
  }

  /** Returns whether an update's weight is that of the forward arc, and not of every open arc. */
  public boolean hasWeightPerArc(boolean directed) {
    return directed && columns.hasColumn(ColumnRole.REVERSE_WEIGHT);
  }

  /**
   * Returns this schema with what {@code table} adds to the load: a unit in the weight's name, or
   * reverse weights.
   */
  public InputSchema adoptColumns(ChangeTable table) {
    BaseColumns named =
        columns.adoptWeightName(table.columnNames.getOrDefault(ColumnRole.WEIGHT, ""));
    return withColumns(
        table.setsReverseWeights ? named.adoptReverseWeight(table.columnNames) : named);
  }

  public InputSchema withColumns(BaseColumns newColumns) {
    return new InputSchema(
        newColumns, options, durations, ambiguousPoints, maxEdgeId, durationAttributes);
  }

  public InputSchema withMaxEdgeId(long edgeId) {
    return new InputSchema(
        columns,
        options,
        durations,
        ambiguousPoints,
        maxEdgeId == null ? null : edgeId,
        durationAttributes);
  }
}
