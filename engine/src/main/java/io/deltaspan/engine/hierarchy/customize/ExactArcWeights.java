package io.deltaspan.engine.hierarchy.customize;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.index.FrontTree;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Computes the exact weights of arcs that were selected by rounded weights.
 *
 * <p>The selection has every arc that is a shortest path, and such an arc is an edge or the sum of
 * two others at a pivot that is eliminated earlier. So the elimination is repeated over the
 * selected arcs alone. Another arc gets the length of some path, or is dropped.
 */
final class ExactArcWeights {
  /** The triangles are listed without branches, and added in batches of about this many. */
  private static final int BATCH_LENGTH = 3 * 512;

  /** The sum of two keys below this does not saturate. */
  private static final long MAX_SMALL_KEY = 1L << 61;

  private final FrontTree fronts;
  private final PivotEdges edges;
  private final long[] edgeWeights;
  private final DistanceLayout arithmetic;
  private final KeptArcs kept;
  private final long[] sum;

  /** By plan index: 1 plus the entry that has it as its head in the last such row. */
  private final int[] entryOfHead;

  /** By plan index: the first entry that has it as its head, plus 1; 0 for none. */
  private final int[] firstLinks;

  /** By entry of the subtree: the next one with the same head, plus 1, and the start of its row. */
  private int[] links = new int[0];

  /** By entry of the subtree: the plan index of its column. */
  private int[] heads = new int[0];

  /** Triples of an arc and two arcs whose sum may be its weight. */
  private int[] triangles = new int[2 * BATCH_LENGTH];

  private int trianglesEnd;
  private int firstEntry;

  ExactArcWeights(
      FrontTree fronts,
      PivotEdges edges,
      long[] edgeWeights,
      DistanceLayout arithmetic,
      KeptArcs kept) {
    this.fronts = fronts;
    this.edges = edges;
    this.edgeWeights = edgeWeights;
    this.arithmetic = arithmetic;
    this.kept = kept;
    sum = new long[arithmetic.getWordCount()];
    entryOfHead = new int[fronts.localIndexes.length];
    firstLinks = new int[entryOfHead.length];
  }

  /** Sets {@link KeptArcs#exactWeights} for the last rows, which are those of this subtree. */
  void computeWeights(int root, int endFront) {
    int outerCount = fronts.outerCounts[root];
    int pivotCount = fronts.firstPivots[endFront] - fronts.firstPivots[root];
    int row = kept.rowCount;
    firstEntry = kept.starts[row - pivotCount - outerCount];
    int entryWords = kept.sideCount * sum.length;
    kept.exactWeights =
        LongArrays.ensureCapacity(
            kept.exactWeights, Math.multiplyExact(kept.codes.length, entryWords));
    Arrays.fill(
        kept.exactWeights, firstEntry * entryWords, kept.getEntryCount() * entryWords, UNREACHABLE);
    links = IntArrays.grow(links, 2 * (kept.getEntryCount() - firstEntry), 0);
    listHeads(root, endFront, row - fronts.firstPivots[endFront]);
    for (int pivot = fronts.firstPivots[endFront] - 1; pivot >= fronts.firstPivots[root]; pivot--) {
      listTriangles(--row, pivot, pivotCount + 2, true);
      addEdges(row, pivot);
    }
    for (int column = outerCount - 1; column >= 0; column--) {
      listTriangles(--row, fronts.vertices[fronts.starts[root] + column], pivotCount + 2, false);
    }
    addTriangles();
    for (int arc = firstEntry * kept.sideCount;
        arc < kept.getEntryCount() * kept.sideCount;
        arc++) {
      if (kept.exactWeights[arc * sum.length] == UNREACHABLE) {
        kept.codes[arc / kept.sideCount] &= ~(1 << arc % kept.sideCount);
      }
    }
  }

  /** The row of a pivot is its plan index plus {@code rowOffset}. */
  private void listHeads(int root, int endFront, int rowOffset) {
    heads = IntArrays.grow(heads, kept.getEntryCount() - firstEntry, 0);
    for (int front = root, entry = firstEntry; front < endFront; front++) {
      for (int end = kept.starts[fronts.firstPivots[front + 1] + rowOffset];
          entry != end;
          entry++) {
        heads[entry - firstEntry] = fronts.vertices[fronts.starts[front] + kept.getColumn(entry)];
      }
    }
  }

