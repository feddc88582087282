package io.deltaspan.common;

/** Searches in an array of ascending ids, for a merge with other ascending ids. */
public final class AscendingIds {
  private static final int LINEAR_SEARCH_LENGTH = 4;

  private AscendingIds() {}

  /**
   * Returns the first index from {@code start} whose id is at least {@code id}, or the array's
   * length. The search is exponential, so its time is logarithmic in the distance.
   */
  public static int findLowerBound(long[] ids, int start, long id) {
    // In a dense merge, the result is nearly always one of the first indexes.
    for (int index = start; index < ids.length; index++) {
      if (ids[index] >= id) {
        return index;
      } else if (index - start == LINEAR_SEARCH_LENGTH) {
        return searchExponentially(ids, index, id);
      }
    }
    return ids.length;
  }

  private static int searchExponentially(long[] ids, int start, long id) {
    int low = start;
    int high = start;
    for (int step = 1; high < ids.length && ids[high] < id; step *= 2) {
      low = high + 1;
      high = (int) Math.min(ids.length, (long) high + step);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (ids[middle] < id) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
