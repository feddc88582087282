package io.deltaspan.engine.deltastepping.multisource;

import io.deltaspan.engine.deltastepping.multisource.rows.RowArcs;
import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * All cells of one worker as one graph for a {@link MultiSourceTable}. Its rows are the other
 * vertices of each cell, followed by one row for each hub that any of the cells has.
 *
 * <p>Hub k has its <em>home</em> on rank k modulo the worker count. Arcs of weight zero join that
 * row with the hub's row on each other worker, in both directions. A worker therefore relaxes only
 * its own share of a hub's arcs, and combines its updates of the hub into one.
 */
final class MultiSourceGraph {
  private interface ArcConsumer {
    void acceptArc(int row, int targetRank, int targetRow, long[] weight);
  }

  final int firstHubRow;
  final int rowCount;
  final RowArcs localArcs;

  /** The arcs to rows of other workers, and the rank of each. */
  final RowArcs cutArcs;

  final int[] cutRanks;
  final long arcCount;

  private final int rank;
  private final int[] rankOfCell;
  private final int[] firstRowOfCell;
  private final Int2IntMap rowOfHub = new Int2IntLinkedOpenHashMap();

  /** The arcs between rows of one hub: each one's row, target rank and target row. */
  private final IntArrayList hubLinks = new IntArrayList();

  /** Collective: {@code graphs} are this worker's cells, ascending. */
  MultiSourceGraph(Exchange exchange, int[] rankOfCell, List<SearchGraph> graphs, int wordCount) {
    this.rankOfCell = rankOfCell;
    rank = exchange.getRank();
    long[] firstRows = new long[rankOfCell.length];
    int nextRow = 0;
    for (SearchGraph graph : graphs) {
      firstRows[graph.getLayout().cellIndex()] = nextRow;
      nextRow = Math.addExact(nextRow, graph.getLayout().firstHub());
    }
    firstHubRow = nextRow;
    firstRowOfCell =
        Arrays.stream(exchange.allReduce(firstRows, Exchange.Reducer.SUM))
            .mapToInt(Math::toIntExact)
            .toArray();
    graphs.forEach(graph -> Arrays.stream(graph.getLayout().hubIndexes()).forEach(this::addHub));
    linkHubs(exchange);
    rowCount = firstHubRow + rowOfHub.size();

    localArcs = new RowArcs(rowCount, wordCount);
    cutArcs = new RowArcs(rowCount, wordCount);
    visitArcs(
        graphs,
        wordCount,
        (row, targetRank, _, weight) ->
            (targetRank == rank ? localArcs : cutArcs).countArc(row, weight[0]));
    cutRanks = new int[cutArcs.allocateArcs()];
    arcCount = (long) localArcs.allocateArcs() + cutRanks.length;
    visitArcs(
        graphs,
        wordCount,
        (row, targetRank, targetRow, weight) -> {
          if (targetRank == rank) {
            localArcs.addArc(row, targetRow, weight);
          } else {
            cutRanks[cutArcs.addArc(row, targetRow, weight)] = targetRank;
          }
        });
  }

  /** Returns the row of an owned vertex or a mirror of one of this worker's cells. */
  int findRow(CellLayout layout, int localIndex) {
    return localIndex < layout.firstHub()
        ? firstRowOfCell[layout.cellIndex()] + localIndex
        : rowOfHub.get(layout.hubIndexes()[localIndex - layout.firstHub()]);
  }

  private int addHub(int hub) {
    rowOfHub.putIfAbsent(hub, firstHubRow + rowOfHub.size());
    return rowOfHub.get(hub);
  }

  /** Collective: registers each hub row with the hub's home, which answers with its own row. */
  private void linkHubs(Exchange exchange) {
    int[] hubs = rowOfHub.keySet().toIntArray();
    exchange.exchangeRecords(
        outbox -> {
          for (int hub : hubs) {
            int home = hub % exchange.getWorkerCount();
            if (home != rank) {
              outbox.beginRecord(home).putInt(hub).putInt(rowOfHub.get(hub));
            }
          }
        },
        (sender, records) -> {
          while (records.hasRemaining()) {
            addLink(addHub(records.getInt()), sender, records.getInt());
          }
        });
    int[] links = hubLinks.toIntArray();
    exchange.exchangeRecords(
        outbox -> {
          for (int link = 0; link < links.length; link += 3) {
            outbox.beginRecord(links[link + 1]).putInt(links[link + 2]).putInt(links[link]);
          }
        },
        (sender, records) -> {
          while (records.hasRemaining()) {
            addLink(records.getInt(), sender, records.getInt());
          }
        });
  }

  private void addLink(int row, int targetRank, int targetRow) {
    hubLinks.add(row);
    hubLinks.add(targetRank);
    hubLinks.add(targetRow);
  }

  private void visitArcs(List<SearchGraph> graphs, int wordCount, ArcConsumer consumer) {
    long[] weight = new long[wordCount];
    for (int link = 0; link < hubLinks.size(); link += 3) {
      consumer.acceptArc(
          hubLinks.getInt(link), hubLinks.getInt(link + 1), hubLinks.getInt(link + 2), weight);
    }
    for (SearchGraph graph : graphs) {
      long[] locations = locateVertices(graph.getLayout());
      // A loop of its own, in which the cache misses overlap.
      long[] targets = new long[graph.getArcCount()];
      for (int arc = 0; arc < targets.length; arc++) {
        targets[arc] = locations[graph.getTarget(arc)];
      }
      for (int vertex = 0; vertex < graph.getLayout().getFirstGhost(); vertex++) {
        for (int arc = graph.rowStarts[vertex]; arc < graph.rowStarts[vertex + 1]; arc++) {
          graph.copyWeight(arc, weight);
          consumer.acceptArc(
              (int) locations[vertex], (int) (targets[arc] >>> 32), (int) targets[arc], weight);
        }
      }
    }
  }

  /** Returns, by local index, the rank of each vertex above its row. */
  private long[] locateVertices(CellLayout layout) {
    long[] locations = new long[layout.getLocalCount()];
    for (int vertex = 0; vertex < layout.getFirstGhost(); vertex++) {
      locations[vertex] = (long) rank << 32 | findRow(layout, vertex);
    }
    for (int ghost = 0; ghost < layout.ghostAddresses().length; ghost++) {
      long address = layout.ghostAddresses()[ghost];
      int cell = VertexAddress.getCellIndex(address);
      locations[layout.getFirstGhost() + ghost] =
          (long) rankOfCell[cell] << 32
              | firstRowOfCell[cell] + VertexAddress.getLocalIndex(address);
    }
    return locations;
  }
}
