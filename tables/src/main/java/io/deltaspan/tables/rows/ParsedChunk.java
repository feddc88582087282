package io.deltaspan.tables.rows;

import io.deltaspan.common.SpillStore;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.tables.schema.ColumnRole;
import io.deltaspan.tables.schema.DeclinedColumn;
import io.deltaspan.tables.schema.DirectionReader;
import io.deltaspan.tables.schema.ExportHeader;
import io.deltaspan.tables.schema.FileLayout;
import io.deltaspan.tables.schema.SnapOutput;
import io.deltaspan.tables.schema.TableKind;
import io.deltaspan.tables.schema.ValueOptions;
import io.deltaspan.tables.values.Direction;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of one chunk. Row and line indexes are zero-based and relative to the chunk. */
public final class ParsedChunk {
  private static final int MAX_LISTED_LINE_COUNT = 100;

  private final TableKind kind;
  private final EndpointColumns endpoints;
  private final LongArrayList sources;
  private final LongArrayList targets;
  private final LongColumn edgeIds;
  private final WeightReader weights;
  private final WeightReader reverseWeights;
  private final int[] attributeColumns;
  private final List<WeightReader> attributes;
  private final DirectionReader directionReader;

  /** The {@link Direction#mask} of each row. */
  private final LongColumn directions;

  private final boolean hasWeights;
  private final boolean hasReverseWeights;
  private final boolean hasDirections;
  private final boolean hasEdgeIds;

  /** The rows that follow lines without an edge, and the total of such lines before each. */
  private final IntArrayList gapRows = IntArrayList.of(0);

  private final IntArrayList gapTotals = IntArrayList.of(0);
  private final IntArrayList firstSkippedLines = new IntArrayList();
  private final BitSet vertexRows = new BitSet();
  private final @Nullable DeclinedColumn[] declinedColumns;
  private final boolean refusesTotals;
  private int lineCount;

  /** Negative until the last row is added. The count outlasts the columns. */
  private int finalRowCount = -1;

  private boolean lacksFinalNewline;
  private boolean endsInsideRow;
  private OptionalInt firstCommentedRow = OptionalInt.empty();
  private byte[] remainder = new byte[0];
  private @Nullable String error;

  public ParsedChunk(FileLayout layout, ValueOptions options, int capacity) {
    kind = layout.kind();
    hasWeights = layout.hasColumn(ColumnRole.WEIGHT);
    hasReverseWeights = layout.hasColumn(ColumnRole.REVERSE_WEIGHT);
    hasDirections = layout.hasColumn(ColumnRole.DIRECTION);
    hasEdgeIds = layout.hasEdgeIds();
    declinedColumns = new DeclinedColumn[layout.roles().size()];
    layout
        .declinedRoles()
        .forEach(
            (index, role) ->
                declinedColumns[index] =
                    new DeclinedColumn(role, layout.header().get(index), options));
    refusesTotals =
        !options.keepsTotals()
            && !layout.isGraphFormat()
            && !ExportHeader.isExport(layout)
            && SnapOutput.findVertexRole(layout) == ColumnRole.IGNORED;
    endpoints = new EndpointColumns(layout, capacity, refusesTotals);
    sources = endpoints.getColumn(ColumnRole.SOURCE);
    targets = endpoints.getColumn(ColumnRole.TARGET);
    edgeIds = new LongColumn(hasEdgeIds ? capacity : 0);
    weights = new WeightReader(ColumnRole.WEIGHT, layout, options, capacity);
    reverseWeights =
        new WeightReader(
            ColumnRole.REVERSE_WEIGHT, layout, options, hasReverseWeights ? capacity : 0);
    attributeColumns = options.attributes().findColumns(layout);
    attributes =
        IntStream.range(0, attributeColumns.length)
            .mapToObj(attribute -> new WeightReader(attribute, layout, options, capacity))
            .toList();
    directionReader = new DirectionReader(layout, options);
    directions = new LongColumn(hasDirections ? capacity : 0);
  }

  public TableKind getKind() {
    return kind;
  }

  public int getRowCount() {
    return finalRowCount < 0 ? sources.size() : finalRowCount;
  }

  /** Returns the lines consumed, which is the index of the bad line if there is an error. */
  public int getLineCount() {
    return lineCount;
  }

  /** Returns the index of the line at which {@code row} starts. */
  public int getLineIndex(int row) {
    int index = Arrays.binarySearch(gapRows.elements(), 0, gapRows.size(), row);
    return row + gapTotals.getInt(index >= 0 ? index : -index - 2);
  }

  /** Returns the bytes of an unfinished last record, which the next chunk continues. */
  public byte[] getRemainder() {
    return remainder;
  }

