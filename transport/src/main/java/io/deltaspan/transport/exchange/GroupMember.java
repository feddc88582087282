package io.deltaspan.transport.exchange;

/** One node of an exchange group. Ranks are consecutive, in member order. */
public record GroupMember(String address, int threadCount) {
  public GroupMember {
    if (threadCount < 1) {
      throw new IllegalArgumentException("threadCount must be positive: " + threadCount);
    }
  }
}
