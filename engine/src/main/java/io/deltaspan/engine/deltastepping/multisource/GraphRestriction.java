package io.deltaspan.engine.deltastepping.multisource;

import io.deltaspan.engine.deltastepping.multisource.MultiSourceGraph.ArcConsumer;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * Restricts a graph with potentials to what one batch of sources needs, given each row's
 * <em>bound</em>, the most by which any lane ends below the ceiling (journal/batch-restriction.md).
 *
 * <p>An arc is <em>useful</em> if it is lighter than its tail's bound. A row whose only useful
 * incoming arc is local and has weight zero equals the tail's row in all lanes, so the two merge.
 * All rows without a bound merge into row 0. A row's <em>height</em> is the most useful arcs on a
 * path from it. Only the rows of the largest height are searched, and a {@link RowSweep} yields the
 * others.
 */
final class GraphRestriction {
  private static final int NO_ROW = -1;

  /** It includes every row that reaches a cycle. Each smaller height costs a block a superstep. */
  private static final int MAX_HEIGHT = 5;

  /** The useful arcs to one worker, in the order of their tails. */
  private record Arcs(IntArrayList tails, IntArrayList heads, LongArrayList weights) {}

  private final Exchange exchange;
  private final MultiSourceGraph graph;
  private final int ownRank;
  private final Arcs[] arcsOfRank;

  /** By rank: the heads of its useful arcs to this worker. */
  private final int[][] headsOfRank;

  /** The row that each row merges into: itself if it stays, and NO_ROW if it has no bound. */
  private final int[] parents;

  GraphRestriction(Exchange exchange, MultiSourceGraph graph, long[] bounds) {
    this.exchange = exchange;
    this.graph = graph;
    ownRank = exchange.getRank();
    arcsOfRank = new Arcs[exchange.getWorkerCount()];
    Arrays.setAll(
        arcsOfRank, _ -> new Arcs(new IntArrayList(), new IntArrayList(), new LongArrayList()));
    collectUsefulArcs(graph.localArcs, bounds);
    collectUsefulArcs(graph.cutArcs, bounds);
    headsOfRank =
        exchangeLists(
            Arrays.stream(arcsOfRank).map(arcs -> arcs.heads.toIntArray()).toArray(int[][]::new));
    parents = new int[graph.rowCount];
  }

  /** Collective: returns the graph on which searches may start in any of {@code seedRows}. */
  MultiSourceGraph buildGraph(int[] seedRows) {
    mergeRows(seedRows);
    byte[] heights = computeHeights();

    // Of the rows without arcs, only those of seeds and of owned vertices are needed.
    boolean[] isNeeded = new boolean[parents.length + 1];
    Arrays.stream(seedRows).forEach(row -> isNeeded[row + 1] = true);
    for (CellLayout cell : graph.getLayouts()) {
      int[] rows = graph.getRows(cell.cellIndex());
      for (int vertex = 0; vertex < cell.ownedCount(); vertex++) {
        isNeeded[parents[rows[vertex]] + 1] = true;
      }
    }

    // The rows are ordered by descending height, and then as before.
    int[] newRows = new int[parents.length];
    Arrays.fill(newRows, NO_ROW);
    LongArrayList potentials = LongArrayList.of(0, 0);
    int[] heightEnds = new int[MAX_HEIGHT + 1];
    for (int height = MAX_HEIGHT, count = 1; height >= 0; height--) {
      for (int row = 0; row < parents.length; row++) {
        if (heights[row] == height && (height > 0 || (isNeeded[row + 1] && parents[row] == row))) {
          newRows[row] = count++;
          if (height == MAX_HEIGHT) {
            potentials.add(graph.potentials[2 * row]);
            potentials.add(0);
          }
        }
      }
      heightEnds[MAX_HEIGHT - height] = count;
    }
    Arrays.setAll(newRows, row -> parents[row] == NO_ROW ? 0 : newRows[parents[row]]);

    // The lowest bit tells whether the head is searched.
    int[][] heads =
        fetchHeadValues(row -> newRows[row] << 1 | (heights[row] == MAX_HEIGHT ? 1 : 0));
    Int2ObjectMap<int[]> rowsOfCell = new Int2ObjectOpenHashMap<>();
    for (CellLayout cell : graph.getLayouts()) {
      rowsOfCell.put(
          cell.cellIndex(), mapValues(graph.getRows(cell.cellIndex()), row -> newRows[row]));
    }
    // The function must not retain this object.
    MultiSourceGraph original = graph;
    MultiSourceGraph.Rows rows =
        new MultiSourceGraph.Rows(
            heightEnds[MAX_HEIGHT],
            rowsOfCell,
            (cell, vertex) -> newRows[original.findSeedRow(cell, vertex)]);
    RowSweep sweep =
        new RowSweep(
            RowArcs.Pair.build(
                ownRank,
                heightEnds[MAX_HEIGHT - 1],
                1,
                consumer -> visitArcs(newRows, heads, 0, consumer)),
            Arrays.copyOf(heightEnds, MAX_HEIGHT));
    return new MultiSourceGraph(
        exchange,
        graph.getLayouts(),
        rows,
        RowArcs.Pair.build(
            ownRank, heightEnds[0], 1, consumer -> visitArcs(newRows, heads, 1, consumer)),
        potentials.toLongArray(),
        sweep);
  }

