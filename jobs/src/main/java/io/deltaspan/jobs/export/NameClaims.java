package io.deltaspan.jobs.export;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Hashing;
import io.deltaspan.common.Json;
import io.deltaspan.filestore.Cleanup;
import io.deltaspan.filestore.FileStore;
import io.deltaspan.filestore.FileStore.FileInfo;
import io.deltaspan.filestore.ParallelCalls;
import io.deltaspan.jobs.export.ExportDirectory.Part;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files by which exports, of any cluster, own their names while they are published. A claim
 * records the files that its export may have left under the name, and is abandoned once its draft
 * is deleted. One that cannot be deleted is released by a marker, and the next claim of its name
 * has a key with a generation number.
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

  private record Listing(List<FileInfo> held, List<FileInfo> released) {}

  static final String DIRECTORY = ".claims";
  private static final String RELEASE_KEY_PREFIX = DIRECTORY + "/released-";
  private static final int SEGMENT_DIGEST_BYTES = 8;
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** Returns a file name with a digest per segment, so nested names are prefixes of each other. */
  private static String getKey(String name) {
    return Stream.of(name.split("/", -1))
        .map(NameClaims::formatDigest)
        .collect(Collectors.joining("", DIRECTORY + "/", ""));
  }

  private static String formatDigest(String text) {
    byte[] digest = Hashing.computeSha256(text.getBytes(StandardCharsets.UTF_8));
    return HexFormat.of().formatHex(digest, 0, SEGMENT_DIGEST_BYTES);
  }

  /** Returns the key of the name of {@code claimFile}. */
  private static String getNameKey(FileInfo claimFile) {
    return claimFile.key().split("-", 2)[0];
  }

  /** Returns the empty file that releases this version of {@code claimFile}, and no later one. */
  private static String getReleaseKey(FileInfo claimFile) {
    return RELEASE_KEY_PREFIX + formatDigest(claimFile.key() + " " + claimFile.version());
  }

  private Listing listClaims(Predicate<String> selectsNameKey) throws IOException {
    List<FileInfo> files = store.listFiles(DIRECTORY);
    Set<String> keys = files.stream().map(FileInfo::key).collect(Collectors.toSet());
    Listing listing = new Listing(new ArrayList<>(), new ArrayList<>());
    for (FileInfo file : files) {
      if (!file.key().startsWith(Revocation.KEY_PREFIX)
          && !file.key().startsWith(RELEASE_KEY_PREFIX)
          && selectsNameKey.test(getNameKey(file))) {
        (keys.contains(getReleaseKey(file)) ? listing.released() : listing.held()).add(file);
      }
    }
    return listing;
  }

  /** Returns the claims of {@code name}, and of the names above and below it. */
  private Listing listOverlappingClaims(String name) throws IOException {
    String ownKey = getKey(name);
    return listClaims(key -> key.startsWith(ownKey) || ownKey.startsWith(key));
  }

  /** Returns false if another draft has claimed the name. It may be repeated. */
  boolean acquireClaim(Claim claim) throws IOException {
    String nameKey = getKey(claim.name());
    Listing listing = listClaims(nameKey::equals);
    Set<String> usedKeys =
        listing.released().stream().map(FileInfo::key).collect(Collectors.toSet());
    String key = nameKey;
    for (int generation = 1; usedKeys.contains(key); generation++) {
      key = nameKey + "-" + generation;
    }
    return (listing.held().isEmpty() && store.claimFile(key, Json.encode(claim)))
        || hasClaim(claim.name(), claim.draftId());
  }

  boolean hasClaim(String name, String draftId) throws IOException {
    return !listOwnClaims(name, draftId).isEmpty();
  }

  private List<FileInfo> listOwnClaims(String name, String draftId) throws IOException {
    List<FileInfo> files = new ArrayList<>();
    for (FileInfo file : listClaims(getKey(name)::equals).held()) {
      if (belongsToDraft(file, draftId)) {
        files.add(file);
      }
    }
    return files;
  }

  private boolean belongsToDraft(FileInfo claimFile, String draftId) throws IOException {
    Claim claim = store.findContent(claimFile.key()).map(NameClaims::decodeClaim).orElse(null);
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
   * Fails if another draft has a claim of the claimed {@code name}, or of one above or below it. Of
   * two nested exports that see each other's claims, the inner one fails for good, and the outer
   * one is retried.
   */
  void requireNoOverlappingClaim(String name, String draftId) throws IOException {
    String ownKey = getKey(name);
    for (FileInfo file : listOverlappingClaims(name).held()) {
      boolean isSameName = getNameKey(file).equals(ownKey);
      if (!isSameName || !belongsToDraft(file, draftId)) {
        boolean isOuter = !isSameName && file.key().startsWith(ownKey);
        throw new DeltaspanException(
            isOuter ? ErrorCode.UNAVAILABLE : ErrorCode.CONFLICT,
            "another export is being published %s %s; choose another name"
                .formatted(
                    isSameName ? "as" : isOuter ? "inside" : "around", store.getLocation(name)));
      }
    }
  }

  void releaseClaim(String name, String draftId) throws IOException {
    for (FileInfo file : listOwnClaims(name, draftId)) {
      try {
        store.deleteFile(file.key());
      } catch (IOException | DeltaspanException _) {
        store.writeFile(getReleaseKey(file), _ -> {});
      }
    }
  }

  /** Revokes all abandoned claims. */
  void revokeAbandonedClaims() throws IOException {
    revokeAbandonedClaims(listClaims(_ -> true));
  }

  /** Revokes the abandoned claims that are in the way of {@code name}. */
  void revokeAbandonedClaims(String name) throws IOException {
    revokeAbandonedClaims(listOverlappingClaims(name));
  }

  private void revokeAbandonedClaims(Listing listing) throws IOException {
    for (FileInfo file : listing.held()) {
      revokeIfAbandoned(file.key());
    }
    Cleanup.runQuietly(
        store.getLocation(DIRECTORY),
        () -> {
          for (FileInfo file : listing.released()) {
            if (isCurrent(file)) {
              store.deleteFile(file.key());
              store.deleteFile(getReleaseKey(file));
            }
          }
        });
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
      // A claim is released before its draft is deleted, and its name may then be another's.
      if (store.hasDraft(claim.draftId()) || store.findFile(getReleaseKey(file)).isPresent()) {
        return;
      }
      // Without its source, a copy that is under way fails.
      store.deleteDraft(claim.draftId());
      if (store.findFile(claim.name() + "/" + ExportDirectory.MANIFEST_NAME).isEmpty()) {
        List<FileInfo> parts = claim.selectParts(store.listFiles(claim.name()));
        // Beside a claim of another generation, the parts may be that export's.
        if (!parts.isEmpty() && listClaims(getNameKey(file)::equals).held().size() <= 1) {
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
      // Only checks after the marker count, since a rewritten claim has its old version. Another
      // export keeps its claim until it has written its manifest, so this order misses none.
      if (isCurrent(claimFile)
          && listClaims(getNameKey(claimFile)::equals).held().size() <= 1
          && store.findFile(name + "/" + ExportDirectory.MANIFEST_NAME).isEmpty()) {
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
