package io.deltaspan.ingest.input;

import io.deltaspan.api.Change;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.common.SpillStore;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.ingest.input.ParsedInput.KeyedChunk;
import io.deltaspan.runtime.Collectives;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.tables.rows.EndpointColumns;
import io.deltaspan.tables.rows.WeightReader;
import io.deltaspan.tables.schema.AttributeColumns;
import io.deltaspan.tables.schema.ColumnRole;
import io.deltaspan.tables.schema.ValueOptions;
import io.deltaspan.tables.validation.NotationValidator;
import io.deltaspan.tables.values.IdType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One worker's rows of a key and numbers: the attributes of edges, or the coordinates of vertices.
 */
public final class ValueTable {
  /** The value of an empty field. */
  public static final long EMPTY = EdgeBatch.NO_ARC;

  /** The value of a column that the row's file lacks. */
  public static final long ABSENT = -2;

  /** Receives the rows of one chunk, and the index of its first row in the whole table. */
  public interface ChunkHandler {
    void handleChunk(long firstRowIndex, long[] keys, long[][] values);
  }

  private final Exchange exchange;
  private final ParsedInput input;
  private final AttributeColumns attributes;
  private final List<KeyedChunk> sources = new ArrayList<>();
  private long firstEdgeId;
  private boolean holdsWeights;
  private long[] skippedKeys = new long[0];

  private ValueTable(Exchange exchange, ParsedInput input, AttributeColumns attributes) {
    this.exchange = exchange;
    this.input = input;
    this.attributes = attributes;
  }

  /** Collective: returns the attributes of an edge list whose edges are not yet taken, if any. */
  static @Nullable ValueTable fromEdges(
      Exchange exchange, ParsedInput input, ValueOptions options, SpillStore store) {
    return options.attributes().names().isEmpty()
        ? null
        : collectAttributes(exchange, input, options, store);
  }

  /** Collective: returns the names of the attributes whose columns hold durations. */
  static List<String> listDurationAttributes(ParsedInput input, ValueOptions options) {
    List<NotationValidator> validators = NotationValidator.listForAttributes(input, options);
    return IntStream.range(0, validators.size())
        .filter(
            index ->
                validators.get(index).locateNotation(WeightReader.Notation.DURATION).isPresent())
        .mapToObj(options.attributes().names()::get)
        .toList();
  }

  static ValueTable collectAttributes(
      Exchange exchange, ParsedInput input, ValueOptions options, SpillStore store) {
    AttributeColumns attributes = options.attributes();
    ValueTable table = new ValueTable(exchange, input, attributes);
    boolean hasIds = input.getColumns().hasEdgeIds();
    input
        .getOwnChunks()
        .forEach(
            (chunk, parsed) ->
                table.sources.add(
                    new KeyedChunk(
                        chunk,
                        parsed,
                        hasIds
                            ? store.storeLongs(parsed.getEdgeIds().toLongArray())::readLongs
                            : () ->
                                LongStream.range(0, parsed.getRowCount())
                                    .map(
                                        row ->
                                            table.firstEdgeId + input.getFirstRowIndex(chunk) + row)
                                    .toArray())));
    return table;
  }

  static ParsedInput parseVertices(TableReader reader, boolean hasTextIds, List<String> notes) {
    return reader.readTable(
        Change.SET_VERTICES,
        reader.request.selectChange(Change.SET_VERTICES),
        LoadRequestValidator.createVertexResolver(reader.request, hasTextIds),
        notes);
  }

  /**
   * Collective: reads the files of {@code --vertices}, if the request has any.
   *
   * @param textSeed that of the snapshot's {@code TextIds}, or null for integer ids
   */
  public static @Nullable ValueTable readVertices(
      TableReader reader, @Nullable Integer textSeed, List<String> notes) {
    LoadRequest request = reader.request;
    if (!request.hasChange(Change.SET_VERTICES)) {
      return null;
    }
    ParsedInput input = parseVertices(reader, textSeed != null, notes);
    boolean anyNotation = IdType.parse(request.idType()) == IdType.INTEGER;
    if (textSeed == null) {
      input.refuseFirstRow(
          (_, parsed) ->
              parsed.getEndpoints().findNonInteger(anyNotation).stream()
                  .mapToInt(EndpointColumns.Name::row)
                  .findAny(),
          "the vertex id is not an integer in plain digits, as those of the edges are");
    }
    ValueTable table =
        new ValueTable(
            reader.worker.getExchange(), input, new AttributeColumns(AttributeColumns.AXES, true));
    input
        .getOwnChunks()
        .forEach(
            (chunk, parsed) -> {
              EndpointColumns ids = parsed.getEndpoints();
              if (Boolean.TRUE.equals(request.normalizeIds())) {
                ids.normalizeNames();
              }
              if (textSeed == null) {
                ids.convertToIntegers(anyNotation);
              } else {
                ids.convertToNames();
                ids.convertToKeys(textSeed);
              }
              table.sources.add(
                  new KeyedChunk(
                      chunk, parsed, () -> ids.getColumn(ColumnRole.SOURCE).toLongArray()));
            });
    return table;
  }

