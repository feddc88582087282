package io.deltaspan.engine.deltastepping.multisource;

import static io.deltaspan.engine.deltastepping.multisource.rows.GroupArcs.GROUP_LENGTH;

import io.deltaspan.engine.deltastepping.multisource.rows.GroupArcs;
import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The row of each vertex in one worker's cells. The hubs' rows come first, then the cells' other
 * vertices, and then the hubs' combiners.
 *
 * <p>Hub k has its <em>home</em> on rank k modulo the worker count, and a row on each worker whose
 * cells have it. That row has the worker's share of the hub's outgoing arcs, and an arc of weight
 * zero from the home. The incoming arcs lead to the worker's <em>combiner</em>, which has an arc of
 * weight zero to the home.
 */
final class RowNumbering {
  static final int TILE_BITS = 11;

  /** The consecutive rows that are searched together. They fit a core's cache with their arcs. */
  static final int TILE_LENGTH = 1 << TILE_BITS;

  final int hubRowCount;
  final int rowCount;

  /** The arcs that stay in their group, or 0 unless groups were grown. */
  final long innerArcCount;

  /** Per cell of this worker, the row of each owned vertex and mirror. */
  final Int2ObjectMap<int[]> rowsOfCell = new Int2ObjectOpenHashMap<>();

  /** The arcs between the rows of one hub: each one's row, target rank and target row. */
  final IntArrayList hubLinks = new IntArrayList();

  /** Per hub row, the row that its incoming arcs lead to; at its home, itself. */
  private final int[] combiners;

  private final Int2IntMap rowOfHub = new Int2IntLinkedOpenHashMap();

  /**
   * Collective: {@code graphs} are this worker's cells, and {@code potentialsOfCell} are theirs or
   * null. With {@code growsGroups}, the rows of each group of {@link GroupArcs} are neighbors.
   */
  RowNumbering(
      Exchange exchange,
      OwnedCells graphs,
      @Nullable Map<Integer, long[]> potentialsOfCell,
      boolean growsGroups) {
    graphs.layouts.forEach(layout -> Arrays.stream(layout.hubIndexes()).forEach(this::addHub));
    IntUnaryOperator findHome = hub -> hub % exchange.getWorkerCount();
    int[] foreignHubs =
        rowOfHub
            .keySet()
            .intStream()
            .filter(hub -> findHome.applyAsInt(hub) != exchange.getRank())
            .toArray();
    List<int[]> requests = new ArrayList<>();
    exchange.exchangeRecords(
        outbox -> {
          for (int hub : foreignHubs) {
            outbox.beginRecord(findHome.applyAsInt(hub)).putInt(hub).putInt(rowOfHub.get(hub));
          }
        },
        (sender, records) -> {
          while (records.hasRemaining()) {
            requests.add(new int[] {records.getInt(), sender, records.getInt()});
          }
        });
    // The rows must not depend on the order of messages: workers may have cached different builds.
    requests.sort(Arrays::compare);
    requests.forEach(request -> addLink(addHub(request[0]), request[1], request[2]));
    hubRowCount = rowOfHub.size();
    int nextRow = hubRowCount;
    long arcCount = 0;
    for (SearchGraph graph : graphs) {
      exchange.checkAborted();
      CellLayout layout = graph.layout;
      int[] rows = new int[layout.getFirstGhost()];
      Arrays.setAll(
          rows,
          vertex ->
              vertex < layout.firstHub()
                  ? -1
                  : rowOfHub.get(layout.hubIndexes()[vertex - layout.firstHub()]));
      rowsOfCell.put(layout.cellIndex(), rows);
      if (potentialsOfCell == null) {
        growRegions(graph, nextRow, rows, growsGroups ? GROUP_LENGTH : TILE_LENGTH);
        arcCount += growsGroups ? countInnerArcs(graph, rows) : 0;
      }
      nextRow = Math.addExact(nextRow, graph.layout.firstHub());
    }
    if (potentialsOfCell != null) {
      sortRows(graphs, potentialsOfCell, nextRow - hubRowCount);
    }
    combiners = IntStream.range(0, hubRowCount).toArray();
    for (int hub : foreignHubs) {
      combiners[rowOfHub.get(hub)] = nextRow++;
    }
    rowCount = nextRow;
    innerArcCount = arcCount;
    linkCombiners(exchange);
  }

  /** Returns the row that an arc to the vertex of {@code row} leads to. */
  int findTargetRow(int row) {
    return row < hubRowCount ? combiners[row] : row;
  }

  private int addHub(int hub) {
    rowOfHub.putIfAbsent(hub, rowOfHub.size());
    return rowOfHub.get(hub);
  }

