package io.deltaspan.transport.exchange;

/**
 * One node of an exchange group. Ranks are consecutive, in member order.
 *
 * @param isSlow whether other members should combine and relay messages in its place; the same on
 *     all members
 */
public record GroupMember(String address, int threadCount, boolean isSlow) {
  public GroupMember(String address, int threadCount) {
    this(address, threadCount, false);
  }

  public GroupMember {
    if (threadCount < 1) {
      throw new IllegalArgumentException("threadCount must be positive: " + threadCount);
    }
  }
}
