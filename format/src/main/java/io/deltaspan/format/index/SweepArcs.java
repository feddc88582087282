package io.deltaspan.format.index;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The arcs between each position of a {@link SweepProgram} and earlier positions or mirrors, in
 * compressed sparse rows.
 */
public final class SweepArcs {
  /** The value at which {@link #arcs} clamps a weight. */
  public static final int MAX_NARROW_WEIGHT = (1 << 30) - 1;

  /** The index of each position's first arc, then the arc count. */
  public final int[] starts;

  /** Per arc: the slot of its other endpoint, and its clamped weight. */
  public final int[] arcs;

  /** The largest weight or, with several words, the largest key. */
  public final long maxWeight;

  /** The words of a weight, as in {@link io.deltaspan.format.DistanceLayout}. */
  public final int wordCount;

  /** The exact weights, or an empty array if {@link #arcs} holds them all. */
  private final long[] wideWeights;

  private volatile int @Nullable [] minMirrorWeights;

  public SweepArcs(int[] starts, int[] slots, long[] weights) {
    this(starts, slots, weights, 1);
  }

  public SweepArcs(int[] starts, int[] slots, long[] weightWords, int wordCount) {
    this.starts = starts;
    this.wordCount = wordCount;
    arcs = new int[Math.multiplyExact(2, slots.length)];
    long largestWeight = 0;
    for (int arc = 0; arc < slots.length; arc++) {
      long key = weightWords[arc * wordCount];
      setClampedArc(arc, slots[arc], key);
      largestWeight = Math.max(largestWeight, key);
    }
    maxWeight = largestWeight;
    wideWeights = needsWideWeights() ? weightWords : new long[0];
  }

  /** The caller sets every arc with {@link #setArc} before it shares them. */
  public SweepArcs(int[] starts, long maxWeight, int wordCount) {
    this.starts = starts;
    this.maxWeight = maxWeight;
    this.wordCount = wordCount;
    arcs = new int[Math.multiplyExact(2, starts[starts.length - 1])];
    wideWeights = new long[needsWideWeights() ? Math.multiplyExact(getArcCount(), wordCount) : 0];
  }

  private boolean needsWideWeights() {
    return maxWeight > MAX_NARROW_WEIGHT || wordCount > 1;
  }

  /** Gives {@code arc} the weight with the index {@code weightIndex} in {@code weightWords}. */
  public void setArc(int arc, int slot, long[] weightWords, int weightIndex) {
    setClampedArc(arc, slot, weightWords[weightIndex * wordCount]);
    for (int word = 0; word < wordCount && wideWeights.length > 0; word++) {
      wideWeights[arc * wordCount + word] = weightWords[weightIndex * wordCount + word];
    }
  }

  private void setClampedArc(int arc, int slot, long key) {
    arcs[2 * arc] = slot;
    arcs[2 * arc + 1] = (int) Math.min(key, MAX_NARROW_WEIGHT);
  }

  public int getArcCount() {
    return arcs.length / 2;
  }

  public int getSlot(int arc) {
    return arcs[2 * arc];
  }

  /** Returns the weight or, with several words, its key. */
  public long getWeight(int arc) {
    return wideWeights.length == 0 ? arcs[2 * arc + 1] : wideWeights[arc * wordCount];
  }

  /** Returns the words of all weights, not copied. Requires {@link #wordCount} above 1. */
  public long[] getWeightWords() {
    return wideWeights;
  }

  /**
   * Returns, for each mirror, the smallest clamped weight of its arcs, or {@code
   * Integer.MAX_VALUE}. The result is cached, since the mirrors' slots are the same in every call.
   */
  public int[] getMinWeights(int firstMirror, int endMirror) {
    int[] minima = minMirrorWeights;
    if (minima == null) {
      minima = new int[endMirror - firstMirror];
      Arrays.fill(minima, Integer.MAX_VALUE);
      for (int index = 0; index < arcs.length && minima.length > 0; index += 2) {
        int mirror = arcs[index] - firstMirror;
        if (Integer.compareUnsigned(mirror, minima.length) < 0) {
          minima[mirror] = Math.min(minima[mirror], arcs[index + 1]);
        }
      }
      minMirrorWeights = minima;
    }
    return minima;
  }

  void copyWeight(int arc, long[] output, int outputIndex) {
    output[outputIndex * wordCount] = getWeight(arc);
    for (int word = 1; word < wordCount; word++) {
      output[outputIndex * wordCount + word] = wideWeights[arc * wordCount + word];
    }
  }

  long getMemoryBytes() {
    return 4L * starts.length + 4L * arcs.length + 8L * wideWeights.length;
  }

  void write(ByteWriter output) {
    output.putPackedColumn(starts.length, row -> row == 0 ? 0 : starts[row] - starts[row - 1]);
    output.putPackedColumn(getArcCount(), this::getSlot);
    if (wideWeights.length == 0 && wordCount == 1) {
      output.putPackedColumn(getArcCount(), this::getWeight);
    } else {
      IndexSections.writeWeights(output, wideWeights, wordCount);
    }
  }

  static SweepArcs read(ByteReader input, int wordCount) {
    int[] starts = input.getPackedInts();
    for (int row = 1; row < starts.length; row++) {
      starts[row] += starts[row - 1];
    }
    return new SweepArcs(
        starts, input.getPackedInts(), IndexSections.readWeights(input, wordCount), wordCount);
  }
}
