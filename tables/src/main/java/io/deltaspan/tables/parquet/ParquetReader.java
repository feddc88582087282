package io.deltaspan.tables.parquet;

import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.metadata.Statistics;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnSchema;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.tables.FileContent;
import io.deltaspan.tables.rows.EndpointColumns;
import io.deltaspan.tables.rows.ParsedChunk;
import io.deltaspan.tables.schema.AttributeColumns;
import io.deltaspan.tables.schema.ColumnResolver;
import io.deltaspan.tables.schema.ColumnRole;
import io.deltaspan.tables.schema.DeclinedColumn;
import io.deltaspan.tables.schema.ExportHeader;
import io.deltaspan.tables.schema.FileLayout;
import io.deltaspan.tables.schema.Table;
import io.deltaspan.tables.schema.TableRoles;
import io.deltaspan.tables.schema.ValueOptions;
import io.deltaspan.tables.values.InvalidRowException;
import io.deltaspan.tables.values.Separator;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads one Parquet file, a row group at a time, and only the columns that have a role. */
public final class ParquetReader implements AutoCloseable {
  static final byte[] SIGNATURE = "PAR1".getBytes(StandardCharsets.US_ASCII);

  /** The names that pandas, Spark, DuckDB, pyarrow and Polars give to unnamed columns. */
  private static final Pattern GENERATED_NAME = Pattern.compile("(_c|_|column_?|f)?[0-9]+");

  private static final int MAX_GROUP_ROW_COUNT = 1 << 30;
  private static final int MAX_COLUMN_BYTES = 2_000_000_000;

  /** For so few first rows, only their pages are read, and not the whole column chunk. */
  private static final int MAX_HEAD_ROW_COUNT = 100;

  private static final int MIN_SLICE_ROW_COUNT = 1 << 10;

  /** The library decodes a batch of text at once, and its own batches are sized for numbers. */
  private static final int LONG_TEXT_BYTES = 32;

  private static final int LONG_TEXT_BATCH_LENGTH = 1 << 11;

  /** The rows before a slice are decoded again, so slices are large. */
  public static final int MAX_SLICE_ROW_COUNT = 1 << 22;

  /**
   * Rows of one row group that one worker reads.
   *
   * @param offset with {@code sizeBytes}, the slice's even share of the group's byte range
   */
  public record Slice(int groupIndex, long offset, long sizeBytes, int firstRow, int rowCount) {}

  /** The library warns of each harmless deviation in a footer, as in all files of fastparquet. */
  private static final Logger LIBRARY_LOGGER = Logger.getLogger("dev.hardwood");

  static {
    LIBRARY_LOGGER.setLevel(Level.SEVERE);
  }

  private interface ChunkAction<T> {
    T apply(ColumnReader values) throws IOException;
  }

  private interface Read<T> {
    T run() throws IOException;
  }

  private final FileContent file;

  /** Without threads of its own, the library decodes on the calling thread. */
  private final HardwoodContext context = HardwoodContext.create(0);

  private final ParquetInput input;
  private final ParquetFileReader reader;
  private final ParquetMetadata metadata;
  private @Nullable BitSet annotatedColumns;

  /** Reads the footer of {@code file}. */
  public ParquetReader(FileContent file) {
    this.file = file;
    input = new ParquetInput(file);

    try {
      reader = translateFailures(() -> ParquetFileReader.open(input, context));
    } catch (DeltaspanException failure) {
      context.close();
      throw failure;
    }
    metadata = new ParquetMetadata(reader.getFileMetaData().keyValueMetadata());
  }

  /** Returns whether a file that starts with {@code head} is Parquet; text may start with PAR1. */
  public static boolean isParquet(byte[] head) {
    return Arrays.mismatch(head, SIGNATURE) == SIGNATURE.length
        && IntStream.range(0, head.length).anyMatch(offset -> head[offset] == 0);
  }

