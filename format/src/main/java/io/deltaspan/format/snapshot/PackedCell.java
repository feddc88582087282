package io.deltaspan.format.snapshot;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.common.PackedColumn;

/**
 * The edges of an encoded {@link Cell}, read in place. It takes about a third of a decoded cell's
 * memory, and suits a single scan in edge order.
 */
public record PackedCell(
    CellLayout layout,
    PackedColumn edgeSources,
    PackedColumn edgeTargets,
    PackedColumn weights,
    PackedColumn edgeIds,
    long memoryBytes) {

  public static PackedCell open(byte[] content) {
    ByteReader input = FormatVersion.openPart(content, "cell", Cell.FORMAT_VERSION);
    CellLayout layout = CellLayout.read(input);
    var _ = input.getPackedView(); // The vertex ids.
    return new PackedCell(
        layout,
        input.getPackedView(),
        input.getPackedView(),
        input.getPackedView(),
        input.getPackedView(),
        content.length + 4L * layout.hubIndexes().length + 8L * layout.ghostAddresses().length);
  }

  public int getEdgeCount() {
    return edgeSources.getLength();
  }

  /** Returns the number of edges whose (weight, edge id) is at most the given one. */
  public int countEdgesUpTo(long weight, long edgeId) {
    int low = 0;
    int high = getEdgeCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      long middleWeight = weights.getValue(middle);
      if (middleWeight > weight || (middleWeight == weight && edgeIds.getValue(middle) > edgeId)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
