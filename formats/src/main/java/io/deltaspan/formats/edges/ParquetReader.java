package io.deltaspan.formats.edges;

import dev.hardwood.HardwoodContext;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowGroupPredicate;
import dev.hardwood.schema.ColumnSchema;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads one Parquet file, a row group at a time, and only the columns that have a role. */
public final class ParquetReader implements AutoCloseable {
  private static final byte[] SIGNATURE = "PAR1".getBytes(StandardCharsets.US_ASCII);

  /** The names that pandas, Spark, DuckDB, pyarrow and Polars give to unnamed columns. */
  private static final Pattern GENERATED_NAME = Pattern.compile("(_c|_|column_?|f)?[0-9]+");

  private static final int MAX_GROUP_ROW_COUNT = 1 << 30;

  /** The index in the footer, the byte range and the row count of a row group. */
  public record Group(int index, long offset, long sizeBytes, int rowCount) {}

  private interface Read<T> {
    T run() throws IOException;
  }

  private final FileContent file;
  private final HardwoodContext context = HardwoodContext.create(1);
  private final ParquetInput input;
  private final ParquetFileReader reader;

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
          List<String> names = schemas.stream().map(ParquetColumn::getName).toList();
          boolean unnamed =
              names.stream().allMatch(GENERATED_NAME.asMatchPredicate())
                  && !columns.recognizesHeader(names);
          List<ColumnRole> roles = columns.resolveRoles(unnamed ? List.of() : names, names.size());
          if (roles.size() > names.size()) {
            throw new InvalidRowException("the weight column is missing");
          }
          for (int column = 0; column < roles.size(); column++) {
            if (roles.get(column) != ColumnRole.IGNORED && reader.getFileMetaData().numRows() > 0) {
              ParquetColumn.validateType(schemas.get(column), roles.get(column));
              validateCodecs(column);
            }
          }
          return new FileLayout(
              FileLayout.Dialect.PARQUET,
              Separator.COMMA,
              roles,
              List.of(),
              false,
              0,
              0,
              reader.getFileMetaData().numRows(),
              columns.describeIgnored(file.getName(), names, roles).stream().toList());
        });
  }

  /** Returns the row groups that have rows, in the order of their rows. */
  public List<Group> listGroups() {
    return translateFailures(
        () ->
            IntStream.range(0, reader.getFileMetaData().rowGroups().size())
                .filter(index -> getRowGroup(index).numRows() != 0)
                .mapToObj(this::describeGroup)
                .toList());
  }

  /** Reads {@code group}, up to the first bad value of each column. */
  public ParsedChunk readGroup(Group group, FileLayout layout, WeightOptions options) {
    ParsedChunk output = new ParsedChunk(layout, options, group.rowCount());
    output.setLineCount(group.rowCount());
    for (int column = 0; column < layout.roles().size(); column++) {
      int columnIndex = column;
      ColumnRole role = layout.roles().get(column);
      if (role != ColumnRole.IGNORED
          && translateFailures(() -> readColumn(group, columnIndex, role, output))
              != group.rowCount()
          && output.getError() == null) {
        throw createError("a row group has other than its " + group.rowCount() + " rows", null);
      }
    }
    return output;
  }

  private int readColumn(Group group, int columnIndex, ColumnRole role, ParsedChunk output)
      throws IOException {
    input.selectColumn(getRowGroup(group.index()).columns().get(columnIndex));
    try (ColumnReader values =
        reader
            .buildColumnReader(columnIndex)
            .filter(RowGroupPredicate.byteRange(group.offset(), group.offset() + group.sizeBytes()))
            .build()) {
      return new ParquetColumn(values, role, output).readValues(group.rowCount());
    }
  }

  private RowGroup getRowGroup(int index) {
    return reader.getFileMetaData().rowGroups().get(index);
  }

  private Group describeGroup(int index) {
    RowGroup group = getRowGroup(index);
    long offset = group.columns().getFirst().chunkStartOffset();
    long sizeBytes =
        group.columns().stream().mapToLong(column -> column.metaData().totalCompressedSize()).sum();
    if (offset < 0
        || sizeBytes <= 0
        || sizeBytes > file.getSizeBytes() - offset
        || group.numRows() < 0) {
      throw createError("a row group lies outside the file", null);
    }
    if (group.numRows() > MAX_GROUP_ROW_COUNT) {
      throw new InvalidRowException("a row group has more than " + MAX_GROUP_ROW_COUNT + " rows");
    }
    return new Group(index, offset, sizeBytes, (int) group.numRows());
  }

  private void validateCodecs(int columnIndex) {
    for (RowGroup group : reader.getFileMetaData().rowGroups()) {
      ColumnChunk column = group.columns().get(columnIndex);
      CompressionCodec codec = column.metaData().codec();
      if (codec == CompressionCodec.BROTLI || codec == CompressionCodec.LZO) {
        throw new InvalidRowException(
            codec + " compression is not supported; write the file with snappy, zstd, gzip or lz4");
      }
    }
  }

  /** The library reports damage by many exception types, and wraps those of {@link #file}. */
  private <T> T translateFailures(Read<T> read) {
    try {
      return read.run();
    } catch (InvalidRowException e) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, file.getName() + ": " + e.getMessage());
    } catch (IOException | RuntimeException failure) {
      for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
        if (cause instanceof DeltaspanException || cause instanceof OutOfMemoryError) {
          throw DeltaspanException.from(cause);
        }
      }
      throw createError(String.valueOf(failure.getMessage()), failure);
    }
  }

  private DeltaspanException createError(String detail, @Nullable Throwable cause) {
    return new DeltaspanException(
        ErrorCode.INVALID_INPUT,
        file.getName() + ": the Parquet file is truncated or damaged (" + detail + ")",
        cause);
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
