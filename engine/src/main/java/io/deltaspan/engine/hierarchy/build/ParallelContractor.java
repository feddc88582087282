package io.deltaspan.engine.hierarchy.build;

import io.deltaspan.common.Futures;
import io.deltaspan.common.RadixSort;
import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.format.snapshot.CellLayout;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Contracts one cell or group on several threads. It cuts the vertices into <em>pieces</em> without
 * an edge between them, contracts each piece within its <em>halo</em> of neighbors, and then the
 * union of what they leave. Each piece preserves the distances of its halo, so the union does too.
 * The result depends on the pieces, but not on the threads (journal/index-stages.md).
 */
final class ParallelContractor {
  /** The piece of a vertex that only the last contraction may remove. */
  static final int NO_PIECE = -1;

  private final CoreCell graph;
  private final CellLayout layout;
  private final BitSet blockedVertices;
  private final int[] pieces;
  private final BiFunction<CoreCell, BitSet, ContractedCell> contractor;

  /** By local index, a bit for each piece that has the vertex or whose halo has it. */
  private final int[] masks;

  private ParallelContractor(
      CoreCell graph,
      BitSet blockedVertices,
      int[] pieces,
      BiFunction<CoreCell, BitSet, ContractedCell> contractor) {
    this.graph = graph;
    this.blockedVertices = blockedVertices;
    this.pieces = pieces;
    this.contractor = contractor;
    layout = graph.layout();
    masks = new int[layout.getLocalCount()];
  }

  /**
   * Contracts {@code graph} with {@code contractor}, which takes a graph and its blocked vertices.
   *
   * @param pieces by local index, below 32; {@link #NO_PIECE} for all but interior vertices, and
   *     optionally for blocked ones. This method changes it
   * @param acceptedEdgeCount if the pieces leave at most so many edges, their union is the core. It
   *     may then have parallel edges
   */
  static ContractedCell contractCell(
      CoreCell graph,
      BitSet blockedVertices,
      int[] pieces,
      long acceptedEdgeCount,
      BiFunction<CoreCell, BitSet, ContractedCell> contractor,
      Executor idleThreads) {
    ParallelContractor parallel =
        new ParallelContractor(graph, blockedVertices, pieces, contractor);
    if (!blockedVertices.isEmpty()) {
      parallel.growPieces();
    }
    parallel.separatePieces();
    List<FutureTask<ContractedCell>> tasks =
        IntStream.rangeClosed(0, Math.max(0, Arrays.stream(pieces).max().orElse(0)))
            .mapToObj(piece -> new FutureTask<>(() -> parallel.contractPiece(piece)))
            .toList();
    tasks.stream().skip(1).forEach(idleThreads::execute);
    tasks.forEach(FutureTask::run);
    List<ContractedCell> steps = new ArrayList<>(tasks.stream().map(Futures::awaitResult).toList());
    CoreCell rest = parallel.uniteCores(steps);
    if (rest.sources().length <= acceptedEdgeCount) {
      return concatenateSteps(steps, rest.sources(), rest.targets(), rest.weights());
    }
    ContractedCell last = parallel.contractRest(rest, steps);
    steps.add(last);
    return concatenateSteps(steps, last.coreSources(), last.coreTargets(), last.coreWeights());
  }

  /** Lets the pieces take their interior neighbors, which may lose their other neighbors. */
  private void growPieces() {
    int[] previous = pieces.clone();
    for (int edge = 0; edge < graph.sources().length; edge++) {
      joinPiece(graph.sources()[edge], previous[graph.targets()[edge]]);
      joinPiece(graph.targets()[edge], previous[graph.sources()[edge]]);
    }
  }

  private void joinPiece(int vertex, int piece) {
    if (pieces[vertex] == NO_PIECE
        && vertex >= layout.boundaryCount()
        && vertex < layout.firstHub()) {
      pieces[vertex] = piece;
    }
  }

