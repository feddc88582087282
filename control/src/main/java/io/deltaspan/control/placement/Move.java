package io.deltaspan.control.placement;

/**
 * The plan to store every blob of a group on {@code replicaNodeIds}. If these are the group's
 * replica nodes already, it restores their missing copies and returns the group's exceptions.
 *
 * @param copyCount the fewest live copies that a blob of the group has; lower is more urgent
 * @param targetIds those of {@code replicaNodeIds} that are expected to receive copies
 * @param minFreeBytes the usable space that each target must keep
 */
public record Move(
    Group group, int[] replicaNodeIds, int copyCount, int[] targetIds, long minFreeBytes) {

  /** Names a placement group. */
  public record Group(long tableId, int index) {}
}
