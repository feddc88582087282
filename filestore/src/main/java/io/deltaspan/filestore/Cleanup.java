package io.deltaspan.filestore;

import io.deltaspan.common.DeltaspanException;
import java.io.IOException;
import org.slf4j.LoggerFactory;

/** Deletes files that a job no longer needs. The job's outcome does not depend on it. */
public interface Cleanup {
  void deleteFiles() throws IOException;

  /** Runs {@code cleanup}, and only logs its failure, since a bucket may refuse all deletions. */
  static void runQuietly(String location, Cleanup cleanup) {
    try {
      cleanup.deleteFiles();
    } catch (IOException | DeltaspanException failure) {
      LoggerFactory.getLogger(Cleanup.class)
          .warn("cannot clean up {}: {}", location, failure.toString());
    }
  }
}
