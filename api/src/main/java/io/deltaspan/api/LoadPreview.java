package io.deltaspan.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a load would read the start of its first files.
 *
 * @param fileCount all files of the load
 * @param missingRange if present, {@code files} is empty; repeat the request with these bytes too
 */
public record LoadPreview(int fileCount, List<File> files, @Nullable MissingRange missingRange) {
  public record MissingRange(int excerptIndex, long offset, int sizeBytes) {}

  /**
   * The schema and the first rows of one file.
   *
   * @param format edge_list, parquet, dimacs, general_matrix, symmetric_matrix or tntp
   * @param separator that of an edge list
   * @param edges the first rows; none in a table of vertices, or if a Parquet file's pages are too
   *     large to send
   */
  public record File(
      String name,
      String format,
      @Nullable String separator,
      List<Column> columns,
      List<SkippedLine> skippedLines,
      List<Edge> edges,
      List<String> notes) {}

  /** {@code name} is absent without a header, and {@code role} may be ignored. */
  public record Column(@Nullable String name, String role) {}

  /** {@code reason} is skip_lines, title, header, comment or empty. */
  public record SkippedLine(long lineNumber, String reason, String text) {}

  /**
   * A weight is absent if its arc is. {@code edgeId} is absent if the rows are numbered.
   *
   * @param reverseWeight only with a reverse_weight or a direction column
   */
  public record Edge(
      @Nullable String edgeId,
      String source,
      String target,
      @Nullable String weight,
      @Nullable String reverseWeight) {}
}