  private void addLink(int row, int targetRank, int targetRow) {
    hubLinks.add(row);
    hubLinks.add(targetRank);
    hubLinks.add(targetRow);
  }

  /** Collective: each home tells its row to the workers that it has linked. */
  private void linkCombiners(Exchange exchange) {
    int[] links = hubLinks.toIntArray();
    exchange.exchangeRecords(
        outbox -> {
          for (int link = 0; link < links.length; link += 3) {
            outbox.beginRecord(links[link + 1]).putInt(links[link + 2]).putInt(links[link]);
          }
        },
        (sender, records) -> {
          while (records.hasRemaining()) {
            addLink(combiners[records.getInt()], sender, records.getInt());
          }
        });
  }

  /** A row is due at about its potential, so a search scans the rows in memory order. */
  private void sortRows(OwnedCells graphs, Map<Integer, long[]> potentialsOfCell, int count) {
    long[] potentials = new long[count];
    int offset = 0;
    for (SearchGraph graph : graphs) {
      System.arraycopy(
          Objects.requireNonNull(potentialsOfCell.get(graph.layout.cellIndex())),
          0,
          potentials,
          offset,
          graph.layout.firstHub());
      offset += graph.layout.firstHub();
    }
    int[] order = IntStream.range(0, count).toArray();
    LongArrays.radixSortIndirect(order, potentials, true);
    int[] sortedRows = new int[count];
    for (int index = 0; index < count; index++) {
      sortedRows[order[index]] = hubRowCount + index;
    }
    offset = 0;
    for (SearchGraph graph : graphs) {
      System.arraycopy(
          sortedRows, offset, rowsOfCell.get(graph.layout.cellIndex()), 0, graph.layout.firstHub());
      offset += graph.layout.firstHub();
    }
  }

  /**
   * Grows one region of {@code regionLength} rows after the other by breadth-first search. Each
   * starts at the border of the earlier ones in its tile, or else of the earlier tiles.
   */
  private static void growRegions(SearchGraph graph, int firstRow, int[] rows, int regionLength) {
    int[] order = new int[graph.layout.firstHub()];
    BorderCursor regionBorder = new BorderCursor(graph, order, rows);
    BorderCursor tileBorder = new BorderCursor(graph, order, rows);
    BorderCursor cellBorder = new BorderCursor(graph, order, rows);
    for (int size = 0, unnumbered = 0; size < order.length; size++) {
      int row = firstRow + size;
      if ((row & (regionLength - 1)) == 0) {
        regionBorder.moveTo(size);
      }
      if (row % TILE_LENGTH == 0) {
        tileBorder.moveTo(size);
      }
      int vertex = regionBorder.findNeighbor(size);
      vertex = vertex < 0 ? tileBorder.findNeighbor(size) : vertex;
      vertex = vertex < 0 ? cellBorder.findNeighbor(size) : vertex;
      for (; vertex < 0; unnumbered++) {
        vertex = rows[unnumbered] < 0 ? unnumbered : -1;
      }
      rows[vertex] = row;
      order[size] = vertex;
    }
  }

  /** Passes once over the arcs of the vertices in {@code order}. */
  private static final class BorderCursor {
    private final SearchGraph graph;
    private final int[] order;
    private final int[] rows;
    private int nextIndex;
    private int arc;
    private int endArc;

    BorderCursor(SearchGraph graph, int[] order, int[] rows) {
      this.graph = graph;
      this.order = order;
      this.rows = rows;
    }

    void moveTo(int index) {
      nextIndex = index;
      arc = endArc;
    }

    /**
     * Returns the next target without a row, or -1 if the first {@code size} vertices have none.
     */
    int findNeighbor(int size) {
      while (true) {
        while (arc < endArc) {
          int target = graph.getTarget(arc++);
          if (target < order.length && rows[target] < 0) {
            return target;
          }
        }
        if (nextIndex == size) {
          return -1;
        }
        arc = graph.rowStarts[order[nextIndex]];
        endArc = graph.rowStarts[order[nextIndex++] + 1];
      }
    }
  }

  private static long countInnerArcs(SearchGraph graph, int[] rows) {
    int count = graph.layout.firstHub();
    long arcCount = 0;
    for (int vertex = 0; vertex < count; vertex++) {
      for (int arc = graph.rowStarts[vertex]; arc < graph.rowStarts[vertex + 1]; arc++) {
        int target = graph.getTarget(arc);
        boolean isCandidate = target < count && graph.getWeight(arc) <= GroupArcs.MAX_WEIGHT;
        arcCount += isCandidate ? ((rows[vertex] ^ rows[target]) - GROUP_LENGTH) >>> 31 : 0;
      }
    }
    return arcCount;
  }
}
