package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.format.WeightFormat.OVERFLOW;
import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.engine.hierarchy.build.BuiltPart;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.snapshot.CellLayout;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongHeapIndirectPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The cores of some groups as one graph. Its first vertices are the <em>terminals</em>, which paths
 * share with the other groups: the hubs, and the vertices with an edge to another group. Immutable.
 */
final class JoinedCores {
  /** An arc from a terminal to another group; both ends are addresses. */
  private record CutArc(long tail, long head, LongArrayList weight) {}

  /** A source's distances to the rows of its {@code group}; empty if it is in none of them. */
  record Exit(int group, long[] distances) {
    static final Exit NONE = new Exit(0, new long[0]);
  }

  private static final int OUTSIDE = -1;

  /** Adding a packed weight to such a key does not saturate. */
  private static final long MAX_PACKED_KEY = OVERFLOW - Integer.MAX_VALUE;

  private final DistanceLayout layout;

  /** Ascending: the complement of each hub's index, and each other terminal's address. */
  private final long[] terminalKeys;

  /** Per group and core index, ghosts included: the vertex, or {@link #OUTSIDE}. */
  private final List<int[]> vertexIndexes = new ArrayList<>();

  private final List<CellLayout> coreLayouts;
  private final Set<CutArc> cutArcs = new HashSet<>();
  private final SearchGraph graph;
  private final SearchGraph reverseGraph;
  private final boolean hasZeroArcs;

  JoinedCores(List<BuiltPart> groups, DistanceLayout layout, boolean directed) {
    this.layout = layout;
    coreLayouts = groups.stream().map(group -> group.core().layout()).toList();
    terminalKeys = listTerminalKeys(groups);
    int vertexCount = numberVertices(groups);
    IntArrayList tails = new IntArrayList();
    IntArrayList heads = new IntArrayList();
    LongArrayList weights = new LongArrayList();
    for (int group = 0; group < groups.size(); group++) {
      CoreCell core = groups.get(group).core();
      addArcs(group, core, tails, heads, weights);
      if (!directed) {
        addArcs(group, core.orientArcs(true), tails, heads, weights);
      }
    }
    graph = buildGraph(vertexCount, tails, heads, weights);
    reverseGraph =
        directed ? buildGraph(vertexCount, /* tails= */ heads, /* heads= */ tails, weights) : graph;
    boolean foundZeroArc = false;
    for (int vertex = 0; vertex < vertexCount && !foundZeroArc; vertex++) {
      foundZeroArc = !listZeroHeads(vertex).isEmpty();
    }
    hasZeroArcs = foundZeroArc;
  }

  private SearchGraph buildGraph(
      int vertexCount, IntArrayList tails, IntArrayList heads, LongArrayList weights) {
    return SearchGraph.build(
        new CellLayout(0, 0, vertexCount, vertexCount, new int[0], new long[0]),
        true,
        tails.toIntArray(),
        heads.toIntArray(),
        weights.toLongArray(),
        layout.getWordCount());
  }

  private static long[] listTerminalKeys(List<BuiltPart> groups) {
    LongOpenHashSet inside = new LongOpenHashSet();
    groups.forEach(group -> inside.addAll(LongArrayList.wrap(group.boundary())));
    LongOpenHashSet keys = new LongOpenHashSet();
    for (BuiltPart group : groups) {
      CoreCell core = group.core();
      int firstGhost = core.layout().getFirstGhost();
      for (int edge = 0; edge < core.sources().length; edge++) {
        int ghost = Math.max(core.sources()[edge], core.targets()[edge]) - firstGhost;
        if (ghost >= 0 && !inside.contains(core.layout().ghostAddresses()[ghost])) {
          keys.add(group.boundary()[Math.min(core.sources()[edge], core.targets()[edge])]);
        }
      }
      Arrays.stream(core.layout().hubIndexes()).forEach(hub -> keys.add(~hub));
    }
    return keys.longStream().sorted().toArray();
  }

  /** Fills {@link #vertexIndexes}, and returns the vertex count. */
  private int numberVertices(List<BuiltPart> groups) {
    Long2IntMap vertexOfKey = new Long2IntOpenHashMap();
    vertexOfKey.defaultReturnValue(OUTSIDE);
    Arrays.stream(terminalKeys).forEach(key -> vertexOfKey.put(key, vertexOfKey.size()));
    for (BuiltPart group : groups) {
      Arrays.stream(group.boundary())
          .forEach(address -> vertexOfKey.putIfAbsent(address, vertexOfKey.size()));
    }
    int vertexCount = vertexOfKey.size();
    for (BuiltPart group : groups) {
      CellLayout core = group.core().layout();
      int[] vertices = new int[core.getLocalCount()];
      for (int index = 0; index < vertices.length; index++) {
        if (index < core.boundaryCount()) {
          vertices[index] = vertexOfKey.get(group.boundary()[index]);
        } else if (index < core.firstHub()) {
          vertices[index] = vertexCount++;
        } else if (index < core.getFirstGhost()) {
          vertices[index] = vertexOfKey.get(~core.hubIndexes()[index - core.firstHub()]);
        } else {
          vertices[index] = vertexOfKey.get(core.ghostAddresses()[index - core.getFirstGhost()]);
        }
      }
      vertexIndexes.add(vertices);
    }
    return vertexCount;
  }

