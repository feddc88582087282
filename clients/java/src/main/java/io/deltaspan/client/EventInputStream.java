package io.deltaspan.client;

import io.deltaspan.api.ErrorResponse;
import io.deltaspan.api.ResponseEvent;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The content of a response that consists of {@link ResponseEvent}s. A read throws an error event
 * as a {@link DeltaspanException}, so that it is retried like an error with its own status.
 */
final class EventInputStream extends InputStream {
  /** The node's heap was exhausted while it served the request. */
  static final class HeapExhaustedException extends DeltaspanException {
    HeapExhaustedException(String message) {
      super(ErrorCode.BUSY, message);
    }
  }

  private final InputStream input;
  private final HttpCall.ResponseReader<?> reader;
  private int remainingBytes;
  private @Nullable Long totalBytes;
  private boolean isLastPart;

  private EventInputStream(InputStream input, HttpCall.ResponseReader<?> reader) {
    this.input = new BufferedInputStream(input);
    this.reader = reader;
  }

  /** Passes the content in {@code events} to {@code reader}. */
  static <T> T readResponse(InputStream events, HttpCall.ResponseReader<T> reader)
      throws IOException {
    EventInputStream content = new EventInputStream(events, reader);
    var _ = content.awaitContent();
    Long sizeBytes = content.totalBytes;
    T response =
        sizeBytes == null ? reader.readResponse(content) : reader.readResponse(content, sizeBytes);
    // Only a connection whose response is read to its end is reused.
    content.transferTo(OutputStream.nullOutputStream());
    content.input.transferTo(OutputStream.nullOutputStream());
    return response;
  }

  @Override
  public int read() throws IOException {
    byte[] bytes = new byte[1];
    return read(bytes, 0, 1) < 0 ? -1 : bytes[0] & 0xff;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    if (!awaitContent()) {
      return -1;
    }
    int count = requireMore(input.read(bytes, offset, Math.min(length, remainingBytes)));
    remainingBytes -= count;
    return count;
  }

  /** Handles the events up to the next byte of the content; returns false at its end. */
  private boolean awaitContent() throws IOException {
    while (remainingBytes == 0 && !isLastPart) {
      ResponseEvent event = readEvent();
      ErrorResponse error = event.error();
      if (error != null) {
        throw Boolean.TRUE.equals(event.heapExhausted())
            ? new HeapExhaustedException(error.message())
            : new DeltaspanException(error.code(), error.message());
      } else if (event.note() != null) {
        reader.acceptNote(event.note());
      } else if (event.progress() != null) {
        reader.acceptProgress(event.progress());
      } else {
        remainingBytes = Objects.requireNonNullElse(event.contentBytes(), 0);
        totalBytes = event.totalBytes();
        isLastPart = Boolean.TRUE.equals(event.last());
      }
    }
    return remainingBytes > 0;
  }

  private ResponseEvent readEvent() throws IOException {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    for (int value; (value = requireMore(input.read())) != '\n'; ) {
      line.write(value);
    }
    return Json.MAPPER.readValue(line.toByteArray(), ResponseEvent.class);
  }

  private static int requireMore(int readResult) throws EOFException {
    if (readResult < 0) {
      throw new EOFException("the response ended before its last event");
    }
    return readResult;
  }
}
