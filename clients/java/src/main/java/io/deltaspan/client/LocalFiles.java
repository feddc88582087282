package io.deltaspan.client;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.DurableFiles;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.FileModes;
import io.deltaspan.common.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;

/** File operations on the client's machine. */
public final class LocalFiles {
  private LocalFiles() {}

  /** Converts a failure on a file that the user named into an {@code INVALID_INPUT} error. */
  public static DeltaspanException describeFailure(String action, IOException failure) {
    String cause =
        switch (failure) {
          case NoSuchFileException _ -> "no such file or directory";
          case AccessDeniedException _ -> "permission denied";
          case FileSystemException other when other.getReason() != null -> other.getReason();
          default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
        };
    return new DeltaspanException(ErrorCode.INVALID_INPUT, action + ": " + cause, failure);
  }

  /** Replaces {@code file} atomically with {@code value} as JSON, with mode 0600. */
  public static void writePrivateJson(Path file, Object value) {
    try {
      byte[] content = Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(value);
      Path target = OutputFiles.resolveLinks(file);
      if (!OutputFiles.isReplaceable(target)) {
        OutputFiles.writeFile(file, output -> output.write(content));
      } else if (Files.isRegularFile(file)
          && Files.size(file) == content.length
          && Arrays.equals(Files.readAllBytes(file), content)) {
        // "cluster start" must work on a full disk, and usually has nothing new to write.
        FileModes.restrictPath(file);
      } else {
        DurableFiles.writeFile(target, content);
      }
    } catch (IOException failure) {
      throw describeFailure("cannot write " + file, failure);
    }
  }

  public static Path getTemporaryDirectory() {
    return Path.of(System.getProperty("java.io.tmpdir"));
  }

  /** Copies a range of {@code channel}; a read failure is unchecked, a write failure checked. */
  static void copyRange(FileChannel channel, long start, long end, OutputStream output)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(256 << 10, end - start));
    for (long position = start; position < end; position += buffer.position()) {
      buffer.clear().limit((int) Math.min(buffer.capacity(), end - position));
      try {
        if (channel.read(buffer, position) < 0) {
          throw new IOException("the file was truncated at byte " + position);
        }
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
      output.write(buffer.array(), 0, buffer.position());
    }
  }
}
