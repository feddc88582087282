package io.deltaspan.engine.mst;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Assigns consecutive indexes to 64-bit component labels. */
final class LabelTable {
  private final Long2IntOpenHashMap indexes;
  private final LongArrayList labels;

  LabelTable(int expectedCount) {
    indexes = new Long2IntOpenHashMap(expectedCount);
    indexes.defaultReturnValue(-1);
    labels = new LongArrayList(expectedCount);
  }

  /** Returns the index of {@code label}; a new label gets the next index. */
  int addLabel(long label) {
    int index = indexes.putIfAbsent(label, labels.size());
    return index >= 0 ? index : appendLabel(label);
  }

  /** Gives {@code label} the next index even if it has one; {@link #findIndex} ignores it. */
  int appendLabel(long label) {
    labels.add(label);
    return labels.size() - 1;
  }

  /** Returns the index of {@code label}, or -1. */
  int findIndex(long label) {
    return indexes.get(label);
  }

  long getLabel(int index) {
    return labels.getLong(index);
  }

  int getSize() {
    return labels.size();
  }
}
