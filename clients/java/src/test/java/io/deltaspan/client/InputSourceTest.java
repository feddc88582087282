package io.deltaspan.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.ErrorCode;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesAFileThatIsReplacedOrDeletedBeforeAnyRead(boolean isDeleted) throws IOException {
    Path file = writeFile("edges", "1,2,3\n");
    try (InputSource input = InputSource.open(file)) {
      Files.delete(file);
      if (!isDeleted) {
        writeFile("edges", "1,2,30\n");
      }
      for (ThrowingCallable read :
          List.<ThrowingCallable>of(
              () -> input.readFully(0, ByteBuffer.allocate(6)),
              () -> input.copyRange(0, 6, OutputStream.nullOutputStream()))) {
        assertThatThrownBy(read)
            .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_INPUT)
            .hasMessageStartingWith("cannot read " + file + ": ");
      }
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
