package io.deltaspan.engine.mst;

import io.deltaspan.common.RadixSort;
import io.deltaspan.format.PartSink;
import io.deltaspan.format.result.ForestPart;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The forest edges that a worker has selected in its cells, any number of times and in either copy
 * of a cut edge. A forest marks only the primary copy, which is in the cell of the source.
 */
final class SelectedEdges {
  private final StoredCell[] cells;

  /** By position, the bitmap of a cell's primary copies at twice its slot, and then the others'. */
  private final long[][] bitmaps;

  SelectedEdges(StoredCell[] cells) {
    this.cells = cells;
    bitmaps = new long[2 * cells.length][];
    Arrays.setAll(bitmaps, index -> new long[cells[index / 2].getRowCount() / Long.SIZE + 1]);
  }

  /** Identifies a row of this worker. The result is negative for a secondary copy. */
  static long packOrigin(int slot, int position, int source, int firstGhost) {
    return (long) slot << 32 | position | ((firstGhost - 1L - source) & Long.MIN_VALUE);
  }

  void selectEdge(long origin) {
    int bitmap = Integer.rotateLeft((int) (origin >>> 32), 1);
    bitmaps[bitmap][(int) origin >> 6] |= 1L << origin;
  }

  /** Collective: writes the primary copies of the selected edges. */
  void writeParts(Exchange exchange, int[] rankOfCell, PartSink sink) {
    LongArrayList[] edgeIdsOfCell = new LongArrayList[rankOfCell.length];
    for (StoredCell cell : cells) {
      edgeIdsOfCell[cell.getLayout().cellIndex()] = new LongArrayList();
    }
    exchange.exchangeRecords(
        outbox -> {
          for (int slot = 0; slot < cells.length; slot++) {
            sendSecondaryCopies(slot, rankOfCell, outbox);
          }
        },
        (_, records) -> {
          while (records.hasRemaining()) {
            edgeIdsOfCell[records.getVarInt()].add(records.getVarLong());
          }
        });
    for (int slot = 0; slot < cells.length; slot++) {
      exchange.checkAborted();
      int cellIndex = cells[slot].getLayout().cellIndex();
      selectByIds(slot, edgeIdsOfCell[cellIndex].toLongArray());
      sink.writePart(cellIndex, ForestPart.encode(BitSet.valueOf(bitmaps[2 * slot])));
    }
  }

  /** Sends the source's cell and the id of each selected secondary copy. */
  private void sendSecondaryCopies(int slot, int[] rankOfCell, Exchange.Outbox outbox) {
    StoredCell cell = cells[slot];
    CellLayout layout = cell.getLayout();
    int[] positions = BitSet.valueOf(bitmaps[2 * slot + 1]).stream().toArray();
    long[] edgeIds = new long[positions.length];
    int[] sourceCells = new int[positions.length];
    for (int index = 0; index < positions.length; index++) {
      edgeIds[index] = cell.getEdgeId(positions[index]);
      sourceCells[index] = cell.topology().getSource(positions[index]) - layout.getFirstGhost();
    }
    // In a loop of its own, the cache misses overlap.
    for (int index = 0; index < positions.length; index++) {
      sourceCells[index] = VertexAddress.getCellIndex(layout.ghostAddresses()[sourceCells[index]]);
    }
    for (int index = 0; index < positions.length; index++) {
      int rank = rankOfCell[sourceCells[index]];
      if (rank != WarmUpForest.NO_RANK) {
        outbox.beginRecord(rank).putVarLong(sourceCells[index]).putVarLong(edgeIds[index]);
      }
    }
  }

  private void selectByIds(int slot, long[] edgeIds) {
    StoredCell cell = cells[slot];
    int rowCount = 0;
    for (long edgeId : RadixSort.permute(edgeIds, RadixSort.sortRows(edgeIds))) {
      rowCount = cell.countRowsUpTo(edgeId, rowCount);
      if (rowCount == 0 || cell.getEdgeId(rowCount - 1) != edgeId) {
        throw new IllegalStateException(
            "cell %d lacks the cut edge %d that another cell has"
                .formatted(cell.getLayout().cellIndex(), edgeId));
      }
      selectEdge(ForestMarks.packOrigin(slot, rowCount - 1));
    }
  }
}
