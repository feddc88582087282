package io.deltaspan.server.audit;

import io.deltaspan.api.AuditEvent;
import io.deltaspan.common.DurableFiles;
import io.deltaspan.common.Json;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The events that one node keeps, as JSON lines in two files of bounded size. Not thread-safe. */
record AuditFiles(Path directory, long maxFileBytes) {
  private Path getCurrentFile() {
    return directory.resolve("audit.jsonl");
  }

  private Path getPreviousFile() {
    return directory.resolve("audit.1.jsonl");
  }

  void appendEvents(List<AuditEvent> events) throws IOException {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    for (AuditEvent event : events) {
      // The line feed comes first, so that a line that a crash has cut does not spoil the next.
      lines.write('\n');
      lines.writeBytes(Json.encode(event));
    }
    File file = getCurrentFile().toFile();
    if (file.length() >= maxFileBytes) {
      Files.move(getCurrentFile(), getPreviousFile(), StandardCopyOption.ATOMIC_MOVE);
    }
    boolean isNew = !file.exists();
    try (FileOutputStream output = new FileOutputStream(file, true)) {
      lines.writeTo(output);
      output.getFD().sync();
    }
    if (isNew) {
      DurableFiles.syncDirectory(directory);
    }
  }

  /** Returns the last {@code limit} events that {@code filter} accepts. */
  List<AuditEvent> readEvents(Predicate<AuditEvent> filter, int limit) throws IOException {
    Deque<AuditEvent> events = new ArrayDeque<>();
    for (Path file :
        Stream.of(getPreviousFile(), getCurrentFile()).filter(Files::exists).toList()) {
      try (BufferedReader reader =
          new BufferedReader(
              new InputStreamReader(Files.newInputStream(file), StandardCharsets.UTF_8))) {
        reader
            .lines()
            .flatMap(AuditFiles::parseLine)
            .filter(filter)
            .forEachOrdered(
                event -> {
                  events.add(event);
                  if (events.size() > limit) {
                    events.removeFirst();
                  }
                });
      }
    }
    return List.copyOf(events);
  }

  private static Stream<AuditEvent> parseLine(String line) {
    try {
      return Stream.of(Json.MAPPER.readValue(line, AuditEvent.class));
    } catch (IOException _) {
      return Stream.empty();
    }
  }
}
