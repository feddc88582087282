package io.deltaspan.engine.hierarchy.customize;

import io.deltaspan.common.RadixSort;
import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.engine.hierarchy.customize.SubtreeCustomizer.Failure;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.index.FrontTree;
import io.deltaspan.format.index.PlannedSweep;
import io.deltaspan.format.index.SweepArcs;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.snapshot.CellLayout;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
    kept =
        new KeptArcs(
            directed ? 2 : 1, rowCount, (directed ? 3 : 7) * graph.sources().length / 2, rounded);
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
      kept.countPivotArcs(firstRow + fronts.outerCounts[roots[index]]);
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
            int head = getTopIndex(fronts.vertices[fronts.starts[root] + kept.getColumn(entry)]);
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

  /** Before {@link #extractTop}, counts the edges that the fronts have left. */
  int countTopEdges() {
    return topSources.size();
  }

  int countIncomingArcs() {
    return kept.pivotArcCounts[kept.sideCount - 1];
  }

  private int getTopIndex(int planIndex) {
    return numbering.topIndexes()[numbering.localIndexes()[planIndex]];
  }

  /**
   * Returns the sweep of the whole graph, with the local indexes for which the fronts were planned.
   *
   * @param top the sweep of {@link #extractTop}
   */
  public PlannedSweep compileSweep(SweepProgram top) {
    int[] topPlanIndexes =
        RadixSort.permute(
            numbering.planIndexes(),
            RadixSort.permute(numbering.topVertices(), top.localIndexes()));
    List<SweepArcs> sides = new ArrayList<>();
    for (int side = kept.sideCount - 1; side >= 0; side--) {
      sides.add(PlannedSweepCompiler.collectArcs(fronts, kept, side, top, arithmetic));
    }
    return new PlannedSweep(top.ownedCoreCount(), fronts, topPlanIndexes, sides);
  }
}
