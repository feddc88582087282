package io.deltaspan.engine.mst;

import io.deltaspan.transport.Exchange;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;

/**
 * Finishes a forest of few components in one all-reduce. The reduction of two edge sets is the
 * minimum spanning forest of their union, so no operand has more edges than there are components.
 */
final class BaseCase {
  private BaseCase() {}

  /**
   * Collective: marks the forest edges among the remaining edges of {@code graph}, and returns
   * those of all workers.
   */
  static EdgeRun finishForest(Exchange exchange, ResidualGraph graph, ForestMarks marks) {
    graph.dropRedundantEdges(true);
    EdgeRun forest =
        new EdgeRun(exchange.allReduce(graph.toRun().toRows(), BaseCase::mergeForests));
    LongOpenHashSet forestEdgeIds = new LongOpenHashSet(forest.getEdgeCount());
    for (int edge = 0; edge < forest.getEdgeCount(); edge++) {
      forestEdgeIds.add(forest.getEdgeId(edge));
    }
    for (int edge = 0; edge < graph.getEdgeCount(); edge++) {
      if (forestEdgeIds.contains(graph.getEdgeId(edge))) {
        graph.markEdge(edge, marks);
      }
    }
    return forest;
  }

  private static long[] mergeForests(long[] first, long[] second) {
    ResidualGraph union = new ResidualGraph(new EdgeRun(first).mergeWith(new EdgeRun(second)));
    union.dropRedundantEdges(true);
    return union.toRun().toRows();
  }
}
