package io.deltaspan.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.ByteWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CheckedFileTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void streamsTheBodyOnlyIfItsChecksumMatches(int version, @TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("file");
    byte[] body = new byte[200_000];
    new Random(1).nextBytes(body);
    if (version == 1) {
      byte[] content = new ByteWriter().putByte(1).putString("42").putByteArray(body).toByteArray();
      CRC32C checksum = new CRC32C();
      checksum.update(content);
      Files.write(
          file,
          new ByteWriter()
              .putInt((int) checksum.getValue())
              .putBytes(content, 0, content.length)
              .toByteArray());
    } else {
      try (CheckedFile.Writer writer = new CheckedFile.Writer(file, 42)) {
        writer.getBody().write(body);
        writer.getBody().close();
        writer.commitFile();
      }
    }

    ByteArrayOutputStream output = new ByteArrayOutputStream();
    assertThat(CheckedFile.readFile(file, Long.class, input -> input.transferTo(output)))
        .isEqualTo(42);
    assertThat(output.toByteArray()).isEqualTo(body);

    byte[] damaged = Files.readAllBytes(file);
    damaged[damaged.length - 1] ^= 1;
    Files.write(file, damaged);
    output.reset();
    assertThatThrownBy(
            () -> CheckedFile.readFile(file, Long.class, input -> input.transferTo(output)))
        .hasMessageContaining("checksum mismatch");
    assertThat(output.size()).isZero();
  }
}
