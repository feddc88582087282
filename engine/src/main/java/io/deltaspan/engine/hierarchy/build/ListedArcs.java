package io.deltaspan.engine.hierarchy.build;

/**
 * The arcs of one direction between the rows of a new {@link Region}, in a flat list of
 * <em>quads</em>: four arcs of one row, padded with loops. No loop over that list has a branch that
 * depends on a degree.
 */
final class ListedArcs {
  static final int QUAD_SIZE = 4;
  static final int MAX_COUNT = Region.MAX_SIZE * Region.MAX_SIZE + QUAD_SIZE;

  /** Per arc, the row whose list had it, shifted by 8 bits, and the row of the neighbor. */
  final int[] ends = new int[MAX_COUNT];

  final long[] weights = new long[MAX_COUNT];
  int count;

  /**
   * Moves all arcs of {@code row} from its list to this one, and gives each neighbor without a row
   * the next one from {@code rowCount}. Returns the new number of rows.
   */
  int loadInnerRow(ArcLists lists, int row, int[] vertices, int[] rowOfVertex, int rowCount) {
    int start = lists.starts[vertices[row]];
    int size = lists.sizes[vertices[row]];
    lists.sizes[vertices[row]] = 0;
    int[] neighbors = lists.neighbors;
    int first = count;
    int nextRow = rowCount;
    for (int index = 0; index != size; index++) {
      // Without a branch, since a third of the neighbors are absent.
      int neighbor = neighbors[start + index];
      int oldColumn = rowOfVertex[neighbor];
      int column = oldColumn + ((nextRow + 1) & (oldColumn >> 31));
      vertices[nextRow] = neighbor;
      rowOfVertex[neighbor] = column;
      nextRow += oldColumn >>> 31;
      ends[first + index] = row << 8 | column;
      weights[first + index] = lists.weights[start + index];
    }
    finishRow(row, first + size);
    return nextRow;
  }

  /** Moves the arcs of {@code vertex} that end inside the region from its list to this one. */
  void loadRimRow(ArcLists lists, int row, int vertex, int[] rowOfVertex) {
    int[] neighbors = lists.neighbors;
    long[] listWeights = lists.weights;
    int start = lists.starts[vertex];
    int keptEnd = start;
    int end = count;
    for (int arc = start, listEnd = start + lists.sizes[vertex]; arc != listEnd; arc++) {
      int neighbor = neighbors[arc];
      long weight = listWeights[arc];
      int column = rowOfVertex[neighbor];
      ends[end] = row << 8 | column;
      weights[end] = weight;
      end += ~column >>> 31;
      neighbors[keptEnd] = neighbor;
      listWeights[keptEnd] = weight;
      keptEnd += column >>> 31;
    }
    lists.sizes[vertex] = keptEnd - start;
    finishRow(row, end);
  }

  /** Pads the arcs of {@code row}, which end at {@code end}, to whole quads. */
  void finishRow(int row, int end) {
    int loop = row << 8 | row;
    ends[end + 2] = loop;
    ends[end + 1] = loop;
    ends[end] = loop;
    count = (end + QUAD_SIZE - 1) & -QUAD_SIZE;
  }
}