  /** As in the top graph, an arc between two groups is taken from the core of its tail. */
  private void addArcs(
      int group, CoreCell core, IntArrayList tails, IntArrayList heads, LongArrayList weights) {
    int[] vertices = vertexIndexes.get(group);
    int firstGhost = core.layout().getFirstGhost();
    for (int edge = 0; edge < core.sources().length; edge++) {
      int tail = core.sources()[edge];
      int head = core.targets()[edge];
      if (tail >= firstGhost) {
        continue;
      }
      if (vertices[head] == OUTSIDE) {
        cutArcs.add(
            new CutArc(
                terminalKeys[vertices[tail]],
                core.layout().ghostAddresses()[head - firstGhost],
                LongArrayList.wrap(layout.getDistance(core.weights(), edge))));
      } else {
        tails.add(vertices[tail]);
        heads.add(vertices[head]);
        weights.addElements(
            weights.size(), core.weights(), edge * core.wordCount(), core.wordCount());
      }
    }
  }

  /**
   * Returns whether this graph has the terminals and the outgoing arcs of {@code earlier}, and all
   * of its paths of length 0 between terminals.
   */
  boolean hasInterfaceOf(JoinedCores earlier) {
    if (!Arrays.equals(terminalKeys, earlier.terminalKeys) || !cutArcs.equals(earlier.cutArcs)) {
      return false;
    }
    for (int terminal = 0; earlier.hasZeroArcs && terminal < terminalKeys.length; terminal++) {
      BitSet lost = earlier.findZeroSuccessors(terminal);
      lost.andNot(findZeroSuccessors(terminal));
      if (!lost.isEmpty()) {
        return false;
      }
    }
    return true;
  }

  /** Returns {@code terminal} and those that it reaches at length 0 without passing a third. */
  private BitSet findZeroSuccessors(int terminal) {
    BitSet reached = new BitSet();
    reached.set(terminal);
    addZeroSuccessors(reached, terminalKeys.length, null);
    return reached.get(0, terminalKeys.length);
  }

  /**
   * Adds the vertices that {@code reached} reaches over arcs of weight 0.
   *
   * @param firstPassable a path ends at a vertex with a lower index
   * @param distances if present, both ends of each arc must have equal ones
   */
  private void addZeroSuccessors(BitSet reached, int firstPassable, long @Nullable [] distances) {
    IntArrayList pending = IntArrayList.toList(reached.stream());
    while (!pending.isEmpty()) {
      int tail = pending.popInt();
      for (int head : listZeroHeads(tail)) {
        if (!reached.get(head)
            && (distances == null
                || layout.compareDistances(distances, tail, distances, head) == 0)) {
          reached.set(head);
          if (head >= firstPassable) {
            pending.add(head);
          }
        }
      }
    }
  }

  private IntArrayList listZeroHeads(int tail) {
    IntArrayList heads = new IntArrayList();
    long[] weight = new long[layout.getWordCount()];
    int end = graph.rowStarts[tail + 1];
    for (int arc = graph.rowStarts[tail]; arc < end && graph.getWeight(arc) == 0; arc++) {
      graph.copyWeight(arc, weight);
      if (Arrays.stream(weight).allMatch(word -> word == 0)) {
        heads.add(graph.getTarget(arc));
      }
    }
    return heads;
  }

  int countGroups() {
    return coreLayouts.size();
  }

  /** Returns the rows of {@code group}: its core's vertices and mirrors. */
  int countRows(int group) {
    return coreLayouts.get(group).getFirstGhost();
  }

  /** Returns the distance of each vertex, given those of the rows of each group. */
  long[] gatherDistances(List<long[]> groupDistances) {
    long[] distances = layout.createDistances(graph.layout.getLocalCount());
    for (int group = 0; group < groupDistances.size(); group++) {
      int[] vertices = vertexIndexes.get(group);
      for (int row = 0, rowCount = countRows(group); row < rowCount; row++) {
        layout.copyDistance(groupDistances.get(group), row, distances, vertices[row]);
      }
    }
    return distances;
  }

