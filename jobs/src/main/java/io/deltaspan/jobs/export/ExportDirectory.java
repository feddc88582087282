package io.deltaspan.jobs.export;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.common.SystemErrors;
import io.deltaspan.control.scheduler.Admission;
import io.deltaspan.filestore.FileStore;
import io.deltaspan.filestore.FileStore.FileInfo;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * The files of one server-side export. Its parts are written to a draft, and its manifest commits
 * them. A part always has the same bytes, so nodes may repeat and overlap each other's work.
 *
 * @param fingerprint identifies the result and the request
 */
record ExportDirectory(FileStore store, String name, String fingerprint) {
  private static final String SEGMENT = "[A-Za-z0-9][A-Za-z0-9._=-]{0,127}";
  private static final Pattern NAME = Pattern.compile(SEGMENT + "(/" + SEGMENT + "){0,7}");
  private static final String PART_PREFIX = "part-";
  private static final String MANIFEST_NAME = "_manifest.json";
  private static final int FORMAT_VERSION = 1;

  /** The content of {@code _manifest.json}; {@code parts} are in the order of the export's rows. */
  record Manifest(int formatVersion, String jobId, String fingerprint, List<Part> parts) {}

  record Part(String name, long sizeBytes) {}

  ExportDirectory {
    if (name == null || !NAME.matcher(name).matches()) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "an export's name has up to 8 segments joined by '/', each of 1 to 128 letters, digits, '.', '_', '=' or '-' and beginning with a letter or digit; '%s' does not"
              .formatted(name));
    }
  }

  static long sumSizes(List<Part> parts) {
    return parts.stream().mapToLong(Part::sizeBytes).sum();
  }

  static String formatPartName(int partIndex, String extension) {
    return String.format(Locale.ROOT, "%s%07d.%s", PART_PREFIX, partIndex, extension);
  }

  String getLocation() {
    return store.getLocation(name);
  }

  /** Returns the manifest if this export is complete; {@code CONFLICT} if the name is another's. */
  Optional<Manifest> findManifest() throws IOException {
    String key = "";
    for (String segment : name.split("/", -1)) {
      if (!key.isEmpty() && store.findFile(key + MANIFEST_NAME).isPresent()) {
        throw createConflict(key.substring(0, key.length() - 1));
      }
      if (store.findFile(key + segment).isPresent()) {
        throw createConflict(key + segment);
      }
      key += segment + "/";
    }
    Manifest manifest =
        store
            .findContent(name + "/" + MANIFEST_NAME)
            .map(content -> Json.decode(content, Manifest.class))
            .orElse(null);
    if (manifest != null
        && !(fingerprint.equals(manifest.fingerprint())
            && listParts(store).equals(manifest.parts()))) {
      throw createConflict(name);
    }
    return Optional.ofNullable(manifest);
  }

  /** Fails with {@code CONFLICT} if files other than this export's have its name. */
  void requireUnusedName() throws IOException {
    if (!store.listFiles(name).isEmpty() && findManifest().isEmpty()) {
      throw createConflict(name);
    }
  }

  private DeltaspanException createConflict(String key) {
    return new DeltaspanException(
        ErrorCode.CONFLICT,
        store.getLocation(key) + " already exists with other content; choose another name");
  }

  List<Part> listDraftParts(String draftId) throws IOException {
    return listParts(store.openDraft(draftId));
  }

  private List<Part> listParts(FileStore files) throws IOException {
    return files.listFiles(name).stream()
        .map(file -> new Part(file.key().substring(name.length() + 1), file.sizeBytes()))
        .filter(part -> part.name().matches(PART_PREFIX + "\\d+\\.(csv|parquet)"))
        .toList();
  }

  /** Writes a part unless an earlier attempt has, and its file is intact. Returns its size. */
  long writePart(String draftId, String partName, FileStore.ContentWriter writer)
      throws IOException {
    FileStore draft = store.openDraft(draftId);
    String key = name + "/" + partName;
    if (!isIntact(draft, key, partName)) {
      CRC32C checksum = new CRC32C();
      draft.writeFile(
          key, output -> writer.writeContent(new CheckedOutputStream(output, checksum)));
      draft.writeFile(getChecksumKey(partName, checksum), _ -> {});
    }
    return draft.findFile(key).orElseThrow(() -> new NoSuchFileException(key)).sizeBytes();
  }

  /** Returns the empty file whose name records the checksum of a part. */
  private static String getChecksumKey(String partName, CRC32C checksum) {
    return "_checksums/%s.%08x".formatted(partName, checksum.getValue());
  }

  private static boolean isIntact(FileStore draft, String key, String partName) throws IOException {
    FileInfo file = draft.findFile(key).orElse(null);
    if (file == null) {
      return false;
    }
    CRC32C checksum = new CRC32C();
    try (InputStream input = draft.openFile(file, 0)) {
      input.transferTo(new CheckedOutputStream(OutputStream.nullOutputStream(), checksum));
    } catch (IOException _) {
      return false;
    }
    return draft.findFile(getChecksumKey(partName, checksum)).isPresent();
  }

  /** Commits the draft, which must have {@code partCount} parts with {@code sizeBytes} together. */
  void commitDraft(String draftId, String jobId, int partCount, long sizeBytes) throws IOException {
    // Otherwise the exports n and n/b could both find their names unused.
    synchronized (store) {
      if (findManifest().isEmpty()) {
        requireOnlyOwnFiles(draftId);
        publishParts(draftId, jobId, partCount, sizeBytes);
      }
    }
    store.deleteDraft(draftId);
  }

  /** On object storage, an interrupted commit may have published some files of the draft. */
  private void requireOnlyOwnFiles(String draftId) throws IOException {
    Map<String, Long> ownSizes = new HashMap<>();
    store
        .openDraft(draftId)
        .listFiles(name)
        .forEach(file -> ownSizes.put(file.key(), file.sizeBytes()));
    if (store.listFiles(name).stream()
            .anyMatch(file -> file.sizeBytes() != ownSizes.getOrDefault(file.key(), -1L))
        && findManifest().isEmpty()) {
      throw createConflict(name);
    }
  }

  private void publishParts(String draftId, String jobId, int partCount, long sizeBytes)
      throws IOException {
    List<Part> parts = listDraftParts(draftId);
    if (parts.size() != partCount || sumSizes(parts) != sizeBytes) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE,
          "a part that a node has written for %s is missing or truncated".formatted(name));
    }
    FileStore draft = store.openDraft(draftId);
    byte[] manifest = Json.encode(new Manifest(FORMAT_VERSION, jobId, fingerprint, parts));
    draft.writeFile(name + "/" + MANIFEST_NAME, output -> output.write(manifest));
    draft.writeFile(name + "/_SUCCESS", _ -> {});
    store.publishDraft(draftId, name);
  }

  DeltaspanException describeFailure(IOException failure) {
    return new DeltaspanException(
        SystemErrors.isDiskFull(failure) ? ErrorCode.INSUFFICIENT_CAPACITY : ErrorCode.INTERNAL,
        "cannot write " + getLocation() + ": " + failure,
        failure);
  }

  /** Fails if {@code exportBytes} exceed a limit; {@code verb} says how they are known. */
  void checkSize(String verb, long exportBytes, long writtenBytes, long maxSizeBytes) {
    long availableBytes = store.getAvailableBytes();
    boolean exceedsStore = exportBytes - writtenBytes > availableBytes;
    if (exceedsStore || exportBytes > maxSizeBytes) {
      String reason =
          exceedsStore
              ? "%s has room for %s"
                  .formatted(store.getLocation(""), formatLimit(writtenBytes + availableBytes))
              : "its limit is %s, which --max-size raises".formatted(formatLimit(maxSizeBytes));
      throw new DeltaspanException(
          ErrorCode.INSUFFICIENT_CAPACITY,
          "the export %s %s, and %s; select fewer rows with --source, --targets-file, --max-distance or --nearest"
              .formatted(verb, Admission.formatMebibytes(exportBytes), reason));
    }
  }

  /** Rounds down, so that a size above the limit never prints as equal to it. */
  private static String formatLimit(long bytes) {
    return bytes < 1 << 20
        ? Math.max(0, bytes) + " bytes"
        : Admission.formatMebibytes(bytes >> 20 << 20);
  }
}
