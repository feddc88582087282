package io.deltaspan.engine.mst;

import java.util.Arrays;

/**
 * A direct-mapped cache from labels to integers. It removes nearly all repetitions of a giant
 * component's label, without the cache misses of a table of all labels.
 */
final class LabelCache {
  private static final int DEFAULT_SLOT_BITS = 12;

  private final long[] labels;
  private final int[] values;

  LabelCache() {
    this(DEFAULT_SLOT_BITS);
  }

  LabelCache(int slotBits) {
    labels = new long[1 << slotBits];
    values = new int[labels.length];
  }

  void clear() {
    Arrays.fill(labels, -1);
  }

  /** Returns the cached value of {@code label}, which becomes {@code value} if there was none. */
  int putIfAbsent(long label, int value) {
    int slot = findSlot(label);
    long difference = labels[slot] ^ label;
    int missMask = (int) ((difference | -difference) >> 63);
    int cached = (values[slot] & ~missMask) | (value & missMask);
    labels[slot] = label;
    values[slot] = cached;
    return cached;
  }

  /** Replaces the value of the label of the last {@link #putIfAbsent}. */
  void replaceValue(long label, int value) {
    values[findSlot(label)] = value;
  }

  private int findSlot(long label) {
    return (int) ((label * 0x9e3779b97f4a7c15L) >>> 44) & (labels.length - 1);
  }
}
