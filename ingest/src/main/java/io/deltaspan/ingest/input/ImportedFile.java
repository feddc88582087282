package io.deltaspan.ingest.input;

import static io.deltaspan.tables.values.InvalidRowException.createError;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.tables.FileContent;
import io.deltaspan.tables.FileVersion;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;

/** A file in an import directory, which every node reads for itself. */
record ImportedFile(SourceFile file, ImportDirectories directories, ImportVersions versions)
    implements FileContent {
  /** A channel copies through a cached direct buffer as large as the read, so reads are small. */
  private static final int MAX_READ_BYTES = 256 << 10;

  /** What one call, which has a timeout and a buffer of its own, reads. */
  private static final int MAX_CALL_BYTES = 1 << 20;

  ImportedFile(SourceFile file, ImportDirectories directories) {
    this(file, directories, new ImportVersions());
  }

  static DeltaspanException createImportError(String name, IOException cause) {
    // The message of a subclass is often only the path.
    Object detail = cause.getClass() == IOException.class ? cause.getMessage() : cause;
    return new DeltaspanException(
        ErrorCode.INVALID_INPUT, "cannot import " + name + ": " + detail, cause);
  }

  /** Throws INVALID_INPUT unless the file is the version that this node saw first. */
  void requireSameVersion() {
    try {
      versions.requireSameVersion(
          file.name(),
          file.object() != null
              ? new FileVersion(Map.of("object", file.object()))
              : directories.readFile(file.name(), FileVersion::readVersion));
    } catch (IOException e) {
      throw createImportError(file.name(), e);
    }
  }

  @Override
  public String getName() {
    return file.name();
  }

  @Override
  public long getSizeBytes() {
    return file.sizeBytes();
  }

  @Override
  public void readFully(long offset, ByteBuffer target) {
    try {
      if (file.object() != null) {
        target.put(directories.readObject(file.object(), offset, target.remaining()));
      } else {
        readLocalFile(offset, target);
      }
    } catch (IOException failure) {
      throw createImportError(file.name(), failure);
    }
  }

  private void readLocalFile(long offset, ByteBuffer target) throws IOException {
    int startPosition = target.position();
    do {
      long position = offset + target.position() - startPosition;
      int length = Math.min(MAX_CALL_BYTES, target.remaining());
      byte[] content = directories.readFile(file.name(), path -> readRange(path, position, length));
      target.put(content);
    } while (target.hasRemaining());
  }

  private byte[] readRange(Path path, long offset, int sizeBytes) throws IOException {
    byte[] content = new byte[sizeBytes];
    ByteBuffer target = ByteBuffer.wrap(content);
    try (FileChannel channel =
        FileChannel.open(path, StandardOpenOption.READ, LinkOption.NOFOLLOW_LINKS)) {
      for (long position = offset; target.hasRemaining(); ) {
        int length = Math.min(MAX_READ_BYTES, target.remaining());
        int count = channel.read(target.slice().limit(length), position);
        if (count < 0 || channel.size() != file.sizeBytes()) {
          throw createError(
              "cannot import %s: its size changed from %d to %d bytes, or differs between nodes"
                  .formatted(file.name(), file.sizeBytes(), channel.size()));
        }
        target.position(target.position() + count);
        position += count;
      }
      versions.requireSameVersion(file.name(), FileVersion.readVersion(path));
    }
    return content;
  }
}
