package io.deltaspan.engine.hierarchy.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.hierarchy.IndexLevel;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.hierarchy.PartSize;
import io.deltaspan.engine.hierarchy.prune.Pruning;
import io.deltaspan.format.index.CellGroups;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OpenLevelSelectorTest {
  private static final int CELL_COUNT = 8192;
  private static final BuildPlanner LARGE_CLUSTER = new BuildPlanner(320, 8, 2L << 30);

  /** Per level: the groups, and the vertices and arcs of one core. Roughly transport-31. */
  private static final long[][] WITH_EXPANDER = {
    {512, 10_000, 110_000},
    {128, 21_000, 270_000},
    {32, 47_000, 620_000},
    {8, 83_000, 1_180_000},
    {2, 130_000, 2_400_000},
    {1, 127_000, 3_600_000}
  };

  private static final long[][] WITH_SMALL_TOP = {
    {32, 7000, 80_000}, {8, 11_000, 150_000}, {1, 4000, 200_000}
  };

  private static IndexSummary createSummary(long[][] shapes) {
    List<IndexLevel> levels = new ArrayList<>();
    List<PartSize> sizes = new ArrayList<>();
    long[] below = {CELL_COUNT, 2500, 20_000};
    for (long[] shape : shapes) {
      int first = sizes.size();
      long inputArcCount = below[0] / shape[0] * below[2];
      for (int group = 0; group < shape[0]; group++) {
        int part = CELL_COUNT + 1 + sizes.size();
        sizes.add(new PartSize(part, inputArcCount, shape[1], shape[2], 9 * shape[2]));
      }
      CellGroups groups = CellGroups.divideMembers((int) below[0], (int) shape[0]);
      levels.add(IndexLevel.fromSizes(groups, List.copyOf(sizes.subList(first, sizes.size()))));
      below = shape;
    }
    return new IndexSummary(
        IndexSummary.encode(levels, new IndexSummary.Update(1, Pruning.NONE, 0, "", sizes)));
  }

  private static BuildStage planUpdate(BuildPlanner planner, long[][] shapes, int changedCount) {
    BitSet cells = new BitSet();
    IntStream.range(0, changedCount).forEach(index -> cells.set(index * 20));
    return planner.planUpdate(createSummary(shapes), cells);
  }

  @Test
  void localChangeOfLargeIndexBuildsOnlyItsCellAndFirstGroup() {
    BuildStage stage = planUpdate(LARGE_CLUSTER, WITH_EXPANDER, 1);
    assertThat(stage.isLast()).isTrue();
    assertThat(stage.listTouchedParts()).containsOnly(0, CELL_COUNT, CELL_COUNT + 1);
  }

  @Test
  void scatteredChangeOpensOnlyTheHighestLevels() {
    assertThat(planUpdate(LARGE_CLUSTER, WITH_EXPANDER, 400).openLevel()).isEqualTo(5);
  }

  @Test
  void contractsGroupsThatWouldMultiplyTheStoredDistances() {
    assertThat(planUpdate(LARGE_CLUSTER, WITH_SMALL_TOP, 1).listOpenParts()).isEmpty();
  }

  @Test
  void contractsGroupsThatFewWorkersWouldSearchForLonger() {
    assertThat(planUpdate(new BuildPlanner(2, 2, 8L << 30), WITH_EXPANDER, 1).listOpenParts())
        .isEmpty();
  }

  /** Returns the levels that each stage after the cells writes, and its tasks. */
  private static List<String> describeFullBuild(
      IndexSummary base, long cellArcCount, long budgetBytes) {
    BuildPlanner planner = new BuildPlanner(800, 8, budgetBytes);
    BuildStage stage =
        planner.adoptLevels(
            planner.planNextStage(
                planner.planFullBuild(CELL_COUNT, Pruning.NONE),
                IntStream.range(0, CELL_COUNT)
                    .mapToObj(cell -> new PartSize(cell, 0, 2500, cellArcCount, 0))
                    .toList()),
            base);
    List<String> stages = new ArrayList<>();
    for (; !stage.isLast(); stage = planner.planNextStage(stage, List.of())) {
      int taskCount = stage.listSubtrees(stage.firstLevel(), stage.lastLevel()).size();
      stages.add("%d to %d in %d".formatted(stage.firstLevel(), stage.lastLevel(), taskCount));
      if (stage.stripeCount() == 0) {
        break;
      }
    }
    if (stage.isDataflow()) {
      stages.add("dataflow from %d to %d".formatted(stage.firstLevel(), stage.lastLevel()));
    }
    return stages;
  }

  @Test
  void refreshBuildsTheLevelsOfASimilarBaseAsADataflowOrAsSubtrees() {
    IndexSummary base = createSummary(Arrays.copyOf(WITH_EXPANDER, 4));
    // Level 5 is the stripes of the top graph.
    assertThat(describeFullBuild(base, 22_000, 2L << 30)).containsExactly("dataflow from 1 to 5");
    assertThat(describeFullBuild(base, 22_000, 90L << 20))
        .containsExactly("1 to 3 in 32", "4 to 5 in 8");
    assertThat(describeFullBuild(base, 10_000, 2L << 30)).containsExactly("1 to 1 in 512");
  }

  @Test
  void fullBuildOnManyWorkersOmitsTheLevelThatNoRunsRepay() {
    List<IndexLevel> levels = createSummary(WITH_EXPANDER).levels;
    LevelPlanner planner = new LevelPlanner(320, 2L << 30);
    assertThat(planner.planUpperLevel(levels.get(3))).isPresent();
    assertThat(planner.planUpperLevel(levels.get(4))).isEmpty();
    assertThat(new LevelPlanner(32, 2L << 30).planUpperLevel(levels.get(4))).isPresent();
  }
}
