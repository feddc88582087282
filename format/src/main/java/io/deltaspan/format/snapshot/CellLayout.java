package io.deltaspan.format.snapshot;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import java.util.Arrays;

/**
 * The local vertex indexes of a cell, in five consecutive ranges.
 *
 * <pre>
 * [0, boundaryCount)             owned; has an edge, in either direction, to a ghost
 * [boundaryCount, firstHub)      owned; interior
 * [firstHub, ownedCount)         owned hubs: hub k belongs to cell k % cellCount
 * [ownedCount, firstGhost)       mirrors of other cells' hubs
 * [firstGhost, getLocalCount())  ghosts: boundary vertices of other cells
 * </pre>
 *
 * @param hubIndexes snapshot-wide hub index of each of {@code [firstHub, firstGhost)}; ascending
 *     among the owned hubs and among the mirrors
 * @param ghostAddresses {@link VertexAddress} of each ghost, ascending
 */
public record CellLayout(
    int cellIndex,
    int boundaryCount,
    int firstHub,
    int ownedCount,
    int[] hubIndexes,
    long[] ghostAddresses) {

  public int getFirstGhost() {
    return firstHub + hubIndexes.length;
  }

  public int getLocalCount() {
    return getFirstGhost() + ghostAddresses.length;
  }

  public void write(ByteWriter output) {
    output.putInt(cellIndex).putInt(boundaryCount).putInt(firstHub).putInt(ownedCount);
    output.putPackedInts(hubIndexes);
    output.putPackedColumn(
        ghostAddresses.length, ghost -> VertexAddress.getCellIndex(ghostAddresses[ghost]));
    output.putPackedColumn(
        ghostAddresses.length, ghost -> VertexAddress.getLocalIndex(ghostAddresses[ghost]));
  }

  public static CellLayout read(ByteReader input) {
    int cellIndex = input.getInt();
    int boundaryCount = input.getInt();
    int firstHub = input.getInt();
    int ownedCount = input.getInt();
    int[] hubIndexes = input.getPackedInts();
    int[] ghostCells = input.getPackedInts();
    long[] addresses = input.getPackedLongs();
    Arrays.setAll(
        addresses, ghost -> VertexAddress.pack(ghostCells[ghost], (int) addresses[ghost]));
    return new CellLayout(cellIndex, boundaryCount, firstHub, ownedCount, hubIndexes, addresses);
  }
}
