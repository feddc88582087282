package io.deltaspan.engine.hierarchy.customize;

import io.deltaspan.common.RadixSort;
import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.engine.hierarchy.build.Arcs;
import io.deltaspan.engine.hierarchy.build.ContractedCell;
import io.deltaspan.engine.hierarchy.customize.SubtreeCustomizer.Failure;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.snapshot.CellLayout;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Eliminates the pivots of a {@link FrontTree} from a graph, exactly and deterministically.
 *
 * <p>Fronts hold 32-bit integers. Weights of several words, and integers that saturate, are rounded
 * to select the arcs, and {@link ExactArcWeights} then adds them exactly.
 */
public final class CellCustomizer {
  private final CoreCell graph;
  private final FrontTree fronts;
  private final VertexNumbering numbering;
  private final PivotEdges edges;
  private final int[] roots;
  private final KeptArcs kept;
  private final boolean rounded;
  private final DistanceLayout arithmetic;
  private final int wordCount;

  private final IntArrayList topSources = new IntArrayList();
  private final IntArrayList topTargets = new IntArrayList();
  private final LongArrayList topWeights = new LongArrayList();

  private CellCustomizer(
      CoreCell graph,
      FrontTree fronts,
      VertexNumbering numbering,
      PivotEdges edges,
      DistanceLayout arithmetic,
      boolean directed,
      boolean rounded) {
    this.numbering = numbering;
    this.arithmetic = arithmetic;
    this.graph = graph;
    this.fronts = fronts;
    this.edges = edges;
    this.rounded = rounded;
    wordCount = graph.wordCount();
    roots = fronts.listRoots();
    int rowCount =
        fronts.getPivotCount()
            + Arrays.stream(roots, 0, roots.length - 1).map(root -> fronts.outerCounts[root]).sum();
    kept = new KeptArcs(directed ? 2 : 1, rowCount, 2 * graph.sources().length);
  }

  /**
   * Returns nothing if {@code fronts} were planned for other vertices or lack an entry for an edge,
   * if even rounded weights saturate, or if the top would get over {@code maxTopEdgeCount} edges.
   *
   * @param plannedIndexes maps the graph's local indexes to those for which the fronts were planned
   */
  public static Optional<CellCustomizer> customizeCell(
      CoreCell graph,
      IntUnaryOperator plannedIndexes,
      FrontTree fronts,
      DistanceLayout arithmetic,
      boolean directed,
      long maxTopEdgeCount,
      Runnable checkAborted) {
    VertexNumbering numbering =
        VertexNumbering.create(graph.layout(), plannedIndexes, fronts).orElse(null);
    if (numbering == null) {
      return Optional.empty();
    }
    PivotEdges edges = new PivotEdges(graph, fronts, numbering.planIndexes(), directed);
    for (boolean rounded = graph.wordCount() > 1; ; rounded = true) {
      CellCustomizer customizer =
          new CellCustomizer(graph, fronts, numbering, edges, arithmetic, directed, rounded);
      Failure failure = customizer.customizeRoots(maxTopEdgeCount, checkAborted);
      if (failure == null) {
        return Optional.of(customizer);
      }
      if (failure != Failure.SATURATED || rounded) {
        return Optional.empty();
      }
    }
  }

  private @Nullable Failure customizeRoots(long maxTopEdgeCount, Runnable checkAborted) {
    LaneWeights weights =
        rounded ? LaneWeights.roundWeights(graph, arithmetic) : LaneWeights.copyWeights(graph);
    SubtreeCustomizer subtrees = new SubtreeCustomizer(fronts, edges, weights, kept.sideCount);
    ExactArcWeights exact = new ExactArcWeights(fronts, edges, graph.weights(), arithmetic, kept);
    for (int index = 0; index + 1 < roots.length; index++) {
      checkAborted.run();
      int firstRow = kept.rowCount;
      Failure failure = subtrees.customizeSubtree(roots[index], roots[index + 1], kept);
      if (failure != null) {
        return failure;
      }
      if (rounded) {
        exact.computeWeights(roots[index], roots[index + 1]);
      }
      addTopEdges(roots[index], firstRow);
      // The first roots may use twice their share, and a fifth of the budget more.
      double share =
          (double) (fronts.firstPivots[roots[index + 1]] - fronts.topCount)
              / fronts.getPivotCount();
      if (topSources.size() > Math.min(1, 0.2 + 2 * share) * maxTopEdgeCount) {
        return Failure.DENSE_TOP;
      }
    }
    return null;
  }

