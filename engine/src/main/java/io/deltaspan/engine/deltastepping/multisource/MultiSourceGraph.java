package io.deltaspan.engine.deltastepping.multisource;

import static io.deltaspan.engine.deltastepping.multisource.RowNumbering.TILE_LENGTH;
import static io.deltaspan.engine.deltastepping.multisource.rows.GroupArcs.GROUP_BITS;
import static io.deltaspan.engine.deltastepping.multisource.rows.GroupArcs.GROUP_LENGTH;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.deltastepping.multisource.rows.GroupArcs;
import io.deltaspan.engine.graph.GhostValues;
import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * All cells of one worker as one graph of rows ({@link RowNumbering}), for a {@link
 * MultiSourceSearch}. Any number of searches may share it.
 *
 * <p>A graph may have a <em>potential</em> D per vertex. A row's priority then includes it, and its
 * lanes start at a finite ceiling. The search is fast if w + D(v) >= D(u) for each arc (u, v) of
 * weight w.
 */
public final class MultiSourceGraph {
  interface ArcConsumer {
    void acceptArc(int row, int targetRank, int targetRow, long[] weight);
  }

  /**
   * The counts of all workers.
   *
   * @param crossingCount the arcs that leave their tile
   */
  record Totals(
      long maxRowCount,
      long arcCount,
      long crossingCount,
      long maxCellSize,
      long maxArcCount,
      long rowCount) {}

  /** What a search orders: rows, rows with their potentials, or groups. Equal on all workers. */
  enum Kind {
    ROWS,
    POTENTIALS,
    GROUPS
  }

  /** {@code seedRowFinder} implements {@link #findSeedRow}. */
  record Rows(int count, Int2ObjectMap<int[]> rowsOfCell, IntBinaryOperator seedRowFinder) {}

  /** With a smaller share of inner arcs, a visit of a group scans too few rows. */
  private static final double MIN_INNER_SHARE = 0.5;

  /** A scan of an ordered row costs as much as this many scans in groups. */
  private static final int GROUP_SCANS_PER_ROW_SCAN = 3;

  /** A vertex's row, its target row, and the start of each kind of its arcs. */
  private static final long BUILD_BYTES_PER_VERTEX = 24;

  public final int rowCount;

  /** The rows that are searched. The {@link #sweep} yields any later ones. */
  final int tailCount;

  final @Nullable RowSweep sweep;
  final RowArcs localArcs;

  /** The arcs to rows of other workers. */
  final RowArcs cutArcs;

  /** The arcs that {@link #localArcs} lacks, if the rows are searched in groups. */
  final @Nullable GroupArcs innerArcs;

  /** Per group: a bit for each row that has {@link #localArcs}, and then for {@link #cutArcs}. */
  final long[] outerRows;

  /** Per tile, the arcs that leave it. */
  final int[] crossingCounts;

  /**
   * Per row below {@link #tailCount}, its potential and its smallest weight; empty without
   * potentials.
   */
  final long[] potentials;

  final Totals totals;

  /** Narrower lanes have saturated in a search of this graph. */
  volatile int minLaneBits;

  private final Rows rows;
  private final List<CellLayout> layouts;

