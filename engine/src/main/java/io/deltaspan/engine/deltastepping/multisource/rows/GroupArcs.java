package io.deltaspan.engine.deltastepping.multisource.rows;

/**
 * The <em>inner</em> arcs of a graph of rows, in compressed sparse rows. They join two rows of one
 * <em>group</em> of 64 consecutive rows, so a set of their rows is the bits of a long. The caller
 * counts every arc, calls {@link #allocateArcs}, and then adds the same arcs.
 */
public final class GroupArcs {
  public static final int GROUP_BITS = 6;
  public static final int GROUP_LENGTH = 1 << GROUP_BITS;

  /** An arc is one int, with its weight above the offset of its target in the group. */
  public static final int MAX_WEIGHT = -1 >>> GROUP_BITS;

  /** The first arc of row r is element r; until all arcs are added, the offsets are one later. */
  final int[] starts;

  int[] arcs = new int[0];

  /** The rows below this have no inner arcs, in either direction. */
  public final int firstRow;

  public GroupArcs(int firstRow, int rowCount) {
    this.firstRow = firstRow;
    starts = new int[rowCount + 2];
  }

  /** Returns whether an arc between two rows of one worker is an inner one. */
  public boolean isInnerArc(int row, int targetRow, long weight) {
    return (row ^ targetRow) < GROUP_LENGTH
        && Math.min(row, targetRow) >= firstRow
        && weight <= MAX_WEIGHT;
  }

  public void countArc(int row) {
    starts[row + 2]++;
  }

  public void allocateArcs() {
    for (int index = 1; index < starts.length; index++) {
      starts[index] = Math.addExact(starts[index], starts[index - 1]);
    }
    arcs = new int[starts[starts.length - 1]];
  }

  public void addArc(int row, int targetRow, long weight) {
    arcs[starts[row + 1]++] = (int) weight << GROUP_BITS | (targetRow & (GROUP_LENGTH - 1));
  }

  public int countArcs(int fromRow, int toRow) {
    return starts[toRow] - starts[fromRow];
  }

  public long getMemoryBytes() {
    return (long) Integer.BYTES * starts.length + (long) Integer.BYTES * arcs.length;
  }
}
