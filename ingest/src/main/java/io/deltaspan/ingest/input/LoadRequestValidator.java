package io.deltaspan.ingest.input;

import static io.deltaspan.tables.values.InvalidRowException.createError;

import io.deltaspan.api.Change;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.api.UploadedChunk;
import io.deltaspan.tables.schema.AttributeColumns;
import io.deltaspan.tables.schema.ColumnResolver;
import io.deltaspan.tables.schema.NamedColumnResolver;
import io.deltaspan.tables.schema.TableKind;
import io.deltaspan.tables.schema.ValueOptions;
import io.deltaspan.tables.validation.SkipLinesOption;
import io.deltaspan.tables.validation.TableValidator;
import io.deltaspan.tables.values.IdType;
import io.deltaspan.tables.values.WeightOptions;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks a load request at its submission. */
public final class LoadRequestValidator {
  private LoadRequestValidator() {}

  /**
   * Checks what can be checked without reading the files, and returns their total size in bytes.
   */
  public static long validateRequest(LoadRequest request, ImportDirectories importDirectories) {
    requireInput(
        request.files() != null && !request.files().isEmpty(), "files must list at least one file");
    for (LoadRequest.InputFile file : request.files()) {
      requireInput(
          file != null && file.name() != null && !file.name().isBlank(), "each file needs a name");
      for (UploadedChunk chunk :
          Objects.requireNonNullElse(file.chunks(), List.<UploadedChunk>of())) {
        requireInput(
            chunk != null
                && chunk.nodeIds() != null
                && chunk.nodeIds().stream().allMatch(Objects::nonNull)
                && chunk.sizeBytes() >= 0
                && chunk.sizeBytes() <= UploadedChunk.MAX_SIZE_BYTES,
            "each chunk needs node_ids, and size_bytes from 0 to " + UploadedChunk.MAX_SIZE_BYTES);
        validateChunkId(chunk.chunkId());
      }
    }
    requireInput(
        request.files().stream()
            .allMatch(
                file ->
                    file.change() == Change.SET_VERTICES
                        || (file.change() == null) == (request.base() == null)),
        "each file needs a change if the request has a base, and else must have none but set_vertices");
    requireInput(
        request.base() != null || request.files().stream().anyMatch(file -> file.change() == null),
        "files must list at least one edge list");
    validateOptions(request);
    return measureInputBytes(request, importDirectories);
  }

  static void validateOptions(LoadRequest request) {
    requireInput(
        Stream.of(request.columns(), request.updateColumns(), request.removeColumns())
            .filter(Objects::nonNull)
            .flatMap(List::stream)
            .allMatch(Objects::nonNull),
        "columns must not contain null");
    if (request.base() == null) {
      requireInput(
          request.updateColumns() == null && request.removeColumns() == null,
          "update_columns and remove_columns need a base");
      var _ = createEdgeResolver(request);
    } else {
      requireInput(
          request.directed() == null
              && request.expectedEdgeCount() == null
              && !parseValueOptions(request).weights().float64(),
          "a derived snapshot has the direction and the arithmetic of its base, and takes no directed, weight_type or expected_edge_count");
    }
    var _ = parseValueOptions(request);
    requireInput(
        request.expectedEdgeCount() == null || request.expectedEdgeCount() >= 0,
        "--expected-edge-count must not be negative");
    var _ = createTableOptions(request, 1);
    var _ = IdType.parse(request.idType());
    var _ = createVertexResolver(request, false);
    requireInput(
        request.base() == null || request.attributes() == null,
        "a derived snapshot has the attributes of its base, and takes no attributes");
  }

  /** Returns the size of the files of a validated {@code request}. */
  public static long measureInputBytes(LoadRequest request, ImportDirectories importDirectories) {
    return ShardedImports.estimateTotalBytes(SourceFile.listFiles(request, importDirectories));
  }

  /**
   * Returns whether some of the files of a validated {@code request} may be on other nodes only.
   */
  public static boolean hasAbsentShards(LoadRequest request, ImportDirectories importDirectories) {
    return ShardedImports.hasAbsentShards(SourceFile.listFiles(request, importDirectories));
  }

  static ValueOptions parseValueOptions(LoadRequest request) {
    return ValueOptions.parse(
            WeightOptions.parse(request.weightType(), request.weightDecimals()),
            request.decimalSeparator(),
            request.defaultWeight(),
            Boolean.TRUE.equals(request.skipMissingWeights()),
            request.directionValues(),
            Boolean.TRUE.equals(request.keepTotals()))
        .withAttributes(AttributeColumns.parse(request.attributes()));
  }

  static ColumnResolver createEdgeResolver(LoadRequest request) {
    return new ColumnResolver(
        request.columns(), parseValueOptions(request), !Boolean.FALSE.equals(request.directed()));
  }

  static ColumnResolver createVertexResolver(LoadRequest request, boolean hasTextIds) {
    return NamedColumnResolver.create(
        TableKind.VERTICES,
        request.vertexColumns(),
        ValueOptions.withoutWeights(Boolean.TRUE.equals(request.keepTotals())),
        false,
        () -> hasTextIds);
  }

  /** Returns the options for all tables of {@code request}, which has {@code fileCount} files. */
  static TableValidator.Options createTableOptions(LoadRequest request, int fileCount) {
    return new TableValidator.Options(
        new SkipLinesOption(Objects.requireNonNullElse(request.skipLines(), 0), fileCount > 1),
        Boolean.TRUE.equals(request.allowMissingNewline()),
        Boolean.TRUE.equals(request.allPartitions()));
  }

  static void requireInput(boolean condition, String message) {
    if (!condition) {
      throw createError(message);
    }
  }

  public static void validateChunkId(@Nullable String chunkId) {
    requireInput(
        chunkId != null && chunkId.matches("[0-9a-f]{32,40}"),
        "chunk_id is not an id that an upload returned");
  }
}
