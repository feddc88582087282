package io.deltaspan.control.placement;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * How much data disks can hold, so that repair still restores every copy after machines are lost.
 *
 * <p>Repair gets stuck only at a group that fits on none of the surviving machines that lack it,
 * and at most {@code replicaCount - 1} have it. That cannot happen if one of the others has room
 * for a copy of everything. Nor can it if their capacities and the replica nodes' present bytes add
 * up to all copies of everything. So the bound holds for any order of repair and any preference
 * among the targets, such as that for an unused zone (journal/room-for-repair.md).
 */
public final class RepairCapacity {
  /**
   * One node's storage.
   *
   * @param fileSystem equal for nodes that share their {@code usableBytes}
   */
  public record Disk(String machine, String fileSystem, long storedBytes, long usableBytes) {}

  /**
   * @param packableBytes the usable space that whole groups certainly fill
   * @param remainderBytes the further space of one node, which the last group can use
   */
  private record Machine(long storedBytes, long packableBytes, long remainderBytes) {
    Machine add(Machine other) {
      return new Machine(
          storedBytes + other.storedBytes,
          packableBytes + other.packableBytes,
          Math.max(remainderBytes, other.remainderBytes));
    }
  }

  private RepairCapacity() {}

  /**
   * Returns the largest size of one copy of all data, present and future.
   *
   * @param lossCount the machines that may be lost, as far as {@code replicaCount} remain
   * @param groupBytes the size of the largest placement group, which moves as a whole
   */
  public static long computeBytes(
      List<Disk> disks, int replicaCount, int lossCount, long groupBytes) {
    Collection<Machine> machines = sumByMachine(disks, groupBytes);
    if (machines.size() < replicaCount) {
      return 0;
    }
    int lostCount = Math.min(lossCount, machines.size() - replicaCount);
    long[] capacities =
        machines.stream()
            .mapToLong(each -> each.storedBytes + each.packableBytes + each.remainderBytes)
            .sorted()
            .toArray();
    return Math.max(
        capacities[capacities.length - lostCount - replicaCount],
        sumWorstCase(machines, lostCount, replicaCount - 1) / replicaCount);
  }

  private static Collection<Machine> sumByMachine(List<Disk> disks, long groupBytes) {
    Map<String, Long> nodeCounts =
        disks.stream().collect(Collectors.groupingBy(Disk::fileSystem, Collectors.counting()));
    Map<String, Machine> machines = new HashMap<>();
    for (Disk disk : disks) {
      long nodeCount = nodeCounts.getOrDefault(disk.fileSystem, 1L);
      Machine share =
          new Machine(
              disk.storedBytes,
              Math.max(0, disk.usableBytes - groupBytes) / nodeCount,
              Math.min(disk.usableBytes, groupBytes) / nodeCount);
      machines.merge(disk.machine, share, Machine::add);
    }
    return machines.values();
  }

  /**
   * Returns the least sum over all choices of {@code lostCount} machines, which add nothing, and
   * {@code replicaNodeCount} others, which add only what they store.
   */
  private static long sumWorstCase(
      Collection<Machine> machines, int lostCount, int replicaNodeCount) {
    // The most that a choice of up to [lost][replica nodes] machines takes from totalBytes.
    long[][] excludedBytes = new long[lostCount + 1][replicaNodeCount + 1];
    long totalBytes = 0;
    for (Machine machine : machines) {
      long capacityBytes = machine.storedBytes + machine.packableBytes;
      totalBytes += capacityBytes;
      for (int lost = lostCount; lost >= 0; lost--) {
        for (int replicaNodes = replicaNodeCount; replicaNodes >= 0; replicaNodes--) {
          long ifLost = lost == 0 ? 0 : excludedBytes[lost - 1][replicaNodes] + capacityBytes;
          long ifReplicaNode =
              replicaNodes == 0 ? 0 : excludedBytes[lost][replicaNodes - 1] + machine.packableBytes;
          excludedBytes[lost][replicaNodes] =
              Math.max(excludedBytes[lost][replicaNodes], Math.max(ifLost, ifReplicaNode));
        }
      }
    }
    return totalBytes - excludedBytes[lostCount][replicaNodeCount];
  }
}
