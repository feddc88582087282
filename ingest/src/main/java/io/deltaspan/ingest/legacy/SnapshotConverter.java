package io.deltaspan.ingest.legacy;

import io.deltaspan.common.SpillStore;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.SnapshotLayers;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.ingest.directory.SnapshotAssembler;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Worker;

/** Stores a snapshot from before 0.3.0 in layers, with the same cells and local indexes. */
public final class SnapshotConverter {
  private SnapshotConverter() {}

  /**
   * Collective: writes every part, and returns the new layout. The vertex directory and the names
   * keep their indexes, in the topology's layer.
   *
   * @param ownCells the cells that this worker converts
   */
  public static SnapshotLayout convertSnapshot(
      Worker worker,
      SpillStore store,
      SnapshotLayout layout,
      boolean hasTextIds,
      PartSource parts,
      int[] ownCells) {
    Exchange exchange = worker.getExchange();
    int cellCount = layout.countCells();
    int shardCount = layout.directoryShardCount();
    SnapshotAssembler assembler =
        new SnapshotAssembler(
            worker,
            store,
            layout.directed(),
            layout.weightFormat(),
            cellCount,
            shardCount,
            hasTextIds);
    for (int index = 0; index < ownCells.length; index++) {
      exchange.checkAborted();
      worker.reportProgress("converting the base", (double) index / ownCells.length);
      assembler.writeCell(SnapshotReader.open(parts).readRows(ownCells[index]));
    }
    int endPart = cellCount + shardCount + (hasTextIds ? cellCount : 0);
    for (int part = cellCount + exchange.getRank();
        part < endPart;
        part += exchange.getWorkerCount()) {
      exchange.checkAborted();
      worker.writePart(SnapshotLayers.getTopologyPart(part), parts.readPart(part));
    }
    return layout.directoryOverlayPart() == 0
        ? assembler.finishSnapshot()
        : assembler.finishSnapshot(() -> parts.readPart(layout.directoryOverlayPart()));
  }
}