  /** Assigns the roles of the columns, and checks their types. */
  public FileLayout detectLayout(ColumnResolver columns) {
    return translateFailures(
        () -> {
          List<ColumnSchema> schemas = reader.getFileSchema().getColumns();
          Table table = openTable(columns::recognizesNames);
          TableRoles resolved = columns.resolveRoles(table);
          List<ColumnRole> roles = new ArrayList<>(resolved.roles());
          List<String> header = new ArrayList<>(table.getHeader());
          String marker = metadata.findFormatMarker();
          IntPredicate isFloating =
              index -> index < schemas.size() && ParquetColumnReader.isFloating(schemas.get(index));
          if (ExportHeader.acceptsMarker(header, marker, isFloating)) {
            header.add(marker);
            roles.add(ColumnRole.IGNORED);
          }
          for (int column = 0; column < schemas.size(); column++) {
            if (roles.get(column) != ColumnRole.IGNORED && reader.getFileMetaData().numRows() > 0) {
              validateColumn(
                  column, roles.get(column), columns.getKind().getLabel(roles.get(column)));
            }
          }
          AttributeColumns attributes = columns.getValues().attributes();
          int[] attributeColumns = attributes.findColumns(header);
          for (int attribute = 0; attribute < attributeColumns.length; attribute++) {
            int column = attributeColumns[attribute];
            if (column >= 0 && column < schemas.size() && reader.getFileMetaData().numRows() > 0) {
              validateColumn(column, ColumnRole.WEIGHT, attributes.getLabel(attribute));
            }
          }
          FileLayout layout =
              new FileLayout(
                  columns.getKind(),
                  FileLayout.Dialect.PARQUET,
                  Separator.COMMA,
                  roles,
                  resolved.declinedRoles(),
                  header,
                  false,
                  0,
                  0,
                  FileLayout.UNDECLARED,
                  reader.getFileMetaData().numRows(),
                  List.of());
          return ExportHeader.verifyMark(
              layout,
              index ->
                  ExportHeader.acceptsMarker(
                      header.subList(0, index), header.get(index), isFloating));
        });
  }

  /** Returns the columns. Generated names are no header unless they satisfy {@code isHeader}. */
  public Table openTable(Predicate<List<String>> isHeader) {
    List<String> names =
        new ArrayList<>(
            reader.getFileSchema().getColumns().stream()
                .map(ParquetColumnReader::getName)
                .toList());
    if (names.stream().allMatch(GENERATED_NAME.asMatchPredicate()) && !isHeader.test(names)) {
      return new ParquetTable(List.of(), names.size());
    }
    // A range index is a last column that has no pages.
    translateFailures(this::findRangeIndex)
        .map(ParquetMetadata.RangeIndex::name)
        .filter(name -> !names.contains(name))
        .ifPresent(names::add);
    return new ParquetTable(names, names.size());
  }

  /**
   * Cuts the row groups into slices of at most {@code maxRowCount} rows, in the order of the rows.
   */
  public List<Slice> listSlices(int maxRowCount) {
    return cutGroups(_ -> maxRowCount);
  }

  /** Like {@link #listSlices(int)}, for slices whose parsed rows take about {@code maxBytes}. */
  public List<Slice> listSlices(SliceSizer sizer, long maxBytes) {
    return cutGroups(
        group ->
            Math.clamp(
                maxBytes / sizer.estimateRowBytes(group),
                MIN_SLICE_ROW_COUNT,
                MAX_SLICE_ROW_COUNT));
  }

  /** Returns the memory that {@link #readSlice} needs. */
  public long estimateSliceBytes(Slice slice, SliceSizer sizer) {
    RowGroup group = reader.getFileMetaData().rowGroups().get(slice.groupIndex());
    return slice.rowCount() * sizer.estimateRowBytes(group) + sizer.estimatePageBytes(group);
  }

