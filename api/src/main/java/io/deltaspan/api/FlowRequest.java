package io.deltaspan.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to read a table of demands, and how to write its flows. The table is the request's body, so
 * these are query parameters.
 *
 * @param fileName names the table in errors
 * @param columns ROLE=NAME entries for the roles source, vertex and demand, or these roles in the
 *     order of the columns
 * @param skipUnknownIds reports the rows with unknown ids in a note instead of an error
 * @param format as in {@link ExportRequest}, like the two components after it
 * @param piped whether the table came from a pipe, whose text must end with a newline
 */
public record FlowRequest(
    String fileName,
    List<String> columns,
    int skipLines,
    boolean keepTotals,
    @Nullable String decimalSeparator,
    boolean skipUnknownIds,
    String format,
    boolean verbatimIds,
    boolean geometry,
    boolean allowMissingNewline,
    boolean piped) {
  /** Has the default of every option. */
  public FlowRequest(String fileName, String format) {
    this(fileName, List.of(), 0, false, null, false, format, false, false, false, false);
  }
}
