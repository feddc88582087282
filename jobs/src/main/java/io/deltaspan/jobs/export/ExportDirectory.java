package io.deltaspan.jobs.export;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.common.SystemErrors;
import io.deltaspan.control.scheduler.Admission;
import io.deltaspan.filestore.FileStore;
import io.deltaspan.filestore.FileStore.FileInfo;
import io.deltaspan.filestore.RequestLease;
import io.deltaspan.tables.TableFormat;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * The files of one server-side export. Its parts are written to a draft, which {@link
 * ExportPublisher} commits. A part always has the same bytes, so nodes may repeat and overlap each
 * other's work.
 *
 * @param fingerprint identifies the result and the request
 */
record ExportDirectory(FileStore store, String name, String fingerprint) {
  private static final String SEGMENT = "[A-Za-z0-9][A-Za-z0-9._=-]{0,127}";
  private static final Pattern NAME = Pattern.compile(SEGMENT + "(/" + SEGMENT + "){0,7}");
  private static final String PART_PREFIX = "part-";
  private static final Pattern PART_NAME =
      Pattern.compile(
          Stream.of(TableFormat.values())
              .map(TableFormat::getExtension)
              .collect(Collectors.joining("|", PART_PREFIX + "\\d+\\.(", ")")));
  static final String MANIFEST_NAME = "_manifest.json";
  static final String SUCCESS_NAME = "_SUCCESS";
  private static final int FORMAT_VERSION = 1;

  /** The content of {@code _manifest.json}; {@code parts} are in the order of the export's rows. */
  record Manifest(int formatVersion, String jobId, String fingerprint, List<Part> parts) {}

  record Part(String name, long sizeBytes) {
    static Part describeFile(String exportName, FileInfo file) {
      return new Part(file.key().substring(exportName.length() + 1), file.sizeBytes());
    }
  }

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

  Manifest createManifest(String jobId, List<Part> parts) {
    return new Manifest(FORMAT_VERSION, jobId, fingerprint, parts);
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
    Manifest manifest = readManifest().orElse(null);
    if (manifest != null
        && !(fingerprint.equals(manifest.fingerprint())
            && listParts(store).equals(manifest.parts()))) {
      throw createConflict(name);
    }
    return Optional.ofNullable(manifest);
  }

  /** Returns false also if the name is another export's. */
  boolean hasOwnManifest() throws IOException {
    return readManifest().filter(each -> fingerprint.equals(each.fingerprint())).isPresent();
  }

  private Optional<Manifest> readManifest() throws IOException {
    return store
        .findContent(name + "/" + MANIFEST_NAME)
        .map(content -> Json.decode(content, Manifest.class));
  }

  /**
   * Fails with {@code CONFLICT} if files other than this export's, or their deletion, block its
   * name.
   */
  void requireUnusedName() throws IOException {
    Revocation revocation = new Revocation(store);
    Optional<RequestLease.Status> copyLease = revocation.revokeAbandonedClaims(name);
    List<FileInfo> files = store.listFiles(name);
    // Waiting for a lease does not help against a finished export.
    if (files.stream().noneMatch(file -> file.key().endsWith("/" + MANIFEST_NAME))) {
      revocation.requireNoLease(
          name, copyLease.filter(lease -> lease.isStalled() || !files.isEmpty()));
      revocation.requireNoLease(
          name, revocation.findDeletionLease(name).filter(RequestLease.Status::isStalled));
    }
    if (!files.isEmpty() && findManifest().isEmpty()) {
      throw createConflict(name);
    }
  }

  /** Deletes a draft, and the files that it has published without a manifest. */
  void deleteDraft(String draftId) throws IOException {
    store.deleteDraft(draftId);
    var _ = new Revocation(store).revokeAbandonedClaims(name);
  }

  DeltaspanException createConflict(String key) {
    return new DeltaspanException(
        ErrorCode.CONFLICT,
        store.getLocation(key) + " already exists with other content; choose another name");
  }

