package io.deltaspan.client;

import io.deltaspan.api.BodyLimit;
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
  /** A streamed body needs no copy, but delays the JVM's exit; see {@link NodeConnector}. */
  private static final long MAX_BUFFERED_BYTES = 4 << 20;

  private static final int BLOCK_BYTES = 256 << 10;

  /** {@code path} has the options as its query. */
  void download(String path, long sizeBytes, HttpCall.BodyWriter demands, OutputStream output)
      throws IOException {
    BodyLimit.DEMANDS.checkSize(sizeBytes);
    HttpCall.Body body =
        new HttpCall.Body(
            "application/octet-stream", sizeBytes, sizeBytes > MAX_BUFFERED_BYTES, demands);
    ReportingReader<List<byte[]>> reader =
        new ReportingReader<>(FlowDownloader::readBlocks, "flows", listener);
    for (byte[] block :
        transport.send(new HttpCall<>("POST", path, body, null, HttpCall.DATA_TIMEOUT, reader))) {
      output.write(block);
    }
    output.flush();
  }

  /** One array would need twice the memory, and hold at most 2 GiB. */
  private static List<byte[]> readBlocks(InputStream input) throws IOException {
    List<byte[]> blocks = new ArrayList<>();
    do {
      blocks.add(input.readNBytes(BLOCK_BYTES));
    } while (blocks.getLast().length == BLOCK_BYTES);
    return blocks;
  }
}
