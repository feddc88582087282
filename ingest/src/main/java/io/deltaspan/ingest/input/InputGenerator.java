package io.deltaspan.ingest.input;

import io.deltaspan.api.GenerateRequest;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.WeightSpan;
import io.deltaspan.format.snapshot.VertexRange;
import io.deltaspan.ingest.partition.EdgeChunk;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.Worker;
import io.deltaspan.tables.generate.GraphGenerator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The first phase of a load whose edges come from a generator. */
public final class InputGenerator {
  private InputGenerator() {}

  /**
   * Generates the same edges and edge ids as a load of the graph's edge list. A collective call.
   */
  public static LoadedEdges generateEdges(
      Worker worker, GenerateRequest request, LoadMemory memory) {
    Exchange exchange = worker.getExchange();
    GraphGenerator generator =
        GraphGenerator.create(request.model(), request.scale(), request.seed());
    int workerCount = exchange.getWorkerCount();
    memory.reserveCapacity(0, generator.estimateEdgeCount());
    long[] edgeCounts = new long[generator.getBlockCount()];
    List<EdgeChunk> chunks = new ArrayList<>();
    WeightFormat format = generator.getWeightFormat();
    WeightSpan span = new WeightSpan();
    for (int block = exchange.getRank(); block < edgeCounts.length; block += workerCount) {
      exchange.checkAborted();
      EdgeBatch edges = generator.generateBlock(block);
      if (format.float64()) {
        span.addEdges(edges);
      }
      chunks.add(EdgeChunk.storeBatch(memory.store(), edges));
      edgeCounts[block] = chunks.getLast().edgeCount();
      worker.reportProgress("generate", (block + 1.0) / edgeCounts.length);
    }
    long[] rowOffsets = Reductions.sumPrefixes(exchange, edgeCounts);
    for (int i = 0; i < chunks.size(); i++) {
      long firstRowIndex = rowOffsets[exchange.getRank() + i * workerCount];
      chunks.set(i, chunks.get(i).renumberEdges(memory.store(), firstRowIndex));
    }
    List<String> notes = new ArrayList<>();
    if (format.float64()) {
      format = WeightFormatSelector.selectExactSums(exchange, span, notes);
    }
    return new LoadedEdges(
        chunks,
        List.of(),
        VertexRange.EMPTY,
        format,
        false,
        null,
        notes,
        Map.of(),
        InputSchema.GENERATED,
        null);
  }
}
