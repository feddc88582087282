package io.deltaspan.server.http;

import java.io.IOException;
import java.io.OutputStream;
import java.util.regex.Pattern;

/** A method and path pattern of the API, with its handler. */
public record Route(String method, Pattern path, Handler handler) {
  /** The response of a request that returns nothing. */
  static final Object NO_CONTENT = new Object();

  /** Returns {@link #NO_CONTENT}, a {@link CsvBody}, or a value to send as JSON. */
  interface Handler {
    Object handleRequest(ApiRequest request) throws IOException;
  }

  /** A streamed response. */
  interface CsvBody {
    void writeTo(OutputStream output) throws IOException;
  }

  /** In {@code template}, {@code {}} matches one path segment. */
  static Route create(String method, String template, Handler handler) {
    return new Route(method, Pattern.compile(template.replace("{}", "([^/]+)")), handler);
  }
}
