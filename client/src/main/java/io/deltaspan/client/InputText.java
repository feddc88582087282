package io.deltaspan.client;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/**
 * The uncompressed bytes of one input file. Standard input, pipes and gzip files are copied to a
 * temporary file first, so that every input can be read in parallel, and again after a node's loss.
 */
final class InputText implements AutoCloseable {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int LINE_SEARCH_BYTES = 4096;

  private final String name;
  private final Path path;
  private final boolean isTemporary;
  private final long sizeBytes;
  private final FileTime modifiedTime;

  private InputText(String name, Path path, boolean isTemporary) throws IOException {
    this.name = name;
    this.path = path;
    this.isTemporary = isTemporary;
    this.sizeBytes = Files.size(path);
    this.modifiedTime = Files.getLastModifiedTime(path);
  }

  /** Replaces each directory by its parts in name order, except hidden and marker files. */
  static List<Path> expandDirectories(List<Path> paths) {
    List<Path> files = new ArrayList<>();
    for (Path path : paths) {
      if (!Files.isDirectory(path)) {
        files.add(path);
        continue;
      }
      try (Stream<Path> entries = Files.list(path)) {
        List<Path> parts = entries.filter(InputText::isPart).sorted().toList();
        if (parts.isEmpty()) {
          throw new IOException("the directory has no part files");
        }
        files.addAll(parts);
      } catch (IOException failure) {
        throw LocalFiles.describeFailure("cannot read " + path, failure);
      }
    }
    return files;
  }

  private static boolean isPart(Path entry) {
    String fileName = entry.getFileName().toString();
    return !fileName.startsWith(".") && !fileName.startsWith("_");
  }

  /** Opens {@code path}, where {@code -} is standard input. */
  static InputText open(Path path) {
    boolean isStandardInput = path.toString().equals("-");
    String name = isStandardInput ? "standard input" : path.toString();
    try (InputStream input =
        new BufferedInputStream(isStandardInput ? System.in : openFile(path), BUFFER_BYTES)) {
      input.mark(2);
      boolean isGzip = (input.read() | input.read() << 8) == GZIPInputStream.GZIP_MAGIC;
      input.reset();
      if (!isGzip && !isStandardInput && Files.isRegularFile(path)) {
        return new InputText(name, path, false);
      }
      Path copy = Files.createTempFile("deltaspan-input-", ".tmp");
      copy.toFile().deleteOnExit();
      try (OutputStream output = Files.newOutputStream(copy);
          InputStream text = isGzip ? new GZIPInputStream(input, BUFFER_BYTES) : input) {
        text.transferTo(output);
        return new InputText(name, copy, true);
      } catch (IOException failure) {
        Files.delete(copy);
        throw failure;
      }
    } catch (IOException failure) {
      throw LocalFiles.describeFailure("cannot read " + name, failure);
    }
  }

  /** Unlike a channel's stream, a {@code FileInputStream} also reads named pipes. */
  private static InputStream openFile(Path path) throws IOException {
    path.getFileSystem().provider().checkAccess(path, java.nio.file.AccessMode.READ);
    return new java.io.FileInputStream(path.toFile());
  }

  String getName() {
    return name;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /**
   * Returns the end of the chunk that begins at {@code start}. It follows a line feed if one is
   * near, which saves the nodes from joining a line across chunks.
   */
  long findChunkEnd(long start, int chunkBytes) {
    long end = Math.min(sizeBytes, start + chunkBytes);
    ByteArrayOutputStream window = new ByteArrayOutputStream();
    try {
      copyRange(end, Math.min(sizeBytes, end + LINE_SEARCH_BYTES), window);
    } catch (IOException failure) {
      throw LocalFiles.describeFailure("cannot read " + name, failure);
    }
    return end + window.toString(StandardCharsets.ISO_8859_1).indexOf('\n') + 1;
  }

  /** Copies a byte range; only a failure of {@code output} is an {@link IOException}. */
  void copyRange(long start, long end, OutputStream output) throws IOException {
    try (FileChannel channel = openUnchangedFile()) {
      LocalFiles.copyRange(channel, start, end, output);
    } catch (UncheckedIOException failure) {
      throw LocalFiles.describeFailure(
          "cannot read " + name, Objects.requireNonNull(failure.getCause()));
    }
  }

  private FileChannel openUnchangedFile() {
    try {
      if (Files.size(path) != sizeBytes || !Files.getLastModifiedTime(path).equals(modifiedTime)) {
        throw new IOException("the file changed during the load");
      }
      return FileChannel.open(path);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void close() {
    if (isTemporary) {
      path.toFile().delete();
    }
  }
}