  private void addTopEdges(int root, int firstRow) {
    for (int column = 0; column < fronts.outerCounts[root]; column++) {
      int vertex = getTopIndex(fronts.vertices[fronts.starts[root] + column]);
      for (int entry = kept.starts[firstRow + column];
          entry < kept.starts[firstRow + column + 1];
          entry++) {
        for (int side = 0; side < kept.sideCount; side++) {
          if (kept.getSideBit(entry, side) != 0) {
            int head = getTopIndex(kept.getHead(entry));
            topSources.add(side == 0 ? vertex : head);
            topTargets.add(side == 0 ? head : vertex);
            int arc = kept.sideCount * entry + side;
            if (rounded) {
              topWeights.addElements(
                  topWeights.size(), kept.exactWeights, arc * wordCount, wordCount);
            } else {
              topWeights.add(kept.weights[arc]);
            }
          }
        }
      }
    }
  }

  /**
   * Returns what remains, with its vertices in their old order and possibly parallel edges. Call it
   * once.
   */
  public CoreCell extractTop() {
    CellLayout layout = graph.layout();
    int pivotCount = fronts.getPivotCount();
    for (int edge : edges.topEdges) {
      topSources.add(numbering.topIndexes()[graph.sources()[edge]]);
      topTargets.add(numbering.topIndexes()[graph.targets()[edge]]);
      topWeights.addElements(topWeights.size(), graph.weights(), edge * wordCount, wordCount);
    }
    return new CoreCell(
        new CellLayout(
            layout.cellIndex(),
            layout.boundaryCount(),
            layout.firstHub() - pivotCount,
            layout.ownedCount() - pivotCount,
            layout.hubIndexes(),
            layout.ghostAddresses()),
        topSources.toIntArray(),
        topTargets.toIntArray(),
        topWeights.toLongArray(),
        wordCount);
  }

  private int getTopIndex(int planIndex) {
    return numbering.topIndexes()[numbering.localIndexes()[planIndex]];
  }

  /** Returns the contraction of the whole graph: the pivots, and then {@code top}. */
  public ContractedCell completeContraction(ContractedCell top) {
    int pivotCount = fronts.getPivotCount();
    int[] order = new int[pivotCount + top.order().length];
    for (int rank = 0; rank < order.length; rank++) {
      order[rank] =
          rank < pivotCount
              ? numbering.localIndexes()[fronts.localIndexes.length - 1 - rank]
              : numbering.topVertices()[top.order()[rank - pivotCount]];
    }
    Arcs outArcs = collectArcs(0, top.outArcs(), order.length);
    return new ContractedCell(
        order,
        kept.sideCount == 1 ? outArcs : collectArcs(1, top.inArcs(), order.length),
        outArcs,
        RadixSort.permute(numbering.topVertices(), top.coreSources()),
        RadixSort.permute(numbering.topVertices(), top.coreTargets()),
        top.coreWeights(),
        wordCount);
  }

  /** Returns one side of the pivots' rows, the last first, followed by {@code topArcs}. */
  private Arcs collectArcs(int side, Arcs topArcs, int rankCount) {
    int pivotCount = fronts.getPivotCount();
    int topArcCount = topArcs.starts()[rankCount - pivotCount];
    int[] starts = new int[rankCount + 1];
    // An arc that is not kept is written too, and then overwritten.
    int[] neighbors = new int[kept.getEntryCount() + topArcCount];
    long[] weights = new long[Math.multiplyExact(neighbors.length, wordCount)];
    int count = 0;
    for (int index = roots.length - 2, row = kept.rowCount, rank = 0; index >= 0; index--) {
      for (int endRank = fronts.localIndexes.length - fronts.firstPivots[roots[index]];
          rank < endRank;
          row--) {
        count = copyArcs(row - 1, side, neighbors, weights, count);
        starts[++rank] = count;
      }
      row -= fronts.outerCounts[roots[index]];
    }
    for (int rank = pivotCount; rank <= rankCount; rank++) {
      starts[rank] = count + topArcs.starts()[rank - pivotCount];
    }
    for (int arc = 0; arc < topArcCount; arc++) {
      neighbors[count + arc] = numbering.topVertices()[topArcs.neighbors()[arc]];
    }
    System.arraycopy(topArcs.weights(), 0, weights, count * wordCount, topArcCount * wordCount);
    return new Arcs(starts, neighbors, weights);
  }

  private int copyArcs(int row, int side, int[] neighbors, long[] weights, int count) {
    for (int entry = kept.starts[row], end = kept.starts[row + 1]; entry != end; entry++) {
      int arc = kept.sideCount * entry + side;
      neighbors[count] = numbering.localIndexes()[kept.getHead(entry)];
      if (rounded) {
        arithmetic.copyDistance(kept.exactWeights, arc, weights, count);
      } else {
        weights[count] = kept.weights[arc];
      }
      count += kept.getSideBit(entry, side);
    }
    return count;
  }
}