  /** Removes an end of each edge between two pieces, and finds the halos. */
  private void separatePieces() {
    int[] sources = graph.sources();
    int[] targets = graph.targets();
    for (int edge = 0; edge < sources.length; edge++) {
      int sourcePiece = pieces[sources[edge]];
      int targetPiece = pieces[targets[edge]];
      if (sourcePiece != targetPiece && (sourcePiece | targetPiece) >= 0) {
        pieces[sourcePiece > targetPiece ? sources[edge] : targets[edge]] = NO_PIECE;
      }
    }
    for (int edge = 0; edge < sources.length; edge++) {
      int piece = Math.max(pieces[sources[edge]], pieces[targets[edge]]);
      if (piece != NO_PIECE) {
        masks[sources[edge]] |= 1 << piece;
        masks[targets[edge]] |= 1 << piece;
      }
    }
  }

  private ContractedCell contractPiece(int piece) {
    IntArrayList vertices = new IntArrayList();
    IntArrayList interior = new IntArrayList();
    IntArrayList hubs = new IntArrayList();
    for (int vertex = 0; vertex < layout.getFirstGhost(); vertex++) {
      if ((masks[vertex] >>> piece & 1) != 0) {
        (pieces[vertex] == piece ? interior : vertex < layout.firstHub() ? vertices : hubs)
            .add(vertex);
      }
    }
    BitSet blocked = new BitSet();
    blocked.set(0, vertices.size());
    int firstHub = vertices.size() + interior.size();
    CellLayout pieceLayout =
        new CellLayout(0, vertices.size(), firstHub, firstHub, new int[hubs.size()], new long[0]);
    vertices.addAll(interior);
    vertices.addAll(hubs);
    for (int index = pieceLayout.boundaryCount(); index < firstHub; index++) {
      blocked.set(index, blockedVertices.get(vertices.getInt(index)));
    }
    return contractSubgraph(
        selectEdges(1 << piece, 0), vertices.toIntArray(), pieceLayout, blocked);
  }

  /** Returns the edges that no piece has, and those that the pieces leave. */
  private CoreCell uniteCores(List<ContractedCell> contractedPieces) {
    int addedCount = contractedPieces.stream().mapToInt(piece -> piece.coreSources().length).sum();
    CoreCell rest = selectEdges(0, addedCount);
    int offset = rest.sources().length - addedCount;
    for (ContractedCell piece : contractedPieces) {
      int count = piece.coreSources().length;
      int wordCount = piece.wordCount();
      System.arraycopy(piece.coreSources(), 0, rest.sources(), offset, count);
      System.arraycopy(piece.coreTargets(), 0, rest.targets(), offset, count);
      System.arraycopy(
          piece.coreWeights(), 0, rest.weights(), offset * wordCount, count * wordCount);
      offset += count;
    }
    return rest;
  }

  private ContractedCell contractRest(CoreCell rest, List<ContractedCell> contractedPieces) {
    BitSet remaining = new BitSet();
    remaining.set(0, layout.getLocalCount());
    contractedPieces.forEach(piece -> Arrays.stream(piece.order()).forEach(remaining::clear));
    int[] vertices = remaining.stream().toArray();
    BitSet blocked = new BitSet();
    for (int index = 0; index < vertices.length && vertices[index] < layout.firstHub(); index++) {
      int vertex = vertices[index];
      boolean isUntouched = masks[vertex] == 0 && blockedVertices.get(vertex);
      blocked.set(index, vertex < layout.boundaryCount() || isUntouched);
    }
    int contractedCount = layout.getLocalCount() - vertices.length;
    return contractSubgraph(
        rest,
        vertices,
        new CellLayout(
            layout.cellIndex(),
            layout.boundaryCount(),
            layout.firstHub() - contractedCount,
            layout.ownedCount() - contractedCount,
            layout.hubIndexes(),
            layout.ghostAddresses()),
        blocked);
  }

