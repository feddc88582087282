package io.deltaspan.query.rows;

import io.deltaspan.api.ExportPiece;
import io.deltaspan.api.ExportPlan;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.common.OrderedWindow;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Function;

/**
 * The rows of one result or snapshot, as splits that the replica nodes of its cells encode. A split
 * always has the same bytes. An instance keeps nothing decoded, so its user may hang.
 */
public interface RowSource {
  /** Validates {@code request}, and cuts its rows into splits. */
  ExportPlan planExport(ExportRequest request);

  /** Validates {@code split}, which a client may have sent, and bounds its encoded size. */
  long estimateSplitBytes(ExportPiece split);

  /** Returns a valid split as a whole file, after checking that the rows still exist. */
  byte[] fetchSplit(ExportPiece split);

  /** Returns a function that starts to encode a split of {@code export} as one or more tables. */
  Function<ExportPiece, Future<List<byte[]>>> openReader(ExportRequest export);

  /** Returns what the cuts of splits depend on beside {@code request} and the rows. */
  default List<Object> listCutParameters(ExportRequest request) {
    return List.of();
  }

  /** Returns the size of the job details that a stage which reads the rows copies. */
  default long countDetailBytes() {
    return 0;
  }

  /** Passes the tables of {@code splits} to {@code sink} in order, {@code windowSize} ahead. */
  default void gatherSplits(
      ExportRequest export,
      Iterator<ExportPiece> splits,
      int windowSize,
      OrderedWindow.Sink<byte[]> sink)
      throws IOException {
    OrderedWindow.runTasks(
        splits,
        () -> windowSize,
        openReader(export),
        tables -> {
          for (byte[] table : tables) {
            sink.acceptResult(table);
          }
        });
  }
}
