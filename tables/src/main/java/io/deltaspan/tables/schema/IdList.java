package io.deltaspan.tables.schema;

import static io.deltaspan.tables.values.InvalidRowException.createError;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.tables.PartFiles;
import io.deltaspan.tables.parquet.ParquetReader;
import io.deltaspan.tables.values.IdSpellings;
import io.deltaspan.tables.values.InvalidRowException;
import io.deltaspan.tables.values.Lines;
import io.deltaspan.tables.values.NumberParser;
import io.deltaspan.tables.values.Separator;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A list of depots or targets: one column of a table in any format that an edge list may have.
 *
 * @param ids in order and as written, except that integer ids such as 12.0 are in plain digits
 * @param notes the skipped lines and, among several columns, the one that was read; of the first
 *     part
 */
public record IdList(List<String> ids, List<String> notes) {
  /** The values of {@code --id-column}, {@code --skip-lines} and {@code --keep-totals}. */
  public record Options(@Nullable String idColumn, int skipLineCount, boolean keepsTotals) {
    public static final Options DEFAULT = new Options(null, 0, false);
  }

  /**
   * Reads {@code path}, which may be a pipe or a directory of parts. Throws INVALID_INPUT if the
   * file is unreadable, ambiguous or has no ids.
   *
   * @param idTypeQuery whether the snapshot has text ids; called at most once, if that matters
   */
  public static IdList readFile(Path path, Options options, BooleanSupplier idTypeQuery) {
    ListColumnResolver columns = new ListColumnResolver(options.idColumn(), idTypeQuery);
    SchemaResolver resolver = new SchemaResolver(columns, options.skipLineCount(), false, null);
    List<IdList> parts = new ArrayList<>();
    for (Path part : Files.isDirectory(path) ? listParts(path) : List.of(path)) {
      LocalFile file = LocalFile.readWhole(part);
      try {
        parts.add(readPart(file, path.relativize(part).toString(), resolver, columns, options));
      } catch (InvalidRowException e) {
        throw createError(part + ": " + e.getMessage());
      }
    }
    List<String> ids =
        parts.stream()
            .flatMap(part -> part.ids().stream())
            .map(id -> normalizeId(id, columns))
            .toList();
    if (ids.isEmpty()) {
      throw createError(path + " contains no vertex ids");
    }
    return new IdList(ids, parts.getFirst().notes());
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

  private static IdList readPart(
      LocalFile file,
      String relativeName,
      SchemaResolver resolver,
      ListColumnResolver columns,
      Options options) {
    List<String> notes = new ArrayList<>();
    List<String> header;
    List<String> ids;
    int index;
    if (ParquetReader.isParquet(file.bytes())) {
      try (ParquetReader reader = new ParquetReader(file)) {
        Table table = reader.openTable(_ -> true);
        header = table.getHeader();
        index = columns.resolveRoles(table).roles().indexOf(ColumnRole.VERTEX);
        ids = readSnappedIds(table, index, file, notes).orElseGet(() -> table.readIds(index));
      }
    } else {
      FileHead head = file.readLines(resolver);
      TableDetector.ResolvedTable resolved = new TableDetector(head, columns).detectTable(null);
      refuseAmbiguousComments(head, resolved.table(), columns);
      header = resolved.table().getHeader();
      index = resolved.columns().roles().indexOf(ColumnRole.VERTEX);
      ids =
          readSnappedIds(resolved.table(), index, file, notes)
              .orElseGet(
                  () ->
                      resolved.table().readIds(index, options.keepsTotals(), columns::hasTextIds));
      head.getNotes().forEach(note -> notes.add(note.format(file.getName())));
    }
    if (!ids.isEmpty()) {
      PartitionColumns.refuseLostIds(
          file.getName(), relativeName, header.isEmpty() ? "" : header.get(index), columns);
    }
    List<Integer> named = ListColumnResolver.listNamedColumns(header);
    if (named.size() > 1) {

      notes.add(
          "%s: read the vertex ids from the column %s; ignored %s"
              .formatted(
                  file.getName(),
                  ColumnNames.quoteNames(header, List.of(index)),
                  ColumnNames.quoteNames(header, named.stream().filter(i -> i != index).toList())));
    }
    return new IdList(ids, notes);
  }

  /** In the output of {@code snap}, a row without a vertex is a point beyond the limit. */
  private static Optional<List<String>> readSnappedIds(
      Table table, int index, LocalFile file, List<String> notes) {
    if (!ListColumnResolver.isSnapped(table.getHeader()) || index != table.getHeader().size() - 2) {
      return Optional.empty();
    }
    return table
        .readTexts(index)
        .map(
            values -> {
              List<String> ids = values.stream().filter(value -> !value.isEmpty()).toList();
              if (ids.size() < values.size()) {
                notes.add(
                    "%s: skipped %d point(s) without a vertex"
                        .formatted(file.getName(), values.size() - ids.size()));
              }
              return ids;
            });
  }

  private static void refuseAmbiguousComments(
      FileHead head, TextTable table, ColumnResolver columns) {
    for (HeadLine line : head.getLines()) {
      if (Lines.isAmbiguousComment(line.text())
          && !table.isRepeatedHeader(table.getSeparator().splitLeniently(line.text()))
          && columns.hasTextIds()) {
        throw head.createError(
            line, "the line may be a comment or a text id; remove it, or quote the id");
      }
    }
  }

  static String normalizeId(String written, ColumnResolver columns) {
    String trimmed = Separator.trimField(written);
    String id = trimmed.equals(written) || columns.hasTextIds() ? written : trimmed;
    OptionalLong integer = NumberParser.findIntegralId(id);
    byte[] bytes = id.getBytes(StandardCharsets.UTF_8);
    return integer.isPresent()
            && !IdSpellings.isRounded(bytes, 0, bytes.length)
            && !columns.hasTextIds()
        ? Long.toString(integer.getAsLong())
        : id;
  }
}
