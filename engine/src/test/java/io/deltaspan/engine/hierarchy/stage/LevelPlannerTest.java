package io.deltaspan.engine.hierarchy.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.hierarchy.IndexLevel;
import io.deltaspan.format.index.CellGroups;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class LevelPlannerTest {
  private static final LevelPlanner PLANNER = new LevelPlanner(2, 1L << 31);

  @Test
  void dividesEqualCellsEqually() {
    long[] arcCounts = new long[32];
    Arrays.fill(arcCounts, 80_000);
    assertThat(planFirstLevel(arcCounts)).containsExactly(0, 4, 8, 12, 16, 20, 24, 28, 32);
  }

  @Test
  void mergesSmallCellsBesideLargeOnes() {
    long[] arcCounts = new long[32];
    Arrays.setAll(arcCounts, cell -> cell / 2 == 2 ? 9_000_000 : 1000);
    // The last group is half of the cells, so that both workers have one.
    assertThat(planFirstLevel(arcCounts)).containsExactly(0, 4, 5, 6, 8, 16, 32);
  }

  @Test
  void plansNoLevelAboveOneThatKeptMostArcs() {
    assertThat(PLANNER.planUpperLevel(createLevel(64, 850_000))).isEmpty();
    assertThat(PLANNER.planUpperLevel(createLevel(64, 500_000))).isPresent();
    // Groups of one member each have merged nothing yet.
    assertThat(PLANNER.planUpperLevel(createLevel(4, 1_000_000))).isPresent();
  }

  private static int[] planFirstLevel(long[] arcCounts) {
    return PLANNER.planFirstLevel(arcCounts).firstMembers();
  }

  /** Returns a level of four groups that had a million arcs. */
  private static IndexLevel createLevel(int memberCount, long remainingArcCount) {
    long[] groupArcCounts = {250_000, 250_000, 250_000, 250_000};
    return new IndexLevel(
        CellGroups.divideMembers(memberCount, 4), 0, groupArcCounts, 0, remainingArcCount, 0);
  }
}
