package io.deltaspan.jobs.export;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Hashing;
import io.deltaspan.common.Json;
import io.deltaspan.filestore.FileStore;
import io.deltaspan.filestore.FileStore.FileInfo;
import io.deltaspan.filestore.ParallelCalls;
import io.deltaspan.jobs.export.ExportDirectory.Part;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files by which exports, of any cluster, own their names while they are published. A claim
 * records the files that its export may have left under the name, and is abandoned once its draft
 * is deleted.
 */
record NameClaims(FileStore store) {
  /** The content of a claim's file. */
  record Claim(String name, String draftId, List<Part> parts) {
    /** Returns those of {@code files} that are parts of the export. */
    List<FileInfo> selectParts(List<FileInfo> files) {
      Set<Part> recorded = Set.copyOf(parts);
      return files.stream()
          .filter(file -> recorded.contains(Part.describeFile(name, file)))
          .toList();
    }
  }

  static final String DIRECTORY = ".claims";
  private static final int SEGMENT_DIGEST_BYTES = 8;
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** Returns a file name with a digest per segment, so nested names are prefixes of each other. */
  private static String getKey(String name) {
    return Stream.of(name.split("/", -1))
        .map(segment -> Hashing.computeSha256(segment.getBytes(StandardCharsets.UTF_8)))
        .map(digest -> HexFormat.of().formatHex(digest, 0, SEGMENT_DIGEST_BYTES))
        .collect(Collectors.joining("", DIRECTORY + "/", ""));
  }

  private List<String> listKeys() throws IOException {
    return store.listFiles(DIRECTORY).stream()
        .map(FileInfo::key)
        .filter(key -> !key.startsWith(Revocation.KEY_PREFIX))
        .toList();
  }

  /** Returns the keys of the claims of {@code name}, and of the names above and below it. */
  private List<String> listOverlappingKeys(String name) throws IOException {
    String ownKey = getKey(name);
    return listKeys().stream()
        .filter(key -> key.startsWith(ownKey) || ownKey.startsWith(key))
        .toList();
  }

  /** Returns false if another draft has claimed the name. It may be repeated. */
  boolean acquireClaim(Claim claim) throws IOException {
    return store.claimFile(getKey(claim.name()), Json.encode(claim))
        || hasClaim(claim.name(), claim.draftId());
  }

  boolean hasClaim(String name, String draftId) throws IOException {
    Claim claim = store.findContent(getKey(name)).map(NameClaims::decodeClaim).orElse(null);
    return claim != null && claim.draftId().equals(draftId);
  }

  /** Returns null for the incomplete file that a crash can leave. */
  private static @Nullable Claim decodeClaim(byte[] content) {
    try {
      return Json.decode(content, Claim.class);
    } catch (DeltaspanException _) {
      return null;
    }
  }

  /**
   * Fails if a name above or below the claimed {@code name} has a claim. Of two exports that see
   * each other's claims, the inner one fails for good, and the outer one is retried.
   */
  void requireNoNestedClaim(String name) throws IOException {
    String ownKey = getKey(name);
    for (String key : listOverlappingKeys(name)) {
      if (!key.equals(ownKey)) {
        boolean isOuter = key.startsWith(ownKey);
        throw new DeltaspanException(
            isOuter ? ErrorCode.UNAVAILABLE : ErrorCode.CONFLICT,
            "another export is being published %s %s; choose another name"
                .formatted(isOuter ? "inside" : "around", store.getLocation(name)));
      }
    }
  }

  void releaseClaim(String name, String draftId) throws IOException {
    if (hasClaim(name, draftId)) {
      store.deleteFile(getKey(name));
    }
  }

  /** Revokes all abandoned claims. */
  void revokeAbandonedClaims() throws IOException {
    for (String key : listKeys()) {
      revokeIfAbandoned(key);
    }
  }

  /** Revokes the abandoned claims that are in the way of {@code name}. */
  void revokeAbandonedClaims(String name) throws IOException {
    for (String key : listOverlappingKeys(name)) {
      revokeIfAbandoned(key);
    }
  }

  private void revokeIfAbandoned(String key) throws IOException {
    long deadlineNanos = System.nanoTime() + WRITE_TIMEOUT.toNanos();
    for (FileInfo file; (file = store.findFile(key).orElse(null)) != null; ) {
      Claim claim = store.findContent(key).map(NameClaims::decodeClaim).orElse(null);
      // A claim in a directory is incomplete for good after a crash, but also while it is written.
      if (claim != null || System.nanoTime() - deadlineNanos > 0) {
        revokeIfAbandoned(file, claim);
        return;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /** Deletes the claim, and before it the published files of an export without a manifest. */
  private void revokeIfAbandoned(FileInfo file, @Nullable Claim claim) throws IOException {
    if (claim != null) {
      if (store.hasDraft(claim.draftId())) {
        return;
      }
      // Without its source, a copy that is under way fails.
      store.deleteDraft(claim.draftId());
      if (store.findFile(claim.name() + "/" + ExportDirectory.MANIFEST_NAME).isEmpty()) {
        List<FileInfo> parts = claim.selectParts(store.listFiles(claim.name()));
        if (!parts.isEmpty()) {
          deleteParts(file, claim.name(), parts);
          return;
        }
      }
    }
    if (isCurrent(file)) {
      store.deleteFile(file.key());
    }
  }

  private void deleteParts(FileInfo claimFile, String name, List<FileInfo> parts)
      throws IOException {
    try (Revocation revocation = new Revocation(store, name)) {
      if (isCurrent(claimFile)) {
        revocation.deleteFile(name + "/" + ExportDirectory.SUCCESS_NAME);
        ParallelCalls.forEachItem(parts, part -> revocation.deleteFile(part.key()));
        revocation.deleteFile(claimFile.key());
      }
    }
  }

  /** Another node may have revoked the claim meanwhile, and a new export may have the name. */
  private boolean isCurrent(FileInfo claimFile) throws IOException {
    return claimFile.equals(store.findFile(claimFile.key()).orElse(null));
  }
}
