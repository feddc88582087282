package io.deltaspan.engine.deltastepping.multisource;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.batch.BatchSizer;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceBatchRequest;
import io.deltaspan.engine.deltastepping.multisource.rows.RowFormat;
import io.deltaspan.engine.deltastepping.single.CellTable;
import io.deltaspan.engine.deltastepping.single.PlainBatchWriter;
import io.deltaspan.engine.graph.GraphShape;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;

/**
 * A plain batch in which each node has the whole graph, and each worker searches one block of
 * sources by itself. Only the encoded columns are sent, to the workers of their cells.
 */
final class ReplicatedBatch {
  private record CacheKey() implements PartSource.DerivedKey<AtomicReference<MultiSourceGraph>> {}

  private record Column(int cellIndex, int source, byte[] content) {}

  private ReplicatedBatch() {}

  /**
   * Collective: returns empty if a partitioned search is expected to be faster, or if a worker
   * gives up.
   */
  static Optional<SourceBatchOutput> runIfFaster(
      Worker worker, AssignedSnapshot snapshot, SourceBatchRequest request) {
    Exchange exchange = worker.getExchange();
    SnapshotLayout layout = snapshot.layout();
    int workerCount = exchange.getWorkerCount();
    int wordCount = GraphShape.countWords(layout);
    long arcCount = (layout.directed() && !layout.twoWayRows() ? 1 : 2) * layout.edgeCount();
    long graphBytes =
        arcCount
                * (layout.weightFormat().equals(WeightFormat.INTEGER)
                    ? Long.BYTES
                    : Long.BYTES * (1L + wordCount))
            + 12 * layout.vertexCount();
    int largestCell = Arrays.stream(layout.cellVertexCounts()).max().orElse(0);
    // The cells' own graphs and their ghosts are needed while the graph is built.
    long nodeBytes = 2 * graphBytes + Long.BYTES * GraphShape.countCopies(layout);
    long freeBytes =
        Reductions.minValue(
            exchange,
            (long) (MultiSourceBatch.MEMORY_SHARE * (double) worker.getMemoryBudgetBytes())
                - nodeBytes / worker.countNodeWorkers()
                - MultiSourceBatch.estimateEncoderBytes(largestCell, wordCount));
    // Half of the memory is for the lanes, and half for their encoded columns.
    long laneBytes =
        layout.vertexCount()
            * (layout.weightFormat().toDistanceLayout().isFixedPoint() ? 5 : 17L * wordCount);
    long partWidth =
        BatchSizer.MAX_PART_BYTES / SourceBatchPart.getMaxColumnBytes(largestCell * wordCount);
    int remainingCount = request.sourceAddresses().length;
    int maxLaneCount =
        Math.clamp(
            Math.min(
                freeBytes / Math.max(1, laneBytes),
                Math.min(partWidth, BatchSizer.MAX_WIDTH) / workerCount),
            0,
            RowFormat.MAX_LANE_COUNT);
    int laneCount =
        Math.min(Math.ceilDiv(remainingCount, workerCount), Integer.highestOneBit(maxLaneCount));
    if (laneCount == 0
        || workerCount == 1
        || request.backoff().halvingCount() > 0
        || arcCount > Integer.MAX_VALUE / (2 * wordCount)
        || !isFaster(
            MultiSourceCosts.forSnapshot(layout), remainingCount, laneCount, workerCount)) {
      return Optional.empty();
    }
    int width = Math.min(remainingCount, laneCount * workerCount);
    worker.reportStepShare((double) width / remainingCount);
    long[] addresses = Arrays.copyOf(request.sourceAddresses(), width);
    int[] sources =
        Arrays.stream(MultiSourceSearch.sortSources(addresses))
            .skip((long) exchange.getRank() * laneCount)
            .limit(laneCount)
            .toArray();
    PlainBatchWriter writer = new PlainBatchWriter(worker, layout.weightFormat(), addresses);
    Deque<Column> columns = new ArrayDeque<>();
    Optional<WorkCounters> work = Optional.of(WorkCounters.ZERO);
    if (sources.length > 0) {
      MultiSourceSearch search =
          MultiSourceSearch.startAtVertices(
              new SingleWorkerExchange(exchange::checkAborted),
              loadGraph(exchange, snapshot, graphBytes),
              layout.weightFormat(),
              Arrays.stream(sources).mapToLong(source -> addresses[source]).toArray());
      CellTable.ResultConsumer encoder =
          (index, cell, words) ->
              columns.add(
                  new Column(
                      cell.cellIndex(),
                      sources[index],
                      writer.encodeColumn(sources[index], cell, words)));
      work =
          search.streamBlocks(
              freeBytes / 2,
              block -> block.visitColumns(encoder, exchange),
              share -> worker.reportProgress("search", share));
    }
    if (Reductions.minValue(exchange, work.isPresent() ? 1 : 0) == 0) {
      return Optional.empty();
    }
    long scanCount = work.orElseThrow().relaxationCount();
    exchange.recordWork(scanCount, scanCount - work.orElseThrow().reachedArcCount());
    sendColumns(exchange, snapshot, columns, writer);
    long totalCount = Reductions.sumValue(exchange, scanCount);
    return Optional.of(
        writer.collectOutput(
            WorkCounters.ofWork(Reductions.maxValue(exchange, scanCount), totalCount, workerCount)
                .withRelaxations(
                    totalCount,
                    Reductions.sumValue(exchange, work.orElseThrow().reachedArcCount()))));
  }

  private static boolean isFaster(
      MultiSourceCosts costs, int remainingCount, int laneCount, int workerCount) {
    double nanos = costs.estimateReplicatedNanos(laneCount);
    return nanos <= BatchSizer.MAX_NANOS
        && nanos * workerCount
            < costs.estimatePartitionedNanos(Math.min(remainingCount, laneCount * workerCount));
  }

  /** Returns the node's graph, which the first of its workers builds. */
  private static MultiSourceGraph loadGraph(
      Exchange exchange, AssignedSnapshot snapshot, long sizeBytes) {
    AtomicReference<MultiSourceGraph> entry;
    synchronized (ReplicatedBatch.class) {
      entry = snapshot.parts().getDerived(new CacheKey(), AtomicReference::new, _ -> sizeBytes);
    }
    synchronized (entry) {
      if (entry.get() == null) {
        AssignedSnapshot whole =
            new AssignedSnapshot(
                snapshot.layout(), snapshot.parts(), new int[snapshot.rankOfCell().length]);
        Exchange ownExchange = new SingleWorkerExchange(exchange::checkAborted);
        entry.set(
            MultiSourceGraph.buildForSnapshot(ownExchange, whole, Long.MAX_VALUE).orElseThrow());
      }
      return Objects.requireNonNull(entry.get());
    }
  }

  private static void sendColumns(
      Exchange exchange,
      AssignedSnapshot snapshot,
      Deque<Column> columns,
      PlainBatchWriter writer) {
    exchange.exchangeRecords(
        outbox -> {
          for (Column column; (column = columns.poll()) != null; ) {
            outbox
                .beginRecord(snapshot.rankOfCell()[column.cellIndex()])
                .putInt(column.cellIndex())
                .putInt(column.source())
                .putByteArray(column.content());
          }
        },
        (_, records) -> {
          while (records.hasRemaining()) {
            writer.addColumn(records.getInt(), records.getInt(), records.getByteArray());
          }
        });
  }
}