  /**
   * Returns the graph's edges in the piece of {@code mask} or, if that is 0, in none, with room for
   * {@code addedCount} more.
   */
  private CoreCell selectEdges(int mask, int addedCount) {
    int[] selected = new int[graph.sources().length];
    int count = 0;
    for (int edge = 0; edge < selected.length; edge++) {
      int common = masks[graph.sources()[edge]] & masks[graph.targets()[edge]];
      selected[count] = edge;
      count += (mask == 0 ? common == 0 : (common & mask) != 0) ? 1 : 0;
    }
    int capacity = count + addedCount;
    CoreCell edges =
        new CoreCell(
            layout,
            new int[capacity],
            new int[capacity],
            new long[capacity * graph.wordCount()],
            graph.wordCount());
    for (int index = 0; index < count; index++) {
      edges.sources()[index] = graph.sources()[selected[index]];
      edges.targets()[index] = graph.targets()[selected[index]];
      graph.copyWeight(selected[index], edges.weights(), index);
    }
    return edges;
  }

  /**
   * Contracts {@code edges} with {@code vertices} numbered consecutively, and returns the result in
   * the local indexes of the whole.
   */
  private ContractedCell contractSubgraph(
      CoreCell edges, int[] vertices, CellLayout subLayout, BitSet blocked) {
    int[] indexes = new int[layout.getLocalCount()];
    for (int index = 0; index < vertices.length; index++) {
      indexes[vertices[index]] = index;
    }
    ContractedCell own =
        contractor.apply(
            new CoreCell(
                subLayout,
                RadixSort.permute(indexes, edges.sources()),
                RadixSort.permute(indexes, edges.targets()),
                edges.weights(),
                edges.wordCount()),
            blocked);
    Arcs inArcs = restoreIndexes(own.inArcs(), vertices);
    return new ContractedCell(
        RadixSort.permute(vertices, own.order()),
        inArcs,
        isUndirected(own) ? inArcs : restoreIndexes(own.outArcs(), vertices),
        RadixSort.permute(vertices, own.coreSources()),
        RadixSort.permute(vertices, own.coreTargets()),
        own.coreWeights(),
        own.wordCount());
  }

  private static Arcs restoreIndexes(Arcs arcs, int[] vertices) {
    return new Arcs(
        arcs.starts(),
        RadixSort.permute(vertices, Arrays.copyOf(arcs.neighbors(), arcs.getCount())),
        arcs.weights());
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isUndirected(ContractedCell contracted) {
    return contracted.inArcs() == contracted.outArcs();
  }

  private static ContractedCell concatenateSteps(
      List<ContractedCell> steps, int[] coreSources, int[] coreTargets, long[] coreWeights) {
    ContractedCell last = steps.getLast();
    Arcs inArcs = concatenateArcs(steps, ContractedCell::inArcs);
    return new ContractedCell(
        steps.stream().flatMapToInt(step -> Arrays.stream(step.order())).toArray(),
        inArcs,
        isUndirected(last) ? inArcs : concatenateArcs(steps, ContractedCell::outArcs),
        coreSources,
        coreTargets,
        coreWeights,
        last.wordCount());
  }

  private static Arcs concatenateArcs(
      List<ContractedCell> steps, Function<ContractedCell, Arcs> side) {
    int wordCount = steps.getFirst().wordCount();
    int[] starts = new int[1 + steps.stream().mapToInt(step -> step.order().length).sum()];
    int arcCount =
        steps.stream().mapToInt(step -> side.apply(step).starts()[step.order().length]).sum();
    Arcs all = new Arcs(starts, new int[arcCount], new long[arcCount * wordCount]);
    int rank = 0;
    for (ContractedCell step : steps) {
      Arcs arcs = side.apply(step);
      int offset = starts[rank];
      for (int index = 1; index <= step.order().length; index++) {
        starts[++rank] = offset + arcs.starts()[index];
      }
      int count = starts[rank] - offset;
      System.arraycopy(arcs.neighbors(), 0, all.neighbors(), offset, count);
      System.arraycopy(arcs.weights(), 0, all.weights(), offset * wordCount, count * wordCount);
    }
    return all;
  }
}
