package io.deltaspan.jobs.export;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.filestore.Cleanup;
import io.deltaspan.filestore.FileStore;
import io.deltaspan.filestore.FileStore.FileInfo;
import io.deltaspan.jobs.export.ExportDirectory.Part;
import io.deltaspan.jobs.export.NameClaims.Claim;
import java.io.IOException;
import java.util.List;

/**
 * Commits the draft of an export. It checks the parts against the job's record, claims the name,
 * and publishes the parts and then the manifest. Any leader may repeat it, also concurrently.
 */
record ExportPublisher(ExportDirectory directory, String draftId) {
  private static final List<String> MANIFEST_NAMES =
      List.of(ExportDirectory.SUCCESS_NAME, ExportDirectory.MANIFEST_NAME);

  private FileStore getStore() {
    return directory.store();
  }

  private NameClaims getClaims() {
    return new NameClaims(getStore());
  }

  /** The job's tasks have written {@code partNames}, with {@code sizeBytes} together. */
  void commitDraft(String jobId, List<String> partNames, long sizeBytes) throws IOException {
    try {
      if (directory.findManifest().isEmpty()) {
        publishParts(completeDraft(jobId, partNames, sizeBytes));
      }
    } catch (IOException | DeltaspanException failure) {
      // An earlier leader may have committed the draft, and deleted it.
      if (directory.findManifest().isEmpty()) {
        throw failure;
      }
    }
    Cleanup.runQuietly(directory.getLocation(), () -> getStore().deleteDraft(draftId));
    Cleanup.runQuietly(
        directory.getLocation(),
        () -> getClaims().releaseFinishedClaims(directory.name(), draftId));
  }

  /** Adds the manifests to the draft, and returns the claim for its parts. */
  private Claim completeDraft(String jobId, List<String> partNames, long sizeBytes)
      throws IOException {
    FileStore draft = getStore().openDraft(draftId);
    String name = directory.name();
    if (!getStore().hasDraft(draftId)) {
      throw describeMissingPart();
    }
    draft.writeFile(name + "/" + ExportDirectory.SUCCESS_NAME, _ -> {});
    List<Part> parts = directory.listDraftParts(draftId);
    if (!parts.stream().map(Part::name).toList().equals(partNames)
        || ExportDirectory.sumSizes(parts) != sizeBytes) {
      throw describeMissingPart();
    }
    byte[] manifest = Json.encode(directory.createManifest(jobId, parts));
    draft.writeFile(name + "/" + ExportDirectory.MANIFEST_NAME, output -> output.write(manifest));
    return new Claim(name, draftId, parts);
  }

  private DeltaspanException describeMissingPart() {
    return new DeltaspanException(
        ErrorCode.UNAVAILABLE,
        "a part that a node has written for %s is missing or truncated"
            .formatted(directory.name()));
  }

  private void publishParts(Claim claim) throws IOException {
    claimName(claim);
    try {
      getStore()
          .publishDraft(
              draftId,
              claim.name(),
              claim.parts().stream().map(Part::name).toList(),
              MANIFEST_NAMES);
    } catch (IOException | DeltaspanException failure) {
      // A cancellation has left the claim for the copies that were running.
      Cleanup.runQuietly(
          directory.getLocation(),
          () -> {
            if (!getStore().hasDraft(draftId)) {
              var _ = new Revocation(getStore()).revokeAbandonedClaims(claim.name());
            }
          });
      throw failure;
    }
  }

  /** Only an unused name is claimed, so the recorded files under a claimed one are the export's. */
  private void claimName(Claim claim) throws IOException {
    String name = claim.name();
    NameClaims claims = getClaims();
    Revocation revocation = new Revocation(getStore());
    revocation.requireNoLease(name, revocation.revokeAbandonedClaims(name));
    boolean hasFiles = !getStore().listFiles(name).isEmpty();
    List<String> keys = claims.listKeysOfName(name);
    if ((hasFiles || !keys.isEmpty()) && NameClaims.selectOwnKeys(keys, claim).isEmpty()) {
      throw directory.createConflict(name);
    }
    String key = claims.writeClaim(claim);
    try {
      revocation.requireNoLease(name, revocation.findDeletionLease(name));
      // A claim is released after its manifest is written, so this order misses no other export.
      claims.requireNoOverlappingClaim(claim);
      if (directory.findManifest().isPresent() || hasForeignFile(claim)) {
        throw directory.createConflict(name);
      }
    } catch (IOException | DeltaspanException refusal) {
      Cleanup.runQuietly(directory.getLocation(), () -> claims.releaseClaim(key));
      throw refusal;
    }
  }

  private boolean hasForeignFile(Claim claim) throws IOException {
    List<FileInfo> files =
        getStore().listFiles(claim.name()).stream()
            .filter(file -> !file.key().equals(claim.name() + "/" + ExportDirectory.SUCCESS_NAME))
            .toList();
    return claim.selectParts(files).size() < files.size();
  }
}
