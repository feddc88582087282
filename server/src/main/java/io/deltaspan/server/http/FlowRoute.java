package io.deltaspan.server.http;

import io.deltaspan.api.BodyLimit;
import io.deltaspan.api.FlowRequest;
import io.deltaspan.api.ResponseEvent;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.Role;
import io.deltaspan.jobs.JobRows;
import io.deltaspan.query.routes.FlowQuery;
import io.deltaspan.tables.TableFormat;
import java.io.IOException;
import java.io.OutputStream;

/** The request for the flows of a table of demands; see docs/routes.md. */
final class FlowRoute {
  private static final String EVENTS_TYPE = "application/octet-stream";

  private FlowRoute() {}

  static Route declareRoute(JobRows jobRows) {
    return Route.declare(
            Role.READER,
            "POST /v1/jobs/{job_id}/flows?[format]&[geometry]&[verbatim_ids]&[skip_unknown_ids]&[file_name]&[columns]&[skip_lines]&[keep_totals]&[decimal_separator]&[allow_missing_newline]&[piped]&[events]",
            "exportFlows",
            "Sums the table of demands in the body over their routes. With events=true, lines of JSON with progress, notes or an error precede the table, up to an empty line.")
        .withContent(ResultRoutes.TABLE_TYPES)
        .withSupervision()
        .serveBytes(BodyLimit.DEMANDS, request -> openFlows(jobRows, request));
  }

  private static Route.StreamedContent openFlows(JobRows jobRows, ApiRequest request) {
    FlowRequest options =
        new FlowRequest(
            request.findQueryParameter("file_name").orElse("the body"),
            request.getList("columns"),
            request.getCount("skip_lines", 0),
            request.getFlag("keep_totals"),
            request.findQueryParameter("decimal_separator").orElse(null),
            request.getFlag("skip_unknown_ids"),
            request.findQueryParameter("format").orElse("csv"),
            request.getFlag("verbatim_ids"),
            request.getFlag("geometry"),
            request.getFlag("allow_missing_newline"),
            request.getFlag("piped"));
    boolean hasEvents = request.getFlag("events");
    return new Route.StreamedContent(
        hasEvents ? EVENTS_TYPE : TableFormat.parse(options.format()).getContentType(),
        output -> {
          try (FlowQuery query = openQuery(jobRows, request, options)) {
            // Events begin only after the whole body.
            request.getBody().transferTo(OutputStream.nullOutputStream());
            if (hasEvents) {
              if (!computeWithEvents(query, request.getExchange(), output)) {
                return;
              }
            } else {
              LongRead longRead = request.getLongRead();
              query.computeFlows(longRead::setProgress).forEach(longRead::sendNote);
            }
            query.writeTable(output);
          }
        });
  }

  private static FlowQuery openQuery(JobRows jobRows, ApiRequest request, FlowRequest options)
      throws IOException {
    try {
      return new FlowQuery(
          jobRows.getPlanner().routes(),
          jobRows.getResources(),
          request.getPathParameter(),
          options,
          request.getBody());
    } catch (DeltaspanException failure) {
      // Most clients read no response before they have sent the whole body.
      request.getBody().transferTo(OutputStream.nullOutputStream());
      throw failure;
    }
  }

  /** Returns false after an error, which has no status of its own once an event is sent. */
  private static boolean computeWithEvents(
      FlowQuery query, HttpExchange exchange, OutputStream output) throws IOException {
    try {
      for (String note :
          query.computeFlows(
              fraction -> {
                output.write(ResponseEvent.ofProgress(fraction).encodeLine());
                exchange.flushContent();
              })) {
        output.write(ResponseEvent.ofNote(note).encodeLine());
      }
      output.write('\n');
      return true;
    } catch (DeltaspanException failure) {
      output.write(ResponseEvent.ofError(HttpExchange.describeError(failure), false).encodeLine());
      return false;
    }
  }
}
