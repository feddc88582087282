package io.deltaspan.engine.hierarchy;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.hierarchy.PrunedShapesTest.Variant;
import io.deltaspan.engine.hierarchy.WhatIfScenario.Caches;
import io.deltaspan.engine.hierarchy.WhatIfScenario.Run;
import io.deltaspan.engine.hierarchy.query.IndexedBatchPlan;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A batch with a reference searches the top graph only for the sources that a change affects. */
@Tag("slow")
class AffectedSourcesTest {
  private static final int NODE_COUNT = 5;
  private static final int STORED_LEVEL = 1;

  private static Run runBatch(
      WhatIfScenario scenario, IndexedJobs jobs, Caches caches, @Nullable Run reference) {
    IndexedBatchPlan plan =
        scenario.planBatch(jobs, 100, STORED_LEVEL).withPackedCells(reference != null);
    return scenario.runBatch(jobs, caches, NODE_COUNT, plan, reference);
  }

  /** The second what-if continues the first, and the third is its sibling. */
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