  private List<Slice> cutGroups(ToIntFunction<RowGroup> maxRowCount) {
    return translateFailures(
        () ->
            IntStream.range(0, reader.getFileMetaData().rowGroups().size())
                .boxed()
                .flatMap(index -> cutGroup(index, maxRowCount))
                .toList());
  }

  /** Returns up to {@code maxRowCount} of the first rows; nothing if the file has none. */
  public Optional<Slice> findFirstSlice(int maxRowCount) {
    return listSlices(MAX_SLICE_ROW_COUNT).stream()
        .findFirst()
        .map(all -> new Slice(all.groupIndex(), 0, 0, 0, Math.min(all.rowCount(), maxRowCount)));
  }

  /** Returns the size of the pages of the used columns in the row group of {@code slice}. */
  public long measureDecodedBytes(Slice slice, FileLayout layout) {
    return IntStream.range(0, reader.getFileSchema().getColumns().size())
        .filter(column -> layout.roles().get(column) != ColumnRole.IGNORED)
        .mapToLong(column -> getChunk(slice, column).metaData().totalUncompressedSize())
        .sum();
  }

  /** Reads {@code slice}, up to the first bad value of each column. */
  public ParsedChunk readSlice(Slice slice, FileLayout layout, ValueOptions options) {
    ParsedChunk output = new ParsedChunk(layout, options, slice.rowCount());
    output.setLineCount(slice.rowCount());
    for (int column = 0; column < layout.roles().size(); column++) {
      DeclinedColumn declined = output.getDeclinedColumn(column);
      ColumnRole role = layout.roles().get(column);
      if (role != ColumnRole.IGNORED) {
        requireRowCount(readColumn(slice, column, role, output), slice, output);
      } else if (declined != null && !provesKind(declined, slice, column)) {
        var _ =
            readChunk(
                slice,
                column,
                values -> {
                  ParquetColumnReader.validateValues(declined, values, slice.firstRow(), output);
                  return 0;
                });
      }
    }
    int[] attributeColumns = output.getAttributeColumns();
    for (int attribute = 0; attribute < attributeColumns.length; attribute++) {
      int column = attributeColumns[attribute];
      if (column != AttributeColumns.NO_COLUMN) {
        ParquetColumnReader values =
            new ParquetColumnReader(
                ColumnRole.WEIGHT, output, output.getAttributeReaders().get(attribute));
        requireRowCount(readColumn(slice, column, values), slice, output);
      }
    }
    if (ExportHeader.isUpdate(layout) && !output.getMissingRows().isEmpty()) {
      markVertexRows(slice, output);
    }
    return output.finishRows();
  }

  /** Returns whether the footer shows that all values have the kind of {@code declined}. */
  private boolean provesKind(DeclinedColumn declined, Slice slice, int columnIndex) {
    Statistics statistics = getChunk(slice, columnIndex).metaData().statistics();
    return getSchema(columnIndex).logicalType() instanceof LogicalType.UuidType
        || (statistics != null
            && statistics.minValue() != null
            && statistics.maxValue() != null
            && declined.acceptsRange(statistics.minValue(), statistics.maxValue()));
  }

  private ColumnChunk getChunk(Slice slice, int columnIndex) {
    return reader.getFileMetaData().rowGroups().get(slice.groupIndex()).columns().get(columnIndex);
  }

  /** Marks no row after an endpoint that is no vertex id. */
  private void markVertexRows(Slice slice, ParsedChunk output) {
    // These ids are no edges, so none of them is a total.
    ParsedChunk ids = new ParsedChunk(FileLayout.DEFAULT, ValueOptions.withoutWeights(true), 0);
    ids.setLineCount(slice.rowCount());
    var _ = readColumn(slice, ExportHeader.SOURCE_INDEX, ColumnRole.SOURCE, ids);
    var _ = readColumn(slice, ExportHeader.TARGET_INDEX, ColumnRole.TARGET, ids);
    EndpointColumns endpoints = ids.getEndpoints();
    LongArrayList sources = endpoints.getColumn(ColumnRole.SOURCE);
    LongArrayList targets = endpoints.getColumn(ColumnRole.TARGET);
    output.getMissingRows().stream()
        .filter(row -> row < Math.min(sources.size(), targets.size()))
        .filter(
            row ->
                endpoints
                    .formatId(sources.getLong(row))
                    .equals(endpoints.formatId(targets.getLong(row))))
        .forEach(output.getVertexRows()::set);
  }

