package io.deltaspan.ingest.input;

import io.deltaspan.tables.FileVersion;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The version of each imported file and directory that one node saw first in one attempt at a load.
 * Nodes may have their own copies, so versions are compared over time and not between nodes. All
 * nodes record them before any node reads, and check them after each read. Thread-safe.
 */
public final class ImportVersions {
  private final Map<String, FileVersion> versionsByName = new ConcurrentHashMap<>();
  private final Map<String, List<String>> partsByName = new ConcurrentHashMap<>();

  /**
   * Records the version of the file {@code name}, or throws if it differs from the recorded one.
   */
  void requireSameVersion(String name, FileVersion version) throws IOException {
    if (!versionsByName.computeIfAbsent(name, _ -> version).equals(version)) {
      throw new IOException(FileVersion.CHANGE_MESSAGE);
    }
  }

  long computeDigest(String name) {
    return Objects.requireNonNull(versionsByName.get(name)).computeDigest();
  }

  /** Like {@link #requireSameVersion}, for the listing of a directory. */
  void requireSameParts(String name, List<String> parts) throws IOException {
    if (!partsByName.computeIfAbsent(name, _ -> parts).equals(parts)) {
      throw new IOException(FileVersion.LISTING_CHANGE_MESSAGE);
    }
  }
}
