package io.deltaspan.ingest.partition;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Optional;

/**
 * Finds the bisection of a band that has the fewest boundary vertices, exactly.
 *
 * <p>A vertex is on the boundary if it and its neighbors are not all on one side. So the boundary
 * is the cut of a hypergraph with one net per closed neighborhood. In Lawler's flow network, a net
 * is an arc of capacity 1, with unbounded arcs from its pins to its tail and from its head to its
 * pins. That network is not built: a net only stores the two pins that its unit of flow connects,
 * and Dinic's algorithm runs on the band itself. Vertices with a bias, the rim of the band, keep
 * their sides; the pin {@code vertexCount + side} stands for all of one side.
 */
final class BoundaryFlow {
  private static final int NONE = -1;
  private static final int UNREACHED = Integer.MAX_VALUE;

  private final int vertexCount;
  private final int source;
  private final int sink;

  /**
   * The nets of pin {@code p}, and the pins of net {@code n}. Both have the vertices' new numbers.
   */
  private final Grouping netsOfPin;

  private final Grouping pinsOfNet;

  /** The pin from which a net's flow comes, and the one to which it goes, or {@link #NONE}. */
  private final int[] inPins;

  private final int[] outPins;

  private final int[] levels;

  /** The level of the first pin that reached each net's head, and through it all its pins. */
  private final int[] headLevels;

  private final int[] queue;

  private BoundaryFlow(LocalGraph band, byte[] sides, int[] order, int[] positions) {
    vertexCount = sides.length;
    source = vertexCount;
    sink = vertexCount + 1;
    pinsOfNet = listPins(band, sides, order, positions);
    netsOfPin = pinsOfNet.transpose(vertexCount + 2);
    inPins = new int[vertexCount];
    Arrays.fill(inPins, NONE);
    outPins = inPins.clone();
    levels = new int[vertexCount + 2];
    headLevels = new int[vertexCount];
    queue = new int[vertexCount + 2];
  }

  /** Returns an optimal bisection near {@code sides}, unless those found violate {@code range}. */
  static Optional<byte[]> minimizeBoundary(
      LocalGraph band, byte[] sides, Bisection.LoadRange range) {
    int[] positions = new int[sides.length];
    int[] order = orderBreadthFirst(band, positions);
    BoundaryFlow flow = new BoundaryFlow(band, sides, order, positions);
    while (flow.searchLevels(0, new int[] {flow.source})) {
      flow.addBlockingFlow();
    }
    for (int attempt = 0; attempt < 4; attempt++) {
      // Minimum cuts are rarely unique. Try the two nearest to the old one, then the two extremes.
      byte[] result = flow.findCut(band, sides, positions, attempt % 2, attempt < 2);
      if (range.measureViolation(band.sumFirstSide(result)) == 0) {
        return Optional.of(result);
      }
    }
    return Optional.empty();
  }

  /** Returns the vertices in an order in which neighbors are near, and fills its inverse. */
  private static int[] orderBreadthFirst(LocalGraph band, int[] positions) {
    int[] order = new int[positions.length];
    Arrays.fill(positions, NONE);
    for (int position = 0, count = 0, root = 0; position < order.length; position++) {
      for (; position == count; root++) {
        if (positions[root] == NONE) {
          positions[root] = count;
          order[count++] = root;
        }
      }
      for (int arc = band.offsets()[order[position]];
          arc < band.offsets()[order[position] + 1];
          arc++) {
        if (positions[band.targets()[arc]] == NONE) {
          positions[band.targets()[arc]] = count;
          order[count++] = band.targets()[arc];
        }
      }
    }
    return order;
  }

  private Grouping listPins(LocalGraph band, byte[] sides, int[] order, int[] positions) {
    int[] pinOfVertex = new int[vertexCount];
    Arrays.setAll(
        pinOfVertex,
        vertex -> band.biases()[vertex] == 0 ? positions[vertex] : source + sides[vertex]);
    int[] offsets = new int[vertexCount + 1];
    int[] pins = new int[band.offsets()[vertexCount] + vertexCount];
    for (int net = 0, count = 0; net < vertexCount; net++) {
      pins[count++] = pinOfVertex[order[net]];
      for (int arc = band.offsets()[order[net]]; arc < band.offsets()[order[net] + 1]; arc++) {
        pins[count++] = pinOfVertex[band.targets()[arc]];
      }
      offsets[net + 1] = count;
    }
    return new Grouping(offsets, pins);
  }

  /**
   * Sets the levels of the pins that residual paths reach from {@code seeds}, or for {@code side} 1
   * that reach them. Returns whether they include the other side's terminal, where the search ends.
   */
  private boolean searchLevels(int side, int[] seeds) {
    int[] entries = side == 0 ? inPins : outPins;
    int[] exits = side == 0 ? outPins : inPins;
    Arrays.fill(levels, UNREACHED);
    Arrays.fill(headLevels, UNREACHED);
    int queueSize = 0;
    for (int seed : seeds) {
      queueSize = reachPin(seed, 0, queueSize);
    }
    int terminal = sink - side;
    for (int position = 0; position < queueSize; position++) {
      if (queue[position] != terminal) {
        queueSize = scanPin(queue[position], entries, exits, queueSize);
      }
    }
    return levels[terminal] != UNREACHED;
  }

