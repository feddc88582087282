package io.deltaspan.engine.deltastepping;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.runtime.Exchange;
import java.util.Arrays;

/**
 * What the barrier of a superstep reduces: work counters, each source's progress, and the improved
 * hub distances. Hubs travel on the barrier so that one superstep both reduces and broadcasts them,
 * over a tree.
 */
public final class SuperstepReport {
  private static final int TOTAL_WORK = 0;
  private static final int BUSIEST_WORK = 1;
  private static final int EARLY_WORK = 2;
  private static final int PREVIOUS_BUSIEST_WORK = 3;
  private static final int HEADER_LENGTH = 4;

  private static final int MINIMUM = 0;
  private static final int LARGEST_DISTANCE = 1;
  private static final int LARGEST_VISIT = 2;
  private static final int SCANNED_ARCS = 3;
  private static final int REPEATED_ARCS = 4;
  private static final int REACHED_ARCS = 5;
  private static final int SOURCE_LENGTH = 6;

  /** The header, the fields of each source, then the hub updates. */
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

  /** Records a distance that is pending here, or was sent to another cell. */
  public void addPendingDistance(int source, long distance) {
    int offset = getSourceOffset(source) + MINIMUM;
    words[offset] = Math.min(words[offset], distance);
  }

  /** Reports the source as finished here unless a distance below {@code limit} is pending. */
  public void ignorePendingFrom(int source, long limit) {
    if (getMinimum(source) >= limit) {
      words[getSourceOffset(source) + MINIMUM] = UNREACHABLE;
    }
  }

  /** {@code cellArcCount} includes the earlier visits of this cell and source in the superstep. */
  public void addCellArcCount(int source, long cellArcCount) {
    int offset = getSourceOffset(source) + LARGEST_VISIT;
    words[offset] = Math.max(words[offset], cellArcCount);
  }

  public void addVisit(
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

  /**
   * Records that the work so far was done at the barrier of {@code previous}, also this worker's.
   */
  void markEarlyWork(SuperstepReport previous) {
    words[EARLY_WORK] = getTotalWork();
    words[PREVIOUS_BUSIEST_WORK] =
        previous.getTotalWork() - previous.getEarlyWork() + getTotalWork();
    words[BUSIEST_WORK] = 0;
  }

  /** Returns the most work of one worker from the previous superstep's start to its release. */
  long getPreviousBusiestWork() {
    return words[PREVIOUS_BUSIEST_WORK];
  }

  long getEarlyWork() {
    return words[EARLY_WORK];
  }

  /** Returns the operand of the barrier. */
  long[] encode(long[] hubUpdates) {
    long[] operand = Arrays.copyOf(words, firstHubWord + hubUpdates.length);
    System.arraycopy(hubUpdates, 0, operand, firstHubWord, hubUpdates.length);
    return operand;
  }

  static Exchange.Reducer createReducer(int sourceCount, Exchange.Reducer hubReducer) {
    int firstHubWord = getSourceOffset(sourceCount);
    return (left, right) -> {
      left[TOTAL_WORK] += right[TOTAL_WORK];
      left[EARLY_WORK] += right[EARLY_WORK];
      left[PREVIOUS_BUSIEST_WORK] =
          Math.max(left[PREVIOUS_BUSIEST_WORK], right[PREVIOUS_BUSIEST_WORK]);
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
      if (right.length == firstHubWord) {
        return left;
      }
      SuperstepReport merged = new SuperstepReport(sourceCount, left);
      long[] rightUpdates = new SuperstepReport(sourceCount, right).getHubUpdates();
      return merged.encode(hubReducer.merge(merged.getHubUpdates(), rightUpdates));
    };
  }

  public long getTotalWork() {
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

  long[] getHubUpdates() {
    return Arrays.copyOfRange(words, firstHubWord, words.length);
  }

  private static int getSourceOffset(int source) {
    return HEADER_LENGTH + source * SOURCE_LENGTH;
  }
}