  private void addEdges(int row, int pivot) {
    for (int edge = edges.starts[pivot], end = edges.starts[pivot + 1]; edge != end; edge++) {
      int code = edges.entries[2 * edge];
      int entry = entryOfHead[code >> 1] - 1;
      if (entry >= kept.starts[row] && entry < kept.starts[row + 1]) {
        int arc = kept.sideCount * entry + (code & 1);
        arithmetic.lowerDistance(kept.exactWeights, arc, edgeWeights, edges.entries[2 * edge + 1]);
      }
    }
  }

  /** Lists the paths over one pivot that are within {@code margin} of an arc of {@code vertex}. */
  private void listTriangles(int row, int vertex, int margin, boolean isPivot) {
    int start = kept.starts[row];
    int end = kept.starts[row + 1];
    for (int entry = start; entry != end; entry++) {
      int head = heads[entry - firstEntry];
      entryOfHead[head] = entry + 1;
      if (isPivot && entry != start) {
        links[2 * (entry - firstEntry)] = firstLinks[head];
        links[2 * (entry - firstEntry) + 1] = start;
        firstLinks[head] = entry + 1;
      }
    }
    for (int link = firstLinks[vertex] - 1; link >= 0 && start != end; ) {
      int linkStart = links[2 * (link - firstEntry) + 1];
      if (trianglesEnd > BATCH_LENGTH) {
        addTriangles();
      }
      if (triangles.length < trianglesEnd + 6 * (link - linkStart)) {
        triangles = IntArrays.grow(triangles, trianglesEnd + 6 * (link - linkStart));
      }
      listPivotTriangles(start, end, linkStart, link, margin);
      link = links[2 * (link - firstEntry)] - 1;
    }
    firstLinks[vertex] = 0;
  }

  /** {@code link} joins a pivot and the row {@code [start, end)}. */
  private void listPivotTriangles(int start, int end, int linkStart, int link, int margin) {
    int[] weights = kept.weights;
    int[] output = triangles;
    int index = trianglesEnd;
    int lastSide = kept.sideCount - 1;
    int linkArc = link << lastSide;
    for (int other = linkStart; other != link; other++) {
      int entry = entryOfHead[heads[other - firstEntry]] - 1;
      int inRow = ((start - 1 - entry) & (entry - end)) >> 31;
      int arc = (entry & inRow) << lastSide;
      int otherArc = other << lastSide;
      output[index] = arc;
      output[index + 1] = linkArc + lastSide;
      output[index + 2] = otherArc;
      int excess = weights[linkArc + lastSide] + weights[otherArc] - weights[arc];
      index += 3 & inRow & ((excess - margin) >> 31);
      if (lastSide != 0) {
        output[index] = arc + 1;
        output[index + 1] = linkArc;
        output[index + 2] = otherArc + 1;
        excess = weights[linkArc] + weights[otherArc + 1] - weights[arc + 1];
        index += 3 & inRow & ((excess - margin) >> 31);
      }
    }
    trianglesEnd = index;
  }

  private void addTriangles() {
    long[] words = kept.exactWeights;
    for (int index = 0; index < trianglesEnd; index += 3) {
      int first = triangles[index + 1];
      int second = triangles[index + 2];
      if (sum.length == 2 && Math.max(words[2 * first], words[2 * second]) < MAX_SMALL_KEY) {
        long low = words[2 * first + 1] + words[2 * second + 1];
        long key = words[2 * first] + words[2 * second] + (low >>> DistanceLayout.WORD_BITS);
        lowerPair(words, triangles[index], key, low & DistanceLayout.WORD_MASK);
      } else if (words[first * sum.length] != UNREACHABLE
          && words[second * sum.length] != UNREACHABLE) {
        arithmetic.addDistances(words, first, words, second, sum, 0);
        arithmetic.lowerDistance(words, triangles[index], sum, 0);
      }
    }
    trianglesEnd = 0;
  }

  /** Two words are the usual exact sums, and take a third of the time of the general loops. */
  private static void lowerPair(long[] words, int arc, long key, long low) {
    if (key < words[2 * arc] || (key == words[2 * arc] && low < words[2 * arc + 1])) {
      words[2 * arc] = key;
      words[2 * arc + 1] = low;
    }
  }
}
