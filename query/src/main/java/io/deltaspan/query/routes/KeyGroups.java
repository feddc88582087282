package io.deltaspan.query.routes;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * The indexes of an array of small keys, in a stable order by key.
 *
 * @param starts the first position of each key in {@code order}, then the length of that
 */
public record KeyGroups(int[] order, int[] starts) {
  public static KeyGroups groupByKey(int[] keys) {
    int[] starts = new int[Arrays.stream(keys).max().orElse(-1) + 2];
    for (int key : keys) {
      starts[key + 1]++;
    }
    for (int key = 1; key < starts.length; key++) {
      starts[key] += starts[key - 1];
    }
    int[] nextPositions = starts.clone();
    int[] order = new int[keys.length];
    for (int index = 0; index < keys.length; index++) {
      order[nextPositions[keys[index]]++] = index;
    }
    return new KeyGroups(order, starts);
  }

  /** Returns the keys that occur, ascending. */
  public int[] listKeys() {
    IntArrayList keys = new IntArrayList();
    for (int key = 0; key + 1 < starts.length; key++) {
      if (starts[key] < starts[key + 1]) {
        keys.add(key);
      }
    }
    return keys.toIntArray();
  }

  public int[] listIndexes(int key) {
    return Arrays.copyOfRange(order, starts[key], starts[key + 1]);
  }

  public static int[] selectInts(int[] values, int[] indexes) {
    int[] selected = new int[indexes.length];
    for (int index = 0; index < indexes.length; index++) {
      selected[index] = values[indexes[index]];
    }
    return selected;
  }

  public static long[] selectLongs(long[] values, int[] indexes) {
    long[] selected = new long[indexes.length];
    for (int index = 0; index < indexes.length; index++) {
      selected[index] = values[indexes[index]];
    }
    return selected;
  }
}
