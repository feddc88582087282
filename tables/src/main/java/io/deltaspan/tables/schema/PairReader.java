package io.deltaspan.tables.schema;

import static io.deltaspan.tables.schema.ColumnRole.SOURCE;
import static io.deltaspan.tables.schema.ColumnRole.TARGET;
import static io.deltaspan.tables.values.InvalidRowException.createError;

import io.deltaspan.format.ExactSum;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.WeightSpan;
import io.deltaspan.tables.rows.EndpointColumns;
import io.deltaspan.tables.rows.ParsedChunk;
import io.deltaspan.tables.rows.WeightRange;
import io.deltaspan.tables.validation.LocalTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Builds a {@link PairList} from the chunks of one file. */
final class PairReader implements LocalTableReader.Listener {
  /** Covers the growth of the lists, and the caller's order of the rows. */
  private static final int BYTES_PER_ROW = 32;

  private static final long MAX_WINDOW_BYTES = 32 << 20;
  private static final int BYTES_PER_SKIPPED_LINE = 16;
  private static final int BYTES_PER_ID = 96;
  private static final int IDS_PER_RESERVATION = 1 << 12;

  private final String fileName;
  private final PairList.Options options;
  private final ColumnResolver columns;
  private final LongConsumer memoryListener;
  private final Object2IntOpenHashMap<String> indexOfId = new Object2IntOpenHashMap<>();
  private final List<String> ids = new ArrayList<>();
  private final IntArrayList sources = new IntArrayList();
  private final IntArrayList vertices = new IntArrayList();
  private long memoryBytes;

  PairReader(
      String fileName,
      PairList.Options options,
      BooleanSupplier idTypeQuery,
      LongConsumer memoryListener) {
    this.fileName = fileName;
    this.options = options;
    this.memoryListener = memoryListener;
    columns =
        NamedColumnResolver.create(
            options.hasDemands() ? TableKind.DEMANDS : TableKind.PAIRS,
            options.columns(),
            ValueOptions.parse(
                ValueOptions.DEFAULT.weights(),
                options.decimalSeparator(),
                null,
                false,
                null,
                options.table().keepTotals()),
            options.isInbound(),
            idTypeQuery);
  }

  PairList readFile(InputStream input) throws IOException {
    LocalTableReader reader = new LocalTableReader(columns, options.table(), 1, this);
    FileLayout layout = reader.readPart(fileName, input, options.isPiped());
    List<String> notes = reader.validateTable(fileName);
    LocalTable table = reader.table;
    boolean isSymmetric = layout.dialect() == FileLayout.Dialect.SYMMETRIC_MATRIX;
    WeightFormat format = selectFormat(table, isSymmetric ? 2L * sources.size() : sources.size());
    long[] demands = takeDemands(table, format);
    int[] rows = null;
    if (isSymmetric) {
      rows = mirrorRows();
      notes.add(fileName + ": the matrix is symmetric, so each entry counts in both directions");
    } else if (indexOfId.containsKey("")) {
      rows = removeUnsnappedRows(notes);
    }
    if (sources.isEmpty()) {
      throw createError(fileName + " contains no pairs");
    }
    sources.trim();
    vertices.trim();
    int[] fileRows = rows;
    long[] values =
        fileRows == null || demands.length == 0
            ? demands
            : IntStream.of(fileRows).mapToLong(row -> demands[row]).toArray();
    return new PairList(
        ids,
        sources.elements(),
        vertices.elements(),
        values,
        format.float64() ? selectExactSums(values) : format,
        row -> table.describeRow(fileRows == null ? row : fileRows[row]),
        notes);
  }

  @Override
  public long getMaxWindowBytes() {
    return MAX_WINDOW_BYTES;
  }

  @Override
  public void addMemory(long sizeBytes) {
    memoryBytes += sizeBytes;
    memoryListener.accept(memoryBytes);
  }

  @Override
  public void borrowMemory(long sizeBytes) {
    memoryListener.accept(memoryBytes + sizeBytes);
  }

  @Override
  public void acceptChunk(FileLayout layout, ParsedChunk chunk) {
    addMemory(
        (long) BYTES_PER_ROW * chunk.getRowCount()
            + (long) BYTES_PER_SKIPPED_LINE * (chunk.getLineCount() - chunk.getRowCount()));
    addIds(layout, chunk.getEndpoints(), SOURCE, sources);
    addIds(layout, chunk.getEndpoints(), TARGET, vertices);
    addMemory(0);
    if (!options.hasDemands()) {
      chunk.discardRows();
    }
  }

