package io.deltaspan.ingest.input;

import io.deltaspan.common.SpillStore;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/** The directory of a load's temporary files, and the free space of its disk. */
public record SpillDirectory(Path path, LongSupplier freeBytes) {
  public SpillDirectory(Path path) {
    this(path, path.toFile()::getUsableSpace);
  }

  public SpillStore openStore() {
    return new SpillStore(path);
  }
}
