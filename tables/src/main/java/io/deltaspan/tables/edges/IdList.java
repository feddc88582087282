package io.deltaspan.tables.edges;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.tables.PartFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A list of depots or targets: one column of a table in any format that an edge list may have.
 *
 * @param ids in order and as written, except that integer ids such as 12.0 are in plain digits
 * @param note which column was read, if the table has several
 */
public record IdList(List<String> ids, @Nullable String note) {
  private record Part(Path path, int idIndex, List<String> ids, @Nullable String note) {}

  private record LocalFile(String getName, byte[] bytes) implements FileContent {
    @Override
    public long getSizeBytes() {
      return bytes.length;
    }

    @Override
    public void readFully(long offset, ByteBuffer target) {
      target.put(bytes, (int) offset, target.remaining());
    }
  }

  /**
   * Reads {@code path}, which may be a pipe or a directory of parts. Throws INVALID_INPUT if the
   * file is unreadable, ambiguous or has no ids.
   *
   * @param idColumn the value of {@code --id-column}
   * @param idTypeQuery whether the snapshot has text ids; called at most once, if that matters
   */
  public static IdList readFile(Path path, @Nullable String idColumn, BooleanSupplier idTypeQuery) {
    AtomicReference<@Nullable Boolean> answer = new AtomicReference<>();
    BooleanSupplier hasTextIds =
        () ->
            Boolean.TRUE.equals(
                answer.updateAndGet(known -> known != null ? known : idTypeQuery.getAsBoolean()));
    List<Part> parts = new ArrayList<>();
    try {
      for (Path part : Files.isDirectory(path) ? listParts(path) : List.of(path)) {
        parts.add(
            openTable(
                part,
                idColumn,
                hasTextIds,
                table -> readTable(path, part, table, idColumn, hasTextIds)));
      }
      if (parts.size() > 1) {
        refuseTotalOfParts(path, parts, idColumn, hasTextIds);
      }
    } catch (NoSuchFileException e) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, path + " does not exist", e);
    } catch (IOException e) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT, "cannot read " + path + ": " + e.getMessage(), e);
    }
    List<String> ids = joinIds(parts);
    if (ids.isEmpty()) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, path + " contains no vertex ids");
    }
    return new IdList(ids, parts.getFirst().note());
  }

  private static List<String> joinIds(List<Part> parts) {
    return parts.stream().flatMap(part -> part.ids().stream()).toList();
  }

  /** Reads the parts again only if an id may be a total. Columns are joined by their position. */
  private static void refuseTotalOfParts(
      Path root, List<Part> parts, @Nullable String idColumn, BooleanSupplier hasTextIds)
      throws IOException {
    List<String> ids = joinIds(parts);
    ListTotal total = new ListTotal(ids);
    if (!total.hasCandidates()) {
      return;
    }
    List<List<String>> columns = new ArrayList<>();
    int offset = 0;
    for (Part part : parts) {
      List<List<String>> own =
          openTable(
              part.path(),
              idColumn,
              hasTextIds,
              table -> ListTotal.readOtherColumns(table, part.idIndex(), part.ids().size()));
      for (int index = 0; index < own.size(); index++) {
        if (index == columns.size()) {
          columns.add(new ArrayList<>(Collections.nCopies(ids.size(), "")));
        }
        Collections.copy(columns.get(index).subList(offset, ids.size()), own.get(index));
      }
      offset += part.ids().size();
    }
    try {
      total.refuseTotalRow(columns);
    } catch (InvalidRowException e) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, root + ": " + e.getMessage());
    }
  }

  private static List<Path> listParts(Path directory) throws IOException {
    try {
      return new PartFiles(false, false)
          .listParts(directory).stream()
              .filter(part -> !PartFiles.isHeaderFile(part))
              .map(directory::resolve)
              .toList();
    } catch (DeltaspanException e) {
      // The options that override these refusals belong to loads.
      String message = String.valueOf(e.getMessage());
      throw new DeltaspanException(
          e.getCode(), message.replaceFirst("[;,] (if [^;]*, |or )pass --.*", ""), e);
    }
  }

  private static <T> T openTable(
      Path path, @Nullable String idColumn, BooleanSupplier hasTextIds, Function<Table, T> action)
      throws IOException {
    LocalFile file = new LocalFile(path.toString(), Files.readAllBytes(path));
    try {
      if (ParquetReader.isParquet(file.bytes())) {
        try (ParquetReader reader = new ParquetReader(file)) {
          return action.apply(reader.openTable(_ -> true));
        }
      }
      byte[] text = file.bytes();
      if (TextDecoder.isEncoded(text)) {
        ByteArrayOutputStream decoded = new ByteArrayOutputStream();
        TextDecoder.decodeFile(file, decoded);
        text = decoded.toByteArray();
      }
      UnsupportedFormats.refuseSignature(file.getName(), text);
      FileHead head = new FileHead(file.getName(), text, true);
      return action.apply(new ListDetector(head, idColumn, hasTextIds).detectTable());
    } catch (InvalidRowException e) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, path + ": " + e.getMessage());
    }
  }

  private static Part readTable(
      Path root, Path path, Table table, @Nullable String idColumn, BooleanSupplier hasTextIds) {
    List<String> header = table.getHeader();
    List<Integer> named =
        IntStream.range(0, header.size())
            .filter(index -> !ColumnNames.matchesName(ColumnNames.ROW_INDEX, header.get(index)))
            .boxed()
            .toList();
    refusePartitionedIds(root, path, header, idColumn, hasTextIds);
    if (idColumn != null && header.size() == 1) {
      requireName(header.getFirst(), idColumn);
    }
    int index = header.size() > 1 ? selectColumn(table, named, idColumn) : 0;
    List<String> ids =
        table.readIds(index).stream().map(id -> normalizeId(id, hasTextIds)).toList();
    if (idColumn == null && !ids.isEmpty()) {
      refuseUnknownKeys(root.relativize(path), table.listPossibleNames(), hasTextIds);
    }
    ListTotal total = new ListTotal(ids);
    if (total.hasCandidates()) {
      total.refuseTotalRow(ListTotal.readOtherColumns(table, index, ids.size()));
    }
    return new Part(
        path,
        index,
        ids,
        named.size() > 1
            ? "%s: read the vertex ids from the column %s; ignored %s"
                .formatted(
                    path,
                    ColumnNames.quoteNames(header, List.of(index)),
                    ColumnNames.quoteNames(header, named.stream().filter(i -> i != index).toList()))
            : null);
  }

  /** Throws if the only column has a {@code name} that means no id and is not {@code idColumn}. */
  static void requireName(String name, String idColumn) {
    if (name.matches("\\S+") && !isIdName(name, idColumn)) {
      throw new InvalidRowException(
          "there is no column %s; if the column %s has the vertex ids, add it to --id-column, as in 'A|B'"
              .formatted(
                  InvalidRowException.quoteText(idColumn), InvalidRowException.quoteText(name)));
    }
  }

  static boolean isIdName(String name, @Nullable String idColumn) {
    return ColumnNames.matchesName(ColumnNames.VERTEX, name)
        || ColumnNames.matchesName(ColumnNames.LIST_KEY, name)
        || (idColumn != null && !ColumnNames.findColumns(List.of(name), idColumn).isEmpty());
  }

  /**
   * Throws if a partition key of {@code path} would be selected as a column, or compete with one.
   * The directories of {@code root}, which the user named, may be parameters such as depot=17.
   */
  private static void refusePartitionedIds(
      Path root,
      Path path,
      List<String> header,
      @Nullable String idColumn,
      BooleanSupplier hasTextIds) {
    Set<String> ownKeys =
        new PartitionColumns(List.of(root.relativize(path).toString())).getValuesByKey().keySet();
    boolean lacksIdName =
        !header.isEmpty() && header.stream().noneMatch(name -> isIdName(name, idColumn));
    boolean ignoresParameters =
        idColumn == null && !findIdColumns(header, ColumnNames.QUALIFIED_VERTEX).isEmpty();
    String fileName = PartFiles.qualifyName(path.toString(), path);
    for (var entry : new PartitionColumns(List.of(fileName)).getValuesByKey().entrySet()) {
      String key = entry.getKey();
      if (ignoresParameters && !ownKeys.contains(key)) {
        continue;
      }
      List<String> names = Stream.concat(header.stream(), Stream.of(key)).toList();
      List<Integer> candidates = findVertexColumns(names, idColumn);
      if (candidates.isEmpty() && idColumn == null && ownKeys.contains(key)) {
        candidates = findIdColumns(names, ColumnNames.LIST_KEY);
      }
      boolean isNumeric = entry.getValue().stream().allMatch(NumberParser::isNumeric);
      if ((candidates.contains(header.size()) || (lacksIdName && isNumeric && isIdName(key, null)))
          && ColumnNames.findColumns(header, key).isEmpty()
          && (idColumn != null
              ? ColumnNames.findColumns(header, idColumn).isEmpty()
              : (ownKeys.contains(key) || lacksIdName)
                  && (isNumeric || hasTextIds.getAsBoolean()))) {
        throw createPartitionError(key);
      }
    }
  }

  /**
   * Throws if no column of a part is named as ids, and a partition key in {@code relativePath} may
   * hold them: it is no bucket number or version, and its value has the snapshot's id type.
   */
  private static void refuseUnknownKeys(
      Path relativePath, List<String> header, BooleanSupplier hasTextIds) {
    if (Stream.of(ColumnNames.VERTEX, ColumnNames.LIST_KEY, ColumnNames.QUALIFIED_VERTEX)
        .anyMatch(name -> !findIdColumns(header, name).isEmpty())) {
      return;
    }
    for (var entry :
        new PartitionColumns(List.of(relativePath.toString())).getValuesByKey().entrySet()) {
      String key = entry.getKey();
      String value = entry.getValue().iterator().next();
      boolean isBucket =
          PartitionColumns.isBucketKey(key) && !ColumnRole.normalizeName(key).matches("[uv]|.*id");
      if (!isBucket
          && !PartFiles.isVersionName(key + "=" + value)
          && ColumnNames.findColumns(header, key).isEmpty()
          && (NumberParser.isNumeric(value) || hasTextIds.getAsBoolean())) {
        throw createPartitionError(key);
      }
    }
  }

  private static InvalidRowException createPartitionError(String key) {
    return new InvalidRowException(
        "the partition key %s may hold the vertex ids, but is in no file; write the list without partitioning it by that column, or name another with --id-column ('vertex' if the files have no header)"
            .formatted(InvalidRowException.quoteText(key)));
  }

  private static List<Integer> findVertexColumns(List<String> header, @Nullable String idColumn) {
    return idColumn != null
        ? ColumnNames.findColumns(header, idColumn)
        : findIdColumns(header, ColumnNames.VERTEX);
  }

  private static int selectColumn(Table table, List<Integer> named, @Nullable String idColumn) {
    List<String> header = table.getHeader();
    List<Integer> candidates = findVertexColumns(header, idColumn);
    if (idColumn != null && candidates.isEmpty() && header.contains(idColumn)) {
      // The name of an index may have no letter.
      candidates = List.of(header.indexOf(idColumn));
    } else if (idColumn == null && named.size() == 1 && isOnlyCandidate(table, named.getFirst())) {
      candidates = named;
    }
    if (idColumn == null && candidates.isEmpty()) {
      List<Integer> keys = findIdColumns(header, ColumnNames.LIST_KEY);
      candidates = keys.size() == 1 && mayBeOwnKey(table, keys.getFirst()) ? List.of() : keys;
    }
    if (candidates.size() != 1) {
      throw new InvalidRowException(
          "%s; name the column of the vertex ids with --id-column NAME, out of %s"
              .formatted(
                  idColumn != null && candidates.isEmpty()
                      ? "there is no column " + InvalidRowException.quoteText(idColumn)
                      : "several columns could hold the vertex ids",
                  ColumnNames.quoteNames(
                      header,
                      named.size() > 1
                          ? named
                          : IntStream.range(0, header.size()).boxed().toList())));
    }
    return candidates.getFirst();
  }

  /**
   * Beside a row index, a column holds the ids if it has their name or the index numbers the rows.
   */
  private static boolean isOnlyCandidate(Table table, int index) {
    return findIdColumns(table.getHeader(), ColumnNames.LIST_KEY).contains(index)
        || IntStream.range(0, table.getHeader().size())
            .filter(other -> other != index)
            .allMatch(
                other ->
                    table.sampleRows(other).stream().allMatch(String::isEmpty)
                        || numbersRows(table.readIds(other)));
  }

  /** Among several columns, a plural such as customers is a count. */
  private static List<Integer> findIdColumns(List<String> header, Pattern normalizedName) {
    return findColumns(header, normalizedName).stream()
        .filter(index -> !ColumnNames.matchesName(ColumnNames.PLURAL, header.get(index)))
        .toList();
  }

  /**
   * Returns whether a column such as id or depot may number the table's rows instead of vertices.
   * Unlike a number, a code such as NLRTM is not a vertex by chance.
   */
  private static boolean mayBeOwnKey(Table table, int index) {
    List<String> header = table.getHeader();
    List<String> ids = table.readIds(index);
    return !findColumns(header, ColumnNames.POSSIBLE_VERTEX).isEmpty()
        || (ids.stream().anyMatch(NumberParser::isNumeric)
            && (ColumnRole.normalizeName(header.get(index)).matches("ids?")
                || !findColumns(header, ColumnNames.LOCATION).isEmpty()
                || numbersRows(ids)));
  }

  private static boolean numbersRows(List<String> ids) {
    return areConsecutive(ids, 0) || areConsecutive(ids, 1);
  }

  private static boolean areConsecutive(List<String> ids, int first) {
    return IntStream.range(0, ids.size())
        .allMatch(row -> ids.get(row).equals(Integer.toString(first + row)));
  }

  private static List<Integer> findColumns(List<String> header, Pattern normalizedName) {
    return IntStream.range(0, header.size())
        .filter(index -> ColumnNames.matchesName(normalizedName, header.get(index)))
        .boxed()
        .toList();
  }

  private static String normalizeId(String written, BooleanSupplier hasTextIds) {
    String trimmed = Separator.trimField(written);
    String id = trimmed.equals(written) || hasTextIds.getAsBoolean() ? written : trimmed;
    OptionalLong integer = NumberParser.findIntegralId(id);
    byte[] bytes = id.getBytes(StandardCharsets.UTF_8);
    return integer.isPresent()
            && !IdSpellings.isRounded(bytes, 0, bytes.length)
            && !hasTextIds.getAsBoolean()
        ? Long.toString(integer.getAsLong())
        : id;
  }
}
