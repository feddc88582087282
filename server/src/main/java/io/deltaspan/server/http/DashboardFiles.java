package io.deltaspan.server.http;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;

/**
 * The dashboard's static files. They hold no data and need no token; the page asks for one and
 * reads everything through the API.
 */
final class DashboardFiles {
  private static final Map<String, String> TYPES_BY_EXTENSION =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "svg", "image/svg+xml");

  private DashboardFiles() {}

  static List<Route> listRoutes() {
    return List.of(
        Route.declarePublic("GET /", "getDashboard", "The dashboard's page.")
            .serve(_ -> readFile("index.html")),
        Route.declarePublic("GET /dashboard/{name}", "getDashboardFile", "A file of the page.")
            .serve(request -> readFile(request.getPathParameter())));
  }

  private static Route.Content readFile(String name) throws IOException {
    String type = TYPES_BY_EXTENSION.get(name.replaceFirst("^[a-z-]+\\.", ""));
    try (InputStream input = DashboardFiles.class.getResourceAsStream("/dashboard/" + name)) {
      if (type == null || input == null) {
        throw new DeltaspanException(ErrorCode.NOT_FOUND, "the dashboard has no file " + name);
      }
      return new Route.Content(type, input.readAllBytes());
    }
  }
}