  /**
   * A pin reaches a net's head if the net is free or sends it its flow, and else only its entry.
   */
  private int scanPin(int pin, int[] entries, int[] exits, int oldQueueSize) {
    int queueSize = oldQueueSize;
    int level = levels[pin];
    for (int index = netsOfPin.offsets()[pin]; index < netsOfPin.offsets()[pin + 1]; index++) {
      int net = netsOfPin.indexes()[index];
      if (headLevels[net] != UNREACHED) {
        continue;
      }
      if (entries[net] == NONE || exits[net] == pin) {
        headLevels[net] = level;
        for (int slot = pinsOfNet.offsets()[net]; slot < pinsOfNet.offsets()[net + 1]; slot++) {
          queueSize = reachPin(pinsOfNet.indexes()[slot], level + 1, queueSize);
        }
      } else {
        queueSize = reachPin(entries[net], level + 1, queueSize);
      }
    }
    return queueSize;
  }

  private int reachPin(int pin, int level, int queueSize) {
    if (levels[pin] != UNREACHED) {
      return queueSize;
    }
    levels[pin] = level;
    queue[queueSize] = pin;
    return queueSize + 1;
  }

  /**
   * Adds paths that descend the levels from the sink to the source, until none is left. Their first
   * step may be to any level, so that one phase also finds longer paths than the shortest.
   */
  private void addBlockingFlow() {
    int[] cursors = netsOfPin.offsets().clone();
    int[] path = queue;
    path[0] = sink;
    for (int depth = 0; depth >= 0; ) {
      int pin = path[depth];
      if (pin == source) {
        for (; depth > 0; depth--) {
          moveFlow(netsOfPin.indexes()[cursors[path[depth - 1]]], path[depth], path[depth - 1]);
        }
      } else if (cursors[pin] == netsOfPin.offsets()[pin + 1]) {
        levels[pin] = UNREACHED;
        depth--;
      } else {
        int previous = findPrevious(netsOfPin.indexes()[cursors[pin]], pin);
        if (previous == NONE) {
          cursors[pin]++;
        } else {
          path[++depth] = previous;
        }
      }
    }
  }

  /**
   * Returns a pin of a lower level that can send flow to {@code pin} through {@code net}, or {@link
   * #NONE}.
   */
  private int findPrevious(int net, int pin) {
    int level = pin == sink ? UNREACHED : levels[pin];
    if (inPins[net] != NONE && inPins[net] != pin) {
      return outPins[net] != pin && isBelow(outPins[net], level) ? outPins[net] : NONE;
    }
    int previous = NONE;
    if (inPins[net] == pin || headLevels[net] < level) {
      for (int slot = pinsOfNet.offsets()[net]; slot < pinsOfNet.offsets()[net + 1]; slot++) {
        if (isBelow(pinsOfNet.indexes()[slot], level)) {
          previous = pinsOfNet.indexes()[slot];
          level = levels[previous];
        }
      }
    }
    return previous;
  }

  private boolean isBelow(int pin, int level) {
    return levels[pin] < level && pin != sink;
  }

  /** Sends one unit from pin {@code from} to pin {@code to} through {@code net}. */
  private void moveFlow(int net, int from, int to) {
    boolean cancelsOutflow = outPins[net] == from;
    boolean cancelsInflow = inPins[net] == to;
    if (cancelsOutflow && cancelsInflow) {
      inPins[net] = NONE;
      outPins[net] = NONE;
    } else {
      inPins[net] = cancelsOutflow ? inPins[net] : from;
      outPins[net] = cancelsInflow ? outPins[net] : to;
    }
  }

  /**
   * Returns the minimum cut whose {@code side} is smallest; if {@code keepsSides}, among those that
   * leave there every vertex that can stay.
   */
  private byte[] findCut(
      LocalGraph band, byte[] sides, int[] positions, int side, boolean keepsSides) {
    IntArrayList seeds = IntArrayList.of(source + side);
    if (keepsSides) {
      var _ = searchLevels(1 - side, new int[] {sink - side});
      for (int vertex = 0; vertex < vertexCount; vertex++) {
        if (sides[vertex] == side && levels[positions[vertex]] == UNREACHED) {
          seeds.add(positions[vertex]);
        }
      }
    }
    var _ = searchLevels(side, seeds.toIntArray());
    byte[] result = sides.clone();
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      if (band.biases()[vertex] == 0) {
        result[vertex] = (byte) (levels[positions[vertex]] == UNREACHED ? 1 - side : side);
      }
    }
    return result;
  }
}