  /** Returns the cause for which parsing stopped at a bad line. */
  public @Nullable String getError() {
    return error;
  }

  /** Returns the index of the first line that was skipped as a comment but has a row's form. */
  public OptionalInt getFirstCommentedRow() {
    return firstCommentedRow;
  }

  /** Returns whether the chunk ends its file with a row that has no line ending. */
  public boolean lacksFinalNewline() {
    return lacksFinalNewline;
  }

  /** Returns whether that row also has fewer fields than the table has columns. */
  public boolean endsInsideRow() {
    return endsInsideRow;
  }

  public void markMissingNewline(boolean lacksFields) {
    endsInsideRow = lacksFields;
    lacksFinalNewline = true;
  }

  public EndpointColumns getEndpoints() {
    return endpoints;
  }

  public WeightColumn getWeights() {
    return weights.getColumn();
  }

  /** Returns the extremes of the weights in both directions. */
  public WeightRange getWeightRange() {
    return new WeightRange(getWeights().getMaxMantissas())
        .mergeRange(new WeightRange(reverseWeights.getColumn().getMaxMantissas()));
  }

  /** Returns the column index of each attribute, or {@link AttributeColumns#NO_COLUMN}. */
  public int[] getAttributeColumns() {
    return attributeColumns;
  }

  /** Returns a reader per attribute, which stays empty if the file lacks its column. */
  public List<WeightReader> getAttributeReaders() {
    return attributes;
  }

  /** Returns the rows that have an empty field in an attribute's column. */
  public BitSet findRowsWithEmptyAttribute() {
    BitSet rows = new BitSet();
    attributes.forEach(reader -> reader.getColumn().findRowsWithoutArc().forEach(rows::set));
    return rows;
  }

  /** Streams the readers of the weights and of the attributes. */
  public Stream<WeightReader> streamNumberReaders() {
    return Stream.concat(getWeightReaders().stream(), attributes.stream());
  }

  /** Returns the readers of the chunk's weight columns. */
  public List<WeightReader> getWeightReaders() {
    return hasReverseWeights ? List.of(weights, reverseWeights) : List.of(weights);
  }

  /**
   * Returns whether a row needs the reverse_weight column: for a number, or for a negative weight.
   */
  public boolean hasReverseValues() {
    return reverseWeights.hasNegatives()
        || weights.hasNegatives()
        || Arrays.stream(reverseWeights.getColumn().getMaxMantissas())
            .anyMatch(mantissa -> mantissa != WeightColumn.ABSENT);
  }

  /** Returns whether a row is a self-loop without a weight. Requires converted ids. */
  public boolean hasVertexRow() {
    LongArrayList sourceIds = endpoints.getColumn(ColumnRole.SOURCE);
    LongArrayList targetIds = endpoints.getColumn(ColumnRole.TARGET);
    return getWeights()
        .findRowsWithoutArc()
        .anyMatch(row -> sourceIds.getLong(row) == targetIds.getLong(row));
  }

  /**
   * Returns the rows without a value in the first weight column, if the file is an update that has
   * reverse weights or an export's header.
   */
  public BitSet getMissingRows() {
    return (hasWeights ? weights : reverseWeights).getMissingRows();
  }

  /** Returns the self-loops without a weight, if the file is an export that updates weights. */
  public BitSet getVertexRows() {
    return vertexRows;
  }

  /** Returns whether a row that looks like a summary of others is an error. */
  public boolean refusesTotals() {
    return refusesTotals;
  }

  public @Nullable DeclinedColumn getDeclinedColumn(int columnIndex) {
    return declinedColumns[columnIndex];
  }

  public WeightReader getWeightReader(ColumnRole role) {
    return role == ColumnRole.REVERSE_WEIGHT ? reverseWeights : weights;
  }

  public DirectionReader getDirectionReader() {
    return directionReader;
  }

  public void addDirection(Direction direction) {
    directions.getValues().add(direction.mask);
  }

  public int getDirectionCount() {
    return directions.getValues().size();
  }

  /** Returns the values of the edge_id column, which are none if the file has no such column. */
  public LongArrayList getEdgeIds() {
    return edgeIds.getValues();
  }

  /** Moves the parsed columns to {@code store}, where they stay between their uses. */
  public void moveToStore(SpillStore store) {

    endpoints.moveToStore(store);
    streamNumberReaders().forEach(reader -> reader.getColumn().moveToStore(store));
    edgeIds.moveToStore(store);
    directions.moveToStore(store);
  }

  /** Releases the columns in the store. */
  public void discardRows() {
    endpoints.discardRows();
    streamNumberReaders().forEach(reader -> reader.getColumn().discardRows());
    var _ = edgeIds.takeValues();
    var _ = directions.takeValues();
  }