  private void collectUsefulArcs(RowArcs arcs, long[] bounds) {
    exchange.checkAborted();
    for (int row = 0; row < bounds.length; row++) {
      for (int arc = arcs.starts[row]; arc < arcs.starts[row + 1]; arc++) {
        long weight = arcs.getWeightWord(arc, 0);
        if (weight < bounds[row]) {
          Arcs useful = arcsOfRank[arcs.ranks.length == 0 ? ownRank : arcs.ranks[arc]];
          useful.tails.add(row);
          useful.heads.add((int) arcs.arcs[arc]);
          useful.weights.add(weight);
        }
      }
    }
  }

  /** Sets {@link #parents}, and replaces each arc's ends by them. */
  private void mergeRows(int[] seedRows) {
    Arrays.fill(parents, NO_ROW);
    Arcs local = arcsOfRank[ownRank];
    for (int arc = 0; arc < local.tails.size(); arc++) {
      int head = local.heads.getInt(arc);
      boolean merges = parents[head] == NO_ROW && local.weights.getLong(arc) == 0;
      parents[head] = merges ? local.tails.getInt(arc) : head;
    }
    for (int rank = 0; rank < headsOfRank.length; rank++) {
      for (int row : rank == ownRank ? seedRows : headsOfRank[rank]) {
        parents[row] = row;
      }
    }

    // Every bound comes from a seed, so the parents have no cycle.
    for (int row = 0; row < parents.length; row++) {
      int root = parents[row];
      while (root != NO_ROW && parents[root] != root) {
        root = parents[root];
      }
      for (int member = row; parents[member] != root; ) {
        int parent = parents[member];
        parents[member] = root;
        member = parent;
      }
    }

    for (Arcs arcs : arcsOfRank) {
      arcs.tails.replaceAll((int row) -> parents[row]);
    }
    int count = 0;
    for (int arc = 0; arc < local.tails.size(); arc++) {
      int head = parents[local.heads.getInt(arc)];
      local.tails.set(count, local.tails.getInt(arc));
      local.heads.set(count, head);
      local.weights.set(count, local.weights.getLong(arc));
      count += head == local.tails.getInt(arc) ? 0 : 1;
    }
    local.heads.size(count);
    headsOfRank[ownRank] = local.heads.toIntArray();
  }

  /** Collective: after k rounds, each height is exact if it is below k. */
  private byte[] computeHeights() {
    byte[] heights = new byte[parents.length];
    for (int round = 0; round < MAX_HEIGHT; round++) {
      int[][] headHeights = fetchHeadValues(row -> heights[row]);
      for (int rank = 0; rank < arcsOfRank.length; rank++) {
        int[] tails = arcsOfRank[rank].tails.elements();
        for (int arc = 0; arc < headHeights[rank].length; arc++) {
          heights[tails[arc]] = (byte) Math.max(heights[tails[arc]], headHeights[rank][arc] + 1);
        }
      }
    }
    return heights;
  }

  /** Collective: returns, by rank and arc, the value that the head has on its worker. */
  private int[][] fetchHeadValues(IntUnaryOperator valueOfRow) {
    return exchangeLists(
        Arrays.stream(headsOfRank).map(rows -> mapValues(rows, valueOfRow)).toArray(int[][]::new));
  }

  private static int[] mapValues(int[] rows, IntUnaryOperator valueOfRow) {
    int[] values = new int[rows.length];
    for (int index = 0; index < rows.length; index++) {
      values[index] = valueOfRow.applyAsInt(rows[index]);
    }
    return values;
  }

  /** Collective: sends each rank its element of {@code lists}, and returns those of all ranks. */
  private int[][] exchangeLists(int[][] lists) {
    int[][] received = new int[lists.length][0];
    received[ownRank] = lists[ownRank];
    exchange.exchangeRecords(
        outbox -> {
          for (int rank = 0; rank < lists.length; rank++) {
            if (rank != ownRank && lists[rank].length > 0) {
              outbox.beginRecord(rank).putPackedInts(lists[rank]);
            }
          }
        },
        (sender, records) -> received[sender] = records.getPackedInts());
    return received;
  }

  /** Visits the arcs whose element of {@code heads} is a row above the bit {@code searchedBit}. */
  private void visitArcs(int[] newRows, int[][] heads, int searchedBit, ArcConsumer consumer) {
    long[] weight = new long[1];
    for (int rank = 0; rank < heads.length; rank++) {
      Arcs arcs = arcsOfRank[rank];
      for (int arc = 0; arc < heads[rank].length; arc++) {
        int head = heads[rank][arc];
        if (head >= 0 && (head & 1) == searchedBit) {
          weight[0] = arcs.weights.getLong(arc);
          consumer.acceptArc(newRows[arcs.tails.getInt(arc)], rank, head >> 1, weight);
        }
      }
    }
  }
}
