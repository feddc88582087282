package io.deltaspan.engine.deltastepping.single;

import io.deltaspan.engine.graph.GraphShape;
import io.deltaspan.engine.strategy.BatchReader;
import io.deltaspan.engine.strategy.CollectiveStrategy;
import io.deltaspan.engine.strategy.SearchPlan;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.WideCells;
import java.util.Objects;

/** A search of the whole snapshot, which writes a {@link SourceBatchPart} for each cell. */
public abstract class PlainStrategy implements CollectiveStrategy {
  /** Fewer sources do not repay the setup of a search with sources as lanes. */
  public static final int MIN_LANE_SOURCE_COUNT = 4;

  /** A distance and its flags, in an array whose length is rounded up to a power of two. */
  private static final long BYTES_PER_SLOT_WORD = 17;

  private static final double BYTES_PER_BOUNDARY_DISTANCE = 1.4;

  /**
   * Returns the size of all cells' search graphs, and of one source's distances and columns. That
   * is what {@link SingleSourceStrategy} needs, to which the others decline if memory is short.
   */
  @Override
  public MemoryEstimate estimateMemory(SnapshotLayout layout) {
    long wordCount = GraphShape.countWords(layout);
    // A weight below 2^31 shares one word with its target.
    long arcBytes =
        Long.BYTES * wordCount
            + (layout.weightFormat().equals(WeightFormat.INTEGER) ? 0 : Integer.BYTES);
    long slotBytes = wordCount * BYTES_PER_SLOT_WORD;
    return new MemoryEstimate(
        2 * layout.edgeCount() * arcBytes
            + estimateWideCellBytes(layout)
            + layout.vertexCount() * (Integer.BYTES + slotBytes)
            + GraphShape.countCopies(layout) * (Long.BYTES + slotBytes)
            + 2 * wordCount * Long.BYTES * layout.boundaryVertexCount(),
        GraphShape.estimateDecodingBytes(layout));
  }

  /** Returns what the arcs of the wide cells take beyond two words per edge. */
  private static long estimateWideCellBytes(SnapshotLayout layout) {
    WideCells cells = Objects.requireNonNullElse(layout.wideCells(), WideCells.NONE);
    return Math.max(
        0, (Long.BYTES + Integer.BYTES) * cells.arcCount() - 2 * Long.BYTES * cells.edgeCount());
  }

  @Override
  public double estimateBytesPerSource(SnapshotLayout layout, SearchPlan.Reason reason) {
    return (double) (layout.boundaryVertexCount() + layout.hubCount())
        * BYTES_PER_BOUNDARY_DISTANCE;
  }

  @Override
  public BatchReader openReader(
      SnapshotLayout layout,
      PartSource snapshotParts,
      PartSource indexParts,
      PartSource batchParts) {
    return new PlainBatchReader(batchParts, snapshotParts, layout);
  }
}
