package io.deltaspan.engine.hierarchy;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.hierarchy.PrunedShapesTest.Variant;
import io.deltaspan.engine.hierarchy.WhatIfScenario.Caches;
import io.deltaspan.engine.hierarchy.WhatIfScenario.Run;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A batch on a derived index reuses sweeps of its base, and stores the same bytes as without. */
@Tag("slow")
class SweepReuseTest {
  @ParameterizedTest
  @EnumSource(Variant.class)
  void sweepsOnlyTheSourcesWhoseInputsHaveChanged(Variant variant) {
    WhatIfScenario scenario = new WhatIfScenario(variant);
    Caches caches = new Caches();
    Run base = scenario.runBatch(scenario.base, caches);
    assertThat(scenario.runBatch(scenario.base, caches).work()).isEqualTo(base.work());

    Arrays.stream(scenario.changing.listRows(3)).limit(10).forEach(scenario.changing::closeRow);
    IndexedJobs derived = scenario.deriveIndex(scenario.changing, scenario.base);
    Run reusing = scenario.runBatch(derived, caches);
    Run expected = scenario.runBatch(derived, new Caches());

    assertThat(reusing.parts()).usingElementComparator(Arrays::compare).isEqualTo(expected.parts());
    assertThat(reusing.work()).isLessThan(expected.work() * 3 / 4);
    assertThat(expected.parts()).usingElementComparator(Arrays::compare).isNotEqualTo(base.parts());
    derived.verifyBatch(Arrays.copyOf(scenario.sourceIds, 3), 2, 0, false);
  }

  /** Siblings and chains of small and large changes, on nodes that lose entries and change. */
  @ParameterizedTest
  @EnumSource(Variant.class)
  void storesTheSameBytesWhateverTheCachesHold(Variant variant) {
    WhatIfScenario scenario = new WhatIfScenario(variant);
    SplittableRandom random = scenario.random;
    assertThat(scenario.base.countLevels()).isGreaterThan(2);
    List<IndexedJobs> indexes = new ArrayList<>(List.of(scenario.base));
    for (int branch = 0; branch < 3; branch++) {
      ChangingGraph changed = new ChangingGraph(scenario.graph, scenario.base.snapshot());
      IndexedJobs previous = scenario.base;
      for (int step = 0; step < 2; step++) {
        for (int count = branch == 2 ? 30 : 2; count > 0; count--) {
          DerivedIndexTest.changeRandomRow(changed, random);
        }
        previous = scenario.deriveIndex(changed, previous);
        indexes.add(previous);
      }
    }
    Caches caches = new Caches();
    long savedWork = 0;
    for (int run = 0; run < 16; run++) {
      IndexedJobs jobs = indexes.get(random.nextInt(indexes.size()));
      int nodeCount = random.nextInt(8) == 0 ? 2 : 3;
      int planSeed = random.nextInt(6) == 0 ? random.nextInt(4) : 1;
      Run reusing = scenario.runBatch(jobs, caches, nodeCount, planSeed);
      Run expected = scenario.runBatch(jobs, new Caches(), nodeCount, planSeed);
      assertThat(reusing.parts())
          .usingElementComparator(Arrays::compare)
          .isEqualTo(expected.parts());
      savedWork += expected.work() - reusing.work();
      if (random.nextInt(3) == 0) {
        caches.removeEntries(random, 10);
      }
    }
    assertThat(savedWork).isPositive();
  }

  @ParameterizedTest
  @EnumSource(
      value = Variant.class,
      names = {"UNDIRECTED", "EXACT_SUMS"})
  void reusesSweepsAgainAfterLosingEntries(Variant variant) {
    WhatIfScenario scenario = new WhatIfScenario(variant);
    Caches caches = new Caches();
    long baseWork = scenario.runBatch(scenario.base, caches).work();
    caches.removeEntries(scenario.random, 3);
    List<Long> works = new ArrayList<>();
    for (int cell = 0; cell < 3; cell++) {
      ChangingGraph changed = new ChangingGraph(scenario.graph, scenario.base.snapshot());
      changed.closeRow(changed.listRows(cell)[0]);
      works.add(scenario.runBatch(scenario.deriveIndex(changed, scenario.base), caches).work());
    }
    assertThat(works.getLast()).isLessThan(baseWork / 2).isLessThan(works.getFirst());
  }
}
