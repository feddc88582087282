package io.deltaspan.filestore;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.DurableFiles;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.FileModes;
import io.deltaspan.common.FileStatus;
import io.deltaspan.common.PageCache;
import java.io.File;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * A directory that all nodes share. Its files get the permissions of the umask, since users read
 * them. No key leads through a symbolic link. Only {@link #createDirectory} and {@link
 * #createDraft} create {@code root}.
 *
 * @param bypassesCache whether reads bypass the page cache, since they check what the device has
 *     stored
 */
public record LocalFileStore(Path root, boolean bypassesCache) implements FileStore {
  private static final String DRAFT_PREFIX = ".draft-";

  /** Writers leave this share of the disk free, which the nodes' data may be on too. */
  private static final int FREE_SPACE_DIVISOR = 20;

  private static final long MAX_FREE_SPACE_BYTES = 16L << 30;

  public LocalFileStore(Path root) {
    this(root, false);
  }

  @Override
  public String getLocation(String key) {
    return root.resolve(key).toString();
  }

  @Override
  public List<FileInfo> listFiles(String prefix) throws IOException {
    List<FileInfo> files = new ArrayList<>();
    collectFiles(prefix, resolveKey(prefix), files);
    files.sort(Comparator.comparing(FileInfo::key));
    return files;
  }

  private static void collectFiles(String prefix, Path directory, List<FileInfo> files)
      throws IOException {
    for (String name : listNames(directory)) {
      String key = prefix + "/" + name;
      Path path = directory.resolve(name);
      Optional<FileInfo> file = describeFile(key, path);
      if (file.isPresent()) {
        files.add(file.get());
      } else {
        collectFiles(key, path, files);
      }
    }
  }

  @Override
  public Optional<FileInfo> findFile(String key) throws IOException {
    return describeFile(key, resolveKey(key));
  }

  @Override
  public Optional<Duration> findAge(String key) throws IOException {
    return FileStatus.findAttributes(resolveKey(key), NOFOLLOW_LINKS)
        .map(file -> Duration.between(file.lastModifiedTime().toInstant(), Instant.now()));
  }

  private static Optional<FileInfo> describeFile(String key, Path path) throws IOException {
    return FileStatus.findAttributes(path, NOFOLLOW_LINKS)
        .filter(file -> !file.isDirectory())
        .map(file -> new FileInfo(key, file.size(), formatVersion(file)));
  }

  private static String formatVersion(BasicFileAttributes file) {
    return file.fileKey() + " " + file.lastModifiedTime();
  }

  @Override
  public <T> T readFile(FileInfo file, long offset, ContentReader<T> reader) throws IOException {
    Path path = resolveKey(file.key());
    if (bypassesCache) {
      PageCache.evictFile(path);
    }
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ, NOFOLLOW_LINKS)) {
      T result = reader.readContent(Channels.newInputStream(channel.position(offset)));
      if (!findFile(file.key()).equals(Optional.of(file))) {
        throw new IOException(path + " changed while it was read");
      }
      return result;
    }
  }

  /** The temporary file is in {@code root}, so that a published prefix never has one. */
  @Override
  public void writeFile(String key, ContentWriter writer) throws IOException {
    Path file = resolveKey(key);
    Path temporary = root.resolve("." + UUID.randomUUID() + DurableFiles.TEMPORARY_SUFFIX);
    try {
      createFile(temporary, writer);
      movePath(temporary, file);
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  private static void createFile(Path file, ContentWriter writer) throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      FileModes.applyInheritedUmask(file);
      writer.writeContent(Channels.newOutputStream(channel));
      channel.force(false);
    }
  }

  /** A hard link would make the content atomic too, but many network file systems have none. */
  @Override
  public boolean claimFile(String key, byte[] content) throws IOException {
    Path file = resolveKey(key);
    createDirectory(getParent(file));
    try {
      createFile(file, output -> output.write(content));
    } catch (FileAlreadyExistsException _) {
      return hasContent(key, content);
    }
    DurableFiles.syncDirectory(getParent(file));
    return true;
  }

  @Override
  public void deleteFile(String key) throws IOException {
    Path file = resolveKey(key);
    if (Files.deleteIfExists(file)) {
      DurableFiles.syncDirectory(getParent(file));
    }
  }

  @Override
  public long getAvailableBytes() {
    File disk = root.toAbsolutePath().toFile();
    while (!disk.exists()) {
      disk = disk.getParentFile();
    }
    return disk.getUsableSpace()
        - Math.min(MAX_FREE_SPACE_BYTES, disk.getTotalSpace() / FREE_SPACE_DIVISOR);
  }

  @Override
  public LocalFileStore openDirectory(String prefix) {
    return new LocalFileStore(prefix.isEmpty() ? root : resolveKey(prefix), true);
  }

  @Override
  public void createDraft(String draftId, String prefix) throws IOException {
    createDirectory("");
    createDirectory(openDraft(draftId).root);
  }

  @Override
  public void createDirectory(String prefix) throws IOException {
    if (!Files.isDirectory(root)) {
      DurableFiles.createDirectories(root);
      FileModes.applyInheritedUmask(root);
    }
    createDirectory(openDirectory(prefix).root);
  }

  @Override
  public boolean hasDraft(String draftId) throws IOException {
    return FileStatus.isDirectory(openDraft(draftId).root);
  }

  @Override
  public LocalFileStore openDraft(String draftId) {
    return new LocalFileStore(root.resolve(DRAFT_PREFIX + draftId), true);
  }

  @Override
  public void publishDraft(
      String draftId, String prefix, List<String> partNames, List<String> manifestNames)
      throws IOException {
    movePath(openDraft(draftId).resolveKey(prefix), resolveKey(prefix));
  }

  /**
   * Renames the draft first, so that its writers fail and it is never published while it loses
   * files. If this is interrupted, the new name is listed as a draft.
   */
  @Override
  public void deleteDraft(String draftId) throws IOException {
    Path renamed = openDraft(UUID.randomUUID().toString()).root;
    try {
      Files.move(openDraft(draftId).root, renamed, StandardCopyOption.ATOMIC_MOVE);
    } catch (NoSuchFileException _) {
      return;
    }
    deleteTree(renamed);
    DurableFiles.syncDirectory(root);
  }

  private static void deleteTree(Path path) throws IOException {
    for (String name : listNames(path)) {
      deleteTree(path.resolve(name));
    }
    Files.deleteIfExists(path);
  }

  @Override
  public List<String> listDraftIds() throws IOException {
    return listNames(root.resolve(".")).stream()
        .filter(name -> name.startsWith(DRAFT_PREFIX))
        .map(name -> name.substring(DRAFT_PREFIX.length()))
        .toList();
  }

  private static List<String> listNames(Path directory) throws IOException {
    if (!FileStatus.isDirectory(directory, NOFOLLOW_LINKS)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.map(path -> path.toFile().getName()).sorted().toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  private void movePath(Path source, Path target) throws IOException {
    createDirectory(getParent(target));
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncDirectory(getParent(target));
  }

  /** Creates {@code directory} and its ancestors below {@code root}. */
  private void createDirectory(Path directory) throws IOException {
    if (directory.equals(root) || Files.isDirectory(directory)) {
      return;
    }
    createDirectory(getParent(directory));
    try {
      FileModes.applyInheritedUmask(Files.createDirectory(directory));
    } catch (FileAlreadyExistsException failure) {
      if (!Files.isDirectory(directory)) {
        throw failure;
      }
    }
    DurableFiles.syncDirectory(getParent(directory));
  }

  private static Path getParent(Path path) {
    return Objects.requireNonNull(path.getParent());
  }

  private Path resolveKey(String key) {
    Path path = root;
    for (String segment : FileLocations.splitKey(key)) {
      path = path.resolve(segment);
      if (Files.isSymbolicLink(path)) {
        throw new DeltaspanException(
            ErrorCode.CONFLICT, path + " is a symbolic link; choose another name");
      }
    }
    return path;
  }
}