  private void requireRowCount(int rowCount, Slice slice, ParsedChunk output) {
    if (rowCount != slice.rowCount() && output.getError() == null) {
      throw createError("a column has other than the rows of its row group", null);
    }
  }

  private Optional<ParquetMetadata.RangeIndex> findRangeIndex() throws IOException {
    return metadata.findRangeIndex(reader.getFileMetaData().numRows());
  }

  private int readColumn(Slice slice, int columnIndex, ColumnRole role, ParsedChunk output) {
    return readColumn(slice, columnIndex, new ParquetColumnReader(role, output));
  }

  private int readColumn(Slice slice, int columnIndex, ParquetColumnReader column) {
    return translateFailures(() -> decodeColumn(slice, columnIndex, column));
  }

  private int decodeColumn(Slice slice, int columnIndex, ParquetColumnReader column)
      throws IOException {
    List<RowGroup> groups = reader.getFileMetaData().rowGroups();
    if (columnIndex == reader.getFileSchema().getColumns().size()) {
      ParquetMetadata.RangeIndex index = findRangeIndex().orElseThrow();
      // Arrow keeps the metadata of a table that it filters or cuts into files.
      if (index.length() != reader.getFileMetaData().numRows()) {
        throw new InvalidRowException(
            "the column %s is a RangeIndex of pandas for %d rows, but the file has %d; write it as a column with reset_index()%s"
                .formatted(
                    InvalidRowException.quoteText(index.name()),
                    index.length(),
                    reader.getFileMetaData().numRows(),
                    column.describeIdRemedy()));
      }
      long firstRow =
          slice.firstRow()
              + groups.stream().limit(slice.groupIndex()).mapToLong(RowGroup::numRows).sum();
      return column.readRange(index, firstRow, slice.rowCount());
    }
    if (getChunk(slice, columnIndex).metaData().numValues()
        != groups.get(slice.groupIndex()).numRows()) {
      return 0;
    }
    return readChunk(
        slice,
        columnIndex,
        values ->
            column.readValues(
                getSchema(columnIndex), values, metadata, slice.firstRow(), slice.rowCount()));
  }

  private ColumnSchema getSchema(int columnIndex) {
    return reader.getFileSchema().getColumns().get(columnIndex);
  }

  /** Applies {@code action} to the values of one column, up to the last row of {@code slice}. */
  private <T> T readChunk(Slice slice, int columnIndex, ChunkAction<T> action) {
    return translateFailures(
        () -> {
          InputFile pages = wrapChunk(getSchema(columnIndex), getChunk(slice, columnIndex), slice);
          try (ParquetFileReader chunk = ParquetFileReader.open(pages, context);
              ColumnReader values = openValues(chunk, getChunk(slice, columnIndex).metaData())) {
            return action.apply(values);
          }
        });
  }

  private static ColumnReader openValues(ParquetFileReader chunk, ColumnMetaData column)
      throws IOException {
    return SliceSizer.measureTextBytes(column) > LONG_TEXT_BYTES * column.numValues()
        ? chunk.buildColumnReader(0).batchSize(LONG_TEXT_BATCH_LENGTH).build()
        : chunk.buildColumnReader(0).build();
  }

