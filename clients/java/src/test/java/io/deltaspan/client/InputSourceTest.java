package io.deltaspan.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InputSourceTest {
  @TempDir Path directory;

  private Path writeFile(String name, String text) throws IOException {
    Path file = Files.writeString(directory.resolve(name), text);
    return Files.setLastModifiedTime(file, FileTime.fromMillis(1_000_000));
  }

  @Test
  void refusesAReplacementOfEqualSizeAndTime() throws IOException {
    Path file = writeFile("edges", "1,2,3\n");
    try (InputSource input = InputSource.open(file)) {
      Files.move(writeFile("new", "1,2,4\n"), file, StandardCopyOption.ATOMIC_MOVE);
      assertThatThrownBy(() -> input.readRange(0, 6))
          .hasMessageContaining("changed during the load");
    }
  }

  @Test
  void refusesAWriteDuringTheLastRead() throws IOException {
    Path file = writeFile("edges", "1,2,3\n");
    OutputStream rewriter =
        new OutputStream() {
          @Override
          public void write(int value) throws IOException {
            Files.writeString(file, "1,2,4\n");
          }
        };
    try (InputSource input = InputSource.open(file)) {
      assertThatThrownBy(() -> input.copyRange(0, 6, rewriter))
          .hasMessageContaining("changed during the load");
    }
  }
}
