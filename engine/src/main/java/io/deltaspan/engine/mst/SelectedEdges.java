package io.deltaspan.engine.mst;

import io.deltaspan.engine.graph.Direction;
import io.deltaspan.engine.graph.EdgesByWeight;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The forest edges that a worker has selected in its cells, any number of times and in either copy
 * of a cut edge. A forest marks only the primary copy, which is in the cell of the source.
 */
final class SelectedEdges {
  private final EdgesByWeight[] cells;

  /** By cell slot. */
  private final BitSet[] selected;

  SelectedEdges(EdgesByWeight[] cells) {
    this.cells = cells;
    selected = new BitSet[cells.length];
    Arrays.setAll(selected, slot -> new BitSet(cells[slot].getEdgeCount()));
  }

  void selectEdge(int slot, int edge) {
    selected[slot].set(edge);
  }

  /** Collective: marks the primary copy of each selected edge once. */
  void markEdges(Exchange exchange, int[] rankOfCell, ForestMarks marks) {
    int[] slotOfCell = new int[rankOfCell.length];
    LongArrayList[] edgeIds = new LongArrayList[cells.length];
    long[][] sourceSets = new long[cells.length][];
    for (int slot = 0; slot < cells.length; slot++) {
      slotOfCell[cells[slot].getLayout().cellIndex()] = slot;
      edgeIds[slot] = new LongArrayList();
      sourceSets[slot] = new long[cells[slot].getLayout().getLocalCount() / Long.SIZE + 1];
    }
    exchange.exchangeRecords(
        outbox -> {
          for (int slot = 0; slot < cells.length; slot++) {
            sendSecondaryCopies(slot, rankOfCell, outbox);
          }
        },
        (_, records) -> {
          while (records.hasRemaining()) {
            int slot = slotOfCell[records.getVarInt()];
            int source = records.getVarInt();
            sourceSets[slot][source >> 6] |= 1L << source;
            edgeIds[slot].add(records.getVarLong());
          }
        });
    EdgeBlock block = new EdgeBlock();
    for (int slot = 0; slot < cells.length; slot++) {
      exchange.checkAborted();
      selectByIds(slot, sourceSets[slot], new LongOpenHashSet(edgeIds[slot]), block);
      BitSet edges = selected[slot];
      for (int edge = edges.nextSetBit(0); edge >= 0; edge = edges.nextSetBit(edge + 1)) {
        marks.markEdge(ForestMarks.packOrigin(slot, edge), cells[slot].getWeight(edge));
      }
    }
  }

  /** Sends the source's address and the id of each selected secondary copy, and clears it. */
  private void sendSecondaryCopies(int slot, int[] rankOfCell, Exchange.Outbox outbox) {
    EdgesByWeight cell = cells[slot];
    CellLayout layout = cell.getLayout();
    BitSet edges = selected[slot];
    int[] copies = new int[edges.cardinality()];
    int[] ghosts = new int[copies.length];
    int count = 0;
    for (int edge = edges.nextSetBit(0); edge >= 0; edge = edges.nextSetBit(edge + 1)) {
      copies[count] = edge;
      ghosts[count] = cell.getSource(edge, Direction.FORWARD) - layout.getFirstGhost();
      count += ~ghosts[count] >>> 31;
    }
    // In a loop of its own, the cache misses overlap.
    long[] addresses = new long[count];
    for (int index = 0; index < count; index++) {
      addresses[index] = layout.ghostAddresses()[ghosts[index]];
    }
    for (int index = 0; index < count; index++) {
      int sourceCell = VertexAddress.getCellIndex(addresses[index]);
      edges.clear(copies[index]);
      outbox
          .beginRecord(rankOfCell[sourceCell])
          .putVarLong(sourceCell)
          .putVarLong(VertexAddress.getLocalIndex(addresses[index]))
          .putVarLong(cell.getEdgeId(copies[index]));
    }
  }

  /** Selects the edges with {@code edgeIds}, whose sources are in the bitmap {@code sourceSet}. */
  private void selectByIds(int slot, long[] sourceSet, LongOpenHashSet edgeIds, EdgeBlock block) {
    EdgesByWeight cell = cells[slot];
    for (int next = 0, missingCount = edgeIds.size(); missingCount > 0; ) {
      if (next == cell.getEdgeCount()) {
        throw new IllegalStateException(
            "cell %d lacks %d cut edges that other cells have"
                .formatted(cell.getLayout().cellIndex(), missingCount));
      }
      next = block.unpackEdges(cell, next, cell.getEdgeCount());
      block.keepSourcesIn(sourceSet);
      for (int index = 0; index < block.length; index++) {
        if (edgeIds.contains(cell.getEdgeId(block.edges[index]))) {
          selected[slot].set(block.edges[index]);
          missingCount--;
        }
      }
    }
  }
}
