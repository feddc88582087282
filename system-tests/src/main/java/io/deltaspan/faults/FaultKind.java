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
  /** All nodes are killed, and two machines restart on rolled-back disks. */
  CLUSTER_RESTART_OLD_DISKS,
  /** The Raft directory is deleted under a running node. */
  LOST_LOG,
  /** Results of 500 depots are added and kept; then all nodes restart. */
  CATALOG_GROWTH,
  /** A voter loses its log. As soon as redundancy is full, two other voters are wiped. */
  LOSS_AFTER_LOST_LOG,
  /** The same after a voter has lost its whole machine. */
  LOSS_AFTER_VOTER_CHANGE,
  /** Two machines fail while a drain moves copies. */
  LOSS_DURING_MOVE,
  SLOW_DISK,
  HUNG_DISK,
  LIMITED_BANDWIDTH,
  /** Some of a node's socket writes arrive late, as after a retransmission. */
  PACKET_LOSS,
  /** All established connections fall silent, and new ones work. */
  DROPPED_CONNECTIONS,
  /** A machine reaches only two voters, while all others reach each other. */
  PARTIAL_ISOLATION,
  /** Two voters are destroyed and a third restarts, which needs an operator. */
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
