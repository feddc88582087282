package io.deltaspan.engine.deltastepping.multisource.rows;

/**
 * Arcs that wait for {@link RowStore#relaxColumn}, and the rows that they have improved in one
 * column. The kernels run over this flat list, so they have no branch per row and their cache
 * misses overlap.
 */
public final class RelaxationList {
  /** The rows of this many arcs stay in the first-level cache between the kernels. */
  public static final int CAPACITY = 256;

  /** The elements that a vector may access beyond the last arc. */
  public static final int SLACK = 16;

  /** Per arc: the row that it leaves, and {@link #packArc}. */
  public final int[] tails = new int[CAPACITY + SLACK];

  public final long[] arcs = new long[CAPACITY + SLACK];

  /** The words of each arc's weight. Only stores of 64-bit lanes read them. */
  public final long[] words;

  /** Per improvement: the row, its improved lanes, and the smallest priority among those. */
  public final int[] heads = new int[CAPACITY];

  public final long[] lanes = new long[CAPACITY];
  public final long[] priorities = new long[CAPACITY];

  public int size;

  public RelaxationList(int wordCount) {
    words = new long[CAPACITY * wordCount];
  }

  /** Returns the weight's key, saturated at {@link Integer#MAX_VALUE}, above the target row. */
  public static long packArc(int target, long key) {
    return Math.min(key, Integer.MAX_VALUE) << Integer.SIZE | target;
  }

  /**
   * Sets improvement {@code count}, and returns the next count, which skips it if no lane improved.
   */
  int addImprovement(int count, int head, long improvedLanes) {
    heads[count] = head;
    lanes[count] = improvedLanes;
    return count + (int) ((improvedLanes | -improvedLanes) >>> 63);
  }

  /**
   * Loads the pair of each of {@code count} improved rows into the cache, and returns a value that
   * depends on them.
   */
  public long prefetchPairs(long[] pairs, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += pairs[2 * heads[index]];
    }
    return sum;
  }

  /**
   * Keeps those of {@code count} improvements whose row is below {@code rowLimit}, and counts them.
   */
  public int keepRowsBelow(int rowLimit, int count) {
    int keptCount = 0;
    for (int index = 0; index < count; index++) {
      int head = heads[index];
      heads[keptCount] = head;
      lanes[keptCount] = lanes[index];
      keptCount += (head - rowLimit) >>> 31;
    }
    return keptCount;
  }
}
