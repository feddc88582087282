package io.deltaspan.engine.hierarchy.prune;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.RadixSort;
import io.deltaspan.engine.graph.CellArcs;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * What pruning removes from a cell, and the local indexes of the index's build. The vertices that
 * keep a cut edge come first and are the new boundary, and the ghosts without an edge are dropped.
 * The other local indexes, and the order within each range, stay as in the snapshot.
 *
 * @param cutEnds the snapshot's local indexes of the remaining boundary vertices and ghosts
 * @param ghostAddresses the new addresses of the remaining ghosts
 */
public record PrunedCell(
    BitSet prunedEdges, BitSet cutEnds, int oldBoundaryCount, long[] ghostAddresses) {

  public static PrunedCell read(ByteReader input) {
    return new PrunedCell(
        BitSet.valueOf(input.getByteArray()),
        BitSet.valueOf(input.getByteArray()),
        input.getVarInt(),
        input.getPackedLongs());
  }

  public void write(ByteWriter output) {
    output.putByteArray(prunedEdges.toByteArray()).putByteArray(cutEnds.toByteArray());
    output.putVarLong(oldBoundaryCount).putPackedLongs(ghostAddresses);
  }

  /** Returns the new {@link VertexAddress} of each remaining boundary vertex, by local index. */
  static long[] numberBoundary(CellLayout layout, BitSet cutEnds) {
    long[] addresses = new long[layout.getLocalCount()];
    for (int vertex = 0, count = 0; vertex < layout.boundaryCount(); vertex++) {
      if (cutEnds.get(vertex)) {
        addresses[vertex] = VertexAddress.pack(layout.cellIndex(), count++);
      }
    }
    return addresses;
  }

  int countBoundaryVertices() {
    return cutEnds.cardinality() - ghostAddresses.length;
  }

  /** Returns the snapshot's {@code cell} without the pruned edges, with the new local indexes. */
  public CellArcs filterCell(CellArcs cell) {
    CellLayout old = cell.layout();
    int[] newIndexes = IntStream.range(0, old.getLocalCount()).toArray();
    int[] oldIndexes = listOldIndexes();
    for (int vertex = 0; vertex < oldIndexes.length; vertex++) {
      newIndexes[oldIndexes[vertex]] = vertex;
    }
    for (int ghost = old.getFirstGhost(), next = ghost; ghost < newIndexes.length; ghost++) {
      newIndexes[ghost] = cutEnds.get(ghost) ? next++ : -1;
    }
    CellLayout layout =
        new CellLayout(
            old.cellIndex(),
            countBoundaryVertices(),
            old.firstHub(),
            old.ownedCount(),
            old.hubIndexes(),
            ghostAddresses);
    int[] kept = IntStream.range(0, cell.getArcCount()).filter(e -> !prunedEdges.get(e)).toArray();
    return new CellArcs(
        layout,
        new long[layout.getLocalCount()],
        Arrays.stream(kept).map(edge -> newIndexes[cell.sources()[edge]]).toArray(),
        Arrays.stream(kept).map(edge -> newIndexes[cell.targets()[edge]]).toArray(),
        Arrays.stream(kept).mapToLong(edge -> cell.weights()[edge]).toArray(),
        new long[kept.length],
        RadixSort.permute(cell.arcIndexes(), kept));
  }

  /** Replaces new local indexes of owned vertices with those of the snapshot. */
  public void restoreIndexes(int[] localIndexes) {
    int[] oldIndexes = listOldIndexes();
    for (int position = 0; position < localIndexes.length; position++) {
      if (localIndexes[position] < oldBoundaryCount) {
        localIndexes[position] = oldIndexes[localIndexes[position]];
      }
    }
  }

  private int[] listOldIndexes() {
    return IntStream.concat(
            IntStream.range(0, oldBoundaryCount).filter(cutEnds::get),
            IntStream.range(0, oldBoundaryCount).filter(vertex -> !cutEnds.get(vertex)))
        .toArray();
  }
}
