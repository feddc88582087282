package io.deltaspan.tables.schema;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.tables.FileContent;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** A list or table that is read whole, outside a load. */
public record LocalFile(String getName, byte[] bytes) implements FileContent {
  public interface ContentReader<T> {
    T readContent(InputStream input) throws IOException;
  }

  /** Reads {@code path}, which may be a pipe. */
  public static <T> T readFile(Path path, ContentReader<T> reader) {
    try (InputStream input = Files.newInputStream(path)) {
      return reader.readContent(input);
    } catch (IOException failure) {
      throw createReadError(path, failure);
    }
  }

  /** Returns whether {@code path} is a pipe, which does not report that its writer has failed. */
  public static boolean isPiped(Path path) {
    return !Files.isRegularFile(path);
  }

  static DeltaspanException createReadError(Path path, IOException failure) {
    return new DeltaspanException(
        ErrorCode.INVALID_INPUT,
        failure instanceof NoSuchFileException
            ? path + " does not exist"
            : "cannot read " + path + ": " + failure.getMessage(),
        failure);
  }

  @Override
  public long getSizeBytes() {
    return bytes.length;
  }

  @Override
  public void readFully(long offset, ByteBuffer target) {
    target.put(bytes, (int) offset, target.remaining());
  }
}
