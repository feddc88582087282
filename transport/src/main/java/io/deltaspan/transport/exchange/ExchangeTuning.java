package io.deltaspan.transport.exchange;

import java.util.List;

/**
 * Parameters of an exchange group, equal on all its members.
 *
 * @param frameBytes size from which a buffer is sent
 * @param windowBytes unconsumed bytes from one worker to another at which the sender waits
 * @param rootCount number of barrier trees, whose roots exchange their contributions directly
 * @param fanOut children per node of a barrier tree
 * @param directWeight traffic in bytes from which a pair of nodes leaves the grid; 0 for no grid
 * @param timeoutScale see {@link RpcEndpoint#getTimeoutScale}; may differ among the members
 */
public record ExchangeTuning(
    int frameBytes,
    int windowBytes,
    int rootCount,
    int fanOut,
    int directWeight,
    int timeoutScale) {
  /** A worker that sends to few ranks multiplies its frame and window sizes by this. */
  static final int SPARSE_FACTOR = 4;

  static final int MAX_FRAME_BYTES = 64 << 10;

  /** The windows of one worker add up to this, unless that leaves less than two full frames. */
  private static final int PREFERRED_TOTAL_BYTES = 8 << 20;

  /** The windows of one worker add up to at most its memory divided by this. */
  private static final int MEMORY_DIVISOR = 16;

  private static final int MIN_WINDOW_BYTES = 1 << 10;
  private static final int MAX_WINDOW_BYTES = 1 << 20;
  private static final int SMALL_FRAME_BYTES = 4 << 10;

  /** Up to this many nodes all are roots: one network hop per barrier instead of two. */
  private static final int MAX_ROOT_COUNT = 8;

  /** Where one level of this many children is too few, two levels of equal width share the load. */
  private static final int MAX_FAN_OUT = 32;

  /** Up to this many nodes every pair connects directly. */
  private static final int MAX_MESH_NODE_COUNT = 64;

  private static final int DIRECT_WEIGHT = 256 << 10;

  /** Divides a budget among the peers, so that memory is bounded whatever their number. */
  public static ExchangeTuning forMembers(
      List<GroupMember> members, long workerMemoryBytes, int timeoutScale) {
    int workerCount = Math.max(1, members.stream().mapToInt(GroupMember::threadCount).sum());
    int preferredBytes =
        Math.clamp(PREFERRED_TOTAL_BYTES / workerCount, 2 * MAX_FRAME_BYTES, MAX_WINDOW_BYTES);
    int windowBytes =
        Math.clamp(
            workerMemoryBytes / MEMORY_DIVISOR / workerCount, MIN_WINDOW_BYTES, preferredBytes);
    return new ExchangeTuning(
        Math.min(Integer.highestOneBit(windowBytes / 2), MAX_FRAME_BYTES),
        windowBytes,
        members.size() <= MAX_ROOT_COUNT ? MAX_ROOT_COUNT : 1,
        members.size() <= MAX_FAN_OUT + 1
            ? MAX_FAN_OUT
            : Math.min(MAX_FAN_OUT, (int) Math.ceil(Math.sqrt(members.size()))),
        members.size() <= MAX_MESH_NODE_COUNT ? 0 : DIRECT_WEIGHT,
        timeoutScale);
  }

  /**
   * Returns whether {@code message} is a frame too small to be worth a wake-up of its own. It is
   * below the frame size, hence its sender's last to that rank, and no sender waits for its credit.
   */
  boolean isSmallFrame(GroupMessage message) {
    return message.kind() == GroupMessage.Kind.FRAME
        && message.length() < Math.min(frameBytes, SMALL_FRAME_BYTES);
  }

  /**
   * Returns the weight of a frame for {@link FrameRouter#sendMessage}. In a superstep with few
   * destinations a relay saves no writes and costs a hop, so 8 to 16 frames justify a direct
   * connection.
   */
  long computeWeight(GroupMessage frame, boolean hasFewDestinations) {
    if (hasFewDestinations) {
      return Math.max(frame.length(), directWeight / 8);
    }
    return isSmallFrame(frame) ? 0 : frame.length();
  }
}