  public List<String> getNames() {
    return attributes.names();
  }

  /** Collective: returns whether any file has a column for the attribute {@code name}. */
  boolean hasColumn(String name) {
    int index = getNames().indexOf(name);
    return Reductions.matchAny(
        exchange, sources.stream().anyMatch(source -> hasColumn(source, index)));
  }

  private static boolean hasColumn(KeyedChunk source, int index) {
    return index >= 0 && source.parsed().getAttributeColumns()[index] != AttributeColumns.NO_COLUMN;
  }

  /**
   * Returns this table, which now {@link #holdsWeights} and ignores the rows of {@code sortedKeys}.
   */
  ValueTable markAsWeights(long[] sortedKeys) {
    skippedKeys = sortedKeys;
    holdsWeights = true;
    return this;
  }

  /**
   * Returns whether the rows are those of a weight update. Their ids are validated with the
   * weights, and an empty field keeps the old value.
   */
  public boolean holdsWeights() {
    return holdsWeights;
  }

  /** Returns the rows of all workers. */
  public long getRowCount() {
    return input.getRowCount();
  }

  /** Sets the id of the first row of an edge list without an id column. */
  public void setFirstEdgeId(long edgeId) {
    firstEdgeId = edgeId;
  }

  /** Streams the keys of each own chunk. */
  public Stream<long[]> streamKeys() {
    return sources.stream().map(source -> source.keys().get());
  }

  /** Streams the extremes of the attribute {@code name} in each own chunk. */
  public Stream<long[]> streamMaxMantissas(String name) {
    int attribute = getNames().indexOf(name);
    return sources.stream()
        .filter(source -> hasColumn(source, attribute))
        .map(
            source ->
                source.parsed().getAttributeReaders().get(attribute).getColumn().getMaxMantissas());
  }

  /**
   * Removes the own rows. Each of {@code names} is in its one of {@code formats}, which must fit
   * it.
   */
  public void takeRows(List<String> names, List<WeightFormat> formats, ChunkHandler handler) {
    for (KeyedChunk source : sources) {
      exchange.checkAborted();
      long[][] values = new long[formats.size()][];
      for (int attribute = 0; attribute < values.length; attribute++) {
        values[attribute] =
            takeColumn(source, getNames().indexOf(names.get(attribute)), formats.get(attribute));
      }
      handler.handleChunk(input.getFirstRowIndex(source.chunk()), source.keys().get(), values);
    }
  }

  private long[] takeColumn(KeyedChunk source, int index, WeightFormat format) {
    if (!hasColumn(source, index)) {
      long[] absent = new long[source.parsed().getRowCount()];
      Arrays.fill(absent, ABSENT);
      return absent;
    }
    long[] column = source.parsed().getAttributeReaders().get(index).takeSignedValues(format);
    for (int row = 0; holdsWeights && row < column.length; row++) {
      column[row] = column[row] == EMPTY ? ABSENT : column[row];
    }
    if (skippedKeys.length > 0) {
      long[] keys = source.keys().get();
      for (int row = 0; row < column.length; row++) {
        column[row] = Arrays.binarySearch(skippedKeys, keys[row]) >= 0 ? ABSENT : column[row];
      }
    }
    return column;
  }

  /** Collective: returns the file and line of the row at {@code rowIndex} of the whole table. */
  public String locateRow(long rowIndex) {
    List<Collectives.Proposal<String>> found = new ArrayList<>();
    for (KeyedChunk source : sources) {
      long row = rowIndex - input.getFirstRowIndex(source.chunk());
      if (row >= 0 && row < source.parsed().getRowCount()) {
        found.add(input.proposeRow(source.chunk(), source.parsed(), (int) row));
      }
    }
    return Collectives.selectFirst(exchange, found, String.class).orElseThrow().value();
  }
}
