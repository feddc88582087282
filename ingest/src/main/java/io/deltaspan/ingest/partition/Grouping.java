package io.deltaspan.ingest.partition;

import java.util.function.IntUnaryOperator;

/** Group {@code g} is {@code indexes[offsets[g]]} to {@code indexes[offsets[g + 1] - 1]}. */
record Grouping(int[] offsets, int[] indexes) {
  /** Groups {@code [0, count)} by a stable counting sort. */
  static Grouping groupIndexes(int count, int groupCount, IntUnaryOperator groupOfIndex) {
    int[] groups = new int[count];
    int[] offsets = new int[groupCount + 1];
    for (int index = 0; index < count; index++) {
      groups[index] = groupOfIndex.applyAsInt(index);
    }
    for (int group : groups) {
      offsets[group]++;
    }
    accumulateCounts(offsets);
    int[] indexes = new int[count];
    for (int index = count - 1; index >= 0; index--) {
      indexes[--offsets[groups[index]]] = index;
    }
    return new Grouping(offsets, indexes);
  }

  /** Replaces {@code counts} by their inclusive prefix sums. */
  static void accumulateCounts(int[] counts) {
    for (int index = 1; index < counts.length; index++) {
      counts[index] = Math.addExact(counts[index], counts[index - 1]);
    }
  }

  /** Returns, for each of {@code indexCount} indexes, the groups that contain it. */
  Grouping transpose(int indexCount) {
    int[] starts = new int[indexCount + 1];
    for (int index : indexes) {
      starts[index]++;
    }
    accumulateCounts(starts);
    int[] groups = new int[indexes.length];
    for (int group = getGroupCount() - 1; group >= 0; group--) {
      for (int position = offsets[group]; position < offsets[group + 1]; position++) {
        groups[--starts[indexes[position]]] = group;
      }
    }
    return new Grouping(starts, groups);
  }

  int getGroupCount() {
    return offsets.length - 1;
  }
}
