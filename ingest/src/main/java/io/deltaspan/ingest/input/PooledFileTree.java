package io.deltaspan.ingest.input;

import io.deltaspan.filestore.ShortFileCalls;
import io.deltaspan.tables.FileTree;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The local directories, with a timeout for each access. */
record PooledFileTree(ShortFileCalls calls) implements FileTree {
  @Override
  public List<String> listNames(Path directory) throws IOException {
    return calls.runCall(directory.toString(), () -> LOCAL.listNames(directory));
  }

  @Override
  public boolean isDirectory(Path path) {
    try {
      return calls.runCall(path.toString(), () -> LOCAL.isDirectory(path));
    } catch (IOException failure) {
      throw ImportedFile.createImportError(path.toString(), failure);
    }
  }

  @Override
  public long getSizeBytes(Path file) throws IOException {
    return calls.runCall(file.toString(), () -> LOCAL.getSizeBytes(file));
  }

  @Override
  public Path resolveLinks(Path directory) throws IOException {
    return calls.runCall(directory.toString(), () -> LOCAL.resolveLinks(directory));
  }
}