  private InputFile wrapChunk(ColumnSchema schema, ColumnChunk column, Slice slice)
      throws IOException {
    ColumnMetaData chunk = column.metaData();
    long sizeBytes = chunk.totalCompressedSize();
    long valueCount = chunk.numValues();
    if (slice.firstRow() == 0
        && slice.rowCount() <= MAX_HEAD_ROW_COUNT
        && slice.rowCount() < valueCount) {
      sizeBytes = 0;
      for (valueCount = 0; valueCount < slice.rowCount(); ) {
        ParquetStructs.Page page =
            ParquetStructs.readPageHeader(file, column.chunkStartOffset() + sizeBytes);
        sizeBytes += page.sizeBytes();
        valueCount += page.valueCount();
      }
    }
    byte[] pages = input.readRange(column.chunkStartOffset(), Math.toIntExact(sizeBytes)).array();
    ParquetPageRewriter rewriter =
        new ParquetPageRewriter(
            context,
            chunk.codec(),
            String.valueOf(reader.getFileMetaData().createdBy()).startsWith("fastparquet"),
            schema.maxDefinitionLevel() > 0,
            schema.type() == PhysicalType.BOOLEAN);
    return rewriter.isRequired()
        ? ParquetChunkFile.wrapPages(
            schema, CompressionCodec.UNCOMPRESSED, valueCount, rewriter.rewritePages(pages))
        : ParquetChunkFile.wrapPages(schema, chunk.codec(), valueCount, pages);
  }

  private Stream<Slice> cutGroup(int index, ToIntFunction<RowGroup> maxRowCount) {
    RowGroup group = reader.getFileMetaData().rowGroups().get(index);
    if (group.numRows() == 0) {
      return Stream.empty();
    }
    long offset = getOffset(group);
    long sizeBytes = measureBytes(group);
    if (offset < 0
        || sizeBytes <= 0
        || sizeBytes > file.getSizeBytes() - offset
        || group.numRows() < 0) {
      throw createError("a row group lies outside the file", null);
    }
    if (group.numRows() > MAX_GROUP_ROW_COUNT) {
      throw new InvalidRowException("a row group has more than " + MAX_GROUP_ROW_COUNT + " rows");
    }
    int groupRows = (int) group.numRows();
    int sliceRows = Math.ceilDiv(groupRows, Math.ceilDiv(groupRows, maxRowCount.applyAsInt(group)));
    int sliceCount = Math.ceilDiv(groupRows, sliceRows);
    long sliceBytes = sizeBytes / sliceCount;
    return IntStream.range(0, sliceCount)
        .mapToObj(
            slice ->
                new Slice(
                    index,
                    offset + slice * sliceBytes,
                    sliceBytes,
                    slice * sliceRows,
                    Math.min(sliceRows, groupRows - slice * sliceRows)));
  }

  private static long getOffset(RowGroup group) {
    return group.columns().getFirst().chunkStartOffset();
  }

  private static long measureBytes(RowGroup group) {
    return group.columns().stream()
        .mapToLong(column -> column.metaData().totalCompressedSize())
        .sum();
  }

  private boolean isAnnotated(int columnIndex) {
    if (annotatedColumns == null) {
      annotatedColumns = ParquetStructs.findAnnotatedColumns(file);
    }
    return annotatedColumns.get(columnIndex);
  }

  private void validateColumn(int columnIndex, ColumnRole role, String label) {
    ParquetColumnReader.validateType(getSchema(columnIndex), role, label);
    validateStorage(columnIndex, label + " column");
  }

