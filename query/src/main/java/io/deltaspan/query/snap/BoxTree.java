package io.deltaspan.query.snap;

import java.util.List;
import java.util.PriorityQueue;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.index.strtree.AbstractNode;
import org.locationtech.jts.index.strtree.Boundable;
import org.locationtech.jts.index.strtree.ItemBoundable;
import org.locationtech.jts.index.strtree.STRtree;

/** An R-tree of numbered boxes. The library packs it; its own searches measure in the plane. */
final class BoxTree {
  private static final int NODE_CAPACITY = 8;

  /** Examines a box, and returns the haversine beyond which no further box matters. */
  interface Visitor {
    double visitBox(int boxIndex);
  }

  private record Candidate(double bound, Boundable node) {}

  private final AbstractNode root;

  /** Leaves out the boxes that are empty. */
  BoxTree(List<Envelope> boxes) {
    STRtree tree = new STRtree(NODE_CAPACITY);
    for (int index = 0; index < boxes.size(); index++) {
      tree.insert(boxes.get(index), index);
    }
    root = tree.getRoot();
  }

  /**
   * Visits the boxes that may have a point within the haversine {@code limit}, the nearest first.
   */
  void visitBoxes(SpherePoint point, double limit, Visitor visitor) {
    PriorityQueue<Candidate> queue =
        new PriorityQueue<>((left, right) -> Double.compare(left.bound, right.bound));
    queue.add(new Candidate(0, root));
    for (double current = limit; !queue.isEmpty() && queue.element().bound <= current; ) {
      Boundable node = queue.remove().node;
      if (node instanceof ItemBoundable item) {
        current = visitor.visitBox((Integer) item.getItem());
      } else {
        for (Object child : ((AbstractNode) node).getChildBoundables()) {
          Envelope box = (Envelope) ((Boundable) child).getBounds();
          double bound =
              point.boundHaversine(
                  (long) box.getMinX(),
                  (long) box.getMaxX(),
                  (long) box.getMinY(),
                  (long) box.getMaxY());
          if (bound <= current) {
            queue.add(new Candidate(bound, (Boundable) child));
          }
        }
      }
    }
  }
}
