package io.deltaspan.jobs.export;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Hashing;
import io.deltaspan.common.Json;
import io.deltaspan.filestore.Cleanup;
import io.deltaspan.filestore.FileStore;
import io.deltaspan.filestore.FileStore.FileInfo;
import io.deltaspan.jobs.export.ExportDirectory.Part;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The files by which exports, of any cluster, own their names while they are published. Each
 * attempt at a commit writes a claim, and continues only if it then sees none of another draft. No
 * key is used twice, so a late deletion removes no other claim. A claim that cannot be deleted is
 * released by a marker.
 */
record NameClaims(FileStore store) {
  /**
   * The content of a claim's file.
   *
   * @param parts those that the export may have left under the name; empty once it has finished
   */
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
  private static final String RELEASE_SUFFIX = ".released";
  private static final int SEGMENT_DIGEST_BYTES = 8;

  /** Returns a file name with a digest per segment, so nested names are prefixes of each other. */
  private static String getNamePrefix(String name) {
    return Stream.of(name.split("/", -1))
        .map(NameClaims::formatDigest)
        .collect(Collectors.joining("", DIRECTORY + "/", ""));
  }

  private static String getDraftPrefix(String name, String draftId) {
    return getNamePrefix(name) + "-" + formatDigest(draftId) + "-";
  }

  private static String formatDigest(String text) {
    byte[] digest = Hashing.computeSha256(text.getBytes(StandardCharsets.UTF_8));
    return HexFormat.of().formatHex(digest, 0, SEGMENT_DIGEST_BYTES);
  }

  private List<String> listFileKeys() throws IOException {
    return store.listFiles(DIRECTORY).stream().map(FileInfo::key).toList();
  }

  /** Returns the keys of the claims that have not been released. */
  List<String> listKeys() throws IOException {
    List<String> keys = listFileKeys();
    Set<String> keySet = Set.copyOf(keys);
    return keys.stream()
        .filter(key -> !key.endsWith(RELEASE_SUFFIX) && !keySet.contains(key + RELEASE_SUFFIX))
        .toList();
  }

  /** Returns the claims of {@code name}, and of the names above and below it. */
  List<String> listOverlappingKeys(String name) throws IOException {
    String prefix = getNamePrefix(name);
    return listKeys().stream()
        .filter(key -> key.startsWith(prefix) || prefix.startsWith(key.split("-", 2)[0]))
        .toList();
  }

  List<String> listKeysOfName(String name) throws IOException {
    String prefix = getNamePrefix(name) + "-";
    return listKeys().stream().filter(key -> key.startsWith(prefix)).toList();
  }

  /** Returns those of {@code keys} that belong to the name and the draft of {@code claim}. */
  static List<String> selectOwnKeys(List<String> keys, Claim claim) {
    String prefix = getDraftPrefix(claim.name(), claim.draftId());
    return keys.stream().filter(key -> key.startsWith(prefix)).toList();
  }

  /** Returns no claim if its file is absent or damaged. */
  Optional<Claim> findClaim(String key) throws IOException {
    Optional<byte[]> content = store.findContent(key);
    try {
      return content.map(json -> Json.decode(json, Claim.class));
    } catch (DeltaspanException _) {
      return Optional.empty();
    }
  }

  /** Returns the new claim's key. */
  String writeClaim(Claim claim) throws IOException {
    String key = getDraftPrefix(claim.name(), claim.draftId()) + UUID.randomUUID();
    store.writeFile(key, output -> output.write(Json.encode(claim)));
    return key;
  }

  /**
   * Fails if another draft has a claim of the name of {@code claim}, or of one above or below it.
   * An inner export fails for good, and the others are retried.
   */
  void requireNoOverlappingClaim(Claim claim) throws IOException {
    String prefix = getNamePrefix(claim.name());
    for (String key : listOverlappingKeys(claim.name())) {
      if (!key.startsWith(getDraftPrefix(claim.name(), claim.draftId()))) {
        boolean isInner = !key.startsWith(prefix);
        throw new DeltaspanException(
            isInner ? ErrorCode.CONFLICT : ErrorCode.UNAVAILABLE,
            "another export is being published %s %s; choose another name"
                .formatted(
                    isInner ? "around" : key.startsWith(prefix + "-") ? "as" : "inside",
                    store.getLocation(claim.name())));
      }
    }
  }

  void releaseClaim(String key) throws IOException {
    try {
      store.deleteFile(key);
    } catch (IOException | DeltaspanException _) {
      store.writeFile(key + RELEASE_SUFFIX, _ -> {});
    }
  }

  /** While a late copy of a finished export may arrive, a claim without parts keeps its name. */
  void releaseFinishedClaims(String name, String draftId) throws IOException {
    Claim finished = new Claim(name, draftId, List.of());
    List<String> keys = selectOwnKeys(listKeys(), finished);
    if (!keys.isEmpty() && store.findPublicationLease(draftId).isPresent()) {
      var _ = writeClaim(finished);
    }
    for (String key : keys) {
      releaseClaim(key);
    }
  }

  void deleteReleasedClaims() {
    Cleanup.runQuietly(
        store.getLocation(DIRECTORY),
        () -> {
          for (String key : listFileKeys()) {
            if (key.endsWith(RELEASE_SUFFIX)) {
              store.deleteFile(key.substring(0, key.length() - RELEASE_SUFFIX.length()));
              store.deleteFile(key);
            }
          }
        });
  }
}