  /**
   * Returns whether any of the reachable {@code terminals} gets its distance from {@code exit} or
   * from a strictly closer terminal. {@code distances} are the final ones of all vertices.
   */
  boolean isAnyDerived(BitSet terminals, long[] distances, Exit exit) {
    long[] sum = new long[layout.getWordCount()];
    BitSet reached = (BitSet) terminals.clone();
    IntArrayList pending = IntArrayList.toList(terminals.stream());
    while (!pending.isEmpty()) {
      int head = pending.popInt();
      for (int arc = reverseGraph.rowStarts[head]; arc < reverseGraph.rowStarts[head + 1]; arc++) {
        int tail = reverseGraph.getTarget(arc);
        long key = distances[tail * sum.length];
        if (key == UNREACHABLE
            || layout.add(key, reverseGraph.getWeight(arc)) > distances[head * sum.length]) {
          continue;
        }
        reverseGraph.copyWeight(arc, sum);
        layout.addDistances(distances, tail, sum, 0, sum, 0);
        if (layout.compareDistances(sum, 0, distances, head) == 0) {
          if (layout.compareDistances(distances, tail, sum, 0) < 0) {
            return true;
          }
          if (!reached.get(tail)) {
            reached.set(tail);
            pending.add(tail);
          }
        }
      }
    }
    return IntStream.range(0, exit.distances().length / sum.length)
        .anyMatch(
            row -> {
              int vertex = vertexIndexes.get(exit.group())[row];
              return reached.get(vertex)
                  && layout.compareDistances(exit.distances(), row, distances, vertex) == 0;
            });
  }

  /** A search from a source's exit and from all terminals, whose distances are given. */
  final class Search {
    private final long[] distances = layout.createDistances(graph.layout.getLocalCount());
    private final long[] priorities = new long[graph.layout.getLocalCount()];
    private final LongHeapIndirectPriorityQueue queue =
        new LongHeapIndirectPriorityQueue(priorities);
    private final long[] sum = new long[layout.getWordCount()];

    /** The vertices that get their distances from the exit or from a strictly closer terminal. */
    private final BitSet derived = new BitSet();

    /**
     * Takes the terminals' distances from the start of {@code givenDistances}. Returns false, and
     * stops, if a path is shorter than one of them.
     */
    boolean confirmDistances(long[] givenDistances, Exit exit) {
      System.arraycopy(givenDistances, 0, distances, 0, terminalKeys.length * sum.length);
      for (int row = 0; row * sum.length < exit.distances().length; row++) {
        layout.copyDistance(exit.distances(), row, sum, 0);
        if (sum[0] != UNREACHABLE && !offerSum(vertexIndexes.get(exit.group())[row], true)) {
          return false;
        }
      }
      for (int terminal = 0; terminal < terminalKeys.length; terminal++) {
        if (distances[terminal * sum.length] != UNREACHABLE && !scanArcs(terminal)) {
          return false;
        }
      }
      while (!queue.isEmpty()) {
        if (!scanArcs(queue.dequeue())) {
          return false;
        }
      }
      if (hasZeroArcs) {
        addZeroSuccessors(derived, 0, distances);
      }
      return true;
    }

    private boolean scanArcs(int tail) {
      int wordCount = sum.length;
      long key = distances[tail * wordCount];
      if (graph.isPacked() && key <= MAX_PACKED_KEY) {
        return scanPackedArcs(tail, key);
      }
      for (int arc = graph.rowStarts[tail], end = graph.rowStarts[tail + 1]; arc < end; arc++) {
        int head = graph.getTarget(arc);
        if (layout.add(key, graph.getWeight(arc)) <= distances[head * wordCount]
            && !relaxArc(tail, arc, head)) {
          return false;
        }
      }
      return true;
    }

    private boolean scanPackedArcs(int tail, long key) {
      long[] arcs = graph.weights;
      for (int arc = graph.rowStarts[tail], end = graph.rowStarts[tail + 1]; arc < end; arc++) {
        int head = (int) arcs[arc];
        if (key + (arcs[arc] >>> Integer.SIZE) <= distances[head] && !relaxArc(tail, arc, head)) {
          return false;
        }
      }
      return true;
    }

    private boolean relaxArc(int tail, int arc, int head) {
      graph.copyWeight(arc, sum);
      layout.addDistances(distances, tail, sum, 0, sum, 0);
      return offerSum(head, layout.compareDistances(distances, tail, sum, 0) < 0);
    }

    /** Relaxes {@code head} with {@link #sum}; returns false if that would lower a terminal. */
    private boolean offerSum(int head, boolean isDerived) {
      int order = layout.compareDistances(sum, 0, distances, head);
      if (order < 0) {
        if (head < terminalKeys.length) {
          return false;
        }
        layout.copyDistance(sum, 0, distances, head);
        derived.clear(head);
        priorities[head] = layout.getPriority(distances, head);
        if (queue.contains(head)) {
          queue.changed(head);
        } else {
          queue.enqueue(head);
        }
      }
      if (order <= 0 && isDerived) {
        derived.set(head);
      }
      return true;
    }

    /** Returns the reachable terminals that are not {@link #derived}. */
    BitSet listEntryTerminals() {
      BitSet entries = new BitSet();
      for (int terminal = derived.nextClearBit(0);
          terminal < terminalKeys.length;
          terminal = derived.nextClearBit(terminal + 1)) {
        entries.set(terminal, distances[terminal * sum.length] != UNREACHABLE);
      }
      return entries;
    }

    /** Returns the distances of the rows of {@code group}. */
    long[] selectDistances(int group) {
      return layout.selectDistances(
          distances, Arrays.copyOf(vertexIndexes.get(group), countRows(group)));
    }
  }
}
