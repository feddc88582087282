package io.deltaspan.engine.plan;

import io.deltaspan.engine.batch.MemoryBackoff;
import io.deltaspan.engine.deltastepping.landmark.LandmarkStrategy;
import io.deltaspan.engine.deltastepping.multisource.MultiSourceStrategy;
import io.deltaspan.engine.deltastepping.single.SingleSourceStrategy;
import io.deltaspan.engine.hierarchy.query.CoreSearchStrategy;
import io.deltaspan.engine.hierarchy.query.IndexStrategy;
import io.deltaspan.engine.hierarchy.query.ReplicatedTopStrategy;
import io.deltaspan.engine.hierarchy.stage.CellPreparer;
import io.deltaspan.engine.strategy.SearchMethod;
import io.deltaspan.engine.strategy.SearchPlan;
import io.deltaspan.engine.strategy.SearchPlan.Reason;
import io.deltaspan.engine.strategy.SearchProblem;
import io.deltaspan.engine.strategy.SearchProblem.IndexAvailability;
import io.deltaspan.engine.strategy.SearchStrategy;
import io.deltaspan.engine.strategy.SearchStrategy.Applicability;
import java.util.Comparator;
import java.util.List;

/**
 * Orders the strategies for a job. Each batch runs by the first one that does not decline: {@link
 * TaskBatchRunner} asks the task strategies when the stage is planned, and {@link
 * CollectiveBatchRunner} tries the others on the workers (journal/search-planner.md).
 */
public final class SearchPlanner {
  /** The last one applies to every problem and never declines. */
  private static final List<SearchStrategy> STRATEGIES =
      List.of(
          new ReplicatedTopStrategy(),
          new CoreSearchStrategy(),
          new MultiSourceStrategy(),
          new LandmarkStrategy(),
          new SingleSourceStrategy());

  /** The time to start, commit and acknowledge a job. */
  private static final double FIXED_SECONDS = 0.3;

  private SearchPlanner() {}

  /**
   * Returns the strategies to try: those of the index, and then the others by their predicted time.
   */
  public static List<SearchStrategy> listStrategies(SearchProblem problem) {
    return STRATEGIES.stream()
        .filter(strategy -> strategy.assessProblem(problem) != Applicability.NEVER)
        .sorted(
            Comparator.comparingDouble(
                strategy ->
                    strategy.getMethod().usesIndex() ? -1 : strategy.estimateNanos(problem)))
        .toList();
  }

  /** Returns the plan of the strategy that is expected to run. */
  public static SearchPlan predictPlan(SearchProblem problem, int workerCount) {
    return listStrategies(problem).stream()
        .filter(strategy -> strategy.assessProblem(problem) == Applicability.LIKELY)
        .findFirst()
        .map(strategy -> describeStrategy(problem, strategy, workerCount))
        .orElseThrow();
  }

  /** Returns the first strategy of {@code method}, for its estimates and its reader. */
  public static SearchStrategy findStrategy(SearchMethod method) {
    return STRATEGIES.stream()
        .filter(strategy -> strategy.getMethod() == method)
        .findFirst()
        .orElseThrow();
  }

  /** Returns whether one more halving of {@code backoff} lowers the memory of any strategy. */
  public static boolean canShrinkBatch(MemoryBackoff backoff, boolean usesIndex) {
    return STRATEGIES.stream()
        .filter(strategy -> usesIndex || !strategy.getMethod().usesIndex())
        .anyMatch(strategy -> strategy.canShrinkBatch(backoff));
  }

  static SearchPlan describeStrategy(
      SearchProblem problem, SearchStrategy strategy, int workerCount) {
    double seconds = strategy.estimateNanos(problem) / 1e9 / Math.max(1, workerCount);
    return new SearchPlan(
        strategy.getMethod(),
        strategy.getMethod().usesIndex() ? explainIndexUse(problem) : explainPlainSearch(problem),
        problem.sourceCount(),
        (float) (FIXED_SECONDS + seconds));
  }

  private static Reason explainIndexUse(SearchProblem problem) {
    if (problem.index() == IndexAvailability.BUILDING) {
      return Reason.INDEX_BUILDING;
    }
    return IndexStrategy.hasLargeCore(problem) ? Reason.LARGE_CORE : Reason.SMALL_CORE;
  }

  private static Reason explainPlainSearch(SearchProblem problem) {
    return switch (problem.index()) {
      case DECLINED -> Reason.INDEX_DECLINED;
      case READY -> Reason.LOW_MEMORY;
      case IndexAvailability _
          when !problem.layout().weightFormat().toDistanceLayout().isAssociative() ->
          Reason.ROUNDED_SUMS;
      case IndexAvailability _ when !CellPreparer.isWorthBuilding(problem.layout()) ->
          Reason.NO_LOCALITY;
      case IndexAvailability index ->
          index == IndexAvailability.UNUSED ? Reason.POOR_CONTRACTION : Reason.NO_INDEX_YET;
    };
  }
}
