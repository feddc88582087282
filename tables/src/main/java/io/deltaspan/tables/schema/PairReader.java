package io.deltaspan.tables.schema;

import static io.deltaspan.tables.values.InvalidRowException.createError;

import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.WeightSpan;
import io.deltaspan.tables.compression.TextDecoder;
import io.deltaspan.tables.parquet.ParquetReader;
import io.deltaspan.tables.rows.EndpointColumns;
import io.deltaspan.tables.rows.ParsedChunk;
import io.deltaspan.tables.rows.WeightColumn;
import io.deltaspan.tables.rows.WeightRange;
import io.deltaspan.tables.rows.WeightReader.Notation;
import io.deltaspan.tables.text.ChunkParser;
import io.deltaspan.tables.values.InvalidRowException;
import io.deltaspan.tables.values.Separator;
import io.deltaspan.tables.values.WeightOptions;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads a {@link PairList} with the parsers of edge lists. It parses the text written to it. */
final class PairReader extends OutputStream {
  private static final int CHUNK_BYTES = 1 << 20;
  private static final int SLICE_ROW_COUNT = 1 << 20;
  private static final long MAX_WINDOW_BYTES = 32 << 20;

  /** Covers the growth of the lists, and the caller's order of the rows. */
  private static final int BYTES_PER_ROW = 32;

  private static final int BYTES_PER_ID = 96;

  private final String fileName;
  private final PairList.Options options;
  private final ValueOptions values;
  private final PairColumnResolver columns;
  private final LongConsumer memoryListener;
  private final ByteArrayOutputStream pendingText = new ByteArrayOutputStream();
  private final Object2IntOpenHashMap<String> indexOfId = new Object2IntOpenHashMap<>();
  private final List<String> ids = new ArrayList<>();
  private final IntArrayList sources = new IntArrayList();
  private final IntArrayList vertices = new IntArrayList();
  private final List<WeightColumn> demandChunks = new ArrayList<>();
  private final Map<Notation, Integer> firstRowOfNotation = new EnumMap<>(Notation.class);

  /** From each of these rows on, the line index exceeds the row index by the value. */
  private final NavigableMap<Integer, Long> lineOffsets = new TreeMap<>();

  private @Nullable FileLayout layout;

  /** The lines after the preamble that have been parsed. */
  private long lineCount;

  private long memoryBytes;

  PairReader(
      String fileName,
      PairList.Options options,
      BooleanSupplier idTypeQuery,
      LongConsumer memoryListener) {
    this.fileName = fileName;
    this.options = options;
    this.memoryListener = memoryListener;
    values =
        ValueOptions.parse(
            new WeightOptions(false, null),
            options.decimalSeparator(),
            options.hasDemands() ? null : "1",
            false,
            null,
            options.keepsTotals());
    columns = new PairColumnResolver(options.columns(), options.hasDemands(), values, idTypeQuery);
  }

  PairList readFile(InputStream input) throws IOException {
    byte[] head = input.readNBytes(SchemaResolver.HEAD_SIZE_BYTES);
    try {
      if (ParquetReader.isParquet(head)) {
        readParquet(readWhole(head, input));
      } else {
        if (TextDecoder.isEncoded(head)) {
          TextDecoder.decodeFile(readWhole(head, input), this, MAX_WINDOW_BYTES);
        } else {
          write(head, 0, head.length);
          input.transferTo(this);
        }
        parseText(true);
      }
    } catch (InvalidRowException failure) {
      throw createError(fileName + ": " + failure.getMessage());
    }
    if (sources.isEmpty()) {
      throw createError(fileName + " contains no pairs");
    }
    FileLayout fileLayout = Objects.requireNonNull(layout);
    refuseThousandsPoints(fileLayout);
    return createList(fileLayout.formatNotes(fileName));
  }

