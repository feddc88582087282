package io.deltaspan.engine.path;

import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.VertexAddress;

/** Converts between hub indexes and addresses: a cell's last owned vertices are its hubs. */
final class HubAddresses {
  static final int NOT_A_HUB = -1;

  private HubAddresses() {}

  static long getAddress(SnapshotLayout layout, int hubIndex) {
    int cellIndex = hubIndex % layout.countCells();
    return VertexAddress.pack(
        cellIndex, layout.findFirstHub(cellIndex) + hubIndex / layout.countCells());
  }

  static int findHubIndex(SnapshotLayout layout, long address) {
    int cellIndex = VertexAddress.getCellIndex(address);
    int rank = VertexAddress.getLocalIndex(address) - layout.findFirstHub(cellIndex);
    return rank < 0 ? NOT_A_HUB : rank * layout.countCells() + cellIndex;
  }
}
