package io.deltaspan.server.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.deltaspan.api.AuditEvent;
import io.deltaspan.common.DurableFiles;
import io.deltaspan.common.Hashing;
import io.deltaspan.common.Json;
import io.deltaspan.server.audit.FairQueue.Category;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.BufferedReader;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The events that one node keeps, as JSON lines in two files of bounded size. When the current file
 * is full, both are merged into the previous one, without the events that {@link FairQueue} drops.
 * One thread appends, and any may read.
 */
final class AuditFiles {
  /** {@code machine} served the request, and decides which machines store the event. */
  record Entry(String machine, AuditEvent event) {}

  /** The time of the latest event of {@code category} that the limit of size has dropped. */
  record Cutoff(Category category, long timeMillis) {}

  private interface LineConsumer {
    void acceptLine(String line, Entry entry) throws IOException;
  }

  private record Line(Category category, long timeMillis, int sizeBytes) {}

  static final Comparator<AuditEvent> EVENT_ORDER =
      Comparator.comparingLong(AuditFiles::parseMillis).thenComparing(AuditEvent::eventId);

  private static final Logger LOG = LoggerFactory.getLogger(AuditFiles.class);
  private static final int PREFIX_LENGTH = formatPrefix("").length();

  /** After a failed merge, the current file grows by this part of its limit before the next. */
  private static final int MERGE_RETRY_DIVISOR = 16;

  private final Path directory;
  private final long maxFileBytes;
  private final Map<Category, Long> cutoffMillis = new ConcurrentHashMap<>();
  private final Set<String> machines = ConcurrentHashMap.newKeySet();
  private volatile boolean hasReadMachines;
  private long mergeAtBytes;

  /** The entries of the latest {@link #readIdHashes} or merge, and those appended since. */
  private LongSet idHashes = new LongOpenHashSet();

  AuditFiles(Path directory, long maxFileBytes) {
    this.directory = directory;
    this.maxFileBytes = maxFileBytes;
    mergeAtBytes = maxFileBytes;
  }

  Path directory() {
    return directory;
  }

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

  static long hashId(Entry entry) {
    return ByteBuffer.wrap(Hashing.computeSha256(entry.event().eventId().getBytes(UTF_8)))
        .getLong();
  }

  /** Reads the sorted {@link #hashId} of each intact entry. Only the appending thread calls it. */
  long[] readIdHashes() throws IOException {
    LongSet hashes = new LongOpenHashSet();
    forEachEntry(entry -> hashes.add(hashId(entry)));
    idHashes = hashes;
    return hashes.longStream().sorted().toArray();
  }

  /** Omits the entries that it has, since all their holders send them to a new replica node. */
  void appendEntries(List<Entry> entries) throws IOException {
    StringBuilder lines = new StringBuilder();
    LongSet newHashes = new LongOpenHashSet();
    for (Entry entry : entries) {
      long hash = hashId(entry);
      if (idHashes.contains(hash) || !newHashes.add(hash)) {
        continue;
      }
      String json = new String(Json.encode(entry), UTF_8);
      machines.add(entry.machine());
      // The line feed comes first, so that a line that a crash has cut does not spoil the next.
      lines.append('\n').append(formatPrefix(json)).append(json).append('}');
    }
    if (lines.isEmpty()) {
      return;
    }
    File file = getCurrentFile().toFile();
    boolean isNew = !file.exists();
    try (FileOutputStream output = new FileOutputStream(file, true)) {
      output.write(lines.toString().getBytes(UTF_8));
      output.getFD().sync();
    }
    if (isNew) {
      DurableFiles.syncDirectory(directory);
    }
    idHashes.addAll(newHashes);
    if (file.length() >= mergeAtBytes) {
      mergeAtBytes = file.length() + maxFileBytes / MERGE_RETRY_DIVISOR;
      mergeFiles();
      mergeAtBytes = maxFileBytes;
    }
  }

