package io.deltaspan.client;

import io.deltaspan.api.BodyLimit;
import io.deltaspan.api.ErrorResponse;
import io.deltaspan.api.FlowRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.Json;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends a table of demands to one node. The flows are written only once they have arrived whole, so
 * a failed request is repeated on another node without affecting the output.
 */
record FlowDownloader(FailoverTransport transport, ProgressListener listener) {
  private record Response(List<String> notes, ByteArrayOutputStream table) {}

  /** {@code path} has the options as its query. */
  void download(String path, byte[] demands, OutputStream output) throws IOException {
    BodyLimit.DEMANDS.checkSize(demands.length);
    HttpCall.Body body =
        new HttpCall.Body(
            "application/octet-stream", demands.length, false, content -> content.write(demands));
    Response response =
        transport.send(
            new HttpCall<>(
                "POST",
                path + "&events=true",
                body,
                null,
                HttpCall.DATA_TIMEOUT,
                this::readResponse));
    response.notes().forEach(listener::reportNote);
    response.table().writeTo(output);
    output.flush();
  }

  private Response readResponse(InputStream content) throws IOException {
    InputStream input = new BufferedInputStream(content);
    Response response = new Response(new ArrayList<>(), new ByteArrayOutputStream());
    for (byte[] line = readLine(input); line.length > 0; line = readLine(input)) {
      FlowRequest.Event event = Json.decode(line, FlowRequest.Event.class);
      ErrorResponse error = event.error();
      if (error != null) {
        throw new DeltaspanException(error.code(), error.message());
      } else if (event.note() != null) {
        response.notes().add(event.note());
      } else if (event.progress() != null) {
        reportProgress(event.progress());
      }
    }
    input.transferTo(response.table());
    return response;
  }

  /** Duplicates of a request run at once. */
  private synchronized void reportProgress(double fraction) {
    listener.reportProgress("flows", fraction);
  }

  private static byte[] readLine(InputStream input) throws IOException {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    for (int value = input.read(); value != '\n'; value = input.read()) {
      if (value < 0) {
        throw new EOFException("the response ended before its table");
      }
      line.write(value);
    }
    return line.toByteArray();
  }
}
