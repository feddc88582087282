package io.deltaspan.faults;

/** The kinds of injected fault. */
enum FaultKind {
  RESTART,
  RESTART_OLD_DISK,
  RESTART_EMPTY_DISK,
  RESTART_CORRUPTED_DISK,
  DAMAGED_BLOBS,
  DELETED_BLOBS,
  UNWRITABLE_DISK,
  PAUSE,
  SLOW_LINKS,
  ONE_WAY_CUT,
  PAIR_CUT,
  ISOLATION,
  ADD_AND_DRAIN,
  CLUSTER_RESTART,
  CLUSTER_RESTART_OLD_DISKS;

  boolean affectsWholeCluster() {
    return this == CLUSTER_RESTART || this == CLUSTER_RESTART_OLD_DISKS;
  }
}
