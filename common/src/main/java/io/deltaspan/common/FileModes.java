package io.deltaspan.common;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.ValueLayout;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Keeps a node's files from other users, also those that a library creates. */
public final class FileModes {
  private static final String MODE_ATTRIBUTE = "unix:mode";
  private static final int GROUP_AND_OTHERS = 077;
  private static final int STICKY_BIT = 01000;

  private static volatile int inheritedUmask = GROUP_AND_OTHERS;

  private FileModes() {}

  /** Sets the umask of the whole process to 077, so only a node calls it, and only once. */
  public static void restrictNewFiles() {
    try {
      inheritedUmask =
          (int)
              DurableFiles.linkFunction(
                      "umask", FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT))
                  .invokeExact(GROUP_AND_OTHERS);
    } catch (Throwable failure) {
      throw DeltaspanException.from(failure);
    }
  }

  /** Gives a new file or directory the mode that it would have had with the inherited umask. */
  public static void applyInheritedUmask(Path path) throws IOException {
    int mode = readMode(path);
    int granted = (Files.isDirectory(path) ? 077 : 066) & ~inheritedUmask;
    // A default ACL or a file system without modes takes precedence over any umask.
    if ((mode & GROUP_AND_OTHERS) == 0 && granted != 0) {
      Files.setAttribute(path, MODE_ATTRIBUTE, mode | granted);
    }
  }

  /** Removes the access of other users, except to a sticky directory, which is meant for them. */
  public static void restrictPath(Path path) throws IOException {
    int mode = readMode(path);
    if ((mode & GROUP_AND_OTHERS) != 0 && (mode & STICKY_BIT) == 0) {
      Files.setAttribute(path, MODE_ATTRIBUTE, mode & ~GROUP_AND_OTHERS);
    }
  }

  /**
   * Restricts {@code path}, if it exists, and everything below it. A directory is changed last, so
   * that a later call can skip its content.
   */
  public static void restrictTree(Path path) throws IOException {
    try {
      if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)
          && (readMode(path) & GROUP_AND_OTHERS) != 0) {
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(path)) {
          for (Path entry : entries) {
            restrictTree(entry);
          }
        }
      }
      restrictPath(path);
    } catch (NoSuchFileException _) {
      // Nothing to restrict.
    }
  }

  private static int readMode(Path path) throws IOException {
    return (int) Files.getAttribute(path, MODE_ATTRIBUTE) & 07777;
  }
}
