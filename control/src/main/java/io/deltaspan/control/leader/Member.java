package io.deltaspan.control.leader;

import io.deltaspan.control.catalog.NodeEntry;
import java.time.Duration;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * A node as the leader saw it at one moment.
 *
 * @param live whether its registered process answers probes
 * @param overdue whether it has been down for the replacement delay
 * @param exclusion the confirmed fault of its machine, if any
 * @param liveSinceNanos when it last became live
 */
record Member(
    NodeEntry entry,
    boolean live,
    boolean overdue,
    Exclusions.@Nullable Exclusion exclusion,
    long liveSinceNanos,
    long freeBytes,
    long lossCount) {

  /** Changes whenever the node may have lost a copy. */
  record DiskVersion(String incarnation, long lossCount) {}

  /** Free space that steps and repairs leave for the Raft log and for log files. */
  private static final long RESERVED_DISK_BYTES = 64L << 20;

  int getId() {
    return entry.id();
  }

  String getIncarnation() {
    return entry.registration().incarnation();
  }

  String getAddress() {
    return entry.getAddress();
  }

  /** Returns whether this process has answered the current leader. */
  boolean wasLive() {
    return liveSinceNanos != 0;
  }

  Member markDown() {
    return new Member(entry, false, overdue, exclusion, liveSinceNanos, freeBytes, lossCount);
  }

  boolean isFaulty() {
    return exclusion != null;
  }

  /** Returns whether the machine's fault was confirmed more than {@code duration} ago. */
  boolean isFaultyFor(Duration duration) {
    return exclusion != null && System.nanoTime() - exclusion.timeNanos() > duration.toNanos();
  }

  /** Returns whether the node may be given work and copies. */
  boolean isUp() {
    return live && entry.isActive();
  }

  long getUsableBytes() {
    return Math.max(0, freeBytes - RESERVED_DISK_BYTES);
  }

  DiskVersion getDiskVersion() {
    return new DiskVersion(entry.registration().incarnation(), lossCount);
  }

  /** Returns whether {@code current}, a later state of this node, has lost no copy since. */
  boolean hasSameDisk(@Nullable Member current) {
    return current != null && current.getDiskVersion().equals(getDiskVersion());
  }

  static int countMachines(Collection<Member> members) {
    return NodeEntry.countMachines(members.stream().map(Member::entry).toList());
  }

  static long sumMemoryBytes(Collection<Member> members) {
    return members.stream().mapToLong(member -> member.entry().registration().memoryBytes()).sum();
  }
}
