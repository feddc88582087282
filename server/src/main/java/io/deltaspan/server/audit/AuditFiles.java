package io.deltaspan.server.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.deltaspan.api.AuditEvent;
import io.deltaspan.common.DurableFiles;
import io.deltaspan.common.Json;
import java.io.BufferedReader;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The events that one node keeps, as JSON lines in two files of bounded size. One thread appends,
 * and any may read.
 */
record AuditFiles(Path directory, long maxFileBytes) {
  /** {@code machine} served the request, and decides which machines store the event. */
  record Entry(String machine, AuditEvent event) {}

  static final Comparator<AuditEvent> EVENT_ORDER =
      Comparator.comparingLong(AuditFiles::parseMillis).thenComparing(AuditEvent::eventId);

  private static final int PREFIX_LENGTH = formatPrefix("").length();

  static long parseMillis(AuditEvent event) {
    return Instant.parse(event.time()).toEpochMilli();
  }

  private Path getCurrentFile() {
    return directory.resolve("audit.jsonl");
  }

  private Path getPreviousFile() {
    return directory.resolve("audit.1.jsonl");
  }

  /** Returns the text before {@code json} in its line, which a brace ends. */
  private static String formatPrefix(String json) {
    CRC32C checksum = new CRC32C();
    checksum.update(json.getBytes(UTF_8));
    return "{\"crc32c\":\""
        + HexFormat.of().toHexDigits((int) checksum.getValue())
        + "\",\"entry\":";
  }

  void appendEntries(List<Entry> entries) throws IOException {
    StringBuilder lines = new StringBuilder();
    for (Entry entry : entries) {
      String json = new String(Json.encode(entry), UTF_8);
      // The line feed comes first, so that a line that a crash has cut does not spoil the next.
      lines.append('\n').append(formatPrefix(json)).append(json).append('}');
    }
    File file = getCurrentFile().toFile();
    if (file.length() >= maxFileBytes) {
      Files.move(getCurrentFile(), getPreviousFile(), StandardCopyOption.ATOMIC_MOVE);
    }
    boolean isNew = !file.exists();
    try (FileOutputStream output = new FileOutputStream(file, true)) {
      output.write(lines.toString().getBytes(UTF_8));
      output.getFD().sync();
    }
    if (isNew) {
      DurableFiles.syncDirectory(directory);
    }
  }

  /** Returns the time before which the limit of size may have dropped events. */
  long findRetainedSinceMillis() throws IOException {
    return Files.exists(getPreviousFile())
        ? Files.readAttributes(getPreviousFile(), BasicFileAttributes.class)
            .creationTime()
            .toMillis()
        : Long.MIN_VALUE;
  }

  /** Skips damaged lines. A repair appends old entries, so they are in no order. */
  void forEachEntry(Consumer<Entry> action) throws IOException {
    for (Path file :
        Stream.of(getPreviousFile(), getCurrentFile()).filter(Files::exists).toList()) {
      try (BufferedReader reader =
          new BufferedReader(new InputStreamReader(Files.newInputStream(file), UTF_8))) {
        for (String line = reader.readLine(); line != null; line = reader.readLine()) {
          String json =
              line.length() > PREFIX_LENGTH ? line.substring(PREFIX_LENGTH, line.length() - 1) : "";
          if (!json.isEmpty() && line.startsWith(formatPrefix(json))) {
            action.accept(Json.MAPPER.readValue(json, Entry.class));
          }
        }
      }
    }
  }

  /** Returns the latest {@code limit} events that {@code filter} accepts. */
  List<AuditEvent> readEvents(Predicate<AuditEvent> filter, int limit) throws IOException {
    record TimedEvent(long timeMillis, AuditEvent event) {}
    TreeSet<TimedEvent> latest =
        new TreeSet<>(
            Comparator.comparingLong(TimedEvent::timeMillis)
                .thenComparing(each -> each.event().eventId()));
    forEachEntry(
        entry -> {
          AuditEvent event = entry.event();
          if (filter.test(event)
              && latest.add(new TimedEvent(parseMillis(event), event))
              && latest.size() > limit) {
            latest.removeFirst();
          }
        });
    return latest.stream().map(TimedEvent::event).toList();
  }
}
