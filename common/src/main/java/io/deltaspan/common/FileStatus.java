package io.deltaspan.common;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;

/** Tests of a path that throw after an I/O error, where those of {@link Files} return false. */
public final class FileStatus {
  private FileStatus() {}

  public static boolean isPresent(Path path, LinkOption... options) throws IOException {
    return findAttributes(path, options).isPresent();
  }

  public static boolean isDirectory(Path path, LinkOption... options) throws IOException {
    return findAttributes(path, options).filter(BasicFileAttributes::isDirectory).isPresent();
  }

  public static boolean isRegularFile(Path path) throws IOException {
    return findAttributes(path).filter(BasicFileAttributes::isRegularFile).isPresent();
  }

  /** Returns nothing if {@code path} does not exist. */
  public static Optional<BasicFileAttributes> findAttributes(Path path, LinkOption... options)
      throws IOException {
    try {
      return Optional.of(Files.readAttributes(path, BasicFileAttributes.class, options));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (FileSystemException failure) {
      // ENOTDIR has no exception class of its own.
      Path parent = path.getParent();
      if (parent != null && !isDirectory(parent)) {
        return Optional.empty();
      }
      throw failure;
    }
  }
}
