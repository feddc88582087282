package io.deltaspan.control.agent;

import io.deltaspan.consensus.CatalogVersion;
import io.deltaspan.control.protocol.NodeProtocol;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Remembers the last commit that this node has seen, and keeps it from a history without that. */
final class HistoryGuard {
  private volatile Supplier<List<CatalogVersion>> loggedVersions = List::of;
  private volatile @Nullable CatalogVersion followed;

  HistoryGuard(@Nullable CatalogVersion stored) {
    followed = stored;
  }

  /** {@code versions} blocks until the logs have been read. */
  void setLoggedVersions(Supplier<List<CatalogVersion>> versions) {
    loggedVersions = versions;
  }

  Optional<CatalogVersion> findFollowedVersion() {
    return Optional.ofNullable(followed);
  }

  List<CatalogVersion> listVersions() {
    return Stream.concat(loggedVersions.get().stream(), Stream.ofNullable(followed)).toList();
  }

  /** Returns nothing if {@code probe} omits a history that this node does not follow. */
  Optional<CatalogVersion> findVersion(NodeProtocol.Probe probe) {
    return Optional.ofNullable(probe.history())
        .or(() -> findFollowedVersion().map(CatalogVersion::history))
        .filter(history -> history.computeGenerationId().equals(probe.generationId()))
        .map(history -> new CatalogVersion(history, probe.committed()));
  }

  /** Returns false if the leader of {@code version} has another history, or an obsolete one. */
  boolean followVersion(CatalogVersion version) {
    if (!loggedVersions.get().stream().allMatch(logged -> isContinuedBy(logged, version))) {
      return false;
    }
    synchronized (this) {
      CatalogVersion current = followed;
      if (current != null && !isContinuedBy(current, version)) {
        return false;
      }
      if (current == null
          || !current.history().equals(version.history())
          || version.committed().isAfter(current.committed())) {
        followed = version;
      }
      return true;
    }
  }

  synchronized void resetVersion(@Nullable CatalogVersion version) {
    followed = version;
  }

  private static boolean isContinuedBy(CatalogVersion seen, CatalogVersion leader) {
    return leader.history().contains(seen) && !leader.conflictsWith(seen);
  }
}
