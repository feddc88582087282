package io.deltaspan.engine.deltastepping.multisource.rows;

/**
 * Arcs in compressed sparse rows. The caller counts every arc, calls {@link #allocateArcs}, and
 * then adds the same arcs.
 */
public final class RowArcs {
  private static final int PREFETCHED_LINE_COUNT = 4;
  private static final int INTS_PER_LINE = 16;

  /** The first arc of row r is element r; until all arcs are added, the offsets are one later. */
  final int[] starts;

  /** Per arc: the target, and the weight's key, saturated at {@link Integer#MAX_VALUE}. */
  int[] arcs = new int[0];

  /** The words of each weight; empty if every weight is one word that {@link #arcs} holds. */
  private long[] words = new long[0];

  private final int wordCount;
  private boolean hasWideWeights;

  public RowArcs(int rowCount, int wordCount) {
    starts = new int[rowCount + 2];
    this.wordCount = wordCount;
    hasWideWeights = wordCount > 1;
  }

  public void countArc(int row, long key) {
    starts[row + 2]++;
    hasWideWeights |= key > Integer.MAX_VALUE;
  }

  /** Returns the number of arcs. */
  public int allocateArcs() {
    for (int index = 1; index < starts.length; index++) {
      starts[index] = Math.addExact(starts[index], starts[index - 1]);
    }
    int arcCount = starts[starts.length - 1];
    arcs = new int[Math.multiplyExact(2, arcCount) + 1];
    words = new long[hasWideWeights ? Math.multiplyExact(arcCount, wordCount) : 0];
    return arcCount;
  }

  /** Returns the index of the added arc. */
  public int addArc(int row, int target, long[] weight) {
    int arc = starts[row + 1]++;
    arcs[2 * arc] = target;
    arcs[2 * arc + 1] = (int) Math.min(weight[0], Integer.MAX_VALUE);
    for (int word = 0; hasWideWeights && word < wordCount; word++) {
      words[arc * wordCount + word] = weight[word];
    }
    return arc;
  }

  public int getFirstArc(int row) {
    return starts[row];
  }

  public int countArcs(int fromRow, int toRow) {
    return starts[toRow] - starts[fromRow];
  }

  public int getTarget(int arc) {
    return arcs[2 * arc];
  }

  /** Loads the first arcs of a row into the cache, and returns a value that depends on them. */
  public int prefetchArcs(int row) {
    int end = 2 * starts[row + 1];
    int sum = 0;
    for (int line = 0; line < PREFETCHED_LINE_COUNT; line++) {
      sum += arcs[Math.min(2 * starts[row] + line * INTS_PER_LINE, end)];
    }
    return sum;
  }

  long getWeightWord(int arc, int word) {
    return hasWideWeights ? words[arc * wordCount + word] : arcs[2 * arc + 1];
  }

  public long getMemoryBytes() {
    return 4L * starts.length + 4L * arcs.length + 8L * words.length;
  }
}
