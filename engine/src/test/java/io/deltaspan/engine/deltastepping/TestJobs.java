package io.deltaspan.engine.deltastepping;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceBatchRequest;
import io.deltaspan.engine.batch.SourceTotals;
import io.deltaspan.engine.deltastepping.single.CellTable;
import io.deltaspan.engine.deltastepping.single.PlainBatchReader;
import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.engine.plan.CollectiveBatchRunner;
import io.deltaspan.engine.strategy.CollectiveStrategy;
import io.deltaspan.engine.strategy.SearchMethod;
import io.deltaspan.engine.strategy.SearchProblem;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.ingest.partition.PartitionOptions;
import io.deltaspan.ingest.partition.SnapshotBuilder;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;
import io.deltaspan.tables.generate.GraphGenerator;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.testing.TestWorkers;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Runs batches on a test snapshot and compares the stored result with sequential Dijkstra. */
public final class TestJobs {
  private TestJobs() {}

  /** Builds a snapshot with the production partitioner. */
  public static TestSnapshot partitionGraph(TestGraph graph, PartitionOptions options) {
    MemoryArtifact parts = new MemoryArtifact();
    SnapshotLayout layout =
        TestWorkers.runWorkers(
                2,
                0,
                parts,
                worker ->
                    SnapshotBuilder.buildSnapshot(
                        worker,
                        new ArrayList<>(
                            List.of(graph.selectShare(worker.getExchange().getRank(), 2))),
                        graph.directed(),
                        graph.weightFormat(),
                        options))
            .getFirst();
    Map<Long, Long> addresses = new HashMap<>();
    for (int cellIndex = 0; cellIndex < layout.countCells(); cellIndex++) {
      long[] ownedIds =
          Arrays.copyOf(
              SnapshotReader.open(parts).readVertexIds(cellIndex),
              SnapshotReader.open(parts).readLayout(cellIndex).ownedCount());
      for (int localIndex = 0; localIndex < ownedIds.length; localIndex++) {
        addresses.put(ownedIds[localIndex], VertexAddress.pack(cellIndex, localIndex));
      }
    }
    return new TestSnapshot(layout, parts, addresses);
  }

  public static TestGraph generateGraph(GraphGenerator generator) {
    return TestGraph.concatenateBatches(
        IntStream.range(0, generator.getBlockCount()).mapToObj(generator::generateBlock).toList());
  }

  public static long[] findAddresses(TestSnapshot snapshot, long... sourceIds) {
    return Arrays.stream(sourceIds).map(id -> snapshot.addresses().get(id)).toArray();
  }

  public static CollectiveStrategy.Input createInput(AssignedSnapshot snapshot) {
    return new CollectiveStrategy.Input(snapshot, snapshot, null);
  }

  /** Runs the landmark strategy if the snapshot suits it, and otherwise the single-source one. */
  public static SourceBatchOutput runPlainBatch(
      Worker worker, AssignedSnapshot snapshot, SourceBatchRequest request) {
    SearchProblem problem =
        new SearchProblem(
            snapshot.layout(),
            request.sourceAddresses().length,
            SearchProblem.IndexAvailability.DECLINED,
            0,
            SearchMethod.DELTA_STEPPING);
    return CollectiveBatchRunner.runBatch(worker, problem, createInput(snapshot), request).output();
  }

  /**
   * Runs all batches of a job, checks every distance and total, and returns the summed counters.
   */
  public static WorkCounters runAndVerifyJob(
      TestGraph graph,
      TestSnapshot snapshot,
      long[] sourceIds,
      int workerCount,
      long delta,
      long orderSeed) {
    SequentialDijkstra oracle = new SequentialDijkstra(graph);
    AssignedSnapshot assigned = snapshot.assignCells(workerCount);
    long[] addresses = findAddresses(snapshot, sourceIds);
    WorkCounters counters = WorkCounters.ZERO;
    SourceBatchOutput output = null;
    for (int first = 0; first < sourceIds.length; first += output.sources().size()) {
      // A slow previous batch makes the later batches as narrow as they can be, unless many remain.
      long previousBatchMillis = sourceIds.length - first > 32 ? 1 : 3_600_000;
      SourceBatchRequest request =
          new SourceBatchRequest(
              Arrays.copyOfRange(addresses, first, addresses.length),
              delta,
              output,
              previousBatchMillis);
      MemoryArtifact batch = new MemoryArtifact();
      output =
          TestWorkers.runWorkers(
                  workerCount, orderSeed, batch, worker -> runPlainBatch(worker, assigned, request))
              .getFirst();
      assertThat(batch.getPartCount()).isEqualTo(snapshot.layout().countCells());
      assertThat(output.sources()).isNotEmpty();
      verifyBatch(
          oracle, snapshot, Arrays.copyOfRange(sourceIds, first, sourceIds.length), batch, output);
      counters = counters.add(output.counters());
    }
    return counters;
  }

