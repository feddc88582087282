package io.deltaspan.ingest.partition;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * A bisection of a {@link LocalGraph}, improved by Fiduccia-Mattheyses local search: a pass moves
 * vertices in order of gain, also at a loss, and then returns to the best state that it has seen.
 * Among equal gains the latest update goes first, which lets a pass shift a whole stretch of
 * border.
 */
final class Bisection {
  /** The permitted total load of side 0. */
  record LoadRange(long min, long max) {
    long measureViolation(long load) {
      return Math.max(0, Math.max(min - load, load - max));
    }
  }

  private static final int MAX_PASS_COUNT = 8;
  private static final int MIN_STALLED_MOVES = 30;
  private static final int MAX_STALLED_MOVES = 1000;
  private static final int LOCKED = -1;

  private final LocalGraph graph;
  private final LoadRange range;
  private final byte[] sides;

  /** The decrease of the cost when a vertex changes sides. */
  private final long[] gains;

  /** The gain of a vertex whose neighbors are all on its side. */
  private final long[] interiorGains;

  /** A queue entry holds the negated gain above the complement of the entry's number. */
  private final LongHeapPriorityQueue[] queues = {
    new LongHeapPriorityQueue(), new LongHeapPriorityQueue()
  };

  private final IntArrayList vertexOfEntry = new IntArrayList();

  /** The number of each vertex's only valid queue entry, or {@link #LOCKED}. */
  private final int[] entryOfVertex;

  private long firstSideLoad;
  private long cost;

  /** Takes over {@code sides}. */
  Bisection(LocalGraph graph, LoadRange range, byte[] sides) {
    this.graph = graph;
    this.range = range;
    this.sides = sides;
    gains = new long[sides.length];
    interiorGains = new long[sides.length];
    entryOfVertex = new int[sides.length];
    firstSideLoad = graph.sumFirstSide(sides);
    int[] offsets = graph.offsets();
    for (int vertex = 0; vertex < sides.length; vertex++) {
      long total = 0;
      long toSecondSide = 0;
      for (int arc = offsets[vertex]; arc < offsets[vertex + 1]; arc++) {
        total += graph.weights()[arc];
        toSecondSide += (long) sides[graph.targets()[arc]] * graph.weights()[arc];
      }
      long bias = graph.biases()[vertex];
      gains[vertex] = (1 - 2L * sides[vertex]) * (2 * toSecondSide - total + bias);
      interiorGains[vertex] = -total - Math.abs(bias);
      cost += sides[vertex] == 0 ? toSecondSide + bias : 0;
    }
  }

  byte[] getSides() {
    return sides;
  }

  /** Returns the sides with a cost that orders bisections as {@link #isBetterThan} does. */
  SubgraphBisections.Solution toSolution() {
    return new SubgraphBisections.Solution(
        sides, getViolation() > 0 ? Long.MAX_VALUE / 2 + getViolation() : cost);
  }

  /** Compares the violations of the load range, and then the costs. */
  boolean isBetterThan(Bisection other) {
    return isBetterThan(other.getViolation(), other.cost);
  }

  Bisection refine(SplittableRandom random) {
    for (int pass = 0; pass < MAX_PASS_COUNT && runPass(random); pass++) {}
    return this;
  }

  private boolean isBetterThan(long violation, long otherCost) {
    return getViolation() < violation || (getViolation() == violation && cost < otherCost);
  }

  private long getViolation() {
    return range.measureViolation(firstSideLoad);
  }

  /** Returns whether the pass improved the bisection. */
  private boolean runPass(SplittableRandom random) {
    int stallLimit = Math.clamp(fillQueues(random) / 2, MIN_STALLED_MOVES, MAX_STALLED_MOVES);
    long bestViolation = getViolation();
    long bestCost = cost;
    IntArrayList moves = new IntArrayList();
    int keptCount = 0;
    while (moves.size() - keptCount < stallLimit) {
      int vertex = pollBestVertex();
      if (vertex < 0) {
        break;
      }
      entryOfVertex[vertex] = LOCKED;
      moveVertex(vertex, true);
      moves.add(vertex);
      if (isBetterThan(bestViolation, bestCost)) {
        bestViolation = getViolation();
        bestCost = cost;
        keptCount = moves.size();
      }
    }
    for (int move = moves.size() - 1; move >= keptCount; move--) {
      moveVertex(moves.getInt(move), false);
    }
    return keptCount > 0;
  }

  /** Queues the border vertices and all those of an overloaded side. Returns the border's size. */
  private int fillQueues(SplittableRandom random) {
    queues[0].clear();
    queues[1].clear();
    vertexOfEntry.clear();
    Arrays.fill(entryOfVertex, 0);
    int overloadedSide = findOverloadedSide();
    IntArrayList border = new IntArrayList();
    for (int vertex = 0; vertex < sides.length; vertex++) {
      if (gains[vertex] > interiorGains[vertex]) {
        border.add(vertex);
      } else if (sides[vertex] == overloadedSide) {
        queueVertex(vertex);
      }
    }
    int[] vertices = border.elements();
    for (int remaining = border.size(); remaining > 0; remaining--) {
      int position = random.nextInt(remaining);
      queueVertex(vertices[position]);
      vertices[position] = vertices[remaining - 1];
    }
    return border.size();
  }

  /** Returns the side that must shrink, or -1. */
  private int findOverloadedSide() {
    return firstSideLoad > range.max() ? 0 : firstSideLoad < range.min() ? 1 : -1;
  }

  private void queueVertex(int vertex) {
    int entry = vertexOfEntry.size();
    vertexOfEntry.add(vertex);
    entryOfVertex[vertex] = entry;
    long loss = Math.clamp(-gains[vertex], -Integer.MAX_VALUE, Integer.MAX_VALUE - 1);
    queues[sides[vertex]].enqueue(loss << 32 | Integer.toUnsignedLong(~entry));
  }

  /** Returns the vertex to move next, or -1. */
  private int pollBestVertex() {
    int side = findOverloadedSide();
    if (side < 0) {
      side = peekQueue(0) < peekQueue(1) ? 0 : 1;
    }
    return peekQueue(side) == Long.MAX_VALUE
        ? -1
        : vertexOfEntry.getInt(~(int) queues[side].dequeueLong());
  }

  /** Drops stale entries, and returns the first one that is valid or {@code Long.MAX_VALUE}. */
  private long peekQueue(int side) {
    for (LongHeapPriorityQueue queue = queues[side]; !queue.isEmpty(); queue.dequeueLong()) {
      int entry = ~(int) queue.firstLong();
      if (entryOfVertex[vertexOfEntry.getInt(entry)] == entry) {
        return queue.firstLong();
      }
    }
    return Long.MAX_VALUE;
  }

  private void moveVertex(int vertex, boolean queueNeighbors) {
    int oldSide = sides[vertex];
    sides[vertex] ^= 1;
    cost -= gains[vertex];
    gains[vertex] = -gains[vertex];
    firstSideLoad += (2L * oldSide - 1) * graph.loads()[vertex];
    for (int arc = graph.offsets()[vertex]; arc < graph.offsets()[vertex + 1]; arc++) {
      int neighbor = graph.targets()[arc];
      gains[neighbor] += (sides[neighbor] == oldSide ? 2L : -2L) * graph.weights()[arc];
      if (queueNeighbors && entryOfVertex[neighbor] != LOCKED) {
        queueVertex(neighbor);
      }
    }
  }
}
