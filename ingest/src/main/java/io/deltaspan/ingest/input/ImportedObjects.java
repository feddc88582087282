package io.deltaspan.ingest.input;

import static io.deltaspan.tables.values.InvalidRowException.createError;

import io.deltaspan.filestore.FileLocations;
import io.deltaspan.filestore.FileStore;
import io.deltaspan.filestore.S3FileStore;
import io.deltaspan.tables.FileTree;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lists the objects of one load. It shows them to {@link PartFiles} as the paths {@code
 * /BUCKET/KEY}, and asks the server once per named prefix, and per directory above it.
 */
final class ImportedObjects implements FileTree {
  /** One version of an object of the import store {@code storeUrl}. Every read requires it. */
  record Version(String storeUrl, FileStore.FileInfo file) {}

  private final List<S3FileStore> stores;
  private final Map<Path, Version> versionsByPath = new HashMap<>();
  private final Map<Path, Set<String>> namesByDirectory = new HashMap<>();

  ImportedObjects(List<S3FileStore> stores) {
    this.stores = stores;
  }

  private static Path toPath(String url) {
    return Path.of("/", url.substring(S3FileStore.SCHEME.length()));
  }

  /** Returns the object or the prefix {@code name}, if an import store has it, and lists it. */
  Optional<Path> findPath(String name) throws IOException {
    for (S3FileStore store : stores) {
      String key = FileLocations.findKey(store, name);
      if (key == null) {
        continue;
      }
      Path path = toPath(store.getLocation(key));
      List<FileStore.FileInfo> files = listObjects(store, key, name.endsWith("/"));
      for (FileStore.FileInfo file : files) {
        Path entry = toPath(store.getLocation(file.key()));
        versionsByPath.put(entry, new Version(store.getLocation(""), file));
        for (; !entry.equals(path); entry = Objects.requireNonNull(entry.getParent())) {
          namesByDirectory
              .computeIfAbsent(entry.getParent(), _ -> new HashSet<>())
              .add(String.valueOf(entry.getFileName()));
        }
      }
      requireDistinctNames(store, files);
      if (!files.isEmpty()) {
        return Optional.of(path);
      }
    }
    return Optional.empty();
  }

  /** Some tools mark a directory by an empty object with its name, which hides no parts. */
  private static List<FileStore.FileInfo> listObjects(
      S3FileStore store, String key, boolean isPrefix) throws IOException {
    FileStore.FileInfo object = key.isEmpty() || isPrefix ? null : store.findFile(key).orElse(null);
    if (object != null && object.sizeBytes() > 0) {
      return List.of(object);
    }
    List<FileStore.FileInfo> files = store.listFiles(key);
    return object != null && files.isEmpty() ? List.of(object) : files;
  }

  /** A path is a file or a directory, so the rows of an object that is both would be skipped. */
  private void requireDistinctNames(S3FileStore store, List<FileStore.FileInfo> files) {
    for (FileStore.FileInfo file : files) {
      String url = store.getLocation(file.key());
      if (file.sizeBytes() > 0 && isDirectory(toPath(url))) {
        throw createError(
            "cannot import " + url + ": it is both an object and a prefix; rename one");
      }
    }
  }

  /** Returns the version of a file that {@link #findPath} has listed. */
  Version getVersion(Path file) {
    return Objects.requireNonNull(versionsByPath.get(file));
  }

  /**
   * A directory above the import stores is empty. One inside them must be readable, since it may
   * hold the log of a table of which the load names a part.
   */
  @Override
  public List<String> listNames(Path directory) {
    Set<String> listed = namesByDirectory.get(directory);
    if (listed != null || isDirectory(directory.getParent())) {
      return listed == null ? List.of() : List.copyOf(listed);
    }
    for (S3FileStore store : stores) {
      String key = FileLocations.findKey(store, formatPath(directory));
      if (key != null) {
        try {
          return store.listNames(key);
        } catch (IOException failure) {
          throw createError(
              "cannot check whether the input is part of a table; the nodes must be allowed to list all of their --import-dir: "
                  + failure.getMessage());
        }
      }
    }
    return List.of();
  }

  @Override
  public boolean isDirectory(@Nullable Path path) {
    return namesByDirectory.containsKey(path);
  }

  @Override
  public long getSizeBytes(Path file) {
    return getVersion(file).file().sizeBytes();
  }

  @Override
  public Path resolveLinks(Path directory) {
    return directory;
  }

  @Override
  public String formatPath(Path path) {
    return S3FileStore.SCHEME + path.toString().substring(1);
  }
}
