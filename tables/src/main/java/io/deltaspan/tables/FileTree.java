package io.deltaspan.tables;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The directories whose files {@link PartFiles} lists and checks. The defaults are the local ones.
 */
public interface FileTree {
  FileTree LOCAL = new FileTree() {};

  /** Returns the names of the entries of {@code directory}. */
  default List<String> listNames(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.map(entry -> String.valueOf(entry.getFileName())).toList();
    }
  }

  /** Returns false for a link to a directory. */
  default boolean isDirectory(Path path) {
    return Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS);
  }

  default long getSizeBytes(Path file) throws IOException {
    return Files.size(file);
  }

  default Path resolveLinks(Path directory) throws IOException {
    return directory.toRealPath();
  }

  default String formatPath(Path path) {
    return path.toString();
  }
}