  /** Removes the weights of updates or removals after {@link #moveToStore}, and keeps their ids. */
  public ParsedRows takeChanges(WeightFormat format) {
    return new ParsedRows(
        new long[0],
        new long[0],
        getWeights().encodeWeights(format),
        hasReverseWeights ? reverseWeights.getColumn().encodeWeights(format) : null,
        getEdgeIds().elements(),
        new long[0]);
  }

  /** Removes the rows, numbering them from {@code firstRowIndex} if they have no ids. */
  public ParsedRows takeBatch(WeightFormat format, long firstRowIndex) {
    long[] ids = hasEdgeIds ? edgeIds.takeValues() : new long[getRowCount()];
    for (int row = 0; !hasEdgeIds && row < ids.length; row++) {
      ids[row] = firstRowIndex + row;
    }
    long[] forward = getWeights().encodeWeights(format);
    long[] reverse = hasReverseWeights ? reverseWeights.getColumn().encodeWeights(format) : null;
    long[] masks = directions.takeValues();
    if (hasDirections) {
      reverse = reverse == null ? forward.clone() : reverse;
      for (int row = 0; row < masks.length; row++) {
        forward[row] = (masks[row] & Direction.FORWARD.mask) == 0 ? EdgeBatch.NO_ARC : forward[row];
        reverse[row] =
            (masks[row] & Direction.BACKWARD.mask) == 0 ? EdgeBatch.NO_ARC : reverse[row];
      }
    }
    return new ParsedRows(
        endpoints.takeColumn(ColumnRole.SOURCE),
        endpoints.takeColumn(ColumnRole.TARGET),
        forward,
        reverse,
        ids,
        masks);
  }

  /** Adds a row of one line, whose weight the caller adds to {@link #getWeights}. */
  public void addRow(long source, long target, long edgeId) {
    sources.add(source);
    targets.add(target);
    if (hasEdgeIds) {
      edgeIds.getValues().add(edgeId);
    }
    lineCount++;
  }

  /**
   * Adds {@code count} rows of one line each. The column of each of {@code roles} has non-negative
   * integers, and starts {@code stride} values after the one before it.
   */
  public void addIntegerRows(List<ColumnRole> roles, long[] values, int stride, int count) {
    int endRow = sources.size() + count;
    for (int column = 0; column < roles.size(); column++) {
      ColumnRole role = roles.get(column);
      if (role == ColumnRole.WEIGHT || role == ColumnRole.REVERSE_WEIGHT) {
        getWeightReader(role).markNotation(WeightReader.Notation.INTEGER);
        getWeightReader(role).getColumn().addIntegers(values, column * stride, count);
      } else {
        LongArrayList ids =
            role == ColumnRole.EDGE_ID ? edgeIds.getValues() : endpoints.getColumn(role);
        ids.addElements(ids.size(), values, column * stride, count);
      }
    }
    sources.size(endRow);
    targets.size(endRow);
    lineCount += count;
  }

  /** Completes the columns after the last row, and returns this chunk. */
  public ParsedChunk finishRows() {
    // The Parquet reader adds no endpoints for changes and points, and no targets for vertices.
    if (targets.isEmpty()) {
      sources.size(
          kind == TableKind.POINTS
              ? attributes.getFirst().getColumn().getCount()
              : Math.max(sources.size(), edgeIds.getValues().size()));
      targets.size(sources.size());
    }
    finalRowCount = sources.size();
    endpoints.summarizeRows();
    if (!hasWeights) {
      weights.addDefaults(getRowCount());
    }
    return this;
  }

  /** Returns the line indexes of the first comments, empty rows and repeated headers. */
  public IntArrayList getFirstSkippedLines() {
    return firstSkippedLines;
  }

  /** Counts the first line of a record that is no row. */
  public void skipRecord() {
    if (firstSkippedLines.size() < MAX_LISTED_LINE_COUNT) {
      firstSkippedLines.add(lineCount);
    }
    skipLine();
  }

  /** Counts a line that starts no row. */
  public void skipLine() {
    lineCount++;
    if (gapRows.topInt() == getRowCount()) {
      gapTotals.popInt();
    } else {
      gapRows.add(getRowCount());
    }
    gapTotals.add(lineCount - getRowCount());
  }

  /** Notes that the next line is a comment in the form of a row. */
  public void markCommentedRow() {
    firstCommentedRow = OptionalInt.of(firstCommentedRow.orElse(lineCount));
  }

  public void setLineCount(int lineCount) {
    this.lineCount = lineCount;
  }

  public void setRemainder(byte[] remainder) {
    this.remainder = remainder;
  }

  public void setError(String error) {
    this.error = error;
  }
}
