package io.deltaspan.api;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.deltaspan.common.Json;
import io.deltaspan.common.Priority;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Submits the load of edge lists. Each file was uploaded in chunks or lies in an import directory.
 *
 * @param directed may be absent only if the format states it
 * @param columns the {@code --columns} option
 * @param weightType auto (the default), or float64 for doubles that every addition rounds
 * @param weightDecimals rounds weights to this many decimals
 * @param idType auto (the default), integer or text
 * @param decimalSeparator the decimal mark of weights in text, a point or a comma
 * @param defaultWeight the weight of rows that have none, and of files without a weight column
 * @param skipMissingWeights whether to skip the rows that have no weight
 * @param directionValues entries VALUE=MEANING for the direction column; the meanings are forward,
 *     backward, both and none
 * @param normalizeIds whether to read the spellings of an id, such as 2 and 2.0, as one vertex
 * @param ignoreFirstThruNode whether paths may pass through the zones of a TNTP network
 * @param expectedEdgeCount the load fails unless the files have this many data rows
 * @param allowMissingNewline whether text that may be truncated may lack its final newline
 * @param allowUncommittedFiles whether to import parts that their writer has not marked as whole
 * @param allPartitions whether to import the union of a directory's dated partitions
 * @param base the snapshot to derive from. Each file then has a {@code change}, and the direction
 *     and the types of ids and weights are those of the base
 * @param baseId the submission fails if {@code base} has another id
 * @param updateColumns {@code columns} of the new weights, if edges are added too
 * @param removeColumns {@code columns} of the removed edges, if there is another change too
 * @param skipLines the lines to skip at the start of each text file
 * @param attributes further columns of non-negative numbers to store for each edge
 * @param vertexColumns ROLE=NAME entries for the files whose change is set_vertices
 * @param keepTotals whether a row that looks like a summary of others is data
 */
public record LoadRequest(
    String name,
    @Nullable Boolean directed,
    List<InputFile> files,
    @Nullable List<String> columns,
    @Nullable String weightType,
    @Nullable Integer weightDecimals,
    @Nullable String idType,
    @Nullable String decimalSeparator,
    @Nullable String defaultWeight,
    @Nullable Boolean skipMissingWeights,
    @Nullable List<String> directionValues,
    @Nullable Boolean normalizeIds,
    @Nullable Boolean ignoreFirstThruNode,
    @Nullable Long expectedEdgeCount,
    @Nullable Boolean allowMissingNewline,
    @Nullable Boolean allowUncommittedFiles,
    @Nullable Boolean allPartitions,
    @Nullable String base,
    @Nullable Long baseId,
    @Nullable List<String> updateColumns,
    @Nullable List<String> removeColumns,
    @Nullable Priority priority,
    @Nullable Integer skipLines,
    @Nullable Boolean keepTotals,
    @Nullable List<String> attributes,
    @Nullable List<String> vertexColumns)
    implements JobSubmission {

  /** Returns a request without files, whose other options have their defaults. */
  public static LoadRequest create(String name) {
    return Json.fromTree(Json.toTree(Map.of("name", name, "files", List.of())), LoadRequest.class);
  }

  /** Returns the request for the files of one change, or of none. */
  public LoadRequest selectChange(@Nullable Change change) {
    List<String> ownColumns =
        switch (selectColumnOption(change)) {
          case "--update-columns" -> updateColumns;
          case "--remove-columns" -> removeColumns;
          case "--vertex-columns" -> vertexColumns;
          default -> columns;
        };
    return withField("files", files.stream().filter(file -> file.change() == change).toList())
        .withField("columns", ownColumns);
  }

  /**
   * Returns the option that names the columns of {@code change}. {@code columns} belongs to the
   * added edges or, without any, to the updates, or else to the removed edges.
   */
  public String selectColumnOption(@Nullable Change change) {
    return switch (change) {
      case null -> "--columns";
      case ADD_EDGES -> "--columns";
      case UPDATE_WEIGHTS, UPDATE_ATTRIBUTES ->
          updateColumns != null || hasChange(Change.ADD_EDGES) ? "--update-columns" : "--columns";
      case REMOVE_EDGES ->
          removeColumns != null || hasChange(Change.ADD_EDGES) || hasChange(Change.UPDATE_WEIGHTS)
              ? "--remove-columns"
              : "--columns";
      case SET_VERTICES -> "--vertex-columns";
    };
  }

  public boolean hasChange(Change change) {
    return files.stream().anyMatch(file -> file.change() == change);
  }

  /** Returns a copy in which the JSON field {@code fieldName} has {@code value}. */
  public LoadRequest withField(String fieldName, @Nullable Object value) {
    ObjectNode fields = Json.MAPPER.valueToTree(this);
    fields.set(fieldName, Json.MAPPER.valueToTree(value));
    try {
      return Json.MAPPER
          .readerFor(LoadRequest.class)
          .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .readValue(fields);
    } catch (IOException failure) {
      throw new IllegalArgumentException("cannot set the field " + fieldName, failure);
    }
  }

  /**
   * One input file.
   *
   * @param name the name for error messages or, without {@code chunks}, the path to import
   * @param chunks the file's uploaded pieces in order, cut at any offsets
   * @param piped whether the chunks came from a pipe, whose text must end with a newline
   * @param change required if the request has a base, and else absent for the edge lists
   */
  public record InputFile(
      String name,
      @Nullable List<UploadedChunk> chunks,
      @Nullable Boolean piped,
      @Nullable Change change) {
    public InputFile(String name, @Nullable List<UploadedChunk> chunks, @Nullable Boolean piped) {
      this(name, chunks, piped, null);
    }

    public InputFile withChange(@Nullable Change newChange) {
      return new InputFile(name, chunks, piped, newChange);
    }

    public InputFile(String name, @Nullable List<UploadedChunk> chunks) {
      this(name, chunks, null);
    }
  }
}
