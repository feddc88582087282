package io.deltaspan.server.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.AuditEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditFilesTest {
  @TempDir Path directory;

  private static AuditEvent createEvent(int index) {
    return new AuditEvent(
        "" + index, "2027-01-01T00:00:00Z", "ada", "deleteJob", "DELETE /", "OK", "");
  }

  @Test
  void keepsTheLatestEventsInBoundedFiles() throws IOException {
    AuditFiles files = new AuditFiles(directory, 1000);
    for (int index = 0; index < 100; index++) {
      files.appendEvents(List.of(createEvent(index)));
    }
    assertThat(directory.toFile().listFiles()).hasSize(2).allMatch(file -> file.length() < 1200);
    assertThat(files.readEvents(_ -> true, 8))
        .isEqualTo(IntStream.range(92, 100).mapToObj(AuditFilesTest::createEvent).toList());
  }

  @Test
  void skipsALineThatACrashHasCut() throws IOException {
    AuditFiles files = new AuditFiles(directory, 1000);
    files.appendEvents(List.of(createEvent(0)));
    Files.writeString(
        directory.resolve("audit.jsonl"), "\n{\"event_id\":\"1", StandardOpenOption.APPEND);
    files.appendEvents(List.of(createEvent(2)));
    assertThat(files.readEvents(_ -> true, 8)).containsExactly(createEvent(0), createEvent(2));
  }
}
