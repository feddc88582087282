package io.deltaspan.client;

import io.deltaspan.api.LoadRequest;
import io.deltaspan.common.Priority;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to read the files of a load. Each method sets the {@link LoadRequest} component of its name;
 * null and false restore the default.
 *
 * @param request the options, without files
 */
public record LoadOptions(LoadRequest request) {
  /** Detects the columns and the types of weights and ids. */
  public LoadOptions(String name, @Nullable Boolean directed) {
    this(LoadRequest.create(name).withField("directed", directed));
  }

  public String name() {
    return request.name();
  }

  public LoadOptions withColumns(@Nullable List<String> columns) {
    return withField("columns", columns);
  }

  public LoadOptions withSkipLines(@Nullable Integer lineCount) {
    return withField("skip_lines", lineCount);
  }

  public LoadOptions withKeepTotals(boolean enabled) {
    return withField("keep_totals", enabled ? true : null);
  }

  public LoadOptions withWeightType(@Nullable String type) {
    return withField("weight_type", type);
  }

  public LoadOptions withWeightDecimals(@Nullable Integer decimalCount) {
    return withField("weight_decimals", decimalCount);
  }

  public LoadOptions withIdType(@Nullable String type) {
    return withField("id_type", type);
  }

  public LoadOptions withDecimalSeparator(@Nullable String separator) {
    return withField("decimal_separator", separator);
  }

  public LoadOptions withDefaultWeight(@Nullable String weight) {
    return withField("default_weight", weight);
  }

  public LoadOptions withSkipMissingWeights(boolean enabled) {
    return withField("skip_missing_weights", enabled ? true : null);
  }

  public LoadOptions withDirectionValues(@Nullable List<String> entries) {
    return withField("direction_values", entries);
  }

  public LoadOptions withNormalizeIds(boolean enabled) {
    return withField("normalize_ids", enabled ? true : null);
  }

  public LoadOptions withIgnoreFirstThruNode(boolean enabled) {
    return withField("ignore_first_thru_node", enabled ? true : null);
  }

  public LoadOptions withExpectedEdgeCount(@Nullable Long rowCount) {
    return withField("expected_edge_count", rowCount);
  }

  public LoadOptions withAllowMissingNewline(boolean enabled) {
    return withField("allow_missing_newline", enabled ? true : null);
  }

  public LoadOptions withAllowUncommittedFiles(boolean enabled) {
    return withField("allow_uncommitted_files", enabled ? true : null);
  }

  public LoadOptions withAllPartitions(boolean enabled) {
    return withField("all_partitions", enabled ? true : null);
  }

  public LoadOptions withPriority(@Nullable Priority priority) {
    return withField("priority", priority);
  }

  public LoadOptions withUpdateColumns(@Nullable List<String> columns) {
    return withField("update_columns", columns);
  }

  public LoadOptions withRemoveColumns(@Nullable List<String> columns) {
    return withField("remove_columns", columns);
  }

  public LoadOptions withAttributes(@Nullable List<String> names) {
    return withField("attributes", names);
  }

  public LoadOptions withVertexColumns(@Nullable List<String> entries) {
    return withField("vertex_columns", entries);
  }

  LoadOptions withBase(String base) {
    return withField("base", base);
  }

  public LoadRequest createRequest(List<LoadRequest.InputFile> files) {
    return request.withField("files", files);
  }

  private LoadOptions withField(String fieldName, @Nullable Object value) {
    return new LoadOptions(request.withField(fieldName, value));
  }
}
