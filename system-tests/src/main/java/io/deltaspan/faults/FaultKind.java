package io.deltaspan.faults;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The kinds of injected fault. */
enum FaultKind {
  RESTART,
  RESTART_OLD_DISK,
  RESTART_EMPTY_DISK,
  RESTART_CORRUPTED_DISK,
  DAMAGED_BLOBS,
  DELETED_BLOBS,
  UNWRITABLE_BLOBS,
  FULL_DISK,
  PAUSE,
  SLOW_LINKS,
  ONE_WAY_CUT,
  PAIR_CUT,
  ISOLATION,
  ADD_AND_DRAIN,
  CLUSTER_RESTART,
  CLUSTER_RESTART_OLD_DISKS,
  LOST_LOG,
  CATALOG_GROWTH,
  LOSS_AFTER_LOST_LOG,
  LOSS_AFTER_VOTER_CHANGE,
  LOSS_DURING_MOVE,
  SLOW_DISK,
  HUNG_DISK,
  LIMITED_BANDWIDTH,
  PACKET_LOSS,
  DROPPED_CONNECTIONS,
  PARTIAL_ISOLATION,
  RESTART_AFTER_LOSSES;

  /** Returns all kinds, without {@link #FULL_DISK} on a host that lacks prlimit(1). */
  static List<FaultKind> listSupportedKinds() {
    return Stream.of(values())
        .filter(kind -> kind != FULL_DISK || Files.isExecutable(Path.of("/usr/bin/prlimit")))
        .toList();
  }

  boolean affectsWholeCluster() {
    return this == CLUSTER_RESTART || this == CLUSTER_RESTART_OLD_DISKS || this == CATALOG_GROWTH;
  }

  /** See {@link TimedFaults}. */
  boolean isTimed() {
    return this == LOSS_AFTER_LOST_LOG
        || this == LOSS_AFTER_VOTER_CHANGE
        || this == LOSS_DURING_MOVE
        || this == RESTART_AFTER_LOSSES;
  }
}
