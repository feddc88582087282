package io.deltaspan.ingest.directory;

import io.deltaspan.common.SpillStore;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.CellRows;
import io.deltaspan.format.snapshot.DirectoryShard;
import io.deltaspan.format.snapshot.EdgeDirectory;
import io.deltaspan.format.snapshot.SnapshotLayers;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.SnapshotWriter;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Worker;
import java.util.function.Supplier;

/**
 * Writes one worker's cells of a new snapshot, and the parts that follow from all cells. The caller
 * writes the shards of the vertex directory and the names.
 */
public final class SnapshotAssembler {
  private final Worker worker;
  private final SnapshotLayers layers;
  private final LayoutBuilder totals;
  private final EdgeDirectoryBuilder edgeDirectory;

  public SnapshotAssembler(
      Worker worker,
      SpillStore store,
      boolean directed,
      WeightFormat format,
      int cellCount,
      int directoryShardCount,
      boolean hasTextIds) {
    this.worker = worker;
    int shardTablePart =
        SnapshotLayers.findShardTablePart(cellCount, directoryShardCount, hasTextIds);
    layers = new SnapshotLayers(cellCount, shardTablePart, 0, 0, null);
    int[] zeros = new int[cellCount];
    totals =
        new LayoutBuilder(
            new SnapshotLayout(
                directed,
                format,
                0,
                0,
                0,
                0,
                0,
                directoryShardCount,
                zeros,
                zeros,
                shardTablePart - 1,
                null,
                0,
                layers,
                false),
            format);
    edgeDirectory = new EdgeDirectoryBuilder(worker, store);
  }

  public void writeCell(CellRows rows) {
    new SnapshotWriter(worker::writePart).writeCell(rows);
    totals.addCell(rows);
    edgeDirectory.addCell(rows.topology());
  }

  /** Collective: writes the edge directory and an empty vertex overlay. */
  public SnapshotLayout finishSnapshot() {
    return finishSnapshot(() -> new DirectoryShard(new long[0], new int[0], new int[0]).encode());
  }

  /** Collective: like {@link #finishSnapshot()}, with the content of the vertex overlay. */
  public SnapshotLayout finishSnapshot(Supplier<byte[]> vertexOverlay) {
    Exchange exchange = worker.getExchange();
    long[] firstIds =
        edgeDirectory.writeDirectory(layers.findEdgeOverlayPart(), layers.cellCount());
    SnapshotLayout layout = totals.buildLayout(exchange, firstIds.length, false);
    if (exchange.getRank() == 0) {
      worker.writePart(layout.directoryOverlayPart(), vertexOverlay.get());
      worker.writePart(layers.shardTablePart(), EdgeDirectory.encodeShardTable(firstIds));
    }
    return layout;
  }
}