  /** Checks the distances and totals of a batch, which has a prefix of {@code sourceIds}. */
  public static void verifyBatch(
      SequentialDijkstra oracle,
      TestSnapshot snapshot,
      long[] sourceIds,
      MemoryArtifact batch,
      SourceBatchOutput output) {
    for (int source = 0; source < output.sources().size(); source++) {
      long[] expected = oracle.computeDistances(sourceIds[source]);
      assertThat(readDistances(snapshot, batch, source, oracle.getVertexIds()))
          .as("distances from %d", sourceIds[source])
          .isEqualTo(expected);
      verifyTotals(snapshot.layout().weightFormat(), output.sources().get(source), expected);
    }
  }

  /** Runs a {@link CellTable}, and stores the rounded distances by source and cell in output. */
  public static WorkCounters searchSources(
      TestSnapshot snapshot,
      long[] sourceIds,
      int workerCount,
      int windowSize,
      SearchOptions options,
      long[][][] output) {
    AssignedSnapshot assigned = snapshot.assignCells(workerCount);
    WeightFormat format = snapshot.layout().weightFormat();
    return TestWorkers.runWorkers(
            workerCount,
            0,
            new MemoryArtifact(),
            worker -> {
              Exchange exchange = worker.getExchange();
              List<SearchGraph> graphs = SearchGraph.loadOwned(exchange, assigned);
              CellTable.ResultConsumer consumer =
                  (source, cell, words) ->
                      output[source][cell.cellIndex()] =
                          format
                              .toDistanceLayout()
                              .roundDistances(words.clone(), cell.ownedCount());
              return new CellTable(
                      exchange, assigned.rankOfCell(), graphs, format, windowSize, options)
                  .searchSources(findAddresses(snapshot, sourceIds), consumer, _ -> {})
                  .add(WorkCounters.collectTraffic(exchange));
            })
        .getFirst();
  }

  public static long[] readDistances(
      TestSnapshot snapshot, MemoryArtifact batch, int source, long[] vertexIds) {
    PlainBatchReader reader = new PlainBatchReader(batch, snapshot.parts(), snapshot.layout());
    DistanceLayout arithmetic = snapshot.layout().weightFormat().toDistanceLayout();
    long[][] distancesByCell = new long[snapshot.layout().countCells()][];
    Arrays.setAll(
        distancesByCell,
        cell ->
            arithmetic.roundDistances(
                reader.readWords(cell, source), snapshot.layout().cellVertexCounts()[cell]));
    return selectDistances(snapshot, distancesByCell, vertexIds);
  }

  public static long[] selectDistances(
      TestSnapshot snapshot, long[][] distancesByCell, long[] vertexIds) {
    return Arrays.stream(findAddresses(snapshot, vertexIds))
        .map(
            address ->
                distancesByCell[VertexAddress.getCellIndex(address)][
                    VertexAddress.getLocalIndex(address)])
        .toArray();
  }

  public static void verifyTotals(WeightFormat format, SourceTotals totals, long[] distances) {
    long[] finite =
        Arrays.stream(distances).filter(distance -> distance != WeightFormat.UNREACHABLE).toArray();
    assertThat(totals.reachedCount()).isEqualTo(finite.length);
    assertThat(totals.maxDistance()).isEqualTo(Arrays.stream(finite).max().orElseThrow());
    assertThat(totals.distanceSum())
        .isEqualByComparingTo(
            Arrays.stream(finite)
                .mapToObj(format::toExactDecimal)
                .reduce(BigDecimal.ZERO, BigDecimal::add));
  }
}
