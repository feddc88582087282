package io.deltaspan.engine.hierarchy.build;

import io.deltaspan.common.Futures;
import io.deltaspan.common.RadixSort;
import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.format.snapshot.CellLayout;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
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
   */
  static ContractedCell contractCell(
      CoreCell graph,
      BitSet blockedVertices,
      int[] pieces,
      BiFunction<CoreCell, BitSet, ContractedCell> contractor,
      Executor idleThreads) {
    ParallelContractor parallel =
        new ParallelContractor(graph, blockedVertices, pieces, contractor);
    if (!blockedVertices.isEmpty()) {
      parallel.growPieces();
    }
    parallel.separatePieces();
    List<FutureTask<ContractedCell>> tasks =
        IntStream.rangeClosed(0, Arrays.stream(pieces).max().orElse(NO_PIECE))
            .mapToObj(piece -> new FutureTask<>(() -> parallel.contractPiece(piece)))
            .toList();
    tasks.stream().skip(1).forEach(idleThreads::execute);
    tasks.forEach(FutureTask::run);
    List<ContractedCell> steps = new ArrayList<>(tasks.stream().map(Futures::awaitResult).toList());
    steps.add(parallel.contractRest(steps));
    return concatenateSteps(steps);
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
    Edges edges = new Edges(vertices.toIntArray());
    edges.addOwnEdges(1 << piece);
    return edges.contractEdges(pieceLayout, blocked);
  }

  private ContractedCell contractRest(List<ContractedCell> contractedPieces) {
    BitSet remaining = new BitSet();
    remaining.set(0, layout.getLocalCount());
    contractedPieces.forEach(piece -> Arrays.stream(piece.order()).forEach(remaining::clear));
    int[] vertices = remaining.stream().toArray();
    Edges edges = new Edges(vertices);
    edges.addOwnEdges(0);
    for (ContractedCell piece : contractedPieces) {
      for (int edge = 0; edge < piece.coreSources().length; edge++) {
        edges.addEdge(piece.coreSources(), piece.coreTargets(), piece.coreWeights(), edge);
      }
    }
    BitSet blocked = new BitSet();
    for (int index = 0; index < vertices.length && vertices[index] < layout.firstHub(); index++) {
      int vertex = vertices[index];
      boolean isUntouched = masks[vertex] == 0 && blockedVertices.get(vertex);
      blocked.set(index, vertex < layout.boundaryCount() || isUntouched);
    }
    int contractedCount = layout.getLocalCount() - vertices.length;
    return edges.contractEdges(
        new CellLayout(
            layout.cellIndex(),
            layout.boundaryCount(),
            layout.firstHub() - contractedCount,
            layout.ownedCount() - contractedCount,
            layout.hubIndexes(),
            layout.ghostAddresses()),
        blocked);
  }

  /** The edges of a subgraph, which numbers {@code vertices} consecutively. */
  private final class Edges {
    private final int[] vertices;
    private final int[] indexes = new int[layout.getLocalCount()];
    private final IntArrayList sources = new IntArrayList();
    private final IntArrayList targets = new IntArrayList();
    private final LongArrayList weights = new LongArrayList();

    Edges(int[] vertices) {
      this.vertices = vertices;
      for (int index = 0; index < vertices.length; index++) {
        indexes[vertices[index]] = index;
      }
    }

    /** Adds the graph's edges in the piece of {@code mask} or, if that is 0, in none. */
    void addOwnEdges(int mask) {
      for (int edge = 0; edge < graph.sources().length; edge++) {
        int common = masks[graph.sources()[edge]] & masks[graph.targets()[edge]];
        if (mask == 0 ? common == 0 : (common & mask) != 0) {
          addEdge(graph.sources(), graph.targets(), graph.weights(), edge);
        }
      }
    }

    void addEdge(int[] allSources, int[] allTargets, long[] allWeights, int edge) {
      sources.add(indexes[allSources[edge]]);
      targets.add(indexes[allTargets[edge]]);
      for (int word = 0; word < graph.wordCount(); word++) {
        weights.add(allWeights[edge * graph.wordCount() + word]);
      }
    }

    /** Returns the contracted subgraph in the local indexes of the whole. */
    ContractedCell contractEdges(CellLayout subLayout, BitSet blocked) {
      ContractedCell own =
          contractor.apply(
              new CoreCell(
                  subLayout,
                  sources.toIntArray(),
                  targets.toIntArray(),
                  weights.toLongArray(),
                  graph.wordCount()),
              blocked);
      Arcs inArcs = restoreIndexes(own.inArcs());
      return new ContractedCell(
          RadixSort.permute(vertices, own.order()),
          inArcs,
          isUndirected(own) ? inArcs : restoreIndexes(own.outArcs()),
          RadixSort.permute(vertices, own.coreSources()),
          RadixSort.permute(vertices, own.coreTargets()),
          own.coreWeights(),
          own.wordCount());
    }

    private Arcs restoreIndexes(Arcs arcs) {
      return new Arcs(arcs.starts(), RadixSort.permute(vertices, arcs.neighbors()), arcs.weights());
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isUndirected(ContractedCell contracted) {
    return contracted.inArcs() == contracted.outArcs();
  }

  private static ContractedCell concatenateSteps(List<ContractedCell> steps) {
    ContractedCell last = steps.getLast();
    Arcs inArcs = concatenateArcs(steps, ContractedCell::inArcs);
    return new ContractedCell(
        steps.stream().flatMapToInt(step -> Arrays.stream(step.order())).toArray(),
        inArcs,
        isUndirected(last) ? inArcs : concatenateArcs(steps, ContractedCell::outArcs),
        last.coreSources(),
        last.coreTargets(),
        last.coreWeights(),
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
