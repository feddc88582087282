package io.deltaspan.engine.hierarchy;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.hierarchy.PrunedShapesTest.Variant;
import io.deltaspan.engine.hierarchy.WhatIfScenario.Caches;
import io.deltaspan.engine.hierarchy.WhatIfScenario.Run;
import io.deltaspan.engine.hierarchy.query.IndexedBatchPlan;
import java.util.Arrays;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A batch with a reference stores only its differences, and reads like one without. */
@Tag("slow")
class ResultDifferencesTest {
  private static final int NODE_COUNT = 3;

  private static Run runBase(WhatIfScenario scenario, IndexedJobs jobs, Caches caches, int level) {
    return scenario.runBatch(jobs, caches, NODE_COUNT, scenario.planBatch(jobs, 100, level), null);
  }

  private static IndexedBatchPlan planPacked(WhatIfScenario scenario, IndexedJobs jobs, int level) {
    return scenario.planBatch(jobs, 100, level).withPackedCells(true);
  }

  /** Also runs the batch without caches, and without a reference, and compares the bytes. */
  private static Run runWhatIf(
      WhatIfScenario scenario, IndexedJobs jobs, Caches caches, int level, Run reference) {
    IndexedBatchPlan plan = planPacked(scenario, jobs, level);
    Run run = scenario.runBatch(jobs, caches, NODE_COUNT, plan, reference);
    assertThat(scenario.runBatch(jobs, new Caches(), 2, plan, reference).parts())
        .usingElementComparator(Arrays::compare)
        .isEqualTo(run.parts());
    Run full = scenario.runBatch(jobs, new Caches(), 1, plan, null);
    for (int cell = 0; cell < jobs.snapshot().layout().countCells(); cell++) {
      assertThat(run.cellParts().readPart(cell)).isEqualTo(full.cellParts().readPart(cell));
    }
    return run;
  }

  private static void verifyRun(WhatIfScenario scenario, Run run) {
    run.jobs().verifyStoredBatch(scenario.sourceIds, run.cellParts(), run.output());
  }

  @ParameterizedTest
  @EnumSource(Variant.class)
  void chainOfChangesEqualsDijkstraWhateverTheCachesHold(Variant variant) {
    WhatIfScenario scenario = new WhatIfScenario(variant);
    int level = Math.floorMod(variant.name().hashCode(), 3);
    Caches caches = new Caches();
    Run reference = runBase(scenario, scenario.base, caches, level);
    IndexedJobs previous = scenario.base;
    for (int step = 0; step < 3; step++) {
      DerivedIndexTest.changeRandomRow(scenario.changing, scenario.random);
      scenario.changing.closeRow(scenario.changing.listRows(7 * step)[0]);
      previous = scenario.deriveIndex(scenario.changing, previous, 2 + step);
      verifyRun(scenario, runWhatIf(scenario, previous, caches, level, reference));
      caches.removeEntries(scenario.random, 4);
    }
  }

  @ParameterizedTest
  @EnumSource(
      value = Variant.class,
      names = {"UNDIRECTED", "EXACT_SUMS"})
  void referenceMayBePackedAndHaveOpenGroups(Variant variant) {
    WhatIfScenario scenario = new WhatIfScenario(variant);
    Caches caches = new Caches();
    scenario.changing.closeRow(scenario.changing.listRows(1)[0]);
    IndexedJobs first = scenario.deriveIndex(scenario.changing, scenario.base, 2);
    Run reference =
        scenario.runBatch(first, caches, NODE_COUNT, planPacked(scenario, first, 2), null);
    int lastCell = first.snapshot().layout().countCells() - 1;
    scenario.changing.closeRow(scenario.changing.listRows(lastCell)[0]);
    for (int openLevel : new int[] {2, 4}) {
      IndexedJobs second = scenario.deriveIndex(scenario.changing, first, openLevel);
      verifyRun(scenario, runWhatIf(scenario, second, caches, 2, reference));
    }
  }

  @Test
  void inboundRunEqualsDijkstra() {
    WhatIfScenario scenario = new WhatIfScenario(Variant.ONE_WAY);
    Run reference = runBase(scenario, scenario.base.reverseArcs(), new Caches(), 2);
    Arrays.stream(scenario.changing.listRows(3)).limit(10).forEach(scenario.changing::closeRow);
    IndexedJobs derived = scenario.deriveIndex(scenario.changing, scenario.base, 2).reverseArcs();
    verifyRun(scenario, runWhatIf(scenario, derived, new Caches(), 2, reference));
  }

  @Test
  void localChangeStoresAndSweepsFractionOfFullRun() {
    WhatIfScenario scenario = new WhatIfScenario(Variant.UNDIRECTED);
    Caches caches = new Caches();
    Run reference = runBase(scenario, scenario.base, caches, 2);
    scenario.changing.closeRow(scenario.changing.listRows(3)[0]);
    IndexedJobs derived = scenario.deriveIndex(scenario.changing, scenario.base, 2);

    Run run = runWhatIf(scenario, derived, caches, 2, reference);

    Run full =
        scenario.runBatch(
            derived, new Caches(), NODE_COUNT, planPacked(scenario, derived, 2), null);
    assertThat(run.output().sources()).isEqualTo(full.output().sources());
    assertThat(run.countBytes()).isLessThan(full.countBytes() / 2);
    assertThat(run.work()).isLessThan(full.work() / 2);
    Run moved =
        scenario.runBatch(derived, new Caches(), 5, planPacked(scenario, derived, 2), reference);
    assertThat(moved.work()).as("swept arcs on nodes without caches").isLessThan(full.work() / 3);
  }
}
