package io.deltaspan.transport;

import java.util.List;

/**
 * Parameters of an exchange group, equal on all its members.
 *
 * @param frameBytes size from which a buffer is sent
 * @param windowBytes unconsumed bytes from one worker to another at which the sender waits
 * @param rootCount number of barrier trees, whose roots exchange their contributions directly
 * @param fanOut children per node of a barrier tree
 */
record ExchangeTuning(int frameBytes, int windowBytes, int rootCount, int fanOut) {
  /** Bounds the frames in flight from one worker, and to one worker, in one superstep. */
  private static final int WORKER_BUDGET_BYTES = 8 << 20;

  private static final int MIN_FRAME_BYTES = 512;
  private static final int MAX_FRAME_BYTES = 64 << 10;
  private static final int MAX_WINDOW_BYTES = 1 << 20;
  private static final int SMALL_FRAME_BYTES = 4 << 10;

  /** Up to this many nodes all are roots: one network hop per barrier instead of two. */
  private static final int MAX_ROOT_COUNT = 8;

  /** Divides a fixed budget among the peers, so that memory is independent of their number. */
  static ExchangeTuning forMembers(List<GroupMember> members) {
    int workerCount = members.stream().mapToInt(GroupMember::threadCount).sum();
    int windowBytes =
        Math.clamp(
            WORKER_BUDGET_BYTES / Math.max(workerCount, 1), 2 * MIN_FRAME_BYTES, MAX_WINDOW_BYTES);
    int frameBytes = Math.min(Integer.highestOneBit(windowBytes / 2), MAX_FRAME_BYTES);
    int rootCount = members.size() <= MAX_ROOT_COUNT ? MAX_ROOT_COUNT : 1;
    return new ExchangeTuning(frameBytes, windowBytes, rootCount, 32);
  }

  /**
   * Returns whether {@code message} is a frame too small to be worth a wake-up of its own. It is
   * below the frame size, hence its sender's last to that rank, and no sender waits for its credit.
   */
  boolean isSmallFrame(GroupMessage message) {
    return message.kind() == GroupMessage.Kind.FRAME
        && message.length() < Math.min(frameBytes, SMALL_FRAME_BYTES);
  }
}
