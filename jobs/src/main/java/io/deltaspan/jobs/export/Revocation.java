package io.deltaspan.jobs.export;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.filestore.FileStore;
import io.deltaspan.filestore.FileStore.FileInfo;
import io.deltaspan.filestore.ParallelCalls;
import io.deltaspan.filestore.RequestLease;
import io.deltaspan.filestore.RequestLease.Status;
import io.deltaspan.jobs.export.NameClaims.Claim;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/**
 * Deletes the claims whose drafts are gone, and the files that such an export has left without a
 * manifest. The next export of that name writes the same keys, so it waits for every copy and
 * deletion that may still take effect. A claim stays while its draft has a lease for copies. A
 * lease for deletions precedes their check of the claims, and the next export looks for one after
 * it has written its own claim.
 */
record Revocation(FileStore store) {
  private static final Duration COPY_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private NameClaims getClaims() {
    return new NameClaims(store);
  }

  void revokeAbandonedClaims() throws IOException {
    for (String key : getClaims().listKeys()) {
      var _ = revokeIfAbandoned(key);
    }
    getClaims().deleteReleasedClaims();
    RequestLease.deleteEndedLeases(store);
  }

  /** Revokes those that are in the way of {@code name}, and returns a lease that has kept one. */
  Optional<Status> revokeAbandonedClaims(String name) throws IOException {
    Optional<Status> lease = Optional.empty();
    for (String key : getClaims().listOverlappingKeys(name)) {
      Optional<Status> previous = lease;
      lease = revokeIfAbandoned(key).or(() -> previous);
    }
    return lease;
  }

  /** Like {@link #revokeAbandonedClaims(String)}, and briefly waits for running copies. */
  void awaitRevocation(String name) throws IOException {
    long deadlineNanos = System.nanoTime() + COPY_TIMEOUT.toNanos();
    while (revokeAbandonedClaims(name).filter(lease -> !lease.isStalled()).isPresent()
        && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  Optional<Status> findDeletionLease(String name) throws IOException {
    return RequestLease.findStatus(store, name);
  }

  /**
   * Fails if {@code lease} is present: with {@code UNAVAILABLE} if it is likely to end soon, and
   * otherwise with {@code CONFLICT}.
   */
  void requireNoLease(String name, Optional<Status> lease) {
    if (lease.isPresent()) {
      throw new DeltaspanException(
          lease.get().isStalled() ? ErrorCode.CONFLICT : ErrorCode.UNAVAILABLE,
          "a node may still be deleting or copying an earlier export's files in %s; repeat this one after %d minutes, or choose another name"
              .formatted(
                  store.getLocation(name),
                  Math.ceilDiv(lease.get().remainingTime().toSeconds(), 60)));
    }
  }

  /** Returns the lease for which the abandoned claim stays. */
  private Optional<Status> revokeIfAbandoned(String key) throws IOException {
    Claim claim = getClaims().findClaim(key).orElse(null);
    Optional<Status> lease = Optional.empty();
    if (claim != null && claim.parts().isEmpty()) {
      lease = store.findPublicationLease(claim.draftId());
    } else if (claim != null) {
      if (store.hasDraft(claim.draftId())) {
        return Optional.empty();
      }
      // Without its source, a copy that has not yet started fails.
      store.deleteDraft(claim.draftId());
      lease = store.findPublicationLease(claim.draftId());
      if (hasManifest(claim)) {
        getClaims().releaseFinishedClaims(claim.name(), claim.draftId());
        return lease;
      }
      List<FileInfo> parts = claim.selectParts(store.listFiles(claim.name()));
      // Beside all parts, the running copy may be that of a manifest, which needs them.
      if (!parts.isEmpty() && (lease.isEmpty() || parts.size() < claim.parts().size())) {
        deleteParts(key, claim, parts);
      }
    }
    if (lease.isEmpty()) {
      getClaims().releaseClaim(key);
    }
    return lease;
  }

  private boolean hasManifest(Claim claim) throws IOException {
    return store.findFile(claim.name() + "/" + ExportDirectory.MANIFEST_NAME).isPresent();
  }

  private void deleteParts(String claimKey, Claim claim, List<FileInfo> parts) throws IOException {
    try (RequestLease lease = new RequestLease(store, claim.name())) {
      // Another export keeps its claim until it has written its manifest, so this order misses
      // none.
      List<String> keys = getClaims().listKeysOfName(claim.name());
      if (keys.contains(claimKey)
          && NameClaims.selectOwnKeys(keys, claim).equals(keys)
          && !hasManifest(claim)) {
        deleteFile(claim.name() + "/" + ExportDirectory.SUCCESS_NAME, lease);
        ParallelCalls.forEachItem(parts, part -> deleteFile(part.key(), lease));
      }
    }
  }

  private void deleteFile(String key, RequestLease lease) throws IOException {
    lease.renewIfDue();
    store.deleteFile(key, lease::recordUnansweredRequest);
  }
}
