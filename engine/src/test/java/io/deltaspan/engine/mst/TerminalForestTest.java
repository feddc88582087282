package io.deltaspan.engine.mst;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.ByteReader;
import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.verify.TerminalForestVerifier;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.result.ForestPart;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.RandomGraphs;
import io.deltaspan.testing.SequentialTerminalForest;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.testing.TestWorkers;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TerminalForestTest {
  private static ForestOutput runForest(
      TestSnapshot snapshot, long[] terminalIds, int workerCount, long seed, MemoryArtifact parts) {
    long[] addresses = Arrays.stream(terminalIds).map(snapshot.addresses()::get).toArray();
    return TestWorkers.runWorkers(
            workerCount,
            seed,
            parts,
            worker ->
                TerminalForest.runForest(
                    worker, snapshot.assignCells(workerCount), addresses, worker::writePart))
        .getFirst();
  }

  private static ForestOutput assertForest(
      TestGraph graph, TestSnapshot snapshot, long[] terminalIds, long seed) {
    SequentialTerminalForest expected = new SequentialTerminalForest(graph, terminalIds);
    MemoryArtifact parts = new MemoryArtifact();
    ForestOutput output = runForest(snapshot, terminalIds, 1 + (int) (seed % 6), seed, parts);
    List<Long> edgeIds = new ArrayList<>();
    for (int cell = 0; cell < snapshot.layout().countCells(); cell++) {
      long[] cellIds = snapshot.getCell(cell).edgeIds();
      ForestPart.decode(parts.readPart(cell), snapshot.assignCells(1).openReader(), cell).stream()
          .forEach(edge -> edgeIds.add(cellIds[edge]));
    }
    assertThat(edgeIds.stream().sorted().toList())
        .as("seed %d", seed)
        .isEqualTo(List.copyOf(expected.edgeIds));
    assertThat(output.edgeCount()).isEqualTo(edgeIds.size());
    assertThat(output.totalWeight()).isEqualByComparingTo(expected.totalWeight);
    assertThat(output.componentCount()).isEqualTo(expected.componentCount);
    assertThat(output.lowerBound().multiply(BigDecimal.TWO))
        .isEqualByComparingTo(expected.linkLength);
    TerminalForestVerifier.Result result = verifyForest(snapshot, terminalIds, seed, parts);
    assertThat(result.verdict().violations()).as("seed %d", seed).isEmpty();
    assertThat(result.edgeCount()).isEqualTo(edgeIds.size());
    assertThat(result.treeCount()).isEqualTo(expected.componentCount);
    assertThat(result.totalWeight()).isEqualByComparingTo(expected.totalWeight);
    return output;
  }

  private static TerminalForestVerifier.Result verifyForest(
      TestSnapshot snapshot, long[] terminalIds, long seed, MemoryArtifact parts) {
    long[] addresses = Arrays.stream(terminalIds).map(snapshot.addresses()::get).toArray();
    int workerCount = 1 + (int) (seed % 4);
    return TestWorkers.runWorkers(
            workerCount,
            seed,
            new MemoryArtifact(),
            worker ->
                TerminalForestVerifier.verifyForest(
                    worker.getExchange(), snapshot.assignCells(workerCount), addresses, parts))
        .getFirst();
  }

  @Test
  void followsAHubsParentOfTheLargestId() {
    TestGraph star = TestGraph.fromTriples(false, 0, 1, 1, 0, 2, 10, 0, 3, 50, 0, 4, 50);
    star.edges().edgeIds()[0] = Long.MAX_VALUE;
    ForestOutput output =
        assertForest(star, TestSnapshots.createSnapshot(star, 2, 3, 1), new long[] {1, 2}, 1);
    assertThat(output.totalWeight()).isEqualByComparingTo("11");
  }

  /** Without one of its edges a terminal is cut off, and with all rows there is a cycle. */
  @Test
  void verifierRefusesAMissingEdgeAndACycle() {
    for (long seed = 0; seed < 20; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      TestGraph graph =
          TestGraph.fromTriples(
              false,
              LongStream.range(0, 120)
                  .flatMap(
                      row ->
                          LongStream.of(
                              row % 60,
                              row < 60 ? (row + 1) % 60 : random.nextInt(60),
                              random.nextInt(20)))
                  .toArray());
      TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 5, 6, seed);
      long[] terminalIds = {0, 15, 30, 45};
      MemoryArtifact parts = new MemoryArtifact();
      var _ = runForest(snapshot, terminalIds, 2, seed, parts);
      MemoryArtifact incomplete = new MemoryArtifact();
      MemoryArtifact cyclic = new MemoryArtifact();
      boolean hasRemovedEdge = false;
      for (int cell = 0; cell < snapshot.layout().countCells(); cell++) {
        ByteReader part = new ByteReader(parts.readPart(cell));
        var _ = part.getByte();
        BitSet rows = BitSet.valueOf(part.getByteArray());
        if (!hasRemovedEdge && !rows.isEmpty()) {
          rows.clear(rows.nextSetBit(0));
          hasRemovedEdge = true;
        }
        incomplete.writePart(cell, ForestPart.encode(rows));
        rows.set(0, snapshot.getCell(cell).edgeIds().length);
        cyclic.writePart(cell, ForestPart.encode(rows));
      }
      assertThat(verifyForest(snapshot, terminalIds, seed, incomplete).verdict().violations())
          .anyMatch(violation -> violation.contains("does not connect vertex"));
      assertThat(verifyForest(snapshot, terminalIds, seed, cyclic).verdict().violations())
          .anyMatch(violation -> violation.contains("has a cycle"));
    }
  }

  @Test
  void equalsTheSequentialMethodOnRandomGraphs() {
    int checkedCount = 0;
    for (long seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(~seed);
      TestGraph graph = RandomGraphs.createMixedGraph(seed, seed % 3 == 0 ? 20 : 500);
      long[] terminalIds =
          Arrays.stream(graph.drawVertexIds(1 << random.nextInt(9), random)).distinct().toArray();
      SequentialTerminalForest expected = new SequentialTerminalForest(graph, terminalIds);
      if (graph.weightFormat().float64()
          || expected
                  .findMaxDistance()
                  .max(expected.linkLength)
                  .compareTo(graph.weightFormat().toExactDecimal(WeightFormat.OVERFLOW))
              < 0) {
        int hubDegree = new int[] {1, 6, 20, TestSnapshots.NO_HUBS}[random.nextInt(4)];
        var _ =
            assertForest(
                graph,
                TestSnapshots.createSnapshot(graph, random.nextInt(1, 14), hubDegree, seed),
                terminalIds,
                seed);
        checkedCount++;
      }
    }
    assertThat(checkedCount).isGreaterThan(150);
  }

  @Test
  void dropsLinksThatCloseCyclesAmongManyTerminals() {
    SplittableRandom random = new SplittableRandom(5);
    TestGraph graph =
        TestGraph.fromTriples(
            false,
            LongStream.range(0, 3 * 40_000)
                .map(index -> random.nextInt(index % 3 == 2 ? 9 : 2000))
                .toArray());
    var _ =
        assertForest(
            graph,
            TestSnapshots.createSnapshot(graph, 2, TestSnapshots.NO_HUBS, 1),
            LongStream.range(0, 1000).toArray(),
            0);
  }

  /** The optimum is the lightest spanning tree of the terminals and any subset of the others. */
  @Test
  void liesBetweenTheOptimumAndTwiceIt() {
    for (long seed = 0; seed < 30; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      long[] triples =
          LongStream.range(0, 24)
              .flatMap(
                  row ->
                      LongStream.of(
                          row % 9, row < 9 ? (row + 1) % 9 : random.nextInt(9), random.nextInt(20)))
              .toArray();
      long optimum =
          IntStream.range(0, 1 << 5)
              .mapToLong(subset -> measureSpanningTree(triples, subset << 4 | 0b1111))
              .min()
              .orElseThrow();
      TestGraph graph = TestGraph.fromTriples(true, triples);
      ForestOutput output =
          assertForest(
              graph,
              TestSnapshots.createSnapshot(graph, 3, 6, seed),
              new long[] {0, 1, 2, 3},
              seed);
      assertThat(output.totalWeight().longValueExact()).isBetween(optimum, 2 * optimum);
      assertThat(output.lowerBound()).isLessThanOrEqualTo(BigDecimal.valueOf(optimum));
    }
  }

  /** Runs Prim's algorithm on the vertices in the bit set {@code vertices}. */
  private static long measureSpanningTree(long[] triples, int vertices) {
    long total = 0;
    for (int tree = 1; tree != vertices; ) {
      int lightest = -1;
      for (int row = 0; row < triples.length; row += 3) {
        int ends = 1 << triples[row] | 1 << triples[row + 1];
        if ((ends & ~vertices) == 0
            && (ends & tree) != 0
            && (ends & ~tree) != 0
            && (lightest < 0 || triples[row + 2] < triples[lightest + 2])) {
          lightest = row;
        }
      }
      if (lightest < 0) {
        return Long.MAX_VALUE;
      }
      tree |= 1 << triples[lightest] | 1 << triples[lightest + 1];
      total += triples[lightest + 2];
    }
    return total;
  }

  @Test
  void reportsAnOverflow() {
    long weight = WeightFormat.OVERFLOW - 1;
    TestGraph graph = TestGraph.fromTriples(false, 0, 1, weight, 1, 2, weight, 2, 3, weight);
    for (long[] terminalIds : new long[][] {{0, 3}, {0, 1}}) {
      assertThatThrownBy(
              () ->
                  runForest(
                      TestSnapshots.createSnapshot(graph, 2, TestSnapshots.NO_HUBS, 1),
                      terminalIds,
                      2,
                      1,
                      new MemoryArtifact()))
          .hasStackTraceContaining("a distance from a terminal exceeds");
    }
  }
}
