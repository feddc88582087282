package io.deltaspan.ingest.input;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.SpillStore;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.ingest.partition.EdgeChunk;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.tables.edges.WeightColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Turns the parsed rows into the edges of the snapshot, without the rows that have no arc. */
record ArcCollector(Exchange exchange, ParsedInput input) {
  /** Moves the rows into {@code store}. A collective call. */
  List<EdgeChunk> collectEdges(WeightFormat format, SpillStore store, List<String> notes) {
    List<EdgeChunk> chunks = new ArrayList<>();
    input
        .getOwnChunks()
        .forEach(
            (chunk, parsed) -> {
              exchange.checkAborted();
              EdgeBatch edges =
                  selectEdges(parsed.takeBatch(format, input.getFirstRowIndex(chunk)));
              if (edges.getEdgeCount() > 0) {
                chunks.add(EdgeChunk.storeBatch(store, edges));
              }
            });
    input.getOwnChunks().clear();
    long edgeCount =
        Reductions.sumValue(exchange, chunks.stream().mapToLong(EdgeChunk::edgeCount).sum());
    if (edgeCount == 0) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT, "the input contains no edges, because no row has a weight");
    }
    if (edgeCount < input.getRowCount()) {
      notes.add("skipped %d row(s) without a weight".formatted(input.getRowCount() - edgeCount));
    }
    return chunks;
  }

  private static EdgeBatch selectEdges(EdgeBatch rows) {
    long[] weights = rows.weights();
    if (Arrays.stream(weights).noneMatch(weight -> weight == WeightColumn.NO_ARC)) {
      return rows;
    }
    int[] kept =
        IntStream.range(0, weights.length)
            .filter(row -> weights[row] != WeightColumn.NO_ARC)
            .toArray();
    UnaryOperator<long[]> select =
        column -> Arrays.stream(kept).mapToLong(row -> column[row]).toArray();
    return new EdgeBatch(
        select.apply(rows.sources()),
        select.apply(rows.targets()),
        select.apply(weights),
        select.apply(rows.edgeIds()));
  }
}