  private LocalFile readWhole(byte[] head, InputStream input) throws IOException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    for (byte[] block = head; block.length > 0; block = input.readNBytes(CHUNK_BYTES)) {
      addMemory(3L * block.length);
      content.write(block);
    }
    return new LocalFile(fileName, content.toByteArray());
  }

  private void addMemory(long sizeBytes) {
    memoryBytes += sizeBytes;
    memoryListener.accept(memoryBytes);
  }

  private void readParquet(LocalFile file) {
    try (ParquetReader reader = new ParquetReader(file)) {
      FileLayout fileLayout = reader.detectLayout(columns);
      layout = fileLayout;
      for (ParquetReader.Slice slice : reader.listSlices(SLICE_ROW_COUNT)) {
        addRows(reader.readSlice(slice, fileLayout, values));
      }
    }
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
    if (layout == null) {
      byte[] head = Arrays.copyOf(text, Math.min(text.length, SchemaResolver.HEAD_SIZE_BYTES));
      layout =
          new SchemaResolver(columns, options.skipLineCount(), false, null)
              .detectLayout(fileName, head);
      text = Arrays.copyOfRange(text, layout.dataOffset(), text.length);
    }
    ParsedChunk chunk = new ChunkParser(text, endsFile, layout, values).parseChunk();
    addRows(chunk);
    pendingText.reset();
    pendingText.writeBytes(chunk.getRemainder());
  }

  private void addRows(ParsedChunk chunk) {
    refuseBadLines(chunk);
    int firstRow = sources.size();
    int firstId = ids.size();
    addIds(chunk.getEndpoints(), ColumnRole.SOURCE, sources);
    addIds(chunk.getEndpoints(), ColumnRole.TARGET, vertices);
    for (int row = 0, offset = -1; row < chunk.getRowCount(); row++) {
      if (chunk.getLineIndex(row) - row != offset) {
        offset = chunk.getLineIndex(row) - row;
        lineOffsets.put(firstRow + row, lineCount + offset - firstRow);
        memoryBytes += BYTES_PER_ID;
      }
    }
    lineCount += chunk.getLineCount();
    if (options.hasDemands()) {
      demandChunks.add(chunk.getWeights());
      for (Notation notation : Notation.values()) {
        chunk
            .getWeightReader(ColumnRole.WEIGHT)
            .findFirstRow(notation)
            .ifPresent(row -> firstRowOfNotation.putIfAbsent(notation, firstRow + row));
      }
    }
    addMemory(
        (long) BYTES_PER_ROW * chunk.getRowCount()
            + ids.subList(firstId, ids.size()).stream()
                .mapToLong(id -> BYTES_PER_ID + id.length())
                .sum());
  }

  private void refuseBadLines(ParsedChunk chunk) {
    String error = chunk.getError();
    if (error != null) {
      // The parsers name the roles and the options of a load.
      String cause =
          error
              .replaceFirst("^weight ", "demand ")
              .replaceFirst("^target ", "vertex ")
              .replaceFirst("; pass --skip-missing-weights.*", "");
      throw createError(locateLine(lineCount + chunk.getLineCount()) + ": " + cause);
    }
    if (chunk.getFirstCommentedRow().isPresent() && columns.hasTextIds()) {
      throw createError(
          locateLine(lineCount + chunk.getFirstCommentedRow().getAsInt())
              + ": the line may be a comment or a row; remove it, or quote its first field");
    }
  }

  private void addIds(EndpointColumns endpoints, ColumnRole role, IntArrayList output) {
    Long2IntOpenHashMap indexOfValue = new Long2IntOpenHashMap();
    indexOfValue.defaultReturnValue(-1);
    for (long value : endpoints.getColumn(role).toLongArray()) {
      int index = indexOfValue.get(value);
      if (index < 0) {
        String id = endpoints.formatId(value);
        // An integer in plain digits is stored as itself.
        id = value >= 0 ? id : IdList.normalizeId(id, columns);
        index = indexOfId.computeIfAbsent(id, _ -> ids.size());
        if (index == ids.size()) {
          ids.add(id);
        }
        indexOfValue.put(value, index);
      }
      output.add(index);
    }
  }

  private String locateLine(long lineIndex) {
    return Objects.requireNonNull(layout).describeLine(fileName, lineIndex);
  }

  private String locateRow(int row) {
    return locateLine(row + Objects.requireNonNull(lineOffsets.floorEntry(row)).getValue());
  }

  /** Semicolons suggest a decimal comma, and no decimal format prints 1.250 beside 400. */
  private void refuseThousandsPoints(FileLayout fileLayout) {
    boolean hasSemicolons = fileLayout.separator() == Separator.SEMICOLON;
    Integer row =
        hasSemicolons || firstRowOfNotation.containsKey(Notation.INTEGER)
            ? firstRowOfNotation.get(Notation.AMBIGUOUS_WITH_ZERO)
            : null;
    row = row == null && hasSemicolons ? firstRowOfNotation.get(Notation.AMBIGUOUS) : row;
    if (row != null
        && values.decimalComma() == null
        && !firstRowOfNotation.containsKey(Notation.DECIMAL)) {
      throw createError(
          locateRow(row)
              + ": the demand is ambiguous, because three digits follow every point; pass"
              + " --decimal-separator ',' if 1.250 means 1250, or --decimal-separator '.' if it means 1.25");
    }
  }

  private PairList createList(List<String> notes) {
    WeightFormat format = selectFormat();
    long[] demands = new long[options.hasDemands() ? sources.size() : 0];
    for (int offset = 0; !demandChunks.isEmpty(); ) {
      long[] chunk = demandChunks.removeFirst().encodeWeights(format);
      System.arraycopy(chunk, 0, demands, offset, chunk.length);
      offset += chunk.length;
    }
    if (format.float64()) {
      WeightSpan span = new WeightSpan();
      Arrays.stream(demands).forEach(span::addWeight);
      format = WeightFormat.ofExactSums(span);
    }
    sources.trim();
    vertices.trim();
    return new PairList(
        ids, sources.elements(), vertices.elements(), demands, format, this::locateRow, notes);
  }

  /** Returns fixed point if that holds the sum of all demands. */
  private WeightFormat selectFormat() {
    WeightRange range =
        demandChunks.stream()
            .map(chunk -> new WeightRange(chunk.getMaxMantissas()))
            .reduce(WeightRange::mergeRange)
            .orElse(null);
    if (range == null || !range.fitsFixedPoint(values.weights(), sources.size())) {
      return WeightFormat.FLOAT64;
    }
    WeightFormat fixedPoint = new WeightFormat(false, range.getMaxDecimalCount());
    BigDecimal maxSum =
        range
            .getMaxWeight(range.getDecimalCountOfLargestWeight())
            .multiply(BigDecimal.valueOf(sources.size()));
    return maxSum.compareTo(fixedPoint.toExactDecimal(WeightFormat.OVERFLOW)) < 0
        ? fixedPoint
        : WeightFormat.FLOAT64;
  }
}
