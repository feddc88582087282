package io.deltaspan.format.index;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.PatchedColumn;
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
      arcs[2 * arc] = slots[arc];
      arcs[2 * arc + 1] = clampWeight(key);
      largestWeight = Math.max(largestWeight, key);
    }
    maxWeight = largestWeight;
    wideWeights = isWide(maxWeight, wordCount) ? weightWords : new long[0];
  }

  /** Takes over the arrays. {@code wideWeights} is empty unless {@link #isWide} holds. */
  public SweepArcs(int[] starts, int[] arcs, long[] wideWeights, long maxWeight, int wordCount) {
    this.starts = starts;
    this.arcs = arcs;
    this.wideWeights = wideWeights;
    this.maxWeight = maxWeight;
    this.wordCount = wordCount;
  }

  /** Returns whether {@link #arcs} cannot hold the weights exactly. */
  public static boolean isWide(long maxWeight, int wordCount) {
    return maxWeight > MAX_NARROW_WEIGHT || wordCount > 1;
  }

  public static int clampWeight(long key) {
    return (int) Math.min(key, MAX_NARROW_WEIGHT);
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

  public void copyWeight(int arc, long[] output, int outputIndex) {
    output[outputIndex * wordCount] = getWeight(arc);
    for (int word = 1; word < wordCount; word++) {
      output[outputIndex * wordCount + word] = wideWeights[arc * wordCount + word];
    }
  }

  long getMemoryBytes() {
    return 4L * starts.length + 4L * arcs.length + 8L * wideWeights.length;
  }

  /** {@code hasSlots} is false if the arcs name columns, as in a {@link PlannedSweep}. */
  void write(ByteWriter output, boolean hasSlots) {
    int arcCount = getArcCount();
    output.putVarLong(maxWeight);
    PatchedColumn.writeBlocks(
        output,
        starts.length - 1,
        (block, start, length) -> {
          for (int index = 0; index < length; index++) {
            block[index] = (long) starts[start + index + 1] - starts[start + index];
          }
        });
    if (hasSlots) {
      SlotColumn.write(output, arcs);
    } else {
      writeArcField(output, 0);
    }
    if (!isWide(maxWeight, wordCount)) {
      writeArcField(output, 1);
      return;
    }
    for (int word = 0; word < wordCount; word++) {
      long usedBits = Long.MIN_VALUE;
      for (int index = word; index < wideWeights.length; index += wordCount) {
        usedBits |= wideWeights[index];
      }
      int shift = Long.numberOfTrailingZeros(usedBits);
      int offset = word;
      PatchedColumn.writeBlocks(
          output.putByte(shift),
          arcCount,
          (block, start, length) -> {
            for (int index = 0; index < length; index++) {
              block[index] = wideWeights[(start + index) * wordCount + offset] >>> shift;
            }
          });
    }
  }

  private void writeArcField(ByteWriter output, int field) {
    PatchedColumn.writeBlocks(
        output,
        getArcCount(),
        (block, start, length) -> {
          for (int index = 0; index < length; index++) {
            block[index] = arcs[2 * (start + index) + field];
          }
        });
  }

  static SweepArcs read(ByteReader input, int positionCount, int wordCount, boolean hasSlots) {
    long maxWeight = input.getVarLong();
    int[] starts = new int[positionCount + 1];
    PatchedColumn.readBlocks(
        input,
        (block, start, length) -> {
          for (int index = 0, end = starts[start]; index < length; index++) {
            end += (int) block[index];
            starts[start + index + 1] = end;
          }
        });
    int arcCount = starts[positionCount];
    int[] arcs = new int[Math.multiplyExact(2, arcCount)];
    if (hasSlots) {
      SlotColumn.read(input, arcs);
    } else {
      readArcField(input, arcs, 0);
    }
    if (!isWide(maxWeight, wordCount)) {
      readArcField(input, arcs, 1);
      return new SweepArcs(starts, arcs, new long[0], maxWeight, wordCount);
    }
    long[] words = new long[Math.multiplyExact(arcCount, wordCount)];
    for (int word = 0; word < wordCount; word++) {
      int shift = input.getByte();
      int offset = word;
      PatchedColumn.readBlocks(
          input,
          (block, start, length) -> {
            for (int index = 0; index < length; index++) {
              words[(start + index) * wordCount + offset] = block[index] << shift;
            }
            for (int index = 0; offset == 0 && index < length; index++) {
              arcs[2 * (start + index) + 1] = clampWeight(block[index] << shift);
            }
          });
    }
    return new SweepArcs(starts, arcs, words, maxWeight, wordCount);
  }

  private static void readArcField(ByteReader input, int[] arcs, int field) {
    PatchedColumn.readBlocks(
        input,
        (block, start, length) -> {
          for (int index = 0; index < length; index++) {
            arcs[2 * (start + index) + field] = (int) block[index];
          }
        });
  }
}
