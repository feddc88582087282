package io.deltaspan.ingest.partition;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;

/**
 * Overrides of the load's automatic choices. They change speed and layout, never a result.
 *
 * @param hubThreshold a vertex with more incident edge ends than this is a hub; or {@link
 *     #AUTOMATIC} or {@link #NO_HUBS}
 * @param maxCellVertexCount upper bound of the non-hub vertices of a cell; or {@link #AUTOMATIC}
 */
public record PartitionOptions(long hubThreshold, int maxCellVertexCount) {
  /** Derives the value from the graph and the worker count. */
  public static final int AUTOMATIC = 0;

  /**
   * Switches hub delegation off. That gains nothing, so use it only to show the work imbalance that
   * delegation prevents (journal/scale-failures.md).
   */
  public static final long NO_HUBS = Long.MAX_VALUE;

  /** The largest valid {@code maxCellVertexCount}. */
  public static final int CELL_VERTEX_LIMIT = 1 << 20;

  public static final PartitionOptions DEFAULT = new PartitionOptions(AUTOMATIC, AUTOMATIC);

  public PartitionOptions {
    if (hubThreshold < 0) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT, "hubThreshold is " + hubThreshold + "; it must not be negative");
    }
    if (maxCellVertexCount < 0 || maxCellVertexCount > CELL_VERTEX_LIMIT) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "maxCellVertexCount is %d; it must be from 0 to %d"
              .formatted(maxCellVertexCount, CELL_VERTEX_LIMIT));
    }
  }
}
