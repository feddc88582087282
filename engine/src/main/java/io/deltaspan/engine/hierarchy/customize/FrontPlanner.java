package io.deltaspan.engine.hierarchy.customize;

import io.deltaspan.format.index.FrontTree;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns an elimination order into a {@link FrontTree}, by symbolic factorization. */
public final class FrontPlanner {
  /** The cost model assumes this vector length on every processor, so that plans are portable. */
  private static final int LANE_COUNT = 16;

  private static final int FRONT_CYCLES = 300;
  private static final int VERTICES_PER_CHECK = 1024;

  /** A front under construction, in local indexes. */
  private static final class Front {
    final int[] outer;
    final IntArrayList pivots;
    @Nullable Front firstChild;
    @Nullable Front nextSibling;

    /** The index of the parent in the tree, once that is numbered. */
    int parent = FrontTree.NO_PARENT;

    Front(int[] outer, int pivot) {
      this.outer = outer;
      pivots = IntArrayList.of(pivot);
    }
  }

  private final NeighborLists graph;

  /** The index of each vertex in the order; its length for the other vertices. */
  private final int[] ranks;

  /** By vertex: the fronts whose first outer vertex in the order it is, as a linked list. */
  private final @Nullable Front[] children;

  private final boolean[] inTop;
  private final int[] marks;
  private final ArrayDeque<Front> roots = new ArrayDeque<>();

  private FrontPlanner(NeighborLists graph, int[] order) {
    this.graph = graph;
    ranks = new int[graph.getVertexCount()];
    children = new Front[ranks.length];
    inTop = new boolean[ranks.length];
    marks = new int[ranks.length];
    Arrays.fill(ranks, order.length);
    Arrays.fill(inTop, true);
    Arrays.fill(marks, -1);
    for (int rank = 0; rank < order.length; rank++) {
      ranks[order[rank]] = rank;
      inTop[order[rank]] = false;
    }
  }

  /**
   * The top consists of the vertices that are not in {@code order}, those that have more than
   * {@code maxDegree} neighbors when their turn comes, and the later neighbors of these.
   */
  public static FrontTree planFronts(
      NeighborLists graph, int[] order, int maxDegree, Runnable checkAborted) {
    FrontPlanner planner = new FrontPlanner(graph, order);
    IntArrayList outer = new IntArrayList();
    for (int vertex : order) {
      if (planner.ranks[vertex] % VERTICES_PER_CHECK == 0) {
        checkAborted.run();
      }
      planner.listLaterNeighbors(vertex, outer);
      if (planner.inTop[vertex] || outer.size() > maxDegree) {
        planner.inTop[vertex] = true;
        outer.forEach((int other) -> planner.inTop[other] = true);
      } else {
        planner.addFront(new Front(outer.toIntArray(), vertex));
      }
    }
    return planner.buildTree();
  }

  private void listLaterNeighbors(int vertex, IntArrayList output) {
    output.clear();
    marks[vertex] = vertex;
    for (int arc = graph.starts()[vertex]; arc < graph.starts()[vertex + 1]; arc++) {
      if (ranks[graph.neighbors()[arc]] > ranks[vertex]) {
        addNeighbor(vertex, graph.neighbors()[arc], output);
      }
    }
    for (Front child = children[vertex]; child != null; child = child.nextSibling) {
      for (int other : child.outer) {
        addNeighbor(vertex, other, output);
      }
    }
  }

  private void addNeighbor(int vertex, int neighbor, IntArrayList output) {
    if (marks[neighbor] != vertex) {
      marks[neighbor] = vertex;
      output.add(neighbor);
    }
  }

  /** Amalgamates each child, the widest first, that is estimated to be cheaper in this front. */
  private void addFront(Front front) {
    int vertex = front.pivots.getInt(0);
    List<Front> candidates = listSiblings(children[vertex]);
    children[vertex] = null;
    candidates.sort(Comparator.comparingInt(child -> -child.outer.length));
    for (Front child : candidates) {
      int size = front.outer.length + front.pivots.size();
      double savedCycles = FRONT_CYCLES + child.outer.length * (4 + 3.0 * countVectors(size));
      for (int pivot = 0; pivot < child.pivots.size() && savedCycles >= 0; pivot++) {
        savedCycles -= estimateCycles(size + pivot) - estimateCycles(child.outer.length + pivot);
      }
      if (savedCycles >= 0) {
        front.pivots.addAll(child.pivots);
      }
      for (Front adopted : savedCycles >= 0 ? listSiblings(child.firstChild) : List.of(child)) {
        adopted.nextSibling = front.firstChild;
        front.firstChild = adopted;
      }
    }
    int parent = front.outer.length == 0 ? -1 : front.outer[0];
    for (int other : front.outer) {
      parent = ranks[other] < ranks[parent] ? other : parent;
    }
    if (parent < 0) {
      roots.add(front);
    } else {
      front.nextSibling = children[parent];
      children[parent] = front;
    }
  }

  private static List<Front> listSiblings(@Nullable Front first) {
    List<Front> siblings = new ArrayList<>();
    for (Front front = first; front != null; front = front.nextSibling) {
      siblings.add(front);
    }
    return siblings;
  }

  /** Estimates the cycles for a pivot in {@code column} of its front. */
  private static double estimateCycles(int column) {
    return column * (3 + 1.2 * countVectors(column));
  }

  private static int countVectors(int columnCount) {
    return Math.ceilDiv(columnCount, LANE_COUNT);
  }

  private FrontTree buildTree() {
    IntArrayList localIndexes = new IntArrayList();
    int[] planIndexes = new int[ranks.length];
    for (int vertex = 0; vertex < ranks.length; vertex++) {
      if (inTop[vertex]) {
        planIndexes[vertex] = localIndexes.size();
        localIndexes.add(vertex);
        roots.addAll(listSiblings(children[vertex]));
      }
    }
    int topCount = localIndexes.size();
    List<Front> fronts = new ArrayList<>();
    IntArrayList rootVertices = new IntArrayList();
    BitSet outerBits = new BitSet();
    int firstBit = 0;
    for (Deque<Front> stack = roots; !stack.isEmpty(); ) {
      Front front = stack.pop();
      Arrays.setAll(front.outer, index -> planIndexes[front.outer[index]]);
      Arrays.sort(front.outer);
      if (front.parent == FrontTree.NO_PARENT) {
        rootVertices.addElements(rootVertices.size(), front.outer);
      } else {
        Front parent = fronts.get(front.parent);
        int pivotOffset = parent.outer.length - planIndexes[parent.pivots.getInt(0)];
        for (int vertex : front.outer) {
          int column = Arrays.binarySearch(parent.outer, vertex);
          outerBits.set(firstBit + (column >= 0 ? column : pivotOffset + vertex));
        }
        firstBit += parent.outer.length + parent.pivots.size();
      }
      for (int pivot : front.pivots) {
        planIndexes[pivot] = localIndexes.size();
        localIndexes.add(pivot);
      }
      for (Front child = front.firstChild; child != null; child = child.nextSibling) {
        child.parent = fronts.size();
        stack.push(child);
      }
      fronts.add(front);
    }
    return new FrontTree(
        topCount,
        localIndexes.toIntArray(),
        fronts.stream().mapToInt(front -> front.parent).toArray(),
        fronts.stream().mapToInt(front -> front.outer.length).toArray(),
        fronts.stream().mapToInt(front -> front.pivots.size()).toArray(),
        rootVertices.toIntArray(),
        outerBits.toLongArray());
  }
}
