package io.deltaspan.ingest.partition;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.Optional;

/**
 * Finds the bisection of a band that has the fewest boundary vertices, exactly.
 *
 * <p>A vertex is on the boundary if it and its neighbors are not all on one side. So the boundary
 * is the cut of a hypergraph with one net per closed neighborhood, and Lawler's construction turns
 * that into a flow subgraphKey: a net is an arc of capacity 1, with unbounded arcs from its pins to
 * its tail and from its head to its pins. Vertices with a bias, the rim of the band, keep their
 * sides.
 */
final class BoundaryFlow {
  /** A vertex has three nodes: itself as a pin, and the tail and the head of its net. */
  private static final int NODES_PER_VERTEX = 3;

  private BoundaryFlow() {}

  /** Returns an optimal bisection near {@code sides}, unless those found violate {@code range}. */
  static Optional<byte[]> minimizeBoundary(
      LocalGraph band, byte[] sides, Bisection.LoadRange range) {
    int[] excesses = new int[NODES_PER_VERTEX * sides.length];
    IntArrayList arcs = new IntArrayList(6 * (band.offsets()[sides.length] + 2 * sides.length));
    for (int vertex = 0; vertex < sides.length; vertex++) {
      addNet(band, sides, vertex, excesses, arcs);
    }
    FlowNetwork network = new FlowNetwork(excesses, arcs);
    network.maximizeFlow();
    for (int attempt = 0; attempt < 4; attempt++) {
      // Minimum cuts are rarely unique. Try the two nearest to the old one, then the two extremes.
      int side = attempt % 2;
      BitSet preferred = new BitSet();
      for (int vertex = 0; vertex < sides.length && attempt < 2; vertex++) {
        preferred.set(NODES_PER_VERTEX * vertex, sides[vertex] == side);
      }
      BitSet nodes = network.findCutSide(side == 0, preferred);
      byte[] result = sides.clone();
      for (int vertex = 0; vertex < sides.length; vertex++) {
        if (band.biases()[vertex] == 0) {
          result[vertex] = (byte) (nodes.get(NODES_PER_VERTEX * vertex) ? side : 1 - side);
        }
      }
      if (range.measureViolation(band.sumFirstSide(result)) == 0) {
        return Optional.of(result);
      }
    }
    return Optional.empty();
  }

  /** A fixed pin on side 0 makes the net's head a source, and one on side 1 its tail a sink. */
  private static void addNet(
      LocalGraph band, byte[] sides, int vertex, int[] excesses, IntArrayList arcs) {
    int start = band.offsets()[vertex];
    int end = band.offsets()[vertex + 1];
    int fixedSideMask = 0;
    for (int arc = start; arc <= end; arc++) {
      int pin = arc < end ? band.targets()[arc] : vertex;
      fixedSideMask |= band.biases()[pin] == 0 ? 0 : 1 << sides[pin];
    }
    int tail = NODES_PER_VERTEX * vertex + 1;
    int head = tail + 1;
    switch (fixedSideMask) {
      case 0 -> addArc(arcs, tail, head, 1);
      case 1 -> excesses[head] = 1;
      case 2 -> excesses[tail] = -1;
      default -> {
        return;
      }
    }
    for (int arc = start; arc <= end; arc++) {
      int pin = arc < end ? band.targets()[arc] : vertex;
      if (band.biases()[pin] == 0 && fixedSideMask != 1) {
        addArc(arcs, NODES_PER_VERTEX * pin, tail, FlowNetwork.UNBOUNDED);
      }
      if (band.biases()[pin] == 0 && fixedSideMask != 2) {
        addArc(arcs, head, NODES_PER_VERTEX * pin, FlowNetwork.UNBOUNDED);
      }
    }
  }

  private static void addArc(IntArrayList arcs, int tail, int head, int capacity) {
    arcs.add(tail);
    arcs.add(head);
    arcs.add(capacity);
  }
}
