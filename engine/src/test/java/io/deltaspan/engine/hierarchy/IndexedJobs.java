package io.deltaspan.engine.hierarchy;

import static io.deltaspan.engine.deltastepping.TestJobs.findAddresses;
import static io.deltaspan.format.WeightFormat.OVERFLOW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.batch.MemoryBackoff;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceBatchRequest;
import io.deltaspan.engine.deltastepping.TestJobs;
import io.deltaspan.engine.hierarchy.build.IndexOutput;
import io.deltaspan.engine.hierarchy.query.CoreBatch;
import io.deltaspan.engine.hierarchy.query.IndexedBatchPlan;
import io.deltaspan.engine.hierarchy.query.IndexedBatchReader;
import io.deltaspan.engine.hierarchy.query.IndexedBatchTasks;
import io.deltaspan.engine.hierarchy.query.PackedCells;
import io.deltaspan.engine.hierarchy.query.SweepTotals;
import io.deltaspan.engine.path.LocalCells;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.WordScale;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.SequentialPaths;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.testing.TestTasks;
import io.deltaspan.testing.TestWorkers;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Builds an index, runs batches on it, and compares all results with sequential Dijkstra. */
public record IndexedJobs(
    TestGraph graph,
    TestSnapshot snapshot,
    MemoryArtifact index,
    IndexOutput output,
    boolean inbound) {
  public IndexedJobs(
      TestGraph graph, TestSnapshot snapshot, MemoryArtifact index, IndexOutput output) {
    this(graph, snapshot, index, output, false);
  }

  public static final long LARGE_BUDGET_BYTES = 1L << 31;

  /** A small budget makes groups small, and therefore levels many. */
  public static final long SMALL_BUDGET_BYTES = 100_000;

  /** Builds an index even if it is not worth building. */
  public static IndexedJobs buildIndex(
      TestGraph graph, TestSnapshot snapshot, int workerCount, long budgetBytes) {
    return new TestBuild(snapshot, workerCount, budgetBytes).buildIndex(graph);
  }

  /** Builds levels of {@code groupCounts}: powers of two, each at most a quarter of the last. */
  public static IndexedJobs buildLevels(
      TestGraph graph, TestSnapshot snapshot, int... groupCounts) {
    TestBuild build = new TestBuild(snapshot, 4, LARGE_BUDGET_BYTES);
    build.groupCounts = groupCounts;
    return build.buildIndex(graph);
  }

  /** Returns the arcs that the sweeps of all cells and groups relax for one source. */
  public long countSweepArcs() {
    int cellCount = snapshot.layout().countCells();
    long count = 0;
    for (int cell = 0; cell < cellCount; cell++) {
      count += CellIndex.loadPart(index, cell).program().inArcs().getArcCount();
    }
    for (IndexLevel level : IndexSummary.load(index, cellCount).levels) {
      for (int group = 0; group < level.groups().countGroups(); group++) {
        count += level.loadGroup(index, group).program().inArcs().getArcCount();
      }
    }
    return count;
  }

  public IndexedJobs reverseArcs() {
    return new IndexedJobs(graph.reverseArcs(), snapshot, index, output, !inbound);
  }

  public int countLevels() {
    return IndexSummary.load(index, snapshot.layout().countCells()).levels.size();
  }

  public IndexedBatchPlan planBatch(long[] sourceAddresses, int workerCount) {
    IndexSummary summary = IndexSummary.load(index, snapshot.layout().countCells());
    return IndexedBatchPlan.create(
        snapshot.layout(),
        summary,
        sourceAddresses,
        workerCount,
        LARGE_BUDGET_BYTES,
        MemoryBackoff.NONE);
  }

  public static IndexedBatchPlan replaceStoredLevel(IndexedBatchPlan plan, int storedLevel) {
    return new IndexedBatchPlan(
        plan.sourceAddresses(),
        plan.blockWidths(),
        plan.workerMemoryBytes(),
        plan.batchesSearches(),
        storedLevel,
        plan.packsCells());
  }

  public SourceBatchOutput runTasks(
      IndexedBatchPlan plan, int nodeCount, long orderSeed, MemoryArtifact batch) {
    return runTasks(plan, new long[0], nodeCount, orderSeed, batch);
  }

  private SourceBatchOutput runTasks(
      IndexedBatchPlan plan,
      long[] targetAddresses,
      int nodeCount,
      long orderSeed,
      MemoryArtifact batch) {
    byte[] totals =
        TestTasks.runTasks(
            nodeCount,
            orderSeed,
            batch,
            node ->
                new IndexedBatchTasks(
                    node, snapshot.layout(), index.orientArcs(inbound), plan, targetAddresses));
    return SweepTotals.decodeBatch(snapshot.layout(), plan, List.of(totals));
  }

  private SourceBatchOutput runCoreBatch(
      long[] sourceAddresses, int workerCount, long orderSeed, MemoryArtifact batch) {
    AssignedSnapshot assigned = snapshot.assignCells(workerCount).orientArcs(inbound);
    SourceBatchRequest request = new SourceBatchRequest(sourceAddresses, 0, null, 0);
    boolean usesLanes = (orderSeed + sourceAddresses.length) % 3 != 0;
    return TestWorkers.runWorkers(
            workerCount,
            orderSeed,
            batch,
            worker ->
                new CoreBatch(worker, assigned, index.orientArcs(inbound), usesLanes)
                    .runBatch(request)
                    .orElseThrow())
        .getFirst();
  }

  /**
   * Runs one batch and checks it, half of the time in both directions. Returns its counters, or
   * zeros if a distance overflows.
   *
   * @param distributed whether to search the top graph with distributed Δ-stepping
   */
  public WorkCounters verifyBatch(
      long[] sourceIds, int workerCount, long orderSeed, boolean distributed) {
    if (graph.directed() && !inbound && (orderSeed + sourceIds.length) % 2 == 0) {
      var _ = reverseArcs().verifyBatch(sourceIds, workerCount, orderSeed, distributed);
    }
    SequentialDijkstra oracle = new SequentialDijkstra(graph);
    long[][] expected =
        Arrays.stream(sourceIds).mapToObj(oracle::computeDistances).toArray(long[][]::new);
    MemoryArtifact batch = new MemoryArtifact();
    long[] sourceAddresses = findAddresses(snapshot, sourceIds);
    long[] addresses = findAddresses(snapshot, oracle.getVertexIds());
    long[] targetAddresses =
        Arrays.stream(addresses)
            .filter(address -> !distributed && VertexAddress.getLocalIndex(address) % 5 == 1)
            .sorted()
            .toArray();
    int storedLevel = countLevels() - 1 - Math.floorMod(orderSeed / 4, countLevels());
    boolean packsCells = !distributed && (orderSeed + workerCount) % 2 == 1;
    Supplier<SourceBatchOutput> job =
        () ->
            distributed
                ? runCoreBatch(sourceAddresses, workerCount, orderSeed, batch)
                : runTasks(
                    replaceStoredLevel(planBatch(sourceAddresses, workerCount), storedLevel)
                        .withPackedCells(packsCells),
                    targetAddresses,
                    workerCount,
                    orderSeed,
                    batch);
    if (Arrays.stream(expected)
        .flatMapToLong(Arrays::stream)
        .anyMatch(distance -> distance == OVERFLOW)) {
      assertThatThrownBy(job::get)
          .isInstanceOfSatisfying(
              DeltaspanException.class,
              error -> assertThat(error.getCode()).isEqualTo(ErrorCode.DISTANCE_OVERFLOW));
      return WorkCounters.ZERO;
    }
    SourceBatchOutput batchOutput = job.get();
    int cellCount = snapshot.layout().countCells();
    assertThat(batch.listPartIds().contains(0)).isNotEqualTo(packsCells);
    PartSource parts =
        packsCells ? new PackedCells(batch, index, cellCount, storedLevel, null) : batch;
    verifyStoredBatch(oracle, expected, sourceIds, parts, batchOutput);
    IndexedBatchReader reader =
        new IndexedBatchReader(parts, index.orientArcs(inbound), snapshot.layout());
    for (int cellIndex = 0; cellIndex < cellCount && !distributed; cellIndex++) {
      verifyStoredTable(reader, cellIndex, expected.length);
    }
    return batchOutput.counters();
  }

  /** Checks the totals and all kinds of reads of a batch that has a part for each cell. */
  void verifyStoredBatch(long[] sourceIds, PartSource parts, SourceBatchOutput batchOutput) {
    SequentialDijkstra oracle = new SequentialDijkstra(graph);
    long[][] expected =
        Arrays.stream(sourceIds).mapToObj(oracle::computeDistances).toArray(long[][]::new);
    verifyStoredBatch(oracle, expected, sourceIds, parts, batchOutput);
  }

  private void verifyStoredBatch(
      SequentialDijkstra oracle,
      long[][] expected,
      long[] sourceIds,
      PartSource parts,
      SourceBatchOutput batchOutput) {
    assertThat(batchOutput.sources()).hasSize(sourceIds.length);
    for (int source = 0; source < sourceIds.length; source++) {
      TestJobs.verifyTotals(
          graph.weightFormat(), batchOutput.sources().get(source), expected[source]);
    }
    long[] addresses = findAddresses(snapshot, oracle.getVertexIds());
    IndexedBatchReader reader =
        new IndexedBatchReader(parts, index.orientArcs(inbound), snapshot.layout());
    for (int cellIndex = 0; cellIndex < snapshot.layout().countCells(); cellIndex++) {
      verifyCell(
          reader,
          SourceBatchPart.readMinima(parts, cellIndex, expected.length),
          cellIndex,
          addresses,
          expected);
    }
    BatchReadAssertions.assertPartialReads(reader, index.orientArcs(inbound), snapshot, sourceIds);
    verifyRoutes(reader, parts, sourceIds, oracle.getVertexIds());
    WordScale scale = graph.weightFormat().exactSums();
    if (scale != null) {
      verifyWords(reader, scale, addresses, oracle.computeExactDistances(sourceIds[0]));
    }
  }

  /** Traces the last source's routes to some hubs and other vertices. */
  private void verifyRoutes(
      IndexedBatchReader reader, PartSource batch, long[] sourceIds, long[] vertexIds) {
    int source = sourceIds.length - 1;
    int sourceCell = VertexAddress.getCellIndex(snapshot.addresses().get(sourceIds[source]));
    LocalCells cells =
        new LocalCells(
            snapshot,
            sourceIds[source],
            () -> reader.openSource(source, sourceCell, batch::getDerived),
            cell -> SourceBatchPart.readMinima(batch, cell, sourceIds.length)[source]);
    cells.inbound = inbound;
    SequentialPaths oracle = new SequentialPaths(graph, sourceIds[source]);
    LongStream hubIds =
        Arrays.stream(vertexIds)
            .filter(id -> snapshot.layout().findHubIndex(snapshot.addresses().get(id)) >= 0);
    for (long id :
        LongStream.concat(hubIds.limit(8), Arrays.stream(vertexIds).limit(3)).toArray()) {
      assertThat(cells.traceSteps(id, Long.MAX_VALUE)).isEqualTo(oracle.listSteps(id));
    }
  }

  /** Compares the stored targets of a cell with its sweeps, which {@link #verifyCell} checks. */
  private void verifyStoredTable(IndexedBatchReader reader, int cellIndex, int sourceCount) {
    int vertexCount = snapshot.layout().cellVertexCounts()[cellIndex];
    int[] targets = IntStream.range(0, vertexCount).filter(vertex -> vertex % 5 == 1).toArray();
    int[] sources = IntStream.range(0, sourceCount).toArray();
    if (targets.length > 0) {
      assertThat(reader.readStoredTable(cellIndex, sources, targets))
          .isDeepEqualTo(reader.readDistances(cellIndex, sources, targets));
    }
    assertThat(reader.readStoredTable(cellIndex, sources, new int[] {1, 2})).isNull();
  }

  /** Checks the unrounded distances of the first source. */
  private static void verifyWords(
      IndexedBatchReader reader,
      WordScale scale,
      long[] addresses,
      @Nullable BigDecimal[] expected) {
    Map<Integer, long[]> wordsByCell = new HashMap<>();
    BigDecimal power = BigDecimal.TWO.pow(Math.abs(scale.unitExponent()));
    for (int vertex = 0; vertex < addresses.length; vertex++) {
      long[] words =
          wordsByCell.computeIfAbsent(
              VertexAddress.getCellIndex(addresses[vertex]), cell -> reader.readWords(cell, 0));
      int offset = VertexAddress.getLocalIndex(addresses[vertex]) * scale.wordCount();
      BigDecimal distance = expected[vertex];
      if (distance == null) {
        assertThat(words[offset]).isEqualTo(WeightFormat.UNREACHABLE);
        continue;
      }
      BigInteger units =
          (scale.unitExponent() < 0 ? distance.multiply(power) : distance.divide(power))
              .toBigIntegerExact();
      for (int word = scale.wordCount() - 1; word > 0; word--) {
        assertThat(words[offset + word]).isEqualTo(units.longValue() & DistanceLayout.WORD_MASK);
        units = units.shiftRight(DistanceLayout.WORD_BITS);
      }
      assertThat(words[offset]).isEqualTo(units.longValueExact());
    }
  }

  /** Checks the scalar read of each source, and the SIMD read of all sources in reverse order. */
  private static void verifyCell(
      IndexedBatchReader reader,
      long[] minima,
      int cellIndex,
      long[] addresses,
      long[][] expected) {
    int[] vertices =
        IntStream.range(0, addresses.length)
            .filter(vertex -> VertexAddress.getCellIndex(addresses[vertex]) == cellIndex)
            .toArray();
    int[] localIndexes =
        Arrays.stream(vertices)
            .map(vertex -> VertexAddress.getLocalIndex(addresses[vertex]))
            .toArray();
    int[] sources =
        IntStream.range(0, expected.length).map(index -> expected.length - 1 - index).toArray();
    long[][] matrix = reader.readDistances(cellIndex, sources, localIndexes);
    int[] sample = IntStream.range(0, vertices.length / 20).map(index -> 20 * index).toArray();
    long[][] sampleMatrix =
        reader.readDistances(
            cellIndex, sources, Arrays.stream(sample).map(index -> localIndexes[index]).toArray());
    for (int row = 0; row < sources.length; row++) {
      long[] allDistances = expected[sources[row]];
      long[] cellDistances =
          Arrays.stream(vertices).mapToLong(vertex -> allDistances[vertex]).toArray();
      long[] column = reader.readDistances(cellIndex, sources[row]);
      assertThat(column).hasSameSizeAs(localIndexes);
      assertThat(Arrays.stream(localIndexes).mapToLong(localIndex -> column[localIndex]).toArray())
          .isEqualTo(cellDistances);
      assertThat(matrix[row]).isEqualTo(cellDistances);
      assertThat(sampleMatrix[row])
          .isEqualTo(Arrays.stream(sample).mapToLong(index -> cellDistances[index]).toArray());
      assertThat(minima[sources[row]])
          .isEqualTo(Arrays.stream(cellDistances).min().orElse(WeightFormat.UNREACHABLE));
    }
  }
}
