package io.deltaspan.server.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.AuditEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuditFilesTest {
  @TempDir Path directory;

  static AuditEvent createEvent(int index) {
    return new AuditEvent(
        "" + index,
        Instant.ofEpochSecond(index).toString(),
        "ada",
        null,
        "deleteJob",
        "DELETE /",
        "OK",
        "");
  }

  private static AuditFiles.Entry createEntry(int index) {
    return new AuditFiles.Entry("a", createEvent(index));
  }

  @Test
  void returnsNoAlteredEventAfterAnyFlippedBit() throws IOException {
    AuditFiles files = new AuditFiles(directory, 1000);
    files.appendEntries(List.of(createEntry(0), createEntry(1), createEntry(2)));
    Path file = directory.resolve("audit.jsonl");
    byte[] content = Files.readAllBytes(file);
    for (int bit = 0; bit < 8 * content.length; bit++) {
      byte[] damaged = content.clone();
      damaged[bit / 8] ^= (byte) (1 << bit % 8);
      Files.write(file, damaged);
      assertThat(files.readEvents(_ -> true, 8))
          .isNotEmpty()
          .isSubsetOf(createEvent(0), createEvent(1), createEvent(2));
    }
  }

  @Test
  void returnsTheLatestEventsAlthoughOlderOnesWereAppendedAfterThem() throws IOException {
    AuditFiles files = new AuditFiles(directory, 1000);
    files.appendEntries(List.of(createEntry(8), createEntry(9), createEntry(9), createEntry(1)));
    assertThat(files.readEvents(_ -> true, 2)).containsExactly(createEvent(8), createEvent(9));
  }

  @Test
  void keepsTheLatestEventsInBoundedFiles() throws IOException {
    AuditFiles files = new AuditFiles(directory, 1000);
    for (int index = 0; index < 100; index++) {
      files.appendEntries(List.of(createEntry(index)));
      assertThat(directory.toFile().listFiles())
          .hasSizeBetween(1, 2)
          .allMatch(file -> file.length() <= 1000);
    }
    assertThat(files.readEvents(_ -> true, 5))
        .isEqualTo(IntStream.range(95, 100).mapToObj(AuditFilesTest::createEvent).toList());
  }

  @ParameterizedTest
  @CsvSource({
    "eve, , deleteJob, OK",
    ", , deleteJob, UNAUTHORIZED",
    "ada, true, deleteJob, OK",
    "ada, , deleteJob, NOT_FOUND",
    "ada, , exportJob, OK"
  })
  void keepsEventsBesideAFloodOfOthers(String user, Boolean isRoot, String action, String outcome)
      throws IOException {
    AuditFiles files = new AuditFiles(directory, 2000);
    files.appendEntries(List.of(createEntry(0), createEntry(1)));
    for (int index = 2; index < 100; index++) {
      String time = Instant.ofEpochSecond(index).toString();
      AuditEvent event = new AuditEvent("" + index, time, user, isRoot, action, "/", outcome, "");
      files.appendEntries(List.of(new AuditFiles.Entry("a", event)));
    }
    assertThat(files.readEvents(_ -> true, 100))
        .hasSizeLessThan(30)
        .extracting(AuditEvent::eventId)
        .contains("0", "1", "99");
  }

  @Test
  void skipsALineThatACrashHasCut() throws IOException {
    AuditFiles files = new AuditFiles(directory, 1000);
    files.appendEntries(List.of(createEntry(0)));
    Files.writeString(
        directory.resolve("audit.jsonl"), "\n{\"event_id\":\"1", StandardOpenOption.APPEND);
    files.appendEntries(List.of(createEntry(2)));
    assertThat(files.readEvents(_ -> true, 8)).containsExactly(createEvent(0), createEvent(2));
  }
}
