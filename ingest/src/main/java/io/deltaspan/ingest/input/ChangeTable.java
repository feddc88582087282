package io.deltaspan.ingest.input;

import io.deltaspan.api.Change;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.ingest.input.ParsedInput.KeyedChunk;
import io.deltaspan.tables.schema.ColumnResolver;
import io.deltaspan.tables.schema.ColumnRole;
import io.deltaspan.tables.schema.FileLayout;
import io.deltaspan.tables.schema.ValueOptions;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One worker's share of the updated, removed or added edges of a derivation. */
public final class ChangeTable {
  /** Receives the rows that name an edge id, while their table is read. */
  public interface Router {
    /**
     * Collective: runs {@code producer} once. It passes the columns of each own chunk: the ids, the
     * weights and, if {@code table} has them, the reverse weights.
     */
    void routeRows(ChangeTable table, Consumer<Consumer<long[][]>> producer);
  }

  /** How the rows were parsed. The same settings give every file the same columns again. */
  record ParseSettings(LoadRequest request, ColumnResolver resolver, ValueOptions options) {}

  /** Replaces the weight of an arc that keeps its old one. */
  public static final long UNCHANGED = -2;

  /** Replaces the weight of an edge that is removed. */
  public static final long REMOVED = -3;

  /** Replaces the weight of an added edge, while its id is looked up. */
  public static final long ADDED = -4;

  /**
   * Replaces the weight of an export's self-loop without weights. It stands for an isolated vertex,
   * unless the base has a self-loop with its id.
   */
  public static final long VERTEX_ROW = -5;

  /** Replaces the negative weight that closes an undirected edge. */
  public static final long CLOSED = -6;

  /** Like {@link #ADDED}, for a row that is not stored, and so replaces no closed edge. */
  public static final long SKIPPED = -7;

  public final Change change;

  /** The format of this table's weights, without the scale of exact sums. */
  public final WeightFormat format;

  /** The rows of all workers. */
  public final long rowCount;

  /** The header name of each role that has a column, or an empty string. */
  public final Map<ColumnRole, String> columnNames;

  /** The added edges. Without an id column, their ids are their row indexes. */
  public final List<EdgeBatch> addedEdges = new ArrayList<>();

  /** The endpoints of the added rows that are not stored, and the declared vertices. */
  public final LongArrayList skippedEndpoints = new LongArrayList();

  /** The text id of each endpoint of the added rows, by key. */
  public final Long2ObjectMap<String> vertexNames = new Long2ObjectOpenHashMap<>();

  /** The attributes of the added edges, if the base has any. */
  public @Nullable ValueTable attributes;

  /** The memory that an added edge takes, with its text ids. */
  public long bytesPerAddedEdge = ChangeReader.BYTES_PER_ADDED_EDGE;

  /** The largest id of any worker's added rows, with or without an arc. */
  public long maxEdgeId = -1;

  /** Whether this is an update whose reverse_weight column is empty, and not one of the base. */
  public boolean hasUnconfirmedReverseWeight;

  /** Whether this is an update that gives the snapshot reverse weights, or changes them. */
  public boolean setsReverseWeights;

  /** Whether a text id of this table or of the base is no normal form, so that all are compared. */
  public boolean mayHaveOtherSpellings;

  /** Whether the request has {@code --skip-missing-weights}. */
  public boolean skipsMissingWeights;

  /** What a {@link #VERTEX_ROW} gives a self-loop of the base: the default weight, if any. */
  public long vertexRowWeight = EdgeBatch.NO_ARC;

  final LongArrayList vertexRowIds = new LongArrayList();

  /** The largest weight in any worker's rows. */
  long maxWeight;

  /** The chunks whose rows name an edge id. */
  final List<KeyedChunk> sources = new ArrayList<>();

  final ParseSettings settings;

  private final ParsedInput input;

  ChangeTable(Change change, WeightFormat format, ParsedInput input, ParseSettings settings) {
    this.settings = settings;
    this.change = change;
    this.format = format;
    this.input = input;
    rowCount = input.getRowCount();
    columnNames = input.getColumns().listNames();
  }

  /** Returns whether the base must have the edge of a row with {@code weight}. */
  public static boolean requiresEdge(long weight) {
    return weight != ADDED && weight != SKIPPED && weight != VERTEX_ROW;
  }

  /** Streams the ids of this worker's rows for which not {@link #requiresEdge}. */
  public LongStream streamNewIds() {
    return change == Change.ADD_EDGES
        ? sources.stream().flatMapToLong(source -> Arrays.stream(source.keys().get()))
        : vertexRowIds.longStream();
  }

  boolean hasLayout(Predicate<FileLayout> condition) {
    return input.getColumns().hasLayout(condition);
  }

  /** Returns the rows per second that this worker has parsed, or 0 if it has none. */
  public long getParseRate() {
    return input.getParseRate();
  }

  public BigDecimal getMaxWeight() {
    return format.toExactDecimal(maxWeight);
  }

  /** Raises {@link #maxWeight} to the largest of {@code weights}. */
  void measureWeights(long @Nullable [] weights) {
    long max = maxWeight;
    for (int row = 0; weights != null && row < weights.length; row++) {
      max = Math.max(max, weights[row]);
    }
    maxWeight = max;
  }

  /** Collective: returns the file and line of the first two rows that have {@code edgeId}. */
  public List<String> locateRows(long edgeId) {
    return input.locateRows(sources, edgeId);
  }
}
