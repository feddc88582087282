package io.deltaspan.engine.index.contraction;

import io.deltaspan.graph.Cell;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Contracts the interior of one cell: removes its vertices one by one, and adds a shortcut for each
 * path through the removed vertex for which a bounded search finds no witness, that is, no other
 * path that is as short. Distances between the remaining vertices never change.
 */
public final class CellContractor {
  private static final int BLOCKED = Integer.MAX_VALUE;
  private static final int ABORT_CHECK_INTERVAL = 256;

  private final RemainingGraph graph;
  private final ContractionOptions options;
  private final Runnable checkAborted;
  private final ArcPruner pruner;
  private final ShortcutFinder finder;
  private final IntArrayList order = new IntArrayList();
  private final ArcRecorder inRecorder = new ArcRecorder();
  private final ArcRecorder outRecorder = new ArcRecorder();
  private final int[] priorities;
  private final int[] candidates;
  private int candidateCount;

  private CellContractor(
      Cell cell, boolean directed, ContractionOptions options, Runnable checkAborted) {
    this.options = options;
    this.checkAborted = checkAborted;
    graph = new RemainingGraph(cell, directed);
    LocalSearch search = new LocalSearch(graph.vertexCount);
    pruner = new ArcPruner(graph, search);
    finder = new ShortcutFinder(graph, search);
    priorities = new int[graph.vertexCount];
    candidates =
        IntStream.range(cell.layout().boundaryCount(), graph.vertexCount)
            .filter(vertex -> !graph.terminal[vertex])
            .toArray();
    candidateCount = candidates.length;
  }

  /**
   * Contracts {@code cell}, whose weights must be fixed point. The result is deterministic.
   *
   * @param checkAborted called regularly; it ends the contraction by throwing
   */
  public static ContractedCell contractCell(
      Cell cell, boolean directed, ContractionOptions options, Runnable checkAborted) {
    CellContractor contractor = new CellContractor(cell, directed, options, checkAborted);
    contractor.contractInterior();
    return contractor.buildResult();
  }

  private void contractInterior() {
    int prunedAtCount = Integer.MAX_VALUE;
    int threshold = 0;
    while (candidateCount > 0) {
      int remainingCount = graph.vertexCount - order.size();
      int settleLimit = Math.min(options.settleLimit(), 2 * graph.vertexCount / remainingCount);
      if (remainingCount < prunedAtCount / 2) {
        pruneGraph(settleLimit);
        prunedAtCount = remainingCount;
      }
      runPass(threshold, settleLimit);
      int[] open =
          IntStream.range(0, candidateCount)
              .map(index -> priorities[candidates[index]])
              .filter(priority -> priority != BLOCKED)
              .sorted()
              .toArray();
      if (open.length == 0) {
        break;
      }
      threshold = Math.max(threshold + 1, open[open.length / 4]);
    }
    pruneGraph(options.settleLimit());
  }

  private void pruneGraph(int settleLimit) {
    pruner.pruneTerminalArcs(graph.vertexCount - order.size());
    for (int vertex = 0; vertex < graph.vertexCount; vertex++) {
      if (vertex % ABORT_CHECK_INTERVAL == 0) {
        checkAborted.run();
      }
      if (graph.countEdges(vertex) > 1) {
        pruner.pruneArcs(vertex, 4 * settleLimit);
      }
    }
  }

  private void runPass(int threshold, int settleLimit) {
    int keptCount = 0;
    for (int index = 0; index < candidateCount; index++) {
      if (index % ABORT_CHECK_INTERVAL == 0) {
        checkAborted.run();
      }
      int vertex = candidates[index];
      if (priorities[vertex] <= threshold) {
        priorities[vertex] = computePriority(vertex, settleLimit);
      }
      if (priorities[vertex] <= threshold) {
        contractVertex(vertex);
      } else {
        candidates[keptCount++] = vertex;
      }
    }
    candidateCount = keptCount;
  }

  private int computePriority(int vertex, int settleLimit) {
    if (Math.max(graph.inArcs.sizes[vertex], graph.outArcs.sizes[vertex]) > options.maxDegree()) {
      return BLOCKED;
    }
    pruner.pruneArcs(vertex, 4 * settleLimit);
    int newCount = finder.findShortcuts(vertex, settleLimit);
    return newCount - graph.countEdges(vertex) > options.maxEdgeGrowth() ? BLOCKED : newCount;
  }

  private void contractVertex(int vertex) {
    order.add(vertex);
    detachArcs(graph.inArcs, vertex, inRecorder);
    if (graph.directed) {
      detachArcs(graph.outArcs, vertex, outRecorder);
    }
    EdgeList shortcuts = finder.shortcuts;
    for (int index = 0; index < shortcuts.size; index++) {
      graph.putEdge(shortcuts.sources[index], shortcuts.targets[index], shortcuts.weights[index]);
    }
  }

  private void detachArcs(ArcLists lists, int vertex, ArcRecorder recorder) {
    recorder.recordArcs(lists, vertex);
    for (int arc = lists.starts[vertex], end = arc + lists.sizes[vertex]; arc < end; arc++) {
      if (priorities[lists.neighbors[arc]] == BLOCKED) {
        priorities[lists.neighbors[arc]] = 0;
      }
    }
    graph.removeArcs(lists, vertex);
  }

  private ContractedCell buildResult() {
    EdgeList core = graph.drainEdges();
    int[] byWeight = IntStream.range(0, core.size).toArray();
    LongArrays.radixSortIndirect(byWeight, core.weights, 0, core.size, true);
    Arcs inArcs = inRecorder.toArcs();
    return new ContractedCell(
        order.toIntArray(),
        inArcs,
        graph.directed ? outRecorder.toArcs() : inArcs,
        Arrays.stream(byWeight).map(edge -> core.sources[edge]).toArray(),
        Arrays.stream(byWeight).map(edge -> core.targets[edge]).toArray(),
        Arrays.stream(byWeight).mapToLong(edge -> core.weights[edge]).toArray());
  }
}
