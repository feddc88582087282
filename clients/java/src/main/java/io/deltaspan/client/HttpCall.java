package io.deltaspan.client;

import io.deltaspan.common.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A request that may be sent repeatedly, to any node.
 *
 * @param responseReader runs once per successful status, possibly on several threads at once
 */
record HttpCall<T>(
    String method,
    String path,
    @Nullable Body body,
    @Nullable String idempotencyKey,
    Duration readTimeout,
    ResponseReader<T> responseReader) {

  /** The longest silence of a live node in a call that moves no graph data. */
  static final Duration CONTROL_TIMEOUT = Duration.ofSeconds(30);

  /** The longest silence of a live node in a call that moves or decodes graph data. */
  static final Duration DATA_TIMEOUT = Duration.ofMinutes(10);

  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(2);

  /** The changes that have no idempotency key, other than deletions. */
  private static final Pattern ACTION_PATH =
      Pattern.compile("[^?]*/(cancel|drain|rebuild|recover|resume|server-export)(\\?.*)?");

  /** Returns a call without a body, whose response is not decoded. */
  static HttpCall<byte[]> createEmpty(String method, String path) {
    return new HttpCall<>(method, path, null, null, CONTROL_TIMEOUT, InputStream::readAllBytes);
  }

  /**
   * Returns how long the call is repeated while nodes answer {@code BUSY}. A submission or an
   * upload is not, since a full queue or disk does not clear in seconds.
   */
  Duration getBusyTimeout() {
    return idempotencyKey != null || (body != null && body.streamed() && !path.contains("/flows?"))
        ? Duration.ZERO
        : readTimeout;
  }

  boolean isUpload() {
    return body != null && path.startsWith("/v1/uploads");
  }

  /** Other changes have a short read timeout or, like a rebuild, must not run twice at once. */
  boolean allowsDuplicate() {
    return !changesCatalog() || path.contains("/server-export?");
  }

  /** Returns the inactivity after which the call is duplicated. */
  Duration getStallTimeout() {
    return body != null && body.streamed() ? CONTROL_TIMEOUT : STALL_TIMEOUT;
  }

  boolean changesCatalog() {
    return idempotencyKey != null
        || method.equals("DELETE")
        || (method.equals("POST") && ACTION_PATH.matcher(path).matches());
  }

  /** A request body; a {@code streamed} one is not buffered before it is sent. */
  record Body(String contentType, long sizeBytes, boolean streamed, BodyWriter content) {
    static Body encodeJson(Object value) {
      byte[] content = Json.encode(value);
      return new Body("application/json", content.length, false, output -> output.write(content));
    }
  }

  /** Writes a request body, once per attempt. */
  interface BodyWriter {
    void writeTo(OutputStream output) throws IOException;
  }

  /** Reads a response body. An {@link IOException} causes a retry; other failures do not. */
  interface ResponseReader<T> {
    T readResponse(InputStream input) throws IOException;

    /** Reads a body whose length is known. */
    default T readResponse(InputStream input, long sizeBytes) throws IOException {
      return readResponse(input);
    }

    /** Receives the fraction in a heartbeat of a slow response. */
    default void acceptProgress(double fraction) {}

    default void acceptNote(String note) {}

    static <T> ResponseReader<T> decodeJson(Class<T> type) {
      return input -> Json.MAPPER.readValue(input.readAllBytes(), type);
    }
  }
}
