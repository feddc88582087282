package io.deltaspan.consensus;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DurableFiles;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.common.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** An atomically written file: a CRC-32C of the rest, a version byte, a JSON header and a body. */
record CheckedFile<H>(H header, byte[] body) {
  private static final int FORMAT_VERSION = 1;

  static void writeFile(Path file, Object header, byte[] body) throws IOException {
    byte[] content =
        new ByteWriter(body.length + 1024)
            .putByte(FORMAT_VERSION)
            .putByteArray(Json.encode(header))
            .putByteArray(body)
            .toByteArray();
    byte[] checksum = new ByteWriter().putInt(computeChecksum(content, 0)).toByteArray();
    DurableFiles.writeFile(file, checksum, content);
  }

  /** Corruption is an {@link IOException}; an unknown version is a {@link DeltaspanException}. */
  static <H> CheckedFile<H> readFile(Path file, Class<H> headerType) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    ByteReader input = new ByteReader(bytes);
    if (bytes.length <= Integer.BYTES || input.getInt() != computeChecksum(bytes, Integer.BYTES)) {
      throw new IOException("checksum mismatch in " + file);
    }
    FormatVersion.check(file.toString(), input.getByte(), FORMAT_VERSION);
    return new CheckedFile<>(Json.decode(input.getByteArray(), headerType), input.getByteArray());
  }

  private static int computeChecksum(byte[] bytes, int offset) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, bytes.length - offset);
    return (int) checksum.getValue();
  }
}
