package io.deltaspan.client;

import io.deltaspan.api.LoadRequest;
import io.deltaspan.tables.FileContent;
import io.deltaspan.tables.FileVersion;
import io.deltaspan.tables.PartFiles;
import java.io.EOFException;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The bytes of one input file. Standard input and pipes are copied to a temporary file first, so
 * that every input can be read in parallel, and again after a node's loss.
 */
final class InputSource implements FileContent, AutoCloseable {
  private static final Path STANDARD_INPUT = Path.of("/dev/stdin");

  private final String name;
  private final Path path;
  private final boolean isTemporary;
  private final boolean isPiped;
  private final FileVersion version;

  private InputSource(String name, Path path, boolean isTemporary, boolean isPiped)
      throws IOException {
    this.name = name;
    this.path = path;
    this.isTemporary = isTemporary;
    this.isPiped = isPiped;
    this.version = FileVersion.readVersion(path);
  }

  /** Replaces each directory by its parts in name order, except hidden and marker files. */
  static List<Path> expandDirectories(List<Path> paths, LoadRequest request) {
    PartFiles parts = new PartFiles(request.allowUncommittedFiles(), request.allPartitions());
    try {
      parts.validateNamedFiles(paths.stream().filter(Files::isRegularFile).toList());
    } catch (IOException failure) {
      throw LocalFiles.describeFailure("cannot read " + paths, failure);
    }
    List<Path> files = new ArrayList<>();
    for (Path path : paths) {
      if (!Files.isDirectory(path)) {
        files.add(path);
        continue;
      }
      try {
        parts.listParts(path).forEach(part -> files.add(path.resolve(part)));
      } catch (IOException failure) {
        throw LocalFiles.describeFailure("cannot read " + path, failure);
      }
    }
    parts.validateUnion(files);
    return files;
  }

  /** Opens {@code path}, where {@code -} is standard input. */
  static InputSource open(Path path) {
    boolean isStandardInput = path.toString().equals("-");
    String name = formatName(path);
    try (InputStream input = isStandardInput ? System.in : openFile(path)) {
      if (!isStandardInput && Files.isRegularFile(path)) {
        return new InputSource(name, path, false, false);
      }
      Path copy = Files.createTempFile("deltaspan-input-", ".tmp");
      copy.toFile().deleteOnExit();
      try (OutputStream output = Files.newOutputStream(copy)) {
        FileVersion redirected =
            isStandardInput && Files.isRegularFile(STANDARD_INPUT)
                ? FileVersion.readVersion(STANDARD_INPUT)
                : null;
        input.transferTo(output);
        if (redirected != null) {
          redirected.requireUnchanged(STANDARD_INPUT);
        }
        return new InputSource(name, copy, true, redirected == null);
      } catch (IOException failure) {
        Files.delete(copy);
        throw failure;
      }
    } catch (IOException failure) {
      throw LocalFiles.describeFailure("cannot read " + name, failure);
    }
  }

  static String formatName(Path path) {
    String name = path.toString();
    return name.equals("-") ? "standard input" : name;
  }

  /** Unlike a channel's stream, a {@code FileInputStream} also reads named pipes. */
  private static InputStream openFile(Path path) throws IOException {
    path.getFileSystem().provider().checkAccess(path, AccessMode.READ);
    return new FileInputStream(path.toFile());
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public long getSizeBytes() {
    return version.getSizeBytes();
  }

  boolean isPiped() {
    return isPiped;
  }

  @Override
  public void readFully(long offset, ByteBuffer target) {
    try (FileChannel channel = openUnchangedFile()) {
      for (long position = offset; target.hasRemaining(); ) {
        int count = channel.read(target, position);
        if (count < 0) {
          requireUnchanged();
          throw new EOFException("the file ends at byte " + position);
        }
        position += count;
      }
    } catch (IOException failure) {
      throw LocalFiles.describeFailure("cannot read " + name, failure);
    }
    requireUnchanged();
  }

  /** Copies a byte range; only a failure of {@code output} is an {@link IOException}. */
  void copyRange(long start, long end, OutputStream output) throws IOException {
    try (FileChannel channel = openUnchangedFile()) {
      LocalFiles.copyRange(channel, start, end, output);
    } catch (UncheckedIOException failure) {
      throw LocalFiles.describeFailure(
          "cannot read " + name, Objects.requireNonNull(failure.getCause()));
    }
    requireUnchanged();
  }

  /** Throws INVALID_INPUT if the file was written or replaced since it was opened. */
  void requireUnchanged() {
    try {
      version.requireUnchanged(path);
    } catch (IOException failure) {
      throw LocalFiles.describeFailure("cannot read " + name, failure);
    }
  }

  private FileChannel openUnchangedFile() {
    try {
      version.requireUnchanged(path);
      return FileChannel.open(path);
    } catch (IOException failure) {
      throw LocalFiles.describeFailure("cannot read " + name, failure);
    }
  }

  @Override
  public void close() {
    if (isTemporary) {
      path.toFile().delete();
    }
  }
}
