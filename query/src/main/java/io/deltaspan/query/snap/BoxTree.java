package io.deltaspan.query.snap;

import java.util.List;
import java.util.stream.IntStream;
import org.locationtech.jts.geom.Envelope;

/**
 * A packed binary R-tree of numbered boxes, whose leaves follow a Hilbert curve. Node {@code n} has
 * the children {@code 2n} and {@code 2n + 1}, so a search allocates nothing.
 */
final class BoxTree {
  private static final int ROOT = 1;
  private static final int CODES_PER_NODE = 4;

  /**
   * Examines a box at the haversine {@code bound}, and returns the haversine beyond which no
   * further box matters.
   */
  interface Visitor {
    double visitBox(int boxIndex, double bound);
  }

  private final int[] boxIndexes;
  private final int firstLeaf;

  /** The west, east, south and north of each node. An empty node's west exceeds its east. */
  private final long[] codes;

  /** Leaves out the boxes that are empty. */
  BoxTree(List<Envelope> boxes) {
    boxIndexes =
        SpherePoint.sortAlongCurve(
            IntStream.range(0, boxes.size()).filter(index -> !boxes.get(index).isNull()).toArray(),
            index -> (long) boxes.get(index).centre().x,
            index -> (long) boxes.get(index).centre().y);
    firstLeaf = Integer.highestOneBit(2 * Math.max(1, boxIndexes.length) - 1);
    Envelope[] nodes = new Envelope[2 * firstLeaf];
    codes = new long[CODES_PER_NODE * nodes.length];
    for (int node = nodes.length - 1; node >= ROOT; node--) {
      Envelope box = new Envelope();
      if (node < firstLeaf) {
        box.expandToInclude(nodes[2 * node]);
        box.expandToInclude(nodes[2 * node + 1]);
      } else if (node - firstLeaf < boxIndexes.length) {
        box.expandToInclude(boxes.get(boxIndexes[node - firstLeaf]));
      }
      nodes[node] = box;
      codes[CODES_PER_NODE * node] = (long) box.getMinX();
      codes[CODES_PER_NODE * node + 1] = (long) box.getMaxX();
      codes[CODES_PER_NODE * node + 2] = (long) box.getMinY();
      codes[CODES_PER_NODE * node + 3] = (long) box.getMaxY();
    }
  }

  /** Returns the nearest box within the haversine {@code limit}, or -1. */
  int findNearestBox(SpherePoint point, double limit) {
    int[] nearest = {-1};
    visitBoxes(
        point,
        limit,
        (boxIndex, bound) -> {
          nearest[0] = boxIndex;
          return Math.nextDown(bound);
        });
    return nearest[0];
  }

  /** Visits the boxes that may have a point within the haversine {@code limit}, near ones first. */
  void visitBoxes(SpherePoint point, double limit, Visitor visitor) {
    var _ = visitNode(point, ROOT, computeBound(point, ROOT), limit, visitor);
  }

  /** Returns the limit after the visits. */
  private double visitNode(
      SpherePoint point, int node, double bound, double limit, Visitor visitor) {
    if (bound > limit || bound == Double.POSITIVE_INFINITY) {
      return limit;
    }
    if (node >= firstLeaf) {
      return visitor.visitBox(boxIndexes[node - firstLeaf], bound);
    }
    double leftBound = computeBound(point, 2 * node);
    double rightBound = computeBound(point, 2 * node + 1);
    int nearChild = leftBound <= rightBound ? 2 * node : 2 * node + 1;
    double nextLimit = visitNode(point, nearChild, Math.min(leftBound, rightBound), limit, visitor);
    return visitNode(point, nearChild ^ 1, Math.max(leftBound, rightBound), nextLimit, visitor);
  }

  private double computeBound(SpherePoint point, int node) {
    int west = CODES_PER_NODE * node;
    return codes[west] > codes[west + 1]
        ? Double.POSITIVE_INFINITY
        : point.boundHaversine(codes[west], codes[west + 1], codes[west + 2], codes[west + 3]);
  }

  long getMemoryBytes() {
    return 8L * codes.length + 4L * boxIndexes.length;
  }
}
