package io.deltaspan.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.batch.MemoryBackoff;
import io.deltaspan.engine.strategy.SearchMethod;
import io.deltaspan.engine.strategy.SearchPlan;
import io.deltaspan.engine.strategy.SearchProblem;
import io.deltaspan.engine.strategy.SearchProblem.IndexAvailability;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.SnapshotLayout;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class SearchPlannerTest {
  private static final int VERTEX_COUNT = 1_000_000;
  private static final int EDGE_COUNT = 4_000_000;

  private static SnapshotLayout createLayout(String shape) {
    return switch (shape) {
      case "road" -> createLayout(WeightFormat.INTEGER, 8, 10_000, 20_000);
      case "random" -> createLayout(WeightFormat.INTEGER, 0, VERTEX_COUNT, EDGE_COUNT);
      case "power-law" -> createLayout(WeightFormat.INTEGER, 1000, 500_000, 500_000);
      case "few-hubs" -> createLayout(WeightFormat.INTEGER, 3, 200_000, 500_000);
      case "float64" -> createLayout(WeightFormat.FLOAT64, 1000, 500_000, 500_000);
      default -> throw new IllegalArgumentException(shape);
    };
  }

  private static SnapshotLayout createLayout(
      WeightFormat format, int hubCount, long boundaryVertexCount, long cutEdgeCount) {
    return new SnapshotLayout(
        false,
        format,
        VERTEX_COUNT,
        EDGE_COUNT,
        hubCount,
        boundaryVertexCount,
        cutEdgeCount,
        0,
        new int[] {VERTEX_COUNT},
        new int[] {EDGE_COUNT});
  }

  @ParameterizedTest
  @CsvSource({
    "road,      1,  READY,    0,       INDEX,          SMALL_CORE",
    "road,      64, READY,    1000000, INDEX,          LARGE_CORE",
    "road,      64, BUILDING, 0,       INDEX,          INDEX_BUILDING",
    "road,      63, BUILDING, 0,       DELTA_STEPPING, NO_INDEX_YET",
    "road,      64, MISSING,  0,       DELTA_STEPPING, NO_INDEX_YET",
    "road,      64, UNUSED,   0,       DELTA_STEPPING, POOR_CONTRACTION",
    "road,      64, DECLINED, 0,       DELTA_STEPPING, INDEX_DECLINED",
    "road,     128, DECLINED, 0,       SOURCE_LANES,   INDEX_DECLINED",
    "random,    64, BUILDING, 0,       SOURCE_LANES,   NO_LOCALITY",
    "random,    1,  UNUSED,   0,       DELTA_STEPPING, NO_LOCALITY",
    "power-law, 4,  UNUSED,   0,       LANDMARK_LANES, NO_LOCALITY",
    "power-law, 1,  UNUSED,   0,       DELTA_STEPPING, NO_LOCALITY",
    "few-hubs,  64, DECLINED, 0,       SOURCE_LANES,   INDEX_DECLINED",
    "float64,   64, UNUSED,   0,       DELTA_STEPPING, ROUNDED_SUMS"
  })
  void predictsMethodAndReason(
      String shape,
      int sourceCount,
      IndexAvailability index,
      long coreArcCount,
      SearchMethod method,
      SearchPlan.Reason reason) {
    SearchProblem problem =
        new SearchProblem(createLayout(shape), sourceCount, index, coreArcCount, null);
    SearchPlan plan = SearchPlanner.predictPlan(problem, 8);
    assertThat(plan.method()).isEqualTo(method);
    assertThat(plan.reason()).isEqualTo(reason);
  }

  @ParameterizedTest
  @CsvSource({
    "road,      READY,    ,               ReplicatedTop CoreSearch SingleSource MultiSource",
    "few-hubs,  READY,    ,               ReplicatedTop CoreSearch Landmark MultiSource SingleSource",
    "power-law, UNUSED,   DELTA_STEPPING, Landmark SingleSource",
    "random,    UNUSED,   SOURCE_LANES,   MultiSource SingleSource",
    "random,    UNUSED,   DELTA_STEPPING, SingleSource"
  })
  void listsStrategiesInOrder(
      String shape,
      IndexAvailability index,
      @Nullable SearchMethod previousMethod,
      String expected) {
    SearchProblem problem = new SearchProblem(createLayout(shape), 64, index, 0, previousMethod);
    assertThat(SearchPlanner.listStrategies(problem))
        .map(strategy -> strategy.getClass().getSimpleName().replace("Strategy", ""))
        .containsExactly(expected.split(" "));
  }

  /** Stored results name their method, so its reader must outlive its search. */
  @ParameterizedTest
  @EnumSource
  void findsAStrategyForEveryStoredMethod(SearchMethod method) {
    assertThat(SearchPlanner.findStrategy(method).getMethod()).isEqualTo(method);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 0, true, true",
    "1, 1, true, true",
    "1, 2, true, false",
    "1, 0, false, false",
    "8, 2, false, true",
    "8, 3, true, false"
  })
  void halvesABatchWhileThatReducesItsSourcesOrItsTopGraph(
      int sourceCount, int halvingCount, boolean usesIndex, boolean expected) {
    assertThat(
            SearchPlanner.canShrinkBatch(new MemoryBackoff(sourceCount, halvingCount), usesIndex))
        .isEqualTo(expected);
  }
}
