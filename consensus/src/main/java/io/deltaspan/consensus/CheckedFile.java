package io.deltaspan.consensus;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DurableFiles;
import io.deltaspan.common.FileStatus;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.common.Json;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * An atomically written file: a CRC-32C of the rest, a version byte, a JSON header and a body of
 * any size, which is streamed. Corruption is a {@link DamagedException}; an unknown version is a
 * {@code DeltaspanException}.
 */
final class CheckedFile {
  /** The file was read without an I/O error, and is invalid. */
  static final class DamagedException extends IOException {
    DamagedException(String message) {
      super(message);
    }
  }

  /** Reads a file's body. */
  interface BodyReader {
    void readBody(InputStream body) throws IOException;
  }

  /** Writes a file that appears only on {@link #commitFile}. */
  static final class Writer implements Closeable {
    private final Path file;
    private final Path temporary;
    private final CRC32C checksum = new CRC32C();
    private final RandomAccessFile target;
    private final OutputStream body;

    Writer(Path file, Object header) throws IOException {
      this.file = file;
      temporary = Files.createTempFile(getParent(), null, DurableFiles.TEMPORARY_SUFFIX);
      target = new RandomAccessFile(temporary.toFile(), "rw");
      target.seek(Integer.BYTES);
      body =
          new BufferedOutputStream(
              new CheckedOutputStream(new FileOutputStream(target.getFD()), checksum),
              BUFFER_BYTES) {
            @Override
            public void close() {
              // The file stays open until it is committed.
            }
          };
      body.write(
          new ByteWriter().putByte(FORMAT_VERSION).putByteArray(Json.encode(header)).toByteArray());
    }

    OutputStream getBody() {
      return body;
    }

    Path commitFile() throws IOException {
      body.flush();
      target.seek(0);
      target.writeInt(Integer.reverseBytes((int) checksum.getValue()));
      target.getFD().sync();
      Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.syncDirectory(getParent());
      return file;
    }

    @Override
    public void close() throws IOException {
      try (target) {
        Files.deleteIfExists(temporary);
      }
    }

    private Path getParent() {
      return Objects.requireNonNull(file.toAbsolutePath().getParent());
    }
  }

  /** Version 1 has the body's length in front of it. */
  private static final int FORMAT_VERSION = 2;

  private static final int BUFFER_BYTES = 1 << 16;

  private CheckedFile() {}

  static void writeFile(Path file, Object header) throws IOException {
    try (Writer writer = new Writer(file, header)) {
      writer.commitFile();
    }
  }

  /** Verifies the whole file, and returns its header. */
  static <H> H readFile(Path file, Class<H> headerType) throws IOException {
    return readFile(file, headerType, _ -> {});
  }

  /** Verifies the whole file, then passes its body to {@code reader}, and returns its header. */
  static <H> H readFile(Path file, Class<H> headerType, BodyReader reader) throws IOException {
    try (RandomAccessFile source = openFile(file)) {
      if (source.length() <= Integer.BYTES
          || Integer.reverseBytes(source.readInt()) != computeChecksum(source)) {
        throw new DamagedException("checksum mismatch in " + file);
      }
      source.seek(Integer.BYTES);
      InputStream input =
          new BufferedInputStream(new FileInputStream(source.getFD()), BUFFER_BYTES);
      int version = input.read();
      if (version != 1) {
        FormatVersion.check(file.toString(), version, FORMAT_VERSION);
      }
      H header = Json.decode(input.readNBytes(Math.toIntExact(readVarLong(input))), headerType);
      if (version == 1) {
        readVarLong(input);
      }
      reader.readBody(input);
      return header;
    }
  }

  /** Returns whether a file is missing or invalid. After any other failure, it may be intact. */
  static boolean provesDamage(IOException failure) {
    return failure instanceof DamagedException
        || failure instanceof NoSuchFileException
        || failure instanceof NotDirectoryException;
  }

  private static RandomAccessFile openFile(Path file) throws IOException {
    try {
      return new RandomAccessFile(file.toFile(), "r");
    } catch (FileNotFoundException failure) {
      // RandomAccessFile reports every error with this class.
      throw FileStatus.isRegularFile(file) ? failure : new NoSuchFileException(file.toString());
    }
  }

  private static int computeChecksum(RandomAccessFile source) throws IOException {
    CRC32C checksum = new CRC32C();
    byte[] buffer = new byte[BUFFER_BYTES];
    for (int length = source.read(buffer); length > 0; length = source.read(buffer)) {
      checksum.update(buffer, 0, length);
    }
    return (int) checksum.getValue();
  }

  private static long readVarLong(InputStream input) throws IOException {
    int lowBits = new DataInputStream(input).readUnsignedByte();
    return lowBits < 0x80 ? lowBits : (lowBits & 0x7f) | readVarLong(input) << 7;
  }
}
