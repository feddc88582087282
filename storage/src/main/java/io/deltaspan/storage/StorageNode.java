package io.deltaspan.storage;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A node that holds blobs. A node that loses its disk returns under a new {@code id}.
 *
 * @param zone the rack or availability zone, if one was given
 * @param diskBytes the size of the file system that holds its data directory, or 0 if unknown
 * @param incarnation the process that has registered the disk; only its response confirms a copy
 */
public record StorageNode(
    int id,
    String machine,
    @Nullable String zone,
    String address,
    long diskBytes,
    String incarnation) {
  /** Returns the zone. A machine that was given none is a zone of its own. */
  public String resolveZone() {
    return Objects.requireNonNullElse(zone, machine);
  }
}
