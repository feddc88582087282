package io.deltaspan.engine.hierarchy.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.hierarchy.IndexLevel;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.hierarchy.prune.Pruning;
import io.deltaspan.format.index.CellGroups;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoredLevelsTest {
  /** Returns 512 cells in levels of 128, 32, 8 and 2 groups, which leave these vertex counts. */
  private static IndexSummary createSummary(long groupArcCount, long... vertexCounts) {
    List<IndexLevel> levels = new ArrayList<>();
    for (long vertexCount : vertexCounts) {
      int groupCount = 128 >> (2 * levels.size());
      long[] arcCounts = new long[groupCount];
      Arrays.fill(arcCounts, groupArcCount);
      CellGroups groups = CellGroups.divideMembers(4 * groupCount, groupCount);
      levels.add(new IndexLevel(groups, 0, arcCounts, vertexCount, 0, 0));
    }
    return new IndexSummary(
        IndexSummary.encode(levels, new IndexSummary.Update(1, Pruning.NONE, 0, "", List.of())));
  }

  private static int chooseLevel(long groupArcCount, long... vertexCounts) {
    return StoredLevels.chooseLevel(createSummary(groupArcCount, vertexCounts), 1);
  }

  @Test
  void choosesTheLowestLevelThatLeavesASixteenth() {
    assertThat(chooseLevel(1000, 1600, 400, 100, 25)).isEqualTo(2);
    assertThat(chooseLevel(1000, 1600, 800, 400, 200)).isEqualTo(3);
  }

  @Test
  void staysBelowLevelsThatGainLittleOrAreTooLarge() {
    assertThat(chooseLevel(1000, 1600, 800, 700, 10)).isEqualTo(1);
    assertThat(chooseLevel(5_000_000, 1600, 800, 400, 200)).isEqualTo(2);
    assertThat(chooseLevel(1000, 40_000_000, 10_000_000)).isZero();
  }

  @Test
  void keepsThePartIndexesOfTheStoredFormat() {
    IndexSummary summary = createSummary(1000, 1600, 400, 100, 25);
    assertThat(new StoredLevels(summary, 0).findPartIndex(0, 5, 499)).isEqualTo(512 + 5);
    StoredLevels levels = new StoredLevels(summary, 2);
    assertThat(levels.findPartIndex(1, 5, 499)).isEqualTo(512 + 128 + 5);
    assertThat(levels.findPartIndex(2, 5, 63)).isEqualTo(512 + 128 + 32 + 5);
    assertThat(levels.findPartIndex(2, 5, 64)).isEqualTo(512 + 128 + 32 + 8 + 5);
  }
}
