package io.deltaspan.engine.hierarchy;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.hierarchy.PrunedShapesTest.Variant;
import io.deltaspan.engine.hierarchy.WhatIfScenario.Caches;
import io.deltaspan.engine.hierarchy.WhatIfScenario.Run;
import io.deltaspan.engine.hierarchy.query.IndexedBatchPlan;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.index.CellGroups;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A batch with a reference searches the top graph only for the sources that a change affects. */
@Tag("slow")
class AffectedSourcesTest {
  private static final int NODE_COUNT = 5;
  private static final int LARGE_NODE_COUNT = 70;
  private static final int STORED_LEVEL = 1;

  private static Run runBatch(
      WhatIfScenario scenario, IndexedJobs jobs, Caches caches, @Nullable Run reference) {
    IndexedBatchPlan plan =
        scenario.planBatch(jobs, 100, STORED_LEVEL).withPackedCells(reference != null);
    return scenario.runBatch(jobs, caches, NODE_COUNT, plan, reference);
  }

  /** The second what-if continues the first, and the third is its sibling. Both lose a node. */
  @ParameterizedTest
  @CsvSource({
    "UNDIRECTED, false",
    "ONE_WAY, false",
    "ONE_WAY, true",
    "TWO_WAY_ROWS, true",
    "TIES, false",
    "EXACT_SUMS, false"
  })
  void equalsDijkstraWithFewSearches(Variant variant, boolean inbound) {
    WhatIfScenario scenario = new WhatIfScenario(variant);
    Caches caches = new Caches();
    Run reference =
        runBatch(scenario, inbound ? scenario.base.reverseArcs() : scenario.base, caches, null);
    ChangingGraph changed = scenario.changing;
    IndexedJobs previous = scenario.base;
    int filteredCount = 0;
    for (int step = 0; step < 3; step++) {
      if (step % 2 == 0) {
        changed = new ChangingGraph(scenario.graph, scenario.base.snapshot());
        previous = scenario.base;
      }
      changeCell(scenario, changed, step);
      // The first block's first searcher is the last node, and its check is on the third last.
      scenario.unreachableNodeId = NODE_COUNT + 1 - 2 * step;
      previous = scenario.deriveIndex(changed, previous, 2);
      IndexedJobs jobs = inbound ? previous.reverseArcs() : previous;

      Run run = runBatch(scenario, jobs, caches, reference);

      jobs.verifyStoredBatch(scenario.sourceIds, run.cellParts(), run.output());
      long fullSearchArcCount =
          scenario.sourceIds.length
              * IndexSummary.load(jobs.index(), jobs.snapshot().layout().countCells())
                  .top
                  .size
                  .arcCount();
      filteredCount += run.scannedArcCount() < fullSearchArcCount / 2 ? 1 : 0;
      caches.removeEntries(scenario.random, 3);
    }
    assertThat(filteredCount).isGreaterThanOrEqualTo(2);
  }

  /** The changed group has sources of its own, but the changed cell has none. */
  @Test
  void searchesNoSourceAfterAParallelEdgeIsAdded() {
    WhatIfScenario scenario = new WhatIfScenario(Variant.ONE_WAY);
    ChangingGraph graph = scenario.changing;
    Run reference = runBatch(scenario, scenario.base, new Caches(), null);
    int cellCount = scenario.base.snapshot().layout().countCells();
    CellGroups groups =
        IndexSummary.load(scenario.base.index(), cellCount).levels.getFirst().groups();
    List<Integer> sourceCells =
        Arrays.stream(scenario.sourceIds).mapToObj(graph::findCell).toList();
    int cell =
        IntStream.range(0, cellCount)
            .filter(each -> !sourceCells.contains(each))
            .filter(
                each ->
                    sourceCells.stream()
                        .anyMatch(other -> groups.findGroup(other) == groups.findGroup(each)))
            .findFirst()
            .orElseThrow();
    EdgeBatch edges = graph.getEdges();
    int row =
        Arrays.stream(graph.listRows(cell))
            .filter(each -> graph.findCell(edges.targets()[each]) == cell)
            .findFirst()
            .orElseThrow();
    graph.addRow(edges.sources()[row], edges.targets()[row], row, 1_000_000);
    IndexedJobs jobs = scenario.deriveIndex(graph, scenario.base, 2);

    Run run = runBatch(scenario, jobs, new Caches(), reference);

    assertThat(run.scannedArcCount()).isZero();
    jobs.verifyStoredBatch(scenario.sourceIds, run.cellParts(), run.output());

    // A large cluster hedges the checks, whose first owner precedes the two first searchers.
    scenario.stalledNodeId = LARGE_NODE_COUNT - 3;
    IndexedBatchPlan plan = scenario.planBatch(jobs, 100, STORED_LEVEL).withPackedCells(true);
    Run hedged = scenario.runBatch(jobs, new Caches(), LARGE_NODE_COUNT, plan, reference);
    assertThat(hedged.parts()).containsExactlyElementsOf(run.parts());
  }

  /** Blocks of 16 sources are searched as lanes, and 128 nodes duplicate the searches. */
  @ParameterizedTest
  @CsvSource({"2, 5", "16, 5", "1, 128"})
  void equalsDijkstraIfFasterEdgesAffectMostSources(int topWidth, int nodeCount) {
    WhatIfScenario scenario = new WhatIfScenario(Variant.UNDIRECTED);
    Caches caches = new Caches();
    Run reference = runBatch(scenario, scenario.base, caches, null);
    ChangingGraph graph = scenario.changing;
    EdgeBatch edges = graph.getEdges();
    int lightestRow =
        LongArrayList.wrap(edges.weights())
            .indexOf(LongStream.of(edges.weights()).min().orElseThrow());
    Arrays.stream(graph.listRows(3))
        .filter(row -> graph.findCell(edges.targets()[row]) == 3)
        .forEach(row -> graph.copyWeights(lightestRow, row));
    IndexedJobs jobs = scenario.deriveIndex(graph, scenario.base, 2);
    IndexedBatchPlan plan = scenario.planBatch(jobs, 100, STORED_LEVEL).withPackedCells(true);
    plan.blockWidths()[jobs.countLevels()] = topWidth;

    Run run = scenario.runBatch(jobs, caches, nodeCount, plan, reference);

    jobs.verifyStoredBatch(scenario.sourceIds, run.cellParts(), run.output());
  }

  /** Closes, reweights or adds three rows of a random cell. */
  private static void changeCell(WhatIfScenario scenario, ChangingGraph graph, int step) {
    int[] rows =
        graph.listRows(scenario.random.nextInt(scenario.base.snapshot().layout().countCells()));
    for (int count = 0; count < 3; count++) {
      int row = rows[scenario.random.nextInt(rows.length)];
      int other = rows[scenario.random.nextInt(rows.length)];
      switch (step) {
        case 0 -> graph.closeRow(row);
        case 1 -> graph.copyWeights(other, row);
        default ->
            graph.addRow(
                graph.getEdges().sources()[row],
                graph.getEdges().sources()[other],
                row,
                1_000_000 + 3L * step + count);
      }
    }
  }
}
