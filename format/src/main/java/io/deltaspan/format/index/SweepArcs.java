package io.deltaspan.format.index;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;

/**
 * The arcs between each position of a {@link SweepProgram} and earlier positions or mirrors, in
 * compressed sparse rows.
 */
public final class SweepArcs {
  /** The value at which {@link #arcs} clamps a weight. */
  static final int MAX_NARROW_WEIGHT = (1 << 30) - 1;

  /** The index of each position's first arc, then the arc count. */
  public final int[] starts;

  /** Per arc: the slot of its other endpoint, and its clamped weight. */
  public final int[] arcs;

  public final long maxWeight;

  /** The exact weights, or an empty array if none is clamped. */
  private final long[] wideWeights;

  public SweepArcs(int[] starts, int[] slots, long[] weights) {
    this.starts = starts;
    arcs = new int[Math.multiplyExact(2, slots.length)];
    long largestWeight = 0;
    for (int arc = 0; arc < slots.length; arc++) {
      arcs[2 * arc] = slots[arc];
      arcs[2 * arc + 1] = (int) Math.min(weights[arc], MAX_NARROW_WEIGHT);
      largestWeight = Math.max(largestWeight, weights[arc]);
    }
    maxWeight = largestWeight;
    wideWeights = maxWeight > MAX_NARROW_WEIGHT ? weights : new long[0];
  }

  public int getArcCount() {
    return arcs.length / 2;
  }

  public int getSlot(int arc) {
    return arcs[2 * arc];
  }

  public long getWeight(int arc) {
    return wideWeights.length == 0 ? arcs[2 * arc + 1] : wideWeights[arc];
  }

  long getMemoryBytes() {
    return 4L * starts.length + 4L * arcs.length + 8L * wideWeights.length;
  }

  void write(ByteWriter output) {
    output.putPackedColumn(starts.length, row -> row == 0 ? 0 : starts[row] - starts[row - 1]);
    output.putPackedColumn(getArcCount(), this::getSlot);
    output.putPackedColumn(getArcCount(), this::getWeight);
  }

  static SweepArcs read(ByteReader input) {
    int[] starts = input.getPackedInts();
    for (int row = 1; row < starts.length; row++) {
      starts[row] += starts[row - 1];
    }
    return new SweepArcs(starts, input.getPackedInts(), input.getPackedLongs());
  }
}
