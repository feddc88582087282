package io.deltaspan.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Lists a directory of part files, as Spark, Hive and pyarrow write them. */
public final class PartFiles {
  private PartFiles() {}

  /**
   * Returns the paths of the parts relative to {@code directory}, those of subdirectories included,
   * sorted by name. Hidden files and markers such as {@code _SUCCESS} are not parts. A link to a
   * directory is not followed.
   */
  public static List<Path> listParts(Path directory) throws IOException {
    List<Path> parts = new ArrayList<>();
    addParts(directory, parts);
    if (parts.isEmpty()) {
      throw new IOException("the directory has no part files");
    }
    return parts.stream().map(directory::relativize).toList();
  }

  private static void addParts(Path directory, List<Path> parts) throws IOException {
    if (Files.exists(directory.resolve("_delta_log"))) {
      throw new IOException(
          "the parts of a Delta Lake table include deleted rows; export the table as Parquet");
    }
    try (Stream<Path> entries = Files.list(directory)) {
      for (Path entry : entries.filter(PartFiles::isPart).sorted().toList()) {
        if (Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS)) {
          addParts(entry, parts);
        } else {
          parts.add(entry);
        }
      }
    }
  }

  private static boolean isPart(Path entry) {
    String fileName = String.valueOf(entry.getFileName());
    return !fileName.startsWith(".") && !fileName.startsWith("_");
  }
}
