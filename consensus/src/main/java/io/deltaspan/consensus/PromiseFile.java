package io.deltaspan.consensus;

import io.deltaspan.common.DurableFiles;
import io.deltaspan.common.FileScrubber;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A durably promised generation. A missing or unreadable file counts as 0. */
final class PromiseFile extends FileScrubber {
  private static final Logger LOG = LoggerFactory.getLogger(PromiseFile.class);

  private final Path directory;
  private final Path file;
  private long generation;

  PromiseFile(Path directory, String name) {
    super(directory.resolve(name));
    this.directory = directory;
    file = directory.resolve(name);
    if (Files.exists(file)) {
      try {
        generation = CheckedFile.readFile(file, Long.class);
      } catch (IOException failure) {
        LOG.warn("ignoring an unreadable promise: {}", failure.toString());
      }
    }
  }

  long getGeneration() {
    return generation;
  }

  void writeGeneration(long newGeneration) throws IOException {
    DurableFiles.createDirectories(directory);
    CheckedFile.writeFile(file, newGeneration);
    generation = newGeneration;
  }

  void deleteFile() throws IOException {
    if (Files.deleteIfExists(file)) {
      DurableFiles.syncDirectory(directory);
    }
    generation = 0;
  }

  @Override
  protected boolean isIntact(Path path) throws IOException {
    return generation == 0 || CheckedFile.readFile(path, Long.class) == generation;
  }

  @Override
  protected void rewriteFile(Path path) throws IOException {
    CheckedFile.writeFile(path, generation);
  }
}
