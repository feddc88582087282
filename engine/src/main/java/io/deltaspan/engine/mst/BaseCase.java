package io.deltaspan.engine.mst;

import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Finishes a forest of few components in two all-reduces. The first numbers the components, so that
 * the second needs no hash table. Its reduction of two edge sets is the minimum spanning forest of
 * their union, so no operand has more edges than there are components.
 */
final class BaseCase {
  /** An operand is stored by columns, which the barrier packs; its rows ascend by the first two. */
  private static final int WEIGHT = 0;

  private static final int EDGE_ID = 1;
  private static final int SOURCE = 2;
  private static final int TARGET = 3;
  private static final int COLUMN_COUNT = 4;

  /** The ascending labels of all workers' components. */
  private final long[] labels;

  private final long[] forest;

  /** Collective: computes the forest of the remaining edges of all workers. */
  BaseCase(Exchange exchange, ResidualGraph graph) {
    graph.dropRedundantEdges(true);
    long[] localLabels = new long[graph.getComponentCount()];
    Arrays.setAll(localLabels, graph.getComponents()::getLabel);
    long[] sortedLabels = localLabels.clone();
    Arrays.sort(sortedLabels);
    labels = exchange.allReduce(sortedLabels, BaseCase::mergeLabels);
    int[] indexes = new int[localLabels.length];
    Arrays.setAll(indexes, component -> Arrays.binarySearch(labels, localLabels[component]));
    int edgeCount = graph.getEdgeCount();
    long[] edges = new long[COLUMN_COUNT * edgeCount];
    for (int edge = 0; edge < edgeCount; edge++) {
      edges[WEIGHT * edgeCount + edge] = graph.getWeight(edge);
      edges[EDGE_ID * edgeCount + edge] = graph.getEdgeId(edge);
      edges[SOURCE * edgeCount + edge] = indexes[graph.getComponent(2 * edge)];
      edges[TARGET * edgeCount + edge] = indexes[graph.getComponent(2 * edge + 1)];
    }
    int labelCount = labels.length;
    forest = exchange.allReduce(edges, (first, second) -> mergeForests(first, second, labelCount));
  }

  /** Marks the forest's edges that {@code graph} holds. Both are in the same order. */
  void markEdges(ResidualGraph graph, ForestMarks marks) {
    int row = 0;
    int edge = 0;
    while (row < countRows(forest) && edge < graph.getEdgeCount()) {
      long edgeId = getValue(forest, EDGE_ID, row);
      if (edgeId == graph.getEdgeId(edge)) {
        graph.markEdge(edge++, marks);
      } else if (EdgeRun.isLighter(
          getValue(forest, WEIGHT, row), edgeId, graph.getWeight(edge), graph.getEdgeId(edge))) {
        row++;
      } else {
        edge++;
      }
    }
  }

  /** Adds each component's merge into the root of its tree. */
  void recordMerges(MergedLabels merges) {
    DisjointSets sets = new DisjointSets(labels.length);
    for (int row = 0; row < countRows(forest); row++) {
      mergeEnds(sets, forest, row);
    }
    for (int component = 0; component < labels.length; component++) {
      merges.addMergeIfOwned(labels[component], labels[sets.findRoot(component)]);
    }
  }

  private static long[] mergeLabels(long[] first, long[] second) {
    LongArrayList union = new LongArrayList(first.length + second.length);
    int firstIndex = 0;
    int secondIndex = 0;
    while (firstIndex < first.length && secondIndex < second.length) {
      long label = Math.min(first[firstIndex], second[secondIndex]);
      union.add(label);
      firstIndex += first[firstIndex] == label ? 1 : 0;
      secondIndex += second[secondIndex] == label ? 1 : 0;
    }
    union.addElements(union.size(), first, firstIndex, first.length - firstIndex);
    union.addElements(union.size(), second, secondIndex, second.length - secondIndex);
    return union.toLongArray();
  }

  /** Kruskal's algorithm on the merge of two sorted forests. */
  private static long[] mergeForests(long[] first, long[] second, int labelCount) {
    DisjointSets sets = new DisjointSets(labelCount);
    // A row r of the first forest is kept as r, and one of the second as ~r.
    int[] keptRows = new int[countRows(first) + countRows(second)];
    int keptCount = 0;
    for (int firstRow = 0, secondRow = 0; firstRow + secondRow < keptRows.length; ) {
      boolean takesFirst = isFirstLighter(first, firstRow, second, secondRow);
      int row = takesFirst ? firstRow++ : secondRow++;
      if (mergeEnds(sets, takesFirst ? first : second, row)) {
        keptRows[keptCount++] = takesFirst ? row : ~row;
      }
    }
    long[] merged = new long[COLUMN_COUNT * keptCount];
    for (int index = 0; index < keptCount; index++) {
      int row = keptRows[index];
      copyRow(row >= 0 ? first : second, row >= 0 ? row : ~row, merged, index);
    }
    return merged;
  }

  /** A row past the end of its forest is the heaviest. */
  private static boolean isFirstLighter(long[] first, int firstRow, long[] second, int secondRow) {
    return secondRow == countRows(second)
        || (firstRow < countRows(first)
            && EdgeRun.isLighter(
                getValue(first, WEIGHT, firstRow),
                getValue(first, EDGE_ID, firstRow),
                getValue(second, WEIGHT, secondRow),
                getValue(second, EDGE_ID, secondRow)));
  }

  private static boolean mergeEnds(DisjointSets sets, long[] edges, int row) {
    return sets.mergeSets((int) getValue(edges, SOURCE, row), (int) getValue(edges, TARGET, row));
  }

  private static void copyRow(long[] source, int sourceRow, long[] target, int targetRow) {
    for (int column = 0; column < COLUMN_COUNT; column++) {
      target[column * countRows(target) + targetRow] = getValue(source, column, sourceRow);
    }
  }

  private static long getValue(long[] edges, int column, int row) {
    return edges[column * countRows(edges) + row];
  }

  private static int countRows(long[] edges) {
    return edges.length / COLUMN_COUNT;
  }
}
