package io.deltaspan.query.rows;

import io.deltaspan.api.UnfinishedExport;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.DurableFiles;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.FileModes;
import io.deltaspan.common.FileStatus;
import io.deltaspan.common.Json;
import io.deltaspan.common.PageCache;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * The files of one server-side export. Parts are written in a hidden staging directory, which gets
 * the export's name by one rename when all are synced. A part is renamed when it is whole and
 * always has the same bytes, so nodes may repeat, resume and overlap each other's work.
 *
 * @param fingerprint identifies the result and the request
 */
record ExportDirectory(Path root, String name, String fingerprint) {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");
  static final String PART_PREFIX = "part-";
  private static final String MANIFEST_NAME = "_manifest.json";
  private static final String ORIGIN_NAME = "_origin.json";
  private static final String MARKER_NAME = "_SUCCESS";
  private static final int FORMAT_VERSION = 1;
  private static final Pattern STAGING_NAME =
      Pattern.compile(
          "\\.(?<name>"
              + NAME.pattern()
              + ")\\.(?<fingerprint>[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12})(?<suffix>(\\.v\\d+)?\\.partial|\\.cancelled)");
  private static final String CANCELLATION_SUFFIX = ".cancelled";
  private static final String CHECKSUM_SUFFIX = ".checksum";
  private static final Pattern CHECKSUM_NAME =
      Pattern.compile("\\." + PART_PREFIX + ".+" + Pattern.quote(CHECKSUM_SUFFIX));
  private static final Pattern TEMPORARY_NAME =
      Pattern.compile("\\.[0-9a-f-]{36}" + Pattern.quote(DurableFiles.TEMPORARY_SUFFIX));

  /** Changes with the cuts or the bytes of parts, so that a release never resumes another's. */
  private static final String STAGING_SUFFIX = ".v3.partial";

  /** An unfinished export can be resumed for this long after its last write. */
  static final Duration STAGING_RETENTION = Duration.ofHours(24);

  /** The content of {@code _manifest.json}; {@code parts} are in the order of the export's rows. */
  record Manifest(int formatVersion, String jobId, String fingerprint, List<Part> parts) {}

  /** An export that has written nothing for this long is listed as interrupted. */
  private static final Duration MAX_IDLE_TIME = Duration.ofMinutes(1);

  /** The modification time of {@code _origin.json} after a failure, which needs no free space. */
  private static final FileTime FAILURE_TIME = FileTime.from(Instant.parse("2000-01-01T00:00:00Z"));

  /**
   * The content of {@code _origin.json}, which only the staging directory has, and of the marker of
   * a cancelled export.
   *
   * @param tokenId that of the user's token; null for the root token
   * @param requestId that of the request that started the export
   */
  record Origin(
      String jobId,
      String user,
      long startedAtMillis,
      int partCount,
      @Nullable String tokenId,
      @Nullable String requestId) {
    String formatStartTime() {
      return Instant.ofEpochMilli(startedAtMillis).toString();
    }
  }

  record Part(String name, long sizeBytes) {}

  /** Writes the content of a file. */
  interface ContentWriter {
    void writeContent(OutputStream output) throws IOException;
  }

