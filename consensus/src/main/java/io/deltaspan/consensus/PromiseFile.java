package io.deltaspan.consensus;

import io.deltaspan.common.DurableFiles;
import io.deltaspan.common.FileScrubber;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A durably promised generation. A missing or damaged file reads as 0. */
final class PromiseFile extends FileScrubber {
  private static final Logger LOG = LoggerFactory.getLogger(PromiseFile.class);

  private final Path directory;
  private final Path file;
  private long generation;
  private boolean known;

  PromiseFile(Path directory, String name) {
    super(directory.resolve(name));
    this.directory = directory;
    file = directory.resolve(name);
  }

  /** Reads the generation unless it is known; {@code listedFiles} is the directory's content. */
  void loadGeneration(List<Path> listedFiles) throws IOException {
    if (!known && listedFiles.contains(file)) {
      try {
        generation = CheckedFile.readFile(file, Long.class);
      } catch (IOException failure) {
        if (!CheckedFile.provesDamage(failure)) {
          throw new IOException("cannot read " + file + ": " + failure, failure);
        }
        LOG.warn("a promise is damaged: {}", failure.toString());
      }
    }
    known = true;
  }

  /** Returns false while the file may hold a higher generation than {@link #getGeneration}. */
  boolean isKnown() {
    return known;
  }

  /** Raises the generation without a write, which {@link #scrubFile} makes later. */
  void assumeGeneration(long upperBound) {
    generation = upperBound;
  }

  long getGeneration() {
    return generation;
  }

  void writeGeneration(long newGeneration) throws IOException {
    DurableFiles.createDirectories(directory);
    CheckedFile.writeFile(file, newGeneration);
    generation = newGeneration;

    known = true;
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
