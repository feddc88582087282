package io.deltaspan.control.leader;

import io.deltaspan.control.catalog.NodeEntry;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * A node as the leader saw it at one moment.
 *
 * @param live whether its registered process answers probes
 * @param overdue whether it has been down for the replacement delay
 * @param slow whether its probes take far longer than those of the other nodes
 * @param liveSinceNanos when it last became live
 */
record Member(
    NodeEntry entry,
    boolean live,
    boolean overdue,
    boolean slow,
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
