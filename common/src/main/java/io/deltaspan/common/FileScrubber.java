package io.deltaspan.common;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repairs a small file whose content the process has in memory, before a restart needs it. */
public abstract class FileScrubber {
  private static final Logger LOG = LoggerFactory.getLogger(FileScrubber.class);

  /** One failure may be a file that is being replaced, or a directory that is being deleted. */
  private static final int CONFIRMING_FAILURE_COUNT = 2;

  private final Path file;
  private long failureCount;

  protected FileScrubber(Path file) {
    this.file = file;
  }

  /** An exception counts as damage. */
  protected abstract boolean isIntact(Path path) throws IOException;

  protected abstract void rewriteFile(Path path) throws IOException;

  /** Checks the file; one thread at a time calls this periodically. It never throws. */
  public final void scrubFile() {
    failureCount = checkFile() ? 0 : failureCount + 1;
    if (failureCount < CONFIRMING_FAILURE_COUNT) {
      return;
    }
    try {
      DurableFiles.createDirectories(Objects.requireNonNull(file.toAbsolutePath().getParent()));
      rewriteFile(file);
      failureCount = 0;
      LOG.warn("{} was missing or damaged, and has been written again", file);
    } catch (IOException | UncheckedIOException | DeltaspanException failure) {
      if (Long.bitCount(failureCount) == 1) {
        LOG.warn("{} is missing or damaged, and cannot be written: {}", file, failure.toString());
      }
    }
  }

  private boolean checkFile() {
    try {
      PageCache.evictFile(file);
      return isIntact(file);
    } catch (IOException | DeltaspanException _) {
      return false;
    }
  }
}