  ExportDirectory {
    if (name == null || !NAME.matcher(name).matches()) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "an export's name has 1 to 128 letters, digits, '.', '_' or '-', and begins with a letter or digit; '%s' does not"
              .formatted(name));
    }
  }

  Path getPath() {
    return root.resolve(name);
  }

  private Path getStagingPath() {
    return root.resolve("." + name + "." + fingerprint + STAGING_SUFFIX);
  }

  private Path getCancellationPath() {
    return root.resolve("." + name + "." + fingerprint + CANCELLATION_SUFFIX);
  }

  /** Returns a path that expires like a staging directory, and that no list shows. */
  private static Path createUnlistedPath(Path root, @Nullable String requestId) {
    return root.resolve("." + deriveStartName(requestId) + "." + UUID.randomUUID() + ".partial");
  }

  /** Returns the name of the unlisted directories in which a request prepares its start. */
  private static String deriveStartName(@Nullable String requestId) {
    return requestId == null
        ? "unlisted"
        : "start-" + UUID.nameUUIDFromBytes(requestId.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the manifest if this export is complete; {@code CONFLICT} if the name is another's. */
  Optional<Manifest> findManifest() throws IOException {
    if (!FileStatus.isPresent(getPath(), LinkOption.NOFOLLOW_LINKS)) {
      return Optional.empty();
    }
    Path file = getPath().resolve(MANIFEST_NAME);
    if (FileStatus.isDirectory(getPath(), LinkOption.NOFOLLOW_LINKS)
        && FileStatus.isRegularFile(file)) {
      Manifest manifest = Json.decode(Files.readAllBytes(file), Manifest.class);
      if (fingerprint.equals(manifest.fingerprint()) && hasParts(getPath(), manifest.parts())) {
        deleteWorkingFiles();
        return Optional.of(manifest);
      }
    }
    throw new DeltaspanException(
        ErrorCode.CONFLICT, getPath() + " already exists with other content; choose another name");
  }

  /** Returns false before the export starts, and after it was committed or cancelled. */
  boolean isStaged() throws IOException {
    return FileStatus.isDirectory(getStagingPath());
  }

  /**
   * Keeps the origin of an export that is resumed. Fails with {@code CONFLICT} if an unfinished
   * export has the name; of two that start at once, at least one sees the other.
   *
   * <p>Returns false if the request has been answered. {@code isAnswered} runs between the
   * preparation of the directory and its rename, so {@link #revokeStarts} stops an attempt that
   * pauses after that check.
   */
  boolean createStaging(Origin origin, BooleanSupplier isAnswered) throws IOException {
    if (isStaged()) {
      return true;
    }
    if (!Files.isDirectory(root)) {
      DurableFiles.createDirectories(root);
      FileModes.applyInheritedUmask(root);
    }
    requireUnusedName();
    Path directory = Files.createDirectory(createUnlistedPath(root, origin.requestId()));
    try {
      FileModes.applyInheritedUmask(directory);
      writeFile(directory, ORIGIN_NAME, output -> output.write(Json.encode(origin)));
      if (isAnswered.getAsBoolean()) {
        return false;
      }
      Files.move(directory, getStagingPath(), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException failure) {
      if (isAnswered.getAsBoolean()) {
        return false;
      }
      // Another node may have started the same export.
      if (!isStaged()) {
        throw failure;
      }
    } finally {
      deleteStaging(root, directory);
    }
    DurableFiles.syncDirectory(root);
    try {
      requireUnusedName();
    } catch (DeltaspanException conflict) {
      deleteStaging();
      throw conflict;
    }
    // A marker with this origin is of a cancellation after the rename.
    if (!findCancellation().equals(Optional.of(origin))) {
      Files.deleteIfExists(getCancellationPath());
    }
    return true;
  }

  /** Deletes the directories that attempts of {@code requestId} have prepared but not renamed. */
  static void revokeStarts(Path root, String requestId) throws IOException {
    String prefix = "." + deriveStartName(requestId) + ".";
    for (Path file : FileStatus.isDirectory(root) ? listFiles(root) : List.<Path>of()) {
      if (file.toFile().getName().startsWith(prefix)) {
        deleteStaging(root, file);
      }
    }
  }

  private void requireUnusedName() throws IOException {
    for (ExportDirectory other : listStaged(root)) {
      if (other.name.equals(name) && !equals(other) && other.findOrigin().isPresent()) {
        throw new DeltaspanException(
            ErrorCode.CONFLICT,
            "an unfinished export of other rows has the name '%s'; cancel it, or choose another name"
                .formatted(name));
      }
    }
    var _ = findManifest();
  }

  /** Returns the exports in {@code root} that have a staging directory, by name. */
  static List<ExportDirectory> listStaged(Path root) throws IOException {
    return listExports(root, STAGING_SUFFIX);
  }

  static List<ExportDirectory> listCancelled(Path root) throws IOException {
    return listExports(root, CANCELLATION_SUFFIX);
  }

  private static List<ExportDirectory> listExports(Path root, String suffix) throws IOException {
    return (FileStatus.isDirectory(root) ? listFiles(root) : List.<Path>of())
        .stream()
            .map(file -> file.toFile().getName())
            .sorted()
            .map(STAGING_NAME::matcher)
            .filter(match -> match.matches() && match.group("suffix").equals(suffix))
            .map(
                match -> new ExportDirectory(root, match.group("name"), match.group("fingerprint")))
            .toList();
  }

  /** Returns nothing unless the export is staged. */
  Optional<Origin> findOrigin() throws IOException {
    return readOrigin(getStagingPath().resolve(ORIGIN_NAME));
  }

  /** Returns the origin of the export if it was cancelled, and has not been started again. */
  Optional<Origin> findCancellation() throws IOException {
    return readOrigin(getCancellationPath());
  }

  private static Optional<Origin> readOrigin(Path file) throws IOException {
    try {
      return Optional.of(Json.decode(Files.readAllBytes(file), Origin.class));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  /**
   * Deletes the staged parts, and keeps the origin as a marker for the nodes that get later polls.
   * It needs no free space. Returns false if the export was committed or cancelled first.
   */
  boolean cancelStaging(long nowMillis) throws IOException {
    Path origin = getStagingPath().resolve(ORIGIN_NAME);
    try {
      long latestMillis = Math.max(nowMillis, readFileSystemMillis(root).orElse(nowMillis));
      Files.setLastModifiedTime(origin, FileTime.fromMillis(latestMillis));
      Files.move(origin, getCancellationPath(), StandardCopyOption.ATOMIC_MOVE);
    } catch (NoSuchFileException _) {
      return false;
    }
    if (!deleteStaging(root, getStagingPath()) && FileStatus.isPresent(getPath())) {
      Files.deleteIfExists(getCancellationPath());
      return false;
    }
    DurableFiles.syncDirectory(root);
    return true;
  }

  /** Deletes the parts that an interrupted {@link #cancelStaging} has left. */
  void finishCancellation() throws IOException {
    if (isStaged() && findOrigin().isEmpty() && findCancellation().isPresent()) {
      deleteStaging();
    }
  }

  /** Returns nothing if the export is being committed or deleted. */
  Optional<UnfinishedExport> describeStaging(long nowMillis) throws IOException {
    Origin origin = findOrigin().orElse(null);
    if (origin == null) {
      return Optional.empty();
    }
    try {
      boolean isRunning =
          !Files.getLastModifiedTime(getStagingPath().resolve(ORIGIN_NAME)).equals(FAILURE_TIME)
              && isRecent(Files.getLastModifiedTime(getStagingPath()).toMillis(), nowMillis);
      LongSummaryStatistics sizes = measureStagedParts();
      return Optional.of(
          new UnfinishedExport(
              name,
              isRunning ? "running" : "interrupted",
              origin.jobId(),
              origin.user(),
              origin.formatStartTime(),
              origin.partCount(),
              (int) sizes.getCount(),
              sizes.getSum()));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  /** A modification time that is far from the leader's time may be that of another clock. */
  private boolean isRecent(long modifiedMillis, long leaderMillis) {
    long maxIdleMillis = MAX_IDLE_TIME.toMillis();
    return Math.abs(leaderMillis - modifiedMillis) < maxIdleMillis
        || readFileSystemMillis(root).orElse(leaderMillis) - modifiedMillis < maxIdleMillis;
  }

  LongSummaryStatistics measureStagedParts() throws IOException {
    return (isStaged() ? listFiles(getStagingPath()) : List.<Path>of())
        .stream()
            .map(Path::toFile)
            .filter(file -> file.getName().startsWith(PART_PREFIX))
            .mapToLong(File::length)
            .summaryStatistics();
  }

  /** Has the listing show a failed export as interrupted, although its last parts still arrive. */
  void markInterrupted() {
    setOriginTime(FAILURE_TIME.toMillis());
  }

  /** Undoes {@link #markInterrupted}. */
  void markRunning() {
    setOriginTime(System.currentTimeMillis());
  }

  private void setOriginTime(long millis) {
    var _ = getStagingPath().resolve(ORIGIN_NAME).toFile().setLastModified(millis);
  }

  /** Deletes the staged parts. The writers on all nodes then fail. */
  void deleteStaging() throws IOException {
    deleteStaging(root, getStagingPath());
  }

  /**
   * Deletes the staging directories and markers of cancellations in {@code root} that were last
   * written more than {@link #STAGING_RETENTION} ago, both by {@code leaderClock} and by the clock
   * that dates the files. Any number of nodes may do so at once.
   */
  static void deleteAbandonedStaging(Path root, LongSupplier leaderClock) throws IOException {
    for (Path staging : listFiles(root)) {
      if (STAGING_NAME.matcher(staging.toFile().getName()).matches()
          && hasExpired(staging, leaderClock.getAsLong())
          // A full file system is still cleaned.
          && hasExpired(staging, readFileSystemMillis(root).orElse(Long.MAX_VALUE))) {
        if (Files.isDirectory(staging, LinkOption.NOFOLLOW_LINKS)) {
          deleteStaging(root, staging);
        } else if (staging.toString().endsWith(CANCELLATION_SUFFIX)) {
          Files.deleteIfExists(staging);
        }
      }
    }
  }

  private static boolean hasExpired(Path staging, long nowMillis) {
    long modifiedMillis = staging.toFile().lastModified(); // 0 after an I/O error.
    return modifiedMillis != 0 && modifiedMillis < nowMillis - STAGING_RETENTION.toMillis();
  }

  /** Returns the modification time of a new entry in {@code root}, if one can be created. */
  private static OptionalLong readFileSystemMillis(Path root) {
    File probe = createUnlistedPath(root, null).toFile();
    long millis = probe.mkdir() ? probe.lastModified() : 0;
    var _ = probe.delete();
    return millis == 0 ? OptionalLong.empty() : OptionalLong.of(millis);
  }

  /**
   * Renames {@code staging} first, so that a concurrent commit fails rather than publishes a
   * directory that is losing parts. If this is interrupted, the new name expires in its turn.
   * Returns false if another node has deleted or committed it.
   */
  private static boolean deleteStaging(Path root, Path staging) throws IOException {
    Path renamed = createUnlistedPath(root, null);
    try {
      Files.move(staging, renamed, StandardCopyOption.ATOMIC_MOVE);
      deleteFiles(renamed, _ -> true);
      Files.delete(renamed);
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  void requireStaged() throws IOException {
    if (!isStaged()) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "a node cannot see %s; the export directory must be one file system that all nodes share"
              .formatted(getStagingPath()));
    }
  }

  /** Writes a part unless an earlier attempt has, and its file is still intact. */
  Part writePart(String partName, ContentWriter writer) throws IOException {
    requireStaged();
    Path file = getStagingPath().resolve(partName);
    if (!isIntact(file)) {
      writeFile(
          getStagingPath(),
          partName,
          output -> {
            CRC32C checksum = new CRC32C();
            writer.writeContent(new CheckedOutputStream(output, checksum));
            var _ = getChecksumPath(file, checksum).toFile().createNewFile();
          });
    }
    return new Part(partName, Files.size(file));
  }

  /** Returns the empty file whose name records the checksum of a staged part. */
  private static Path getChecksumPath(Path part, CRC32C checksum) {
    return part.resolveSibling(
        ".%s.%08x%s".formatted(part.getFileName(), checksum.getValue(), CHECKSUM_SUFFIX));
  }

  private static boolean isIntact(Path part) {
    PageCache.evictFile(part);
    CRC32C checksum = new CRC32C();
    try {
      Files.copy(part, new CheckedOutputStream(OutputStream.nullOutputStream(), checksum));
      return Files.exists(getChecksumPath(part, checksum));
    } catch (IOException _) {
      return false;
    }
  }

  /** Publishes the staged {@code parts} under the export's name. */
  void commitParts(String jobId, List<Part> parts) throws IOException {
    Path staging = getStagingPath();
    if (findManifest().isPresent()) {
      deleteStaging(root, staging);
      return;
    }
    if (!hasParts(staging, parts)) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE, "a part that a node has written is missing in " + staging);
    }
    byte[] manifest = Json.encode(new Manifest(FORMAT_VERSION, jobId, fingerprint, parts));
    writeFile(staging, MANIFEST_NAME, output -> output.write(manifest));
    writeFile(staging, MARKER_NAME, _ -> {});
    DurableFiles.syncDirectory(staging);
    Files.move(staging, getPath(), StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncDirectory(root);
    deleteWorkingFiles();
  }

  /** Only after the rename can no other run of the export add a temporary file. */
  private void deleteWorkingFiles() throws IOException {
    deleteFiles(
        getPath(),
        file ->
            file.endsWith(ORIGIN_NAME)
                || CHECKSUM_NAME.matcher(file.toFile().getName()).matches()
                || TEMPORARY_NAME.matcher(file.toFile().getName()).matches());
  }

  /** Unlike a node's own files, it gets the permissions of the umask, since analysts read it. */
  private static void writeFile(Path directory, String fileName, ContentWriter writer)
      throws IOException {
    Path temporary = directory.resolve("." + UUID.randomUUID() + DurableFiles.TEMPORARY_SUFFIX);
    try {
      try (FileChannel channel =
          FileChannel.open(temporary, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
        FileModes.applyInheritedUmask(temporary);
        writer.writeContent(Channels.newOutputStream(channel));
        channel.force(false);
      }
      Files.move(temporary, directory.resolve(fileName), StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  private static void deleteFiles(Path directory, Predicate<Path> filter) throws IOException {
    for (Path file : listFiles(directory)) {
      if (filter.test(file)) {
        Files.deleteIfExists(file);
      }
    }
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }

  /** No part is empty, and the length of a missing file is 0. */
  private static boolean hasParts(Path directory, List<Part> parts) throws IOException {
    for (Part part : parts) {
      if (FileStatus.findAttributes(directory.resolve(part.name()))
              .map(BasicFileAttributes::size)
              .orElse(0L)
          != part.sizeBytes()) {
        return false;
      }
    }
    return true;
  }
}
