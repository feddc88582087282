package io.deltaspan.query.routes;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * The indexes of an array of small keys, in a stable order by key.
 *
 * @param starts the first position of each key in {@code order}, then the length of that
 */
public record KeyGroups(int[] order, int[] starts) {
  public static KeyGroups groupByKey(int[] keys) {
    int maxKey = -1;
    for (int key : keys) {
      maxKey = Math.max(maxKey, key);
    }
    // Most keys come in long runs, so each run is counted and placed at once.
    int[] starts = new int[maxKey + 2];
    for (int start = 0, end; start < keys.length; start = end) {
      end = findRunEnd(keys, start);
      starts[keys[start] + 1] += end - start;
    }
    for (int key = 1; key < starts.length; key++) {
      starts[key] += starts[key - 1];
    }
    int[] nextPositions = starts.clone();
    int[] order = new int[keys.length];
    for (int start = 0, end; start < keys.length; start = end) {
      end = findRunEnd(keys, start);
      int offset = nextPositions[keys[start]] - start;
      for (int index = start; index < end; index++) {
        order[offset + index] = index;
      }
      nextPositions[keys[start]] += end - start;
    }
    return new KeyGroups(order, starts);
  }

  private static int findRunEnd(int[] keys, int start) {
    int end = start + 1;
    while (end < keys.length && keys[end] == keys[start]) {
      end++;
    }
    return end;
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

  /** Returns the indexes below {@code count} that satisfy {@code condition}. */
  public static int[] selectIndexes(int count, IntPredicate condition) {
    IntArrayList indexes = new IntArrayList(count);
    for (int index = 0; index < count; index++) {
      if (condition.test(index)) {
        indexes.add(index);
      }
    }
    return indexes.toIntArray();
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