  private void mergeFiles() throws IOException {
    List<Line> lines = new ArrayList<>();
    Map<Category, Category> categories = new HashMap<>();
    LongSet storedHashes = new LongOpenHashSet();
    forEachLine(
        (line, entry) -> {
          if (storedHashes.add(hashId(entry))) {
            Category category =
                categories.computeIfAbsent(Category.classifyEvent(entry.event()), each -> each);
            lines.add(
                new Line(category, parseMillis(entry.event()), line.getBytes(UTF_8).length + 1));
          }
        });
    LongSet keptHashes = new LongOpenHashSet();
    lines.sort(Comparator.comparingLong(Line::timeMillis));
    FairQueue<Line> queue = new FairQueue<>();
    lines.forEach(line -> queue.addItem(line.category(), line, line.sizeBytes()));
    Map<Category, Long> droppedMillis = new HashMap<>();
    queue.dropExcess(
        maxFileBytes, (category, line) -> droppedMillis.put(category, line.timeMillis()));
    Path merged = directory.resolve("audit.1.jsonl" + DurableFiles.TEMPORARY_SUFFIX);
    try {
      try (Writer output = Files.newBufferedWriter(merged)) {
        forEachLine(
            (line, entry) -> {
              if (isAfterCutoff(entry.event(), droppedMillis) && keptHashes.add(hashId(entry))) {
                output.append('\n').append(line);
              }
            });
      }
      DurableFiles.syncFile(merged);
      synchronized (this) {
        Files.move(merged, getPreviousFile(), StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.syncDirectory(directory);
        Files.delete(getCurrentFile());
      }
    } finally {
      Files.deleteIfExists(merged);
    }
    cutoffMillis.putAll(droppedMillis);
    idHashes = keptHashes;
  }

  static boolean isAfterCutoff(AuditEvent event, Map<Category, Long> cutoffMillis) {
    return parseMillis(event)
        > cutoffMillis.getOrDefault(Category.classifyEvent(event), Long.MIN_VALUE);
  }

  /** Returns what this process has dropped. */
  List<Cutoff> listCutoffs() {
    return cutoffMillis.entrySet().stream()
        .map(entry -> new Cutoff(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Returns the machines that have served the stored events. Only the first call reads files. */
  Set<String> listMachines() throws IOException {
    if (!hasReadMachines) {
      forEachEntry(entry -> machines.add(entry.machine()));
      hasReadMachines = true;
    }
    return Set.copyOf(machines);
  }

  /** Skips damaged lines. A repair appends old entries, so they are in no order. */
  void forEachEntry(Consumer<Entry> action) throws IOException {
    forEachLine((_, entry) -> action.accept(entry));
  }

  private void forEachLine(LineConsumer consumer) throws IOException {
    List<BufferedReader> readers = openFiles();
    try (BufferedReader _ = readers.getFirst();
        BufferedReader _ = readers.getLast()) {
      for (BufferedReader reader : readers) {
        for (String line = readLine(reader); line != null; line = readLine(reader)) {
          String json =
              line.length() > PREFIX_LENGTH ? line.substring(PREFIX_LENGTH, line.length() - 1) : "";
          if (!json.isEmpty() && line.startsWith(formatPrefix(json))) {
            consumer.acceptLine(line, Json.MAPPER.readValue(json, Entry.class));
          }
        }
      }
    }
  }

  /** Opens both files at once, so that a merge hides no line. */
  private synchronized List<BufferedReader> openFiles() {
    return List.of(openFile(getPreviousFile()), openFile(getCurrentFile()));
  }

  /** What cannot be read counts as damaged lines, which the other replica nodes replace. */
  private BufferedReader openFile(Path file) {
    try {
      return new BufferedReader(new InputStreamReader(Files.newInputStream(file), UTF_8));
    } catch (IOException failure) {
      if (!(failure instanceof NoSuchFileException)) {
        LOG.warn("cannot open {}: {}", file, failure.toString());
      }
      return new BufferedReader(Reader.nullReader());
    }
  }

  private @Nullable String readLine(BufferedReader reader) {
    try {
      return reader.readLine();
    } catch (IOException failure) {
      LOG.warn("cannot read the audit log in {}: {}", directory, failure.toString());
      return null;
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
