package io.deltaspan.tables.schema;

import static io.deltaspan.tables.schema.ColumnRole.SOURCE;
import static io.deltaspan.tables.values.InvalidRowException.createError;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.tables.PartFiles;
import io.deltaspan.tables.rows.EndpointColumns;
import io.deltaspan.tables.values.InvalidRowException;
import io.deltaspan.tables.values.NumberParser;
import io.deltaspan.tables.values.Separator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A list of depots or targets: one column of a table in any format that an edge list may have.
 *
 * @param ids in order and as written, except that integer ids such as 12.0 are in plain digits
 * @param notes the skipped lines and, among several columns, the one that was read
 */
public record IdList(List<String> ids, List<String> notes) {

  /**
   * Reads {@code path}, which may be a pipe or a directory of parts. Throws INVALID_INPUT if the
   * file is unreadable, ambiguous or has no ids.
   *
   * @param idColumn the value of {@code --id-column}
   * @param idTypeQuery whether the snapshot has text ids; called at most once, if that matters
   */
  public static IdList readFile(
      Path path, @Nullable String idColumn, TableOptions options, BooleanSupplier idTypeQuery) {
    ListColumnResolver columns =
        new ListColumnResolver(
            idColumn, ValueOptions.withoutWeights(options.keepTotals()), idTypeQuery);
    List<Path> parts = Files.isDirectory(path) ? listParts(path) : List.of(path);
    List<String> ids = new ArrayList<>();
    LocalTableReader reader =
        new LocalTableReader(
            columns,
            options,
            parts.size(),
            (layout, chunk) ->
                chunk
                    .getEndpoints()
                    .getColumn(SOURCE)
                    .forEach(
                        value -> ids.add(decodeId(chunk.getEndpoints(), value, layout, columns))));
    for (Path part : parts) {
      int earlierCount = ids.size();
      FileLayout layout = reader.readPart(part);
      try {
        if (ids.size() > earlierCount) {
          PartitionColumns.refuseLostIds(
              part.toString(),
              path.relativize(part).toString(),
              layout.getColumnName(SOURCE),
              columns);
        }
      } catch (InvalidRowException e) {
        throw createError(part + ": " + e.getMessage());
      }
    }
    List<String> notes = reader.validateTable(path.toString());
    int rowCount = ids.size();
    if (ids.removeIf(String::isEmpty)) {
      notes.add(SnapOutput.describeSkippedPoints(path.toString(), rowCount - ids.size()));
    }
    if (ids.isEmpty()) {
      throw createError(path + " contains no vertex ids");
    }
    return new IdList(ids, notes);
  }

  private static List<Path> listParts(Path directory) {
    try {
      return new PartFiles(false, false)
          .listParts(directory).stream()
              .filter(part -> !PartFiles.isHeaderFile(part))
              .map(directory::resolve)
              .toList();
    } catch (IOException e) {
      throw LocalFile.createReadError(directory, e);
    } catch (DeltaspanException e) {
      // The options that override these refusals belong to loads.
      String message = String.valueOf(e.getMessage());
      throw new DeltaspanException(
          e.getCode(), message.replaceFirst("[;,] (if [^;]*, |or )pass --.*", ""), e);
    }
  }

  /** Returns the id that {@code value} stands for. */
  static String decodeId(
      EndpointColumns endpoints, long value, FileLayout layout, ColumnResolver columns) {
    String written = endpoints.formatId(value);
    // An integer in plain digits is stored as itself.
    if (value >= 0) {
      return written;
    }
    if (SnapOutput.isEscaped(written)
        && layout.dialect() == FileLayout.Dialect.EDGE_LIST
        && SnapOutput.findVertexColumn(layout.header()) >= 0) {
      return SnapOutput.unescapeField(written);
    }
    String trimmed = Separator.trimField(written);
    String id = trimmed.equals(written) || columns.hasTextIds() ? written : trimmed;
    OptionalLong integer = NumberParser.findIntegralId(id);
    return integer.isPresent() && !columns.hasTextIds() ? Long.toString(integer.getAsLong()) : id;
  }
}