  private void validateStorage(int columnIndex, String label) {
    ColumnSchema schema = getSchema(columnIndex);
    // The library drops an annotation that it cannot read, and 1.25 would load as 125.
    if (schema.logicalType() == null && isAnnotated(columnIndex)) {
      throw new InvalidRowException(
          "the %s %s has an invalid or unknown type annotation, such as a DECIMAL with more digits than its physical type holds; cast it to a number or a string"
              .formatted(
                  label, InvalidRowException.quoteText(ParquetColumnReader.getName(schema))));
    }
    for (RowGroup group : reader.getFileMetaData().rowGroups()) {
      ColumnChunk column = group.columns().get(columnIndex);
      if (column.filePath() != null && !column.filePath().isEmpty()) {
        throw new InvalidRowException(
            "the file only summarizes others, such as %s; load their directory"
                .formatted(InvalidRowException.quoteText(column.filePath())));
      }
      if (column.metaData().totalCompressedSize() > MAX_COLUMN_BYTES) {
        throw new InvalidRowException(
            "a column of a row group has more than "
                + MAX_COLUMN_BYTES
                + " bytes; write smaller row groups");
      }
      if (column.metaData().codec() == CompressionCodec.LZO) {
        throw new InvalidRowException(
            "LZO compression is not supported; write the file with snappy or zstd");
      }
    }
  }

  /** The library reports damage by many exception types, and wraps those of {@link #file}. */
  private <T> T translateFailures(Read<T> read) {
    try {
      return read.run();
    } catch (InvalidRowException | UnsupportedOperationException e) {
      throw InvalidRowException.createError(file.getName() + ": " + e.getMessage());
    } catch (IOException | RuntimeException failure) {
      for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
        if (cause instanceof DeltaspanException || cause instanceof OutOfMemoryError) {
          throw DeltaspanException.from(cause);
        }
      }
      // The library knows a chunk only as the one row group of a file in memory.
      throw createError(
          String.valueOf(failure.getMessage()).replace("<memory>: row group 0, ", ""), failure);
    }
  }

  private DeltaspanException createError(String detail, @Nullable Throwable cause) {
    return new DeltaspanException(
        ErrorCode.INVALID_INPUT,
        file.getName() + ": the Parquet file is truncated or damaged (" + detail + ")",
        cause);
  }

  /** Reads columns as text. */
  private final class ParquetTable implements Table {
    private final List<String> header;
    private final int columnCount;

    ParquetTable(List<String> header, int columnCount) {
      this.header = header;
      this.columnCount = columnCount;
    }

    @Override
    public List<String> getHeader() {
      return header;
    }

    @Override
    public int getColumnCount() {
      return columnCount;
    }

    @Override
    public Optional<String> readFirstValue(int index) {
      return readFirstTexts(index, 1).stream().findFirst();
    }

    @Override
    public List<String> listFirstValues(int index) {
      return readFirstTexts(index, MAX_HEAD_ROW_COUNT).stream()
          .filter(value -> !value.isEmpty())
          .toList();
    }

    private List<String> readFirstTexts(int index, int maxRowCount) {
      return findSchema(index)
          .filter(ParquetColumnReader::isText)
          .flatMap(_ -> findFirstSlice(maxRowCount))
          .map(
              slice ->
                  readChunk(
                      slice,
                      index,
                      values ->
                          ParquetColumnReader.readFirstTexts(
                              getSchema(index), values, slice.rowCount())))
          .orElse(List.of());
    }

    @Override
    public Optional<List<String>> readTexts(int index) {
      return findSchema(index)
          .filter(ParquetColumnReader::hasTextForm)
          .map(
              schema ->
                  translateFailures(
                      () -> {
                        validateStorage(index, "column");
                        List<String> texts = new ArrayList<>();
                        for (Slice slice : listSlices(MAX_GROUP_ROW_COUNT)) {
                          texts.addAll(readSliceTexts(slice, index));
                        }
                        return texts;
                      }));
    }

    private List<String> readSliceTexts(Slice slice, int index) {
      return readChunk(
          slice,
          index,
          values ->
              ParquetColumnReader.readTexts(getSchema(index), values, metadata, slice.rowCount()));
    }

    private Optional<ColumnSchema> findSchema(int index) {
      return reader.getFileSchema().getColumns().stream().skip(index).findFirst();
    }
  }

  @Override
  public void close() {
    try (context) {
      reader.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
