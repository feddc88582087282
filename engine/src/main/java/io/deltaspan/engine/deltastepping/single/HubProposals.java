package io.deltaspan.engine.deltastepping.single;

import io.deltaspan.engine.deltastepping.SuperstepReport;
import io.deltaspan.format.DistanceLayout;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** The smallest distance per source and hub that one worker has found since the last barrier. */
final class HubProposals {
  private final DistanceLayout arithmetic;
  private final Long2IntOpenHashMap indexOfKey = new Long2IntOpenHashMap();
  private long[] distances = LongArrays.EMPTY_ARRAY;

  HubProposals(DistanceLayout arithmetic) {
    this.arithmetic = arithmetic;
    indexOfKey.defaultReturnValue(-1);
  }

  void proposeDistance(int source, int hubIndex, long[] candidates, int candidateIndex) {
    int count = indexOfKey.size();
    int index = indexOfKey.putIfAbsent((long) source << 32 | hubIndex, count);
    if (index >= 0) {
      arithmetic.lowerDistance(distances, index, candidates, candidateIndex);
    } else {
      distances = LongArrays.grow(distances, (count + 1) * arithmetic.getWordCount());
      arithmetic.copyDistance(candidates, candidateIndex, distances, count);
    }
  }

  /** Merges sorted updates of {@code stride} words, keeping the smaller of two with one key. */
  static long[] mergeUpdates(long[] left, long[] right, int stride) {
    long[] merged = new long[left.length + right.length];
    int length = 0;
    int leftIndex = 0;
    int rightIndex = 0;
    while (leftIndex < left.length || rightIndex < right.length) {
      long leftKey = leftIndex < left.length ? left[leftIndex] : Long.MAX_VALUE;
      long rightKey = rightIndex < right.length ? right[rightIndex] : Long.MAX_VALUE;
      boolean takesLeft =
          leftKey != rightKey
              ? leftKey < rightKey
              : Arrays.compare(
                      left, leftIndex, leftIndex + stride, right, rightIndex, rightIndex + stride)
                  < 0;
      System.arraycopy(
          takesLeft ? left : right, takesLeft ? leftIndex : rightIndex, merged, length, stride);
      length += stride;
      leftIndex += leftKey <= rightKey ? stride : 0;
      rightIndex += rightKey <= leftKey ? stride : 0;
    }
    return Arrays.copyOf(merged, length);
  }

  /** Removes the proposals, and returns them as the hub updates of a {@link SuperstepReport}. */
  long[] takeUpdates(SuperstepReport report, PriorityOrigin[] originOfSource) {
    int wordCount = arithmetic.getWordCount();
    long[] keys = indexOfKey.keySet().toLongArray();
    LongArrays.radixSort(keys);
    long[] updates = new long[keys.length * (1 + wordCount)];
    for (int update = 0; update < keys.length; update++) {
      int index = indexOfKey.get(keys[update]);
      updates[update * (1 + wordCount)] = keys[update];
      System.arraycopy(
          distances, index * wordCount, updates, update * (1 + wordCount) + 1, wordCount);
      int source = (int) (keys[update] >>> 32);
      report.addPendingDistance(source, originOfSource[source].getPriority(distances, index));
    }
    indexOfKey.clear();
    indexOfKey.trim(1024);
    distances = LongArrays.EMPTY_ARRAY;
    return updates;
  }
}
