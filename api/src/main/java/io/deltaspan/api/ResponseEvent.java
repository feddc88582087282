package io.deltaspan.api;

import io.deltaspan.common.Json;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One line of JSON in a response of the type {@link #CONTENT_TYPE}; see docs/http-api.md.
 *
 * @param progress from 0 to 1; repeated every second while the node sends nothing else
 * @param error ends the response
 * @param heapExhausted set beside an {@code error} that the request itself may have caused
 * @param contentBytes the size of the part of the content that follows this line
 * @param totalBytes the size of all parts, if it is known
 * @param last set on the part that completes the response
 */
public record ResponseEvent(
    @Nullable Double progress,
    @Nullable String note,
    @Nullable ErrorResponse error,
    @Nullable Boolean heapExhausted,
    @Nullable Integer contentBytes,
    @Nullable Long totalBytes,
    @Nullable Boolean last) {
  public static final String CONTENT_TYPE = "application/vnd.deltaspan.events";

  public static ResponseEvent ofProgress(double fraction) {
    return new ResponseEvent(fraction, null, null, null, null, null, null);
  }

  public static ResponseEvent ofNote(String note) {
    return new ResponseEvent(null, note, null, null, null, null, null);
  }

  public static ResponseEvent ofError(ErrorResponse error, boolean isHeapExhausted) {
    return new ResponseEvent(null, null, error, isHeapExhausted ? true : null, null, null, null);
  }

  public static ResponseEvent ofContent(int sizeBytes, @Nullable Long totalBytes, boolean isLast) {
    return new ResponseEvent(null, null, null, null, sizeBytes, totalBytes, isLast ? true : null);
  }

  /** Returns the event with its line feed. */
  public byte[] encodeLine() {
    byte[] json = Json.encode(this);
    byte[] line = Arrays.copyOf(json, json.length + 1);
    line[json.length] = '\n';
    return line;
  }
}
