package io.deltaspan.engine.deltastepping;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.runtime.Exchange;
import java.util.Arrays;

/**
 * What the barrier of a superstep reduces: work counters, each source's progress, and the improved
 * hub distances. Hubs travel on the barrier so that one superstep both reduces and broadcasts them,
 * over a tree.
 */
final class SuperstepReport {
  private static final int TOTAL_WORK = 0;
  private static final int BUSIEST_WORK = 1;
  private static final int HEADER_LENGTH = 2;

  private static final int MINIMUM = 0;
  private static final int LARGEST_DISTANCE = 1;
  private static final int LARGEST_VISIT = 2;
  private static final int SCANNED_ARCS = 3;
  private static final int REPEATED_ARCS = 4;
  private static final int REACHED_ARCS = 5;
  private static final int SOURCE_LENGTH = 6;

  /** The header, the fields of each source, then hub keys in order, each with its distance. */
  private final long[] words;

  private final int firstHubWord;

  /** Creates the report of a worker that has done nothing and has nothing pending. */
  SuperstepReport(int sourceCount) {
    this(sourceCount, new long[getSourceOffset(sourceCount)]);
    for (int source = 0; source < sourceCount; source++) {
      words[getSourceOffset(source) + MINIMUM] = UNREACHABLE;
    }
  }

  SuperstepReport(int sourceCount, long[] words) {
    this.words = words;
    firstHubWord = getSourceOffset(sourceCount);
  }

  static long packHubKey(int source, int hubIndex) {
    return (long) source << 32 | hubIndex;
  }

  /** Records a distance that is pending here, or was sent to another cell. */
  void addPendingDistance(int source, long distance) {
    int offset = getSourceOffset(source) + MINIMUM;
    words[offset] = Math.min(words[offset], distance);
  }

  /** {@code cellArcCount} includes the earlier visits of this cell and source in the superstep. */
  void addVisit(int source, CellSearch visit, long cellArcCount) {
    int offset = getSourceOffset(source) + LARGEST_VISIT;
    words[offset] = Math.max(words[offset], cellArcCount);
    addVisit(
        source,
        visit.largestDistance,
        visit.scannedArcCount,
        visit.repeatedArcCount,
        visit.reachedArcCount);
  }

  void addVisit(
      int source,
      long largestDistance,
      long scannedArcCount,
      long repeatedArcCount,
      long reachedArcCount) {
    int offset = getSourceOffset(source);
    words[offset + LARGEST_DISTANCE] = Math.max(words[offset + LARGEST_DISTANCE], largestDistance);
    words[offset + LARGEST_VISIT] = Math.max(words[offset + LARGEST_VISIT], scannedArcCount);
    words[offset + SCANNED_ARCS] += scannedArcCount;
    words[offset + REPEATED_ARCS] += repeatedArcCount;
    words[offset + REACHED_ARCS] += reachedArcCount;
    words[TOTAL_WORK] += scannedArcCount;
    words[BUSIEST_WORK] += scannedArcCount;
  }

  /** Returns the operand of the barrier, with the {@code hubUpdates} of {@link HubProposals}. */
  long[] encode(long[] hubUpdates) {
    long[] operand = Arrays.copyOf(words, firstHubWord + hubUpdates.length);
    System.arraycopy(hubUpdates, 0, operand, firstHubWord, hubUpdates.length);
    return operand;
  }

  /** A hub's distance has {@code wordCount} words. */
  static Exchange.Reducer createReducer(int sourceCount, int wordCount) {
    int firstHubWord = getSourceOffset(sourceCount);
    return (left, right) -> {
      left[TOTAL_WORK] += right[TOTAL_WORK];
      left[BUSIEST_WORK] = Math.max(left[BUSIEST_WORK], right[BUSIEST_WORK]);
      for (int offset = HEADER_LENGTH; offset < firstHubWord; offset += SOURCE_LENGTH) {
        left[offset + MINIMUM] = Math.min(left[offset + MINIMUM], right[offset + MINIMUM]);
        for (int field = offset + LARGEST_DISTANCE; field <= offset + LARGEST_VISIT; field++) {
          left[field] = Math.max(left[field], right[field]);
        }
        for (int field = offset + SCANNED_ARCS; field <= offset + REACHED_ARCS; field++) {
          left[field] += right[field];
        }
      }
      return right.length == firstHubWord
          ? left
          : mergeHubDistances(left, right, firstHubWord, 1 + wordCount);
    };
  }

  private static long[] mergeHubDistances(long[] left, long[] right, int firstHubWord, int stride) {
    long[] merged = Arrays.copyOf(left, left.length + right.length - firstHubWord);
    int length = firstHubWord;
    int leftIndex = firstHubWord;
    int rightIndex = firstHubWord;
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

  long getTotalWork() {
    return words[TOTAL_WORK];
  }

  long getReachedArcCount(int source) {
    return words[getSourceOffset(source) + REACHED_ARCS];
  }

  long getBusiestWork() {
    return words[BUSIEST_WORK];
  }

  /** Returns a lower bound on the source's pending distances; UNREACHABLE when it is finished. */
  long getMinimum(int source) {
    return words[getSourceOffset(source) + MINIMUM];
  }

  long getLargestDistance(int source) {
    return words[getSourceOffset(source) + LARGEST_DISTANCE];
  }

  long getLargestVisit(int source) {
    return words[getSourceOffset(source) + LARGEST_VISIT];
  }

  long getScannedArcCount(int source) {
    return words[getSourceOffset(source) + SCANNED_ARCS];
  }

  long getRepeatedArcCount(int source) {
    return words[getSourceOffset(source) + REPEATED_ARCS];
  }

  /** Receives a reduced hub distance, in an array that the next call overwrites. */
  interface HubConsumer {
    void acceptDistance(int source, int hubIndex, long[] distance);
  }

  void visitHubUpdates(int wordCount, HubConsumer consumer) {
    long[] distance = new long[wordCount];
    for (int offset = firstHubWord; offset < words.length; offset += 1 + wordCount) {
      System.arraycopy(words, offset + 1, distance, 0, wordCount);
      consumer.acceptDistance((int) (words[offset] >>> 32), (int) words[offset], distance);
    }
  }

  private static int getSourceOffset(int source) {
    return HEADER_LENGTH + source * SOURCE_LENGTH;
  }
}
