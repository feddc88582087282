package io.deltaspan.ingest.partition;

import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.CellRows;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** The edges of one cell, in the order of their arrival. */
final class CellEdges {
  private final long[] edgeIds;
  private final int[] sources;
  private final int[] targets;
  private final long[] weights;
  private final long @Nullable [] arcCodes;

  /** The id and the code of each edge whose closure code is not 0. */
  private final LongArrayList closures = new LongArrayList();

  private int rowCount;

  CellEdges(int edgeCount, boolean hasArcCodes) {
    edgeIds = new long[edgeCount];
    sources = new int[edgeCount];
    targets = new int[edgeCount];
    weights = new long[edgeCount];
    arcCodes = hasArcCodes ? new long[edgeCount] : null;
  }

  /** Adds a batch of {@link EdgeRecords}, with the indexes of their two ends. */
  void addEdges(long[][] columns, int count, int[] homes, int[] others) {
    long[] flags = columns[EdgeRecords.OTHER];
    for (int edge = 0; edge < count; edge++) {
      int difference = (homes[edge] ^ others[edge]) & -((int) flags[edge] & 1);
      sources[rowCount + edge] = homes[edge] ^ difference;
      targets[rowCount + edge] = others[edge] ^ difference;
    }
    System.arraycopy(columns[EdgeRecords.EDGE_ID], 0, edgeIds, rowCount, count);
    System.arraycopy(columns[EdgeRecords.WEIGHT], 0, weights, rowCount, count);
    if (arcCodes != null) {
      System.arraycopy(columns[EdgeRecords.ARC_CODE], 0, arcCodes, rowCount, count);
    }
    long[] closureCodes = columns[EdgeRecords.CLOSURE_CODE];
    for (int edge = 0; edge < count; edge++) {
      if (closureCodes[edge] != 0) {
        closures.add(edgeIds[rowCount + edge]);
        closures.add(closureCodes[edge]);
      }
    }
    rowCount += count;
  }

  /** Returns the edges by id, as a cell with these vertices. */
  CellRows createRows(CellLayout layout, long[] vertexIds) {
    CellRows rows =
        CellRows.sortByEdgeId(layout, vertexIds, edgeIds, sources, targets, weights, arcCodes);
    for (int index = 0; index < closures.size(); index += 2) {
      rows.weights()
          .applyClosure(
              rows.topology().findPosition(closures.getLong(index)), closures.getLong(index + 1));
    }
    return rows;
  }
}