  /** Collective: sets the smallest weights in {@code potentials}. */
  MultiSourceGraph(
      Exchange exchange,
      List<CellLayout> layouts,
      Rows rows,
      RowArcs.Pair arcs,
      long[] potentials,
      @Nullable RowSweep sweep) {
    this.layouts = layouts;
    this.rows = rows;
    this.potentials = potentials;
    this.sweep = sweep;
    rowCount = rows.count();
    localArcs = arcs.local();
    cutArcs = arcs.cut();
    crossingCounts = arcs.crossingCounts();
    tailCount = localArcs.starts.length - 2;
    innerArcs = arcs.inner();
    outerRows = new long[innerArcs == null ? 0 : 2 * Math.ceilDiv(tailCount, GROUP_LENGTH)];
    for (int row = 0; innerArcs != null && row < tailCount; row++) {
      int word = 2 * (row >>> GROUP_BITS);
      outerRows[word] |= (long) Integer.signum(localArcs.countArcs(row, row + 1)) << row;
      outerRows[word + 1] |= (long) Integer.signum(cutArcs.countArcs(row, row + 1)) << row;
    }
    if (hasPotentials()) {
      localArcs.sortRows();
      for (int row = 0; row < tailCount; row++) {
        potentials[2 * row + 1] =
            Math.min(localArcs.findMinWeight(row), cutArcs.findMinWeight(row));
      }
    }

    totals =
        Reductions.reduceRecord(
            exchange,
            new Totals(
                rowCount,
                countArcs(0, tailCount),
                Arrays.stream(crossingCounts).asLongStream().sum(),
                findLargestCell(),
                countArcs(0, tailCount),
                rowCount),
            (left, right) ->
                new long[] {
                  Math.max(left[0], right[0]),
                  left[1] + right[1],
                  left[2] + right[2],
                  Math.max(left[3], right[3]),
                  Math.max(left[4], right[4]),
                  left[5] + right[5]
                });
  }

  /**
   * Collective: {@code graphs} are the cells that {@code rankOfCell} assigns to this worker.
   *
   * @param potentialsOfCell by local index, or null on all workers
   */
  public static MultiSourceGraph build(
      Exchange exchange,
      int[] rankOfCell,
      List<SearchGraph> graphs,
      int wordCount,
      @Nullable Map<Integer, long[]> potentialsOfCell) {
    OwnedCells cells = OwnedCells.of(graphs);
    RowNumbering numbering = new RowNumbering(exchange, cells, potentialsOfCell, false);
    return build(exchange, rankOfCell, cells, wordCount, potentialsOfCell, numbering, false);
  }

  /**
   * Collective: returns the graph of this worker's cells, or empty on all workers if one would need
   * more than {@code budgetBytes} to build it. The rows are searched in groups if the sums are
   * fixed-point numbers and most arcs stay in their group.
   */
  static Optional<MultiSourceGraph> buildForSnapshot(
      Exchange exchange, AssignedSnapshot snapshot, long budgetBytes) {
    DistanceLayout layout = snapshot.layout().weightFormat().toDistanceLayout();
    OwnedCells cells = OwnedCells.read(exchange, snapshot, budgetBytes);
    RowNumbering numbering = new RowNumbering(exchange, cells, null, layout.isFixedPoint());
    long[] counts =
        exchange.allReduce(
            new long[] {numbering.innerArcCount, cells.arcCount}, Exchange.Reducer.SUM);
    boolean hasGroups = (double) counts[0] > MIN_INNER_SHARE * (double) counts[1];
    // Without groups, a budget that lacks room for the cells would hold only scalar lanes.
    boolean fits =
        hasGroups
            ? cells.limitMemory(budgetBytes - estimateGroupBytes(cells, numbering.innerArcCount))
            : estimateBuildBytes(cells) <= budgetBytes;
    return Reductions.minValue(exchange, fits ? 1 : 0) == 0
        ? Optional.empty()
        : Optional.of(
            build(
                exchange,
                snapshot.rankOfCell(),
                cells,
                layout.getWordCount(),
                null,
                numbering,
                hasGroups));
  }

  private static MultiSourceGraph build(
      Exchange exchange,
      int[] rankOfCell,
      OwnedCells graphs,
      int wordCount,
      @Nullable Map<Integer, long[]> potentialsOfCell,
      RowNumbering numbering,
      boolean hasGroups) {
    List<CellLayout> layouts = graphs.layouts;
    Map<Integer, long[]> targetRows = fetchTargetRows(exchange, rankOfCell, layouts, numbering);
    return new MultiSourceGraph(
        exchange,
        layouts,
        new Rows(
            numbering.rowCount,
            numbering.rowsOfCell,
            (cell, vertex) -> numbering.findTargetRow(numbering.rowsOfCell.get(cell)[vertex])),
        RowArcs.Pair.build(
            exchange.getRank(),
            numbering.rowCount,
            wordCount,
            hasGroups ? new GroupArcs(numbering.hubRowCount, numbering.rowCount) : null,
            consumer -> visitArcs(graphs, numbering, wordCount, targetRows, exchange, consumer)),
        potentialsOfCell == null
            ? new long[0]
            : collectPotentials(exchange, numbering, potentialsOfCell),
        null);
  }

