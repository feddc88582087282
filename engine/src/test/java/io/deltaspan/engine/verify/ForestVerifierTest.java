package io.deltaspan.engine.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.SortedCell;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.result.ForestPart;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.RandomGraphs;
import io.deltaspan.testing.SequentialKruskal;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.testing.TestWorkers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ForestVerifierTest {
  private static final long AMPLE_BYTES = 1L << 30;

  /** A square with a diagonal; its forest is {0, 1, 2}. */
  private static final TestGraph SQUARE =
      TestGraph.fromTriples(false, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3, 0, 3, 0, 2, 9);

  @Test
  void acceptsKruskalsForestAndRejectsEveryPlantedChange() {
    for (long seed = 0; seed < 40; seed++) {
      SplittableRandom random = new SplittableRandom(~seed);
      TestGraph graph = RandomGraphs.createMixedGraph(seed, seed % 2 == 0 ? 15 : 150);
      int hubDegree = new int[] {1, 6, 20, Integer.MAX_VALUE}[random.nextInt(4)];
      TestSnapshot snapshot =
          TestSnapshots.createSnapshot(graph, random.nextInt(1, 9), hubDegree, seed / 2);
      int workerCount = random.nextInt(1, 5);
      long budgetBytes = random.nextInt(3) == 0 ? 20_000 : AMPLE_BYTES;
      SequentialKruskal.Forest forest = SequentialKruskal.computeForest(graph);
      ForestVerifier.Result result =
          verifyParts(
              snapshot, markEdges(snapshot, forest.edgeIds()), workerCount, seed, budgetBytes);
      assertThat(result.verdict()).as("seed %d", seed).isEqualTo(new Verdict(0, List.of()));
      assertThat(result.edgeCount()).isEqualTo(forest.edgeIds().length);
      assertThat(result.totalWeight()).isEqualByComparingTo(forest.totalWeight());
      for (long[] wrongIds : plantChanges(graph, forest.edgeIds(), random)) {
        Verdict verdict =
            verifyParts(snapshot, markEdges(snapshot, wrongIds), workerCount, 0, budgetBytes)
                .verdict();
        assertThat(verdict.violationCount()).as("seed %d", seed).isPositive();
      }
    }
  }

  /** Returns forests with a missing edge, an extra edge, and the order of other weights. */
  private static List<long[]> plantChanges(
      TestGraph graph, long[] forestIds, SplittableRandom random) {
    EdgeBatch edges = graph.edges();
    long[] weights = edges.weights().clone();
    weights[random.nextInt(weights.length)] = 0;
    weights[random.nextInt(weights.length)] = 1L << 62;
    EdgeBatch reweighted =
        new EdgeBatch(edges.sources(), edges.targets(), weights, edges.edgeIds());
    long missingId = forestIds.length == 0 ? -1 : forestIds[random.nextInt(forestIds.length)];
    long extraId = edges.edgeIds()[random.nextInt(weights.length)];
    return Stream.of(
            Arrays.stream(forestIds).filter(id -> id != missingId).toArray(),
            LongStream.concat(Arrays.stream(forestIds), LongStream.of(extraId))
                .distinct()
                .sorted()
                .toArray(),
            SequentialKruskal.computeForest(new TestGraph(reweighted, false, WeightFormat.INTEGER))
                .edgeIds())
        .filter(ids -> !Arrays.equals(ids, forestIds))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void acceptsOnlyOneSubsetOfEdges(int cellCount) {
    TestSnapshot snapshot = TestSnapshots.createSnapshot(SQUARE, cellCount, Integer.MAX_VALUE, 0);
    for (long subset = 0; subset < 32; subset++) {
      long[] edgeIds = BitSet.valueOf(new long[] {subset}).stream().asLongStream().toArray();
      Verdict verdict = verifyParts(snapshot, markEdges(snapshot, edgeIds), 2, 0, 1).verdict();
      assertThat(verdict.violationCount() == 0).as("subset %d", subset).isEqualTo(subset == 0b111);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, Long.MIN_VALUE, Long.MAX_VALUE})
  void acceptsOnlyKruskalsForestWhateverTheVertexIds(long id) {
    TestGraph square = TestGraph.fromTriples(false, 0, id, 1, id, 2, 2, 2, 3, 3, 3, 0, 3, 0, 2, 9);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(square, 4, Integer.MAX_VALUE, 0);
    long[] expectedIds = SequentialKruskal.computeForest(square).edgeIds();
    for (long subset = 0; subset < 32; subset++) {
      long[] edgeIds = BitSet.valueOf(new long[] {subset}).stream().asLongStream().toArray();
      Verdict verdict = verifyParts(snapshot, markEdges(snapshot, edgeIds), 2, 0, 1).verdict();
      assertThat(verdict.violationCount() == 0)
          .as("subset %d", subset)
          .isEqualTo(Arrays.equals(edgeIds, expectedIds));
    }
  }

  @Test
  void namesTheEdgeThatShouldHaveWonATie() {
    TestSnapshot snapshot = TestSnapshots.createSnapshot(SQUARE, 4, Integer.MAX_VALUE, 0);
    Verdict verdict =
        verifyParts(snapshot, markEdges(snapshot, 0, 1, 3), 4, 3, AMPLE_BYTES).verdict();
    assertThat(verdict.violations())
        .containsExactly(
            "edge 2 is not in the forest, and no lighter forest edges connect its ends");
  }

  @Test
  void rejectsMarksOnSecondaryCopiesAndBeyondTheLastEdge() {
    TestSnapshot snapshot = TestSnapshots.createSnapshot(SQUARE, 4, Integer.MAX_VALUE, 0);
    List<BitSet> bitmaps = markEdges(snapshot, 0, 1, 2);
    bitmaps.get(0).set(50);
    bitmaps.get(1).set(0);
    assertThat(verifyParts(snapshot, bitmaps, 2, 0, AMPLE_BYTES).verdict().violations())
        .containsExactly(
            "forest edge 0 is marked in its secondary copy",
            "the forest marks edge index 50 of cell 0, which has 3 edges");
  }

  @Test
  void acceptsOnlyOneSubsetOfPositionsWithAClosedRow() {
    TestGraph graph = TestGraph.fromTriples(false, 0, 1, 9, 1, 2, 1, 0, 2, 5, 0, 1, 7);
    TestSnapshot base = TestSnapshots.createSnapshot(graph, 1, Integer.MAX_VALUE, 0);
    TestSnapshot snapshot = TestSnapshots.deriveSnapshot(graph, base, List.of(), Set.of(1L));
    // Position 1 is closed, and position 4 does not exist.
    for (long subset = 0; subset < 32; subset++) {
      MemoryArtifact parts = new MemoryArtifact();
      parts.writePart(0, ForestPart.encode(BitSet.valueOf(new long[] {subset})));
      assertThat(verifyParts(snapshot, parts, 1, 0, AMPLE_BYTES).verdict().violationCount() == 0)
          .as("subset %d", subset)
          .isEqualTo(subset == 0b1100);
    }
  }

  private static List<BitSet> markEdges(TestSnapshot snapshot, long... sortedEdgeIds) {
    List<BitSet> bitmaps = new ArrayList<>();
    for (int cellIndex = 0; cellIndex < snapshot.layout().countCells(); cellIndex++) {
      SortedCell cell = snapshot.getCell(cellIndex);
      BitSet bitmap = new BitSet();
      IntStream.range(0, cell.getEdgeCount())
          .filter(edge -> cell.edgeSources()[edge] < cell.layout().getFirstGhost())
          .filter(edge -> Arrays.binarySearch(sortedEdgeIds, cell.edgeIds()[edge]) >= 0)
          .forEach(bitmap::set);
      bitmaps.add(bitmap);
    }
    return bitmaps;
  }

  private static ForestVerifier.Result verifyParts(
      TestSnapshot snapshot, List<BitSet> bitmaps, int workerCount, long seed, long budgetBytes) {
    MemoryArtifact parts = new MemoryArtifact();
    for (int cell = 0; cell < bitmaps.size(); cell++) {
      // The bitmaps are in the order of the weights, as in format version 1.
      parts.writePart(
          cell,
          new ByteWriter().putByte(1).putByteArray(bitmaps.get(cell).toByteArray()).toByteArray());
    }
    ForestVerifier.Result result = verifyParts(snapshot, parts, workerCount, seed, budgetBytes);
    MemoryArtifact currentParts = new MemoryArtifact();
    for (int cell = 0; cell < bitmaps.size(); cell++) {
      currentParts.writePart(
          cell, ForestPart.encode(convertToPositions(snapshot.getCell(cell), bitmaps.get(cell))));
    }
    assertThat(
            verifyParts(snapshot, currentParts, workerCount, seed, budgetBytes)
                .verdict()
                .violationCount())
        .as("the violations in the current format")
        .isEqualTo(result.verdict().violationCount());
    return result;
  }

  /** A bit beyond the last edge keeps its index. */
  private static BitSet convertToPositions(SortedCell cell, BitSet bitmap) {
    long[] sortedIds = Arrays.stream(cell.edgeIds()).sorted().toArray();
    BitSet positions = new BitSet();
    bitmap.stream()
        .map(
            edge ->
                edge < sortedIds.length
                    ? Arrays.binarySearch(sortedIds, cell.edgeIds()[edge])
                    : edge)
        .forEach(positions::set);
    return positions;
  }

  private static ForestVerifier.Result verifyParts(
      TestSnapshot snapshot, MemoryArtifact parts, int workerCount, long seed, long budgetBytes) {
    AssignedSnapshot assigned = snapshot.assignCells(workerCount);
    return TestWorkers.runWorkers(
            workerCount,
            seed,
            budgetBytes,
            new MemoryArtifact(),
            worker -> ForestVerifier.verifyForest(worker, assigned, parts))
        .getFirst();
  }
}