  private void addIds(
      FileLayout layout, EndpointColumns endpoints, ColumnRole role, IntArrayList output) {
    Long2IntOpenHashMap indexOfValue = new Long2IntOpenHashMap();
    indexOfValue.defaultReturnValue(-1);
    for (long value : endpoints.getColumn(role).toLongArray()) {
      int index = indexOfValue.get(value);
      if (index < 0) {
        String id = IdList.decodeId(endpoints, value, layout, columns);
        index = indexOfId.computeIfAbsent(id, _ -> ids.size());
        if (index == ids.size()) {
          ids.add(id);
          memoryBytes += BYTES_PER_ID + id.length();
          if (ids.size() % IDS_PER_RESERVATION == 0) {
            addMemory(0);
          }
        }
        indexOfValue.put(value, index);
      }
      output.add(index);
    }
  }

  /** Adds the reverse of each pair off the diagonal, and returns the file's row of every pair. */
  private int[] mirrorRows() {
    int rowCount = sources.size();
    addMemory(2L * BYTES_PER_ROW * rowCount);
    int[] rows =
        IntStream.concat(
                IntStream.range(0, rowCount),
                IntStream.range(0, rowCount)
                    .filter(row -> sources.getInt(row) != vertices.getInt(row)))
            .toArray();
    for (int index = rowCount; index < rows.length; index++) {
      sources.add(vertices.getInt(rows[index]));
      vertices.add(sources.getInt(rows[index]));
    }
    return rows;
  }

  /** Removes the points to which snap gave no vertex, and returns the file's row of every pair. */
  private int[] removeUnsnappedRows(List<String> notes) {
    addMemory((long) BYTES_PER_ROW / 2 * sources.size());
    int emptyIndex = indexOfId.getInt("");
    int[] rows =
        IntStream.range(0, sources.size())
            .filter(row -> sources.getInt(row) != emptyIndex && vertices.getInt(row) != emptyIndex)
            .toArray();
    notes.add(SnapOutput.describeSkippedPoints(fileName, sources.size() - rows.length));
    ids.remove(emptyIndex);
    for (IntArrayList column : List.of(sources, vertices)) {
      for (int row = 0; row < rows.length; row++) {
        int index = column.getInt(rows[row]);
        column.set(row, index > emptyIndex ? index - 1 : index);
      }
      column.size(rows.length);
    }
    return rows;
  }

  private long[] takeDemands(LocalTable table, WeightFormat format) {
    long[] demands = new long[options.hasDemands() ? sources.size() : 0];
    int offset = 0;
    for (ParsedChunk chunk : table.streamChunks().filter(_ -> options.hasDemands()).toList()) {
      long[] values = chunk.getWeights().encodeWeights(format);
      System.arraycopy(values, 0, demands, offset, values.length);
      offset += values.length;
    }
    return demands;
  }

  /** No flow exceeds the sum of all demands, so that must be finite as a double. */
  private WeightFormat selectExactSums(long[] demands) {
    WeightSpan span = new WeightSpan();
    ExactSum sum = new ExactSum(WeightFormat.FLOAT64);
    for (long demand : demands) {
      span.addWeight(demand);
      sum.add(demand);
    }
    if (Double.isInfinite(sum.toDecimal().doubleValue())) {
      throw createError(
          "%s: the sum of the demands exceeds %s, the largest float64; use a larger unit"
              .formatted(fileName, Double.MAX_VALUE));
    }
    return WeightFormat.ofExactSums(span);
  }

  /** Returns fixed point if that holds the sum of {@code rowCount} demands. */
  private WeightFormat selectFormat(LocalTable table, long rowCount) {
    WeightRange range =
        table
            .streamChunks()
            .map(ParsedChunk::getWeightRange)
            .reduce(WeightRange::mergeRange)
            .orElse(null);
    if (range == null
        || rowCount == 0
        || !range.fitsFixedPoint(columns.getValues().weights(), rowCount)) {
      return WeightFormat.FLOAT64;
    }
    WeightFormat fixedPoint = new WeightFormat(false, range.getMaxDecimalCount());
    BigDecimal maxSum =
        range
            .getMaxWeight(range.getDecimalCountOfLargestWeight())
            .multiply(BigDecimal.valueOf(rowCount));
    return maxSum.compareTo(fixedPoint.toExactDecimal(WeightFormat.OVERFLOW)) < 0
        ? fixedPoint
        : WeightFormat.FLOAT64;
  }
}