  /** Returns the graph of one worker that has all {@code cells}, in the order of their indexes. */
  public static MultiSourceGraph mergeCells(List<SearchGraph> cells) {
    return build(
        new SingleWorkerExchange(() -> {}),
        new int[cells.size()],
        cells,
        cells.getFirst().wordCount,
        null);
  }

  /** Returns the memory of {@code cells} and of a graph of them while it is built. */
  public static long estimateBuildBytes(List<SearchGraph> cells) {
    return estimateBuildBytes(OwnedCells.of(cells));
  }

  private static long estimateBuildBytes(OwnedCells cells) {
    return 5 * cells.sizeBytes / 2 + BUILD_BYTES_PER_VERTEX * cells.localCount;
  }

  /** Returns the memory of a graph of groups while it is built, if all outer arcs are cut. */
  private static long estimateGroupBytes(OwnedCells cells, long innerArcCount) {
    int outerArcBytes = Long.BYTES + Integer.BYTES + (cells.isPacked ? 0 : Long.BYTES);
    return Integer.BYTES * innerArcCount
        + outerArcBytes * (cells.arcCount - innerArcCount)
        + BUILD_BYTES_PER_VERTEX * cells.localCount;
  }

  /** Returns the layouts of this worker's cells. */
  public List<CellLayout> getLayouts() {
    return layouts;
  }

  /** Returns the most owned vertices and mirrors in one of this worker's cells. */
  public int findLargestCell() {
    return layouts.stream().mapToInt(CellLayout::getFirstGhost).max().orElse(0);
  }

  /** Returns the row of each owned vertex and mirror of one of this worker's cells. */
  public int[] getRows(int cellIndex) {
    return rows.rowsOfCell().get(cellIndex);
  }

  /** Returns the row that a seed at an owned vertex or a mirror starts in. */
  int findSeedRow(int cellIndex, int localIndex) {
    return rows.seedRowFinder().applyAsInt(cellIndex, localIndex);
  }

  /** Returns the arcs of all workers. */
  public long getArcCount() {
    return totals.arcCount();
  }

  boolean hasCell(int cellIndex) {
    return rows.rowsOfCell().containsKey(cellIndex);
  }

  Kind getKind() {
    return hasPotentials() ? Kind.POTENTIALS : hasGroups() ? Kind.GROUPS : Kind.ROWS;
  }

  /** Returns the scans of this graph's arcs that cost as much as one of an ordered row. */
  int getScansPerRowScan() {
    return hasGroups() ? GROUP_SCANS_PER_ROW_SCAN : 1;
  }

  boolean hasGroups() {
    return innerArcs != null;
  }

  /** Returns an upper bound on the weights of the arcs of {@code row}. */
  long findWeightBound(int row) {
    return Math.max(
        hasGroups() ? GroupArcs.MAX_WEIGHT : 0,
        Math.max(localArcs.findMaxWeight(row), cutArcs.findMaxWeight(row)));
  }

  boolean hasPotentials() {
    return potentials.length > 0;
  }

  long countTileArcs(int tile) {
    return countArcs(tile * TILE_LENGTH, Math.min(tailCount, (tile + 1) * TILE_LENGTH));
  }

  long countArcs(int fromRow, int toRow) {
    return (long) localArcs.countArcs(fromRow, toRow)
        + cutArcs.countArcs(fromRow, toRow)
        + (innerArcs == null ? 0 : innerArcs.countArcs(fromRow, toRow));
  }

