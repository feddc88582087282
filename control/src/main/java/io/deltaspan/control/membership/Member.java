package io.deltaspan.control.membership;

import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.model.NodeFault;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.placement.RepairCapacity;
import io.deltaspan.storage.BlobSpace;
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
 * @param speedPercent as in {@link NodeRecord}
 */
public record Member(
    NodeEntry entry,
    boolean live,
    boolean overdue,
    Exclusions.@Nullable Exclusion exclusion,
    long liveSinceNanos,
    BlobSpace.Report disk,
    long lossCount,
    int speedPercent) {

  /** Changes whenever the node may have lost a copy. */
  public record DiskVersion(String incarnation, long lossCount) {}

  public int getId() {
    return entry.id();
  }

  public String getIncarnation() {
    return entry.registration().incarnation();
  }

  public String getAddress() {
    return entry.getAddress();
  }

  /** Returns whether this process has answered the current leader. */
  public boolean wasLive() {
    return liveSinceNanos != 0;
  }

  Member markDown() {
    return new Member(
        entry, false, overdue, exclusion, liveSinceNanos, disk, lossCount, speedPercent);
  }

  Member withSpeedPercent(int percent) {
    return new Member(entry, live, overdue, exclusion, liveSinceNanos, disk, lossCount, percent);
  }

  public NodeRecord toRecord() {
    return entry.toRecord(live, speedPercent);
  }

  public boolean isFaulty() {
    return exclusion != null;
  }

  /** Returns whether the node's copies may be unreadable, although it lists them. */
  public boolean hasFailingDisk() {
    return exclusion != null
        && exclusion.fault().address().equals(getAddress())
        && (exclusion.fault().kind() == NodeFault.Kind.FAILING_DISK
            || exclusion.fault().kind() == NodeFault.Kind.HUNG_DISK);
  }

  /** Returns whether the machine's fault was confirmed more than {@code duration} ago. */
  public boolean isFaultyFor(Duration duration, long nowNanos) {
    return exclusion != null && nowNanos - exclusion.timeNanos() > duration.toNanos();
  }

  /** Returns whether the node may be given work and copies. */
  public boolean isUp() {
    return live && entry.isActive();
  }

  public long getUsableBytes() {
    return Math.max(0, disk.freeBytes() - BlobSpace.RESERVED_BYTES);
  }

  /** Nodes with one host in their addresses and one device share a file system. */
  public RepairCapacity.Disk describeDisk(long storedBytes, long usableBytes) {
    String host = getAddress().replaceFirst(":\\d+$", "");
    String fileSystem = disk.deviceId() == 0 ? getAddress() : host + "/" + disk.deviceId();
    return new RepairCapacity.Disk(entry.getMachine(), fileSystem, storedBytes, usableBytes);
  }

  public DiskVersion getDiskVersion() {
    return new DiskVersion(entry.registration().incarnation(), lossCount);
  }

  /** Returns whether {@code current}, a later state of this node, has lost no copy since. */
  public boolean hasSameDisk(@Nullable Member current) {
    return current != null && current.getDiskVersion().equals(getDiskVersion());
  }

  public static int countMachines(Collection<Member> members) {
    return NodeEntry.countMachines(members.stream().map(Member::entry).toList());
  }

  public static long sumMemoryBytes(Collection<Member> members) {
    return members.stream().mapToLong(member -> member.entry().registration().memoryBytes()).sum();
  }
}