  List<Part> listDraftParts(String draftId) throws IOException {
    return listParts(store.openDraft(draftId));
  }

  private List<Part> listParts(FileStore files) throws IOException {
    return files.listFiles(name).stream()
        .map(file -> Part.describeFile(name, file))
        .filter(part -> PART_NAME.matcher(part.name()).matches())
        .toList();
  }

  /** Writes a part unless an earlier attempt has, and its file is intact. Returns its size. */
  long writePart(String draftId, String partName, FileStore.ContentWriter writer)
      throws IOException {
    FileStore draft = store.openDraft(draftId);
    String key = name + "/" + partName;
    FileInfo file = draft.findFile(key).orElse(null);
    if (file != null && isIntact(draft, file, partName)) {
      return file.sizeBytes();
    }
    CRC32C checksum = new CRC32C();
    AtomicLong sizeBytes = new AtomicLong();
    draft.writeFile(
        key,
        output ->
            writer.writeContent(
                new CheckedOutputStream(output, checksum) {
                  @Override
                  public void write(int value) throws IOException {
                    write(new byte[] {(byte) value}, 0, 1);
                  }

                  @Override
                  public void write(byte[] bytes, int start, int length) throws IOException {
                    super.write(bytes, start, length);
                    sizeBytes.addAndGet(length);
                  }
                }));
    draft.writeFile(getChecksumKey(partName, checksum), _ -> {});
    return sizeBytes.get();
  }

  /** Returns the empty file whose name records the checksum of a part. */
  private static String getChecksumKey(String partName, CRC32C checksum) {
    return "_checksums/%s.%08x".formatted(partName, checksum.getValue());
  }

  private static boolean isIntact(FileStore draft, FileInfo file, String partName)
      throws IOException {
    CRC32C checksum = new CRC32C();
    try {
      draft.readFile(
          file,
          0,
          input ->
              input.transferTo(new CheckedOutputStream(OutputStream.nullOutputStream(), checksum)));
    } catch (IOException _) {
      return false;
    }
    return draft.findFile(getChecksumKey(partName, checksum)).isPresent();
  }

  DeltaspanException describeFailure(IOException failure) {
    return new DeltaspanException(
        SystemErrors.isDiskFull(failure) ? ErrorCode.INSUFFICIENT_CAPACITY : ErrorCode.INTERNAL,
        "cannot write " + getLocation() + ": " + failure,
        failure);
  }

  /** Fails if {@code exportBytes} exceed a limit; {@code verb} says how they are known. */
  void checkSize(String verb, long exportBytes, long writtenBytes, long maxSizeBytes)
      throws IOException {
    long availableBytes = store.getAvailableBytes();
    boolean exceedsStore = exportBytes - writtenBytes > availableBytes;
    boolean exceedsLimit = exportBytes > maxSizeBytes;
    if (exceedsStore || exceedsLimit) {
      // Free space may return, whereas waiting never helps against the limit.
      String prefix = exceedsLimit ? DeltaspanException.JOB_TOO_LARGE_MESSAGE + ": " : "";
      String reason =
          exceedsStore
              ? "%s has room for %s"
                  .formatted(store.getLocation(""), formatLimit(writtenBytes + availableBytes))
              : "its limit is %s, which --max-size raises".formatted(formatLimit(maxSizeBytes));
      throw new DeltaspanException(
          ErrorCode.INSUFFICIENT_CAPACITY,
          "%sthe export %s %s, and %s; select fewer rows with --source, --targets-file, --max-distance or --nearest"
              .formatted(prefix, verb, Admission.formatMebibytes(exportBytes), reason));
    }
  }

  /** Rounds down, so that a size above the limit never prints as equal to it. */
  private static String formatLimit(long bytes) {
    return bytes < 1 << 20
        ? Math.max(0, bytes) + " bytes"
        : Admission.formatMebibytes(bytes >> 20 << 20);
  }
}
