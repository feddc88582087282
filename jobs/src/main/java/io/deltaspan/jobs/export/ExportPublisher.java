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
    Cleanup.runQuietly(
        directory.getLocation(), () -> getClaims().releaseClaim(directory.name(), draftId));
    Cleanup.runQuietly(directory.getLocation(), () -> getStore().deleteDraft(draftId));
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
      // A copy may have ended after a cancellation has deleted the others.
      Cleanup.runQuietly(
          directory.getLocation(),
          () -> {
            if (!getStore().hasDraft(draftId) && getClaims().acquireClaim(claim)) {
              getClaims().revokeAbandonedClaims(claim.name());
            }
          });
      throw failure;
    }
  }

  /** Only an unused name is claimed, so the recorded files under a claimed one are the export's. */
  private void claimName(Claim claim) throws IOException {
    String name = claim.name();
    NameClaims claims = getClaims();
    claims.revokeAbandonedClaims(name);
    if ((!getStore().listFiles(name).isEmpty() && !claims.hasClaim(name, draftId))
        || !claims.acquireClaim(claim)) {
      throw directory.createConflict(name);
    }
    try {
      Revocation.requireNone(getStore(), name);
      if (!claims.hasClaim(name, draftId)) {
        throw new DeltaspanException(
            ErrorCode.UNAVAILABLE,
            "the revocation of an earlier export has deleted the claim of " + name);
      }
      // A claim is released after its manifest is written, so this order misses no other export.
      claims.requireNoOverlappingClaim(name, draftId);
      if (directory.findManifest().isPresent() || hasForeignFile(claim)) {
        throw directory.createConflict(name);
      }
    } catch (DeltaspanException refusal) {
      // The claim stays while it is the record of parts that a cancellation must delete.
      if (claim.selectParts(getStore().listFiles(name)).isEmpty()
          || getStore().findFile(name + "/" + ExportDirectory.MANIFEST_NAME).isPresent()) {
        claims.releaseClaim(name, draftId);
      }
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
