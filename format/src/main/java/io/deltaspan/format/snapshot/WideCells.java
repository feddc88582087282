package io.deltaspan.format.snapshot;

import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;

/**
 * The total size of the cells that have an integer weight of 2^31 or more. A search needs more
 * memory for every arc of such a cell.
 *
 * @param edgeCount their primary edges
 * @param arcCount their arcs, without self-loops and those that leave a ghost
 */
public record WideCells(long edgeCount, long arcCount) {
  public static final WideCells NONE = new WideCells(0, 0);

  /** Returns the size of the open {@code rows}, or {@link #NONE}. */
  public static WideCells measureCell(CellRows rows, boolean directed, WeightFormat format) {
    if (!format.equals(WeightFormat.INTEGER)) {
      return NONE;
    }
    CellTopology topology = rows.topology();
    int firstGhost = topology.layout().getFirstGhost();
    long edgeCount = 0;
    long arcCount = 0;
    boolean isWide = false;
    for (int row = 0; row < topology.getRowCount(); row++) {
      int source = topology.sources()[row];
      int target = topology.targets()[row];
      edgeCount += source < firstGhost && !rows.weights().closed().get(row) ? 1 : 0;
      for (int direction = 0; direction < 2 && source != target; direction++) {
        long weight = rows.weights().getArcWeight(2 * row + (directed ? direction : 0));
        if (weight != EdgeBatch.NO_ARC) {
          isWide |= weight > Integer.MAX_VALUE;
          arcCount += (direction == 0 ? source : target) < firstGhost ? 1 : 0;
        }
      }
    }
    return isWide ? new WideCells(edgeCount, arcCount) : NONE;
  }

  public WideCells add(WideCells other) {
    return new WideCells(edgeCount + other.edgeCount, arcCount + other.arcCount);
  }

  public WideCells subtract(WideCells other) {
    return new WideCells(edgeCount - other.edgeCount, arcCount - other.arcCount);
  }
}