  public long getMemoryBytes() {
    return localArcs.getMemoryBytes()
        + cutArcs.getMemoryBytes()
        + (innerArcs == null ? 0 : innerArcs.getMemoryBytes() + 8L * outerRows.length)
        + (sweep == null ? 0 : sweep.getMemoryBytes())
        + 4L * rowCount
        + 8L * potentials.length
        + layouts.stream()
            .mapToLong(layout -> 8L * (layout.getLocalCount() - layout.firstHub()))
            .sum();
  }

  /** Collective: returns, by cell and local index, each arc target's rank above its row. */
  private static Map<Integer, long[]> fetchTargetRows(
      Exchange exchange, int[] rankOfCell, List<CellLayout> layouts, RowNumbering numbering) {
    Map<Integer, long[]> targetRows = new HashMap<>();
    for (CellLayout layout : layouts) {
      long[] targets = new long[layout.getLocalCount()];
      int[] rows = numbering.rowsOfCell.get(layout.cellIndex());
      for (int vertex = 0; vertex < rows.length; vertex++) {
        targets[vertex] =
            (long) exchange.getRank() << Integer.SIZE | numbering.findTargetRow(rows[vertex]);
      }
      targetRows.put(layout.cellIndex(), targets);
    }
    GhostValues.fetchGhostValues(exchange, rankOfCell, layouts, targetRows);
    return targetRows;
  }

  private static void visitArcs(
      OwnedCells graphs,
      RowNumbering numbering,
      int wordCount,
      Map<Integer, long[]> targetRows,
      Exchange exchange,
      ArcConsumer consumer) {
    long[] weight = new long[wordCount];
    IntArrayList links = numbering.hubLinks;
    for (int link = 0; link < links.size(); link += 3) {
      consumer.acceptArc(
          links.getInt(link), links.getInt(link + 1), links.getInt(link + 2), weight);
    }
    for (SearchGraph graph : graphs) {
      exchange.checkAborted();
      int[] rows = numbering.rowsOfCell.get(graph.layout.cellIndex());
      long[] targets = Objects.requireNonNull(targetRows.get(graph.layout.cellIndex()));
      for (int vertex = 0; vertex < rows.length; vertex++) {
        for (int arc = graph.rowStarts[vertex]; arc < graph.rowStarts[vertex + 1]; arc++) {
          graph.copyWeight(arc, weight);
          long target = targets[graph.getTarget(arc)];
          consumer.acceptArc(rows[vertex], (int) (target >>> Integer.SIZE), (int) target, weight);
        }
      }
    }
  }

  /** Collective: a hub's home gets its potential over the combiners' arcs. */
  private static long[] collectPotentials(
      Exchange exchange, RowNumbering numbering, Map<Integer, long[]> potentialsOfCell) {
    // The last pair keeps the array of a worker without rows from being empty.
    long[] values = new long[2 * numbering.rowCount + 2];
    potentialsOfCell.forEach(
        (cell, cellPotentials) -> {
          int[] rows = numbering.rowsOfCell.get((int) cell);
          for (int vertex = 0; vertex < rows.length; vertex++) {
            values[2 * rows[vertex]] = cellPotentials[vertex];
            values[2 * numbering.findTargetRow(rows[vertex])] = cellPotentials[vertex];
          }
        });
    IntArrayList links = numbering.hubLinks;
    exchange.exchangeRecords(
        outbox -> {
          for (int link = 0; link < links.size(); link += 3) {
            if (links.getInt(link) >= numbering.hubRowCount) {
              outbox
                  .beginRecord(links.getInt(link + 1))
                  .putInt(links.getInt(link + 2))
                  .putLong(values[2 * links.getInt(link)]);
            }
          }
        },
        (_, records) -> {
          while (records.hasRemaining()) {
            values[2 * records.getInt()] = records.getLong();
          }
        });
    return values;
  }
}
