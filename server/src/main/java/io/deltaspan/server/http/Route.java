package io.deltaspan.server.http;

import io.deltaspan.server.query.Exporter;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * A method and path of the API, with its handler. Each one under {@code /v1} has an entry in {@link
 * ApiOperations}.
 *
 * @param template the path, in which {@code {}} matches one segment
 */
public record Route(String method, String template, Pattern path, Access access, Handler handler) {
  /** The response of a request that returns nothing. */
  static final Object NO_CONTENT = new Object();

  /** Whose token a request needs. */
  enum Access {
    PUBLIC,
    USER,
    ADMIN
  }

  /** A response that is not JSON and is already in memory. */
  record Content(String contentType, byte[] body) {}

  /** Returns {@link #NO_CONTENT}, a {@link StreamedBody}, or a value to send as JSON. */
  interface Handler {
    Object handleRequest(ApiRequest request) throws IOException;
  }

  /** A streamed response. */
  interface StreamedBody {
    void writeTo(Exporter.ResponseOpener response) throws IOException;
  }

  static Route create(String method, String template, Handler handler) {
    Pattern path = Pattern.compile(template.replace(".", "\\.").replace("{}", "([^/]+)"));
    return new Route(method, template, path, Access.USER, handler);
  }

  /** Creates a route that responds with no content. */
  static Route createAction(String method, String template, Consumer<ApiRequest> action) {
    return create(
        method,
        template,
        request -> {
          action.accept(request);
          return NO_CONTENT;
        });
  }

  Route withAccess(Access newAccess) {
    return new Route(method, template, path, newAccess, handler);
  }

  String getName() {
    return method + " " + template;
  }
}
