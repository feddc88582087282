package io.deltaspan.faults;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.deltaspan.api.ErrorResponse;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.faults.Event.Operation;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/** Appends events to a file, one JSON object per line. Thread-safe. */
final class History implements AutoCloseable {
  private final long originNanos = System.nanoTime();
  private final BufferedWriter writer;

  History(Path file) throws IOException {
    writer = Files.newBufferedWriter(file);
  }

  static List<Event> readEvents(Path file) throws IOException {
    List<Event> events = new ArrayList<>();
    // Thousands of kept jobs repeat a few large summaries.
    Map<JsonNode, JsonNode> summaries = new HashMap<>();
    try (Stream<String> lines = Files.lines(file)) {
      lines.forEach(
          line -> {
            Event event = Json.decode(line.getBytes(StandardCharsets.UTF_8), Event.class);
            if (event.reply() instanceof ObjectNode job && job.has("summary")) {
              job.set("summary", summaries.computeIfAbsent(job.get("summary"), summary -> summary));
            }
            events.add(event);
          });
    }
    return events;
  }

  /** Runs {@code call}, and records its result or exception. */
  Event recordCall(
      String actor, Operation operation, String subject, Object request, Callable<?> call) {
    long startNanos = System.nanoTime() - originNanos;
    Object reply = "";
    ErrorResponse error = null;
    try {
      reply = Objects.requireNonNullElse(call.call(), "");
    } catch (DeltaspanException failure) {
      error = new ErrorResponse(failure.getCode(), String.valueOf(failure.getMessage()));
    } catch (Exception failure) {
      error = new ErrorResponse(ErrorCode.INTERNAL, failure.toString());
    }
    long endNanos = System.nanoTime() - originNanos;
    Event event =
        new Event(
            startNanos,
            endNanos,
            actor,
            operation,
            subject,
            Json.toTree(request),
            Json.toTree(reply),
            error);
    appendEvent(event);
    return event;
  }

  /** Records an event of the harness, with the wall time to find it in the nodes' logs. */
  void recordMarker(Operation operation, String subject, String description) {
    recordCall("harness", operation, subject, description, () -> Instant.now().toString());
  }

  private synchronized void appendEvent(Event event) {
    try {
      writer.write(Json.MAPPER.writeValueAsString(event) + "\n");
      writer.flush();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    writer.close();
  }
}
