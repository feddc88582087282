package io.deltaspan.tables.schema;

import static io.deltaspan.tables.schema.ColumnRole.WEIGHT;
import static io.deltaspan.tables.values.InvalidRowException.createError;

import io.deltaspan.tables.compression.TextDecoder;
import io.deltaspan.tables.parquet.ParquetReader;
import io.deltaspan.tables.rows.ParsedChunk;
import io.deltaspan.tables.rows.WeightReader;
import io.deltaspan.tables.text.ChunkParser;
import io.deltaspan.tables.validation.LocalTable;
import io.deltaspan.tables.validation.TableValidator;
import io.deltaspan.tables.values.InvalidRowException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a list, pairs or points in this process, with the parsers and the final check of a load. It
 * parses the text that is written to it.
 */
final class LocalTableReader extends OutputStream {
  /** Takes the values of the chunks, whose endpoints are discarded afterwards. */
  interface Listener {
    void acceptChunk(FileLayout layout, ParsedChunk chunk);

    /** Is called before {@code sizeBytes} are allocated that last until the end of the reading. */
    default void addMemory(long sizeBytes) {}

    /** Is called before {@code sizeBytes} are allocated that last until the next chunk. */
    default void borrowMemory(long sizeBytes) {}

    /** Returns the limit of a compression window. A client reads one file at a time. */
    default long getMaxWindowBytes() {
      return Runtime.getRuntime().maxMemory() / 2;
    }

    /** Returns the consumer of all fields of each row of text, if it needs them. */
    default Optional<Consumer<List<String>>> findFieldConsumer() {
      return Optional.empty();
    }

    /** Is called before the rows of a Parquet file are read. */
    default void acceptParquet(LocalFile file) {}
  }

  private static final int CHUNK_BYTES = 1 << 20;
  private static final int SLICE_ROW_COUNT = 1 << 20;

  /** Two ids and a number with its count of decimals. */
  private static final int DECODED_BYTES_PER_ROW = 25;

  final LocalTable table = new LocalTable();

  private final ColumnResolver columns;
  private final SchemaResolver resolver;
  private final TableValidator validator;
  private final Listener listener;
  private final ByteArrayOutputStream pendingText = new ByteArrayOutputStream();

  // The file that is being read.
  private String fileName = "";
  private boolean isStreamed;
  private @Nullable FileLayout layout;

  LocalTableReader(ColumnResolver columns, TableOptions options, int partCount, Listener listener) {
    this.columns = columns;
    this.listener = listener;
    resolver = options.skipLines().createResolver(columns, partCount, false);
    // These tables have no option for partitions, so lists check their own.
    validator =
        new TableValidator(
            table,
            columns,
            columns.getValues(),
            new TableValidator.Options(options.skipLines(), options.allowMissingNewline(), true));
  }

  /** Reads the next file from {@code path}, which may be a pipe, and returns its layout. */
  FileLayout readPart(Path path) {
    return LocalFile.readFile(
        path, input -> readPart(path.toString(), input, LocalFile.isPiped(path)));
  }

  FileLayout readPart(String name, InputStream input, boolean isPiped) throws IOException {
    fileName = name;
    isStreamed = isPiped;
    layout = null;
    byte[] head = input.readNBytes(SchemaResolver.HEAD_SIZE_BYTES);
    try {
      if (ParquetReader.isParquet(head)) {
        readParquet(readWhole(head, input));
      } else {
        if (TextDecoder.isEncoded(head)) {
          LocalFile file = readWhole(head, input);
          isStreamed |= TextDecoder.isParallelZstd(file);
          TextDecoder.decodeFile(file, this, listener.getMaxWindowBytes());
        } else {
          write(head, 0, head.length);
          input.transferTo(this);
        }
        parseText(true);
      }
    } catch (InvalidRowException failure) {
      throw createError(fileName + ": " + failure.getMessage());
    }
    return Objects.requireNonNull(layout);
  }

  /** Runs the final check after the last file, and returns the notes for the user. */
  List<String> validateTable(String tableName) {
    return validator.validateTable(tableName + ": ");
  }

  private LocalFile readWhole(byte[] head, InputStream input) throws IOException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    for (byte[] block = head; block.length > 0; block = input.readNBytes(CHUNK_BYTES)) {
      listener.addMemory(3L * block.length);
      content.write(block);
    }
    return new LocalFile(fileName, content.toByteArray());
  }

  private void readParquet(LocalFile file) {
    try (ParquetReader reader = new ParquetReader(file)) {
      FileLayout fileLayout = startPart(reader.detectLayout(columns));
      listener.acceptParquet(file);
      for (ParquetReader.Slice slice : reader.listSlices(SLICE_ROW_COUNT)) {
        listener.borrowMemory(
            (long) DECODED_BYTES_PER_ROW * slice.rowCount()
                + reader.measureDecodedBytes(slice, fileLayout));
        addChunk(fileLayout, reader.readSlice(slice, fileLayout, columns.getValues()));
      }
    }
  }

  private FileLayout startPart(FileLayout fileLayout) {
    // Only points have no default columns, so that a file without a record has none at all.
    if (fileLayout.roles().isEmpty()) {
      throw createError(fileName + " contains no points");
    }
    layout = fileLayout;
    table.addPart(fileName, fileLayout, isStreamed);
    return fileLayout;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    pendingText.write(bytes, offset, length);
    if (pendingText.size() >= CHUNK_BYTES + ChunkParser.MAX_RECORD_SIZE_BYTES) {
      parseText(false);
    }
  }

  private void parseText(boolean endsFile) {
    byte[] text = pendingText.toByteArray();
    FileLayout fileLayout = layout;
    if (fileLayout == null) {
      byte[] head = Arrays.copyOf(text, Math.min(text.length, SchemaResolver.HEAD_SIZE_BYTES));
      fileLayout = startPart(resolver.detectLayout(fileName, head));
      text = Arrays.copyOfRange(text, fileLayout.dataOffset(), text.length);
    }
    ParsedChunk chunk = parseChunk(text, endsFile, fileLayout);
    // The first decimal comma may lie beyond the head. It changes no earlier number without a
    // point.
    if (chunk.getWeightReader(WEIGHT).needsDecimalComma()
        && fileLayout.dialect() == FileLayout.Dialect.EDGE_LIST
        && table.streamChunks().noneMatch(LocalTableReader::hasPoints)) {
      fileLayout = fileLayout.withDecimalComma();
      layout = fileLayout;
      chunk = parseChunk(text, endsFile, fileLayout);
    }
    addChunk(fileLayout, chunk);
    pendingText.reset();
    pendingText.writeBytes(chunk.getRemainder());
  }

  private ParsedChunk parseChunk(byte[] text, boolean endsFile, FileLayout fileLayout) {
    ChunkParser parser = new ChunkParser(text, endsFile, fileLayout, columns.getValues());
    return listener.findFieldConsumer().map(parser::parseChunk).orElseGet(parser::parseChunk);
  }

  private static boolean hasPoints(ParsedChunk chunk) {
    return Stream.of(WeightReader.Notation.values())
        .anyMatch(
            notation ->
                notation != WeightReader.Notation.INTEGER
                    && chunk.getWeightReader(WEIGHT).findFirstRow(notation).isPresent());
  }

  private void addChunk(FileLayout fileLayout, ParsedChunk chunk) {
    table.addChunk(chunk);
    if (chunk.getError() != null) {
      validator.validateRows();
    }
    listener.acceptChunk(fileLayout, chunk);
    chunk.getEndpoints().discardRows();
  }
}
