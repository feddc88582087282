package io.deltaspan.consensus;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A Raft member. Within one generation, an id is run by one process, once. A member that takes over
 * a vote names its predecessor in its id, since Ratis stores only ids and addresses.
 */
record Member(String id, String address) {
  private static final String PREDECESSOR_SEPARATOR = "-after-";

  static Member createAt(String address) {
    return new Member(UUID.randomUUID().toString(), address);
  }

  /** Returns this new member as the successor of {@code predecessor}, if that is present. */
  Member withPredecessor(@Nullable Member predecessor) {
    return predecessor == null ? this : new Member(id + predecessor.createSuffix(), address);
  }

  /** With null, returns whether this member has no predecessor. */
  boolean hasPredecessor(@Nullable Member predecessor) {
    return predecessor == null
        ? !id.contains(PREDECESSOR_SEPARATOR)
        : id.endsWith(predecessor.createSuffix());
  }

  private String createSuffix() {
    return PREDECESSOR_SEPARATOR + id.split(PREDECESSOR_SEPARATOR, 2)[0];
  }
}
