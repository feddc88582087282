package io.deltaspan.server.query;

import io.deltaspan.api.UnfinishedExport;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.DurableFiles;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.FileModes;
import io.deltaspan.common.Json;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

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
              + ")\\.(?<fingerprint>[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12})(\\.v\\d+)?\\.partial");

  /** Changes with the cuts or the bytes of parts, so that a release never resumes another's. */
  private static final String STAGING_SUFFIX = ".v3.partial";

  /** An unfinished export can be resumed for this long after its last write. */
  static final Duration STAGING_RETENTION = Duration.ofHours(24);

  /** The content of {@code _manifest.json}; {@code parts} are in the order of the export's rows. */
  record Manifest(int formatVersion, String jobId, String fingerprint, List<Part> parts) {}

  /** An export that has written nothing for this long is listed as interrupted. */
  private static final Duration MAX_IDLE_TIME = Duration.ofMinutes(1);

  /** The content of {@code _origin.json}, which only the staging directory has. */
  record Origin(String jobId, String user, long startedAtMillis, int partCount) {}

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

  /** Returns the manifest if this export is complete; {@code CONFLICT} if the name is another's. */
  Optional<Manifest> findManifest() throws IOException {
    if (!Files.exists(getPath(), LinkOption.NOFOLLOW_LINKS)) {
      return Optional.empty();
    }
    Path file = getPath().resolve(MANIFEST_NAME);
    if (Files.isDirectory(getPath(), LinkOption.NOFOLLOW_LINKS) && Files.isRegularFile(file)) {
      Manifest manifest = Json.decode(Files.readAllBytes(file), Manifest.class);
      if (fingerprint.equals(manifest.fingerprint()) && hasParts(getPath(), manifest.parts())) {
        return Optional.of(manifest);
      }
    }
    throw new DeltaspanException(
        ErrorCode.CONFLICT, getPath() + " already exists with other content; choose another name");
  }

  /** Returns false before the export starts, and after it was committed or cancelled. */
  boolean isStaged() {
    return Files.isDirectory(getStagingPath());
  }

  /** Keeps the origin of an export that is resumed. */
  void createStaging(Origin origin) throws IOException {
    boolean hasRoot = Files.isDirectory(root);
    DurableFiles.createDirectories(getStagingPath());
    FileModes.applyInheritedUmask(getStagingPath());
    if (!hasRoot) {
      FileModes.applyInheritedUmask(root);
    }
    var _ = writePart(ORIGIN_NAME, output -> output.write(Json.encode(origin)));
  }

  /** Returns the exports in {@code root} that have a staging directory, by name. */
  static List<ExportDirectory> listStaged(Path root) throws IOException {
    return listFiles(root).stream()
        .map(staging -> staging.toFile().getName())
        .filter(fileName -> fileName.endsWith(STAGING_SUFFIX))
        .sorted()
        .map(STAGING_NAME::matcher)
        .filter(Matcher::matches)
        .map(match -> new ExportDirectory(root, match.group("name"), match.group("fingerprint")))
        .toList();
  }

  /** Returns nothing if the export is being started, committed or deleted. */
  Optional<UnfinishedExport> describeStaging() throws IOException {
    try {
      Path staging = getStagingPath();
      Origin origin = Json.decode(Files.readAllBytes(staging.resolve(ORIGIN_NAME)), Origin.class);
      Instant updatedAt = Files.getLastModifiedTime(staging).toInstant();
      LongSummaryStatistics sizes = measureStagedParts();
      return Optional.of(
          new UnfinishedExport(
              name,
              updatedAt.plus(MAX_IDLE_TIME).isAfter(Instant.now()) ? "running" : "interrupted",
              origin.jobId(),
              origin.user(),
              Instant.ofEpochMilli(origin.startedAtMillis()).toString(),
              origin.partCount(),
              (int) sizes.getCount(),
              sizes.getSum()));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  LongSummaryStatistics measureStagedParts() throws IOException {
    return (isStaged() ? listFiles(getStagingPath()) : List.<Path>of())
        .stream()
            .map(Path::toFile)
            .filter(file -> file.getName().startsWith(PART_PREFIX))
            .mapToLong(File::length)
            .summaryStatistics();
  }

  /** Has the listing show a failed export as interrupted at once. */
  void markInterrupted() {
    var _ =
        getStagingPath()
            .toFile()
            .setLastModified(Instant.now().minus(MAX_IDLE_TIME).toEpochMilli());
  }

  /** Deletes the staged parts. The writers on all nodes then fail. */
  void deleteStaging() throws IOException {
    deleteStaging(root, getStagingPath());
  }

  /**
   * Deletes the staging directories in {@code root} that were last written more than {@link
   * #STAGING_RETENTION} ago. Any number of nodes may do so at once.
   */
  static void deleteAbandonedStaging(Path root) throws IOException {
    long expiryMillis = Instant.now().minus(STAGING_RETENTION).toEpochMilli();
    for (Path staging : listFiles(root)) {
      if (STAGING_NAME.matcher(staging.toFile().getName()).matches()
          && Files.isDirectory(staging, LinkOption.NOFOLLOW_LINKS)
          && staging.toFile().lastModified() < expiryMillis) {
        deleteStaging(root, staging);
      }
    }
  }

  /**
   * Renames {@code staging} first, so that a concurrent commit fails rather than publishes a
   * directory that is losing parts. If this is interrupted, the new name expires in its turn.
   */
  private static void deleteStaging(Path root, Path staging) throws IOException {
    Path renamed =
        new ExportDirectory(root, "deleted", UUID.randomUUID().toString()).getStagingPath();
    try {
      Files.move(staging, renamed, StandardCopyOption.ATOMIC_MOVE);
      deleteFiles(renamed, _ -> true);
      Files.delete(renamed);
    } catch (NoSuchFileException _) {
      // Another node has deleted or committed it.
    }
  }

  void requireStaged() {
    if (!isStaged()) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "a node cannot see %s; the export directory must be one file system that all nodes share"
              .formatted(getStagingPath()));
    }
  }

  /** Writes a part unless an earlier attempt has. */
  Part writePart(String partName, ContentWriter writer) throws IOException {
    requireStaged();
    Path file = getStagingPath().resolve(partName);
    if (!Files.exists(file)) {
      writeFile(partName, writer);
    }
    return new Part(partName, Files.size(file));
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
    writeFile(MANIFEST_NAME, output -> output.write(manifest));
    writeFile(MARKER_NAME, _ -> {});
    deleteFiles(staging, file -> file.toString().endsWith(DurableFiles.TEMPORARY_SUFFIX));
    Files.deleteIfExists(staging.resolve(ORIGIN_NAME));
    DurableFiles.syncDirectory(staging);
    Files.move(staging, getPath(), StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncDirectory(root);
  }

  /** Unlike a node's own files, it gets the permissions of the umask, since analysts read it. */
  private void writeFile(String fileName, ContentWriter writer) throws IOException {
    Path temporary =
        getStagingPath().resolve("." + UUID.randomUUID() + DurableFiles.TEMPORARY_SUFFIX);
    try {
      try (FileChannel channel =
          FileChannel.open(temporary, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
        FileModes.applyInheritedUmask(temporary);
        writer.writeContent(Channels.newOutputStream(channel));
        channel.force(false);
      }
      Files.move(temporary, getStagingPath().resolve(fileName), StandardCopyOption.ATOMIC_MOVE);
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
  private static boolean hasParts(Path directory, List<Part> parts) {
    return parts.stream()
        .allMatch(part -> directory.resolve(part.name()).toFile().length() == part.sizeBytes());
  }
}
