package io.deltaspan.engine.mst;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.TestSnapshots.SortedCell;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.format.result.ForestPart;
import io.deltaspan.runtime.Optimization;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.SequentialKruskal;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.testing.TestWorkers;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** Runs the forest computation and compares it with Kruskal's. */
final class TestForests {
  /** A computed forest; {@code edgeIds} is ascending. */
  record Computed(long[] edgeIds, ForestOutput output) {}

  private TestForests() {}

  static Computed computeCheckedForest(
      TestGraph graph, TestSnapshot snapshot, int workerCount, long seed, ForestOptions options) {
    return computeCheckedForest(graph, snapshot, workerCount, seed, options, 1L << 31);
  }

  /** Returns options with every optimization except {@code disabled}. */
  static ForestOptions createOptions(
      int baseCaseCount, long minRoundBytes, Optimization... disabled) {
    Set<Optimization> optimizations = java.util.EnumSet.allOf(Optimization.class);
    optimizations.removeAll(List.of(disabled));
    return new ForestOptions(baseCaseCount, optimizations, minRoundBytes, 1);
  }

  static Computed computeCheckedForest(
      TestGraph graph,
      TestSnapshot snapshot,
      int workerCount,
      long seed,
      ForestOptions options,
      long memoryBudgetBytes) {
    MemoryArtifact parts = new MemoryArtifact();
    AssignedSnapshot assigned = snapshot.assignCells(workerCount);
    ForestOutput output =
        TestWorkers.runWorkers(
                workerCount,
                seed,
                memoryBudgetBytes,
                parts,
                worker -> ForestRunner.runForest(worker, assigned, options))
            .getFirst();
    LongArrayList markedIds = new LongArrayList();
    for (int cellIndex = 0; cellIndex < snapshot.layout().countCells(); cellIndex++) {
      SortedCell cell = snapshot.getCell(cellIndex);
      int[] edges =
          ForestPart.decode(parts.readPart(cellIndex), assigned.openReader(), cellIndex).stream()
              .toArray();
      assertThat(
              Arrays.stream(edges)
                  .filter(edge -> cell.edgeSources()[edge] >= cell.layout().getFirstGhost()))
          .as("marked secondary copies, seed %d", seed)
          .isEmpty();
      Arrays.stream(edges).forEach(edge -> markedIds.add(cell.edgeIds()[edge]));
    }
    long[] edgeIds = markedIds.longStream().sorted().toArray();
    SequentialKruskal.Forest expected = SequentialKruskal.computeForest(graph);
    assertThat(edgeIds).as("seed %d", seed).isEqualTo(expected.edgeIds());
    assertThat(output.edgeCount()).isEqualTo(edgeIds.length);
    assertThat(output.totalWeight()).isEqualByComparingTo(expected.totalWeight());
    assertThat(output.componentCount()).isEqualTo(expected.componentCount());
    return new Computed(edgeIds, output);
  }
}
