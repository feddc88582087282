package io.deltaspan.server.job;

import io.deltaspan.api.LoadComparison;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.ingest.input.ImportDirectories;
import io.deltaspan.ingest.input.LoadFingerprint;
import io.deltaspan.ingest.input.LoadRequestValidator;
import io.deltaspan.server.record.LoadDetail;
import java.util.List;
import java.util.Objects;

/** Decides whether an existing snapshot may stand for a load, as {@code load --if-absent} asks. */
public final class LoadComparator {
  private LoadComparator() {}

  /** Throws CONFLICT unless {@code user} loaded {@code snapshot} from equal content and options. */
  public static void requireSameLoad(
      SnapshotRecord snapshot, String user, LoadComparison comparison, ImportDirectories imports) {
    LoadRequest request = JobSubmitter.requireField("load", comparison.load());
    LoadDetail detail = LoadDetail.decode(snapshot);
    LoadFingerprint fingerprint = detail.fingerprint();
    long edgeCount = detail.layout().edgeCount();
    if (!snapshot.user().equals(user)) {
      throw createConflict(snapshot, "belongs to the user " + snapshot.user());
    }
    if (fingerprint == null) {
      boolean directed = detail.layout().directed();
      if (directed != Objects.requireNonNullElse(request.directed(), directed)) {
        throw createConflict(snapshot, directed ? "is directed" : "is undirected");
      }
      if (edgeCount != Objects.requireNonNullElse(request.expectedEdgeCount(), edgeCount)) {
        throw createConflict(snapshot, "has " + edgeCount + " edges");
      }
      if (Boolean.TRUE.equals(comparison.allowMissingFingerprint())) {
        return;
      }
      throw new DeltaspanException(
          ErrorCode.CONFLICT,
          "snapshot '%s' already exists, but has no fingerprint to compare the input with, since an earlier release loaded it or it was generated; to accept it, pass --allow-missing-fingerprint"
              .formatted(snapshot.name()));
    }
    List<String> differences = fingerprint.listOptionDifferences(request, edgeCount);
    if (!differences.isEmpty()) {
      throw createConflict(
          snapshot, "was loaded with other options (" + String.join("; ", differences) + ")");
    }
    String digest = comparison.contentDigest();
    if (digest == null) {
      LoadRequestValidator.validateRequest(request, imports);
      if (request.files().stream().anyMatch(file -> file.chunks() != null)) {
        throw new DeltaspanException(
            ErrorCode.INVALID_INPUT, "pass content_digest instead of uploaded chunks");
      }
      digest = LoadFingerprint.digestImports(request, imports);
    }
    if (!digest.equals(fingerprint.contentDigest())) {
      throw createConflict(snapshot, "was loaded from files with other content");
    }
  }

  private static DeltaspanException createConflict(SnapshotRecord snapshot, String difference) {
    return new DeltaspanException(
        ErrorCode.CONFLICT,
        "snapshot '%s' already exists, but %s; choose another name, or delete the snapshot and its jobs"
            .formatted(snapshot.name(), difference));
  }
}
